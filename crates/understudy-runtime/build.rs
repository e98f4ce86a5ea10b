//! Links the executable with `hot_code.ld`.

fn main() {
    let script_path = concat!(env!("CARGO_MANIFEST_DIR"), "/hot_code.ld");
    println!("cargo::rerun-if-changed={script_path}");
    println!("cargo::rustc-link-arg-bins=-T{script_path}");
    // Constants and code share one segment of whole huge pages, at the start of the file.
    println!("cargo::rustc-link-arg-bins=-Wl,--no-rosegment,-z,max-page-size=0x200000");
}

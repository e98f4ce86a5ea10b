//! Stands in for `main.rs` until the loader and the process state exist.

fn main() {
    panic!("this build of the runtime cannot run programs");
}

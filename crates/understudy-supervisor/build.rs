//! Builds the runtime executable, which the library embeds.
//!
//! Stable Cargo cannot give one package its own target features, so a nested Cargo builds it as an
//! optimised static position-independent executable in every profile.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

const PACKAGE: &str = "understudy-runtime";
const TARGET: &str = "x86_64-unknown-linux-gnu";
const LTO_VARIABLE: &str = "CARGO_PROFILE_RELEASE_LTO";
/// Variables that describe the outer build. Inherited, they would run Clippy on the nested build,
/// or invalidate it whenever the outer profile changes.
const OUTER_BUILD_PREFIXES: &[&str] = &[
    "CARGO_CFG_",
    "CARGO_MANIFEST_",
    "CARGO_PKG_",
    "DEBUG",
    "OPT_LEVEL",
    "OUT_DIR",
    "PROFILE",
    "RUSTC_WORKSPACE_WRAPPER",
];

fn get_path_variable(name: &str) -> PathBuf {
    env::var_os(name).unwrap_or_else(|| panic!("Cargo did not set {name}")).into()
}

/// Returns the prerequisites in the Makefile rule that Cargo writes beside an executable.
fn read_source_paths(executable: &Path) -> io::Result<Vec<PathBuf>> {
    let rule = fs::read_to_string(executable.with_extension("d"))?.replace("\\ ", "\0");
    Ok(rule.split_ascii_whitespace().skip(1).map(|path| path.replace('\0', " ").into()).collect())
}

fn main() -> io::Result<()> {
    let workspace_directory = get_path_variable("CARGO_MANIFEST_DIR").join("../..");
    let output_directory = get_path_variable("OUT_DIR");
    // OUT_DIR is TARGET/PROFILE/build/PACKAGE/out. All profiles share one nested build.
    let target_directory = output_directory
        .ancestors()
        .nth(4)
        .expect("OUT_DIR is in the target directory")
        .join(PACKAGE);

    let mut command = Command::new(get_path_variable("CARGO"));
    for (name, _) in env::vars_os() {
        if OUTER_BUILD_PREFIXES.iter().any(|prefix| name.to_string_lossy().starts_with(prefix)) {
            command.env_remove(name);
        }
    }
    // One unit makes the code of a step smaller. A faster development build may override it.
    if env::var_os(LTO_VARIABLE).is_none() {
        command.env(LTO_VARIABLE, "fat").env("CARGO_PROFILE_RELEASE_CODEGEN_UNITS", "1");
    }
    let status = command
        .current_dir(&workspace_directory)
        .args(["build", "--release", "--package", PACKAGE, "--target", TARGET, "--target-dir"])
        .arg(&target_directory)
        .env("CARGO_BUILD_BUILD_DIR", &target_directory)
        .env("CARGO_ENCODED_RUSTFLAGS", "-Ctarget-feature=+crt-static")
        .env("CARGO_PROFILE_RELEASE_STRIP", "debuginfo")
        .status()?;
    if !status.success() {
        return Err(io::Error::other(format!("building {PACKAGE} failed with {status}")));
    }
    let executable = target_directory.join(TARGET).join("release").join(PACKAGE);
    fs::copy(&executable, output_directory.join(PACKAGE))?;

    for path in read_source_paths(&executable)? {
        println!("cargo::rerun-if-changed={}", path.display());
    }
    for name in ["Cargo.lock", "Cargo.toml", "crates/understudy-runtime/Cargo.toml"] {
        println!("cargo::rerun-if-changed={}", workspace_directory.join(name).display());
    }
    Ok(())
}

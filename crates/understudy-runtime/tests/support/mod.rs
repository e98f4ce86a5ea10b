//! Builds the C programs in `tests/programs`.

use std::path::Path;
use std::process::Command;

use understudy_protocol::program::ProgramSpec;

/// Compiles the program `name` into `output_directory`.
pub fn compile_program(output_directory: &Path, name: &str, arguments: &[&str]) -> ProgramSpec {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/programs/{name}.c"));
    let executable = output_directory.join(name);
    let mut compiler = Command::new("cc");
    compiler.args(["-O2", "-pthread", "-o"]).arg(&executable).arg(&source);
    assert!(compiler.status().expect("cc runs").success(), "cannot compile {source:?}");
    let arguments = arguments.iter().map(|argument| argument.to_string()).collect();
    ProgramSpec::new(executable.to_str().expect("the path is UTF-8"), arguments)
}

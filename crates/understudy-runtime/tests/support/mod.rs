//! Builds the C programs in `tests/programs`.

use std::path::Path;

use understudy_guests::build::compile_source;
use understudy_protocol::program::ProgramSpec;

/// Compiles the program `name` into `output_directory`.
pub fn compile_program(output_directory: &Path, name: &str, arguments: &[&str]) -> ProgramSpec {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/programs/{name}.c"));
    let program = compile_source(&source, &[], &output_directory.join(name)).unwrap();
    ProgramSpec { arguments: arguments.iter().map(ToString::to_string).collect(), ..program }
}

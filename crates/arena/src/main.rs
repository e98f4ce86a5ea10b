//! The `arena` executable.

fn main() -> std::process::ExitCode {
    arena::run_command_line()
}

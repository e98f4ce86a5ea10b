//! The reference game, installed beside `understudy` for its demonstration and benchmarks.

fn main() -> std::process::ExitCode {
    arena::run_command_line()
}

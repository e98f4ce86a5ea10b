//! The guest program of the snapshot tests.

use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use understudy_guests::build::compile_source;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

/// The time between two lines of output of the guest.
const TICK_INTERVAL: Duration = Duration::from_millis(10);

static EXECUTABLE_PATH: LazyLock<String> = LazyLock::new(|| {
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/snapshots/memory.c");
    let directory = env!("CARGO_TARGET_TMPDIR");
    let temporary_path = tempfile::NamedTempFile::new_in(directory).unwrap().into_temp_path();
    compile_source(&source, &[], &temporary_path).unwrap();
    let path = format!("{directory}/snapshot-memory");
    temporary_path.persist(&path).unwrap();
    path
});

/// Runs the guest with `arguments` up to its first line of output.
pub fn start_guest(arguments: &str, options: RunnerOptions) -> LocalRunner {
    let arguments = arguments.split(' ').map(String::from).collect();
    let mut runner =
        LocalRunner::new(ProgramSpec::new(&*EXECUTABLE_PATH, arguments), options).unwrap();
    run_ticks(&mut runner, 1);
    runner
}

/// Runs the guest for `tick_count` further lines of output.
pub fn run_ticks(runner: &mut LocalRunner, tick_count: u32) {
    let count_lines = |bytes: &[u8]| bytes.iter().filter(|&&byte| byte == b'\n').count();
    let start = runner.get_transcript().stdout.len();
    let timeout = Duration::from_secs(60) + TICK_INTERVAL * tick_count;
    runner
        .run_until(timeout, |it| count_lines(&it.stdout[start..]) >= tick_count as usize)
        .unwrap();
}

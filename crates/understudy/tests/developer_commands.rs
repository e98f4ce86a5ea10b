//! `understudy check`, `replay` and `doctor`, which need no cluster.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use tempfile::TempDir;
use understudy_guests::build::compile_source;
use understudy_protocol::log::MachineVersion;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

struct Outcome {
    is_success: bool,
    /// The standard output, followed by the standard error.
    text: String,
}

impl Outcome {
    #[track_caller]
    fn assert_result(&self, is_success: bool, expected_parts: &[&str]) {
        assert_eq!(self.is_success, is_success, "{}", self.text);
        for part in expected_parts {
            assert!(self.text.contains(part), "{part:?} is missing from:\n{}", self.text);
        }
    }
}

fn run_understudy(directory: &TempDir, arguments: &str) -> Outcome {
    let mut command = Command::new(env!("CARGO_BIN_EXE_understudy"));
    let output = command.current_dir(directory).args(arguments.split(' ')).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    Outcome { is_success: output.status.success(), text }
}

/// Returns a directory with the executable `server`, whose `main` function has `body`.
fn compile_server(body: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    let headers = [
        "immintrin",
        "netinet/in",
        "pthread",
        "signal",
        "stdio",
        "sys/random",
        "sys/syscall",
        "unistd",
    ];
    let includes = headers.map(|name| format!("#include <{name}.h>\n")).concat();
    let source = directory.path().join("server.c");
    fs::write(&source, format!("{includes}int main(void) {{ {body} }}")).unwrap();
    let options = ["-O0", "-D_GNU_SOURCE", "-mrdrnd"];
    compile_source(&source, &options, &source.with_extension("")).unwrap();
    directory
}

const ECHO_SERVER: &str = r#"
    int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    socklen_t length = sizeof address;
    bind(descriptor, (void *)&address, length);
    syscall(SYS_ustat, 0, 0);
    for (char buffer[16];;) {
        recvfrom(descriptor, buffer, 8, 0, (void *)&address, &length);
        getrandom(buffer + 8, 8, 0);
        sendto(descriptor, buffer, 16, 0, (void *)&address, length);
    }"#;

const OPEN_PORT: &str = r#"
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(7000)};
    bind(socket(AF_INET, SOCK_DGRAM, 0), (void *)&address, sizeof address);"#;

/// Binds an ephemeral port and asks for its number, as a server that gives one to each player does.
const ASSIGN_PORT: &str = r#"
    int session = socket(AF_INET, SOCK_DGRAM, 0);
    address.sin_port = 0;
    bind(session, (void *)&address, sizeof address);
    getsockname(session, (void *)&address, &(socklen_t){sizeof address});"#;

/// Runs 7 * 10^8 cycles of dependent multiplications, which is over 100 ms on any CPU, in too few branches for the shortest time slice.
const COMPUTE: &str = r#"
    for (register long index = 0, state = 1; index < 400; index++)
        __asm__ volatile(".rept 600000\nimul %0, %0\n.endr" : "+r"(state));"#;

/// Counts until a timer fires. Unless it is recorded, a single thread has no time slices, and its output depends on where it is preempted.
const PREEMPTED_SERVER: &str = r#"
    static volatile int is_stopped;
    void stop_counting(int signal_number) { is_stopped = signal_number; }
    long count = 0;
    signal(SIGALRM, stop_counting);
    ualarm(10000, 0);
    while (!is_stopped) count++;
    sleep(1);
    printf("%ld\n", count);"#;

const CRASHING_SERVER: &str = r#"
    FILE *file = fopen("/tmp/score", "w");
    fputs("42", file);
    fclose(file);
    dprintf(1, "about to crash\n");
    sleep(1);
    *(volatile int *)0 = 1;"#;

#[test]
fn check_accepts_a_deterministic_server_and_names_its_unsupported_syscall() {
    let directory = compile_server(ECHO_SERVER);
    fs::write(directory.path().join("input"), "ping").unwrap();
    run_understudy(&directory, "check --udp 7000 --input input --duration 1s -- ./server")
        .assert_result(true, &["listens on udp/7000", "9 updates", "ustat", "is supported"]);
    run_understudy(&directory, "check --udp 7001 -- ./server")
        .assert_result(false, &["never listened on udp/7001", "is not supported"]);
    run_understudy(&directory, "check -- ./missing")
        .assert_result(false, &["missing", "No such file"]);
}

#[test]
fn check_fails_traffic_that_is_not_read_and_names_an_unreachable_port() {
    let directory = compile_server(&format!("{OPEN_PORT} {ASSIGN_PORT} pause();"));
    fs::write(directory.path().join("input"), "ping").unwrap();
    run_understudy(&directory, "check --udp 7000 --duration 1s -- ./server").assert_result(
        true,
        &["note     traffic", "udp/32769, which players cannot reach", "ok       load"],
    );
    run_understudy(&directory, "check --udp 7000 --input input --duration 1s -- ./server")
        .assert_result(false, &["FAILED   traffic", "it read none of"]);
}

#[test]
fn check_names_the_cause_of_an_overload() {
    let directory = compile_server(&format!(
        "{OPEN_PORT} usleep(10000); for (;;) {{ {COMPUTE} usleep(1000); }}"
    ));
    run_understudy(&directory, "check --udp 7000 --duration 2500ms -- ./server")
        .assert_result(true, &["warning  load", "need more than the one core"]);
    let directory = compile_server(&format!(
        r#"{OPEN_PORT}
        void *save_world(void *argument) {{ pthread_setname_np(pthread_self(), "saver"); usleep(1000); {COMPUTE} pause(); }}
        sleep(1);
        pthread_create(&(pthread_t){{0}}, NULL, save_world, NULL);
        for (;;) usleep(33000);"#
    ));
    run_understudy(&directory, "check --udp 7000 -- ./server")
        .assert_result(true, &["warning  load", "a long computation", "thread 101 (saver)"]);
}

#[test]
fn check_names_a_path_that_is_not_declared() {
    let directory = compile_server(r#"if (access("/etc/shells", R_OK) != 0) return 1;"#);
    run_understudy(&directory, "check -- ./server")
        .assert_result(false, &[r#""/etc/shells", which is hidden without --read"#]);
    run_understudy(&directory, "check --read /etc/shells -- ./server").assert_result(true, &[]);
}

/// Writes `recording` as release 0.2.0 did, which preempted recorded threads by the CPU timer.
fn record_on_third_machine(directory: &TempDir) {
    let program = ProgramSpec::new(directory.path().join("server").to_str().unwrap(), Vec::new());
    let machine_version = Some(MachineVersion::Third);
    let options = RunnerOptions { machine_version, ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(program, options).unwrap();
    runner.run_to_exit(Duration::from_secs(60)).unwrap();
    fs::write(directory.path().join("recording"), runner.get_recording()).unwrap();
}

#[test]
fn a_recorded_count_until_a_timer_replays_with_its_files() {
    let directory = compile_server(&format!(
        r#"{PREEMPTED_SERVER} fprintf(fopen("/tmp/count", "w"), "%ld\n", count);"#
    ));
    run_understudy(&directory, "check --record recording -- ./server").assert_result(true, &[]);
    let replay = run_understudy(&directory, "replay recording --output-dir files");
    let count = fs::read_to_string(directory.path().join("files/tmp/count")).unwrap();
    replay.assert_result(true, &[&count, "verified"]);
}

#[test]
fn check_compares_from_the_last_preemption_and_replay_names_it() {
    let directory = compile_server(PREEMPTED_SERVER);
    run_understudy(&directory, "check -- ./server")
        .assert_result(true, &["1 steps preempted", "ok       outputs", "ok       memory"]);
    record_on_third_machine(&directory);
    run_understudy(&directory, "replay recording").assert_result(false, &["was preempted"]);
}

#[test]
fn replay_does_not_pass_off_the_files_after_a_preemption_as_those_of_the_match() {
    let directory = compile_server(
        &PREEMPTED_SERVER.replace("printf(", r#"fprintf(fopen("/tmp/count", "w"), "#),
    );
    record_on_third_machine(&directory);
    run_understudy(&directory, "replay recording").assert_result(true, &["verified"]);
    run_understudy(&directory, "replay recording --output-dir files")
        .assert_result(false, &["may differ", "was preempted"]);
    assert!(directory.path().join("files/tmp/count").exists());
}

#[test]
fn check_rejects_drift_in_outputs_and_in_memory() {
    let draw = "static unsigned long long value; _rdrand64_step(&value);";
    let directory = compile_server(&format!(r#"{draw} printf("%llx\n", value);"#));
    run_understudy(&directory, "check -- ./server")
        .assert_result(false, &["FAILED   outputs", "server contains rdrand"]);
    let directory = compile_server(&format!("{draw} sleep(1);"));
    run_understudy(&directory, "check -- ./server")
        .assert_result(false, &["ok       outputs", "FAILED   memory"]);
}

#[test]
fn check_compares_all_memory_of_a_run_with_few_steps() {
    let directory = compile_server(
        "static unsigned long long heap[8 << 20];
        for (int index = 0; index < 8 << 20; index += 512) heap[index] = 1;
        _rdrand64_step(&heap[6 << 20]);
        pause();",
    );
    run_understudy(&directory, "check -- ./server").assert_result(false, &["FAILED   memory"]);
}

#[test]
fn replay_reproduces_a_crash_and_finds_moved_files() {
    let directory = compile_server(CRASHING_SERVER);
    run_understudy(&directory, "check --record recording -- ./server")
        .assert_result(false, &["signal 11"]);
    run_understudy(&directory, "replay recording --output-dir files")
        .assert_result(true, &["about to crash", "signal 11"]);
    assert_eq!(fs::read(directory.path().join("files/tmp/score")).unwrap(), b"42");
    run_understudy(&directory, "replay recording --output-dir files")
        .assert_result(false, &["exists already"]);

    fs::create_dir(directory.path().join("old")).unwrap();
    fs::rename(directory.path().join("server"), directory.path().join("old/server")).unwrap();
    run_understudy(&directory, "replay recording")
        .assert_result(false, &["server", "--content-dir"]);
    run_understudy(&directory, "replay recording --content-dir old")
        .assert_result(true, &["signal 11"]);
}

#[test]
fn replay_runs_a_recording_of_release_0_1_0_in_which_a_player_leaves() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("server"), include_bytes!("format_1/server")).unwrap();
    fs::write(directory.path().join("recording"), include_bytes!("format_1/recording")).unwrap();
    run_understudy(&directory, "replay recording --content-dir .")
        .assert_result(true, &["first input", "signal 13"]);
}

#[test]
fn replay_gives_a_recording_of_release_0_1_0_the_clocks_and_files_of_that_release() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("machine"), include_bytes!("format_1/machine")).unwrap();
    let recording = include_bytes!("format_1/machine_recording");
    fs::write(directory.path().join("recording"), recording).unwrap();
    run_understudy(&directory, "replay recording --content-dir .")
        .assert_result(true, &["model name\t: x86-64", "exited with code 0"]);
}

#[test]
fn replay_runs_a_recording_of_release_0_2_0() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("server"), include_bytes!("format_1/server")).unwrap();
    let recording = include_bytes!("format_1/recording_0_2_0");
    fs::write(directory.path().join("recording"), recording).unwrap();
    run_understudy(&directory, "replay recording --content-dir .")
        .assert_result(true, &["ping", "with 9 updates"]);
}

#[test]
fn replay_gives_recordings_of_released_machine_versions_the_results_of_that_version() {
    for (version, name) in [
        (2, "files"),
        (2, "sockets"),
        (3, "cpu"),
        (4, "processes"),
        (4, "slices"),
        (5, "processes"),
        (5, "slices"),
    ] {
        let fixtures =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/machine_{version}"));
        let directory = TempDir::new().unwrap();
        fs::copy(fixtures.join(name), directory.path().join(name)).unwrap();
        let recording = fixtures.join(format!("{name}_recording"));
        fs::copy(recording, directory.path().join("recording")).unwrap();
        run_understudy(&directory, "replay recording --content-dir .")
            .assert_result(true, &["verified", "exited with code 0"]);
    }
}

#[test]
fn replay_rejects_truncated_corrupt_and_foreign_files() {
    let directory = compile_server("return 0;");
    run_understudy(&directory, "check --record recording -- ./server").assert_result(true, &[]);
    let recording = fs::read(directory.path().join("recording")).unwrap();
    let (last_byte, prefix) = recording.split_last().unwrap();
    for (bytes, expected) in [
        (prefix.to_vec(), "truncated"),
        ([prefix, &[!last_byte]].concat(), "corrupt"),
        (b"some other file".to_vec(), "not an Understudy recording"),
    ] {
        fs::write(directory.path().join("damaged"), bytes).unwrap();
        run_understudy(&directory, "replay damaged").assert_result(false, &[expected]);
    }
}

#[test]
fn doctor_runs_a_program_on_this_host() {
    run_understudy(&TempDir::new().unwrap(), "doctor")
        .assert_result(true, &["ok       runtime", "This host is supported"]);
}

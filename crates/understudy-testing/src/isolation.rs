//! Runs a test again in namespaces of its own.

use std::process::Command;

use crate::expect_success;

const WRAPPED_VARIABLE: &str = "UNDERSTUDY_TEST_WRAPPED";

/// Returns `true` in a process that `wrapper` has started. Elsewhere it runs the current test again
/// as the last arguments of the command `wrapper`, asserts that it passes, and returns `false`.
pub fn enter_wrapper(wrapper: &[&str]) -> bool {
    if std::env::var_os(WRAPPED_VARIABLE).is_some() {
        return true;
    }
    let mut command = Command::new(wrapper[0]);
    command.args(&wrapper[1..]).arg(std::env::current_exe().expect("the test has an executable"));
    command.arg("--exact").arg(std::thread::current().name().expect("a test names its thread"));
    let report = expect_success(command.env(WRAPPED_VARIABLE, "1"));
    assert!(report.contains("1 passed"), "{report}");
    false
}

/// Like [`enter_wrapper`], for a network namespace that has only a loopback interface, and a mount
/// namespace.
pub fn enter_network_namespace() -> bool {
    if !enter_wrapper(&["unshare", "--map-root-user", "--net", "--mount"]) {
        return false;
    }
    let routes = std::fs::read_to_string("/proc/self/net/route").expect("/proc is mounted");
    assert!(
        routes.lines().count() <= 1,
        "third-party programs must run without a route out:\n{routes}"
    );
    expect_success(Command::new("ip").args(["link", "set", "lo", "up"]));
    true
}

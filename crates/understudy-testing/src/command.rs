//! Assertions about the result of a command.

use std::process::{Command, Output};

/// Asserts that a command succeeded, and returns its standard output.
#[track_caller]
pub fn assert_success(output: Output) -> String {
    let stderr = String::from_utf8_lossy(&output.stderr);
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success(), "{}\n{stderr}\n{stdout}", output.status);
    stdout.into_owned()
}

/// Runs `command`, asserts that it succeeds, and returns its standard output.
#[track_caller]
pub fn expect_success(command: &mut Command) -> String {
    assert_success(collect_output(command))
}

/// Runs `command`, and asserts that it fails with a message that contains `expected_text`.
#[track_caller]
pub fn expect_failure(command: &mut Command, expected_text: &str) {
    let Output { status, stderr, .. } = collect_output(command);
    let message = String::from_utf8_lossy(&stderr);
    assert!(matches!(status.code(), Some(1 | 2)), "{command:?} ended with {status}: {message}");
    assert!(message.contains(expected_text), "expected {expected_text:?} in: {message}");
}

fn collect_output(command: &mut Command) -> Output {
    command.output().unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"))
}

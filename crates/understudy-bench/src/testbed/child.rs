//! Child processes that cannot outlive a benchmark.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);

/// A child that is killed when this value is dropped or the thread that started it ends.
pub struct ChildProcess {
    process_id: i32,
    _child: Child,
}

impl ChildProcess {
    /// Starts `command`.
    pub fn spawn_child(command: &mut Command) -> Result<Self> {
        Ok(Self::adopt_child(spawn_attached(command)?))
    }

    /// Starts `command`, waits for a line of its output that starts with `prefix`, and returns the
    /// rest of that line. Other output is discarded.
    pub async fn start_server(command: &mut Command, prefix: &str) -> Result<(Self, String)> {
        let mut child = spawn_attached(command.stdout(Stdio::piped()))?;
        let mut lines =
            BufReader::new(child.stdout.take().context("the child has no output")?).lines();
        let child = Self::adopt_child(child);
        let find_line = async {
            while let Ok(Some(line)) = lines.next_line().await {
                if let Some(rest) = line.strip_prefix(prefix) {
                    return Some(rest.to_owned());
                }
            }
            None
        };
        let rest = tokio::time::timeout(STARTUP_TIMEOUT, find_line)
            .await
            .ok()
            .flatten()
            .with_context(|| {
                let program = command.as_std().get_program().display();
                format!("{program} ended or did not print {prefix:?} within {STARTUP_TIMEOUT:?}")
            })?;
        tokio::spawn(async move { while let Ok(Some(_)) = lines.next_line().await {} });
        Ok((child, rest))
    }

    /// Returns the process id.
    pub fn get_process_id(&self) -> i32 {
        self.process_id
    }

    fn adopt_child(child: Child) -> Self {
        let process_id = child.id().expect("the child has not been awaited").cast_signed();
        Self { process_id, _child: child }
    }
}

fn spawn_attached(command: &mut Command) -> Result<Child> {
    let request_death_signal =
        || Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?);
    // SAFETY: the closure makes one syscall and allocates nothing.
    unsafe { command.pre_exec(request_death_signal) };
    let result = command.stdin(Stdio::null()).kill_on_drop(true).spawn();
    result.with_context(|| format!("run {}", command.as_std().get_program().display()))
}

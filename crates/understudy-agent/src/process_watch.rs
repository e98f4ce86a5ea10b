//! Detects a match process that cannot answer a call, before the timeout of that call.

use std::time::Duration;

use procfs::process::Process;

/// The interval at which a process that has not answered a call is examined. Timeouts count these
/// examinations, so a pause of the whole host counts as one.
pub(crate) const PROCESS_POLL_INTERVAL: Duration = Duration::from_millis(40);

/// The number of consecutive examinations that must find a process stopped before it is dropped.
const MAX_STOPPED_POLL_COUNT: u32 = 2;

/// The same for a process that sleeps and uses no CPU. It is larger, since an intact process sleeps
/// too until a thread of the agent has sent the call, or has read the answer.
const MAX_SLEEPING_POLL_COUNT: u32 = 15;

/// Returns the scheduler state of a process, as in proc_pid_stat(5).
pub(crate) fn read_process_state(process_id: u32) -> Option<char> {
    Some(Process::new(process_id.cast_signed()).ok()?.stat().ok()?.state)
}

/// The examinations of one process during one call.
#[derive(Default)]
pub(crate) struct ProcessWatch {
    cpu_time: Option<Duration>,
    stopped_count: u32,
    sleeping_count: u32,
}

impl ProcessWatch {
    /// Fails if the process hangs. One that is runnable, or `is_waiting_for_agent`, does not.
    pub fn examine_process(
        &mut self,
        process_id: u32,
        is_waiting_for_agent: bool,
    ) -> anyhow::Result<()> {
        let state = read_process_state(process_id);
        let cpu_time = understudy_supervisor::read_cpu_time(process_id.cast_signed());
        let has_run = std::mem::replace(&mut self.cpu_time, cpu_time) != cpu_time;
        // A process in a frozen cgroup has the state of an ordinary sleep.
        let is_sleeping = state != Some('R') && !has_run && !is_waiting_for_agent;
        let is_stopped = matches!(state, Some('T' | 't'));
        self.sleeping_count = if is_sleeping { self.sleeping_count + 1 } else { 0 };
        self.stopped_count = if is_stopped { self.stopped_count + 1 } else { 0 };
        anyhow::ensure!(
            self.stopped_count < MAX_STOPPED_POLL_COUNT,
            "the spare process is stopped"
        );
        anyhow::ensure!(
            self.sleeping_count < MAX_SLEEPING_POLL_COUNT,
            "the spare process has used no CPU for {:?}",
            MAX_SLEEPING_POLL_COUNT * PROCESS_POLL_INTERVAL
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use understudy_testing::wait_until;

    use super::*;

    /// Examines a shell 100 times, once it runs `script` in `expected_state`.
    fn examine_script(
        script: &str,
        expected_state: char,
        is_waiting_for_agent: bool,
    ) -> anyhow::Result<()> {
        let mut child =
            Command::new("sh").stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        writeln!(child.stdin.as_ref().unwrap(), "echo; {script}").unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let has_state = || read_process_state(child.id()) == Some(expected_state);
        wait_until(has_state, Duration::from_secs(60));
        let mut watch = ProcessWatch::default();
        let result =
            (0..100).try_for_each(|_| watch.examine_process(child.id(), is_waiting_for_agent));
        child.kill().unwrap();
        child.wait().unwrap();
        result
    }

    #[test]
    fn a_process_that_sleeps_during_a_call_counts_as_hung() {
        let error = examine_script("read line", 'S', false).unwrap_err();
        assert_eq!(error.to_string(), "the spare process has used no CPU for 600ms");
    }

    #[test]
    fn a_process_that_computes_or_waits_for_the_agent_does_not_count_as_hung() {
        examine_script("while :; do :; done", 'R', false).unwrap();
        examine_script("read line", 'S', true).unwrap();
    }
}

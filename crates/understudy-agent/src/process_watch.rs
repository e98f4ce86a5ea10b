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

/// A process is starved if it gets less than `MIN_CPU_TIME` in this many examinations, which is 2% of a core.
const MAX_STARVED_POLL_COUNT: u32 = 25;
const MIN_CPU_TIME: Duration = Duration::from_millis(20);

/// Returns the scheduler state of a process, as in proc_pid_stat(5). One in a frozen cgroup counts as stopped.
pub(crate) fn read_process_state(process_id: u32) -> Option<char> {
    let process = Process::new(process_id.cast_signed()).ok()?;
    let state = process.stat().ok()?.state;
    let is_frozen = state == 'S' && process.wchan().is_ok_and(|name| is_freezer_function(&name));
    Some(if is_frozen { 'T' } else { state })
}

/// Returns whether only the freezer of cgroup v2 sleeps interruptibly in the kernel function `name`.
fn is_freezer_function(name: &str) -> bool {
    // The compiler may inline the first in the second, or add a suffix.
    matches!(name.split('.').next(), Some("do_freezer_trap" | "get_signal"))
}

/// The examinations of one process during one call.
#[derive(Default)]
pub(crate) struct ProcessWatch {
    cpu_time: Option<Duration>,
    stopped_count: u32,
    sleeping_count: u32,
    /// The CPU time before the latest `starved_count` examinations.
    initial_cpu_time: Option<Duration>,
    starved_count: u32,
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
        self.count_starvation(cpu_time.filter(|_| !is_waiting_for_agent));
        // Without access to its wait channel, a process in a frozen cgroup has the state of an ordinary sleep.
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

    fn count_starvation(&mut self, cpu_time: Option<Duration>) {
        match (self.initial_cpu_time, cpu_time) {
            (Some(initial), Some(current)) if current < initial + MIN_CPU_TIME => {
                self.starved_count += 1
            }
            _ => (self.initial_cpu_time, self.starved_count) = (cpu_time, 0),
        }
    }

    /// Returns whether a CPU quota or other tasks leave the process almost no CPU.
    pub fn is_starved(&self) -> bool {
        self.starved_count >= MAX_STARVED_POLL_COUNT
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
    fn the_wait_channel_distinguishes_a_frozen_process_from_an_idle_one() {
        assert!(
            ["do_freezer_trap", "get_signal", "do_freezer_trap.isra.0"]
                .into_iter()
                .all(is_freezer_function)
        );
        assert!(
            !["0", "futex_wait_queue", "unix_stream_read_generic"]
                .into_iter()
                .any(is_freezer_function)
        );
    }

    #[test]
    fn a_process_is_starved_below_2_percent_of_a_core() {
        for (percent, expected) in [(0, true), (1, true), (3, false), (100, false)] {
            let mut watch = ProcessWatch::default();
            let is_starved = (0..100).any(|index| {
                watch.count_starvation(Some(PROCESS_POLL_INTERVAL * index * percent / 100));
                watch.is_starved()
            });
            assert_eq!(is_starved, expected, "{percent}%");
        }
    }

    #[test]
    fn a_process_that_computes_or_waits_for_the_agent_does_not_count_as_hung() {
        examine_script("while :; do :; done", 'R', false).unwrap();
        examine_script("read line", 'S', true).unwrap();
    }
}

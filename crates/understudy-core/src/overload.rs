//! Detects a match that cannot keep up with real time, from the CPU time and the clock samples of its steps.

use std::time::Duration;

use understudy_protocol::computation::ThreadIdentity;
use understudy_protocol::log::RecordHeader;
use understudy_protocol::output::StepStatus;
use understudy_protocol::overload::{OverloadCause, OverloadReport};
use understudy_protocol::time::{GuestTime, HostTime, WallTime};

/// The shortest period that is judged.
const WINDOW: Duration = Duration::from_secs(2);

/// The start-up of a listening program ends when it first waits this long, or after one window.
const IDLE_TIME: Duration = Duration::from_millis(5);

/// The share of a core from which a program has no idle time left.
const SATURATED_CPU_PERCENT: u32 = 90;

/// The CPU time from which a step is a freeze for players: three ticks at 30 Hz.
const LONG_STEP: Duration = Duration::from_millis(100);

/// The share of real time that the clocks must lose in consecutive windows. A failover or a pause of
/// the host affects only one.
const LAGGING_PERCENT: u32 = 10;
const LAGGING_WINDOW_COUNT: u32 = 3;

/// An overload that lasts or recurs is reported again after this time, or if it has become worse.
const REPORT_INTERVAL: Duration = Duration::from_secs(30);

/// The age until which a report stands for the present, since an overload that lasts is reported again.
pub const REPORT_LIFETIME: Duration = Duration::from_secs(40);

/// The CPU time of a sequence of steps.
#[derive(Debug, Clone, Copy, Default)]
pub struct StepTimes {
    /// The sum.
    pub total: Duration,
    /// That of the longest step.
    pub longest: Duration,
    /// The thread that computed longest in that step, if the step was long.
    pub busiest_thread: Option<ThreadIdentity>,
}

impl StepTimes {
    fn record_step(&mut self, status: &StepStatus) {
        let cpu_time = Duration::from_nanos(status.measurement.cpu_nanoseconds);
        self.total = self.total.saturating_add(cpu_time);
        if cpu_time > self.longest {
            (self.longest, self.busiest_thread) = (cpu_time, status.measurement.busiest_thread);
        }
    }
}

#[derive(Debug)]
struct Window {
    started_at: HostTime,
    start_time: GuestTime,
    times: StepTimes,
    /// The part of the total that background jobs have used, which would otherwise be idle time.
    background_time: Duration,
}

/// The load of one match since the end of its start-up.
#[derive(Debug, Default)]
pub struct OverloadMonitor {
    listening_since: Option<HostTime>,
    has_started: bool,
    window: Option<Window>,
    /// When the latest step began, on both clocks.
    latest_step: (HostTime, GuestTime),
    /// The wall clock of the host at that moment.
    wall_time: WallTime,
    lagging_window_count: u32,
    times: StepTimes,
    report: Option<(HostTime, OverloadReport)>,
}

fn get_percent(part: Duration, whole: Duration) -> u32 {
    (part.div_duration_f64(whole) * 100.0).round().min(100.0) as u32
}

impl OverloadMonitor {
    /// Records a step that began at `started_at` and `wall_time`, after which the program listens on all its ports if
    /// `is_listening`. Returns whether there is a new report.
    pub fn record_step(
        &mut self,
        started_at: HostTime,
        wall_time: WallTime,
        header: &RecordHeader,
        status: &StepStatus,
        is_listening: bool,
    ) -> bool {
        if !self.has_started {
            if is_listening && status.file_request.is_none() && !status.wants_clock_sample {
                let cpu_time = Duration::from_nanos(status.measurement.cpu_nanoseconds);
                self.has_started = status
                    .next_timer
                    .is_none_or(|timer| timer > header.time + cpu_time + IDLE_TIME)
                    || started_at - *self.listening_since.get_or_insert(started_at) >= WINDOW;
            }
            return false;
        }
        (self.latest_step, self.wall_time) = ((started_at, header.time), wall_time);
        let ended_window = self.window.take_if(|window| started_at - window.started_at >= WINDOW);
        let window = self.window.get_or_insert_with(|| Window {
            started_at,
            start_time: header.time,
            times: StepTimes::default(),
            background_time: Duration::ZERO,
        });
        if status.measurement.is_background {
            let cpu_time = Duration::from_nanos(status.measurement.cpu_nanoseconds);
            window.background_time = window.background_time.saturating_add(cpu_time);
        }
        window.times.record_step(status);
        self.times.record_step(status);
        ended_window.is_some_and(|window| self.evaluate_window(&window, started_at, header.time))
    }

    /// Judges the last window of a run that has ended at `now`, if it holds a long step. Idle time fills it.
    pub fn finish_run(&mut self, now: HostTime) {
        if let Some(window) = self.window.take().filter(|window| window.times.longest >= LONG_STEP)
        {
            let end = now.max(window.started_at + WINDOW);
            let (started_at, time) = self.latest_step;
            self.evaluate_window(&window, end, time + (end - started_at));
        }
    }

    /// Returns whether `window`, which ends at `now` and at the guest's `time`, gives a new report.
    fn evaluate_window(&mut self, window: &Window, now: HostTime, time: GuestTime) -> bool {
        let duration = now - window.started_at;
        let cpu_percent = get_percent(window.times.total, duration);
        let clock_lag_percent =
            get_percent(duration.saturating_sub(time - window.start_time), duration);
        self.lagging_window_count = match clock_lag_percent >= LAGGING_PERCENT {
            true => self.lagging_window_count.saturating_add(1),
            false => 0,
        };
        let tick_time = window.times.total.saturating_sub(window.background_time);
        let cause = if get_percent(tick_time, duration) >= SATURATED_CPU_PERCENT {
            OverloadCause::Saturation
        } else if window.times.longest >= LONG_STEP {
            OverloadCause::LongStep
        } else if self.lagging_window_count >= LAGGING_WINDOW_COUNT {
            OverloadCause::HostDelay
        } else {
            return false;
        };
        let report = OverloadReport {
            observed_at: self.wall_time,
            cause,
            cpu_percent,
            clock_lag_percent,
            longest_step_microseconds: window.times.longest.as_micros() as u64,
            busiest_thread: window.times.busiest_thread.map(|thread| thread.to_string()),
        };
        let is_new = self.report.as_ref().is_none_or(|(reported_at, latest)| {
            now - *reported_at >= REPORT_INTERVAL
                || report.longest_step_microseconds / 2 > latest.longest_step_microseconds
                || (cause == OverloadCause::Saturation && latest.cause != cause)
        });
        if is_new {
            self.report = Some((now, report));
        }
        is_new
    }

    /// Returns the latest report.
    pub fn get_report(&self) -> Option<&OverloadReport> {
        self.report.as_ref().map(|(_, report)| report)
    }

    /// Returns the CPU time of all steps since the start-up.
    pub fn get_step_times(&self) -> &StepTimes {
        &self.times
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::computation::StepMeasurement;

    use super::*;

    /// The milliseconds of a step: its CPU time, and the real and the guest time until the next step.
    type StepMilliseconds = [u64; 3];

    const LIGHT_TICK: StepMilliseconds = [1, 33, 33];

    /// Runs each step as often as its count says, and returns all reports.
    fn list_reports(steps: &[(usize, StepMilliseconds)]) -> Vec<OverloadReport> {
        let (mut monitor, mut reports) = (OverloadMonitor::default(), Vec::new());
        let (mut now, mut header) = (HostTime(0), RecordHeader::default());
        for step in steps.iter().flat_map(|&(count, step)| std::iter::repeat_n(step, count)) {
            let [cpu_time, host_interval, guest_interval] = step.map(Duration::from_millis);
            let cpu_nanoseconds = cpu_time.as_nanos() as u64;
            let measurement = StepMeasurement { cpu_nanoseconds, ..StepMeasurement::default() };
            let status = StepStatus { measurement, ..StepStatus::default() };
            if monitor.record_step(now, WallTime(0), &header, &status, true) {
                reports.extend(monitor.get_report().cloned());
            }
            (now, header.time) = (now + host_interval, header.time + guest_interval);
        }
        reports
    }

    #[test]
    fn a_slow_start_a_heavy_tick_and_a_pause_of_the_host_are_no_overload() {
        let steps =
            [(1, [900, 900, 1]), (300, [25, 33, 33]), (1, [1, 5_000, 33]), (300, LIGHT_TICK)];
        assert_eq!(list_reports(&steps), []);
    }

    #[test]
    fn names_each_cause_with_its_figures() {
        let cases = [
            ((100, [62, 62, 31]), OverloadCause::Saturation, [100, 50], 62_000),
            ((1, [200, 200, 33]), OverloadCause::LongStep, [13, 8], 200_000),
            ((200, [10, 50, 33]), OverloadCause::HostDelay, [20, 34], 10_000),
        ];
        for (steps, cause, [cpu_percent, clock_lag_percent], longest_step_microseconds) in cases {
            let expected = OverloadReport {
                observed_at: WallTime(0),
                cause,
                cpu_percent,
                clock_lag_percent,
                longest_step_microseconds,
                busiest_thread: None,
            };
            assert_eq!(list_reports(&[(1, LIGHT_TICK), steps, (100, LIGHT_TICK)]), [expected]);
        }
    }

    #[test]
    fn repeats_a_report_only_after_its_interval_or_for_a_much_longer_step() {
        assert_eq!(list_reports(&[(1_400, [50, 50, 33])]).len(), 3);
        let steps =
            [(100, LIGHT_TICK), (1, [200, 200, 33]), (100, LIGHT_TICK), (1, [500, 500, 33])];
        assert_eq!(list_reports(&[&steps[..], &steps[..], &steps[..1]].concat()).len(), 2);
    }
}

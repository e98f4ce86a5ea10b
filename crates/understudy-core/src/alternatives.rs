//! The other sides of the design trade-offs, for measurement only. Each is selected by an environment
//! variable of the agent, and is off otherwise. `scripts/compare-alternatives` runs them.

use std::str::FromStr;
use std::sync::LazyLock;
use std::time::Duration;

/// When the primary sends a record to its followers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LogTiming {
    /// Before the step if it is likely to have output, else after a step that has output.
    Predicted,
    /// Before every step.
    AlwaysAhead,
    /// Only after a step that has output.
    AfterStep,
}

impl FromStr for LogTiming {
    type Err = ();

    fn from_str(text: &str) -> Result<Self, ()> {
        match text {
            "always-ahead" => Ok(Self::AlwaysAhead),
            "after-step" => Ok(Self::AfterStep),
            _ => Err(()),
        }
    }
}

/// The selected alternatives.
#[derive(Debug)]
pub struct Alternatives {
    /// `UNDERSTUDY_WHOLE_SNAPSHOT=true`: no spare is staged. It saves a third of the memory, and
    /// lengthens the freeze. See journal/whole-snapshot-or-spare.md.
    pub has_no_spare: bool,
    /// `UNDERSTUDY_COMMIT_ON_RECEIPT=true`: a step commits once the backup has its record. It saves the
    /// wait for the backup's step, and releases output that the backup may not reproduce. Never use it
    /// with players. See journal/verified-commit.md.
    pub commits_on_receipt: bool,
    /// `UNDERSTUDY_LOG_TIMING=always-ahead|after-step`. See journal/log-ahead.md.
    pub log_timing: LogTiming,
    /// `UNDERSTUDY_INPUT_WINDOW_MICROSECONDS=N`: one fixed time between steps for inputs. See
    /// journal/input-batching.md.
    pub input_window: Option<Duration>,
    /// `UNDERSTUDY_LOG_TCP_PORT=N`: shard `i` exchanges peer messages over TCP on port `N + i`. Each host
    /// needs its own IP address and the same number of shards. See journal/log-transport.md.
    pub log_tcp_port: Option<u16>,
    /// `UNDERSTUDY_NO_LOG_PROBES=true`: bytes in flight to a backup are left to the retransmission of
    /// TCP. See journal/log-transport.md.
    pub has_no_log_probes: bool,
}

/// The alternatives of this process.
pub static ALTERNATIVES: LazyLock<Alternatives> = LazyLock::new(|| Alternatives {
    has_no_spare: read_variable("UNDERSTUDY_WHOLE_SNAPSHOT").unwrap_or(false),
    commits_on_receipt: read_variable("UNDERSTUDY_COMMIT_ON_RECEIPT").unwrap_or(false),
    log_timing: read_variable("UNDERSTUDY_LOG_TIMING").unwrap_or(LogTiming::Predicted),
    input_window: read_variable::<std::num::NonZeroU64>("UNDERSTUDY_INPUT_WINDOW_MICROSECONDS")
        .map(|microseconds| Duration::from_micros(microseconds.get())),
    log_tcp_port: read_variable("UNDERSTUDY_LOG_TCP_PORT"),
    has_no_log_probes: read_variable("UNDERSTUDY_NO_LOG_PROBES").unwrap_or(false),
});

fn read_variable<T: FromStr>(name: &str) -> Option<T> {
    let text = std::env::var(name).ok()?;
    Some(text.parse().unwrap_or_else(|_| panic!("{name} has the invalid value {text:?}")))
}

//! The errors of operator requests on one host.

use understudy_core::replica::{LISTEN_TIMEOUT, MAX_SIGNAL_COUNT, SIGNAL_RETENTION, StartFailure};
use understudy_protocol::program::{ExitStatus, Port};
use understudy_protocol::records::MatchRecord;

/// The reason why a match did not start. Nothing of it remains, unless the variant says so.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The record of another match has the name.
    #[error("a match named {:?} exists already", .0.descriptor.name)]
    NameTaken(Box<MatchRecord>),
    /// A match with the name was removed after the request was made.
    #[error("a match with this name was removed after the request was made")]
    NameRemoved,
    /// No host has room for the primary or for the backup.
    #[error("no capacity: {0}")]
    NoCapacity(String),
    /// This host cannot run matches, for this reason.
    #[error("the host is unusable: {0}")]
    HostUnusable(String),
    /// The arbiter did not answer.
    #[error("the arbiter is unavailable")]
    ArbiterUnavailable,
    /// The arbiter has not answered the first claim. The start continues.
    #[error("the arbiter has stopped answering, so the outcome is unknown")]
    ClaimUnanswered,
    /// The match has lost a member before its start was answered. It continues.
    #[error("the match exists, but is still recovering")]
    Recovering,
    /// The program ended before the match was protected.
    #[error("the program {status} before the match was protected")]
    ProgramEnded {
        /// How it ended.
        status: ExitStatus,
        /// The end of its console output.
        console_tail: String,
    },
    /// The program did not listen in time.
    #[error(
        "the program did not listen on {} within {LISTEN_TIMEOUT:?}, or before its output reached the bound on held bytes",
        format_ports(ports)
    )]
    NotListening {
        /// The ports on which it does not listen.
        ports: Vec<Port>,
        /// The end of its console output.
        console_tail: String,
    },
    /// The program did not report its readiness in time.
    #[error(
        "the program did not call Ready, Reserve or Allocate of the Agones SDK within {LISTEN_TIMEOUT:?}, or before its output reached the bound on held bytes"
    )]
    NotReady {
        /// The end of its console output.
        console_tail: String,
    },
    /// The match process could not be run, for this reason.
    #[error("the match process failed: {0}")]
    ProcessFailed(String),
}

fn format_ports(ports: &[Port]) -> String {
    ports.iter().map(Port::to_string).collect::<Vec<_>>().join(", ")
}

impl From<StartFailure> for StartError {
    fn from(failure: StartFailure) -> Self {
        match failure {
            StartFailure::NameTaken(record) => Self::NameTaken(record),
            StartFailure::NameRemoved => Self::NameRemoved,
            StartFailure::ProgramEnded { status, console_tail } => {
                Self::ProgramEnded { status, console_tail }
            }
            StartFailure::NotListening { ports, console_tail } => {
                Self::NotListening { ports, console_tail }
            }
            StartFailure::NotReady { console_tail } => Self::NotReady { console_tail },
            StartFailure::NoBackupHost => {
                Self::NoCapacity("no other host accepted the backup".into())
            }
            StartFailure::HostFault(reason) => Self::NoCapacity(reason),
            StartFailure::ArbiterUnavailable => Self::ArbiterUnavailable,
            StartFailure::ProcessFailed(reason) => Self::ProcessFailed(reason),
        }
    }
}

/// The reason why a command on a running match failed.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    /// The host has no replica of the match in the required role. The match may just have moved.
    #[error("this host has no such replica of the match")]
    NotHosted,
    /// The signal is queued or logged, but no commit quorum has it yet.
    #[error("the match is frozen, so the signal is not committed yet")]
    Uncommitted,
    /// An abort was refused, since the match can still receive a signal.
    #[error("the match is not frozen")]
    NotFrozen,
    /// The signal was refused, and is not delivered.
    #[error(
        "the match has received its limit of {MAX_SIGNAL_COUNT} signals in {SIGNAL_RETENTION:?}"
    )]
    TooManySignals,
    /// The other member did not replace this one in time. The match continues unchanged.
    #[error("the replica was not replaced in time; check that another host has room")]
    MigrationTimeout,
    /// The host for the new backup became unavailable during a rebalancing move. The match continues unchanged.
    #[error("the target host of the migration has failed, or accepts no replicas")]
    MigrationTargetFailed,
    /// The move of a backup has kept its primary on a draining host.
    #[error(
        "the target was not ready in time, and a drain of the host of the primary takes precedence"
    )]
    MigrationDelaysDrain,
    /// The host was uncordoned before it was empty.
    #[error("the host was uncordoned during its drain")]
    DrainCancelled,
}

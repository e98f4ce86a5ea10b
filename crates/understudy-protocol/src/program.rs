//! The description of the program that a match runs.

mod encoding;

use std::fmt;

use serde::{Deserialize, Serialize};

use self::encoding::EncodedProgramSpec;
use crate::agones::AgonesSpec;
use crate::files::{ContentReference, Owner};

/// The kind of socket through which the program sees a player.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    /// Each input and each update is one datagram.
    Udp,
    /// Inputs and updates are segments of a byte stream.
    Tcp,
}

/// A virtual port of a match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Port {
    /// The kind of socket.
    pub transport: Transport,
    /// The port number that the program binds.
    pub number: u16,
}

impl Port {
    /// Returns the UDP ports with `udp_numbers`, then the TCP ports with `tcp_numbers`.
    pub fn list_ports(udp_numbers: &[u16], tcp_numbers: &[u16]) -> Vec<Self> {
        [(Transport::Udp, udp_numbers), (Transport::Tcp, tcp_numbers)]
            .into_iter()
            .flat_map(|(transport, numbers)| {
                numbers.iter().map(move |&number| Self { transport, number })
            })
            .collect()
    }
}

impl fmt::Display for Transport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Udp => "udp",
            Self::Tcp => "tcp",
        })
    }
}

impl fmt::Display for Port {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.transport, self.number)
    }
}

/// The virtual ids of a process. The default is the user of a match without an image.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct User {
    /// The user id.
    pub user_id: u32,
    /// The primary group id.
    pub group_id: u32,
    /// The further groups.
    pub supplementary_group_ids: Vec<u32>,
}

impl User {
    /// Returns the owner of the files that this user creates.
    pub fn get_owner(&self) -> Owner {
        Owner { user_id: self.user_id, group_id: self.group_id }
    }
}

impl Default for User {
    fn default() -> Self {
        Self { user_id: 1000, group_id: 1000, supplementary_group_ids: Vec::new() }
    }
}

/// The container image that is the root directory of a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageSpec {
    /// The digest to which its reference was resolved.
    pub digest: String,
    /// The index of its files.
    pub tree: ContentReference,
    /// The signal that asks the program to stop.
    pub stop_signal: u8,
}

/// Everything that determines how a match process starts.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedProgramSpec", into = "EncodedProgramSpec")]
pub struct ProgramSpec {
    /// The absolute path of the executable or `#!` script on the host that starts the match, or its path
    /// in the image.
    pub program: String,
    /// The arguments that follow the program name.
    pub arguments: Vec<String>,
    /// Environment variables. They override the defaults for `HOME`, `PATH` and `USER`.
    pub environment: Vec<(String, String)>,
    /// Absolute paths of files and directories that the match may read.
    pub read_paths: Vec<String>,
    /// The initial working directory. `None` selects the empty, writable home directory.
    pub working_directory: Option<String>,
    /// The user of the first process.
    pub user: User,
    /// The image that replaces the system files of the host.
    pub image: Option<ImageSpec>,
    /// The ports that players can join.
    pub ports: Vec<Port>,
    /// The limit on the private memory and written files of the match.
    pub memory_limit_bytes: u64,
    /// The CPU time after which a thread without a syscall counts as hung.
    pub hang_timeout_seconds: u32,
    /// The Agones SDK server, if the program uses one.
    pub agones: Option<Box<AgonesSpec>>,
}

/// Returns the memory that unread inputs may have in a match process, in addition to `memory_limit_bytes`.
/// With the runtime's own memory, it stays below the excess at which the supervisor kills the process.
/// The cap bounds the part that a snapshot encodes in its pause.
pub fn compute_max_input_memory_bytes(memory_limit_bytes: u64) -> u64 {
    (320 << 20) + (memory_limit_bytes / 8).min(1 << 30)
}

impl ProgramSpec {
    /// The default of `memory_limit_bytes`.
    pub const DEFAULT_MEMORY_LIMIT_BYTES: u64 = 4 << 30;
    /// The default of `hang_timeout_seconds`.
    pub const DEFAULT_HANG_TIMEOUT_SECONDS: u32 = 60;

    /// Creates a specification with default limits and no ports, paths or environment.
    pub fn new(program: impl Into<String>, arguments: Vec<String>) -> Self {
        Self {
            program: program.into(),
            arguments,
            environment: Vec::new(),
            read_paths: Vec::new(),
            working_directory: None,
            user: User::default(),
            image: None,
            ports: Vec::new(),
            memory_limit_bytes: Self::DEFAULT_MEMORY_LIMIT_BYTES,
            hang_timeout_seconds: Self::DEFAULT_HANG_TIMEOUT_SECONDS,
            agones: None,
        }
    }
}

/// How a match process ended.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ExitStatus {
    /// The program exited with this code.
    Exited(u8),
    /// This signal terminated the program.
    Signaled(u8),
    /// The runtime ended the program for this reason: it could not be loaded, it hung, or it
    /// exceeded a limit.
    Aborted(String),
}

impl fmt::Display for ExitStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Exited(code) => write!(formatter, "exited with code {code}"),
            Self::Signaled(signal) => write!(formatter, "was terminated by signal {signal}"),
            Self::Aborted(reason) => write!(formatter, "was aborted: {reason}"),
        }
    }
}

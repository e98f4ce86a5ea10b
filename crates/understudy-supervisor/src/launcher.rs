//! Starting match processes.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;

use rustix::fs::{MemfdFlags, SealFlags};
use rustix::process::{Resource, Rlimit};
use understudy_channel::agent::create_channel;

use crate::content_access::{ContentAccess, ContentPolicy};
use crate::scheduling::lower_priority;
use crate::services::Services;
use crate::{ContentCache, SnapshotPort, StepChannel};

const RUNTIME_NAME: &str = "understudy-runtime";
static RUNTIME_EXECUTABLE: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/understudy-runtime"));

/// Linux maps the runtime below a gap of the size of the stack limit. A huge limit would put it
/// among the addresses of the program.
const MAX_STACK_LIMIT_BYTES: u64 = 1 << 30;

/// A match process. When fresh, it accepts step 1 or [`SnapshotPort::begin_load`].
pub struct MatchProcess {
    /// Records and step outputs. Dropping it kills the process.
    pub steps: StepChannel,
    /// Snapshots and written files.
    pub snapshots: SnapshotPort,
}

/// Starts match processes from the embedded runtime executable.
pub struct Launcher {
    executable: File,
    cache: Arc<ContentCache>,
    content_policy: ContentPolicy,
    services: &'static Services,
}

impl Launcher {
    /// Creates a launcher whose processes read file content from `cache` under `content_policy`.
    ///
    /// It lowers the soft stack limit of this process to 1 GiB, since children inherit it.
    pub fn new(cache: Arc<ContentCache>, content_policy: ContentPolicy) -> io::Result<Self> {
        let limit = rustix::process::getrlimit(Resource::Stack);
        if limit.current.is_none_or(|bytes| bytes > MAX_STACK_LIMIT_BYTES) {
            let limit = Rlimit { current: Some(MAX_STACK_LIMIT_BYTES), ..limit };
            rustix::process::setrlimit(Resource::Stack, limit)?;
        }
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING | MemfdFlags::EXEC;
        let executable = rustix::fs::memfd_create(RUNTIME_NAME, flags).map_err(|error| {
            io::Error::other(format!(
                "cannot create an executable memfd (needs Linux 6.7 and vm.memfd_noexec < 2): {error}"
            ))
        })?;
        let mut executable = File::from(executable);
        executable.write_all(RUNTIME_EXECUTABLE)?;
        let seals = SealFlags::WRITE | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL;
        rustix::fs::fcntl_add_seals(&executable, seals)?;
        Ok(Self { executable, cache, content_policy, services: Services::get_instance()? })
    }

    /// Returns the cache that the processes read from.
    pub fn get_content_cache(&self) -> &Arc<ContentCache> {
        &self.cache
    }

    /// Starts a process in the process group of this process. It dies when this process does.
    pub fn spawn_process(&self) -> io::Result<MatchProcess> {
        let (agent_end, descriptors) = create_channel()?;
        let mut command = Command::new(format!("/proc/self/fd/{}", self.executable.as_raw_fd()));
        command
            .arg0(RUNTIME_NAME)
            .env_clear()
            .stdin(descriptors.control)
            .stdout(descriptors.notification.try_clone()?)
            .stderr(descriptors.notification);
        let content_access = Arc::new(ContentAccess::new(self.cache.clone(), self.content_policy));
        self.services.serve_content(agent_end.content, content_access.clone())?;
        let child = self.services.spawn_child(command)?;
        lower_priority(child.get_id());
        let snapshots = SnapshotPort::new(agent_end.control, child.clone());
        Ok(MatchProcess {
            steps: StepChannel::new(agent_end.steps, child, content_access, self.services),
            snapshots,
        })
    }
}

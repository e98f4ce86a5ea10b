//! Starting match processes.

use std::io;
use std::sync::Arc;

use rustix::process::{Resource, Rlimit};
use understudy_channel::agent::create_channel;
use understudy_protocol::recording::{REPLAY_ARGUMENT, STRESS_ARGUMENT};

use crate::content_access::{ContentAccess, ContentPolicy};
use crate::scheduling::lower_priority;
use crate::services::Services;
use crate::{ContentCache, RuntimeExecutable, RuntimeTable, SnapshotPort, StepChannel};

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

/// Starts match processes.
pub struct Launcher {
    runtimes: RuntimeTable,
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
        let runtimes = RuntimeTable::new()?;
        Ok(Self { runtimes, cache, content_policy, services: Services::get_instance()? })
    }

    /// Returns the runtimes that this launcher holds.
    pub fn get_runtimes(&self) -> &RuntimeTable {
        &self.runtimes
    }

    /// Returns the cache that the processes read from.
    pub fn get_content_cache(&self) -> &Arc<ContentCache> {
        &self.cache
    }

    /// Starts a process with the runtime of this release.
    pub fn spawn_process(&self) -> io::Result<MatchProcess> {
        self.spawn_with_runtime(self.runtimes.get_embedded_runtime().clone())
    }

    /// Starts a process in the process group of this process. It dies when this process does.
    pub fn spawn_with_runtime(&self, runtime: Arc<RuntimeExecutable>) -> io::Result<MatchProcess> {
        self.spawn_with_arguments(runtime, &[])
    }

    /// Starts a process for a recording, which the memory limit does not end before the recorded run ended.
    pub fn spawn_replay_process(&self) -> io::Result<MatchProcess> {
        self.spawn_with_arguments(self.runtimes.get_embedded_runtime().clone(), &[REPLAY_ARGUMENT])
    }

    /// Like [`Self::spawn_replay_process`], but it translates every thread and flushes its code cache at random.
    pub fn spawn_stressed_process(&self) -> io::Result<MatchProcess> {
        let runtime = self.runtimes.get_embedded_runtime().clone();
        self.spawn_with_arguments(runtime, &[REPLAY_ARGUMENT, STRESS_ARGUMENT])
    }

    fn spawn_with_arguments(
        &self,
        runtime: Arc<RuntimeExecutable>,
        arguments: &[&str],
    ) -> io::Result<MatchProcess> {
        let (agent_end, descriptors) = create_channel()?;
        let mut command = runtime.create_command();
        command
            .args(arguments)
            .stdin(descriptors.control)
            .stdout(descriptors.notification.try_clone()?)
            .stderr(descriptors.notification);
        let content_access = Arc::new(ContentAccess::new(self.cache.clone(), self.content_policy));
        self.services.serve_content(agent_end.content, content_access.clone())?;
        let child = self.services.spawn_child(command)?;
        lower_priority(child.get_id());
        let snapshots = SnapshotPort::new(agent_end.control, child.clone(), runtime);
        Ok(MatchProcess {
            steps: StepChannel::new(agent_end.steps, child, content_access, self.services),
            snapshots,
        })
    }
}

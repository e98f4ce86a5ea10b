//! The threads that serve all match processes of this process. They start on first use and never end.

use std::io;
use std::process::{Child, Command};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use rustix::process::{Pid, Signal};
use understudy_channel::content::ContentServer;

use crate::cgroups::DelegatedCgroup;
use crate::content_access::ContentAccess;
use crate::content_service::ContentService;
use crate::memory_monitor::{MemoryMonitor, compute_max_bytes};
use crate::scheduling::disable_address_randomisation;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// A slow operation on a child. One thread runs them in order, so a limit never reaches another
/// process that has reused an id.
enum ChildJob {
    LimitMemory { process_id: Pid, max_bytes: u64 },
    Reap(Child),
}

/// Both queues hold one entry for each blocked caller, and two for each unreaped process.
pub(crate) struct Services {
    spawn_requests: mpsc::Sender<SpawnRequest>,
    child_jobs: mpsc::Sender<ChildJob>,
    content: Arc<ContentService>,
    memory_monitor: Arc<MemoryMonitor>,
}

impl Services {
    /// Returns the instance of this process.
    pub fn get_instance() -> io::Result<&'static Self> {
        static INSTANCE: Mutex<Option<&Services>> = Mutex::new(None);
        let mut instance = INSTANCE.lock().expect("lock is not poisoned");
        match *instance {
            Some(services) => Ok(services),
            None => Ok(instance.insert(Box::leak(Box::new(Self::start_threads()?)))),
        }
    }

    fn start_threads() -> io::Result<Self> {
        // The parent-death signal of a child fires when the thread that spawned it exits, so one
        // thread that lives as long as this process spawns them all.
        let (spawn_requests, requests) = mpsc::channel::<SpawnRequest>();
        thread::Builder::new().name("match-spawner".into()).spawn(move || {
            disable_address_randomisation();
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        })?;

        let cgroup = DelegatedCgroup::claim_own_cgroup().inspect_err(|reason| {
            tracing::info!(%reason, "memory limits are enforced by polling, without cgroups");
        });
        let (child_jobs, jobs) = mpsc::channel();
        thread::Builder::new()
            .name("match-reaper".into())
            .spawn(|| run_child_jobs(jobs, cgroup.ok()))?;

        let content = ContentService::start_service()?;

        let memory_monitor = Arc::new(MemoryMonitor::default());
        let monitor = memory_monitor.clone();
        thread::Builder::new().name("match-memory".into()).spawn(move || monitor.run_checks())?;
        Ok(Self { spawn_requests, child_jobs, content, memory_monitor })
    }

    pub fn spawn_child(&'static self, command: Command) -> io::Result<Arc<ChildHandle>> {
        let (reply, result) = mpsc::channel();
        self.spawn_requests.send((command, reply)).expect("the spawner thread never ends");
        let child = result.recv().expect("the spawner thread answers every request")?;
        Ok(Arc::new(ChildHandle { child: Some(child), services: self }))
    }

    /// Limits the memory of the unreaped child `process_id`. It does not block.
    pub fn limit_memory(&self, process_id: Pid, limit_bytes: u64) {
        let max_bytes = compute_max_bytes(limit_bytes);
        if self.memory_monitor.set_limit(process_id, max_bytes) {
            let job = ChildJob::LimitMemory { process_id, max_bytes };
            self.child_jobs.send(job).expect("the reaper thread never ends");
        }
    }

    /// Kills `child` now. It is reaped in the background once its last handle is dropped.
    pub fn kill_child(&self, child: &ChildHandle) {
        self.memory_monitor.remove_limit(child.get_id());
        // An unreaped child always accepts a signal.
        let _ = rustix::process::kill_process(child.get_id(), Signal::KILL);
    }

    /// Answers the requests on `server` from `access` until the process exits or misbehaves.
    pub fn serve_content(
        &self,
        server: ContentServer,
        access: Arc<ContentAccess>,
    ) -> io::Result<()> {
        self.content.add_session(server, access)
    }
}

fn run_child_jobs(jobs: mpsc::Receiver<ChildJob>, cgroup: Option<DelegatedCgroup>) {
    for job in jobs {
        match (job, &cgroup) {
            (ChildJob::LimitMemory { process_id, max_bytes }, Some(cgroup)) => {
                if let Err(error) = cgroup.limit_process(process_id, max_bytes) {
                    tracing::warn!(%process_id, %error, "cannot move a match process to its cgroup");
                }
            }
            (ChildJob::LimitMemory { .. }, None) => {}
            (ChildJob::Reap(mut child), _) => {
                let _ = child.wait();
                if let Some(cgroup) = &cgroup {
                    cgroup.remove_process(Pid::from_child(&child));
                }
            }
        }
    }
}

/// A child that is not reaped, so that its id cannot pass to another process.
pub(crate) struct ChildHandle {
    /// Present until the handle is dropped.
    child: Option<Child>,
    services: &'static Services,
}

impl ChildHandle {
    pub fn get_id(&self) -> Pid {
        Pid::from_child(self.child.as_ref().expect("only `drop` takes the child"))
    }

    pub fn get_raw_id(&self) -> u32 {
        self.get_id().as_raw_pid().cast_unsigned()
    }
}

impl Drop for ChildHandle {
    fn drop(&mut self) {
        if let Some(child) = self.child.take() {
            self.services
                .child_jobs
                .send(ChildJob::Reap(child))
                .expect("the reaper thread never ends");
        }
    }
}

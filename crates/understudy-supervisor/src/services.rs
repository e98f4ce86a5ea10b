//! The threads that serve all match processes of this process. They start on first use and never end.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use rustix::event::epoll;
use rustix::process::{Pid, Signal};
use understudy_channel::content::ContentServer;

use crate::ContentCache;
use crate::memory_monitor::MemoryMonitor;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);
type ContentSession = Arc<(ContentServer, Arc<ContentCache>)>;

/// Both queues hold at most one entry for each blocked caller or unreaped process.
pub(crate) struct Services {
    spawn_requests: mpsc::Sender<SpawnRequest>,
    killed_children: mpsc::Sender<Child>,
    content: Arc<ContentService>,
    pub memory_monitor: Arc<MemoryMonitor>,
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
            for (mut command, reply) in requests {
                let _ = reply.send(command.spawn());
            }
        })?;

        let (killed_children, children) = mpsc::channel::<Child>();
        thread::Builder::new().name("match-reaper".into()).spawn(move || {
            for mut child in children {
                let _ = child.wait();
            }
        })?;

        let content = Arc::new(ContentService {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            sessions: Mutex::default(),
            next_token: AtomicU64::new(0),
        });
        let service = content.clone();
        thread::Builder::new()
            .name("match-content".into())
            .spawn(move || service.serve_requests())?;

        let memory_monitor = Arc::new(MemoryMonitor::default());
        let monitor = memory_monitor.clone();
        thread::Builder::new().name("match-memory".into()).spawn(move || monitor.run_checks())?;
        Ok(Self { spawn_requests, killed_children, content, memory_monitor })
    }

    pub fn spawn_child(&'static self, command: Command) -> io::Result<Arc<ChildHandle>> {
        let (reply, result) = mpsc::channel();
        self.spawn_requests.send((command, reply)).expect("the spawner thread never ends");
        let child = result.recv().expect("the spawner thread answers every request")?;
        Ok(Arc::new(ChildHandle { child: Some(child), services: self }))
    }

    /// Kills `child` now. It is reaped in the background once its last handle is dropped.
    pub fn kill_child(&self, child: &ChildHandle) {
        self.memory_monitor.remove_limit(child.get_id());
        // An unreaped child always accepts a signal.
        let _ = rustix::process::kill_process(child.get_id(), Signal::KILL);
    }

    /// Answers the requests on `server` from `cache` until the process exits or misbehaves.
    pub fn serve_content(&self, server: ContentServer, cache: Arc<ContentCache>) -> io::Result<()> {
        let token = self.content.next_token.fetch_add(1, Ordering::Relaxed);
        let mut sessions = self.content.sessions.lock().expect("lock is not poisoned");
        let data = epoll::EventData::new_u64(token);
        epoll::add(&self.content.epoll, &server, data, epoll::EventFlags::IN)?;
        sessions.insert(token, Arc::new((server, cache)));
        Ok(())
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
            self.services.killed_children.send(child).expect("the reaper thread never ends");
        }
    }
}

struct ContentService {
    epoll: OwnedFd,
    sessions: Mutex<HashMap<u64, ContentSession>>,
    next_token: AtomicU64,
}

impl ContentService {
    /// Serves one request of each ready process in turn, so that none can starve the others.
    fn serve_requests(&self) {
        let mut space = [MaybeUninit::uninit(); 64];
        let lock_sessions = || self.sessions.lock().expect("lock is not poisoned");
        loop {
            // The only possible error is EINTR.
            let Ok((events, _)) = epoll::wait(&self.epoll, &mut space, None) else { continue };
            for token in events.iter().map(|event| event.data.u64()) {
                let Some(session) = lock_sessions().get(&token).cloned() else { continue };
                let (server, cache) = &*session;
                if server.serve_request(|hash| cache.open_content(hash)).is_err() {
                    let _ = epoll::delete(&self.epoll, server);
                    lock_sessions().remove(&token);
                }
            }
        }
    }
}

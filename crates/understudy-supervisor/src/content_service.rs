//! Answers the content requests of all match processes, without waiting for a disk.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;

use rustix::event::epoll::{self, EventData, EventFlags};
use understudy_channel::content::ContentServer;

use crate::content_access::ContentAccess;

/// A process is watched again only after its reply, so it occupies at most one thread.
const EVENT_FLAGS: EventFlags = EventFlags::IN.union(EventFlags::ONESHOT);

struct Session {
    token: u64,
    server: ContentServer,
    access: Arc<ContentAccess>,
}

pub(crate) struct ContentService {
    epoll: OwnedFd,
    sessions: Mutex<HashMap<u64, Arc<Session>>>,
    next_token: AtomicU64,
}

impl ContentService {
    /// Starts the thread of the service, which never ends.
    pub fn start_service() -> io::Result<Arc<Self>> {
        let service = Arc::new(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            sessions: Mutex::default(),
            next_token: AtomicU64::new(0),
        });
        let clone = service.clone();
        thread::Builder::new()
            .name("match-content".into())
            .spawn(move || clone.serve_requests())?;
        Ok(service)
    }

    /// Answers the requests on `server` from `access` until the process exits or misbehaves.
    pub fn add_session(&self, server: ContentServer, access: Arc<ContentAccess>) -> io::Result<()> {
        let token = self.next_token.fetch_add(1, Ordering::Relaxed);
        let mut sessions = self.lock_sessions();
        epoll::add(&self.epoll, &server, EventData::new_u64(token), EVENT_FLAGS)?;
        sessions.insert(token, Arc::new(Session { token, server, access }));
        Ok(())
    }

    /// Serves one request of each ready process in turn, so that none can starve the others.
    fn serve_requests(self: Arc<Self>) {
        let mut space = [MaybeUninit::uninit(); 64];
        loop {
            // The only possible error is EINTR.
            let Ok((events, _)) = epoll::wait(&self.epoll, &mut space, None) else { continue };
            for token in events.iter().map(|event| event.data.u64()) {
                let session = self.lock_sessions().get(&token).cloned();
                if let Some(session) = session {
                    self.serve_request(&session);
                }
            }
        }
    }

    fn serve_request(self: &Arc<Self>, session: &Arc<Session>) {
        let hash = match session.server.receive_request() {
            Ok(Some(hash)) => hash,
            result => return self.finish_request(session, result.map(drop)),
        };
        let reply = session.access.try_open_content(&hash).or_else(|| {
            let (service, session) = (self.clone(), session.clone());
            let result = thread::Builder::new().name("match-open".into()).spawn(move || {
                let reply = session.access.open_content(&hash);
                service.finish_request(&session, session.server.send_reply(reply));
            });
            result.err().map(Err)
        });
        if let Some(reply) = reply {
            self.finish_request(session, session.server.send_reply(reply));
        }
    }

    fn finish_request(&self, session: &Session, result: io::Result<()>) {
        let data = EventData::new_u64(session.token);
        if result.is_err()
            || epoll::modify(&self.epoll, &session.server, data, EVENT_FLAGS).is_err()
        {
            let _ = epoll::delete(&self.epoll, &session.server);
            self.lock_sessions().remove(&session.token);
        }
    }

    fn lock_sessions(&self) -> MutexGuard<'_, HashMap<u64, Arc<Session>>> {
        self.sessions.lock().expect("lock is not poisoned")
    }
}

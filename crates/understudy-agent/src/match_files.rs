//! Answers the file requests of one primary, within a progress deadline.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, OnceLock};

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Mutex;
use understudy_core::replica::{Replica, ReplicaEvent};
use understudy_protocol::files::{ContentReference, FileRequest, FileResult};
use understudy_protocol::ids::Epoch;
use understudy_protocol::program::ProgramSpec;
use understudy_protocol::time::WallTime;
use understudy_supervisor::{HostFiles, Progress};

use crate::disk::{FILE_TIMEOUT, URGENT_FILE_TIMEOUT, start_file_operation, wait_with_progress};
use crate::host::Host;

struct Lookup {
    request: FileRequest,
    results: BoxFuture<'static, anyhow::Result<Vec<FileResult>>>,
    progress: Arc<Progress>,
}

struct State {
    /// Whether the declared paths have yet to be captured.
    should_capture: bool,
    /// The answers to the next requests.
    results: VecDeque<FileResult>,
    /// A lookup that has timed out. The repeated request waits for it, so a hung disk holds one thread.
    lookup: Option<Lookup>,
}

pub(crate) struct MatchFiles {
    name: String,
    created_at: WallTime,
    is_recorded: bool,
    /// The content that the match got from earlier primaries.
    earlier_contents: Arc<Vec<ContentReference>>,
    host_files: Arc<OnceLock<HostFiles>>,
    state: Mutex<State>,
}

impl MatchFiles {
    /// Creates the state for the first request that `replica` makes as a primary.
    pub fn new(replica: &Replica) -> Self {
        let descriptor = replica.get_descriptor();
        let should_capture = replica.get_epoch() == Epoch(0);
        Self {
            earlier_contents: replica.get_prerequisites().contents,
            name: descriptor.name.clone(),
            created_at: descriptor.created_at,
            is_recorded: descriptor.is_recorded,
            host_files: Arc::default(),
            state: Mutex::new(State { should_capture, results: VecDeque::new(), lookup: None }),
        }
    }

    /// Returns the answer to `Action::ResolveFile` in `epoch`.
    pub async fn resolve_request(
        &self,
        host: Arc<Host>,
        program: Arc<ProgramSpec>,
        request: FileRequest,
        epoch: Epoch,
    ) -> ReplicaEvent {
        let mut state = self.state.lock().await;
        let path = String::from_utf8_lossy(request.get_path()).into_owned();
        if state.results.is_empty() {
            let should_capture = std::mem::take(&mut state.should_capture);
            let mut lookup = (state.lookup.take().filter(|lookup| lookup.request == request))
                .unwrap_or_else(|| self.start_lookup(host, program, request, should_capture));
            let timeout = if epoch == Epoch(0) { FILE_TIMEOUT } else { URGENT_FILE_TIMEOUT };
            match wait_with_progress(&mut lookup.results, &lookup.progress, timeout).await {
                Ok(Ok(results)) => state.results = results.into(),
                Ok(Err(error)) if should_capture && is_beyond_limit(&error) => {
                    return ReplicaEvent::ProcessFailed(error.to_string());
                }
                Ok(Err(error)) => return self.report_fault(format!("{error:#}")),
                Err(error) => {
                    state.lookup = Some(lookup);
                    let subject = if should_capture { "the declared paths" } else { &path };
                    return self.report_fault(format!("cannot read {subject}: {error}"));
                }
            }
        }
        match state.results.pop_front() {
            Some(result) => ReplicaEvent::FileResolved(Ok(result)),
            None => self.report_fault("no declared path is visible".into()),
        }
    }

    fn start_lookup(
        &self,
        host: Arc<Host>,
        program: Arc<ProgramSpec>,
        request: FileRequest,
        should_capture: bool,
    ) -> Lookup {
        let (host_files, is_recorded) = (self.host_files.clone(), self.is_recorded);
        let (earlier_contents, name) = (self.earlier_contents.clone(), self.name.clone());
        let progress = Arc::<Progress>::default();
        let (resolved_request, created_at) = (request.clone(), self.created_at);
        let results = start_file_operation(progress.clone(), move |progress| {
            let host_files = host_files.get_or_init(|| {
                let mut host_files =
                    HostFiles::new(&program, host.content_cache.clone(), &host.hidden_paths);
                host_files.set_baseline(&program, &earlier_contents, name, created_at);
                host_files
            });
            if should_capture {
                let mut results = host_files.capture_declared_paths(is_recorded, progress)?;
                if !results.is_empty() {
                    let trees = host_files.list_indexed_trees();
                    let index =
                        host.system_scanner.capture_index(&trees, &host.content_cache, progress)?;
                    results.splice(
                        ..0,
                        [host_files.get_resolved_paths(), FileResult::SystemIndex(index)],
                    );
                }
                Ok(results)
            } else {
                host_files
                    .resolve_with_progress(&resolved_request, progress)
                    .map(|result| vec![result])
            }
        });
        Lookup { request, results: results.boxed(), progress }
    }

    fn report_fault(&self, reason: String) -> ReplicaEvent {
        tracing::error!(name = self.name, reason, "cannot answer a file request");
        ReplicaEvent::FileResolved(Err(reason))
    }
}

/// Returns whether every other host would refuse the declared paths too.
fn is_beyond_limit(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::InvalidInput)
}

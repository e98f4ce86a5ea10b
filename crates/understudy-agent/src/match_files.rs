//! Answers the file requests of one primary, within a progress deadline.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use tokio::sync::Mutex;
use understudy_core::replica::{Replica, ReplicaEvent};
use understudy_protocol::files::{ContentReference, FileRequest, FileResult};
use understudy_protocol::ids::{ContentHash, Epoch};
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::{HostFiles, LazyFiles, Progress};

use crate::disk::{FILE_TIMEOUT, URGENT_FILE_TIMEOUT, start_file_operation, wait_with_progress};
use crate::host::Host;
use crate::transfer::fetch_from_any_host;

/// The time for which content that no host had stays unavailable, so that a program which retries does
/// not ask all hosts in every tick.
const SEARCH_RETRY_DELAY: Duration = Duration::from_secs(1);

/// What the disk of this host has given for a request.
enum LocalAnswer {
    /// The results for this and the next requests. Their content is in the cache.
    Complete(Vec<FileResult>),
    /// The content of the result must come from another host. This one lacks it, or has failed to copy it.
    WithoutContent(FileResult, ContentReference, Option<io::Error>),
}

struct Lookup {
    request: FileRequest,
    answer: BoxFuture<'static, anyhow::Result<LocalAnswer>>,
    progress: Arc<Progress>,
}

#[derive(Default)]
struct State {
    /// The answers to the next requests.
    results: VecDeque<FileResult>,
    /// A lookup that has timed out. The repeated request waits for it, so a hung disk holds one thread.
    lookup: Option<Lookup>,
    /// When each search within the last [`SEARCH_RETRY_DELAY`] ended without a holder.
    failed_searches: HashMap<ContentHash, Instant>,
}

pub(crate) struct MatchFiles {
    name: String,
    is_recorded: bool,
    /// The tree in the log, if an earlier primary has captured the files.
    logged_tree: Option<ContentReference>,
    lazy_files: Arc<OnceLock<LazyFiles>>,
    state: Mutex<State>,
}

impl MatchFiles {
    /// Creates the state for the first request that `replica` makes as a primary.
    pub fn new(replica: &Replica) -> Self {
        let (descriptor, contents) =
            (replica.get_descriptor(), replica.get_prerequisites().contents);
        Self {
            name: descriptor.name.clone(),
            is_recorded: descriptor.is_recorded,
            logged_tree: contents.iter().find(|content| content.is_lazy_tree()).cloned(),
            lazy_files: Arc::default(),
            state: Mutex::default(),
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
        if state.results.is_empty() {
            match self.find_results(&mut state, &host, program, request, epoch).await {
                Ok(results) => state.results = results.into(),
                Err(error) if epoch == Epoch(0) && is_beyond_limit(&error) => {
                    return ReplicaEvent::ProcessFailed(error.to_string());
                }
                Err(error) => {
                    let reason = format!("{error:#}");
                    tracing::error!(name = self.name, reason, "cannot answer a file request");
                    return ReplicaEvent::FileResolved(Err(reason));
                }
            }
        }
        ReplicaEvent::FileResolved(Ok(state.results.pop_front().expect("each answer has a result")))
    }

    async fn find_results(
        &self,
        state: &mut State,
        host: &Arc<Host>,
        program: Arc<ProgramSpec>,
        request: FileRequest,
        epoch: Epoch,
    ) -> anyhow::Result<Vec<FileResult>> {
        let subject = match (self.lazy_files.get(), &self.logged_tree) {
            (None, None) => "the declared paths".into(),
            _ => String::from_utf8_lossy(request.get_path()).into_owned(),
        };
        let mut lookup = (state.lookup.take().filter(|lookup| lookup.request == request))
            .unwrap_or_else(|| self.start_lookup(host.clone(), program, request, epoch));
        let timeout = if epoch == Epoch(0) { FILE_TIMEOUT } else { URGENT_FILE_TIMEOUT };
        let answer = wait_with_progress(&mut lookup.answer, &lookup.progress, timeout).await;
        let answer = answer.inspect_err(|_| state.lookup = Some(lookup));
        let (result, content, local_error) =
            match answer.context(format!("cannot read {subject}"))?? {
                LocalAnswer::Complete(results) => return Ok(results),
                LocalAnswer::WithoutContent(result, content, error) => (result, content, error),
            };
        state.failed_searches.retain(|_, failed_at| failed_at.elapsed() < SEARCH_RETRY_DELAY);
        let is_search_due = !state.failed_searches.contains_key(&content.hash);
        if is_search_due && fetch_from_any_host(host, &content).await? {
            return Ok(vec![result]);
        }
        if let Some(error) = local_error {
            let cache = host.content_cache.get_directory().display();
            anyhow::bail!("cannot copy {subject} to {cache}: {error}");
        }
        if is_search_due {
            tracing::warn!(
                name = self.name,
                path = subject,
                "no host has the version of a system file that the match started with"
            );
            state.failed_searches.insert(content.hash, Instant::now());
        }
        Ok(vec![LazyFiles::get_unavailable_result()])
    }

    fn start_lookup(
        &self,
        host: Arc<Host>,
        program: Arc<ProgramSpec>,
        request: FileRequest,
        epoch: Epoch,
    ) -> Lookup {
        let (lazy_files, logged_tree) = (self.lazy_files.clone(), self.logged_tree.clone());
        let (progress, is_recorded) = (Arc::<Progress>::default(), self.is_recorded);
        let resolved_request = request.clone();
        let answer = start_file_operation(progress.clone(), move |progress| {
            let (system_files, cache) = (&host.system_files, &host.content_cache);
            let files = match (lazy_files.get(), logged_tree) {
                (Some(files), _) => files,
                (None, Some(tree)) => {
                    let tree = system_files.open_tree(&tree, cache)?;
                    lazy_files.get_or_init(|| LazyFiles::new(tree))
                }
                (None, None) => {
                    anyhow::ensure!(epoch == Epoch(0), "the log of the match names no tree");
                    if let Some(image) = &program.image {
                        let (results, files) = system_files.capture_image(
                            &program,
                            image,
                            cache,
                            is_recorded,
                            progress,
                        )?;
                        lazy_files.get_or_init(|| files);
                        return Ok(LocalAnswer::Complete(results));
                    }
                    let system =
                        system_files.capture_tree(Duration::ZERO, progress, &mut |_| {})?;
                    let host_files =
                        HostFiles::new(&program, system.clone(), cache.clone(), progress)?;
                    let mut results = vec![host_files.get_resolved_paths()];
                    results.extend(host_files.capture_declared_paths(is_recorded, progress)?);
                    lazy_files.get_or_init(|| LazyFiles::new(system.get_tree().clone()));
                    return Ok(LocalAnswer::Complete(results));
                }
            };
            let result = files.answer_request(&resolved_request);
            let Some(content) = result.get_content().cloned() else {
                return Ok(LocalAnswer::Complete(vec![result]));
            };
            Ok(match system_files.import_original(&content, cache, progress) {
                Ok(true) => LocalAnswer::Complete(vec![result]),
                import => LocalAnswer::WithoutContent(result, content, import.err()),
            })
        });
        Lookup { request, answer: answer.boxed(), progress }
    }
}

/// Returns whether every other host would refuse the declared paths too.
fn is_beyond_limit(error: &anyhow::Error) -> bool {
    error
        .downcast_ref::<io::Error>()
        .is_some_and(|error| error.kind() == io::ErrorKind::InvalidInput)
}

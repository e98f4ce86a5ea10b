//! The image store of this host, and its running pulls.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow};
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use understudy_images::{
    ImageKey, ImageReference, ImageSource, ImageStore, ImportProgress, RegistryPolicy,
    SourceOptions, StoredImage, find_docker_config,
};
use understudy_operator::AgentConfig;
use understudy_protocol::ids::ContentHash;
use understudy_protocol::time::WallTime;
use understudy_supervisor::ContentCache;

use crate::disk::start_file_operation;

/// The bound on hosts that fetch from this one at a time. Others wait, and soon find those among the holders.
const MAX_UPLOAD_COUNT: usize = 4;

/// The bound on references that are resolved at a time, each on a thread. Further ones wait.
const MAX_RESOLUTION_COUNT: usize = 64;

const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) struct Images {
    pub store: Arc<ImageStore>,
    pub source_options: Arc<SourceOptions>,
    pub cache_bytes: u64,
    /// The running pulls. All who need one image share a pull.
    pub pulls: Mutex<HashMap<ImageKey, Pull>>,
    /// When each search ended without a holder. An entry expires when the search may be repeated.
    pub failed_searches: Mutex<HashMap<ContentHash, Instant>>,
    pub upload_permits: Semaphore,
    resolution_permits: Arc<Semaphore>,
}

impl Images {
    /// Opens the store, and makes it a source of `cache`. No local image may lead into `hidden_paths`.
    pub fn open_store(
        config: &AgentConfig,
        hidden_paths: Vec<PathBuf>,
        cache: &ContentCache,
    ) -> anyhow::Result<Self> {
        let directory = config.state_directory.join("images");
        let store = ImageStore::open_directory(&directory)
            .with_context(|| format!("cannot open the image store {}", directory.display()))?;
        let store = Arc::new(store);
        cache.attach_store(store.clone());
        let registries =
            RegistryPolicy { entries: config.images.list_registries(config.api_address) };
        let docker_config_path = find_docker_config();
        Ok(Self {
            store,
            source_options: Arc::new(SourceOptions {
                hidden_paths,
                registries,
                docker_config_path,
            }),
            cache_bytes: config.images.get_cache_bytes(),
            pulls: Mutex::default(),
            failed_searches: Mutex::default(),
            upload_permits: Semaphore::new(MAX_UPLOAD_COUNT),
            resolution_permits: Arc::new(Semaphore::new(MAX_RESOLUTION_COUNT)),
        })
    }

    /// Returns the digest of the image that `reference` names now.
    pub async fn resolve_digest(&self, reference: &ImageReference) -> anyhow::Result<String> {
        if let Some(digest) = reference.get_digest() {
            return Ok(digest.to_owned());
        }
        let (reference, options) = (reference.clone(), self.source_options.clone());
        let resolution = async {
            let permit = self.resolution_permits.clone().acquire_owned().await?;
            start_file_operation(Arc::default(), move |_| {
                let _permit = permit;
                ImageSource::open_reference(&reference, &options)?.resolve_digest()
            })
            .await
        };
        let result = tokio::time::timeout(RESOLUTION_TIMEOUT, resolution).await;
        result.map_err(|_| anyhow!("its source did not answer within {RESOLUTION_TIMEOUT:?}"))?
    }
}

/// `None` stands for an image without a source, of which the other hosts lack some part too.
type PullResult = Result<Option<Arc<StoredImage>>, String>;

/// A pull, which continues when nobody waits for it.
#[derive(Clone)]
pub(crate) struct Pull {
    pub started_at: WallTime,
    pub progress: Arc<ImportProgress>,
    pub result: Shared<BoxFuture<'static, PullResult>>,
}

impl Pull {
    pub async fn wait_for_image(&self) -> anyhow::Result<Option<Arc<StoredImage>>> {
        self.result.clone().await.map_err(anyhow::Error::msg)
    }
}

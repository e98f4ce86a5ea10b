//! Getting a container image, for the commands that take one.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use understudy_images::{
    ImageReference, ImageSource, ImageStore, ImportProgress, RegistryPolicy, SourceOptions,
    StoredImage, find_docker_config, import_image,
};
use understudy_operator::ApiClient;
use understudy_operator::api::{ImagePull, PullImageRequest};
use understudy_supervisor::runner::LocalHost;

const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Parses a reference, and makes its path absolute.
pub fn parse_reference(text: &str) -> Result<ImageReference> {
    text.parse::<ImageReference>()?.make_absolute()
}

/// Returns a bar of bytes. It appears at its first update, and only on a terminal.
pub fn create_progress_bar(activity: &'static str) -> Result<ProgressBar> {
    let style = ProgressStyle::with_template("{msg} {bar:40} {bytes}/{total_bytes}, {eta} left")?;
    let progress_bar = ProgressBar::no_length().with_style(style).with_message(activity);
    Ok(progress_bar.with_finish(ProgressFinish::AndClear))
}

fn show_progress(progress_bar: &ProgressBar, (completed_bytes, total_bytes): (u64, u64)) {
    progress_bar.set_length(total_bytes.max(1));
    progress_bar.set_position(completed_bytes);
}

/// Returns once `host`, or else the one that answers, holds the image.
pub async fn pull_with_progress(
    client: &ApiClient,
    reference: &ImageReference,
    host: Option<String>,
) -> Result<ImagePull> {
    let progress_bar = create_progress_bar("pulling")?;
    let request = PullImageRequest { image: reference.to_string(), image_digest: None, host };
    let report_progress =
        |it: &ImagePull| show_progress(&progress_bar, (it.completed_bytes, it.total_bytes));
    Ok(client.pull_image(request, report_progress).await?)
}

/// Reads the image into a store that `host` uses, and that ends with it.
pub fn import_locally(reference: &ImageReference, host: &LocalHost) -> Result<Arc<StoredImage>> {
    let cache = host.launcher.get_content_cache();
    let store = Arc::new(ImageStore::open_directory(&cache.get_directory().join("images"))?);
    cache.attach_store(store.clone());
    let options = SourceOptions {
        hidden_paths: Vec::new(),
        registries: RegistryPolicy::allow_all(),
        docker_config_path: find_docker_config(),
    };
    let (progress, progress_bar) = (&ImportProgress::default(), &create_progress_bar("pulling")?);
    let result = std::thread::scope(|scope| {
        let (_running, end) = mpsc::channel::<()>();
        scope.spawn(move || {
            while end.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                show_progress(progress_bar, progress.get_byte_counts());
            }
        });
        let source = ImageSource::open_reference(reference, &options)?;
        import_image(&source, &source.resolve_digest()?, &store, progress)
    });
    result.with_context(|| format!("cannot use image {reference}"))
}

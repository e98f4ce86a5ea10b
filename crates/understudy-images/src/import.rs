//! Turns an image of a source into one of the store.

use std::io::{self, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::files::index::{EntryBody, TreeIndex};
use understudy_protocol::files::{ContentReference, IMAGE_TREE_PATH};

use crate::config::{ImageConfig, get_working_directory};
use crate::layer::{Layer, UnpackedLayer, unpack_layer};
use crate::limits::{ImageBudget, MAX_DOCUMENT_BYTES, MAX_LAYER_COUNT};
use crate::root::RootDirectory;
use crate::source::ImageSource;
use crate::store::{BlobLease, ImageDescription, ImageStore, StoredImage};

/// The number of layers that are read at a time.
const LAYER_CONCURRENCY: usize = 4;

/// How far the transfer of an image has come.
#[derive(Debug, Default)]
pub struct ImportProgress {
    completed_bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl ImportProgress {
    /// Begins a transfer of `total_bytes`.
    pub fn start_transfer(&self, total_bytes: u64) {
        self.completed_bytes.store(0, Ordering::Relaxed);
        self.total_bytes.store(total_bytes, Ordering::Relaxed);
    }

    /// Counts `byte_count` further bytes as transferred.
    pub fn add_bytes(&self, byte_count: u64) {
        self.completed_bytes.fetch_add(byte_count, Ordering::Relaxed);
    }

    /// Returns the transferred bytes and the total, which is 0 until it is known.
    pub fn get_byte_counts(&self) -> (u64, u64) {
        (self.completed_bytes.load(Ordering::Relaxed), self.total_bytes.load(Ordering::Relaxed))
    }
}

/// Counts the bytes of a layer, and ends early once another layer has failed.
struct LayerReader<'a, R> {
    source: R,
    progress: &'a ImportProgress,
    first_error: &'a Mutex<Option<anyhow::Error>>,
}

impl<R: Read> Read for LayerReader<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.first_error.lock().is_some() {
            return Err(io::Error::other("another layer has failed"));
        }
        self.source.read(buffer).inspect(|&byte_count| self.progress.add_bytes(byte_count as u64))
    }
}

fn describe_layer(index: usize, layer: &Layer) -> String {
    format!("layer {} ({:.19})", index + 1, layer.digest)
}

/// Returns `layer` as an earlier image has stored it, unless one of its files is gone.
fn find_stored_layer(
    store: &ImageStore,
    layer: &Layer,
    lease: &BlobLease,
) -> Option<UnpackedLayer> {
    let bytes = lease.read_content(&store.find_listing(&layer.digest)?, None).ok()?;
    decode_value::<UnpackedLayer>(&bytes).ok().filter(|layer| layer.lease_blobs(lease))
}

fn unpack_layers(
    source: &ImageSource,
    store: &ImageStore,
    layers: &[Layer],
    lease: &BlobLease,
    progress: &ImportProgress,
) -> Result<Vec<UnpackedLayer>> {
    let layer_count = layers.len();
    ensure!(
        layer_count <= MAX_LAYER_COUNT,
        "it has {layer_count} layers; the maximum is {MAX_LAYER_COUNT}"
    );
    let total_bytes = layers.iter().fold(0_u64, |total, layer| total.saturating_add(layer.size));
    let budget = ImageBudget::new(total_bytes)?;
    progress.start_transfer(total_bytes);
    let (next_index, first_error) = (AtomicUsize::new(0), &Mutex::new(None));
    let results: Vec<Mutex<UnpackedLayer>> = layers.iter().map(|_| Mutex::default()).collect();
    let run_worker = || {
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && let Some(layer) = layers.get(index)
            && first_error.lock().is_none()
        {
            let result = match find_stored_layer(store, layer, lease) {
                Some(stored_layer) => {
                    progress.add_bytes(layer.size);
                    stored_layer.charge_budget(&budget).map(|()| stored_layer)
                }
                None => source.open_layer(layer).and_then(|source| {
                    unpack_layer(
                        LayerReader { source, progress, first_error },
                        layer,
                        &budget,
                        lease,
                    )
                }),
            };
            match result.with_context(|| describe_layer(index, layer)) {
                Ok(layer) => *results[index].lock() = layer,
                Err(error) => drop(first_error.lock().get_or_insert(error)),
            }
        }
    };
    std::thread::scope(|scope| {
        // A thread that cannot start leaves its layers to the others.
        for _ in 1..layer_count.min(LAYER_CONCURRENCY) {
            let _ = std::thread::Builder::new()
                .name("image-layer".into())
                .spawn_scoped(scope, run_worker);
        }
        run_worker();
    });
    let error = first_error.lock().take();
    error.map_or_else(|| Ok(results.into_iter().map(Mutex::into_inner).collect()), Err)
}

/// Returns the text of the file at `path` in the image, which is empty if it has no such file.
fn read_text_file(index: TreeIndex<'_>, path: &str, lease: &BlobLease) -> Result<String> {
    let Some(entry) = index.find_target(path.as_bytes()) else { return Ok(String::new()) };
    let EntryBody::Content { hash, pack_index } = entry.body else { return Ok(String::new()) };
    let size = entry.metadata.size;
    ensure!(size <= MAX_DOCUMENT_BYTES, "its {path} exceeds {MAX_DOCUMENT_BYTES} bytes");
    let pack = pack_index.and_then(|it| Some(index.list_packs()?.get(it as usize)?.0));
    let bytes = lease.read_content(&(hash, size), pack.as_ref())?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Reads the image with `digest` from `source`, and adds it to `store`.
pub fn import_image(
    source: &ImageSource,
    digest: &str,
    store: &ImageStore,
    progress: &ImportProgress,
) -> Result<Arc<StoredImage>> {
    let import_layers = |lease: BlobLease| {
        let (config, layers) = source.read_manifest(digest)?;
        let (mut root, mut listings) = (RootDirectory::new(), Vec::new());
        for (index, layer) in
            unpack_layers(source, store, &layers, &lease, progress)?.into_iter().enumerate()
        {
            listings
                .push((layers[index].digest.clone(), lease.insert_blob(&encode_value(&layer))?));
            root.apply_layer(layer).with_context(|| describe_layer(index, &layers[index]))?;
        }
        root.create_directories(get_working_directory(&config).as_bytes())
            .context("its WorkingDir")?;
        let index = root.encode_tree();
        let read_text = |path| read_text_file(TreeIndex(&index), path, &lease);
        let config =
            ImageConfig::new(&config, &read_text("/etc/passwd")?, &read_text("/etc/group")?)?;
        let (hash, size) = lease.insert_blob(&index)?;
        let tree = ContentReference { hash, size, path: IMAGE_TREE_PATH.to_vec() };
        Ok(store.insert_image(ImageDescription {
            digest: digest.to_owned(),
            tree,
            config,
            layers: listings,
        })?)
    };
    let result = import_layers(store.create_lease());
    // This removes all that a failed import has written, and the files that later layers have replaced.
    store.remove_unleased_blobs();
    result
}

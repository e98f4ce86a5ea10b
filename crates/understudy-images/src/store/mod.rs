//! The images of one host. They outlive its agent, and equal blobs of several images are stored once.
//!
//! It is a cache: an image that cannot be read is dropped, and fetched again when it is needed.

mod blobs;

use std::collections::HashSet;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use understudy_protocol::codec::{decode_value, encode_value};
use understudy_protocol::files::ContentReference;
use understudy_protocol::files::index::{EntryBody, TreeIndex};
use understudy_protocol::files::store::{ContentStore, StoredLocation};
use understudy_protocol::ids::ContentHash;
use understudy_protocol::program::ProgramSpec;

use self::blobs::BlobDirectory;
pub use self::blobs::{BlobIdentity, BlobLease, BlobReader, BlobWriter};
use crate::config::ImageConfig;

/// All that a host needs to fetch and run an image.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageDescription {
    /// The digest of its index or manifest, or of its configuration for a `docker-archive`.
    pub digest: String,
    /// The index of its files, which names the blobs with their content.
    pub tree: ContentReference,
    /// How its program starts.
    pub config: ImageConfig,
    /// The digest of each layer, and the blob with its listing.
    pub layers: Vec<(String, BlobIdentity)>,
}

impl ImageDescription {
    /// Returns the blob with the index.
    pub fn get_index_blob(&self) -> BlobIdentity {
        (self.tree.hash, self.tree.size)
    }

    /// Returns whether this is an image that `key` asks for.
    pub fn has_key(&self, key: &ImageKey) -> bool {
        match key {
            ImageKey::Digest(digest) => self.digest == *digest,
            ImageKey::Tree(hash) => self.tree.hash == *hash,
        }
    }
}

/// Selects an image.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ImageKey {
    /// A start names an image by its digest.
    Digest(String),
    /// The log of a match names only its tree.
    Tree(ContentHash),
}

/// An image of a store. It is not evicted while a clone of its `Arc` exists.
#[derive(Debug)]
pub struct StoredImage {
    description: ImageDescription,
    lease: BlobLease,
    /// The packs, and then the other blobs.
    blobs: Vec<BlobIdentity>,
    /// The start of the hash of each packed file, and the index of its pack, sorted.
    members: Vec<([u8; 16], u32)>,
    used_at: Mutex<Instant>,
}

fn get_prefix(hash: &ContentHash) -> [u8; 16] {
    hash.0.as_chunks().0[0]
}

impl StoredImage {
    /// Returns the description.
    pub fn get_description(&self) -> &ImageDescription {
        &self.description
    }

    /// Returns the blobs that the store lacks. It does no I/O.
    pub fn list_missing_blobs(&self) -> Vec<BlobIdentity> {
        self.blobs.iter().filter(|blob| !self.lease.add_blob(blob)).copied().collect()
    }

    /// Returns the size of all its blobs.
    pub fn count_bytes(&self) -> u64 {
        self.blobs.iter().map(|(_, size)| size).sum()
    }

    /// Returns the lease of its blobs, through which the missing ones are added.
    pub fn get_lease(&self) -> &BlobLease {
        &self.lease
    }

    /// Returns `spec` with this image as its root, and with the settings of the image for what it leaves open.
    ///
    /// A `program` that is not empty replaces `Entrypoint` and `Cmd`. Otherwise `arguments` that are not
    /// empty replace `Cmd`. A name without a slash is searched in the `PATH` of the image.
    pub fn configure_program(&self, spec: ProgramSpec) -> anyhow::Result<ProgramSpec> {
        let index = self.lease.read_content(&self.description.get_index_blob(), None)?;
        let ImageDescription { digest, tree, config, .. } = &self.description;
        config.apply_config(digest, tree, TreeIndex(&index), spec)
    }

    fn find_pack(&self, hash: &ContentHash) -> Option<&ContentHash> {
        let position = self.members.binary_search_by_key(&get_prefix(hash), |it| it.0).ok()?;
        Some(&self.blobs.get(self.members[position].1 as usize)?.0)
    }
}

/// The images in one directory, which only one process may use.
#[derive(Debug)]
pub struct ImageStore {
    description_directory: PathBuf,
    blobs: Arc<BlobDirectory>,
    /// Never held during I/O.
    images: Mutex<Vec<Arc<StoredImage>>>,
    /// Held while a description and its item in `images` change.
    directory_lock: Mutex<()>,
}

fn create_directory(path: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// An absent `directory` has no entries.
fn list_entries(
    directory: &Path,
) -> io::Result<impl Iterator<Item = io::Result<fs::DirEntry>> + use<>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(result?),
    };
    Ok(entries.into_iter().flatten())
}

impl ImageStore {
    /// Opens or creates the store in `directory`.
    pub fn open_directory(directory: &Path) -> io::Result<Self> {
        let [description_directory, blob_directory] =
            ["descriptions", "blobs"].map(|it| directory.join(it));
        for directory in [&description_directory, &blob_directory] {
            match create_directory(directory) {
                // An agent starts on a full disk too. Each write repeats this.
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
                    ) => {}
                result => result?,
            }
        }
        let store = Self {
            description_directory,
            blobs: Arc::new(BlobDirectory::open_directory(blob_directory)?),
            images: Mutex::default(),
            directory_lock: Mutex::default(),
        };
        for entry in list_entries(&store.description_directory)? {
            let path = entry?.path();
            // The name of a description is its hash, so damage cannot change a command.
            let description = fs::read(&path).ok().and_then(|bytes| decode_value(&bytes).ok());
            let description = description.filter(|it| store.get_description_path(it) == path);
            match description.and_then(|description| store.load_image(description).ok()) {
                Some(image) => store.images.lock().push(Arc::new(image)),
                None => fs::remove_file(path)?,
            }
        }
        Ok(store)
    }

    fn get_description_path(&self, description: &ImageDescription) -> PathBuf {
        self.description_directory.join(blake3::hash(&encode_value(description)).to_string())
    }

    /// Returns an empty lease.
    pub fn create_lease(&self) -> BlobLease {
        BlobLease::new(self.blobs.clone())
    }

    /// Returns an image with `key` that lacks no blob, and counts that as a use. It does no I/O.
    pub fn find_image(&self, key: &ImageKey) -> Option<Arc<StoredImage>> {
        let images = self.list_images().into_iter().filter(|it| it.description.has_key(key));
        let mut images = images.inspect(|image| *image.used_at.lock() = Instant::now());
        images.find(|image| image.list_missing_blobs().is_empty())
    }

    /// Returns all images, with the incomplete ones.
    pub fn list_images(&self) -> Vec<Arc<StoredImage>> {
        self.images.lock().clone()
    }

    /// Returns the blob with the listing of the layer with `digest`, if some image has that layer.
    pub(crate) fn find_listing(&self, digest: &str) -> Option<BlobIdentity> {
        let images = self.images.lock();
        let mut layers = images.iter().flat_map(|image| &image.description.layers);
        layers.find(|layer| layer.0 == digest).map(|(_, listing)| *listing)
    }

    /// Opens `blob`.
    pub fn open_blob(&self, blob: &BlobIdentity) -> io::Result<BlobReader> {
        if self.blobs.find_size(&blob.0) != Some(blob.1) {
            return Err(io::Error::new(
                io::ErrorKind::NotFound,
                format!("blob {} is absent", blob.0),
            ));
        }
        self.blobs.open_content(blob, None)
    }

    fn load_image(&self, description: ImageDescription) -> io::Result<StoredImage> {
        let (lease, index_blob) = (self.create_lease(), description.get_index_blob());
        let bytes = lease.read_content(&index_blob, None)?;
        let index = TreeIndex(&bytes);
        let mut blobs =
            index.list_packs().ok_or_else(|| io::Error::other("an index is malformed"))?;
        let (mut members, mut large_files) = (Vec::new(), vec![index_blob]);
        for entry in index.iterate_entries() {
            match entry.body {
                EntryBody::Content { hash, pack_index: Some(it) } => {
                    members.push((get_prefix(&hash), it))
                }
                EntryBody::Content { hash, .. } => large_files.push((hash, entry.metadata.size)),
                _ => {}
            }
        }
        large_files.extend(description.layers.iter().map(|(_, listing)| *listing));
        members.sort_unstable();
        large_files.sort_unstable();
        large_files.dedup();
        blobs.append(&mut large_files);
        blobs.iter().for_each(|blob| _ = lease.add_blob(blob));
        Ok(StoredImage { description, lease, blobs, members, used_at: Instant::now().into() })
    }

    /// Adds the image with `description`, whose index the store holds. Other blobs may follow.
    pub fn insert_image(&self, description: ImageDescription) -> io::Result<Arc<StoredImage>> {
        let _guard = self.directory_lock.lock();
        if let Some(image) = self.list_images().into_iter().find(|it| it.description == description)
        {
            return Ok(image);
        }
        let image = Arc::new(self.load_image(description)?);
        create_directory(&self.description_directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&self.description_directory)?;
        file.write_all(&encode_value(&image.description))?;
        file.persist(self.get_description_path(&image.description))?;
        self.images.lock().push(image.clone());
        Ok(image)
    }

    /// Removes the least recently used images, until the others take at most `max_bytes` beyond those that
    /// are in use: held by a caller, used within `min_idle_time`, or with one of `used_trees`.
    pub fn evict_images(
        &self,
        used_trees: &HashSet<ContentHash>,
        min_idle_time: Duration,
        max_bytes: u64,
    ) {
        let guard = self.directory_lock.lock();
        let mut images = self.images.lock();
        let is_used = |image: &Arc<StoredImage>| {
            let is_held =
                Arc::strong_count(image) > 1 || used_trees.contains(&image.description.tree.hash);
            is_held || image.used_at.lock().elapsed() < min_idle_time
        };
        for image in images.iter().filter(|it| used_trees.contains(&it.description.tree.hash)) {
            *image.used_at.lock() = Instant::now();
        }
        images
            .sort_by_cached_key(|image| std::cmp::Reverse((is_used(image), *image.used_at.lock())));
        let (mut kept_blobs, mut unused_bytes) = (HashSet::new(), 0);
        let is_evicted = |image: &mut Arc<StoredImage>| {
            if !is_used(image) {
                let added_blobs = image.blobs.iter().filter(|blob| !kept_blobs.contains(&blob.0));
                let added_bytes: u64 = added_blobs.map(|blob| blob.1).sum();
                if added_bytes > max_bytes - unused_bytes {
                    return true;
                }
                unused_bytes += added_bytes;
            }
            kept_blobs.extend(image.blobs.iter().map(|blob| blob.0));
            false
        };
        let evicted_images: Vec<_> = images.extract_if(.., is_evicted).collect();
        drop(images);
        for image in evicted_images {
            tracing::info!(digest = image.description.digest, "evicting an unused image");
            let _ = fs::remove_file(self.get_description_path(&image.description));
        }
        drop(guard);
        self.remove_unleased_blobs();
    }

    pub(crate) fn remove_unleased_blobs(&self) {
        self.blobs.remove_unleased();
    }
}

impl ContentStore for ImageStore {
    fn find_location(&self, hash: &ContentHash) -> Option<StoredLocation> {
        self.blobs.find_location(hash, None).or_else(|| {
            let images = self.list_images();
            images
                .iter()
                .find_map(|image| self.blobs.find_location(hash, Some(image.find_pack(hash)?)))
        })
    }

    fn report_damage(&self, blob: &ContentHash) {
        self.blobs.mark_damaged(blob);
    }
}

//! Imports images that the tests build, and inspects the stored result.

mod fuzzing;
mod layers;
mod programs;
mod registries;
mod sources;
mod store;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use anyhow::Result;
use serde_json::json;
use tempfile::TempDir;
use understudy_images::testing::{LayerBuilder, TestImage};
use understudy_images::{
    ImageSource, ImageStore, ImportProgress, RegistryPolicy, SourceOptions, StoredImage,
    import_image,
};
use understudy_protocol::files::FileKind;
use understudy_protocol::files::index::{EntryBody, TreeIndex};
use understudy_protocol::files::store::ContentStore;

fn create_layer() -> LayerBuilder {
    LayerBuilder::default()
}

fn create_image(layers: &[LayerBuilder]) -> TestImage {
    TestImage::new(json!({}), layers)
}

/// Returns `length` bytes that do not compress.
fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

struct Fixture {
    store: ImageStore,
    options: SourceOptions,
    directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let options =
            SourceOptions { registries: RegistryPolicy::allow_all(), ..Default::default() };
        Self {
            store: ImageStore::open_directory(&directory.path().join("store")).unwrap(),
            options,
            directory,
        }
    }

    fn write_layout(&self, image: &TestImage) -> String {
        image.write_layout(&self.directory.path().join("layout"))
    }

    fn import_reference(&self, reference: &str) -> Result<Arc<StoredImage>> {
        let source = ImageSource::open_reference(&reference.parse()?, &self.options)?;
        import_image(&source, &source.resolve_digest()?, &self.store, &ImportProgress::default())
    }

    fn import_image(&self, image: &TestImage) -> Arc<StoredImage> {
        self.import_reference(&self.write_layout(image)).unwrap()
    }

    /// Asserts that the import fails with `expected_text`, and leaves nothing behind. Returns the error.
    #[track_caller]
    fn assert_refusal(&self, reference: &str, expected_text: &str) -> String {
        let blob_count = self.count_blobs();
        let message = format!("{:#}", self.import_reference(reference).unwrap_err());
        assert!(message.contains(expected_text), "expected {expected_text:?} in: {message}");
        assert_eq!(self.count_blobs(), blob_count);
        message
    }

    fn count_blobs(&self) -> usize {
        self.directory.path().join("store/blobs").read_dir().unwrap().count()
    }

    fn read_index(&self, image: &StoredImage) -> Vec<u8> {
        let location = self.store.find_location(&image.get_description().tree.hash);
        std::fs::read(location.unwrap().path).unwrap()
    }

    /// Returns a line for each entry below the root: `PATH/`, `PATH -> TARGET` or `PATH=CONTENT`. It
    /// verifies each name and hash, and shows only the length of a long one.
    fn list_tree(&self, image: &StoredImage) -> Vec<String> {
        let bytes = self.read_index(image);
        let (index, mut lines) = (TreeIndex(&bytes), Vec::new());
        let mut directories = vec![(String::new(), index.get_entry(0).unwrap())];
        while let Some((parent_path, parent)) = directories.pop() {
            for entry in index.iterate_children(&parent) {
                assert!(!matches!(entry.name, b"" | b"." | b"..") && !entry.name.contains(&b'/'));
                let path = format!("{parent_path}{}", entry.name.escape_ascii());
                match (&entry.metadata.kind, &entry.body) {
                    (FileKind::Symlink(target), _) => {
                        lines.push(format!("{path} -> {}", target.escape_ascii()))
                    }
                    (_, EntryBody::Content { hash, .. }) => {
                        let location = self.store.find_location(hash).unwrap();
                        let mut content = vec![0; entry.metadata.size as usize];
                        File::open(location.path)
                            .unwrap()
                            .read_exact_at(&mut content, location.offset)
                            .unwrap();
                        assert_eq!(blake3::hash(&content), hash.0, "{path}");
                        lines.push(match content.len() {
                            ..100 => format!("{path}={}", content.escape_ascii()),
                            length => format!("{path}={length} bytes"),
                        });
                    }
                    _ => {
                        lines.push(format!("{path}/"));
                        directories.push((format!("{path}/"), entry));
                    }
                }
            }
        }
        lines.sort();
        lines
    }
}

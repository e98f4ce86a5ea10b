//! Builds small images, and serves them as a registry, for tests.

mod registry;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use serde_json::{Value, json};
pub use tar::EntryType;

pub use self::registry::{Authentication, RegistryState, TestRegistry};
use crate::digest::compute_digest;

/// The entries of one layer. Their paths are written as given, without any check.
#[derive(Debug, Clone, Default)]
pub struct LayerBuilder {
    bytes: Vec<u8>,
    owner: (u64, u64),
}

impl LayerBuilder {
    /// Sets the owner of the following entries.
    pub fn set_owner(mut self, user_id: u64, group_id: u64) -> Self {
        self.owner = (user_id, group_id);
        self
    }

    /// Adds only the header of an entry that announces `size` bytes.
    pub fn add_header(
        mut self,
        kind: EntryType,
        path: &str,
        mode: u32,
        target: &str,
        size: u64,
    ) -> Self {
        for (long_kind, text) in [(EntryType::GNULongName, path), (EntryType::GNULongLink, target)]
        {
            if text.len() > 100 {
                self = self
                    .add_header(long_kind, "long", 0, "", text.len() as u64)
                    .add_data(text.as_bytes());
            }
        }
        let mut header = tar::Header::new_gnu();
        header.set_entry_type(kind);
        header.set_mode(mode);
        header.set_size(size);
        header.set_mtime(1_700_000_000);
        header.set_uid(self.owner.0);
        header.set_gid(self.owner.1);
        let fields = header.as_old_mut();
        for (field, text) in [(&mut fields.name, path), (&mut fields.linkname, target)] {
            field.iter_mut().zip(text.bytes()).for_each(|(slot, byte)| *slot = byte);
        }
        header.set_cksum();
        self.bytes.extend(header.as_bytes());
        self
    }

    /// Adds the content for the latest header.
    pub fn add_data(mut self, content: &[u8]) -> Self {
        self.bytes.extend(content);
        self.bytes.resize(self.bytes.len().next_multiple_of(512), 0);
        self
    }

    /// Adds a regular file.
    pub fn add_file(self, path: &str, mode: u32, content: impl AsRef<[u8]>) -> Self {
        let content = content.as_ref();
        self.add_header(EntryType::Regular, path, mode, "", content.len() as u64).add_data(content)
    }

    /// Adds a directory.
    pub fn add_directory(self, path: &str, mode: u32) -> Self {
        self.add_header(EntryType::Directory, path, mode, "", 0)
    }

    /// Adds a symbolic link.
    pub fn add_symlink(self, path: &str, target: &str) -> Self {
        self.add_header(EntryType::Symlink, path, 0o777, target, 0)
    }

    /// Adds a hard link.
    pub fn add_hard_link(self, path: &str, target: &str) -> Self {
        self.add_header(EntryType::Link, path, 0o644, target, 0)
    }

    /// Returns the uncompressed archive.
    pub fn encode_archive(&self) -> Vec<u8> {
        [&self.bytes[..], &[0; 1024]].concat()
    }
}

/// The blobs of an image, by digest.
#[derive(Debug, Clone, Default)]
pub struct TestImage {
    /// Its manifests, configurations and layers.
    pub blobs: BTreeMap<String, Vec<u8>>,
    /// The descriptor of its index or manifest.
    pub descriptor: Value,
    /// The digests of its layers.
    pub layer_digests: Vec<String>,
}

impl TestImage {
    /// Creates an image for linux/amd64. `config` has fields such as `Cmd`.
    pub fn new(config: Value, layers: &[LayerBuilder]) -> Self {
        Self::from_archives(
            "amd64",
            config,
            layers.iter().map(LayerBuilder::encode_archive).collect(),
        )
    }

    /// Creates an image whose layers use gzip, zstd and no compression in turn.
    pub fn from_archives(architecture: &str, config: Value, archives: Vec<Vec<u8>>) -> Self {
        let (mut image, mut layers) = (Self::default(), Vec::new());
        let diff_ids: Vec<_> = archives.iter().map(|archive| compute_digest(archive)).collect();
        for (index, archive) in archives.into_iter().enumerate() {
            let (suffix, blob) = match index % 3 {
                0 => {
                    let mut encoder =
                        flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
                    encoder.write_all(&archive).unwrap();
                    ("+gzip", encoder.finish().unwrap())
                }
                1 => ("+zstd", zstd::encode_all(&archive[..], 1).unwrap()),
                _ => ("", archive),
            };
            image.layer_digests.push(compute_digest(&blob));
            layers.push(image.add_blob(&format!("layer.v1.tar{suffix}"), blob));
        }
        let rootfs = json!({"type": "layers", "diff_ids": diff_ids});
        let config = json!({"architecture": architecture, "os": "linux", "config": config, "rootfs": rootfs});
        let config = image.add_blob("config.v1+json", config.to_string().into());
        let manifest = json!({"schemaVersion": 2, "config": config, "layers": layers});
        image.descriptor = image.add_blob("manifest.v1+json", manifest.to_string().into());
        image
    }

    /// Creates the index of `variants`, each with its architecture.
    pub fn create_index(variants: &[(&str, &Self)]) -> Self {
        let (mut index, mut manifests) = (Self::default(), Vec::new());
        for (architecture, image) in variants {
            let mut descriptor = image.descriptor.clone();
            descriptor["platform"] = json!({"os": "linux", "architecture": architecture});
            manifests.push(descriptor);
            index.blobs.extend(image.blobs.clone());
        }
        let document = json!({"schemaVersion": 2, "manifests": manifests});
        index.descriptor = index.add_blob("index.v1+json", document.to_string().into());
        index
    }

    /// Adds a blob whose media type ends with `kind`, and returns its descriptor.
    pub fn add_blob(&mut self, kind: &str, blob: Vec<u8>) -> Value {
        let (media_type, digest) =
            (format!("application/vnd.oci.image.{kind}"), compute_digest(&blob));
        let descriptor = json!({"mediaType": media_type, "digest": digest, "size": blob.len()});
        self.blobs.insert(digest, blob);
        descriptor
    }

    /// Returns the digest of its index or manifest.
    pub fn get_digest(&self) -> &str {
        self.descriptor["digest"].as_str().unwrap()
    }

    /// Writes an OCI layout in which it has the tag `latest`, and returns the reference to that.
    pub fn write_layout(&self, directory: &Path) -> String {
        std::fs::create_dir_all(directory.join("blobs/sha256")).unwrap();
        for (digest, blob) in &self.blobs {
            std::fs::write(directory.join("blobs").join(digest.replace(':', "/")), blob).unwrap();
        }
        let mut descriptor = self.descriptor.clone();
        descriptor["annotations"] = json!({"org.opencontainers.image.ref.name": "latest"});
        let index = json!({"schemaVersion": 2, "manifests": [descriptor]});
        std::fs::write(directory.join("index.json"), index.to_string()).unwrap();
        std::fs::write(directory.join("oci-layout"), r#"{"imageLayoutVersion":"1.0.0"}"#).unwrap();
        format!("oci:{}", directory.display())
    }
}

//! The places that images come from.

mod authentication;
mod local;
mod manifest;
mod registry;

use std::io::Read;
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use oci_spec::image::Config;
use serde::de::DeserializeOwned;

pub use self::authentication::find_docker_config;
use self::local::LocalImage;
pub use self::registry::RegistryPolicy;
use self::registry::Repository;
use crate::layer::Layer;
use crate::limits::MAX_DOCUMENT_BYTES;
use crate::reference::ImageReference;

/// What a source may access.
#[derive(Debug, Clone, Default)]
pub struct SourceOptions {
    /// Files and directories that no local image may lead into.
    pub hidden_paths: Vec<PathBuf>,
    /// The registries that may be asked.
    pub registries: RegistryPolicy,
    /// The `config.json` of Docker, with the credentials for registries.
    pub docker_config_path: Option<PathBuf>,
}

/// An image in a directory, an archive or a registry.
pub struct ImageSource(Backend);

enum Backend {
    Local(LocalImage),
    Registry(Box<Repository>),
}

impl ImageSource {
    /// Opens the source of `reference`. It does not contact a registry yet.
    pub fn open_reference(reference: &ImageReference, options: &SourceOptions) -> Result<Self> {
        Ok(Self(match reference {
            ImageReference::Local { format, path, tag } => {
                Backend::Local(LocalImage::open_image(*format, path, tag.as_deref(), options)?)
            }
            ImageReference::Registry(reference) => {
                Backend::Registry(Box::new(Repository::new(reference.clone(), options)?))
            }
            ImageReference::Digest(_) => {
                bail!("no host holds it, and a digest alone names no source")
            }
        }))
    }

    /// Returns the digest of the image that the reference names now.
    pub fn resolve_digest(&self) -> Result<String> {
        match &self.0 {
            Backend::Local(image) => Ok(image.get_digest().to_owned()),
            Backend::Registry(repository) => repository.resolve_digest(),
        }
    }

    /// Returns the configuration and the layers of the image with `digest`, for this platform.
    pub(crate) fn read_manifest(&self, digest: &str) -> Result<(Config, Vec<Layer>)> {
        match &self.0 {
            Backend::Local(image) => image.read_manifest(digest),
            Backend::Registry(repository) => manifest::read_image(
                digest,
                |digest| repository.read_manifest(digest),
                |digest| read_document(repository.open_blob(digest)?),
            ),
        }
    }

    pub(crate) fn open_layer(&self, layer: &Layer) -> Result<Box<dyn Read + '_>> {
        Ok(match &self.0 {
            Backend::Local(image) => Box::new(image.open_layer(layer)?),
            Backend::Registry(repository) => Box::new(repository.open_blob(&layer.name)?),
        })
    }
}

fn read_document(source: impl Read) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    source.take(MAX_DOCUMENT_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_DOCUMENT_BYTES, "it exceeds {MAX_DOCUMENT_BYTES} bytes");
    Ok(bytes)
}

fn parse_document<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    serde_json::from_slice(bytes)
        .or_else(|error| bail!("it is malformed: {:.300}", error.to_string()))
}

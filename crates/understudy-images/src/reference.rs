//! The text that names an image.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use oci_spec::distribution::Reference;
use oci_spec::image::{Digest, DigestAlgorithm};

const MAX_REFERENCE_BYTES: usize = 4096;

/// How an image is laid out in the file system.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LocalFormat {
    /// A directory with an OCI image layout.
    Directory,
    /// A tar file of such a directory.
    OciArchive,
    /// A tar file as `docker save` writes it.
    DockerArchive,
}

const PREFIXES: [(&str, LocalFormat); 3] = [
    ("oci:", LocalFormat::Directory),
    ("oci-archive:", LocalFormat::OciArchive),
    ("docker-archive:", LocalFormat::DockerArchive),
];

/// Where an image is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ImageReference {
    /// In the file system.
    Local {
        /// The layout.
        format: LocalFormat,
        /// The directory or archive.
        path: PathBuf,
        /// Selects one of several images in it.
        tag: Option<String>,
    },
    /// In a registry.
    Registry(Reference),
    /// Only on the hosts that hold the image with this digest.
    Digest(String),
}

/// Checks that `text` is a SHA-256 or SHA-512 digest.
pub fn parse_digest(text: &str) -> Result<Digest> {
    let is_supported = |digest: &Digest| {
        matches!(digest.algorithm(), DigestAlgorithm::Sha256 | DigestAlgorithm::Sha512)
    };
    Digest::from_str(text).ok().filter(is_supported).with_context(|| {
        format!(
            "invalid digest {text:.200?}: expected sha256: or sha512: and lower-case hex digits"
        )
    })
}

impl ImageReference {
    /// Returns the digest that the reference itself holds.
    pub fn get_digest(&self) -> Option<&str> {
        match self {
            Self::Local { .. } => None,
            Self::Registry(reference) => reference.digest(),
            Self::Digest(digest) => Some(digest),
        }
    }

    /// Returns the directory or archive of a local image.
    pub fn get_path(&self) -> Option<&Path> {
        match self {
            Self::Local { path, .. } => Some(path),
            _ => None,
        }
    }

    /// Returns this reference with an absolute path.
    pub fn make_absolute(mut self) -> Result<Self> {
        if let Self::Local { path, .. } = &mut self {
            *path = std::path::absolute(&path)?;
            let is_representable = path.to_str().is_some_and(|text| !text.contains(':'));
            ensure!(
                is_representable,
                "the path {path:?} of an image must be UTF-8 without a colon"
            );
        }
        Ok(self)
    }
}

impl FromStr for ImageReference {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        ensure!(
            text.len() <= MAX_REFERENCE_BYTES && !text.contains(char::is_control),
            "an image reference has at most {MAX_REFERENCE_BYTES} bytes, and no control character"
        );
        for (prefix, format) in PREFIXES {
            let Some(remainder) = text.strip_prefix(prefix) else { continue };
            let (path, tag) = remainder.split_once(':').unwrap_or((remainder, ""));
            ensure!(!path.is_empty(), "the image reference {text:?} has no path");
            let tag = Some(tag.to_owned()).filter(|tag| !tag.is_empty());
            return Ok(Self::Local { format, path: path.into(), tag });
        }
        if text.starts_with("sha256:") || text.starts_with("sha512:") {
            return Ok(Self::Digest(parse_digest(text)?.to_string()));
        }
        // The text is not repeated, since a malformed reference may hold a password.
        let reference = Reference::from_str(text.strip_prefix("docker://").unwrap_or(text));
        let reference = reference.map_err(|error| {
            anyhow!(
                "{error}: expected [HOST[:PORT]/]NAME[:TAG][@DIGEST], oci:DIRECTORY[:TAG], \
                 oci-archive:FILE or docker-archive:FILE"
            )
        })?;
        reference.digest().map(parse_digest).transpose()?;
        Ok(Self::Registry(reference))
    }
}

impl fmt::Display for ImageReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local { format, path, tag } => {
                let (prefix, _) = PREFIXES.iter().find(|it| it.1 == *format).ok_or(fmt::Error)?;
                write!(formatter, "{prefix}{}", path.display())?;
                tag.iter().try_for_each(|tag| write!(formatter, ":{tag}"))
            }
            Self::Registry(reference) => formatter.write_str(&reference.whole()),
            Self::Digest(digest) => formatter.write_str(digest),
        }
    }
}

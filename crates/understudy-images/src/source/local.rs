//! Images in the file system: an OCI layout, an archive of one, and the archive of `docker save`.

use std::collections::{BTreeSet, HashMap};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use oci_spec::distribution::Reference;
use oci_spec::image::{ANNOTATION_REF_NAME, Config, Descriptor, ImageIndex};
use rustix::fs::{Mode, OFlags};
use serde::Deserialize;

use super::manifest::{parse_configuration, read_image, select_platform};
use super::{SourceOptions, parse_document, read_document};
use crate::digest::compute_digest;
use crate::layer::{Layer, is_compressed, normalize_path};
use crate::limits::MAX_PATH_BYTES;
use crate::reference::LocalFormat;

const MAX_MEMBER_COUNT: usize = 100_000;

/// A range of an open file.
#[derive(Clone)]
pub(super) struct FileRange {
    file: Arc<File>,
    offset: u64,
    remaining_bytes: u64,
}

impl Read for FileRange {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.remaining_bytes.min(buffer.len() as u64) as usize;
        let byte_count = self.file.read_at(&mut buffer[..length], self.offset)?;
        self.offset += byte_count as u64;
        self.remaining_bytes -= byte_count as u64;
        Ok(byte_count)
    }
}

/// Opens the regular file at `path`. One within `hidden_paths` does not exist, also behind a symbolic link.
fn open_file(path: &Path, hidden_paths: &[PathBuf]) -> Result<FileRange> {
    let open_checked = || {
        // With `O_PATH`, a device or a FIFO is not opened.
        let handle = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let handle_path = format!("/proc/self/fd/{}", handle.as_raw_fd());
        let (target, metadata) = (fs::read_link(&handle_path)?, fs::metadata(&handle_path)?);
        let hidden_paths = hidden_paths.iter().flat_map(fs::canonicalize);
        if hidden_paths.chain(["/proc".into()]).any(|hidden| target.starts_with(hidden)) {
            return Err(rustix::io::Errno::NOENT.into());
        }
        if !metadata.is_file() {
            return Err(io::Error::other("it is not a regular file"));
        }
        let file = Arc::new(File::open(handle_path)?);
        Ok(FileRange { file, offset: 0, remaining_bytes: metadata.len() })
    };
    open_checked().with_context(|| format!("cannot read {}", path.display()))
}

enum Files {
    Directory { path: PathBuf, hidden_paths: Vec<PathBuf> },
    Archive(HashMap<Vec<u8>, FileRange>),
}

impl Files {
    /// Reads only the headers of the archive.
    fn open_archive(archive: FileRange) -> Result<Self> {
        let mut start = Vec::new();
        archive.clone().take(4).read_to_end(&mut start)?;
        ensure!(!is_compressed(&start), "the archive is compressed; decompress it first");
        let (mut members, mut links, mut long_path) = (HashMap::new(), Vec::new(), None);
        let mut reader = tar::Archive::new(&*archive.file);
        // Without `raw`, an extended header of any size would be read into memory.
        for (index, entry) in reader.entries_with_seek()?.raw(true).enumerate() {
            ensure!(
                index < MAX_MEMBER_COUNT,
                "the archive has more than {MAX_MEMBER_COUNT} members"
            );
            // The error of the parser would quote the file.
            let mut entry = entry.ok().context("the file is not a valid tar archive")?;
            let entry_type = entry.header().entry_type();
            if entry_type.is_gnu_longname() || entry_type.is_pax_local_extensions() {
                let mut bytes = Vec::new();
                entry.by_ref().take(2 * MAX_PATH_BYTES as u64).read_to_end(&mut bytes)?;
                long_path = match entry_type.is_gnu_longname() {
                    true => bytes.split(|&byte| byte == 0).next().map(<[u8]>::to_vec),
                    false => (tar::PaxExtensions::new(&bytes).flatten())
                        .find(|extension| extension.key_bytes() == b"path")
                        .map(|extension| extension.value_bytes().to_vec()),
                };
                continue;
            }
            let path = long_path.take().unwrap_or_else(|| entry.path_bytes().into_owned());
            let Ok(path) = normalize_path(&path) else { continue };
            match entry.link_name_bytes() {
                // `docker save` stores a repeated layer as a link.
                Some(target) if entry_type.is_symlink() => {
                    links.push((path.clone(), [&path[..], b"/../", &target].concat()))
                }
                Some(target) if entry_type.is_hard_link() => {
                    links.push((path, target.into_owned()))
                }
                _ if entry_type.is_file() => {
                    let (offset, remaining_bytes) = (entry.raw_file_position(), entry.size());
                    let end = offset.saturating_add(remaining_bytes);
                    ensure!(end <= archive.remaining_bytes, "the archive is truncated");
                    members.insert(path, FileRange { offset, remaining_bytes, ..archive.clone() });
                }
                _ => {}
            }
        }
        for (path, target) in links {
            let member = normalize_path(&target).ok().and_then(|it| members.get(&it).cloned());
            members.extend(member.map(|member| (path, member)));
        }
        Ok(Self::Archive(members))
    }

    fn open_member(&self, name: &str) -> Result<FileRange> {
        match self {
            Self::Directory { path, hidden_paths } => open_file(&path.join(name), hidden_paths),
            Self::Archive(members) => (members.get(&normalize_path(name.as_bytes())?).cloned())
                .with_context(|| format!("the archive has no member {name:.200?}")),
        }
    }

    fn read_json<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<T> {
        let bytes = read_document(self.open_member(name)?);
        bytes.and_then(|bytes| parse_document(&bytes)).with_context(|| name.to_owned())
    }

    /// Opens the blob of an OCI layout. `digest` has been validated.
    fn open_blob(&self, digest: &str) -> Result<FileRange> {
        self.open_member(&format!("blobs/{}", digest.replacen(':', "/", 1)))
    }
}

/// One image in the `manifest.json` of `docker save`.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct SavedImage {
    config: String,
    repo_tags: Option<Vec<String>>,
    layers: Option<Vec<String>>,
}

pub(super) struct LocalImage {
    files: Files,
    digest: String,
    /// For the archive of `docker save`, the configuration and the members with the layers.
    saved_image: Option<(Vec<u8>, Vec<String>)>,
}

fn reject_tag<T>(tag: Option<&str>, tags: impl Iterator<Item = impl AsRef<str>>) -> Result<T> {
    let tags: Vec<_> = tags.take(16).map(|tag| tag.as_ref().to_owned()).collect();
    match tag {
        Some(tag) => bail!("it has no tag {tag:?}; its tags are {tags:.200?}"),
        None => bail!(
            "it does not hold exactly one image; append a colon and one of the tags {tags:.200?}"
        ),
    }
}

fn select_manifest(index: &ImageIndex, tag: Option<&str>) -> Result<String> {
    let get_tag = |it: &Descriptor| it.annotations().as_ref()?.get(ANNOTATION_REF_NAME).cloned();
    let mut manifests = Vec::from_iter(index.manifests());
    manifests.retain(|manifest| tag.is_none() || get_tag(manifest).as_deref() == tag);
    // Manifests with one tag, or with none, are the variants of one image.
    if manifests.iter().map(|it| get_tag(it)).collect::<BTreeSet<_>>().len() != 1 {
        return reject_tag(tag, index.manifests().iter().filter_map(get_tag));
    }
    Ok(select_platform(&manifests)?.digest().to_string())
}

fn select_saved_image(mut images: Vec<SavedImage>, tag: Option<&str>) -> Result<SavedImage> {
    let normalize_tag =
        |tag: &str| tag.parse::<Reference>().map_or(tag.to_owned(), |it| it.whole());
    let position = match tag.map(normalize_tag) {
        None => (images.len() == 1).then_some(0),
        Some(tag) => (images.iter())
            .position(|image| image.repo_tags.iter().flatten().any(|it| normalize_tag(it) == tag)),
    };
    match position {
        Some(position) => Ok(images.swap_remove(position)),
        None => reject_tag(tag, images.iter().flat_map(|image| image.repo_tags.iter().flatten())),
    }
}

impl LocalImage {
    pub fn open_image(
        format: LocalFormat,
        path: &Path,
        tag: Option<&str>,
        options: &SourceOptions,
    ) -> Result<Self> {
        let hidden_paths = options.hidden_paths.clone();
        let files = match format {
            LocalFormat::Directory => Files::Directory { path: path.to_owned(), hidden_paths },
            _ => Files::open_archive(open_file(path, &hidden_paths)?)?,
        };
        if format != LocalFormat::DockerArchive {
            let digest = select_manifest(&files.read_json("index.json")?, tag)?;
            crate::parse_digest(&digest)?;
            return Ok(Self { files, digest, saved_image: None });
        }
        let image = select_saved_image(files.read_json("manifest.json")?, tag)?;
        let bytes =
            read_document(files.open_member(&image.config)?).context("its configuration")?;
        let (digest, layers) = (compute_digest(&bytes), image.layers.unwrap_or_default());
        Ok(Self { files, digest, saved_image: Some((bytes, layers)) })
    }

    pub fn get_digest(&self) -> &str {
        &self.digest
    }

    pub fn read_manifest(&self, digest: &str) -> Result<(Config, Vec<Layer>)> {
        let Some((bytes, members)) = &self.saved_image else {
            let read_blob = |digest: &str| read_document(self.files.open_blob(digest)?);
            return read_image(digest, read_blob, read_blob);
        };
        ensure!(digest == self.digest, "the archive holds image {}, not {digest}", self.digest);
        let configuration = parse_configuration(bytes)?;
        let diff_ids = configuration.rootfs().diff_ids();
        let (layer_count, digest_count) = (members.len(), diff_ids.len());
        ensure!(
            layer_count == digest_count,
            "it has {layer_count} layers and {digest_count} diff_ids"
        );
        let convert_layer = |(name, digest): (&String, &String)| {
            let size = self.files.open_member(name)?.remaining_bytes;
            let digest = crate::parse_digest(digest)?.to_string();
            Ok(Layer { name: name.clone(), size, digest, is_diff_id: true })
        };
        let layers = members.iter().zip(diff_ids).map(convert_layer).collect::<Result<_>>()?;
        Ok((configuration.config().clone().unwrap_or_default(), layers))
    }

    pub fn open_layer(&self, layer: &Layer) -> Result<FileRange> {
        match layer.is_diff_id {
            true => self.files.open_member(&layer.name),
            false => self.files.open_blob(&layer.name),
        }
    }
}

//! Indexes, manifests and configurations, in the formats of OCI and of Docker.

use anyhow::{Context, Result, bail, ensure};
use oci_spec::image::{
    Arch, Config, Descriptor, ImageConfiguration, ImageIndex, ImageManifest, Os, Platform,
};
use serde::de::IgnoredAny;

use super::parse_document;
use crate::digest::DigestReader;
use crate::layer::Layer;
use crate::reference::parse_digest;

/// The bound on indexes that lead to further indexes.
const MAX_INDEX_DEPTH: usize = 4;

/// The fields that tell the documents apart. Their media types are optional.
#[derive(serde::Deserialize)]
struct DocumentShape {
    manifests: Option<IgnoredAny>,
    #[serde(rename = "fsLayers")]
    legacy_layers: Option<IgnoredAny>,
}

fn is_supported(os: &Os, architecture: &Arch) -> bool {
    (os, architecture) == (&Os::Linux, &Arch::Amd64)
}

/// Returns the one of `manifests` that runs on every x86-64 host, or else the one that runs on most.
pub(super) fn select_platform<'a>(manifests: &[&'a Descriptor]) -> Result<&'a Descriptor> {
    let rank_manifest = |manifest: &&'a Descriptor| match manifest.platform() {
        None => Some(((true, ""), *manifest)),
        Some(platform) => is_supported(platform.os(), platform.architecture())
            .then(|| ((false, platform.variant().as_deref().unwrap_or("")), *manifest)),
    };
    let selected = manifests.iter().filter_map(rank_manifest).min_by_key(|(rank, _)| *rank);
    selected.map(|(_, manifest)| manifest).with_context(|| {
        let format_platform = |it: &Platform| format!("{}/{}", it.os(), it.architecture());
        let platforms = manifests.iter().filter_map(|it| it.platform().as_ref());
        let platforms: Vec<_> = platforms.map(format_platform).take(16).collect();
        format!("it has no variant for the architecture linux/amd64, only for {platforms:.40?}")
    })
}

/// Parses a configuration, and checks its platform.
pub(super) fn parse_configuration(bytes: &[u8]) -> Result<ImageConfiguration> {
    let configuration: ImageConfiguration = parse_document(bytes).context("its configuration")?;
    let (os, architecture) = (configuration.os(), configuration.architecture());
    let platform = format!("{os}/{architecture}");
    ensure!(
        is_supported(os, architecture),
        "it is built for the architecture {platform:.40?}; only linux/amd64 runs"
    );
    Ok(configuration)
}

fn read_verified(digest: &str, read_blob: impl Fn(&str) -> Result<Vec<u8>>) -> Result<Vec<u8>> {
    let bytes = read_blob(parse_digest(digest)?.as_ref())?;
    let mut reader = DigestReader::new(&bytes[..], Some(digest))?;
    std::io::copy(&mut reader, &mut std::io::sink())?;
    reader.verify_digest().map(|()| bytes)
}

fn convert_layer(descriptor: &Descriptor) -> Result<Layer> {
    let media_type = descriptor.media_type().to_string();
    ensure!(
        ["tar", "tar+gzip", "tar+zstd", "tar.gzip", "tar.zstd"]
            .iter()
            .any(|it| media_type.ends_with(it)),
        "a layer has the unsupported media type {media_type:.100?}"
    );
    let digest = parse_digest(descriptor.digest().as_ref())?.to_string();
    Ok(Layer { name: digest.clone(), size: descriptor.size(), digest, is_diff_id: false })
}

/// Returns the configuration and the layers that the index or manifest with `digest` leads to.
pub(super) fn read_image(
    digest: &str,
    read_manifest: impl Fn(&str) -> Result<Vec<u8>>,
    read_blob: impl Fn(&str) -> Result<Vec<u8>>,
) -> Result<(Config, Vec<Layer>)> {
    let mut digest = digest.to_owned();
    for _ in 0..=MAX_INDEX_DEPTH {
        let describe_manifest = || format!("manifest {digest:.19}");
        let bytes = read_verified(&digest, &read_manifest).with_context(describe_manifest)?;
        let shape: DocumentShape = parse_document(&bytes).with_context(describe_manifest)?;
        ensure!(
            shape.legacy_layers.is_none(),
            "it has the obsolete manifest schema 1; push it again"
        );
        if shape.manifests.is_some() {
            let index: ImageIndex = parse_document(&bytes).with_context(describe_manifest)?;
            digest = select_platform(&Vec::from_iter(index.manifests()))?.digest().to_string();
            continue;
        }
        let manifest: ImageManifest = parse_document(&bytes).with_context(describe_manifest)?;
        let bytes = read_verified(manifest.config().digest().as_ref(), &read_blob);
        let configuration = parse_configuration(&bytes.context("its configuration")?)?;
        let layers = manifest.layers().iter().map(convert_layer).collect::<Result<_>>()?;
        return Ok((configuration.config().clone().unwrap_or_default(), layers));
    }
    bail!("its indexes are nested more than {MAX_INDEX_DEPTH} deep")
}

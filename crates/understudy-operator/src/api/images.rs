//! The request that pulls a container image.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The label with the digest of the image of a match.
pub const IMAGE_DIGEST_LABEL: &str = "image-digest";

/// A request to store an image on a host. Repeat it, with the digest of the response, until the pull is complete.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PullImageRequest {
    /// A registry reference; `oci:DIRECTORY[:TAG]`, `oci-archive:FILE` or `docker-archive:FILE` with an
    /// absolute path on the host; or the digest of an image that some host holds.
    pub image: String,
    /// The digest to which `image` has been resolved. By default it is resolved now.
    pub image_digest: Option<String>,
    /// The host. The default is the one that serves the request.
    pub host: Option<String>,
}

/// The state of an image on one host.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImagePull {
    /// The digest of the image.
    pub image_digest: String,
    /// The name of the host.
    pub host: String,
    /// Whether the host holds the image.
    pub is_complete: bool,
    /// The bytes that have arrived. They are compressed if they come from the source of the image.
    pub completed_bytes: u64,
    /// The bytes of the whole transfer, or 0 until they are known. At the end it is the stored size.
    pub total_bytes: u64,
}

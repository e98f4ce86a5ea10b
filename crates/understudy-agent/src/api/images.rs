//! The handler that pulls an image, and the part of a start that concerns its image.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::Method;
use understudy_images::{ImageKey, ImageReference, StoredImage, parse_digest};
use understudy_operator::api::{
    ErrorCode, IMAGE_DIGEST_LABEL, ImagePull, PullImageRequest, StartMatchRequest,
};
use understudy_operator::client::transport::{ApiRequest, decode_body};
use understudy_protocol::program::ProgramSpec;

use super::error::{ApiResult, RequestError};
use super::extract::{IsForwarded, JsonBody};
use super::forward::LONG_PROBE_TIMEOUT;
use super::{ApiState, SharedState};
use crate::disk::{FILE_TIMEOUT, run_file_operation};
use crate::transfer::start_pull;
use crate::transfer_state::images::Pull;

/// How long a request waits for its pull before it reports the progress.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// The pull of an image that a request has named.
struct RequestedImage<'a> {
    state: &'a ApiState,
    reference: ImageReference,
    digest: String,
    pull: Pull,
}

fn describe_failure(
    state: &ApiState,
    reference: &ImageReference,
    error: anyhow::Error,
) -> RequestError {
    let message = format!("cannot use image {reference} on host {}: {error:#}", state.host_name);
    // Parts of the message come from the image, and it is printed to a terminal.
    RequestError::new(ErrorCode::ProgramFailed, message.replace(char::is_control, " "))
}

impl<'a> RequestedImage<'a> {
    async fn start_pull(state: &'a ApiState, image: &str, digest: Option<&str>) -> ApiResult<Self> {
        let reference: ImageReference = image.parse().map_err(RequestError::reject_request)?;
        if let Some(path) = reference.get_path().filter(|path| !path.is_absolute()) {
            return Err(RequestError::reject_request(format!("path {path:?} is not absolute")));
        }
        if digest.zip(reference.get_digest()).is_some_and(|(given, named)| given != named) {
            return Err(RequestError::reject_request(
                "image and image_digest have different digests",
            ));
        }
        let host = state.node.get_host();
        let digest = match digest {
            Some(digest) => parse_digest(digest).map_err(RequestError::reject_request)?.to_string(),
            None => (host.images.resolve_digest(&reference).await)
                .map_err(|error| describe_failure(state, &reference, error))?,
        };
        let source = Some(reference.clone()).filter(|it| !matches!(it, ImageReference::Digest(_)));
        let pull = start_pull(host, ImageKey::Digest(digest.clone()), source);
        Ok(Self { state, reference, digest, pull })
    }

    async fn wait_for_image(&self) -> ApiResult<Arc<StoredImage>> {
        let result = self.pull.wait_for_image().await;
        let result =
            result.and_then(|image| image.ok_or_else(|| anyhow::anyhow!("no host holds it")));
        result.map_err(|error| describe_failure(self.state, &self.reference, error))
    }
}

/// Pull an image.
///
/// Starts to store the image on a host, and returns its progress after at most 250 ms. The pull continues
/// without the caller.
#[utoipa::path(
    post, path = "/v1/images/pull", request_body = PullImageRequest,
    responses((status = OK, description = "The state of the pull", body = ImagePull)),
)]
pub(super) async fn pull_image(
    State(state): SharedState,
    IsForwarded(is_forwarded): IsForwarded,
    JsonBody(request): JsonBody<PullImageRequest>,
) -> ApiResult<Json<ImagePull>> {
    if let Some(name) = request.host.as_ref().filter(|it| !is_forwarded && **it != state.host_name)
    {
        understudy_operator::api::validate_name("host name", name)
            .map_err(RequestError::reject_request)?;
        let host = state.read_host(name).await?.record.value;
        let call = ApiRequest::new(Method::POST, "/v1/images/pull").set_body(&request);
        let response = state.forward_request(&host, call, LONG_PROBE_TIMEOUT).await?;
        return Ok(Json(decode_body(response.body())?));
    }
    let image =
        RequestedImage::start_pull(&state, &request.image, request.image_digest.as_deref()).await?;
    let stored_image = tokio::time::timeout(PROGRESS_INTERVAL, image.wait_for_image()).await.ok();
    let stored_bytes = stored_image.transpose()?.map(|image| image.count_bytes());
    let (completed_bytes, total_bytes) =
        stored_bytes.map_or_else(|| image.pull.progress.get_byte_counts(), |size| (size, size));
    Ok(Json(ImagePull {
        image_digest: image.digest,
        host: state.host_name.clone(),
        is_complete: stored_bytes.is_some(),
        completed_bytes,
        total_bytes,
    }))
}

/// Sets the `image_digest` of a `request` with an image, and returns once this host holds that image. The
/// host that starts the match then needs neither the source nor its credentials.
pub(super) async fn pin_image(
    state: &ApiState,
    request: &mut StartMatchRequest,
) -> ApiResult<Option<Arc<StoredImage>>> {
    let Some(image) = &request.image else { return Ok(None) };
    let image = RequestedImage::start_pull(state, image, request.image_digest.as_deref()).await?;
    request.image_digest = Some(image.digest.clone());
    image.wait_for_image().await.map(Some)
}

/// What the primary starts for a request.
pub(super) struct PreparedStart {
    pub program: ProgramSpec,
    pub labels: BTreeMap<String, String>,
    /// Keeps the image until the log of the match names it.
    _image: Option<Arc<StoredImage>>,
}

/// Applies the settings of the image of `request`, if it has one, once this host holds that.
pub(super) async fn prepare_start(
    state: &ApiState,
    request: &StartMatchRequest,
) -> ApiResult<PreparedStart> {
    let (program, mut labels) = (request.create_program_spec(), request.labels.clone());
    let Some(image) = &request.image else {
        return Ok(PreparedStart { program, labels, _image: None });
    };
    let image = RequestedImage::start_pull(state, image, request.image_digest.as_deref()).await?;
    // Another host has accepted the image, so the fault is with this one.
    let blame_host =
        |error: RequestError| RequestError::new(ErrorCode::HostUnavailable, error.0.message);
    let stored_image = image.wait_for_image().await.map_err(blame_host)?;
    let configured_image = stored_image.clone();
    let program =
        run_file_operation(FILE_TIMEOUT, move |_| configured_image.configure_program(program));
    let program = program.await.map_err(|error| {
        let is_fault = error.is::<std::io::Error>() || error.is::<crate::disk::DiskTimeout>();
        let error = describe_failure(state, &image.reference, error);
        if is_fault { blame_host(error) } else { error }
    })?;
    labels.insert(IMAGE_DIGEST_LABEL.to_owned(), image.digest);
    Ok(PreparedStart { program, labels, _image: Some(stored_image) })
}

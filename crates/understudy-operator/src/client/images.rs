//! Pulling images.

use hyper::Method;

use super::transport::ApiRequest;
use super::{ApiClient, ClientError};
use crate::api::{ImagePull, PullImageRequest};

impl ApiClient {
    /// Returns once a host holds the image of `request`. It calls `report_progress` until then.
    pub async fn pull_image(
        &self,
        mut request: PullImageRequest,
        mut report_progress: impl FnMut(&ImagePull),
    ) -> Result<ImagePull, ClientError> {
        loop {
            let call = ApiRequest::new(Method::POST, "/v1/images/pull").set_body(&request);
            let pull: ImagePull = self.fetch_json(call).await?;
            if pull.is_complete {
                return Ok(pull);
            }
            report_progress(&pull);
            request.image_digest = Some(pull.image_digest);
        }
    }
}

//! Pools, and the allocation of their matches.

use std::collections::BTreeMap;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::{
    IMAGE_DIGEST_LABEL, IssueTokensRequest, MatchInfo, POOL_LABEL, StartMatchRequest,
    validate_metadata, validate_name,
};

/// The largest number of ready matches of one pool.
pub const MAX_WARM_COUNT: u32 = 10_000;
/// The name of a match of the pool has 11 more characters.
const MAX_POOL_NAME_LENGTH: usize = 52;
/// The limit on the keys and values of the annotations of one allocation.
const MAX_ANNOTATION_BYTES: usize = 16 << 10;
/// The limit on an idempotency key, and on a `request_id`.
const MAX_KEY_BYTES: usize = 256;

/// A request to create a pool. Repeating an equal request succeeds.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreatePoolRequest {
    /// The name of the pool, with up to 52 characters.
    pub name: String,
    /// The number of ready matches to keep, up to 10,000.
    pub warm_count: u32,
    /// The request that starts each match, without a `name`.
    pub template: StartMatchRequest,
}

/// A request to change a pool. An absent field keeps its value.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct UpdatePoolRequest {
    /// The number of ready matches to keep.
    pub warm_count: Option<u32>,
    /// The whole new template. Only matches that are not allocated are replaced.
    pub template: Option<StartMatchRequest>,
}

/// Keeps a delayed request from undoing a later change of a pool.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PoolQuery {
    /// If present, the request changes nothing unless the name of the pool has this generation.
    pub generation: Option<u64>,
}

/// A pool and its unallocated matches.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolInfo {
    /// The name of the pool.
    pub name: String,
    /// The number of ready matches that it aims for.
    pub warm_count: u32,
    /// The number of ready matches of the current template.
    pub ready_count: u32,
    /// The number of matches that are not ready yet.
    pub starting_count: u32,
    /// The number of matches that have reserved themselves.
    pub reserved_count: u32,
    /// The number of ready matches of earlier templates. They are allocated only if `ready_count` is 0.
    pub outdated_count: u32,
    /// Present while the template fails.
    pub failure: Option<PoolFailure>,
    /// The request that starts each match. Only the operator token may read it.
    pub template: Option<StartMatchRequest>,
}

/// Why a pool is not filled.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PoolFailure {
    /// The number of consecutive attempts that have failed.
    pub count: u32,
    /// The latest error.
    pub reason: String,
    /// When the next match is started.
    #[serde(with = "humantime_serde")]
    #[schema(value_type = String, format = DateTime)]
    pub retry_at: SystemTime,
}

/// A request to take a ready match out of a pool.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct AllocateRequest {
    /// Labels to add to the match.
    pub labels: BTreeMap<String, String>,
    /// Annotations to add to the match, with up to 16 KiB in all.
    pub annotations: BTreeMap<String, String>,
    /// The connect tokens to issue.
    pub tokens: Option<IssueTokensRequest>,
    /// A value that all copies of this request share. Once one has got `pool_empty`, none allocates a match.
    pub request_id: Option<String>,
}

/// An allocated match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Allocation {
    /// The match.
    #[serde(flatten)]
    pub summary: MatchInfo,
    /// The requested connect tokens. There are none if the match is over.
    pub tokens: Vec<String>,
}

/// Checks that `name` is valid, and leaves room for the suffix of a match.
pub fn validate_pool_name(name: &str) -> Result<(), String> {
    validate_name("pool name", name)?;
    match name.len() {
        ..=MAX_POOL_NAME_LENGTH => Ok(()),
        length => Err(format!(
            "the pool name has {length} characters; the maximum is {MAX_POOL_NAME_LENGTH}"
        )),
    }
}

impl StartMatchRequest {
    /// Returns the request that starts the match `match_name` of `pool` from this template.
    pub fn instantiate_template(&self, pool: &str, match_name: &str) -> Self {
        let mut request = Self { name: match_name.into(), ..self.clone() };
        request.labels.insert(POOL_LABEL.into(), pool.into());
        request
    }

    /// Fails if the request has the label that only a pool may set.
    pub fn refuse_pool_label(&self) -> Result<(), String> {
        match self.labels.contains_key(POOL_LABEL) {
            true => Err(format!("the label {POOL_LABEL} is reserved for the matches of pools")),
            false => Ok(()),
        }
    }
}

impl UpdatePoolRequest {
    /// Checks everything that does not depend on the cluster.
    pub fn validate_values(&self, pool: &str) -> Result<(), String> {
        validate_pool_name(pool)?;
        if let Some(count) = self.warm_count.filter(|count| *count > MAX_WARM_COUNT) {
            return Err(format!("warm_count is {count}; the maximum is {MAX_WARM_COUNT}"));
        }
        let Some(template) = &self.template else { return Ok(()) };
        if !template.name.is_empty() {
            return Err("a template has no name, since the pool names its matches".into());
        }
        template.refuse_pool_label()?;
        template.instantiate_template(pool, pool).validate_values()
    }
}

impl AllocateRequest {
    /// Checks everything that does not depend on the match.
    pub fn validate_values(&self, idempotency_key: &str) -> Result<(), String> {
        let is_invalid = |key: &str| {
            !(1..=MAX_KEY_BYTES).contains(&key.len())
                || !key.bytes().all(|it| it.is_ascii_graphic())
        };
        if is_invalid(idempotency_key) || self.request_id.as_deref().is_some_and(is_invalid) {
            return Err(format!(
                "an idempotency key and a request_id have 1 to {MAX_KEY_BYTES} printable ASCII \
                 characters, and no space"
            ));
        }
        validate_metadata(&self.labels, &self.annotations)?;
        if let Some(key) =
            [POOL_LABEL, IMAGE_DIGEST_LABEL].iter().find(|it| self.labels.contains_key(**it))
        {
            return Err(format!("the label {key} is reserved"));
        }
        match self.annotations.iter().map(|(key, value)| key.len() + value.len()).sum() {
            ..=MAX_ANNOTATION_BYTES => Ok(()),
            byte_count => Err(format!(
                "the annotations have {byte_count} bytes; the maximum is {MAX_ANNOTATION_BYTES}"
            )),
        }
    }
}

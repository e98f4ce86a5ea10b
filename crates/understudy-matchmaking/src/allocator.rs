//! Allocation. One transaction marks a ready match as allocated, frees its slot, appends its event, and
//! stores the match under the idempotency key. It requires that neither the lifecycle nor the key has changed.

use std::collections::{HashSet, VecDeque};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use understudy_arbiter::Versioned;
use understudy_operator::api::{AllocateRequest, ErrorCode, Phase};
use understudy_protocol::ids::{MatchId, Revision};
use understudy_protocol::records::StoredRecord;

use crate::candidates::Choice;
use crate::catalog::create_missing_pool_error;
use crate::error::StoreError;
use crate::lifecycle::{AllocationRecord, Lifecycle};
use crate::pool::{PoolRecord, compute_hash};
use crate::store::{MatchStore, read_or_default, read_own_lifecycle};

/// A request gives up after this many ready matches that are not protected.
const MAX_UNUSABLE_COUNT: usize = 64;
/// The bound on each of the 4,096 logs of refusals. The oldest entry is dropped.
const MAX_REFUSAL_COUNT: usize = 16;

/// The hashes of the latest requests that were told that their pool is empty. A copy of such a request may
/// still wait in a paused agent, and nobody would learn of the match that it allocates.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct RefusalLog(VecDeque<String>);

impl StoredRecord for RefusalLog {
    const KEY_PREFIX: &'static str = "refusals/";
}

/// The result of an allocation.
#[derive(Debug)]
pub struct AllocatedMatch<T> {
    /// The name of the match.
    pub name: String,
    /// The identifier of the match.
    pub id: MatchId,
    /// Its lifecycle.
    pub lifecycle: Lifecycle,
    /// The result of the inspection, unless an earlier attempt has allocated the match.
    pub details: Option<T>,
}

/// The names and hashes that follow from a request.
struct RequestKeys {
    allocation_name: String,
    request_hash: String,
    /// Present if the request has a `request_id`.
    refusal_hash: Option<String>,
}

/// Returns the name of the log for `refusal_hash`.
fn get_log_name(refusal_hash: &str) -> &str {
    &refusal_hash[..3]
}

impl MatchStore {
    /// Allocates a ready match of `pool`, or returns the one that an earlier request with `idempotency_key` got.
    ///
    /// `inspect_match` returns the identifier of a candidate if it is protected, and anything else that the
    /// caller needs of it. Its error ends the request, unless the shard of the candidate is down.
    pub async fn allocate_match<T, F: Future<Output = Result<Option<(MatchId, T)>, StoreError>>>(
        &self,
        pool: &str,
        idempotency_key: &str,
        request: &AllocateRequest,
        inspect_match: impl Fn(String) -> F,
    ) -> Result<AllocatedMatch<T>, StoreError> {
        request.validate_values(idempotency_key).map_err(StoreError::Invalid)?;
        let allocation_name = format!("{pool}/{}", compute_hash(&idempotency_key));
        let keys = RequestKeys {
            refusal_hash: request
                .request_id
                .as_ref()
                .map(|id| compute_hash(&(&allocation_name, id))),
            request_hash: compute_hash(&(&request.labels, &request.annotations)),
            allocation_name,
        };
        let (candidates, mut not_before) = (self.get_candidates(pool), Instant::now());
        let (mut tried, mut unusable_count) = (HashSet::new(), 0);
        // A candidate whose shard is silent is tried last, since that takes a timeout.
        let (mut deferred, mut shard_error) = (Vec::new(), None);
        while unusable_count < MAX_UNUSABLE_COUNT {
            let choice = match deferred.len() {
                ..MAX_UNUSABLE_COUNT => {
                    candidates.choose_match(self, pool, not_before, &tried).await?
                }
                _ => Choice::Exhausted,
            };
            let (name, pool_revision) = match choice {
                Choice::Match { name, pool_revision } if self.is_shard_silent(&name).await? => {
                    deferred.push((name.clone(), pool_revision));
                    tried.insert(name);
                    continue;
                }
                Choice::Match { name, pool_revision } => (name, pool_revision),
                Choice::Exhausted => match deferred.pop().filter(|_| shard_error.is_none()) {
                    Some((name, pool_revision)) => {
                        tried.remove(&name);
                        (name, pool_revision)
                    }
                    None => break,
                },
                Choice::NoPool => {
                    return self.refuse_request(&keys, create_missing_pool_error(pool)).await;
                }
            };
            let mut transaction = self.arbiter.begin_transaction();
            let (earlier, refusals, current, inspection) = tokio::join!(
                self.find_allocation(&keys),
                self.read_refusals(&keys),
                read_or_default::<Lifecycle>(&self.arbiter, &name),
                inspect_match(name.clone()),
            );
            if let Some(earlier) = earlier? {
                return Ok(earlier);
            }
            if let Some((hash, log)) = refusals? {
                if log.value.0.iter().any(|it| it == hash) {
                    break;
                }
                transaction.require_revision::<RefusalLog>(get_log_name(hash), log.revision);
            }
            let current = current?;
            let is_ready = current.value.phase == Phase::Ready && current.value.slot.is_some();
            let inspection = match inspection {
                _ if !is_ready => None,
                Err(error) if self.is_shard_silent(&name).await? => {
                    shard_error = Some(error);
                    None
                }
                inspection => inspection?,
            };
            let Some((id, details)) = inspection.filter(|it| current.value.match_id == Some(it.0))
            else {
                unusable_count += usize::from(is_ready);
                candidates.report_miss(self, pool);
                tried.insert(name);
                continue;
            };

            let mut next = Lifecycle {
                phase: Phase::Allocated,
                allocation_count: current.value.allocation_count + 1,
                allocation: Some(keys.allocation_name.clone()),
                ..current.value.clone()
            };
            next.labels.extend(request.labels.clone());
            next.annotations.extend(request.annotations.clone());
            let request_hash = keys.request_hash.clone();
            let record = AllocationRecord { match_name: name.clone(), match_id: id, request_hash };
            transaction.require_revision::<PoolRecord>(pool, pool_revision);
            transaction.require_revision::<AllocationRecord>(&keys.allocation_name, Revision(0));
            transaction.put_record(&keys.allocation_name, &record)?;
            if let Some(stored) = self.commit_lifecycle(transaction, &name, &current, next).await? {
                return Ok(AllocatedMatch {
                    name,
                    id,
                    lifecycle: stored.value,
                    details: Some(details),
                });
            }
            if self.read_live_pool(pool).await?.is_none_or(|it| it.revision != pool_revision) {
                candidates.discard_listing(pool_revision);
                not_before = Instant::now();
            }
        }
        if let Some(error) = shard_error {
            return self.find_allocation(&keys).await?.ok_or(error);
        }
        let message = match unusable_count {
            0 => format!("pool {pool} has no ready match"),
            _ => format!("pool {pool} has no ready match that is protected"),
        };
        self.refuse_request(&keys, ErrorCode::PoolEmpty.create_error(message).into()).await
    }

    /// Returns `error` once no copy of the request can allocate a match, unless one has done so.
    async fn refuse_request<T>(
        &self,
        keys: &RequestKeys,
        error: StoreError,
    ) -> Result<AllocatedMatch<T>, StoreError> {
        while let Some((hash, Versioned { value: mut log, revision })) =
            self.read_refusals(keys).await?
            && !log.0.iter().any(|it| it == hash)
        {
            log.0.push_back(hash.into());
            log.0.drain(..log.0.len().saturating_sub(MAX_REFUSAL_COUNT));
            let mut transaction = self.arbiter.begin_transaction();
            transaction.require_revision::<RefusalLog>(get_log_name(hash), revision);
            transaction.put_record(get_log_name(hash), &log)?;
            if self.arbiter.commit_transaction(transaction).await?.is_some() {
                break;
            }
        }
        if let Some(earlier) = self.find_allocation(keys).await? {
            return Ok(earlier);
        }
        self.arbiter.start_complete_read().await?;
        Err(error)
    }

    async fn read_refusals<'a>(
        &self,
        keys: &'a RequestKeys,
    ) -> Result<Option<(&'a str, Versioned<RefusalLog>)>, StoreError> {
        let Some(hash) = &keys.refusal_hash else { return Ok(None) };
        Ok(Some((hash, read_or_default(&self.arbiter, get_log_name(hash)).await?)))
    }

    async fn find_allocation<T>(
        &self,
        keys: &RequestKeys,
    ) -> Result<Option<AllocatedMatch<T>>, StoreError> {
        let stored = self.arbiter.get_record::<AllocationRecord>(&keys.allocation_name).await?;
        let Some(AllocationRecord { match_name, match_id, request_hash }) =
            stored.map(|it| it.value)
        else {
            return Ok(None);
        };
        if request_hash != keys.request_hash {
            let message = format!(
                "the idempotency key has allocated match {match_name} with other labels or annotations"
            );
            return Err(ErrorCode::Conflict.create_error(message).into());
        }
        let lifecycle = read_own_lifecycle(&self.arbiter, &match_name, match_id).await?.value;
        // After a data loss, another key may hold the match.
        if lifecycle.is_unverified || lifecycle.former_allocations.contains(&keys.allocation_name) {
            let verb = if lifecycle.is_unverified { "may have" } else { "has" };
            let message = format!(
                "the idempotency key has allocated match {match_name}, which {verb} since returned to its pool"
            );
            return Err(ErrorCode::Conflict.create_error(message).into());
        }
        Ok(Some(AllocatedMatch { name: match_name, id: match_id, lifecycle, details: None }))
    }
}

//! The ready matches that an agent tries for an allocation. They are only hints: each allocation reads its
//! match again, and its transaction decides.

use std::collections::HashSet;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use understudy_operator::api::Phase;
use understudy_protocol::ids::Revision;

use crate::error::StoreError;
use crate::store::MatchStore;

/// After a hint was wrong, a listing is repeated if it is older than this, and than a multiple of its duration.
const MIN_LISTING_INTERVAL: Duration = Duration::from_millis(20);
const LISTING_INTERVAL_FACTOR: u32 = 4;
/// A listing that was not used for this long is dropped when another pool is first used.
const MAX_IDLE_TIME: Duration = Duration::from_secs(60);

struct Listing {
    /// That of the pool record, if the pool exists.
    pool_revision: Option<Revision>,
    /// The ready matches of the current template in random order, and then those of earlier ones.
    names: Vec<String>,
    current_count: usize,
    /// The number of `names` that requests have taken.
    taken_count: usize,
    started_at: Instant,
    duration: Duration,
}

/// The candidates of one pool.
#[derive(Default)]
pub(crate) struct Candidates {
    listing: Mutex<Option<Listing>>,
    /// Admits one listing at a time, which all waiting requests share.
    listing_lock: Arc<tokio::sync::Mutex<()>>,
}

/// What a request tries next.
pub(crate) enum Choice {
    Match {
        name: String,
        pool_revision: Revision,
    },
    /// A listing that began after the request has no match that it has not tried.
    Exhausted,
    NoPool,
}

impl Listing {
    /// Returns `None` if only a listing that begins after `not_before` can decide.
    fn choose_match(&mut self, not_before: Instant, tried: &HashSet<String>) -> Option<Choice> {
        let is_recent = self.started_at >= not_before;
        let Some(pool_revision) = self.pool_revision else {
            return is_recent.then_some(Choice::NoPool);
        };
        let create_choice = |name: &String| Choice::Match { name: name.clone(), pool_revision };
        // A match of the current template may have become ready since an earlier listing.
        let end_index = if is_recent { self.names.len() } else { self.current_count };
        while self.taken_count < end_index {
            self.taken_count += 1;
            if !tried.contains(&self.names[self.taken_count - 1]) {
                return Some(create_choice(&self.names[self.taken_count - 1]));
            }
        }
        if !is_recent {
            return None;
        }
        // The request that has taken a match may not allocate it.
        let untried = Vec::from_iter(self.names.iter().filter(|name| !tried.contains(*name)));
        Some(fastrand::choice(untried).map_or(Choice::Exhausted, create_choice))
    }
}

impl MatchStore {
    pub(crate) fn get_candidates(&self, pool: &str) -> Arc<Candidates> {
        let mut pools = self.candidates.lock().unwrap();
        if let Some(candidates) = pools.get(pool) {
            return candidates.clone();
        }
        pools.retain(|_, candidates| {
            let listing = candidates.listing.lock().unwrap();
            let is_useful = |it: &Listing| {
                it.pool_revision.is_some() && it.started_at.elapsed() < MAX_IDLE_TIME
            };
            Arc::strong_count(candidates) > 1 || listing.as_ref().is_some_and(is_useful)
        });
        pools.entry(pool.into()).or_default().clone()
    }
}

impl Candidates {
    /// Returns a match that is not among `tried`.
    pub async fn choose_match(
        &self,
        store: &MatchStore,
        pool: &str,
        not_before: Instant,
        tried: &HashSet<String>,
    ) -> Result<Choice, StoreError> {
        let mut guard = None;
        loop {
            let choose_match = |listing: &mut Listing| listing.choose_match(not_before, tried);
            if let Some(choice) = self.listing.lock().unwrap().as_mut().and_then(choose_match) {
                return Ok(choice);
            }
            match guard {
                None => guard = Some(self.listing_lock.lock().await),
                Some(_) => self.list_matches(store, pool).await?,
            }
        }
    }

    /// Drops the listing if it has the outdated `pool_revision`.
    pub fn discard_listing(&self, pool_revision: Revision) {
        self.listing.lock().unwrap().take_if(|it| it.pool_revision == Some(pool_revision));
    }

    /// Notes that a candidate had been taken, and lists the pool again in the background if that is due.
    pub fn report_miss(self: &Arc<Self>, store: &MatchStore, pool: &str) {
        let is_due = |it: &Listing| {
            it.started_at.elapsed()
                > MIN_LISTING_INTERVAL.max(LISTING_INTERVAL_FACTOR * it.duration)
        };
        if self.listing.lock().unwrap().as_ref().is_some_and(is_due)
            && let Ok(guard) = self.listing_lock.clone().try_lock_owned()
        {
            let (candidates, store, pool) = (self.clone(), store.clone(), pool.to_owned());
            tokio::spawn(async move {
                // The next request that needs a listing reports the failure.
                _ = candidates.list_matches(&store, &pool).await;
                drop(guard);
            });
        }
    }

    async fn list_matches(&self, store: &MatchStore, pool: &str) -> Result<(), StoreError> {
        let started_at = Instant::now();
        let (record, mut slots) =
            tokio::try_join!(store.read_live_pool(pool), store.list_slots(pool))?;
        slots.retain(|listed| listed.slot.phase == Phase::Ready);
        // Agents that try the matches in different orders seldom meet.
        fastrand::shuffle(&mut slots);
        let template_hash = record.as_ref().map(|record| &record.value.template_hash);
        slots.sort_by_key(|listed| Some(&listed.template_hash) != template_hash);
        *self.listing.lock().unwrap() = Some(Listing {
            pool_revision: record.as_ref().map(|record| record.revision),
            current_count: slots.partition_point(|it| Some(&it.template_hash) == template_hash),
            names: slots.into_iter().map(|listed| listed.slot.match_name).collect(),
            taken_count: 0,
            started_at,
            duration: started_at.elapsed(),
        });
        Ok(())
    }
}

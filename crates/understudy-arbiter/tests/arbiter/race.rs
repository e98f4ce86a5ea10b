//! Claimants that race for the epochs of a few records, and the checks of what they observe.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use tokio::task::JoinSet;
use understudy_arbiter::{Arbiter, ArbiterConfig, Versioned};
use understudy_testing::wait_until_async;

use crate::support::*;

const CLAIMANT_COUNT: usize = 4;
const NAMES: [&str; 3] = ["a", "b", "c"];

#[derive(Default)]
struct History {
    /// Every version that any claimant saw, by name and epoch.
    versions: HashMap<(&'static str, u64), Versioned<Claim>>,
    latest_epochs: HashMap<&'static str, u64>,
    is_finished: bool,
}

impl History {
    fn get_latest_epoch(&self, name: &str) -> u64 {
        self.latest_epochs.get(name).copied().unwrap_or(0)
    }

    fn record_version(&mut self, name: &'static str, stored: &Versioned<Claim>) {
        let epoch = stored.value.epoch;
        let first_seen = self.versions.entry((name, epoch)).or_insert_with(|| stored.clone());
        assert_eq!(first_seen, stored, "epoch {epoch} of {name} has two versions");
        self.latest_epochs.insert(name, epoch.max(self.get_latest_epoch(name)));
    }
}

pub struct Race {
    history: Arc<Mutex<History>>,
    claimants: JoinSet<()>,
}

impl Race {
    pub async fn start_race(config: &ArbiterConfig) -> Self {
        let mut race = Self { history: Arc::default(), claimants: JoinSet::new() };
        for owner in 0..CLAIMANT_COUNT {
            let arbiter = connect_client(config).await;
            for name in NAMES {
                let history = race.history.clone();
                race.claimants.spawn(claim_epochs(arbiter.clone(), name, owner, history));
            }
        }
        race
    }

    /// Waits until every record has advanced by 20 epochs.
    pub async fn wait_for_progress(&self) {
        let get_epoch = |name| self.history.lock().unwrap().get_latest_epoch(name);
        for (name, epoch) in NAMES.map(|name| (name, get_epoch(name))) {
            wait_until_async(async || get_epoch(name) >= epoch + 20, TIMEOUT).await;
        }
    }

    /// Ends the claimants, and panics if one of their checks failed.
    pub async fn finish_claimants(self) {
        self.history.lock().unwrap().is_finished = true;
        self.claimants.join_all().await;
    }
}

async fn claim_epochs(
    arbiter: Arbiter,
    name: &'static str,
    owner: usize,
    history: Arc<Mutex<History>>,
) {
    while !history.lock().unwrap().is_finished {
        let observed_epoch = history.lock().unwrap().get_latest_epoch(name);
        let current = read_claim(&arbiter, name).await;
        let (epoch, revision) = current.map_or((0, ABSENT), |current| {
            history.lock().unwrap().record_version(name, &current);
            (current.value.epoch, current.revision)
        });
        assert!(epoch >= observed_epoch, "read epoch {epoch} after epoch {observed_epoch}");
        let claim = create_claim(epoch + 1, owner);
        let stored = swap_claim(&arbiter, name, revision, &claim).await.unwrap();
        assert!(stored.value.epoch > epoch && stored.revision > revision);
        history.lock().unwrap().record_version(name, &stored);
    }
}

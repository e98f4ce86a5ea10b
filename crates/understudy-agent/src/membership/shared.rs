//! The detector and the placement state of a host, behind their locks.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Notify;
use understudy_core::detector::Detector;
use understudy_core::placement::Placement;
use understudy_network::link::LinkPool;
use understudy_protocol::ids::{AgentId, Revision};

use super::reachability::Reachability;
use crate::clock::read_host_time;

/// The part of a host that has failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum FaultSource {
    /// The state directory does not answer, or returns errors.
    Disk,
    /// A match process cannot be started, run or restored.
    Processes,
}

/// The state that the handles, the tasks and the heartbeat thread share.
pub(super) struct Shared {
    /// Held only briefly, since the heartbeat thread needs it every few milliseconds.
    pub detector: Mutex<Detector>,
    /// Locked before `detector`, and never by the heartbeat thread.
    pub placement: Mutex<Placement>,
    /// The current faults of this host. Locked before `detector`.
    pub faults: parking_lot::Mutex<BTreeMap<FaultSource, String>>,
    /// A copy of `Placement::list_isolated_agents`, which shards read without waiting for `placement`.
    pub isolated_agents: parking_lot::Mutex<BTreeMap<AgentId, u16>>,
    /// The revision at which the record of each registered agent was last read.
    pub record_revisions: parking_lot::Mutex<HashMap<AgentId, Revision>>,
    pub reachability: parking_lot::Mutex<Reachability>,
    pub link_pool: LinkPool,
    /// Requests a write of the host record.
    pub record_changed: Notify,
    /// Reports that the stored host record is missing or belongs to another agent.
    pub registration_lost: Notify,
    /// The primaries chosen since the loads of the fleet were last read.
    pub primary_choice_count: AtomicUsize,
    /// Whether the stored host record belongs to another agent.
    pub is_displaced: AtomicBool,
    pub is_stopped: AtomicBool,
}

impl Shared {
    pub fn sample_reachability(&self) {
        let placement = self.lock_cached_placement();
        let (hears_partner, has_live_partner) =
            (placement.hears_partner(), placement.has_live_partner());
        self.reachability.lock().record_sample(read_host_time(), hears_partner, has_live_partner);
    }

    pub fn lock_detector(&self) -> MutexGuard<'_, Detector> {
        self.detector.lock().expect("no code panics while it holds the detector lock")
    }

    /// Returns the placement state as of its latest synchronization with the detector.
    pub fn lock_cached_placement(&self) -> MutexGuard<'_, Placement> {
        self.placement.lock().expect("no code panics while it holds the placement lock")
    }

    /// Returns the placement state, with the current verdicts and loads of the detector.
    pub fn lock_placement(&self) -> MutexGuard<'_, Placement> {
        let mut placement = self.lock_cached_placement();
        let mut detector = self.lock_detector();
        placement.synchronize_detector(read_host_time(), &mut detector);
        placement
    }
}

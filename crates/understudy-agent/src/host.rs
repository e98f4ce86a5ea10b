//! The services that all parts of one agent share.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use understudy_arbiter::Arbiter;
use understudy_core::placement::SecondSpareLimit;
use understudy_core::replica::{HostPermits, ReplicaContext};
use understudy_matchmaking::MatchStore;
use understudy_network::link::LinkPool;
use understudy_network::udp::get_shard_index;
use understudy_protocol::files::ContentReference;
use understudy_protocol::ids::MatchId;
use understudy_protocol::records::HostIdentity;
use understudy_protocol::token::{ClusterKey, generate_random_bytes};
use understudy_supervisor::{ContentCache, Launcher, MatchProcess, SystemFiles};

use crate::claim_collector::ClaimCollector;
use crate::disk::{run_blocking, start_file_operation};
use crate::gateway_directory::GatewayDirectory;
use crate::load::LoadTracker;
use crate::mailbox::{Mailbox, SlotView, collect_from_replicas};
use crate::member_limit::MemberLimit;
use crate::membership::host_check::HostChecker;
use crate::membership::{FaultSource, Membership};
use crate::metrics::Metrics;
use crate::results::LocalResults;
use crate::spare_pool::SparePool;
use crate::transfer_state::acquisitions::ContentAcquisitions;
use crate::transfer_state::images::Images;
use crate::transfer_state::scheduler::TransferScheduler;
use crate::transfer_state::tree_copies::TreeCopies;

pub(crate) struct Host {
    pub identity: HostIdentity,
    pub cluster_key: ClusterKey,
    pub drain_timeout: Duration,
    pub failure_timeout: Duration,
    pub runtime: tokio::runtime::Handle,
    pub arbiter: Arbiter,
    pub store: MatchStore,
    pub claims: ClaimCollector,
    pub membership: Membership,
    pub member_limit: MemberLimit,
    pub metrics: Arc<Metrics>,
    pub links: LinkPool,
    pub gateways: Arc<GatewayDirectory>,
    pub launcher: Launcher,
    pub checker: HostChecker,
    pub content_cache: Arc<ContentCache>,
    pub system_files: Arc<SystemFiles>,
    pub images: Images,
    pub tree_copies: TreeCopies,
    pub content_acquisitions: ContentAcquisitions,
    pub results: Arc<LocalResults>,
    pub load: Arc<LoadTracker>,
    pub spares: SparePool,
    pub scheduler: TransferScheduler,
    pub permits: Mutex<HostPermits>,
    pub mailboxes: Arc<[Mailbox]>,
}

impl Host {
    /// Returns the mailbox of the shard to which the kernel steers the packets of `match_id`.
    pub fn get_mailbox(&self, match_id: MatchId) -> &Mailbox {
        &self.mailboxes[get_shard_index(match_id, self.mailboxes.len())]
    }

    /// Returns the number of members up to which a primary on this host adds copies.
    pub fn get_member_limit(&self) -> usize {
        self.member_limit.get_count()
    }

    pub fn is_draining(&self) -> bool {
        self.membership.is_draining(self.identity.agent)
    }

    /// Returns the content lists of all replicas and pooled processes.
    pub async fn list_hosted_contents(&self) -> Vec<Arc<Vec<ContentReference>>> {
        let get_contents = |slot: &SlotView<'_>| slot.replica.get_prerequisites().contents;
        let mut hosted = collect_from_replicas(&self.mailboxes, get_contents).await;
        hosted.extend(self.spares.list_contents().into_iter().map(|(_, contents)| contents));
        hosted
    }

    pub fn create_replica_context(&self) -> ReplicaContext<'_> {
        ReplicaContext {
            host: &self.identity,
            cluster_key: &self.cluster_key,
            failure_timeout: self.failure_timeout,
            random_seed: u64::from_le_bytes(generate_random_bytes()),
        }
    }

    /// Returns whether the disks of the results and of the content cache are within `limit` after a write of
    /// `added_bytes`. It waits for a hung disk.
    pub async fn has_disk_space(&self, limit: SecondSpareLimit, added_bytes: u64) -> bool {
        let paths =
            [self.results.store.get_root(), self.content_cache.get_directory()].map(Path::to_owned);
        let measurement = start_file_operation(Arc::default(), move |_| {
            anyhow::Ok(paths.iter().flat_map(rustix::fs::statvfs).all(|disk| {
                let [free_bytes, total_bytes] =
                    [disk.f_bavail, disk.f_blocks].map(|count| count.saturating_mul(disk.f_frsize));
                limit.allows_free_space(free_bytes.saturating_sub(added_bytes), total_bytes)
            }))
        });
        measurement.await.unwrap_or(false)
    }

    /// A failure makes the host unusable until its next successful check.
    pub async fn spawn_process(self: &Arc<Self>) -> anyhow::Result<MatchProcess> {
        let host = self.clone();
        run_blocking(move || host.launcher.spawn_process()).await.inspect_err(|error| {
            let reason = format!("cannot start a match process: {error:#}");
            self.membership.set_fault(FaultSource::Processes, Some(reason));
        })
    }
}

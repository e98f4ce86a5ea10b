//! Checks an incoming transfer against the replicas of its match on the target host.

use understudy_protocol::ids::Epoch;
use understudy_protocol::time::HostTime;

use super::{Replica, TransferKind};
use crate::transfer::{IncomingTransfer, Refusal};

impl IncomingTransfer {
    /// Returns whether a new process should replace that of `replica`, which is about to give it up. That
    /// one would accept no pages before the end of its step, and players wait.
    pub fn should_discard_process(&self, replica: &Replica) -> bool {
        self.kind == TransferKind::Foreground
            && self.replaced == Some(replica.get_id())
            && !self.keeps_process
            && replica.has_process()
            && replica.is_running_step()
    }
}

/// Checks `transfer` against the `replicas` of its match on this host. The one that it repairs gives up its
/// process, unless the transfer `keeps_process`, and any that it displaces begins to leave. The caller then
/// advances them, which puts their processes in the pool.
pub fn check_replicas<'a>(
    now: HostTime,
    transfer: &IncomingTransfer,
    is_draining: bool,
    replicas: impl Iterator<Item = &'a mut Replica>,
) -> Result<(), Refusal> {
    if is_draining && transfer.kind != TransferKind::Foreground {
        return Err(Refusal::Draining);
    }
    let mut replicas: Vec<_> = replicas.filter(|it| it.get_completion().is_none()).collect();
    // The replicas of a start know of their first record at different times.
    let epoch = transfer.epoch.max(Epoch(1));
    if let Some(epoch) = replicas.iter().map(|it| it.get_epoch()).find(|it| *it > epoch) {
        return Err(Refusal::StaleEpoch(epoch));
    }
    if replicas.iter().any(|replica| replica.is_transfer_obsolete(transfer)) {
        return Err(Refusal::Busy);
    }
    let Some(id) = transfer.replaced else {
        replicas.iter_mut().for_each(|replica| replica.request_retirement(now));
        return if replicas.is_empty() { Ok(()) } else { Err(Refusal::Retiring) };
    };
    let replica = replicas.into_iter().find(|it| it.get_id() == id).ok_or(Refusal::NoFollower)?;
    if !replica.is_following_epoch(epoch) {
        return Err(Refusal::NoFollower);
    }
    if !transfer.keeps_process {
        replica.node.discard_process();
    }
    replica.record_incoming_transfer(now, transfer);
    Ok(())
}

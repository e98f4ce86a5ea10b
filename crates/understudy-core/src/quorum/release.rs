//! Which digest entries are released, and which of them bind a successor.

use std::collections::VecDeque;

use understudy_protocol::ids::{Epoch, ReplicaId, Step};
use understudy_protocol::replication::Attestations;
use understudy_protocol::time::HostTime;

use super::log::{Log, LoggedDigest};

#[derive(Debug, Clone, Copy)]
pub(super) struct PendingDigest {
    pub digest: LoggedDigest,
    pub appended_at: HostTime,
    /// Since when it has waited only for the computation of its verifier.
    pub delivered_at: Option<HostTime>,
}

/// The digest entries of the local primary after the latest released one. The primary appends no record
/// while it holds too many bytes, and names each follower once for a step, which bounds them.
#[derive(Debug, Default)]
pub(super) struct PendingDigests(VecDeque<PendingDigest>);

impl PendingDigests {
    pub fn push_digest(&mut self, now: HostTime, digest: LoggedDigest) {
        self.0.push_back(PendingDigest { digest, appended_at: now, delivered_at: None });
    }

    /// Notes the entries that have reached their verifier and a commit quorum.
    pub fn record_deliveries(
        &mut self,
        now: HostTime,
        is_delivered: impl Fn(&LoggedDigest) -> bool,
    ) {
        for pending in self.0.iter_mut().filter(|it| it.delivered_at.is_none()) {
            pending.delivered_at = is_delivered(&pending.digest).then_some(now);
        }
    }

    pub fn get_oldest(&self) -> Option<&PendingDigest> {
        self.0.front()
    }

    /// Removes the entries up to the last one that is committed and confirmed, and returns that one.
    /// Digests are chained, so it covers the earlier ones.
    pub fn release_digests(
        &mut self,
        committed_offset: u64,
        is_confirmed: impl Fn(&LoggedDigest) -> bool,
    ) -> Option<LoggedDigest> {
        let index = self.0.iter().rposition(|PendingDigest { digest, .. }| {
            digest.position.offset <= committed_offset && is_confirmed(digest)
        })?;
        self.0.drain(..=index).next_back().map(|pending| pending.digest)
    }

    /// Returns when `verifier` was first named for `step` or a later one.
    pub fn find_first_request(&self, verifier: ReplicaId, step: Step) -> Option<HostTime> {
        (self.0.iter())
            .find(|it| it.digest.entry.verifier == verifier && it.digest.entry.step >= step)
            .map(|pending| pending.appended_at)
    }

    /// Returns the oldest entry whose step is covered neither by `released_step` of this epoch nor by a
    /// confirmed entry.
    pub fn find_unverified(
        &self,
        released_step: Option<Step>,
        is_confirmed: impl Fn(&LoggedDigest) -> bool,
    ) -> Option<&PendingDigest> {
        let confirmed = self.0.iter().rfind(|pending| is_confirmed(&pending.digest));
        let verified_step = confirmed.map(|pending| pending.digest.entry.step).max(released_step);
        self.0.iter().find(|pending| Some(pending.digest.entry.step) > verified_step)
    }
}

/// Returns the last digest entry that may have been released. `find_attestations` gives those of a
/// replica, if it can attest no further entry of the given epoch.
pub(super) fn find_binding_digest(
    log: &Log,
    find_attestations: impl Fn(ReplicaId, Epoch) -> Option<Attestations>,
) -> Option<LoggedDigest> {
    log.find_last_digest(|&LoggedDigest { position, entry }| {
        let is_denied_by = |replica| {
            find_attestations(replica, position.epoch).is_some_and(|it| it.is_denied(position))
        };
        !is_denied_by(entry.author) && !is_denied_by(entry.verifier)
    })
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::OutputDigest;
    use understudy_protocol::replication::{DigestEntry, Entry, EntryPosition};

    use super::*;

    const AUTHOR: ReplicaId = ReplicaId(9);

    /// Returns a log with one step and one digest entry for each of `verifiers`.
    fn create_log<const N: usize>(verifiers: [u64; N]) -> (Log, [LoggedDigest; N]) {
        let mut log = Log::new(Default::default());
        log.append_entry(&Entry::Start { epoch: Epoch(1), retraction_offset: None });
        let digests = verifiers.map(|verifier| {
            let step = log.append_entry(&Entry::Record(b"")).step;
            let (digest, verifier) = (OutputDigest::default(), ReplicaId(verifier));
            let entry = DigestEntry { step, digest, author: AUTHOR, verifier };
            LoggedDigest { position: log.append_entry(&Entry::Digest(entry)).position, entry }
        });
        (log, digests)
    }

    #[test]
    fn releases_only_an_entry_that_is_both_committed_and_confirmed() {
        let (log, digests) = create_log([1, 2, 1]);
        let mut pending = PendingDigests::default();
        digests.iter().for_each(|digest| pending.push_digest(HostTime(0), *digest));
        let is_confirmed = |digest: &LoggedDigest| digest.entry.verifier == ReplicaId(2);
        assert!(pending.find_unverified(Some(digests[2].entry.step), is_confirmed).is_none());
        assert_eq!(
            pending.find_unverified(None, is_confirmed).map(|it| it.digest),
            Some(digests[2])
        );
        assert_eq!(pending.release_digests(digests[1].position.offset - 1, is_confirmed), None);
        let end_offset = log.get_received_offset();
        assert_eq!(pending.release_digests(end_offset, is_confirmed), Some(digests[1]));
        assert_eq!(pending.get_oldest().map(|it| it.digest), Some(digests[2]));
    }

    #[test]
    fn only_its_author_or_its_verifier_voids_an_entry() {
        let (log, digests) = create_log([1, 2, 1]);
        let mut attestations = Attestations::default();
        attestations.record_position(digests[0].position);
        attestations.record_position(EntryPosition { epoch: Epoch(2), offset: 1_000 });
        for (witness, expected_index) in
            [(ReplicaId(3), 2), (ReplicaId(2), 2), (ReplicaId(1), 1), (AUTHOR, 0)]
        {
            let binding =
                find_binding_digest(&log, |it, _| (it == witness).then_some(attestations));
            assert_eq!(binding, Some(digests[expected_index]), "witness {witness}");
        }
    }

    #[test]
    fn a_replica_denies_nothing_in_an_epoch_that_it_has_forgotten() {
        let mut attestations = Attestations::default();
        let create_position = |epoch, offset| EntryPosition { epoch: Epoch(epoch), offset };
        [1, 3, 5, 7]
            .into_iter()
            .for_each(|epoch| attestations.record_position(create_position(epoch, 10)));
        let denied_epochs =
            (1..9).filter(|epoch| attestations.is_denied(create_position(*epoch, 10)));
        assert_eq!(Vec::from_iter(denied_epochs), [4, 6, 8]);
    }

    #[test]
    fn a_retraction_outlives_its_witness() {
        let (mut log, digests) = create_log([1, 2, 1]);
        log.append_entry(&Entry::Retraction { offset: digests[0].position.offset });
        assert_eq!(find_binding_digest(&log, |_, _| None), Some(digests[0]));
        log.append_entry(&Entry::Retraction { offset: 0 });
        assert_eq!(find_binding_digest(&log, |_, _| None), None);
    }
}

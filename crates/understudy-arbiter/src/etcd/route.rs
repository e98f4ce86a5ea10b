//! What a client knows of the members, and its choice among them.

pub(super) struct Route {
    /// The member indexes in random order, which spreads a fleet over the followers.
    preference: Vec<usize>,
    /// The member to which requests go first: the leader, unless another one has had to answer for it.
    pub index: usize,
    /// The latest term that had a leader or is presumed to have one, or 0.
    term: u64,
    /// The latest term in a response.
    confirmed_term: u64,
    /// The latest term and index of a member that reported to be the leader.
    leader: Option<(u64, usize)>,
    /// The members that have not answered since they failed, the least recently failed first.
    failed_indexes: Vec<usize>,
}

impl Route {
    pub(super) fn new(preference: Vec<usize>) -> Self {
        Self {
            index: preference[0],
            preference,
            term: 0,
            confirmed_term: 0,
            leader: None,
            failed_indexes: Vec::new(),
        }
    }

    pub(super) fn forget_terms(&mut self) {
        (self.term, self.confirmed_term, self.leader) = (0, 0, None);
    }

    pub(super) fn get_term(&self) -> u64 {
        self.term
    }

    /// Returns whether `index` is known to lead the latest term.
    pub(super) fn is_leader(&self, index: usize) -> bool {
        self.leader == Some((self.term, index))
    }

    /// Returns whether another member than `index` is known to lead the latest term.
    pub(super) fn is_follower(&self, index: usize) -> bool {
        self.leader.is_some_and(|(term, leader_index)| term == self.term && leader_index != index)
    }

    /// Returns the member to ask if `index` does not answer.
    pub(super) fn select_alternative(&self, index: usize) -> usize {
        self.rank_alternatives(index)[0]
    }

    /// Returns all members to ask if `index` does not answer, the best first. The loss of the leader is
    /// a possible cause, so it follows the others. The result has `index` only in a cluster of one.
    pub(super) fn rank_alternatives(&self, index: usize) -> Vec<usize> {
        let get_rank = |&other_index: &usize| {
            let failure_rank = self.failed_indexes.iter().position(|&it| it == other_index);
            (failure_rank, self.leader.is_some_and(|(_, leader_index)| leader_index == other_index))
        };
        let mut indexes = self.preference.clone();
        indexes.retain(|&it| it != index || self.preference.len() == 1);
        indexes.sort_by_key(get_rank);
        indexes
    }

    /// Returns a member that has not failed, and if possible one that is not the leader.
    pub(super) fn select_follower(&self) -> usize {
        let other_index = self.select_alternative(self.index);
        let is_unsuitable =
            self.failed_indexes.contains(&other_index) || self.is_leader(other_index);
        if is_unsuitable { self.index } else { other_index }
    }

    pub(super) fn record_response(&mut self, index: usize) {
        self.failed_indexes.retain(|&failed_index| failed_index != index);
    }

    pub(super) fn record_failure(&mut self, index: usize) {
        self.record_response(index);
        self.failed_indexes.push(index);
    }

    /// A deposed leader may still report its old `term`, which is ignored. A report refutes a presumed
    /// later term: a follower that regains the same leader also fails its reads with "leader changed".
    pub(super) fn record_leader(&mut self, term: u64, index: usize) {
        self.leader = self.leader.max(Some((term, index)));
        if term >= self.confirmed_term {
            self.index = index;
            self.term = self.term.min(term);
        }
    }

    /// Returns whether `term` shows an election that this client did not know of.
    pub(super) fn record_term(&mut self, term: u64) -> bool {
        self.confirmed_term = self.confirmed_term.max(term);
        self.presume_term(term)
    }

    /// Like [`Self::record_term`] for a `term` that etcd may not have reached.
    pub(super) fn presume_term(&mut self, term: u64) -> bool {
        let is_election = self.term != 0 && term > self.term;
        self.term = self.term.max(term);
        is_election
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefers_followers_then_the_leader_then_the_least_recently_failed_member() {
        let mut route = Route::new(vec![2, 0, 1]);
        route.record_leader(5, 0);
        route.record_leader(4, 1);
        assert_eq!(route.select_alternative(2), 1);
        route.record_failure(1);
        assert_eq!(route.select_alternative(2), 0);
        route.record_failure(0);
        assert_eq!(route.select_alternative(2), 1);
        route.record_response(0);
        assert_eq!(route.select_alternative(2), 0);
        assert_eq!(Route::new(vec![0]).select_alternative(0), 0);
    }

    #[test]
    fn follows_the_leader_of_the_latest_term_and_scans_elsewhere() {
        let mut route = Route::new(vec![0, 1, 2]);
        route.record_leader(5, 2);
        route.record_term(5);
        route.record_leader(4, 1);
        assert_eq!((route.index, route.select_follower()), (2, 0));
        route.record_failure(0);
        assert_eq!(route.select_follower(), 1);
        route.record_failure(1);
        assert_eq!(route.select_follower(), 2);
    }

    #[test]
    fn returns_to_the_leader_after_a_presumed_election_that_did_not_happen() {
        let mut route = Route::new(vec![0, 1, 2]);
        route.record_term(5);
        assert!(route.presume_term(6));
        route.record_leader(5, 2);
        assert!(route.index == 2 && route.is_leader(2));
        assert!(route.record_term(6));
    }

    #[test]
    fn reports_each_election_once() {
        let mut route = Route::new(vec![0, 1, 2]);
        route.record_leader(5, 0);
        assert!(!route.record_term(5));
        assert!(route.is_follower(1) && !route.is_follower(0));
        assert_eq!([6, 6, 5].map(|term| route.record_term(term)), [true, false, false]);
        assert!(!route.is_follower(1));
    }
}

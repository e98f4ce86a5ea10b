//! Decides between the results of independent executions of one step. Time is no input.

/// The result of one replica. `T` is a digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Ballot<T> {
    /// The result may still arrive.
    Pending,
    /// The vote does not wait for the replica.
    Absent,
    /// The step has ended with this digest.
    Finished(T),
    /// The program has crashed with this digest.
    Crashed(T),
    /// A thread was preempted, so the digest equals no other.
    Preempted,
}

impl<T: Copy> Ballot<T> {
    fn get_digest(self) -> Option<T> {
        match self {
            Self::Finished(digest) | Self::Crashed(digest) => Some(digest),
            _ => None,
        }
    }

    pub fn has_result(self) -> bool {
        !matches!(self, Self::Pending | Self::Absent)
    }
}

/// The index of the winning ballot, and why it wins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum VoteResult {
    /// Another ballot has the same digest.
    Majority(usize),
    /// Another replica was preempted too.
    Preemption(usize),
    /// No other replica has a result.
    Unopposed(usize),
    /// The results differ, and nothing shows which is correct.
    Undecided(usize),
}

impl VoteResult {
    pub fn get_winner_index(self) -> usize {
        let (Self::Majority(index)
        | Self::Preemption(index)
        | Self::Unopposed(index)
        | Self::Undecided(index)) = self;
        index
    }
}

/// Returns the result, unless a pending ballot could change it. An earlier ballot wins a tie, so the
/// primary is first.
pub(super) fn decide_vote<T: Copy + Eq>(ballots: &[Ballot<T>]) -> Option<VoteResult> {
    let count_ballots =
        |predicate: &dyn Fn(Ballot<T>) -> bool| ballots.iter().filter(|it| predicate(**it)).count();
    let find_ballot =
        |predicate: &dyn Fn(Ballot<T>) -> bool| ballots.iter().position(|it| predicate(*it));
    let has_equal = |ballot: Ballot<T>| {
        let digest = ballot.get_digest();
        digest.is_some() && count_ballots(&|other| other.get_digest() == digest) >= 2
    };
    if let Some(index) = find_ballot(&has_equal) {
        return Some(VoteResult::Majority(index));
    }
    let pending_count = count_ballots(&|it| it == Ballot::Pending);
    let digest_count = count_ballots(&|it| it.get_digest().is_some());
    let can_form_majority = pending_count > 0 && pending_count + digest_count >= 2;
    if count_ballots(&|it| it == Ballot::Preempted) >= 2
        && !can_form_majority
        && ballots[0] != Ballot::Pending
    {
        return find_ballot(&|it| it == Ballot::Preempted).map(VoteResult::Preemption);
    }
    if pending_count > 0 {
        return None;
    }
    let index = find_ballot(&|it| matches!(it, Ballot::Finished(_) | Ballot::Preempted))
        .or_else(|| find_ballot(&Ballot::has_result))?;
    Some(match count_ballots(&Ballot::has_result) {
        1 => VoteResult::Unopposed(index),
        _ => VoteResult::Undecided(index),
    })
}

/// Returns whether a preemption explains the dispute, so that no pending ballot is worth a long wait. Either two
/// preemptions show that the step causes them, or too few ballots are left to outvote the first.
pub(super) fn is_plain_preemption<T: Copy + Eq>(ballots: &[Ballot<T>]) -> bool {
    let count_ballots = |ballot| ballots.iter().filter(|it| **it == ballot).count();
    count_ballots(Ballot::Preempted) >= 2
        || (ballots[0] == Ballot::Preempted
            && count_ballots(Ballot::Pending) <= 1
            && ballots.iter().all(|it| it.get_digest().is_none()))
}

#[cfg(test)]
mod tests {
    use super::Ballot::*;
    use super::*;

    /// Returns all sequences of `length` items of `choices`.
    fn list_sequences(
        choices: &[Ballot<u8>],
        length: u32,
    ) -> impl Iterator<Item = Vec<Ballot<u8>>> {
        let base = choices.len();
        (0..base.pow(length))
            .map(move |code| (0..length).map(|it| choices[code / base.pow(it) % base]).collect())
    }

    #[test]
    fn two_intact_replicas_win_in_every_order_of_arrival() {
        let choices = [Finished(0), Finished(1), Finished(2), Crashed(3), Preempted, Absent];
        for ballots in (3..=4).flat_map(|length| list_sequences(&choices, length)) {
            let count = |ballot| ballots.iter().filter(|it| **it == ballot).count();
            if count(Finished(0)) < 2 || choices[1..4].iter().any(|it| count(*it) > 1) {
                continue;
            }
            for arrived_mask in 0..1 << ballots.len() {
                let arrived: Vec<_> = (ballots.iter().enumerate())
                    .map(|(index, it)| if arrived_mask & 1 << index != 0 { *it } else { Pending })
                    .collect();
                match decide_vote(&arrived) {
                    Some(VoteResult::Majority(index)) => assert_eq!(ballots[index], Finished(0)),
                    result => assert!(result.is_none() && arrived != ballots, "{arrived:?}"),
                }
            }
        }
    }

    #[test]
    fn a_single_preemption_is_plain_only_if_no_majority_could_outvote_it() {
        for (ballots, expected) in [
            (&[Preempted, Pending][..], true),
            (&[Preempted, Preempted, Pending, Pending], true),
            (&[Preempted, Pending, Pending], false),
            (&[Preempted, Finished(1), Preempted, Pending], true),
            (&[Preempted, Finished(1), Pending], false),
            (&[Finished(1), Pending], false),
        ] {
            assert_eq!(is_plain_preemption(ballots), expected, "{ballots:?}");
        }
    }

    #[test]
    fn decides_without_a_majority() {
        use VoteResult::*;
        for (ballots, expected) in [
            (&[Finished(1), Finished(2)][..], Some(Undecided(0))),
            (&[Crashed(1), Absent, Finished(2)], Some(Undecided(2))),
            (&[Crashed(1), Crashed(2)], Some(Undecided(0))),
            (&[Crashed(1), Finished(2), Crashed(1)], Some(Majority(0))),
            (&[Finished(1), Preempted, Preempted], Some(Preemption(1))),
            (&[Preempted, Preempted, Pending], Some(Preemption(0))),
            (&[Preempted, Preempted, Pending, Finished(1)], None),
            (&[Pending, Preempted, Preempted], None),
            (&[Preempted, Pending], None),
            (&[Absent, Finished(1)], Some(Unopposed(1))),
            (&[Absent, Absent], None),
        ] {
            assert_eq!(decide_vote(ballots), expected, "{ballots:?}");
        }
    }
}

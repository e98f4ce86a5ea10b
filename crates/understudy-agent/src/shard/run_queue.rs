//! The order in which the slots of a shard advance. A takeover is a chain of about ten advances on three
//! hosts, so each of them precedes the work of other matches. See journal/takeovers-first.md.

use std::collections::VecDeque;

/// Whether a slot is in the queue of those that advance.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scheduling {
    #[default]
    None,
    /// It has only received log traffic, which may need no advance.
    Tentative,
    Required,
    /// It takes part in a takeover, and precedes all others.
    Urgent,
}

/// The indexes of the scheduled slots. Each is in it once, so the replica capacity of the host bounds it.
#[derive(Default)]
pub(super) struct RunQueue {
    urgent_indexes: VecDeque<usize>,
    other_indexes: VecDeque<usize>,
}

impl RunQueue {
    /// Raises the `current` scheduling of the slot at `index` to `requested`.
    pub fn raise_scheduling(
        &mut self,
        index: usize,
        current: &mut Scheduling,
        requested: Scheduling,
    ) {
        match (*current, requested) {
            _ if requested <= *current => return,
            (Scheduling::None, Scheduling::Urgent) => self.urgent_indexes.push_back(index),
            (_, Scheduling::Urgent) => {
                self.other_indexes.retain(|other| *other != index);
                self.urgent_indexes.push_back(index);
            }
            (Scheduling::None, _) => self.other_indexes.push_back(index),
            _ => {}
        }
        *current = requested;
    }

    pub fn peek_index(&self) -> Option<usize> {
        self.urgent_indexes.front().or(self.other_indexes.front()).copied()
    }

    pub fn pop_index(&mut self) -> Option<usize> {
        self.urgent_indexes.pop_front().or_else(|| self.other_indexes.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::Scheduling::{Required, Tentative, Urgent};
    use super::*;

    #[test]
    fn urgent_slots_precede_the_others_and_each_slot_advances_once() {
        let (mut queue, mut schedulings) = (RunQueue::default(), [Scheduling::None; 5]);
        let requests = [
            (0, Tentative),
            (1, Required),
            (2, Required),
            (3, Urgent),
            (0, Required),
            (2, Urgent),
            (3, Tentative),
            (2, Urgent),
            (4, Tentative),
        ];
        for (index, requested) in requests {
            queue.raise_scheduling(index, &mut schedulings[index], requested);
        }
        assert_eq!(schedulings, [Required, Required, Urgent, Urgent, Tentative]);
        assert_eq!(queue.peek_index(), Some(3));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop_index())), [3, 2, 0, 1, 4]);
    }
}

//! The deadline of each slot. Nearly every advance changes one, so they are kept unsorted in an array, where a
//! change touches two cache lines.

use understudy_protocol::time::HostTime;

const BLOCK_LENGTH: usize = 16;

const NO_DEADLINE: HostTime = HostTime(u64::MAX);

#[derive(Default)]
pub(super) struct Deadlines {
    /// By the index of the slot.
    blocks: Vec<[HostTime; BLOCK_LENGTH]>,
    /// The earliest deadline of each block.
    block_minimums: Vec<HostTime>,
}

impl Deadlines {
    pub fn set_deadline(&mut self, index: usize, deadline: Option<HostTime>) {
        let block_index = index / BLOCK_LENGTH;
        if block_index >= self.blocks.len() {
            self.blocks.resize(block_index + 1, [NO_DEADLINE; BLOCK_LENGTH]);
            self.block_minimums.resize(block_index + 1, NO_DEADLINE);
        }
        let block = &mut self.blocks[block_index];
        block[index % BLOCK_LENGTH] = deadline.unwrap_or(NO_DEADLINE);
        self.block_minimums[block_index] = block.iter().copied().fold(NO_DEADLINE, HostTime::min);
    }

    pub fn find_earliest(&self) -> Option<HostTime> {
        self.block_minimums.iter().copied().min().filter(|deadline| *deadline != NO_DEADLINE)
    }

    /// Replaces the content of `due` with the deadlines up to `now` and their indexes, earliest first.
    pub fn list_due(&self, now: HostTime, due: &mut Vec<(HostTime, usize)>) {
        due.clear();
        let minimums = self.block_minimums.iter().enumerate();
        for (block_index, _) in minimums.filter(|(_, minimum)| **minimum <= now) {
            let deadlines = self.blocks[block_index].into_iter().zip(block_index * BLOCK_LENGTH..);
            due.extend(deadlines.filter(|(deadline, _)| *deadline <= now));
        }
        due.sort_unstable();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn behaves_like_a_sorted_set() {
        let mut random = fastrand::Rng::with_seed(1);
        let (mut deadlines, mut expected, mut due) =
            (Deadlines::default(), BTreeMap::new(), Vec::new());
        for round in 0..5_000 {
            let index = random.usize(..70);
            let deadline = (random.usize(..500) < round % 500).then(|| HostTime(random.u64(..100)));
            deadlines.set_deadline(index, deadline);
            expected.insert(index, deadline);
            let mut sorted: Vec<_> =
                expected.iter().filter_map(|(index, time)| Some(((*time)?, *index))).collect();
            sorted.sort_unstable();
            assert_eq!(deadlines.find_earliest(), sorted.first().map(|(time, _)| *time));
            let now = HostTime(random.u64(..100));
            deadlines.list_due(now, &mut due);
            sorted.retain(|(time, _)| *time <= now);
            assert_eq!(due, sorted);
        }
    }
}

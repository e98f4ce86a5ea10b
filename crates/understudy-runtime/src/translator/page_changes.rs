//! Decides which writable pages of code change too often to be write-protected.
//!
//! A change of a protected page costs a fault and a new translation, about 20 µs. The blocks of a **checked** page
//! compare their bytes instead, which costs a little on each entry.

use std::collections::BTreeMap;

/// The length of a period, in ticks of the CPU timer.
const PERIOD_TICK_COUNT: u64 = 64;
/// A page that changes this often in one period is checked.
const MAX_PAGE_CHANGE_COUNT: u32 = 64;
/// Beyond this many changes of all pages, which take about 4% of a period, the second change of a page suffices.
const MAX_PERIOD_CHANGE_COUNT: u32 = 512;
/// A page is checked for twice as many periods each time, up to this many times.
const MAX_BACKOFF_COUNT: u32 = 6;

#[derive(Default)]
struct PageHistory {
    change_count: u32,
    /// The periods for which the page stays checked.
    checked_period_count: u32,
    backoff_count: u32,
}

#[derive(Default)]
pub struct PageChanges {
    /// The pages that are checked, or have changed or been checked in this or the previous period.
    pages: BTreeMap<u64, PageHistory>,
    period_end_tick: u64,
    period_change_count: u32,
}

impl PageChanges {
    pub fn is_checked(&self, page: u64) -> bool {
        self.pages.get(&page).is_some_and(|history| history.checked_period_count > 0)
    }

    pub fn record_change(&mut self, page: u64) {
        self.period_change_count = self.period_change_count.saturating_add(1);
        let is_overloaded = self.period_change_count > MAX_PERIOD_CHANGE_COUNT;
        let history = self.pages.entry(page).or_default();
        history.change_count = history.change_count.saturating_add(1);
        if history.checked_period_count == 0
            && history.change_count >= if is_overloaded { 2 } else { MAX_PAGE_CHANGE_COUNT }
        {
            history.checked_period_count = 1 << history.backoff_count;
            history.backoff_count = (history.backoff_count + 1).min(MAX_BACKOFF_COUNT);
        }
    }

    /// Ends the period if it is over at `tick`, and calls `remove_page` for each page that is no longer checked.
    pub fn advance_period(&mut self, tick: u64, mut remove_page: impl FnMut(u64)) {
        if tick < self.period_end_tick {
            return;
        }
        self.period_end_tick = tick + PERIOD_TICK_COUNT;
        let was_overloaded =
            std::mem::take(&mut self.period_change_count) > MAX_PERIOD_CHANGE_COUNT;
        self.pages.retain(|&page, history| {
            let is_active = history.change_count > 0 || history.checked_period_count > 0;
            // One round through all pages may take longer than a period.
            history.change_count = if was_overloaded { history.change_count.min(1) } else { 0 };
            if history.checked_period_count == 1 {
                remove_page(page);
            }
            history.checked_period_count = history.checked_period_count.saturating_sub(1);
            is_active
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the share of the time for changes, while a program writes `page_count` pages in turn.
    fn compute_overhead(page_count: u64) -> f64 {
        const TOTAL_MICROSECONDS: u64 = 20_000_000;
        const CHANGE_MICROSECONDS: u64 = 20;
        let (mut changes, mut time, mut change_count) = (PageChanges::default(), 0, 0);
        for page in (0..page_count).cycle() {
            if time >= TOTAL_MICROSECONDS {
                break;
            }
            changes.advance_period(time / 4_000, drop);
            time += 10;
            if !changes.is_checked(page) {
                changes.record_change(page);
                (time, change_count) = (time + CHANGE_MICROSECONDS, change_count + 1);
            }
        }
        (change_count * CHANGE_MICROSECONDS) as f64 / TOTAL_MICROSECONDS as f64
    }

    #[test]
    fn changes_take_a_small_share_of_the_time_for_any_number_of_pages() {
        for page_count in [1, 50, 200, 2_000, 10_000] {
            let overhead = compute_overhead(page_count);
            assert!(overhead < 0.15, "{page_count} pages: {overhead}");
        }
    }

    #[test]
    fn a_page_that_stops_changing_is_protected_again_and_forgotten() {
        let (mut changes, mut removed_pages) = (PageChanges::default(), Vec::new());
        (0..MAX_PAGE_CHANGE_COUNT).for_each(|_| changes.record_change(7));
        assert!(changes.is_checked(7));
        for period in 0..2 {
            changes.advance_period(period * PERIOD_TICK_COUNT, |page| removed_pages.push(page));
        }
        assert_eq!((removed_pages, changes.pages.len()), (vec![7], 0));
    }
}

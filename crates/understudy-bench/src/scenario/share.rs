//! The division of a load among processes.

use std::str::FromStr;
use std::time::Duration;

use understudy_protocol::time::WallTime;

/// One of several equal parts of the matches, written `INDEX/COUNT`.
#[derive(Debug, Clone, Copy)]
pub(super) struct Share {
    pub index: usize,
    pub count: usize,
}

impl Share {
    /// Returns the items that belong to this share.
    pub fn select_items<T>(self, items: impl IntoIterator<Item = T>) -> impl Iterator<Item = T> {
        items.into_iter().skip(self.index).step_by(self.count)
    }

    /// Returns the times of this share, if all shares together have `rate` per second from `origin` on.
    pub fn schedule_times(self, origin: WallTime, rate: f64) -> impl Iterator<Item = WallTime> {
        self.select_items(0u32..)
            .map(move |index| origin + Duration::from_secs_f64(f64::from(index) / rate))
    }
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_share = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share =
            text.split_once('/').and_then(parse_share).filter(|share| share.index < share.count);
        share.ok_or("expected INDEX/COUNT, with INDEX from 0 to COUNT - 1")
    }
}

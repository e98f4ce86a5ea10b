//! The choice of a cell for a new match.
//!
//! An agent knows the loads of other cells only from a scan of the liveness records, which may be
//! minutes old, and many agents act on the same loads. So each corrects only its own share of an
//! imbalance, which it estimates from its requests and the new primaries in its cell.

use std::collections::BTreeMap;
use std::time::Duration;

use understudy_protocol::time::HostTime;

use super::host::Host;

/// An agent keeps new matches in its cell while its requests are at most this factor times the new
/// primaries per host of the cell, plus this count. Beyond that, the requests are too uneven among
/// the agents to load the cells evenly.
const MAX_REQUEST_FACTOR: f64 = 2.0;
const REQUEST_BURST_COUNT: f64 = 3.0;

/// A scan shows uneven requests if a cell differs from the mean by this fraction, and by a primary
/// per host. That matters while the recent new primaries of a cell exceed `HIGH_TURNOVER` of its
/// load, since the imbalance then grows faster than the scans correct it.
const MAX_CELL_IMBALANCE: f64 = 0.07;
const HIGH_TURNOVER: f64 = 0.2;

/// A scan sooner than this after the previous one does not show the corrections made since.
const MIN_PERIOD: Duration = Duration::from_secs(5);

/// The hash of the compatibility class, and the index of the cell within that class.
pub(super) type CellKey = (u64, Option<usize>);

/// The totals of the available hosts of a cell.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct CellLoad {
    host_count: f64,
    capacity: f64,
    /// The primaries at the start of the period.
    primary_count: f64,
}

impl CellLoad {
    pub(super) fn add_host(&mut self, host: &Host) {
        self.host_count += 1.0;
        self.capacity += host.get_capacity();
        self.primary_count += f64::from(host.scanned_primary_count);
    }
}

/// The state of one agent in the period between two scans.
#[derive(Debug, Default)]
pub(super) struct CellChooser {
    period_started_at: Option<HostTime>,
    /// The new primaries in the local cell, and the requests to this agent. Each period halves both.
    arrival_count: f64,
    request_count: f64,
    /// Whether a scan has shown uneven requests since the turnover became high.
    is_fleet_uneven: bool,
    /// The matches sent to each cell in this period, and those sent away to relieve the local cell.
    /// Each count starts at a random fraction, so that the agents round their shares differently.
    sent_counts: BTreeMap<CellKey, f64>,
    export_count: Option<f64>,
}

impl CellChooser {
    /// Returns whether a scan at `now` starts a new period.
    pub(super) fn start_period(&mut self, now: HostTime) -> bool {
        let is_due = self.period_started_at.is_none_or(|started_at| now - started_at >= MIN_PERIOD);
        if is_due {
            *self = Self {
                period_started_at: Some(now),
                arrival_count: self.arrival_count / 2.0,
                request_count: self.request_count / 2.0,
                is_fleet_uneven: self.is_fleet_uneven,
                ..Self::default()
            };
        }
        is_due
    }

    pub(super) fn record_arrivals(&mut self, primary_count: u32) {
        self.arrival_count += f64::from(primary_count);
    }

    /// Chooses one of `cells`, which need not contain `local_key`.
    pub(super) fn choose_cell(
        &mut self,
        random: &mut fastrand::Rng,
        cells: &BTreeMap<CellKey, CellLoad>,
        local_key: CellKey,
    ) -> Option<CellKey> {
        self.request_count += 1.0;
        for &key in cells.keys() {
            self.sent_counts.entry(key).or_insert_with(|| random.f64());
        }
        let local_cell = cells.get(&local_key);
        let has_high_turnover =
            local_cell.is_some_and(|cell| self.arrival_count > HIGH_TURNOVER * cell.primary_count);
        self.is_fleet_uneven =
            has_high_turnover && (self.is_fleet_uneven || has_unbalanced_cell(cells));
        let key = match local_cell {
            Some(cell) if !self.is_fleet_uneven && self.has_even_share(cell) => {
                self.choose_export_cell(random, cells, cell).unwrap_or(local_key)
            }
            _ => self.choose_next_cell(cells, local_cell.or(cells.values().next())?)?,
        };
        *self.sent_counts.get_mut(&key)? += 1.0;
        Some(key)
    }

    fn has_even_share(&self, local_cell: &CellLoad) -> bool {
        let mean_count = self.arrival_count / local_cell.host_count;
        self.request_count <= MAX_REQUEST_FACTOR * mean_count + REQUEST_BURST_COUNT
    }

    /// Returns the new primaries in `local_cell` per request to this agent. Without evidence, every
    /// agent is presumed to have the same number of requests.
    fn estimate_arrivals_per_request(&self, local_cell: &CellLoad) -> f64 {
        (self.arrival_count + local_cell.host_count) / self.request_count
    }

    /// Draws a cell below the mean in proportion to its deficit, until this agent has sent away its
    /// share of the excess of `local_cell`.
    fn choose_export_cell(
        &mut self,
        random: &mut fastrand::Rng,
        cells: &BTreeMap<CellKey, CellLoad>,
        local_cell: &CellLoad,
    ) -> Option<CellKey> {
        let mean_utilization = compute_mean_utilization(cells);
        let get_excess = |cell: &CellLoad| cell.primary_count - mean_utilization * cell.capacity;
        let share = get_excess(local_cell) / self.estimate_arrivals_per_request(local_cell);
        let export_count = self.export_count.get_or_insert_with(|| random.f64());
        if *export_count >= share {
            return None;
        }
        *export_count += 1.0;
        let list_deficits = || cells.iter().map(|(&key, cell)| (key, -get_excess(cell).min(0.0)));
        let mut point = random.f64() * list_deficits().map(|(_, deficit)| deficit).sum::<f64>();
        list_deficits().find_map(|(key, deficit)| {
            point -= deficit;
            (point < 0.0).then_some(key)
        })
    }

    /// Returns the cell that is least utilized if all agents have chosen as this one has. Among
    /// equally utilized cells that is a round robin, weighted by capacity.
    fn choose_next_cell(
        &self,
        cells: &BTreeMap<CellKey, CellLoad>,
        local_cell: &CellLoad,
    ) -> Option<CellKey> {
        let fleet_ratio =
            cells.values().map(|cell| cell.capacity).sum::<f64>() / local_cell.capacity;
        let starts_per_request =
            (self.estimate_arrivals_per_request(local_cell) * fleet_ratio).max(1.0);
        let utilizations = cells.iter().map(|(&key, cell)| {
            let start_count = self.sent_counts[&key] * starts_per_request;
            (key, (cell.primary_count + start_count) / cell.capacity)
        });
        utilizations.min_by(|left, right| left.1.total_cmp(&right.1)).map(|(key, _)| key)
    }
}

fn compute_mean_utilization(cells: &BTreeMap<CellKey, CellLoad>) -> f64 {
    cells.values().map(|cell| cell.primary_count).sum::<f64>()
        / cells.values().map(|cell| cell.capacity).sum::<f64>()
}

fn has_unbalanced_cell(cells: &BTreeMap<CellKey, CellLoad>) -> bool {
    let mean_utilization = compute_mean_utilization(cells);
    cells.values().any(|cell| {
        let mean_count = mean_utilization * cell.capacity;
        (cell.primary_count - mean_count).abs()
            > (MAX_CELL_IMBALANCE * mean_count).max(cell.host_count)
    })
}

//! The routes that removed replicas knew. One member of each epoch stays for the next, so without the arbiter
//! a client can follow its match from host to host.

use std::collections::VecDeque;

use foldhash::HashMap;
use understudy_protocol::ids::MatchId;
use understudy_protocol::player::Route;

/// The match that was added first is forgotten beyond this count. Each takes about 130 bytes.
const MAX_ROUTE_COUNT: usize = 1024;

#[derive(Default)]
pub(super) struct FormerRoutes {
    routes: HashMap<MatchId, Route>,
    /// The keys of `routes`, oldest first.
    match_ids: VecDeque<MatchId>,
}

impl FormerRoutes {
    /// Stores `route`, unless one of a later epoch is known.
    pub fn add_route(&mut self, match_id: MatchId, route: Route) {
        if let Some(known) = self.routes.get_mut(&match_id) {
            *known = std::cmp::max_by_key(route, *known, |route| route.epoch);
            return;
        }
        if self.match_ids.len() == MAX_ROUTE_COUNT
            && let Some(oldest_id) = self.match_ids.pop_front()
        {
            self.routes.remove(&oldest_id);
        }
        self.match_ids.push_back(match_id);
        self.routes.insert(match_id, route);
    }

    pub fn get_route(&self, match_id: MatchId) -> Option<Route> {
        self.routes.get(&match_id).copied()
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::ids::Epoch;

    use super::*;

    #[test]
    fn keeps_the_latest_epoch_of_the_latest_matches() {
        let address = ([192, 0, 2, 1], 1).into();
        let mut routes = FormerRoutes::default();
        for id in 0..=MAX_ROUTE_COUNT as u64 {
            for epoch in [1, 3, 2].map(Epoch) {
                let route = Route { epoch, primary: address, backup: address, spare: None };
                routes.add_route(MatchId(id), route);
            }
        }
        let epochs = [0, 1].map(|id| routes.get_route(MatchId(id)).map(|route| route.epoch));
        assert_eq!(epochs, [None, Some(Epoch(3))]);
    }
}

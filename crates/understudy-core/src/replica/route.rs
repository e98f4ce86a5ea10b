//! The three addresses that players learn. A client keeps a path through its NAT only to those, so they
//! name the followers that would claim first: the backup, and then the first other one in the record.

use std::time::Duration;

use understudy_protocol::records::Member;

use super::advance_context::AdvanceContext;
use super::environment::Environment;
use super::{Replica, Role};
use crate::detector::PeerHealth;
use crate::quorum::Completion;
use crate::session::Route;

/// The least age of a route before its two followers change places. Each change is announced to all players.
const MIN_SWAP_INTERVAL: Duration = Duration::from_secs(1);

impl Replica {
    /// Returns the route with the first two of `followers`.
    fn create_route<'a>(&self, followers: impl Iterator<Item = &'a Member>) -> Option<Route> {
        let mut addresses = followers.map(|member| member.host.player_address);
        let configuration = self.get_configuration();
        Some(Route {
            epoch: configuration.epoch,
            primary: configuration.get_primary().host.player_address,
            backup: addresses.next()?,
            spare: addresses.next(),
        })
    }

    /// Returns the members as this replica knows them, for clients that cannot locate them through the arbiter.
    pub fn find_known_route(&self) -> Option<Route> {
        if self.is_starting() || self.node.get_completion() == Some(Completion::MatchOver) {
            return None;
        }
        (self.sessions.get_route())
            .filter(|route| Some(route.epoch) == self.active_epoch)
            .or_else(|| self.create_route(self.list_members()[1..].iter()))
    }

    /// Tells the players who have missed a takeover by another replica where that is.
    pub(super) fn redirect_players(&mut self, environment: &mut impl Environment) {
        if self.get_role() == Role::Primary {
            return;
        }
        if self.sessions.get_route().is_none_or(|it| it.epoch != self.get_configuration().epoch)
            && let Some(route) = self.find_known_route()
        {
            self.sessions.set_route(route);
        }
        self.sessions.transmit_redirects(environment);
    }

    /// Sets the route that this primary announces.
    pub(super) fn update_route<E: Environment>(&mut self, context: &AdvanceContext<'_, E>) {
        let (backup, followers) = (self.get_backup(), &self.list_members()[1..]);
        let others = followers.iter().filter(|it| Some(it.replica) != backup.map(|it| it.replica));
        let is_alive =
            |it: &&Member| context.environment.get_health(it.host.agent) != PeerHealth::Failed;
        let ranking = (backup.into_iter())
            .chain(others.clone().filter(is_alive))
            .chain(others.filter(|it| !is_alive(it)));
        let Some(mut route) = self.create_route(ranking) else { return };
        // The next member will be on the host with the staged pages.
        let staged_host = self.transfers.get_staged_host();
        route.spare = route.spare.or(staged_host.map(|host| host.player_address));
        let previous = self.sessions.get_route();
        let is_early_swap = context.now - self.route_changed_at < MIN_SWAP_INTERVAL
            && previous.is_some_and(|previous| {
                (previous.epoch, Some(previous.backup), previous.spare)
                    == (route.epoch, route.spare, Some(route.backup))
            });
        if previous != Some(route) && !is_early_swap {
            self.route_changed_at = context.now;
            self.sessions.set_route(route);
        }
    }
}

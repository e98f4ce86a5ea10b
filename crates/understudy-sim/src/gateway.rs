//! The gateways of outbound connections. Each is a player with the claims of a gateway, so the checks
//! of P1 to P3 cover its frames.

use understudy_client::ConnectOptions;
use understudy_protocol::gateway::{GATEWAY_CLAIMS, GATEWAY_PORT};
use understudy_protocol::token::{ConnectToken, issue_token};

use crate::faults::Recovery;
use crate::network::Node;
use crate::time::{MILLISECOND, Time};
use crate::world::{Event, Work, World, trace_event};

/// The time in which a gateway must join, before the agent invites another.
const INVITATION_TIMEOUT: Time = 1_500 * MILLISECOND;

/// The bound on the time that an invitation takes.
const MAX_INVITATION_DELAY: Time = 10 * MILLISECOND;

impl World {
    /// Starts to invite gateways if the replica in `slot` lacks one.
    pub fn start_gateway_search(&mut self, slot: usize) {
        let state = &mut self.slots[slot];
        let epoch = state.get_replica().find_gateway_route().map(|route| route.epoch);
        if std::mem::replace(&mut state.invitation_epoch, epoch) == epoch {
            return;
        }
        state.next_invitation_at = None;
        if epoch.is_some() {
            let delay = match state.get_replica().get_invitation_delay().as_nanos() as Time {
                0 => self.random.u64(..MAX_INVITATION_DELAY),
                delay => delay,
            };
            self.schedule_invitation(self.now + delay, slot);
        }
    }

    fn schedule_invitation(&mut self, time: Time, slot: usize) {
        self.slots[slot].next_invitation_at = Some(time);
        self.schedule_work(time, self.slots[slot].host, Work::InviteGateway(slot));
    }

    pub fn invite_gateway(&mut self, slot: usize) {
        let agents = self.choose_token_agents();
        let state = &self.slots[slot];
        let is_due = state.next_invitation_at.is_some_and(|time| time <= self.now);
        let Some(replica) = state.replica.as_ref().filter(|_| is_due) else { return };
        let Some(route) = replica.find_gateway_route() else { return };
        if self.network.is_partitioned(self.now, Node::Host(state.host), Node::Players) {
            return self.schedule_invitation(self.now + INVITATION_TIMEOUT, slot);
        }
        let token =
            issue_token(&self.cluster_key, replica.get_descriptor(), GATEWAY_CLAIMS, agents);
        let token = ConnectToken { ports: vec![GATEWAY_PORT], ..token };
        trace_event!(self, "slot {slot} invites a gateway as player {}", self.players.len());
        let options = ConnectOptions { route: Some(route), ..ConnectOptions::default() };
        self.connect_player(state.match_index, token, &options);
        self.schedule_invitation(self.now + INVITATION_TIMEOUT, slot);
    }

    /// Stops the gateways of a match until `ends_at`, or forever. Packets for them are lost.
    pub fn silence_gateways(&mut self, match_index: usize, ends_at: Option<Time>) {
        for &index in &self.matches[match_index].players {
            let player = &mut self.players[index];
            if !player.is_gateway {
                continue;
            }
            player.silent_until = player.silent_until.max(ends_at.unwrap_or(Time::MAX));
            player.total_silence = ends_at
                .map_or(Time::MAX, |time| player.total_silence.saturating_add(time - self.now));
            if let Some(time) = ends_at {
                self.queue.push_event(time, Event::Recovery(Recovery::ResumeGateway(index)));
            }
        }
    }
}

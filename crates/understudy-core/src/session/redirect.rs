//! Tells a player of an earlier epoch where the primary is. A client contacts only the three hosts of its route
//! for 1.5 s, and the fourth member can have taken over.
//!
//! A redirect is an answer to a locate request that the client has not sent. It has no output of the match,
//! so it needs no lease.

use std::time::Duration;

use understudy_protocol::ids::{Epoch, PlayerIndex};
use understudy_protocol::player::LocateAnswer;
use understudy_protocol::player::locate::encode_locate_answer;
use understudy_protocol::sink::{PacketSink, UdpPath};

use super::PlayerSessions;

/// The shortest time between two redirects of one session. A client pings a silent primary less often.
const REDIRECT_INTERVAL: Duration = Duration::from_millis(80);

impl PlayerSessions {
    /// Queues a redirect if the packet of `player` to this standby has an `epoch` before that of the route.
    pub(super) fn queue_redirect(&mut self, player: PlayerIndex, source: UdpPath, epoch: Epoch) {
        // Only a validated address gets a packet that is longer than its own.
        if self.route.is_some_and(|route| epoch < route.epoch)
            && let Some(link) = self.links.get_mut(player)
            && link.address == Some(source)
            && link.next_challenge_at <= self.now
        {
            link.next_challenge_at = self.now + REDIRECT_INTERVAL;
            self.redirected_players.push(player);
        }
    }

    /// Sends the queued redirects.
    pub fn transmit_redirects(&mut self, sink: &mut impl PacketSink) {
        for player in std::mem::take(&mut self.redirected_players) {
            let (Some(link), Some(route)) = (self.links.get(player), self.route) else { continue };
            let (secret, answer) =
                (self.admission.derive_secret(&link.identity), LocateAnswer::Route(route));
            if let Some(path) = link.address {
                sink.send_on_path(
                    path,
                    &encode_locate_answer(&secret, link.key.get_session_id(), &answer),
                );
            }
        }
    }
}

//! The session with one match. It is that of a player, so it continues across failovers, and delivers
//! each frame exactly once.

use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use socket2::SockRef;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep};
use understudy_client::{Client, CloseReason, ConnectOptions, DisconnectReason, Event};
use understudy_protocol::codec::encode_value;
use understudy_protocol::gateway::{GATEWAY_PORT, GatewayFrame, Invitation, InvitationReply};

use crate::relay::Relay;
use crate::resources::Resources;

/// The agent of the match invites another gateway if no primary answers the join within this time.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

/// A join that a primary has answered is committed with the next step, which may take long.
const JOIN_TIMEOUT: Duration = Duration::from_secs(300);

/// After a pause of this length, writes are held until the session is confirmed. A match replaces its gateway
/// only after one of more than 4 s.
const MAX_PAUSE: Duration = Duration::from_secs(2);

/// The silence after which a match replaces its gateway. A pause is measured from the preceding iteration
/// of the event loop, so one of 4 s can count as this long.
const REPLACEMENT_PAUSE: Duration = Duration::from_secs(5);

/// Room for a whole window of the session. The kernel counts about twice the payload.
const RECEIVE_BUFFER_BYTES: usize = 1 << 20;

/// How far the gateway is from its exit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Phase {
    Serving,
    /// Each session ends once it has no TCP connection.
    Draining,
    /// Every session ends.
    Stopping,
}

/// Whether the match is known to have kept the session through the latest pause of this process.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Confirmation {
    Needed,
    /// It is confirmed once this many inputs are acknowledged.
    Requested(u64),
    Received,
}

struct Session {
    client: Client,
    relay: Relay,
    /// The frame for which the session had no room.
    unsent_frame: Option<Vec<u8>>,
    /// Present until the join is committed.
    join_reply: Option<oneshot::Sender<InvitationReply>>,
    is_leaving: bool,
    confirmation: Confirmation,
    /// The longest pause since the latest confirmation.
    unconfirmed_pause: Duration,
    /// The start of the latest iteration of the event loop.
    polled_at: Instant,
}

/// Joins the match of `invitation`, and serves it in a task until the session ends.
pub(crate) async fn join_match(
    invitation: Invitation,
    resources: &Arc<Resources>,
    phase: watch::Receiver<Phase>,
) -> InvitationReply {
    if *phase.borrow() != Phase::Serving {
        return Err("the gateway is shutting down".into());
    }
    let permit = (resources.match_permits.clone().try_acquire_owned())
        .map_err(|_| "the gateway has reached its match_capacity")?;
    let Invitation { token, route, destinations } = invitation;
    let name = token.match_name.clone();
    let options = ConnectOptions {
        port: Some(GATEWAY_PORT),
        route: Some(route),
        join_timeout: JOIN_TIMEOUT,
        ..ConnectOptions::default()
    };
    let (join_reply, join_result) = oneshot::channel();
    let client = Client::connect(token, &options).map_err(|error| error.to_string())?;
    let relay = Relay::new(destinations, resources.clone());
    let mut session = Session::new(client, relay, Some(join_reply));
    resources.tasks.spawn(async move {
        if let Err(error) = session.run_to_end(phase).await {
            // The match continues with another gateway.
            session.relay.set_write_deadline(Some(Instant::now()));
            match session.join_reply.take() {
                // The agent may have stopped waiting.
                Some(reply) => drop(reply.send(Err(format!("{error:#}")))),
                None => tracing::warn!(name, "the session with the match failed: {error:#}"),
            }
        }
        drop(permit);
    });
    join_result.await.unwrap_or_else(|_| Err("the session ended before the join".into()))
}

impl Session {
    fn new(
        client: Client,
        relay: Relay,
        join_reply: Option<oneshot::Sender<InvitationReply>>,
    ) -> Self {
        Self {
            client,
            relay,
            unsent_frame: None,
            join_reply,
            is_leaving: false,
            confirmation: Confirmation::Received,
            unconfirmed_pause: Duration::ZERO,
            polled_at: Instant::now(),
        }
    }

    async fn run_to_end(&mut self, mut phase: watch::Receiver<Phase>) -> Result<()> {
        SockRef::from(self.client.get_socket()).set_recv_buffer_size(RECEIVE_BUFFER_BYTES)?;
        let descriptor = self.client.get_socket().as_raw_fd();
        // SAFETY: `self.client` keeps its socket open, and this call borrows it for longer than `socket` lives.
        let socket = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        let answer_deadline = Instant::now() + ANSWER_TIMEOUT;
        loop {
            self.client.poll_socket()?;
            self.renew_write_deadline()?;
            let has_answer =
                self.client.get_connection().get_statistics().received_packet_count > 0;
            if !has_answer && answer_deadline <= self.polled_at {
                bail!("no primary has answered the join within {ANSWER_TIMEOUT:?}");
            }
            if !self.handle_events()? {
                return Ok(());
            }
            self.send_frames()?;
            let should_leave = match *phase.borrow_and_update() {
                Phase::Serving => false,
                Phase::Draining => !self.relay.has_streams(),
                Phase::Stopping => true,
            };
            if should_leave && !std::mem::replace(&mut self.is_leaving, true) {
                self.client.close();
            }
            let timeout = self.client.get_timeout().unwrap_or_default().min(MAX_PAUSE / 2);
            if timeout.is_zero() {
                // A timer would round an acknowledgement that is due up to a millisecond.
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                result = socket.readable() => result?.clear_ready(),
                frame = self.relay.receive_frame(), if self.unsent_frame.is_none() => {
                    self.unsent_frame = Some(frame);
                }
                Ok(()) = phase.changed() => {}
                () = sleep(timeout) => {}
            }
        }
    }

    /// Lets the connections write, unless a pause is unconfirmed. The packets that waited in the socket
    /// during a pause prove nothing, so only the acknowledgement of a later input confirms the session.
    fn renew_write_deadline(&mut self) -> Result<()> {
        let now = Instant::now();
        let pause = now - std::mem::replace(&mut self.polled_at, now);
        if pause >= MAX_PAUSE {
            self.unconfirmed_pause = self.unconfirmed_pause.max(pause);
            self.confirmation = Confirmation::Needed;
        }
        let connection = self.client.get_connection();
        match self.confirmation {
            Confirmation::Needed => {
                let probe = encode_value(&GatewayFrame::Probe);
                if connection.accepts_inputs() && connection.has_send_capacity(probe.len()) {
                    self.confirmation = Confirmation::Requested(self.client.send_input(&probe)?);
                }
            }
            Confirmation::Requested(count) if connection.get_acknowledged_input_count() < count => {
            }
            Confirmation::Requested(_) | Confirmation::Received => {
                (self.confirmation, self.unconfirmed_pause) =
                    (Confirmation::Received, Duration::ZERO);
                self.relay.set_write_deadline(Some(now + MAX_PAUSE));
            }
        }
        Ok(())
    }

    /// Passes the frames that have arrived to the relay. Returns whether the session continues.
    fn handle_events(&mut self) -> Result<bool> {
        while self.relay.accepts_frames()
            && let Some(event) = self.client.poll_event()
        {
            match event {
                Event::Connected => drop(self.join_reply.take().map(|reply| reply.send(Ok(())))),
                // The match repeats an unanswered request to its next gateway.
                Event::Update(_) if self.is_leaving => {}
                Event::Update(frame) => self.relay.handle_frame(frame).context("invalid frame")?,
                Event::UpdateEnd => {}
                Event::Disconnected(reason) => {
                    let reason = reason.clone();
                    return self.handle_disconnection(&reason).map(|()| false);
                }
            }
        }
        Ok(true)
    }

    /// Decides which connections still deliver their data. With an error, none does.
    fn handle_disconnection(&self, reason: &DisconnectReason) -> Result<()> {
        match reason {
            // A primary gives this reason only to a session that it has kept until the exit.
            DisconnectReason::Closed(CloseReason::MatchEnded(_)) => {
                self.relay.set_write_deadline(None);
            }
            // The connections that the program has closed still deliver their data.
            DisconnectReason::Closed(
                CloseReason::Left | CloseReason::MatchLost | CloseReason::UnknownSession,
            )
            | DisconnectReason::MatchEndedIncomplete(_)
            | DisconnectReason::SilenceTimeout
                if self.join_reply.is_none() =>
            {
                if !self.is_leaving {
                    let name = &self.client.get_connection().get_token().match_name;
                    tracing::warn!(name, "the session with the match failed: {reason}");
                }
                self.relay.reset_streams();
                // No confirmation can follow, and a shorter pause has not made the match replace this gateway.
                if self.unconfirmed_pause < REPLACEMENT_PAUSE {
                    self.relay.set_write_deadline(None);
                }
            }
            _ => bail!("{reason}"),
        }
        Ok(())
    }

    /// Sends the frames of the relay while the session has room. Once it takes none, they are discarded.
    fn send_frames(&mut self) -> Result<()> {
        while let Some(frame) = self.unsent_frame.take().or_else(|| self.relay.take_frame()) {
            let connection = self.client.get_connection();
            if !connection.accepts_inputs() {
                continue;
            }
            if !connection.has_send_capacity(frame.len()) {
                self.unsent_frame = Some(frame);
                break;
            }
            self.client.send_input(&frame)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;
    use tokio::net::{TcpListener, UdpSocket};
    use understudy_operator::gateway::GatewayLimits;
    use understudy_protocol::codec::decode_value;
    use understudy_protocol::gateway::{GATEWAY_CLAIMS, MatchFrame, RequestId, Target};
    use understudy_protocol::ids::MatchId;
    use understudy_protocol::program::{ExitStatus, Transport};
    use understudy_protocol::token::ConnectToken;

    use super::*;

    /// Returns what a backend gets of a closed connection, if the session ends for `reason` after `pause`.
    async fn read_closed_stream(pause: Duration, reason: &DisconnectReason) -> Option<Vec<u8>> {
        let agent = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let token = ConnectToken {
            match_id: MatchId(1),
            match_name: "duel".into(),
            ports: vec![GATEWAY_PORT],
            agents: vec![agent.local_addr().unwrap()],
            claims: GATEWAY_CLAIMS,
            secret: decode_value(&[0; 32]).unwrap(),
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let resources = Resources::new(&GatewayLimits::default());
        let relay = Relay::new(vec![address.to_string().parse().unwrap()], resources);
        let client = Client::connect(token, &ConnectOptions::default()).unwrap();
        let mut session = Session::new(client, relay, None);
        let request = RequestId(1);
        let target = Target { transport: Transport::Tcp, destination_index: 0, address };
        session.relay.handle_frame(&encode_value(&MatchFrame::Connect(request, target))).unwrap();
        session.relay.receive_frame().await;
        for frame in [MatchFrame::Data(request, b"result"), MatchFrame::Close(request)] {
            session.relay.handle_frame(&encode_value(&frame)).unwrap();
        }
        tokio::time::pause();
        session.polled_at = Instant::now() - pause;
        session.relay.set_write_deadline(Some(session.polled_at + MAX_PAUSE));
        session.renew_write_deadline().unwrap();
        tokio::time::resume();
        let _ = session.handle_disconnection(reason);
        drop(session);
        let (mut backend, mut bytes) = (listener.accept().await.unwrap().0, Vec::new());
        backend.read_to_end(&mut bytes).await.ok().map(|_| bytes)
    }

    #[tokio::test]
    async fn a_closed_connection_outlasts_a_short_pause_in_which_the_session_ends() {
        for reason in [
            DisconnectReason::MatchEndedIncomplete(ExitStatus::Exited(0)),
            DisconnectReason::Closed(CloseReason::Left),
            DisconnectReason::Closed(CloseReason::MatchLost),
            DisconnectReason::Closed(CloseReason::UnknownSession),
        ] {
            for (pause_ms, expected) in [(4_900, Some(&b"result"[..])), (5_000, None)] {
                let bytes = read_closed_stream(Duration::from_millis(pause_ms), &reason).await;
                assert_eq!(bytes.as_deref(), expected, "{reason} after {pause_ms} ms");
            }
        }
    }
}

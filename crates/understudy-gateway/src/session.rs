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
    let mut session = Session {
        client: Client::connect(token, &options).map_err(|error| error.to_string())?,
        relay: Relay::new(destinations, resources.clone()),
        unsent_frame: None,
        join_reply: Some(join_reply),
        is_leaving: false,
        confirmation: Confirmation::Received,
        polled_at: Instant::now(),
    };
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
        if now - std::mem::replace(&mut self.polled_at, now) >= MAX_PAUSE {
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
                self.confirmation = Confirmation::Received;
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
                // A primary gives this reason only to a session that it has kept until the exit.
                Event::Disconnected(DisconnectReason::Closed(CloseReason::MatchEnded(_))) => {
                    self.relay.set_write_deadline(None);
                    return Ok(false);
                }
                // The connections that the program has closed still deliver their data.
                Event::Disconnected(
                    reason @ (DisconnectReason::Closed(CloseReason::Left | CloseReason::MatchLost)
                    | DisconnectReason::MatchEndedIncomplete(_)
                    | DisconnectReason::SilenceTimeout),
                ) if self.join_reply.is_none() => {
                    if !self.is_leaving {
                        let name = &self.client.get_connection().get_token().match_name;
                        tracing::warn!(name, "the session with the match failed: {reason}");
                    }
                    self.relay.reset_streams();
                    return Ok(false);
                }
                Event::Disconnected(reason) => bail!("{reason}"),
            }
        }
        Ok(true)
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

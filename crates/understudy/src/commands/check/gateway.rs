//! The gateway of `understudy check`, which runs in the same process and reaches the real backends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::runtime::Runtime;
use understudy_gateway::{Relay, Resources};
use understudy_operator::gateway::GatewayLimits;
use understudy_protocol::destination::Destination;
use understudy_protocol::gateway::GATEWAY_PORT;
use understudy_protocol::ids::PlayerIndex;
use understudy_supervisor::runner::LocalRunner;

/// The real time between two exchanges of frames.
pub const EXCHANGE_INTERVAL: Duration = Duration::from_millis(1);

/// The time in which backends must take what the program has sent last.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

/// The frames of one exchange, which keeps its record small. The others wait for the next.
const MAX_EXCHANGE_FRAME_COUNT: usize = 32;

pub struct LocalGateway {
    /// The session of the gateway.
    player: PlayerIndex,
    handled_frame_count: usize,
    relay: Relay,
    resources: Arc<Resources>,
    runtime: Runtime,
}

impl LocalGateway {
    /// Joins the match of `runner`, whose first step must have run.
    pub fn join_match(runner: &mut LocalRunner, destinations: &[Destination]) -> io::Result<Self> {
        let resources = Resources::new(&GatewayLimits::default());
        Ok(Self {
            player: runner.join_player(GATEWAY_PORT),
            handled_frame_count: 0,
            relay: Relay::new(destinations.to_vec(), resources.clone()),
            resources,
            runtime: tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()?,
        })
    }

    /// Handles the new frames of the match, and adds the waiting ones of the gateway to its next record.
    pub fn exchange_frames(&mut self, runner: &mut LocalRunner) -> Result<()> {
        let _context = self.runtime.enter();
        let frames = &runner.get_transcript().get_player(self.player).updates;
        while self.relay.accepts_frames()
            && let Some(frame) = frames.get(self.handled_frame_count)
        {
            self.relay.handle_frame(frame)?;
            self.handled_frame_count += 1;
        }
        for frame in std::iter::from_fn(|| self.relay.take_frame()).take(MAX_EXCHANGE_FRAME_COUNT) {
            runner.send_input(self.player, &frame);
        }
        Ok(())
    }

    /// Lets the connections write the data that they have, and ends them.
    pub fn flush_connections(self) {
        let Self { relay, resources, runtime, .. } = self;
        drop(relay);
        // What a backend has not taken by then is reset with its connection.
        let _ = runtime.block_on(async {
            tokio::time::timeout(FLUSH_TIMEOUT, resources.wait_for_tasks()).await
        });
        runtime.shutdown_background();
    }
}

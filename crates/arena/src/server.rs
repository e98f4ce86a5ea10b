//! The main loop: inputs until the tick is due, then the tick and its updates.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::num::NonZeroU32;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::game::Game;
use crate::profile::{MEMORY_MIB_RANGE, Profile, TICK_INTERVAL, TICK_RATE};
use crate::socket::GameSocket;
use crate::wire::{Input, Pong};

/// Like most games, the server skips ticks instead of catching up when it is later than this.
const MAX_CATCH_UP_TICKS: u32 = 3;
/// Bounds the reading before a tick, so that a flood cannot stop the game. The rest stays queued.
const MAX_DRAIN_BATCHES: usize = 32;
const SCOREBOARD_INTERVAL_TICKS: u32 = 60 * TICK_RATE;

/// When the server reads its socket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum IoStyle {
    /// Wake for each input, and answer pings at once.
    Wake,
    /// Sleep until the tick, then read all waiting inputs.
    Drain,
}

/// Serves one match of a top-down shooter over UDP.
#[derive(Debug, clap::Parser)]
#[command(name = "arena", version)]
pub struct Options {
    /// The local address to listen on.
    #[arg(long, default_value_t = Ipv4Addr::LOCALHOST)]
    address: Ipv4Addr,
    /// The UDP port; 0 selects a free one.
    #[arg(long, default_value_t = 7777)]
    port: u16,
    /// The size of the match.
    #[arg(long, value_enum, default_value_t = Profile::Full)]
    profile: Profile,
    /// The Zipf rank of a skewed match; 1 is the largest.
    #[arg(long, default_value_t = NonZeroU32::MIN)]
    rank: NonZeroU32,
    /// The size of the terrain, instead of that of the profile.
    #[arg(long = "memory", value_name = "MIB", value_parser = clap::value_parser!(u16).range(MEMORY_MIB_RANGE))]
    memory_mib: Option<u16>,
    /// When to read the socket.
    #[arg(long, value_enum, default_value_t = IoStyle::Wake)]
    io: IoStyle,
    /// End the match after this tick [default: after a year].
    #[arg(long, default_value_t = 365 * 86_400 * TICK_RATE, hide_default_value = true,
          value_parser = clap::value_parser!(u32).range(1..=1 << 31))]
    ticks: u32,
}

struct Server {
    game: Game,
    socket: GameSocket,
    datagrams: Vec<u8>,
    recipients: Vec<SocketAddrV4>,
}

pub fn serve_match(options: &Options) -> io::Result<()> {
    let mut workload = options.profile.get_workload(options.rank);
    if let Some(memory_mib) = options.memory_mib {
        workload.resize_terrain(memory_mib);
    }
    let mut server = Server {
        game: Game::new(&workload, read_entropy()?),
        socket: GameSocket::bind_socket(SocketAddrV4::new(options.address, options.port))?,
        datagrams: Vec::new(),
        recipients: Vec::new(),
    };
    println!("listening on {}", server.socket.get_socket().local_addr()?);

    let started_at = Instant::now();
    let mut tick = 0;
    while tick < options.ticks {
        tick += 1;
        let deadline = started_at + TICK_INTERVAL * tick;
        match options.io {
            IoStyle::Wake => server.serve_inputs_until(deadline)?,
            IoStyle::Drain => server.drain_inputs_at(deadline)?,
        }

        let wall_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let lateness = deadline.elapsed();
        if lateness > TICK_INTERVAL * MAX_CATCH_UP_TICKS {
            tick += lateness.div_duration_f64(TICK_INTERVAL) as u32;
        }
        // The timing jitter is entropy in every tick, and the operating system adds some each second.
        let mut entropy = lateness.as_nanos() as u64;
        if tick % TICK_RATE == 0 {
            entropy ^= read_entropy()?;
        }
        server.game.run_tick(tick, entropy);

        let is_match_over = tick >= options.ticks;
        if is_match_over || tick % SCOREBOARD_INTERVAL_TICKS == 0 {
            println!("{}", server.game.format_scoreboard());
        }
        server.send_updates(wall_time.saturating_sub(lateness).as_nanos() as u64, is_match_over);
    }
    Ok(())
}

impl Server {
    fn serve_inputs_until(&mut self, deadline: Instant) -> io::Result<()> {
        while let Some(remaining) = deadline.checked_duration_since(Instant::now())
            && !remaining.is_zero()
        {
            let timeout = Timespec::try_from(remaining).map_err(io::Error::other)?;
            let mut descriptors = [PollFd::new(self.socket.get_socket(), PollFlags::IN)];
            match rustix::event::poll(&mut descriptors, Some(&timeout)) {
                Ok(0) | Err(Errno::INTR) => {}
                Ok(_) => _ = self.read_inputs()?,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn drain_inputs_at(&mut self, deadline: Instant) -> io::Result<()> {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        for _ in 0..MAX_DRAIN_BATCHES {
            if !self.read_inputs()? {
                break;
            }
        }
        Ok(())
    }

    /// Applies one batch of inputs and answers its pings. Returns whether more may wait.
    fn read_inputs(&mut self) -> io::Result<bool> {
        let has_more = self.socket.receive_datagrams(|source, datagram| {
            if let Some(input) = Input::parse_datagram(datagram)
                && self.game.apply_input(source, input)
                && input.flags & Input::PING != 0
            {
                let Input { player_id, sequence, sent_at, .. } = *input;
                let pong = Pong { kind: Pong::KIND, player_id, sequence, sent_at };
                self.datagrams.extend_from_slice(pong.as_bytes());
                self.recipients.push(source);
            }
        })?;
        self.flush_datagrams(size_of::<Pong>());
        Ok(has_more)
    }

    fn send_updates(&mut self, due_at: u64, is_match_over: bool) {
        let update_bytes = self.game.write_updates(
            due_at,
            is_match_over,
            &mut self.datagrams,
            &mut self.recipients,
        );
        self.flush_datagrams(update_bytes);
    }

    fn flush_datagrams(&mut self, datagram_bytes: usize) {
        self.socket.send_datagrams(&self.recipients, &self.datagrams, datagram_bytes);
        self.recipients.clear();
        self.datagrams.clear();
    }
}

fn read_entropy() -> io::Result<u64> {
    let mut entropy = 0u64;
    // A request of at most 256 bytes is never short.
    rustix::rand::getrandom(entropy.as_mut_bytes(), rustix::rand::GetRandomFlags::empty())?;
    Ok(entropy)
}

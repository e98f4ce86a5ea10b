//! A thread that drives the bots of some matches.
//!
//! It sleeps on a timer and never on its sockets, so a server never pays for waking a bot.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::{Duration, Instant};

use fastrand::Rng;
use mio::{Events, Poll, Registry, Token};
use understudy_client::{MAX_PACKET_BYTES, PacketBuffer};
use understudy_protocol::prefetch::prefetch_value;
use understudy_protocol::time::{HostTime, WallTime};

use super::BotPlan;
use super::player::{Departure, Player};
use super::socket::ReceiveBuffers;
use crate::clock::read_wall_time;
use crate::history::checker::MatchChecker;
use crate::history::latency::Measurements;
use crate::recording::MatchRecording;

/// Inputs that are due within this time are sent together.
const MIN_SLEEP: Duration = Duration::from_micros(100);
/// The longest time for which a packet waits for the client library.
const MAX_SLEEP: Duration = Duration::from_millis(1);
/// The bots of a match join within this time.
const JOIN_SPREAD: Duration = Duration::from_millis(300);
/// The time between two sessions of a bot. It outlasts the idle time after which the game gives the
/// slot of a disconnected player away.
const ABSENCE_MILLISECONDS: std::ops::Range<u64> = 2_000..6_000;
/// The number of sockets or timers that are served before the other kind gets a turn.
const BATCH_SIZE: usize = 256;

/// Work for a worker, with its means to reply.
pub type Command = Box<dyn FnOnce(&mut Worker) + Send>;

/// What a player needs from its worker during one call.
pub struct Context<'a> {
    pub now: HostTime,
    pub is_stopping: bool,
    pub registry: &'a Registry,
    pub token: Token,
    pub random: &'a mut Rng,
    pub send_buffer: &'a mut PacketBuffer,
    pub checker: &'a mut MatchChecker,
    pub measurements: &'a mut Measurements,
}

struct Bot {
    plan: BotPlan,
    match_index: usize,
    player: Option<Player>,
    has_played: bool,
    /// The time of the one live entry in `Worker::timers`. Its other entries are obsolete.
    wakes_at: Option<HostTime>,
}

pub struct Worker {
    origin: Instant,
    poll: Poll,
    bots: Vec<Bot>,
    timers: BinaryHeap<Reverse<(HostTime, usize)>>,
    receive_buffers: ReceiveBuffers,
    send_buffer: PacketBuffer,
    random: Rng,
    pub checkers: Vec<MatchChecker>,
    pub measurements: Measurements,
    /// When the bots stopped sending.
    pub stopped_at: Option<WallTime>,
}

impl Worker {
    pub fn new(seed: u64) -> io::Result<Self> {
        Ok(Self {
            origin: Instant::now(),
            poll: Poll::new()?,
            bots: Vec::new(),
            timers: BinaryHeap::new(),
            receive_buffers: ReceiveBuffers::new(),
            send_buffer: [0; MAX_PACKET_BYTES],
            random: Rng::with_seed(seed),
            checkers: Vec::new(),
            measurements: Measurements::default(),
            stopped_at: None,
        })
    }

    /// Runs until the sender of `commands` is dropped.
    pub fn run_loop(mut self, commands: &Receiver<Command>) -> io::Result<()> {
        let mut events = Events::with_capacity(BATCH_SIZE);
        loop {
            match commands.try_recv() {
                Ok(command) => command(&mut self),
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            self.poll.poll(&mut events, Some(Duration::ZERO))?;
            let mut event_count = 0;
            for event in &events {
                event_count += 1;
                self.serve_bot(event.token().0, true)?;
            }
            let next_timer = self.run_timers()?;
            if event_count < BATCH_SIZE && !next_timer.is_zero() {
                std::thread::sleep(next_timer.clamp(MIN_SLEEP, MAX_SLEEP));
            }
        }
    }

    pub fn add_match(&mut self, name: String, plans: Vec<BotPlan>) {
        let match_index = self.checkers.len();
        self.checkers.push(MatchChecker::new(name));
        for plan in plans {
            self.bots.push(Bot {
                plan,
                match_index,
                player: None,
                has_played: false,
                wakes_at: None,
            });
            let joins_at = self.read_time() + JOIN_SPREAD.mul_f32(self.random.f32());
            self.schedule_bot(self.bots.len() - 1, joins_at);
        }
    }

    /// Returns the name of a match that has a bot which still waits for its first update.
    pub fn find_joining_match(&self) -> Option<String> {
        let bot = self
            .bots
            .iter()
            .find(|bot| !bot.has_played && (bot.player.is_some() || bot.wakes_at.is_some()))?;
        Some(self.checkers[bot.match_index].get_name().to_owned())
    }

    /// Returns whether, since the bots stopped sending, each has had an update with all its inputs.
    pub fn is_drained(&self) -> bool {
        let mut players = self
            .bots
            .iter()
            .filter_map(|bot| Some((bot.plan.is_slow_reader, &bot.player.as_ref()?.history)));
        players.all(|(is_slow_reader, history)| {
            history.get_last_update_time().is_some_and(|updated_at| {
                let is_current =
                    history.get_pending_input_count() == 0 && Some(updated_at) > self.stopped_at;
                is_current || is_slow_reader || history.has_last_update()
            })
        })
    }

    /// Removes all bots, and returns the observations of their matches.
    pub fn finish_matches(&mut self) -> Vec<MatchRecording> {
        let now = read_wall_time();
        self.timers.clear();
        for bot in self.bots.drain(..) {
            if let Some(player) = bot.player {
                self.checkers[bot.match_index].finish_player(&player.history, now);
            }
        }
        let recordings = self.list_recordings();
        self.checkers.clear();
        recordings
    }

    /// Returns the observations so far.
    pub fn list_recordings(&self) -> Vec<MatchRecording> {
        let copy_observations = |checker: &MatchChecker| MatchRecording {
            name: checker.get_name().to_owned(),
            timeline: checker.timeline.clone(),
            violations: checker.violations.clone(),
            ..MatchRecording::default()
        };
        self.checkers.iter().map(copy_observations).collect()
    }

    fn read_time(&self) -> HostTime {
        HostTime(0) + self.origin.elapsed()
    }

    /// Serves a batch of due timers, and returns the time until the next one.
    fn run_timers(&mut self) -> io::Result<Duration> {
        let now = self.read_time();
        for _ in 0..BATCH_SIZE {
            let Some(&Reverse((due_at, index))) = self.timers.peek() else {
                return Ok(Duration::MAX);
            };
            if due_at > now {
                return Ok(due_at - now);
            }
            self.timers.pop();
            if let Some(&Reverse((_, next_index))) = self.timers.peek() {
                prefetch_value(&self.bots[next_index]);
            }
            if self.bots[index].wakes_at.take_if(|wakes_at| *wakes_at == due_at).is_some() {
                self.serve_bot(index, false)?;
            }
        }
        Ok(Duration::ZERO)
    }

    fn serve_bot(&mut self, index: usize, is_readable: bool) -> io::Result<()> {
        let now = self.read_time();
        let bot = &mut self.bots[index];
        let mut context = Context {
            now,
            is_stopping: self.stopped_at.is_some(),
            registry: self.poll.registry(),
            token: Token(index),
            random: &mut self.random,
            send_buffer: &mut self.send_buffer,
            checker: &mut self.checkers[bot.match_index],
            measurements: &mut self.measurements,
        };
        let player = match &mut bot.player {
            Some(player) => player,
            None if is_readable || context.is_stopping => return Ok(()),
            None => bot.player.insert(Player::join_match(&bot.plan, &mut context)?),
        };
        player.prefetch_connection();
        if is_readable {
            player.receive_packets(&bot.plan, &mut self.receive_buffers, &mut context);
        }
        let mut deadline = player.advance_player(&bot.plan, &mut context)?;
        bot.has_played |= player.history.get_last_update_time().is_some();
        if let Some(departure) = player.departure {
            (bot.player, bot.wakes_at) = (None, None);
            let absence = Duration::from_millis(self.random.u64(ABSENCE_MILLISECONDS));
            deadline = (departure == Departure::Left).then_some(now + absence);
        }
        if let Some(deadline) = deadline {
            self.schedule_bot(index, deadline);
        }
        Ok(())
    }

    fn schedule_bot(&mut self, index: usize, deadline: HostTime) {
        let wakes_at = &mut self.bots[index].wakes_at;
        if wakes_at.is_none_or(|wakes_at| deadline < wakes_at) {
            *wakes_at = Some(deadline);
            self.timers.push(Reverse((deadline, index)));
        }
    }
}

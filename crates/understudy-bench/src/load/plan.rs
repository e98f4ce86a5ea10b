//! What to play: the options of a load, and the matches and bots that follow from them.

use std::num::{NonZeroU32, NonZeroUsize};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use arena::IoStyle;
use arena::profile::{MAX_PLAYER_COUNT, MEMORY_MIB_RANGE, Profile, Workload};
use clap::ValueEnum;
use understudy_operator::api::StartMatchRequest;
use understudy_protocol::spare::SpareMode;

use crate::bots::{BotPlan, Bots, Target};

/// The virtual port of every protected match.
const GAME_PORT: u16 = 7777;
/// Skewed matches take the ranks from 1 to this one in turn.
const MAX_RANK: usize = 256;
/// The players of a skewed match who stay, so that it always has updates to check.
const PERMANENT_PLAYER_COUNT: usize = 2;
/// About half of what a thread of bots can send and check.
const INPUT_RATE_PER_THREAD: u32 = 30_000;

/// How bots reach a protected match.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Access {
    /// The client library.
    Client,
    /// Plain UDP to `understudy proxy`.
    Proxy,
}

/// The matches and their traffic.
#[derive(Debug, Clone, clap::Args)]
pub struct LoadOptions {
    /// The number of matches [default: depends on the scenario and the number of cores]
    #[arg(long = "matches", value_name = "N")]
    pub match_count: Option<NonZeroUsize>,
    /// The size of each match [default: full; skewed for faults]
    #[arg(long, value_enum)]
    pub profile: Option<Profile>,
    /// The memory of each match, instead of that of the profile
    #[arg(long = "memory", value_name = "MIB", value_parser = clap::value_parser!(u16).range(MEMORY_MIB_RANGE))]
    pub memory_mib: Option<u16>,
    /// When the game reads its socket [default: both styles; wake where replies are timed]
    #[arg(long = "io", value_enum, value_name = "STYLE")]
    pub io_style: Option<IoStyle>,
    /// The players of each match, instead of those of the profile
    #[arg(long = "players", value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_PLAYER_COUNT as i64))]
    pub player_count: Option<u8>,
    /// The inputs per second of each match, instead of those of the profile
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub input_rate: Option<u32>,
    /// The pings per second of each match, which the game answers on receipt [default: 0; 60 where replies are timed]
    #[arg(long, value_name = "N", value_parser = parse_ping_rate)]
    pub ping_rate: Option<f32>,
    /// How the spare of each match is kept up to date: auto, replay or pages [default: auto; replay and pages in turn for faults]
    #[arg(long = "spare", value_name = "MODE")]
    pub spare_mode: Option<SpareMode>,
    /// How the bots reach a protected match
    #[arg(long = "via", value_enum, default_value_t = Access::Client)]
    pub access: Access,
    /// The threads that run bots [default: one for every 30,000 inputs per second]
    #[arg(long = "bot-threads", value_name = "N")]
    pub bot_thread_count: Option<NonZeroUsize>,
    /// The seed of the faults and of the bots [default: random]
    #[arg(long, value_name = "N", default_value_t = fastrand::u64(..1 << 32), hide_default_value = true)]
    pub seed: u64,
}

fn parse_ping_rate(text: &str) -> Result<f32, &'static str> {
    let rate = text.parse().ok().filter(|rate| (0.0..=1e5).contains(rate));
    rate.ok_or("expected a number per second from 0 to 100000")
}

impl LoadOptions {
    /// Returns the defaults for `match_count` matches of `profile`.
    pub fn new(match_count: usize, profile: Profile) -> Self {
        Self {
            match_count: NonZeroUsize::new(match_count),
            profile: Some(profile),
            memory_mib: None,
            io_style: None,
            player_count: None,
            input_rate: None,
            ping_rate: None,
            spare_mode: None,
            access: Access::Client,
            bot_thread_count: None,
            seed: 1,
        }
    }

    /// Returns the plans of all matches. `default_count` applies without `--matches`.
    pub fn plan_matches(&self, name_prefix: &str, default_count: usize) -> Vec<MatchPlan> {
        let match_count = self.match_count.map_or(default_count, NonZeroUsize::get);
        (0..match_count).map(|index| self.plan_match(name_prefix, index)).collect()
    }

    /// Returns the plan of the match with `index`.
    pub fn plan_match(&self, name_prefix: &str, index: usize) -> MatchPlan {
        let profile = self.profile.unwrap_or(Profile::Full);
        let rank = NonZeroU32::MIN.saturating_add((index % MAX_RANK) as u32);
        let mut workload = profile.get_workload(rank);
        if let Some(player_count) = self.player_count {
            workload.input_rate =
                workload.input_rate * u32::from(player_count) / workload.player_count as u32;
            workload.player_count = player_count.into();
        }
        workload.input_rate = self.input_rate.unwrap_or(workload.input_rate);
        MatchPlan {
            name: format!("{name_prefix}-{index}"),
            profile,
            rank,
            workload,
            memory_mib: self.memory_mib,
            // The parity of the bits, unlike that of the index, is independent of any round-robin.
            io_style: self
                .io_style
                .unwrap_or([IoStyle::Wake, IoStyle::Drain][index.count_ones() as usize % 2]),
            ping_rate: self.ping_rate.unwrap_or(0.0),
            tick_limit: None,
            has_bad_players: false,
            spare_mode: self.spare_mode.unwrap_or_default(),
            primary_host: None,
            backup_host: None,
        }
    }

    /// Starts enough threads for the bots of `plans`.
    pub fn start_bot_threads(&self, plans: &[MatchPlan]) -> Result<Bots> {
        let input_rate: u64 = plans.iter().map(|plan| u64::from(plan.workload.input_rate)).sum();
        let default_count =
            (input_rate.div_ceil(INPUT_RATE_PER_THREAD.into()) as usize).min(crate::count_cores());
        let bot_count = plans.iter().map(|plan| plan.workload.player_count).sum();
        Bots::start_threads(
            self.bot_thread_count.map_or(default_count, NonZeroUsize::get),
            bot_count,
            self.seed,
        )
    }
}

/// One match and its bots.
#[derive(Debug, Clone)]
pub struct MatchPlan {
    /// The name of the match.
    pub name: String,
    /// The profile of the game.
    pub profile: Profile,
    /// The rank within a skewed load.
    pub rank: NonZeroU32,
    /// The players and their traffic.
    pub workload: Workload,
    /// The memory of the game, if it is not that of the profile.
    pub memory_mib: Option<u16>,
    /// When the game reads its socket.
    pub io_style: IoStyle,
    /// The pings per second of all players together.
    pub ping_rate: f32,
    /// The tick after which the game exits.
    pub tick_limit: Option<u32>,
    /// Whether every other player has a bad network, and one of three or more stops reading.
    pub has_bad_players: bool,
    /// How the spare is kept up to date.
    pub spare_mode: SpareMode,
    /// The host of the first primary.
    pub primary_host: Option<String>,
    /// The host of the first backup.
    pub backup_host: Option<String>,
}

impl MatchPlan {
    /// Returns the arguments of the game.
    pub fn list_arguments(&self, port: u16) -> Vec<String> {
        let mut arguments = vec![
            format!("--port={port}"),
            format!("--profile={}", format_choice(&self.profile)),
            format!("--rank={}", self.rank),
            format!("--io={}", format_choice(&self.io_style)),
        ];
        arguments.extend(self.memory_mib.map(|memory_mib| format!("--memory={memory_mib}")));
        arguments.extend(self.tick_limit.map(|tick_limit| format!("--ticks={tick_limit}")));
        arguments
    }

    /// Returns the request that starts the match from the executable `arena`.
    pub fn create_request(&self, arena: &Path) -> StartMatchRequest {
        StartMatchRequest {
            name: self.name.clone(),
            program: arena.to_string_lossy().into_owned(),
            arguments: self.list_arguments(GAME_PORT),
            udp_ports: vec![GAME_PORT],
            spare_mode: self.spare_mode,
            primary_host: self.primary_host.clone(),
            backup_host: self.backup_host.clone(),
            ..StartMatchRequest::default()
        }
    }

    /// Returns the plan of one bot for each of the first `workload.player_count` targets.
    pub fn plan_bots(&self, targets: impl IntoIterator<Item = Target>) -> Vec<BotPlan> {
        let Workload { player_count, input_rate, .. } = self.workload;
        let is_skewed = self.profile == Profile::Skewed;
        let get_weight = |index: usize| if is_skewed { ((index + 1) as f64).recip() } else { 1.0 };
        let total_weight: f64 = (0..player_count).map(get_weight).sum();
        let plan_bot = |(index, target)| {
            let is_bad = self.has_bad_players && matches!(target, Target::Token(_));
            BotPlan {
                target,
                input_interval: Duration::from_secs_f64(
                    total_weight / get_weight(index) / f64::from(input_rate),
                ),
                ping_probability: self.ping_rate / input_rate as f32,
                is_bursty: is_skewed,
                is_transient: is_skewed
                    && index >= PERMANENT_PLAYER_COUNT
                    && self.tick_limit.is_none(),
                is_impaired: is_bad && index % 2 == 1,
                is_slow_reader: is_bad && index == PERMANENT_PLAYER_COUNT,
                is_match_finite: self.tick_limit.is_some(),
                join_timeout: None,
            }
        };
        (0..player_count).zip(targets).map(plan_bot).collect()
    }
}

/// Returns the command-line spelling of `choice`.
pub fn format_choice(choice: &impl ValueEnum) -> String {
    choice.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

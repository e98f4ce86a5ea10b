//! The rules: movement, projectiles, collisions and scores.

use std::collections::HashMap;
use std::f32::consts::TAU;
use std::net::SocketAddrV4;
use std::ops::RangeInclusive;

use fastrand::Rng;
use zerocopy::IntoBytes;

use crate::profile::{MAX_PLAYER_COUNT, TICK_RATE, Workload};
use crate::terrain::Terrain;
use crate::wire::{Input, Update, compute_view_checksum, extend_hash, hash_bytes};

const WORLD_SIZE: f32 = 1024.0;
const PLAYER_RADIUS: f32 = 8.0;
const PLAYER_SPEED: f32 = 4.0;
const PROJECTILE_SPEED: f32 = 14.0;
/// With the reload time, this bounds the projectiles to two per player.
const PROJECTILE_LIFETIME_TICKS: u32 = 30;
const RELOAD_TICKS: u32 = 15;
const MAX_HEALTH: u8 = 3;
/// A player who sends nothing for this long is removed.
const IDLE_TIMEOUT_TICKS: u32 = 120 * TICK_RATE;
/// In a full match, a new player replaces one who has sent nothing for this long.
const EVICTION_IDLE_TICKS: u32 = TICK_RATE;

type Vector = [f32; 2];

#[derive(Default)]
struct Player {
    id: u32,
    position: Vector,
    velocity: Vector,
    health: u8,
    score: u16,
    reloaded_tick: u32,
    last_input_tick: u32,
    is_leaving: bool,
    applied_input_count: u32,
    last_input_sequence: u32,
    input_digest: u64,
}

struct Projectile {
    owner: SocketAddrV4,
    position: Vector,
    velocity: Vector,
    expiry_tick: u32,
}

pub struct Game {
    tick: u32,
    players: HashMap<SocketAddrV4, Player>,
    projectiles: Vec<Projectile>,
    terrain: Terrain,
    random: Rng,
    update_bytes: RangeInclusive<usize>,
    state_hash: u64,
    previous_state_hash: u64,
    /// The address and position of each player, in hash map order. Rebuilt in every tick.
    bodies: Vec<(SocketAddrV4, Vector)>,
    /// The players and projectiles as they appear in a view. Rebuilt in every tick.
    entities: Vec<[u16; 4]>,
}

impl Game {
    pub fn new(workload: &Workload, seed: u64) -> Self {
        let mut random = Rng::with_seed(seed);
        Self {
            tick: 0,
            players: HashMap::new(),
            projectiles: Vec::new(),
            terrain: Terrain::generate_terrain(workload, &mut random),
            update_bytes: workload.update_bytes.clone(),
            state_hash: random.u64(..),
            previous_state_hash: 0,
            random,
            bodies: Vec::new(),
            entities: Vec::new(),
        }
    }

    /// Applies `input`. Returns false if the sender is new and the match is full.
    pub fn apply_input(&mut self, source: SocketAddrV4, input: &Input) -> bool {
        let player = match self.players.get_mut(&source) {
            Some(player) if player.id == input.player_id.get() => player,
            _ => return self.add_player(source, input) && self.apply_input(source, input),
        };
        player.applied_input_count = player.applied_input_count.wrapping_add(1);
        player.last_input_sequence = input.sequence.get();
        player.input_digest = extend_hash(player.input_digest, input.compute_hash());
        player.last_input_tick = self.tick;
        player.is_leaving |= input.flags & Input::LEAVE != 0;
        player.velocity = input.movement.map(|axis| f32::from(axis) * (PLAYER_SPEED / 128.0));
        if input.flags & Input::FIRE != 0 && self.tick >= player.reloaded_tick {
            player.reloaded_tick = self.tick + RELOAD_TICKS;
            let (sine, cosine) = (f32::from(input.aim.get()) * (TAU / 65536.0)).sin_cos();
            self.projectiles.push(Projectile {
                owner: source,
                position: player.position,
                velocity: [cosine * PROJECTILE_SPEED, sine * PROJECTILE_SPEED],
                expiry_tick: self.tick + PROJECTILE_LIFETIME_TICKS,
            });
        }
        true
    }

    fn add_player(&mut self, source: SocketAddrV4, input: &Input) -> bool {
        self.players.remove(&source);
        if self.players.len() == MAX_PLAYER_COUNT {
            let is_idle =
                |player: &Player| self.tick - player.last_input_tick >= EVICTION_IDLE_TICKS;
            let idle_players = self.players.iter().filter(|(_, player)| is_idle(player));
            let Some((&address, _)) = idle_players.min_by_key(|(_, player)| player.last_input_tick)
            else {
                return false;
            };
            self.players.remove(&address);
        }
        let player = Player {
            id: input.player_id.get(),
            position: choose_position(&mut self.random),
            health: MAX_HEALTH,
            ..Player::default()
        };
        self.players.insert(source, player);
        true
    }

    /// Simulates `tick`. `entropy` is mixed into the state.
    pub fn run_tick(&mut self, tick: u32, entropy: u64) {
        self.tick = tick;
        self.move_players();
        self.move_projectiles();

        let mut hash = self.terrain.advance_terrain(extend_hash(self.state_hash, entropy));
        self.entities.clear();
        for player in self.players.values() {
            let [x, y] = player.position.map(quantize_coordinate);
            self.entities.push([x, y, player.score, u16::from(player.health)]);
            // Reading the whole terrain over time makes the hash depend on unchanging pages too.
            let ground = self.terrain.sample_cell(self.random.u64(..));
            hash = extend_hash(hash, player.input_digest ^ ground);
        }
        self.entities.extend(self.projectiles.iter().map(|projectile| {
            let [x, y] = projectile.position.map(quantize_coordinate);
            [x, y, 0, 0]
        }));
        self.previous_state_hash = self.state_hash;
        self.state_hash = extend_hash(hash, hash_bytes(self.entities.as_bytes()));
    }

    /// Moves each player, unless another player is in the way.
    fn move_players(&mut self) {
        self.bodies.clear();
        self.bodies
            .extend(self.players.iter().map(|(&address, player)| (address, player.position)));
        for (index, player) in self.players.values_mut().enumerate() {
            let target = add_vectors(player.position, player.velocity)
                .map(|coordinate| coordinate.clamp(0.0, WORLD_SIZE));
            let is_blocked = self.bodies.iter().any(|&(_, other)| {
                let distance = compute_squared_distance(target, other);
                distance < (2.0 * PLAYER_RADIUS).powi(2)
                    && distance < compute_squared_distance(player.position, other)
            });
            if !is_blocked {
                player.position = target;
                self.bodies[index].1 = target;
            }
        }
    }

    fn move_projectiles(&mut self) {
        let Self { tick, players, projectiles, terrain, random, bodies, .. } = self;
        projectiles.retain_mut(|projectile| {
            projectile.position = add_vectors(projectile.position, projectile.velocity);
            let hit = bodies.iter().find(|&&(address, position)| {
                compute_squared_distance(projectile.position, position) < PLAYER_RADIUS.powi(2)
                    && address != projectile.owner
            });
            let Some(victim) = hit.and_then(|(address, _)| players.get_mut(address)) else {
                return *tick < projectile.expiry_tick;
            };
            terrain.damage_cell(random.u64(..));
            victim.health -= 1;
            if victim.health == 0 {
                victim.health = MAX_HEALTH;
                victim.position = choose_position(random);
                if let Some(owner) = players.get_mut(&projectile.owner) {
                    owner.score = owner.score.saturating_add(1);
                }
            }
            false
        });
    }

    /// Appends each player's update of the latest tick to `datagrams` and its address to
    /// `recipients`, then removes the players for whom it was the last. Returns the update size.
    pub fn write_updates(
        &mut self,
        due_at: u64,
        is_match_over: bool,
        datagrams: &mut Vec<u8>,
        recipients: &mut Vec<SocketAddrV4>,
    ) -> usize {
        let update_bytes = self.random.usize(self.update_bytes.clone());
        let view_bytes = update_bytes - size_of::<Update>();
        self.players.retain(|&address, player| {
            // The view is a window of the entity list, followed by terrain.
            let header_start = datagrams.len();
            datagrams.resize(header_start + size_of::<Update>(), 0);
            let view_start = datagrams.len();
            let entities = self.entities[self.random.usize(..self.entities.len())..].as_bytes();
            datagrams.extend_from_slice(&entities[..entities.len().min(view_bytes)]);
            let missing_bytes = view_start + view_bytes - datagrams.len();
            let patch = self.terrain.get_patch(self.random.u64(..), missing_bytes.div_ceil(8));
            datagrams.extend_from_slice(&patch.as_bytes()[..missing_bytes]);

            let is_idle = self.tick - player.last_input_tick >= IDLE_TIMEOUT_TICKS;
            let is_last = is_match_over || player.is_leaving || is_idle;
            let update = Update {
                kind: Update::KIND,
                flags: if is_last { Update::LAST } else { 0 },
                score: player.score.into(),
                player_id: player.id.into(),
                tick: self.tick.into(),
                applied_input_count: player.applied_input_count.into(),
                last_input_sequence: player.last_input_sequence.into(),
                view_checksum: compute_view_checksum(&datagrams[view_start..]).into(),
                state_hash: self.state_hash.into(),
                previous_state_hash: self.previous_state_hash.into(),
                input_digest: player.input_digest.into(),
                due_at: due_at.into(),
            };
            datagrams[header_start..view_start].copy_from_slice(update.as_bytes());
            recipients.push(address);
            !is_last
        });
        update_bytes
    }

    /// Returns a line with the tick, the number of players, the best score and the state hash.
    pub fn format_scoreboard(&self) -> String {
        let best_score = self.players.values().map(|player| player.score).max().unwrap_or(0);
        format!(
            "tick={} players={} best_score={best_score} state_hash={:016x}",
            self.tick,
            self.players.len(),
            self.state_hash
        )
    }
}

fn choose_position(random: &mut Rng) -> Vector {
    [random.f32() * WORLD_SIZE, random.f32() * WORLD_SIZE]
}

fn add_vectors(left: Vector, right: Vector) -> Vector {
    [left[0] + right[0], left[1] + right[1]]
}

fn compute_squared_distance(left: Vector, right: Vector) -> f32 {
    (left[0] - right[0]).powi(2) + (left[1] - right[1]).powi(2)
}

fn quantize_coordinate(coordinate: f32) -> u16 {
    (coordinate * (65535.0 / WORLD_SIZE)) as u16
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::num::NonZeroU32;

    use super::*;
    use crate::profile::Profile;

    fn create_game() -> Game {
        Game::new(&Profile::Small.get_workload(NonZeroU32::MIN), 1)
    }

    fn get_address(port: u16) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, port)
    }

    fn add_player_at(game: &mut Game, port: u16, position: Vector) {
        assert!(game.apply_input(get_address(port), &Input::default()));
        game.players.get_mut(&get_address(port)).unwrap().position = position;
    }

    #[test]
    fn third_hit_scores_a_point() {
        let mut game = create_game();
        add_player_at(&mut game, 1, [100.0, 100.0]);
        add_player_at(&mut game, 2, [170.0, 100.0]);
        for tick in 1..=3 * RELOAD_TICKS {
            game.apply_input(get_address(1), &Input { flags: Input::FIRE, ..Input::default() });
            game.run_tick(tick, 0);
        }
        assert_eq!(game.players[&get_address(1)].score, 1);
        assert_eq!(game.players[&get_address(2)].health, MAX_HEALTH);
    }

    #[test]
    fn player_stops_in_front_of_another() {
        let mut game = create_game();
        add_player_at(&mut game, 1, [100.0, 100.0]);
        add_player_at(&mut game, 2, [150.0, 100.0]);
        game.apply_input(get_address(1), &Input { movement: [64, 0], ..Input::default() });
        (1..=60).for_each(|tick| game.run_tick(tick, 0));
        assert_eq!(game.players[&get_address(1)].position, [134.0, 100.0]);
    }

    #[test]
    fn full_match_admits_a_player_only_in_place_of_an_idle_one() {
        let mut game = create_game();
        (0..MAX_PLAYER_COUNT as u16).for_each(|port| add_player_at(&mut game, port, [0.0, 0.0]));
        assert!(!game.apply_input(get_address(1000), &Input::default()));
        game.run_tick(EVICTION_IDLE_TICKS, 0);
        assert!(game.apply_input(get_address(1000), &Input::default()));
        assert_eq!(game.players.len(), MAX_PLAYER_COUNT);
    }
}

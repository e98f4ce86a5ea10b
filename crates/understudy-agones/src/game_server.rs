//! The state of the game server: its lifecycle, its attributes and its health check.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use understudy_protocol::agones::{
    AgonesSpec, Attributes, GameServerIdentity, GameServerState, HealthSpec, MAX_ATTRIBUTE_BYTES,
    SdkReport, SdkUpdate,
};
use understudy_protocol::program::Port;
use understudy_protocol::time::{GuestTime, WallTime};

use crate::call::{CallError, CallResult, Code, Request, Response};
use crate::{attributes, messages};

/// The time from `Shutdown` to the stop signal, in which the program can exit by itself.
pub const SHUTDOWN_SIGNAL_DELAY: Duration = Duration::from_secs(1);

/// The time from that signal to SIGKILL. It is the default of Kubernetes.
pub const SHUTDOWN_GRACE_PERIOD: Duration = Duration::from_secs(30);

const LAST_ALLOCATED_KEY: &str = "agones.dev/last-allocated";

/// The clocks of the match.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Time {
    /// The monotonic clock, which stands still during a freeze.
    pub monotonic: GuestTime,
    /// The wall clock.
    pub wall: WallTime,
}

/// What the runtime must do to the program.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Termination {
    /// Sends this signal to the first process.
    Signal(u8),
    /// Ends the match for this reason.
    Abort(String),
}

/// A change from `Ready` that an allocation in the arbiter may precede.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Withdrawal {
    state: GameServerState,
    /// The length of a reservation that ends.
    duration: Option<Duration>,
    /// The first version that has the change.
    version: u64,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
enum TimerAction {
    EndReservation,
    SendStopSignal,
    Kill,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GameServer {
    name: String,
    uid: String,
    address: Ipv4Addr,
    ports: Vec<(String, u16)>,
    health: HealthSpec,
    stop_signal: u8,
    started_at: Time,
    /// The state that the program sees.
    state: GameServerState,
    withdrawal: Option<Withdrawal>,
    timer: Option<(GuestTime, TimerAction)>,
    /// The later of the first readiness and the latest ping. `None` until the program is ready.
    healthy_at: Option<GuestTime>,
    /// When the program or an operator first asked for the end.
    deleted_at: Option<WallTime>,
    attributes: Attributes,
    /// For the labels and for the annotations, the version in which the program last changed each key.
    key_versions: [BTreeMap<String, u64>; 2],
    allocated_at: Option<WallTime>,
    allocation_count: u64,
    version: u64,
    reported_version: u64,
}

/// Returns each declared port number with its name. The first is `default`, unless any has a given name.
fn name_ports(spec: &AgonesSpec, ports: &[Port]) -> Vec<(String, u16)> {
    let mut named_ports: Vec<(String, u16)> = Vec::new();
    for port in ports {
        if named_ports.iter().any(|&(_, number)| number == port.number) {
            continue;
        }
        let port_count = named_ports.len();
        let given_names = spec.port_names.iter().filter(|&(_, &number)| number == port.number);
        named_ports.extend(given_names.map(|(name, &number)| (name.clone(), number)));
        if named_ports.len() == port_count {
            let name = match port_count == 0 && spec.port_names.is_empty() {
                true => "default".to_owned(),
                false => format!("{}-{}", port.transport, port.number),
            };
            named_ports.push((name, port.number));
        }
    }
    named_ports
}

fn list_string_maps(attributes: &mut Attributes) -> [&mut BTreeMap<String, String>; 2] {
    [&mut attributes.labels, &mut attributes.annotations]
}

fn count_seconds(time: WallTime) -> i64 {
    Duration::from_nanos(time.0).as_secs() as i64
}

impl GameServer {
    pub fn new(
        spec: &AgonesSpec,
        ports: &[Port],
        address: Ipv4Addr,
        stop_signal: u8,
        now: Time,
    ) -> Self {
        Self {
            name: String::new(),
            uid: String::new(),
            address,
            ports: name_ports(spec, ports),
            health: spec.health,
            stop_signal,
            started_at: now,
            state: GameServerState::Scheduled,
            withdrawal: None,
            timer: None,
            healthy_at: None,
            deleted_at: None,
            attributes: spec.create_attributes(),
            key_versions: Default::default(),
            allocated_at: None,
            allocation_count: 0,
            version: 1,
            reported_version: 0,
        }
    }

    pub fn set_identity(&mut self, identity: &GameServerIdentity) {
        (self.name, self.uid) = (identity.name.clone(), identity.uid.clone());
        self.attributes.labels = identity.labels.clone();
    }

    /// Returns a number that increases with each change.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn handle_request(&mut self, now: Time, request: Request) -> CallResult {
        match request {
            Request::Ready => self.request_state(now, GameServerState::Ready, None),
            Request::Allocate => self.request_state(now, GameServerState::Allocated, None),
            Request::Shutdown => self.request_state(now, GameServerState::Shutdown, None),
            Request::Reserve { seconds } => {
                let duration = (seconds > 0).then(|| Duration::from_secs(seconds as u64));
                self.request_state(now, GameServerState::Reserved, duration)
            }
            Request::GetGameServer => Ok(self.describe_state()),
            Request::GetCounter(name) => attributes::get_counter(&self.attributes, name),
            Request::GetList(name) => attributes::get_list(&self.attributes, name),
            Request::SetLabel(pair) => self.change_attributes(|it| attributes::set_label(it, pair)),
            Request::SetAnnotation(pair) => {
                self.change_attributes(|it| attributes::set_annotation(it, pair))
            }
            Request::UpdateCounter(update) => {
                self.change_attributes(|it| attributes::update_counter(it, update))
            }
            Request::UpdateList(name, update) => {
                self.change_attributes(|it| attributes::update_list(it, name, update))
            }
            Request::AddListValue(request) => {
                self.change_attributes(|it| attributes::add_list_value(it, request))
            }
            Request::RemoveListValue(request) => {
                self.change_attributes(|it| attributes::remove_list_value(it, request))
            }
        }
    }

    /// Applies `change` whole or not at all. An allocation can exceed the limit on the size, so a change
    /// that adds nothing is always allowed.
    fn change_attributes(
        &mut self,
        change: impl FnOnce(&mut Attributes) -> CallResult,
    ) -> CallResult {
        let mut attributes = self.attributes.clone();
        let response = change(&mut attributes)?;
        let byte_count = attributes.count_bytes();
        if byte_count > MAX_ATTRIBUTE_BYTES && byte_count > self.attributes.count_bytes() {
            let message = format!(
                "labels, annotations, counters and lists would take {byte_count} bytes; the limit is {MAX_ATTRIBUTE_BYTES}"
            );
            return Err(CallError::new(Code::ResourceExhausted, message));
        }
        self.version += u64::from(attributes != self.attributes);
        let mut previous = std::mem::replace(&mut self.attributes, attributes);
        let maps =
            list_string_maps(&mut self.attributes).into_iter().zip(list_string_maps(&mut previous));
        for ((map, previous_map), versions) in maps.zip(&mut self.key_versions) {
            let changes = map.iter().filter(|&(key, value)| previous_map.get(key) != Some(value));
            versions.extend(changes.map(|(key, _)| (key.clone(), self.version)));
        }
        Ok(response)
    }

    /// The arbiter allocates a match while its copy is `Ready`. So the program sees that it has withdrawn
    /// such a match only once that copy has changed.
    fn request_state(
        &mut self,
        now: Time,
        state: GameServerState,
        duration: Option<Duration>,
    ) -> CallResult {
        use GameServerState::{Allocated, Ready, Reserved, Shutdown};
        match (self.state, state) {
            (Shutdown, _) => {}
            (_, Ready | Reserved | Allocated) if self.deleted_at.is_some() => {}
            (Ready, Ready) if self.withdrawal.is_none() => {}
            (Ready, Reserved | Allocated) => {
                self.version += 1;
                self.withdrawal = Some(Withdrawal { state, duration, version: self.version });
            }
            _ => self.enter_state(now, state, duration),
        }
        Ok(Response::EMPTY)
    }

    fn enter_state(&mut self, now: Time, state: GameServerState, duration: Option<Duration>) {
        (self.state, self.withdrawal) = (state, None);
        self.version += 1;
        if state == GameServerState::Shutdown {
            if self.deleted_at.is_none() {
                self.timer =
                    Some((now.monotonic + SHUTDOWN_SIGNAL_DELAY, TimerAction::SendStopSignal));
                self.deleted_at = Some(now.wall);
            }
            return;
        }
        self.timer = duration.map(|it| (now.monotonic + it, TimerAction::EndReservation));
        self.healthy_at.get_or_insert(now.monotonic);
        if state == GameServerState::Allocated {
            self.allocated_at = Some(now.wall);
        }
    }

    /// Applies `update`, unless it is a repetition or is outdated.
    pub fn apply_update(&mut self, now: Time, update: &SdkUpdate) {
        match *update {
            SdkUpdate::Stored(version) => {
                if let Some(withdrawal) = self.withdrawal.filter(|it| it.version <= version) {
                    self.enter_state(now, withdrawal.state, withdrawal.duration);
                }
            }
            SdkUpdate::Allocated { allocation_count, .. }
                if allocation_count <= self.allocation_count => {}
            SdkUpdate::Allocated {
                allocation_count,
                allocated_at,
                stored_version,
                ref labels,
                ref annotations,
            } => {
                self.allocation_count = allocation_count;
                let maps =
                    list_string_maps(&mut self.attributes).into_iter().zip([labels, annotations]);
                for ((map, stored_map), versions) in maps.zip(&self.key_versions) {
                    let is_stored =
                        |key: &String| versions.get(key).is_none_or(|&it| it <= stored_version);
                    map.extend(stored_map.clone().into_iter().filter(|(key, _)| is_stored(key)));
                }
                match self.deleted_at {
                    Some(_) => self.version += 1,
                    None => {
                        let time = Time { wall: allocated_at, ..now };
                        self.enter_state(time, GameServerState::Allocated, None);
                    }
                }
            }
        }
    }

    /// Shows that an operator stops the match. That stop sends the signals, and has a timeout of its own.
    pub fn record_stop(&mut self, now: Time) {
        if self.deleted_at.is_none() {
            (self.deleted_at, self.withdrawal, self.timer) = (Some(now.wall), None, None);
            self.version += 1;
        }
    }

    pub fn record_health_ping(&mut self, now: Time) {
        if let Some(healthy_at) = &mut self.healthy_at {
            *healthy_at = now.monotonic;
        }
    }

    /// Agones counts a failure at each multiple of the period that is over one period after a ping. This is
    /// the longest silence that it can tolerate.
    fn get_health_timeout(&self) -> Duration {
        let period = Duration::from_secs(self.health.period_seconds.into());
        period * (u32::from(self.health.failure_threshold) + 1)
    }

    fn get_health_deadline(&self) -> Option<GuestTime> {
        let is_checked = self.health.period_seconds > 0 && self.deleted_at.is_none();
        let initial_delay = Duration::from_secs(self.health.initial_delay_seconds.into());
        let healthy_at = self.healthy_at.filter(|_| is_checked)?;
        Some(healthy_at.max(self.started_at.monotonic + initial_delay) + self.get_health_timeout())
    }

    pub fn get_next_deadline(&self) -> Option<GuestTime> {
        self.timer.map(|(time, _)| time).into_iter().chain(self.get_health_deadline()).min()
    }

    pub fn handle_timeout(&mut self, now: Time) -> Option<Termination> {
        if self.get_health_deadline().is_some_and(|deadline| deadline <= now.monotonic) {
            let seconds = self.get_health_timeout().as_secs();
            return Some(Termination::Abort(format!(
                "the program is unhealthy: it sent no health ping to the Agones SDK server for {seconds} s"
            )));
        }
        match self.timer.take_if(|(time, _)| *time <= now.monotonic)?.1 {
            TimerAction::EndReservation => {
                self.enter_state(now, GameServerState::Ready, None);
                None
            }
            TimerAction::SendStopSignal => {
                self.timer = Some((now.monotonic + SHUTDOWN_GRACE_PERIOD, TimerAction::Kill));
                Some(Termination::Signal(self.stop_signal))
            }
            TimerAction::Kill => Some(Termination::Signal(9)),
        }
    }

    /// Returns the state if it has changed since the previous call.
    pub fn take_report(&mut self) -> Option<SdkReport> {
        (std::mem::replace(&mut self.reported_version, self.version) != self.version).then(|| {
            SdkReport {
                version: self.version,
                state: match self.deleted_at {
                    Some(_) => GameServerState::Shutdown,
                    None => self.withdrawal.map_or(self.state, |withdrawal| withdrawal.state),
                },
                has_been_ready: self.healthy_at.is_some(),
                awaited_version: self.withdrawal.map(|withdrawal| withdrawal.version),
                allocation_count: self.allocation_count,
                attributes: self.attributes.clone(),
            }
        })
    }

    /// Returns the answer to `GetGameServer`.
    pub fn describe_state(&self) -> Response {
        let Attributes { labels, mut annotations, counters, lists } = self.attributes.clone();
        annotations.extend(self.allocated_at.map(|time| {
            (
                LAST_ALLOCATED_KEY.to_owned(),
                humantime::format_rfc3339_nanos(time.into()).to_string(),
            )
        }));
        let object_meta = messages::ObjectMeta {
            name: self.name.clone(),
            namespace: "default".to_owned(),
            uid: self.uid.clone(),
            resource_version: self.version.to_string(),
            generation: self.version as i64,
            creation_timestamp: count_seconds(self.started_at.wall),
            deletion_timestamp: self.deleted_at.map_or(0, count_seconds),
            annotations,
            labels,
        };
        let health = messages::Health {
            disabled: self.health.period_seconds == 0,
            period_seconds: self.health.period_seconds.into(),
            failure_threshold: self.health.failure_threshold.into(),
            initial_delay_seconds: self.health.initial_delay_seconds.into(),
        };
        let address = self.address.to_string();
        let ports = self.ports.iter().cloned();
        let counters = counters.into_iter().map(|(name, it)| {
            (name, messages::CounterStatus { count: it.count, capacity: it.capacity })
        });
        let lists = lists.into_iter().map(|(name, it)| {
            (name, messages::ListStatus { capacity: it.capacity, values: it.values })
        });
        let status = messages::Status {
            state: format!("{:?}", self.state),
            address: address.clone(),
            addresses: vec![messages::Address { r#type: "InternalIP".to_owned(), address }],
            ports: ports.map(|(name, port)| messages::Port { name, port: port.into() }).collect(),
            counters: counters.collect(),
            lists: lists.collect(),
        };
        let spec = messages::Spec { health };
        Response::GameServer(Box::new(messages::GameServer { object_meta, spec, status }))
    }
}

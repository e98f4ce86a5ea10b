//! The Prometheus metrics of a gateway. No metric has a label for each match or destination.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use understudy_operator::gateway::GatewayLimits;
use understudy_protocol::destination::FailureCause;

type Label = [(&'static str, &'static str); 1];

const RESOURCE_NAMES: [&str; 3] = ["matches", "connections", "buffer_bytes"];

#[derive(Debug)]
pub(crate) struct Metrics {
    registry: Registry,
    /// In the order of `RESOURCE_NAMES`.
    capacities: [i64; 3],
    usage: Family<Label, Gauge>,
    failures: Family<Label, Counter>,
    pub sent_bytes: Counter,
    pub received_bytes: Counter,
}

impl Metrics {
    pub fn new(limits: &GatewayLimits) -> Self {
        let mut metrics = Self {
            registry: Registry::with_prefix("understudy_gateway"),
            capacities: [
                limits.match_capacity.get().into(),
                limits.connection_capacity.get().into(),
                limits.buffer_capacity.as_u64() as i64,
            ],
            usage: Family::default(),
            failures: Family::default(),
            sent_bytes: Counter::default(),
            received_bytes: Counter::default(),
        };
        let capacity = Family::<Label, Gauge>::default();
        for (name, value) in RESOURCE_NAMES.into_iter().zip(metrics.capacities) {
            capacity.get_or_create(&[("resource", name)]).set(value);
        }
        let registry = &mut metrics.registry;
        registry.register("capacity", "The limit on a resource", capacity);
        registry.register("usage", "The use of a resource", metrics.usage.clone());
        registry.register("failures", "Failed connections and lookups", metrics.failures.clone());
        registry.register("sent_bytes", "Bytes sent to backends", metrics.sent_bytes.clone());
        registry.register("received_bytes", "Bytes from backends", metrics.received_bytes.clone());
        metrics
    }

    pub fn record_failure(&self, cause: FailureCause) {
        let name = match cause {
            FailureCause::NotAllowed => "not_allowed",
            FailureCause::UnknownName | FailureCause::ResolverFailed => "lookup",
            FailureCause::ConnectionLimit | FailureCause::BufferLimit => "capacity",
            FailureCause::Errno(_) | FailureCause::GatewayLost | FailureCause::NoGateway => {
                "socket"
            }
        };
        self.failures.get_or_create(&[("cause", name)]).inc();
    }

    /// `free_amounts` are the unused matches, connections and buffer bytes.
    pub fn encode_text(&self, free_amounts: [usize; 3]) -> String {
        for (index, name) in RESOURCE_NAMES.into_iter().enumerate() {
            let used_amount = self.capacities[index] - free_amounts[index] as i64;
            self.usage.get_or_create(&[("resource", name)]).set(used_amount);
        }
        let mut text = String::new();
        encode(&mut text, &self.registry).expect("a String accepts every write");
        text
    }
}

//! The Prometheus metrics of a proxy. No metric has a label for each match or client.

use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

/// Clones share their values.
#[derive(Debug, Clone, Default)]
pub(crate) struct Metrics {
    pub(crate) sessions: Gauge,
    pub(crate) replaced_sessions: Counter,
    pub(crate) received_datagrams: Counter,
    pub(crate) refused_datagrams: Counter,
    pub(crate) sent_datagrams: Counter,
    pub(crate) unsent_datagrams: Counter,
    pub(crate) limited_datagrams: Counter,
    pub(crate) websockets: Gauge,
    pub(crate) refused_websocket_messages: Counter,
    pub(crate) routes: Gauge,
    pub(crate) unserved_routes: Gauge,
    pub(crate) table_read_failures: Counter,
}

impl Metrics {
    pub(crate) fn encode_text(&self) -> String {
        let mut registry = Registry::with_prefix("understudy_relay");
        for (name, help, gauge) in [
            ("sessions", "Sockets of UDP and TCP clients", &self.sessions),
            ("websockets", "Connections of browsers with a valid token", &self.websockets),
            ("routes", "Routes of the group", &self.routes),
            ("unserved_routes", "Routes whose port cannot be bound", &self.unserved_routes),
        ] {
            registry.register(name, help, gauge.clone());
        }
        for (name, help, counter) in [
            ("replaced_sessions", "Clients that another relay has taken", &self.replaced_sessions),
            ("received_datagrams", "Datagrams from clients", &self.received_datagrams),
            ("refused_datagrams", "Those without a valid token or room", &self.refused_datagrams),
            ("sent_datagrams", "Datagrams to clients", &self.sent_datagrams),
            ("unsent_datagrams", "Datagrams that the kernel has refused", &self.unsent_datagrams),
            ("limited_datagrams", "Those beyond the amplification limit", &self.limited_datagrams),
            (
                "refused_websocket_messages",
                "No packet for an agent",
                &self.refused_websocket_messages,
            ),
            ("table_read_failures", "Failed reads of the routes", &self.table_read_failures),
        ] {
            registry.register(name, help, counter.clone());
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("a String accepts every write");
        text
    }
}

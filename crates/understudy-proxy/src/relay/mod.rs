//! What a hosted proxy does besides forwarding. It runs on a tokio runtime, apart from the workers.

mod agents;
mod monitoring;
mod routes;
mod websocket;

pub(crate) use self::agents::AgentSet;
pub use self::monitoring::Monitor;
pub use self::routes::RouteFollower;
pub use self::websocket::{WebSocketServer, load_tls_config};

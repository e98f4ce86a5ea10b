//! The gateway: it holds the real sockets of the outbound connections of matches, so that a failover
//! neither resets a connection nor repeats a request.
//!
//! [`run_gateway`] is the process. A [`Relay`] serves the frames of one match, whatever carries them.

mod lookups;
mod metrics;
mod relay;
mod resources;
mod service;
mod session;

pub use self::relay::{FrameError, Relay};
pub use self::resources::Resources;
pub use self::service::run_gateway;

//! Sans-I/O state machines. They receive time and seeds as parameters, so the agent and the simulator
//! drive the same code.

pub mod authority;
mod byte_queue;
pub mod clock;
pub mod detector;
pub mod digest;
pub mod overload;
pub mod placement;
pub mod quorum;
pub mod replica;
pub mod session;
pub mod transfer;

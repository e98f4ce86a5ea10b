//! What the test programs of this crate share.

pub mod guest;
pub mod machine;
#[macro_use]
pub mod system;

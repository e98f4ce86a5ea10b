//! What the tests of several crates share. Every function panics on failure.

mod allocator;
mod browser;
mod command;
mod isolation;
mod wait;

pub use self::allocator::CountingAllocator;
pub use self::browser::Browser;
pub use self::command::{assert_success, expect_failure, expect_success};
pub use self::isolation::{enter_network_namespace, enter_wrapper};
pub use self::wait::{wait_until, wait_until_async};

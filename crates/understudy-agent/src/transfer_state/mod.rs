//! The state that the transfers of one host share. The tasks that use it are in `transfer`.

pub mod acquisitions;
pub mod images;
pub mod scheduler;
pub mod tree_copies;

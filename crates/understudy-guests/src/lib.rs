//! Guest programs and servers that test and benchmark the runtime.
//!
//! `programs/` holds one small program for each behaviour of Linux. `servers/` holds one 30 Hz
//! server for each language runtime; all speak the protocol of [`protocol`]. None of them links
//! anything of Understudy. They are built from this source tree when they are needed.

pub mod backend;
pub mod build;
pub mod driver;
pub mod jobs;
pub mod protocol;

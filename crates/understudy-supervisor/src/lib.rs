//! The host side of match processes: starting them, exchanging steps and snapshots with them, and
//! serving their files.

mod cgroups;
mod chunk;
mod chunk_buffer;
mod compatibility;
mod content_access;
mod content_cache;
mod content_service;
mod error;
mod export;
mod host_files;
mod interpreter;
mod launcher;
mod memory_monitor;
mod page_buffer;
mod process_memory;
mod progress;
pub mod runner;
mod runtime_executable;
mod scheduling;
mod services;
mod snapshot;
mod snapshot_port;
mod step_channel;
mod system_index;
mod tree_capture;
mod visibility;

pub use chunk_buffer::ChunkBuffer;
pub use compatibility::{get_compatibility_class, has_cpuid_faulting};
pub use content_access::ContentPolicy;
pub use content_cache::{ContentCache, ContentWriter, MAX_VERIFICATION_AGE, TreePart};
pub use error::{ProcessError, SnapshotError};
pub use export::{ExportDelay, unpack_archive};
pub use host_files::HostFiles;
pub use launcher::{Launcher, MatchProcess};
pub use memory_monitor::read_private_bytes;
pub use page_buffer::{BufferedSnapshot, PageBuffer, count_manifest_bytes};
pub use progress::Progress;
pub use runtime_executable::{RuntimeExecutable, RuntimeTable};
pub use scheduling::{read_cpu_time, use_idle_priority};
pub use snapshot::{Snapshot, StagingPass};
pub use snapshot_port::SnapshotPort;
pub use step_channel::StepChannel;
pub use system_index::SystemScanner;
pub use understudy_channel::control::MAX_CHUNK_PAGES;
pub use understudy_channel::manifest::MAX_MANIFEST_BYTES;

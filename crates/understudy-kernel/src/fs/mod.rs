//! The file system: logged host files under an in-memory overlay, with a virtual `/proc`, `/sys`,
//! `/dev` and part of `/etc`.

pub(crate) mod attributes;
mod core_file;
mod data;
mod declared;
pub(crate) mod device;
mod directory;
pub(crate) mod export;
mod generated;
mod host;
pub(crate) mod inotify;
mod layout;
pub(crate) mod locks;
pub(crate) mod mapping;
mod namespace;
pub(crate) mod node;
mod open;
mod permissions;
mod process;
pub(crate) mod process_directory;
mod regular;
pub(crate) mod resolve;
pub(crate) mod status;
mod system;
pub(crate) mod tree;
mod view_table;
mod view_times;
pub(crate) mod views;

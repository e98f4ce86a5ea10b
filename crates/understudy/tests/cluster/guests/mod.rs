//! Unmodified servers on a cluster, with clients that reach them through the proxy.

mod disks;
mod drift;
mod endings;
mod files;
mod hosts;
mod isolation;
mod proxied_match;
mod redis;
mod streams;
mod teeworlds;
mod tick_servers;

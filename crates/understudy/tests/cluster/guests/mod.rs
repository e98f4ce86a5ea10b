//! Unmodified servers on a cluster, with clients that reach them through the proxy.

mod backends;
mod backlog;
mod browsers;
mod computation;
mod disks;
mod drift;
mod endings;
mod files;
mod gateway_cluster;
mod hosts;
mod images;
mod isolation;
mod outbound;
mod player_addresses;
mod proxied_match;
mod redis;
mod relays;
mod routes;
mod streams;
mod system_files;
mod teeworlds;
mod tick_servers;

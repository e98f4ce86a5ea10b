//! Real clients against replicas of [`super::PlayerSessions`], in virtual time. Every test also
//! checks the invariants of [`world::World`] on each packet and event.

mod backlog;
mod delivery;
mod failover;
mod game;
mod gateway;
mod half_close;
mod history;
mod known_issues;
mod lifecycle;
mod network;
mod path_mtu;
mod reachability;
mod relay;
mod security;
mod sources;
mod world;

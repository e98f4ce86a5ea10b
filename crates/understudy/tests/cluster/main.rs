//! Tests that run real clusters of the built command, with checked players.

mod commands;
mod display;
mod failover;
mod fleet;
mod guests;
mod harness;
mod openarena;
mod pause;
mod peers;
mod players;
mod upgrade;

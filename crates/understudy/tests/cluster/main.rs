//! Tests that run real clusters of the built command, with checked players.

mod commands;
mod failover;
mod harness;
mod openarena;
mod pause;
mod players;

//! `understudy match`.

mod allocate;
mod control;
mod download;
mod inspect;
mod route;
mod start;

use anyhow::Result;

pub use self::start::{StartOptions, create_request};
use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct MatchArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    command: MatchCommand,
}

#[derive(clap::Subcommand)]
enum MatchCommand {
    /// Start a match, and wait until it is listening and protected. Safe to retry
    Start(Box<start::StartArguments>),
    /// Take a ready match out of a pool
    Allocate(allocate::AllocateArguments),
    /// List matches
    List(inspect::ListArguments),
    /// Show the state and the failover history of a match
    Show(inspect::ShowArguments),
    /// Issue connect tokens, one for each player
    #[command(alias = "tokens")]
    Token(control::TokenArguments),
    /// Make the relays of a group serve a match until it ends, and print its public port or routing tokens
    Route(route::RouteArguments),
    /// List the routes of a relay group
    Routes(route::RoutesArguments),
    /// Print the standard output and standard error of a match
    Logs(download::LogsArguments),
    /// Download the files that a match has written
    Files(download::FilesArguments),
    /// Download the recording of a match that was started with --record
    Recording(download::RecordingArguments),
    /// Move a member of a match to another host
    Migrate(control::MigrateArguments),
    /// Send a signal to the program of a match
    Signal(control::SignalArguments),
    /// Send SIGTERM, then SIGKILL after a timeout, and wait until the match has ended
    Stop(control::StopArguments),
    /// Remove an ended or lost match, which frees its name
    Remove(control::RemoveArguments),
}

pub async fn run_command(arguments: MatchArguments) -> Result<()> {
    let client = &arguments.connection.create_client()?;
    match arguments.command {
        MatchCommand::Start(arguments) => start::start_match(client, *arguments).await,
        MatchCommand::Allocate(arguments) => allocate::allocate_match(client, arguments).await,
        MatchCommand::List(arguments) => inspect::list_matches(client, arguments).await,
        MatchCommand::Show(arguments) => inspect::show_match(client, arguments).await,
        MatchCommand::Token(arguments) => control::issue_tokens(client, arguments).await,
        MatchCommand::Route(arguments) => route::create_route(client, arguments).await,
        MatchCommand::Routes(arguments) => route::list_routes(client, arguments).await,
        MatchCommand::Logs(arguments) => download::print_logs(client, arguments).await,
        MatchCommand::Files(arguments) => download::download_files(client, arguments).await,
        MatchCommand::Recording(arguments) => download::download_recording(client, arguments).await,
        MatchCommand::Migrate(arguments) => control::migrate_match(client, arguments).await,
        MatchCommand::Signal(arguments) => control::signal_match(client, arguments).await,
        MatchCommand::Stop(arguments) => control::stop_match(client, arguments).await,
        MatchCommand::Remove(arguments) => control::remove_match(client, arguments).await,
    }
}

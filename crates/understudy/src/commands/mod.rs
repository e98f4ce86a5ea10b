//! One module for each command.

mod agent;

mod arbiter;

mod check;

mod bench;

mod cluster;

mod completions;

mod doctor;

mod demo;

mod events;

mod gateway;

mod host;

mod image;

mod matches;

mod pool;

mod replay;

mod proxy;

mod shards;

mod token;

use std::process::ExitCode;

use anyhow::Result;

/// The commands.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a cluster with matches and bots on this machine, kill a host, and check the promises
    Demo(demo::DemoArguments),

    /// Start and stop a cluster on this machine, or create the files of a fleet
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),

    /// Start, inspect and stop matches
    Match(matches::MatchArguments),

    /// Keep matches ready for `match allocate`
    Pool(pool::PoolArguments),

    /// Print what has happened to matches, one JSON object a line
    Events(events::EventsArguments),

    /// Create and revoke tokens that allow only a part of the API
    Token(token::TokenArguments),

    /// List, drain and remove hosts
    Host(host::HostArguments),

    /// Store container images on the hosts
    Image(image::ImageArguments),

    /// Run the agent of one host
    Agent(agent::AgentArguments),

    /// Run a gateway, which holds the outbound connections of matches
    Gateway(gateway::GatewayArguments),

    /// Tell whether a server program is supported, without a cluster
    Check(check::CheckArguments),

    /// Reproduce a recorded match offline, and verify its outputs
    Replay(replay::ReplayArguments),

    /// Tell what this host supports
    Doctor,

    /// Let unmodified UDP and TCP clients join matches
    Proxy(proxy::ProxyArguments),

    /// Run the built-in arbiter, for the agents of one machine
    Arbiter(arbiter::ArbiterArguments),

    /// Measure freeze, latency and overhead, or inject faults, with every answer checked
    Bench(bench::BenchArguments),

    /// Print a shell completion script
    Completions(completions::CompletionsArguments),
}

impl Command {
    /// Runs the command. One that has an exit code of its own returns it directly.
    pub fn run_command(self) -> Result<ExitCode> {
        match self {
            Self::Cluster(command) => run_async(cluster::run_command(command))?,

            Self::Match(arguments) => run_async(matches::run_command(arguments))?,

            Self::Pool(arguments) => run_async(pool::run_command(arguments))?,

            Self::Events(arguments) => run_async(events::run_command(arguments))?,

            Self::Token(arguments) => run_async(token::run_command(arguments))?,

            Self::Host(arguments) => run_async(host::run_command(arguments))?,

            Self::Image(arguments) => run_async(image::run_command(arguments))?,

            Self::Agent(arguments) => agent::run_command(&arguments)?,

            Self::Gateway(arguments) => gateway::run_command(&arguments)?,

            Self::Check(arguments) => return check::run_command(arguments),

            Self::Replay(arguments) => replay::run_command(arguments)?,

            Self::Doctor => return doctor::run_command(),

            Self::Proxy(arguments) => run_async(proxy::run_command(arguments))?,

            Self::Arbiter(arguments) => run_async(arbiter::run_command(arguments))?,

            Self::Demo(arguments) => return demo::run_command(arguments),

            Self::Bench(arguments) => return bench::run_command(&arguments),

            Self::Completions(arguments) => completions::run_command(&arguments)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Runs `future` to completion on a single-threaded tokio runtime.
fn run_async<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

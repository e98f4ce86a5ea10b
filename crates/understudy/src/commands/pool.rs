//! `understudy pool`.

use anyhow::Result;
use clap::{Arg, ArgGroup};
use humantime::format_rfc3339_seconds;
use understudy_operator::ApiClient;
use understudy_operator::api::{
    CreatePoolRequest, MAX_WARM_COUNT, PoolInfo, StartMatchRequest, UpdatePoolRequest,
};

use super::matches::{StartOptions, create_request};
use crate::connection::ConnectionArguments;
use crate::images::pull_with_progress;
use crate::output::{escape_controls, print_json, print_line, print_titled_table};

#[derive(clap::Args)]
pub struct PoolArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    command: PoolCommand,
}

#[derive(clap::Subcommand)]
enum PoolCommand {
    /// Create a pool that keeps matches ready. They start in the background. Safe to retry
    Create(Box<CreateArguments>),
    /// List pools, and say why a template fails
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Change the size of a pool, or its whole template. Allocated matches play on
    Update(Box<UpdateArguments>),
    /// Remove a pool, and stop its matches that are not allocated
    Remove {
        /// The name of the pool
        name: String,
    },
}

fn create_warm_count_parser() -> impl clap::builder::TypedValueParser<Value = u32> {
    clap::value_parser!(u32).range(..=i64::from(MAX_WARM_COUNT))
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The name of the pool
    name: String,
    /// The number of ready matches to keep
    #[arg(long = "warm", value_name = "N", value_parser = create_warm_count_parser())]
    warm_count: u32,
    #[command(flatten)]
    template: StartOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[command(
    group = ArgGroup::new("source").args(["command", "image"]).multiple(true).requires("ports"),
    mut_group("ports", |group| group.required(false)),
    mut_args(make_template_optional),
)]
struct UpdateArguments {
    /// The name of the pool
    name: String,
    /// The number of ready matches to keep
    #[arg(long = "warm", value_name = "N", value_parser = create_warm_count_parser())]
    warm_count: Option<u32>,
    #[command(flatten)]
    template: StartOptions,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// An update has a whole template or no part of one.
fn make_template_optional(argument: Arg) -> Arg {
    match argument.get_id().as_str() {
        "name" | "warm_count" | "json" | "image" => argument,
        "command" => argument.required_unless_present("warm_count"),
        _ => argument.requires("source"),
    }
}

pub async fn run_command(arguments: PoolArguments) -> Result<()> {
    let client = &arguments.connection.create_client()?;
    match arguments.command {
        PoolCommand::Create(arguments) => {
            let CreateArguments { name, warm_count, template, json } = *arguments;
            let template = create_template(client, &name, template).await?;
            let request = CreatePoolRequest { name, warm_count, template };
            print_pool(&client.create_pool(&request).await?, json)
        }
        PoolCommand::List { json: true } => print_json(&client.list_pools().await?),
        PoolCommand::List { json: false } => print_pools(&client.list_pools().await?),
        PoolCommand::Update(arguments) => {
            let UpdateArguments { name, warm_count, template, json } = *arguments;
            let template = match template.program.has_program() {
                true => Some(create_template(client, &name, template).await?),
                false => None,
            };
            print_pool(
                &client.update_pool(&name, &UpdatePoolRequest { warm_count, template }).await?,
                json,
            )
        }
        PoolCommand::Remove { name } => {
            client.remove_pool(&name).await?;
            print_line(format!("pool {name} is removed"))
        }
    }
}

async fn create_template(
    client: &ApiClient,
    pool: &str,
    options: StartOptions,
) -> Result<StartMatchRequest> {
    let image = options.program.image.clone();
    let mut template = create_request(String::new(), options)?;
    let change = UpdatePoolRequest { warm_count: None, template: Some(template.clone()) };
    change.validate_values(pool).map_err(anyhow::Error::msg)?;
    if let Some(image) = &image {
        template.image_digest = Some(pull_with_progress(client, image, None).await?.image_digest);
    }
    Ok(template)
}

fn print_pool(pool: &PoolInfo, is_json: bool) -> Result<()> {
    let PoolInfo { name, ready_count, warm_count, .. } = pool;
    match is_json {
        true => print_json(pool),
        false => print_line(format!("pool {name} has {ready_count} of {warm_count} ready matches")),
    }
}

fn print_pools(pools: &[PoolInfo]) -> Result<()> {
    let header = ["NAME", "WARM", "READY", "STARTING", "RESERVED", "OUTDATED", "FAILURES"];
    let format_row = |pool: &PoolInfo| {
        [
            pool.name.clone(),
            pool.warm_count.to_string(),
            pool.ready_count.to_string(),
            pool.starting_count.to_string(),
            pool.reserved_count.to_string(),
            pool.outdated_count.to_string(),
            pool.failure.as_ref().map_or(0, |failure| failure.count).to_string(),
        ]
    };
    print_titled_table(header, pools.iter().map(format_row))?;
    for (name, failure) in pools.iter().filter_map(|it| Some((&it.name, it.failure.as_ref()?))) {
        let retry_time = format_rfc3339_seconds(failure.retry_at);
        let reason = escape_controls(&failure.reason, &['\n', '\t']);
        eprintln!("warning: pool {name} tries again at {retry_time}: {reason}");
    }
    Ok(())
}

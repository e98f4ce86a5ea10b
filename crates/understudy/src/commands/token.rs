//! `understudy token`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use humantime::format_rfc3339_seconds;
use strum::VariantNames;
use understudy_operator::api::{CreateTokenRequest, TokenInfo, TokenScope};
use understudy_operator::{AdminConfig, ApiClient};

use crate::connection::ConnectionArguments;
use crate::output::{print_json, print_line, print_titled_table};

#[derive(clap::Args)]
pub struct TokenArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    command: TokenCommand,
}

#[derive(clap::Subcommand)]
enum TokenCommand {
    /// Create a token that allows only a part of the API, and print it. It cannot be shown again
    Create(CreateArguments),
    /// List the tokens that have not expired
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Revoke a token, and wait until no agent accepts it
    Revoke {
        /// The name of the token
        name: String,
    },
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The name by which the token is listed and revoked
    name: String,
    /// What the token allows
    #[arg(long)]
    #[arg(value_parser = PossibleValuesParser::new(TokenScope::VARIANTS).try_map(|name| name.parse::<TokenScope>()))]
    scope: TokenScope,
    /// The time until it expires [default: 365days]
    #[arg(long, value_name = "DURATION")]
    lifetime: Option<humantime::Duration>,
    /// Write a new file like admin.toml with the token, instead of printing it
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
}

pub async fn run_command(arguments: TokenArguments) -> Result<()> {
    let config = arguments.connection.load_config()?;
    let client = &ApiClient::new(&config)?;
    match arguments.command {
        TokenCommand::Create(arguments) => create_token(client, config, arguments).await,
        TokenCommand::List { json: true } => print_json(&client.list_tokens().await?),
        TokenCommand::List { json: false } => {
            let format_row = |token: TokenInfo| {
                let state = if token.is_revoked { "revoked" } else { "valid" };
                let expiry = format_rfc3339_seconds(token.expires_at).to_string();
                [token.name, token.scope.to_string(), state.into(), expiry, token.id]
            };
            let rows = client.list_tokens().await?.into_iter().map(format_row);
            print_titled_table(["NAME", "SCOPE", "STATE", "EXPIRES", "ID"], rows)
        }
        TokenCommand::Revoke { name } => {
            client.revoke_token(&name).await?;
            print_line(format!("token {name} is revoked"))
        }
    }
}

async fn create_token(
    client: &ApiClient,
    config: AdminConfig,
    CreateArguments { name, scope, lifetime, output }: CreateArguments,
) -> Result<()> {
    let output = output.map(std::path::absolute).transpose()?;
    if let Some(path) = &output {
        // It could be the only copy of the operator token.
        ensure!(path.symlink_metadata().is_err(), "{} exists", path.display());
    }
    let lifetime_seconds = lifetime.map(|lifetime| lifetime.as_secs_f64().ceil() as u32);
    let request = CreateTokenRequest::new(name.clone(), scope, lifetime_seconds);
    let advice = format!("token {name} may exist; revoke it before you create it again");
    match client.create_token(&request).await {
        Err(error) if error.is_transient() => return Err(error).context(advice),
        result => result?,
    };
    let Some(path) = output else { return print_line(request.token) };
    AdminConfig { token: request.token, ..config }.save_file(&path).context(advice)?;
    print_line(format!("token {name} is in {}", path.display()))
}

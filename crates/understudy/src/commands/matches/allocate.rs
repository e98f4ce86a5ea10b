//! `understudy match allocate`.

use anyhow::{Result, bail};
use understudy_operator::ApiClient;
use understudy_operator::api::{AllocateRequest, IssueTokensRequest};
use understudy_protocol::token::generate_random_bytes;

use super::inspect::describe_match;
use crate::assignment::parse_assignment;
use crate::output::{print_json, print_line};

#[derive(clap::Args)]
pub struct AllocateArguments {
    /// The pool to take the match from
    #[arg(long, value_name = "NAME")]
    pool: String,
    /// A label to add to the match
    #[arg(long = "label", value_name = "K=V", value_parser = parse_assignment)]
    labels: Vec<(String, String)>,
    /// An annotation to add to the match
    #[arg(long = "annotation", value_name = "K=V", value_parser = parse_assignment)]
    annotations: Vec<(String, String)>,
    /// Commands with the same key get the same match [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// The number of connect tokens to issue, one for each player
    #[arg(long = "tokens", value_name = "N")]
    token_count: Option<u32>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub async fn allocate_match(client: &ApiClient, arguments: AllocateArguments) -> Result<()> {
    let generate_key = || format!("{:032x}", u128::from_le_bytes(generate_random_bytes()));
    let key = arguments.idempotency_key.unwrap_or_else(generate_key);
    let request = AllocateRequest {
        labels: arguments.labels.into_iter().collect(),
        annotations: arguments.annotations.into_iter().collect(),
        tokens: arguments
            .token_count
            .map(|count| IssueTokensRequest { count, ..Default::default() }),
        request_id: None,
    };
    let allocation = match client.allocate_match(&arguments.pool, &key, &request).await {
        Err(error) if error.is_transient() => {
            bail!("{error}; a match may be allocated, so retry with `--idempotency-key {key}`")
        }
        result => result?,
    };
    if arguments.json {
        return print_json(&allocation);
    }
    print_line(describe_match(&allocation.summary))?;
    allocation.tokens.iter().try_for_each(print_line)
}

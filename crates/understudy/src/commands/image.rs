//! `understudy image`.

use std::cell::RefCell;

use anyhow::{Context, Result, bail};
use bytesize::ByteSize;
use futures_util::{StreamExt, stream};
use understudy_images::ImageReference;
use understudy_operator::ApiClient;
use understudy_operator::api::{HostState, ImagePull, PullImageRequest};

use crate::connection::ConnectionArguments;
use crate::images::{create_progress_bar, parse_reference, pull_with_progress};
use crate::output::{print_json, print_line};

/// The number of hosts that pull at a time. The later ones find more hosts to fetch from.
const HOST_CONCURRENCY: usize = 64;

#[derive(clap::Args)]
pub struct ImageArguments {
    #[command(flatten)]
    connection: ConnectionArguments,
    #[command(subcommand)]
    command: ImageCommand,
}

#[derive(clap::Subcommand)]
enum ImageCommand {
    /// Store an image on the hosts, so that its first matches start at once
    Pull {
        /// A registry reference, `oci:DIRECTORY[:TAG]`, `oci-archive:FILE`, `docker-archive:FILE` or a digest
        #[arg(value_name = "REFERENCE", value_parser = parse_reference)]
        reference: ImageReference,
        /// A host to store it on. The first one reads the source [default: all that are up]
        #[arg(long = "host", value_name = "NAME")]
        hosts: Vec<String>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(serde::Serialize)]
struct PulledImage {
    image_digest: String,
    size_bytes: u64,
    hosts: Vec<String>,
}

pub async fn run_command(arguments: ImageArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let ImageCommand::Pull { reference, mut hosts, json } = arguments.command;
    let first_pull = pull_with_progress(&client, &reference, hosts.first().cloned()).await?;
    if hosts.is_empty() {
        let all_hosts = client.list_hosts().await?.into_iter();
        hosts.extend(all_hosts.filter(|it| it.state == HostState::Up).map(|it| it.name));
    }
    distribute_image(&client, &first_pull, &hosts).await?;
    let image = PulledImage {
        image_digest: first_pull.image_digest,
        size_bytes: first_pull.total_bytes,
        hosts,
    };
    if json {
        return print_json(&image);
    }
    let (size, host_count) = (ByteSize::b(image.size_bytes), image.hosts.len());
    let noun = if host_count == 1 { "host" } else { "hosts" };
    print_line(format_args!("{} ({size}) is on {host_count} {noun}", image.image_digest))
}

/// Makes each of `hosts` fetch the image of the complete `pull` from the others.
async fn distribute_image(client: &ApiClient, pull: &ImagePull, hosts: &[String]) -> Result<()> {
    let (image_bytes, progress_bar) =
        (pull.total_bytes, create_progress_bar("copying to the hosts")?);
    progress_bar.set_length(image_bytes.saturating_mul(hosts.len() as u64));
    let completed_bytes = RefCell::new(vec![0; hosts.len()]);
    let set_progress = |index: usize, byte_count: u64| {
        completed_bytes.borrow_mut()[index] = byte_count.min(image_bytes);
        progress_bar.set_position(completed_bytes.borrow().iter().sum());
    };
    let pull_on_host = async |(index, host): (usize, &String)| {
        let request = PullImageRequest {
            image: pull.image_digest.clone(),
            image_digest: None,
            host: Some(host.clone()),
        };
        let result = client.pull_image(request, |it| set_progress(index, it.completed_bytes)).await;
        set_progress(index, image_bytes);
        result.with_context(|| format!("host {host}")).err()
    };
    let pulls =
        stream::iter(hosts.iter().enumerate()).map(pull_on_host).buffer_unordered(HOST_CONCURRENCY);
    let errors: Vec<_> = pulls.filter_map(std::future::ready).collect().await;
    progress_bar.finish_and_clear();
    if let Some(error) = errors.first() {
        let (digest, error_count, host_count) = (&pull.image_digest, errors.len(), hosts.len());
        bail!("{error_count} of {host_count} hosts lack image {digest}; {error:#}");
    }
    Ok(())
}

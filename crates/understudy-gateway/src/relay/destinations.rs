//! The addresses that one match may reach. The gateway decides this itself, since the frames come from
//! the process of the program.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Mutex;

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType, getaddrinfo};
use tokio::sync::Semaphore;
use understudy_protocol::destination::{Destination, DestinationHost, FailureCause};
use understudy_protocol::gateway::{MAX_ADDRESS_COUNT, Target};

/// The calls of `getaddrinfo` that one match runs at once, each on a thread. Further ones wait.
const MAX_RUNNING_LOOKUP_COUNT: usize = 4;

#[derive(Debug)]
pub(super) struct Destinations {
    destinations: Vec<Destination>,
    /// The latest successful answer for each name.
    answers: Mutex<HashMap<String, Vec<IpAddr>>>,
    lookup_permits: Semaphore,
}

/// Resolves `name` as any program on this host would.
fn look_up_name(name: &str) -> Result<Vec<IpAddr>, FailureCause> {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    let entries =
        getaddrinfo(Some(name), None, Some(hints)).map_err(|error| match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => FailureCause::UnknownName,
            _ => FailureCause::ResolverFailed,
        })?;
    let mut addresses: Vec<IpAddr> = Vec::new();
    for ip in entries.flatten().map(|entry| entry.sockaddr.ip().to_canonical()) {
        let family_count = addresses.iter().filter(|other| other.is_ipv6() == ip.is_ipv6()).count();
        if family_count < MAX_ADDRESS_COUNT && !addresses.contains(&ip) {
            addresses.push(ip);
        }
    }
    if addresses.is_empty() { Err(FailureCause::UnknownName) } else { Ok(addresses) }
}

impl Destinations {
    pub fn new(destinations: Vec<Destination>) -> Self {
        let lookup_permits = Semaphore::new(MAX_RUNNING_LOOKUP_COUNT);
        Self { destinations, answers: Mutex::default(), lookup_permits }
    }

    fn get_destination(&self, index: u8) -> Result<&Destination, FailureCause> {
        self.destinations.get(usize::from(index)).ok_or(FailureCause::NotAllowed)
    }

    /// Returns the current addresses of the destination `index`, which must have a name.
    pub async fn resolve_destination(&self, index: u8) -> Result<Vec<IpAddr>, FailureCause> {
        let name = self.get_destination(index)?.get_name().ok_or(FailureCause::NotAllowed)?;
        let _permit = self.lookup_permits.acquire().await;
        let owned_name = name.to_owned();
        let lookup = tokio::task::spawn_blocking(move || look_up_name(&owned_name));
        let addresses = lookup.await.map_err(|_| FailureCause::ResolverFailed)??;
        self.lock_answers().insert(name.to_owned(), addresses.clone());
        Ok(addresses)
    }

    /// Returns at least one address for `target`, in the order in which to try them. If the name no
    /// longer has the address that the program chose, these are the addresses that it has now.
    pub async fn list_addresses(&self, target: &Target) -> Result<Vec<SocketAddr>, FailureCause> {
        let Destination { host, port } = self.get_destination(target.destination_index)?;
        let chosen_ip = target.address.ip();
        let ips = match host {
            _ if *port != target.address.port() => return Err(FailureCause::NotAllowed),
            DestinationHost::Ip(ip) if *ip != chosen_ip => return Err(FailureCause::NotAllowed),
            DestinationHost::Name(name) if !self.has_answer(name, chosen_ip) => {
                self.resolve_destination(target.destination_index).await?
            }
            _ => vec![chosen_ip],
        };
        let ips = if ips.contains(&chosen_ip) { vec![chosen_ip] } else { ips };
        Ok(ips.into_iter().map(|ip| SocketAddr::new(ip, *port)).collect())
    }

    fn has_answer(&self, name: &str, ip: IpAddr) -> bool {
        self.lock_answers().get(name).is_some_and(|addresses| addresses.contains(&ip))
    }

    fn lock_answers(&self) -> std::sync::MutexGuard<'_, HashMap<String, Vec<IpAddr>>> {
        self.answers.lock().expect("no code panics while it holds the lock")
    }
}

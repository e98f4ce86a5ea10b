//! The addresses that one match may reach. The gateway decides this itself, since the frames come from
//! the process of the program.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;
use understudy_protocol::destination::{Destination, DestinationHost, FailureCause};
use understudy_protocol::gateway::{MAX_ADDRESS_COUNT, Target};

use crate::lookups::Lookups;

/// For this long, an answer allows its addresses without another lookup. It is twice the time to live that
/// the program gets, since a freeze delays its requests.
const ANSWER_LIFETIME: Duration = Duration::from_secs(60);

/// The time of the latest answer with each name and address. Expired entries are removed at each answer.
type AnswerTimes = HashMap<(String, IpAddr), Instant>;

#[derive(Debug)]
pub(super) struct Destinations {
    destinations: Vec<Destination>,
    answer_times: Mutex<AnswerTimes>,
}

impl Destinations {
    pub fn new(destinations: Vec<Destination>) -> Self {
        Self { destinations, answer_times: Mutex::default() }
    }

    fn get_destination(&self, index: u8) -> Result<&Destination, FailureCause> {
        self.destinations.get(usize::from(index)).ok_or(FailureCause::NotAllowed)
    }

    /// Returns the answer for the destination `index`, which must have a name.
    pub async fn resolve_destination(
        &self,
        lookups: &Lookups,
        index: u8,
    ) -> Result<Vec<IpAddr>, FailureCause> {
        let name = self.get_destination(index)?.get_name().ok_or(FailureCause::NotAllowed)?;
        let (mut addresses, mut family_counts) = (lookups.resolve_name(name).await?, [0, 0]);
        addresses.retain(|ip| {
            family_counts[usize::from(ip.is_ipv6())] += 1;
            family_counts[usize::from(ip.is_ipv6())] <= MAX_ADDRESS_COUNT
        });
        self.remember_answer(name, &addresses);
        Ok(addresses)
    }

    /// Returns the IP address of `target`, if its destination has it.
    pub async fn check_target(
        &self,
        lookups: &Lookups,
        target: &Target,
    ) -> Result<IpAddr, FailureCause> {
        let Destination { host, port } = self.get_destination(target.destination_index)?;
        let ip = target.address.ip();
        let name = match host {
            _ if *port != target.address.port() => return Err(FailureCause::NotAllowed),
            DestinationHost::Ip(allowed_ip) if *allowed_ip == ip => return Ok(ip),
            DestinationHost::Ip(_) => return Err(FailureCause::NotAllowed),
            DestinationHost::Name(name) => name,
        };
        let answered_at = self.lock_answer_times().get(&(name.clone(), ip)).copied();
        if answered_at.is_some_and(|time| time.elapsed() < ANSWER_LIFETIME) {
            return Ok(ip);
        }
        let addresses = lookups.resolve_name(name).await?;
        if addresses.contains(&ip) {
            self.remember_answer(name, &[ip]);
            return Ok(ip);
        }
        // The `/etc/hosts` of a match gives `localhost` both families, whichever this host has.
        let is_localhost = name == "localhost" && ip.is_loopback();
        let lacks_family = addresses.iter().all(|other| other.is_ipv6() != ip.is_ipv6());
        if is_localhost && lacks_family { Ok(addresses[0]) } else { Err(FailureCause::NotAllowed) }
    }

    fn remember_answer(&self, name: &str, addresses: &[IpAddr]) {
        let (mut answer_times, now) = (self.lock_answer_times(), Instant::now());
        answer_times.retain(|_, answered_at| now - *answered_at < ANSWER_LIFETIME);
        answer_times.extend(addresses.iter().map(|&ip| ((name.to_owned(), ip), now)));
    }

    fn lock_answer_times(&self) -> MutexGuard<'_, AnswerTimes> {
        self.answer_times.lock().expect("no code panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::program::Transport;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn allows_the_addresses_of_every_answer_until_it_expires() {
        let destinations = Destinations::new(vec!["localhost:80".parse().unwrap()]);
        let (lookups, ips) =
            (Lookups::default(), [[192, 0, 2, 1], [192, 0, 2, 2]].map(IpAddr::from));
        ips.iter().for_each(|&ip| destinations.remember_answer("localhost", &[ip]));
        let check_ip = async |ip| {
            let address = (ip, 80).into();
            let target = Target { transport: Transport::Tcp, destination_index: 0, address };
            destinations.check_target(&lookups, &target).await
        };
        assert_eq!([check_ip(ips[0]).await, check_ip(ips[1]).await], ips.map(Ok));
        tokio::time::advance(ANSWER_LIFETIME).await;
        assert_eq!(check_ip(ips[0]).await, Err(FailureCause::NotAllowed));
    }
}

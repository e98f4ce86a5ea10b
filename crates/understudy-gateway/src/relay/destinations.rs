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

/// What the resolver has said about one name.
#[derive(Debug, Default)]
struct Answers {
    latest_addresses: Vec<IpAddr>,
    /// The time of the latest answer with each address. An answer removes the expired entries.
    times: HashMap<IpAddr, Instant>,
}

#[derive(Debug)]
pub(super) struct Destinations {
    destinations: Vec<Destination>,
    answers: Mutex<HashMap<String, Answers>>,
}

impl Destinations {
    pub fn new(destinations: Vec<Destination>) -> Self {
        Self { destinations, answers: Mutex::default() }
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
        let answer = lookups.resolve_name(name).await;
        self.remember_result(name, &answer);
        let (mut addresses, mut family_counts) = (answer?, [0, 0]);
        addresses.retain(|ip| {
            family_counts[usize::from(ip.is_ipv6())] += 1;
            family_counts[usize::from(ip.is_ipv6())] <= MAX_ADDRESS_COUNT
        });
        Ok(addresses)
    }

    /// Returns the IP address of `target`, if its destination has it.
    pub async fn check_target(
        &self,
        lookups: &Lookups,
        target: &Target,
    ) -> Result<IpAddr, FailureCause> {
        self.check_with_resolver(|name| async move { lookups.resolve_name(&name).await }, target)
            .await
    }

    async fn check_with_resolver<F: Future<Output = Result<Vec<IpAddr>, FailureCause>>>(
        &self,
        resolve_name: impl Fn(String) -> F,
        target: &Target,
    ) -> Result<IpAddr, FailureCause> {
        let named_destination = self.get_destination(target.destination_index)?;
        let result = self.check_destination(&resolve_name, named_destination, target).await;
        // The program may have the address from another name.
        if result.is_err() && named_destination.get_name().is_some() {
            for other in self.destinations.iter().filter(|&other| other != named_destination) {
                if let Ok(ip) = self.check_destination(&resolve_name, other, target).await {
                    return Ok(ip);
                }
            }
        }
        result
    }

    async fn check_destination<F: Future<Output = Result<Vec<IpAddr>, FailureCause>>>(
        &self,
        resolve_name: &impl Fn(String) -> F,
        Destination { host, port }: &Destination,
        target: &Target,
    ) -> Result<IpAddr, FailureCause> {
        let ip = target.address.ip();
        let name = match host {
            _ if *port != target.address.port() => return Err(FailureCause::NotAllowed),
            DestinationHost::Ip(allowed_ip) if *allowed_ip == ip => return Ok(ip),
            DestinationHost::Ip(_) => return Err(FailureCause::NotAllowed),
            DestinationHost::Name(name) => name,
        };
        let answered_at = self.lock_answers().get(name).and_then(|it| it.times.get(&ip).copied());
        if answered_at.is_some_and(|time| time.elapsed() < ANSWER_LIFETIME) {
            return Ok(ip);
        }
        let answer = resolve_name(name.clone()).await;
        self.remember_result(name, &answer);
        let addresses = match answer {
            Err(cause @ FailureCause::ResolverFailed) => {
                self.lock_answers().get(name).ok_or(cause)?.latest_addresses.clone()
            }
            ref answer => answer.clone()?,
        };
        if addresses.contains(&ip) {
            return Ok(ip);
        }
        // The `/etc/hosts` of a match gives `localhost` both families, whichever this host has.
        let is_localhost = name == "localhost" && ip.is_loopback();
        let lacks_family = addresses.iter().all(|other| other.is_ipv6() != ip.is_ipv6());
        let substitute = addresses.first().copied().filter(|_| is_localhost && lacks_family);
        substitute.ok_or(answer.err().unwrap_or(FailureCause::NotAllowed))
    }

    fn remember_result(&self, name: &str, result: &Result<Vec<IpAddr>, FailureCause>) {
        if *result != Err(FailureCause::ResolverFailed) {
            self.remember_answer(name, result.as_deref().unwrap_or_default());
        }
    }

    fn remember_answer(&self, name: &str, addresses: &[IpAddr]) {
        let (mut answers, now) = (self.lock_answers(), Instant::now());
        let Answers { latest_addresses, times } = answers.entry(name.to_owned()).or_default();
        addresses.clone_into(latest_addresses);
        times.retain(|_, answered_at| now - *answered_at < ANSWER_LIFETIME);
        times.extend(addresses.iter().map(|&ip| (ip, now)));
    }

    fn lock_answers(&self) -> MutexGuard<'_, HashMap<String, Answers>> {
        self.answers.lock().expect("no code panics while it holds the lock")
    }
}

#[cfg(test)]
mod tests {
    use understudy_protocol::program::Transport;

    use super::*;

    fn create_target() -> Target {
        let address = ([192, 0, 2, 1], 80).into();
        Target { transport: Transport::Tcp, destination_index: 0, address }
    }

    #[tokio::test]
    async fn allows_an_address_that_another_destination_with_its_port_still_has() {
        let (target, ip) = (create_target(), create_target().address.ip());
        for (other, expected) in [("kept:80", Ok(ip)), ("kept:81", Err(FailureCause::NotAllowed))] {
            let destinations =
                Destinations::new(["moved:80", other].map(|text| text.parse().unwrap()).into());
            let resolve_name = |name| async move {
                Ok(vec![if name == "kept" { ip } else { [192, 0, 2, 2].into() }])
            };
            assert_eq!(destinations.check_with_resolver(resolve_name, &target).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uses_an_expired_answer_while_the_resolver_fails() {
        let (target, ip) = (create_target(), create_target().address.ip());
        let destinations = Destinations::new(vec!["results:80".parse().unwrap()]);
        destinations.remember_answer("results", &[ip]);
        tokio::time::advance(ANSWER_LIFETIME).await;
        destinations.remember_answer("other", &[ip]);
        let failure = FailureCause::ResolverFailed;
        let cases = [
            (Err(failure), Ok(ip)),
            (Ok(vec![[192, 0, 2, 2].into()]), Err(FailureCause::NotAllowed)),
            (Err(failure), Err(failure)),
        ];
        for (answer, expected) in cases {
            let resolve_name = |_| std::future::ready(answer.clone());
            assert_eq!(destinations.check_with_resolver(resolve_name, &target).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn uses_exactly_the_latest_answer_while_the_resolver_fails() {
        let destinations = Destinations::new(vec!["results:80".parse().unwrap()]);
        let [withdrawn, first, second] = [1, 2, 3].map(|it| IpAddr::from([192, 0, 2, it]));
        let check_ip = async |ip, answer: Result<Vec<IpAddr>, FailureCause>| {
            let target = Target { address: (ip, 80).into(), ..create_target() };
            destinations.check_with_resolver(|_| std::future::ready(answer.clone()), &target).await
        };
        destinations.remember_answer("results", &[withdrawn]);
        destinations.remember_answer("results", &[first, second]);
        tokio::time::advance(ANSWER_LIFETIME).await;
        let failure = FailureCause::ResolverFailed;
        assert_eq!(check_ip(withdrawn, Err(failure)).await, Err(failure));
        assert_eq!(check_ip(first, Ok(vec![first, second])).await, Ok(first));
        tokio::time::advance(ANSWER_LIFETIME).await;
        assert_eq!(check_ip(second, Err(failure)).await, Ok(second));
    }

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

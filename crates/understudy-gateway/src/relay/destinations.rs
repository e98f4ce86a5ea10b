//! The addresses that one match may reach. The gateway decides this itself, since the frames come from
//! the process of the program.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use understudy_protocol::destination::{Destination, DestinationHost, FailureCause};
use understudy_protocol::gateway::{MAX_ADDRESS_COUNT, Target};

use crate::lookups::{Answer, Lookups};

/// For this long, an answer allows its addresses without another lookup. It is twice the time to live that
/// the program gets, since a freeze delays its requests.
const ANSWER_LIFETIME: Duration = Duration::from_secs(60);

/// A lookup that has run for this long counts as failed for an address of the latest answer. A silent name
/// server delays `getaddrinfo` by 10 s, which exceeds the connection timeouts of programs.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

/// A lookup that the check of a connection has started.
#[derive(Debug, Clone)]
struct Refresh {
    started_at: Instant,
    result: watch::Receiver<Option<Answer>>,
}

/// What the resolver has said about one name.
#[derive(Debug, Default)]
struct Answers {
    latest_addresses: Vec<IpAddr>,
    /// The time of the latest answer with each address. An answer removes the expired entries.
    times: HashMap<IpAddr, Instant>,
    refresh: Option<Refresh>,
}

#[derive(Debug, Clone)]
pub(super) struct Destinations {
    destinations: Arc<[Destination]>,
    answers: Arc<Mutex<HashMap<String, Answers>>>,
}

impl Destinations {
    pub fn new(destinations: Vec<Destination>) -> Self {
        Self { destinations: destinations.into(), answers: Arc::default() }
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
        let resolve_name = |name: String| {
            let lookups = lookups.clone();
            async move { lookups.resolve_name(&name).await }
        };
        self.check_with_resolver(resolve_name, target).await
    }

    async fn check_with_resolver<F: Future<Output = Answer> + Send + 'static>(
        &self,
        resolve_name: impl Fn(String) -> F,
        target: &Target,
    ) -> Result<IpAddr, FailureCause> {
        let named_destination = self.get_destination(target.destination_index)?;
        // The program may have the address from another name.
        let others = (self.destinations.iter())
            .filter(|&other| other != named_destination && named_destination.get_name().is_some());
        let mut candidates: Vec<_> = [named_destination].into_iter().chain(others).collect();
        // A name that is not known to have the address waits for its lookup without a timeout.
        candidates.sort_by_cached_key(|candidate| {
            (candidate.get_name())
                .is_some_and(|name| self.find_latest_address(name, target.address.ip()).is_none())
        });
        let mut failure = FailureCause::NotAllowed;
        for candidate in candidates {
            match self.check_destination(&resolve_name, candidate, target).await {
                Ok(ip) => return Ok(ip),
                Err(cause) if candidate == named_destination => failure = cause,
                Err(_) => {}
            }
        }
        Err(failure)
    }

    async fn check_destination<F: Future<Output = Answer> + Send + 'static>(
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
        let Refresh { started_at, mut result } = self.share_refresh(resolve_name, name);
        let wait_for_answer =
            async { result.wait_for(Option::is_some).await.ok().and_then(|it| it.clone()) };
        let answer = match self.find_latest_address(name, ip) {
            Some(_) => {
                timeout_at(started_at + REFRESH_TIMEOUT, wait_for_answer).await.ok().flatten()
            }
            None => wait_for_answer.await,
        };
        match answer.unwrap_or(Err(FailureCause::ResolverFailed)) {
            Ok(addresses) => select_address(name, &addresses, ip).ok_or(FailureCause::NotAllowed),
            Err(cause @ FailureCause::ResolverFailed) => {
                self.find_latest_address(name, ip).ok_or(cause)
            }
            Err(cause) => Err(cause),
        }
    }

    /// Returns the running refresh of `name`, and starts one if there is none. It runs in a task, so an answer
    /// that comes after `REFRESH_TIMEOUT` still applies to later connections.
    fn share_refresh<F: Future<Output = Answer> + Send + 'static>(
        &self,
        resolve_name: &impl Fn(String) -> F,
        name: &str,
    ) -> Refresh {
        let mut answers = self.lock_answers();
        let refresh = &mut answers.entry(name.to_owned()).or_default().refresh;
        refresh.take_if(|refresh| refresh.result.borrow().is_some());
        let start_refresh = || {
            let (sender, result) = watch::channel(None);
            let (this, name) = (self.clone(), name.to_owned());
            let lookup = resolve_name(name.clone());
            tokio::spawn(async move {
                let answer = lookup.await;
                this.remember_result(&name, &answer);
                sender.send_replace(Some(answer));
            });
            Refresh { started_at: Instant::now(), result }
        };
        refresh.get_or_insert_with(start_refresh).clone()
    }

    fn find_latest_address(&self, name: &str, ip: IpAddr) -> Option<IpAddr> {
        select_address(name, &self.lock_answers().get(name)?.latest_addresses, ip)
    }

    fn remember_result(&self, name: &str, result: &Answer) {
        if *result != Err(FailureCause::ResolverFailed) {
            self.remember_answer(name, result.as_deref().unwrap_or_default());
        }
    }

    fn remember_answer(&self, name: &str, addresses: &[IpAddr]) {
        let (mut answers, now) = (self.lock_answers(), Instant::now());
        let Answers { latest_addresses, times, .. } = answers.entry(name.to_owned()).or_default();
        addresses.clone_into(latest_addresses);
        times.retain(|_, answered_at| now - *answered_at < ANSWER_LIFETIME);
        times.extend(addresses.iter().map(|&ip| (ip, now)));
    }

    fn lock_answers(&self) -> MutexGuard<'_, HashMap<String, Answers>> {
        self.answers.lock().expect("no code panics while it holds the lock")
    }
}

/// Returns the one of the `addresses` of `name` to which a connection to `ip` leads.
fn select_address(name: &str, addresses: &[IpAddr], ip: IpAddr) -> Option<IpAddr> {
    if addresses.contains(&ip) {
        return Some(ip);
    }
    // The `/etc/hosts` of a match gives `localhost` both families, whichever this host has.
    let is_localhost = name == "localhost" && ip.is_loopback();
    let lacks_family = addresses.iter().all(|other| other.is_ipv6() != ip.is_ipv6());
    addresses.first().copied().filter(|_| is_localhost && lacks_family)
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
    async fn a_silent_resolver_delays_only_the_first_connection_and_its_late_answer_applies() {
        let (target, ip) = (create_target(), create_target().address.ip());
        let lookup_duration = Duration::from_secs(10);
        let resolve_name = |_| async move {
            tokio::time::sleep(lookup_duration).await;
            Ok(vec![[192, 0, 2, 2].into()])
        };
        for answered_name in ["first", "second"] {
            let destinations =
                Destinations::new(["first:80", "second:80"].map(|it| it.parse().unwrap()).into());
            destinations.remember_answer(answered_name, &[ip]);
            tokio::time::advance(ANSWER_LIFETIME).await;
            let started_at = Instant::now();
            for _ in 0..3 {
                assert_eq!(destinations.check_with_resolver(resolve_name, &target).await, Ok(ip));
                assert_eq!(started_at.elapsed(), REFRESH_TIMEOUT);
            }
            tokio::time::sleep(lookup_duration).await;
            let result = destinations.check_with_resolver(resolve_name, &target).await;
            assert_eq!(result, Err(FailureCause::NotAllowed));
        }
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

//! The calls of `getaddrinfo` of a gateway. A name has one at a time, which all matches share, so a name
//! without an answer takes one thread and delays no other name.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard};

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType, getaddrinfo};
use tokio::sync::watch;
use understudy_protocol::destination::FailureCause;

pub(crate) type Answer = Result<Vec<IpAddr>, FailureCause>;
type RunningLookups = HashMap<String, watch::Receiver<Option<Answer>>>;

/// The running lookups. The destinations of the matches bound them.
#[derive(Debug, Clone, Default)]
pub(crate) struct Lookups(Arc<Mutex<RunningLookups>>);

fn lock_lookups(lookups: &Mutex<RunningLookups>) -> MutexGuard<'_, RunningLookups> {
    lookups.lock().expect("no code panics while it holds the lock")
}

impl Lookups {
    /// Returns at least one address of `name`, in the order that any program on this host would get.
    pub async fn resolve_name(&self, name: &str) -> Answer {
        self.share_lookup(name, look_up_name).await
    }

    async fn share_lookup(
        &self,
        name: &str,
        look_up: impl FnOnce(&str) -> Answer + Send + 'static,
    ) -> Answer {
        let mut receiver = {
            let mut running_lookups = lock_lookups(&self.0);
            if !running_lookups.contains_key(name) {
                let (sender, receiver) = watch::channel(None);
                let (lookups, owned_name) = (self.0.clone(), name.to_owned());
                // The blocking pool of the runtime has a fixed size, which other names could fill.
                let result = std::thread::Builder::new().name("lookup".into()).spawn(move || {
                    let answer = look_up(&owned_name);
                    lock_lookups(&lookups).remove(&owned_name);
                    sender.send_replace(Some(answer));
                });
                result.map_err(|_| FailureCause::ResolverFailed)?;
                running_lookups.insert(name.to_owned(), receiver);
            }
            running_lookups[name].clone()
        };
        let answer = receiver.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        answer.unwrap_or(Err(FailureCause::ResolverFailed))
    }
}

fn look_up_name(name: &str) -> Answer {
    let hints = AddrInfoHints { socktype: SockType::Stream.into(), ..AddrInfoHints::default() };
    let entries =
        getaddrinfo(Some(name), None, Some(hints)).map_err(|error| match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => FailureCause::UnknownName,
            _ => FailureCause::ResolverFailed,
        })?;
    let mut addresses: Vec<IpAddr> = Vec::new();
    for ip in entries.flatten().map(|entry| entry.sockaddr.ip().to_canonical()) {
        if !addresses.contains(&ip) {
            addresses.push(ip);
        }
    }
    let addresses = select_routable_addresses(addresses, has_route);
    if addresses.is_empty() { Err(FailureCause::UnknownName) } else { Ok(addresses) }
}

/// Returns the wildcard address of the family of `ip`.
pub(crate) fn get_wildcard_address(ip: IpAddr) -> SocketAddr {
    if ip.is_ipv6() { ([0u16; 8], 0).into() } else { ([0u8; 4], 0).into() }
}

/// Connects a UDP socket, which sends nothing, as `getaddrinfo` does to sort its answer.
fn has_route(ip: IpAddr) -> bool {
    UdpSocket::bind(get_wildcard_address(ip)).and_then(|socket| socket.connect((ip, 9))).is_ok()
}

/// Omits the addresses without a route, unless none has one. The program sorts an answer by its virtual
/// interface, which reaches every address, so it could prefer them.
fn select_routable_addresses(addresses: Vec<IpAddr>, has_route: fn(IpAddr) -> bool) -> Vec<IpAddr> {
    let routable_addresses: Vec<_> =
        addresses.iter().copied().filter(|&it| has_route(it)).collect();
    if routable_addresses.is_empty() { addresses } else { routable_addresses }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn omits_addresses_without_a_route_if_another_has_one() {
        let [ipv6, ipv4] = ["fd77::1", "10.1.0.1"].map(|text| text.parse().unwrap());
        assert_eq!(select_routable_addresses(vec![ipv6, ipv4], |ip| ip.is_ipv4()), [ipv4]);
        assert_eq!(select_routable_addresses(vec![ipv6], |ip| ip.is_ipv4()), [ipv6]);
    }

    #[tokio::test]
    async fn an_unanswered_name_has_one_lookup_and_delays_no_other_name() {
        let lookups = Lookups::default();
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut first = pin!(lookups.share_lookup("slow", move |_| receiver.recv().unwrap()));
        let mut second = pin!(lookups.share_lookup("slow", |_| Ok(Vec::new())));
        let mut context = Context::from_waker(Waker::noop());
        assert!(first.as_mut().poll(&mut context).is_pending());
        assert!(second.as_mut().poll(&mut context).is_pending());
        assert_eq!(lookups.share_lookup("other", |_| Ok(Vec::new())).await, Ok(Vec::new()));
        let failure = Err(FailureCause::UnknownName);
        sender.send(failure.clone()).unwrap();
        assert_eq!([first.await, second.await], [failure.clone(), failure]);
        assert_eq!(lookups.share_lookup("slow", |_| Ok(Vec::new())).await, Ok(Vec::new()));
    }
}

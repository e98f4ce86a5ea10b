//! The name server of `/etc/resolv.conf`. It has the gateway resolve the names of destinations, and
//! remembers the answers, so that a connection to one of those addresses is known to be allowed.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use understudy_protocol::destination::FailureCause;
use understudy_protocol::gateway::{
    MAX_LOOKUP_COUNT, MatchFrame, RESERVED_LOOKUP_COUNT, RequestId,
};
use understudy_protocol::program::Transport;

use super::dns::{Query, ResponseCode};
use crate::context::Context;
use crate::net::binding::get_loopback_ip;
use crate::open_file::FileId;

const NAME_SERVER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 53);

/// The addresses that are remembered for one name. The one that was answered longest ago is forgotten.
const MAX_KNOWN_ADDRESS_COUNT: usize = 256;

#[derive(Debug, Serialize, Deserialize)]
struct Lookup {
    /// Absent once the program has closed it.
    socket: Option<FileId>,
    query: Query,
    destination_index: u8,
    /// Whether the present gateway has the request.
    is_requested: bool,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Resolver {
    /// At most `MAX_LOOKUP_COUNT` and the reserved ones of each name; a further query is dropped.
    lookups: BTreeMap<RequestId, Lookup>,
    /// The addresses of each name, each with the number of the latest answer that had it.
    known_addresses: BTreeMap<String, VecDeque<(IpAddr, u64)>>,
    answer_count: u64,
}

impl Resolver {
    /// Returns the number of the latest answer by which `name` has `ip`. That of `/etc/hosts` is 0.
    pub fn find_answer(&self, name: &str, ip: IpAddr) -> Option<u64> {
        let mut addresses = self.known_addresses.get(name).into_iter().flatten();
        let number = addresses.find(|(address, _)| *address == ip).map(|&(_, number)| number);
        number.or((name == "localhost" && ip == get_loopback_ip(ip.is_ipv6())).then_some(0))
    }

    pub fn requeue_lookups(&mut self) {
        self.lookups.retain(|_, lookup| {
            lookup.is_requested = false;
            lookup.socket.is_some()
        });
    }

    /// Forgets socket `id`. A lookup that the gateway runs still counts against the limit.
    pub fn detach_socket(&mut self, id: FileId) {
        self.lookups.retain(|_, lookup| {
            lookup.socket.take_if(|socket| *socket == id).is_none() || lookup.is_requested
        });
    }

    fn remember_addresses(&mut self, name: &str, addresses: &[IpAddr]) {
        let known_addresses = self.known_addresses.entry(name.to_owned()).or_default();
        known_addresses.retain(|(address, _)| !addresses.contains(address));
        self.answer_count += 1;
        known_addresses.extend(addresses.iter().map(|&address| (address, self.answer_count)));
        known_addresses.drain(..known_addresses.len().saturating_sub(MAX_KNOWN_ADDRESS_COUNT));
    }
}

impl Context<'_> {
    /// Handles a datagram from socket `id` to a local `destination` at which nothing receives. Returns
    /// whether the name server has accepted it. A match without destinations has none.
    pub(in crate::net) fn offer_to_name_server(
        &mut self,
        id: FileId,
        destination: SocketAddr,
        payload: &[u8],
    ) -> bool {
        if destination != NAME_SERVER {
            self.report_unknown_address(Transport::Udp, destination);
            return false;
        }
        let Some(query) = Query::decode_message(payload) else { return false };
        let mut destinations = self.kernel.network.outbound.get_destinations().iter();
        let index = destinations.position(|it| it.get_name() == Some(&query.name));
        let code = match index.and_then(|index| u8::try_from(index).ok()) {
            Some(destination_index) if query.is_address_query() => {
                self.add_lookup(Lookup {
                    socket: Some(id),
                    query,
                    destination_index,
                    is_requested: false,
                });
                return true;
            }
            Some(_) => ResponseCode::Success,
            None => {
                // Libraries also ask for the SRV, TXT and PTR records of names that they derive.
                if query.is_address_query() {
                    self.report_failure(format!("dns/{}", query.name), FailureCause::NotAllowed);
                }
                ResponseCode::UnknownName
            }
        };
        let has_name_server = self.kernel.has_destinations();
        if has_name_server {
            self.kernel.deliver_remote_datagram(id, NAME_SERVER, &query.encode_response(code, &[]));
        }
        has_name_server
    }

    fn add_lookup(&mut self, lookup: Lookup) {
        let lookups = &self.kernel.network.outbound.resolver.lookups;
        let is_same_name = |other: &&Lookup| other.destination_index == lookup.destination_index;
        if lookups.len() < MAX_LOOKUP_COUNT
            || self.kernel.has_third_outbound_version()
                && lookups.values().filter(is_same_name).count() < RESERVED_LOOKUP_COUNT
        {
            let request = self.allocate_request_id();
            self.kernel.network.outbound.resolver.lookups.insert(request, lookup);
            self.request_lookups();
        }
    }

    /// Sends the lookups that the gateway does not have, if it can take them.
    pub(super) fn request_lookups(&mut self) {
        if !self.kernel.has_gateway_capacity() {
            return;
        }
        let mut frames = Vec::new();
        for (&request, lookup) in &mut self.kernel.network.outbound.resolver.lookups {
            if !std::mem::replace(&mut lookup.is_requested, true) {
                frames.push(MatchFrame::Resolve(request, lookup.destination_index));
            }
        }
        frames.iter().for_each(|frame| self.send_frame(frame));
    }

    pub(super) fn answer_lookup(
        &mut self,
        request: RequestId,
        result: Result<&[IpAddr], FailureCause>,
    ) {
        let resolver = &mut self.kernel.network.outbound.resolver;
        let Some(Lookup { socket, query, .. }) = resolver.lookups.remove(&request) else { return };
        let code = match result {
            Ok(addresses) => {
                resolver.remember_addresses(&query.name, addresses);
                ResponseCode::Success
            }
            Err(cause) => {
                self.report_failure(format!("dns/{}", query.name), cause);
                match cause {
                    FailureCause::UnknownName => ResponseCode::UnknownName,
                    _ => ResponseCode::ServerFailure,
                }
            }
        };
        if let Some(id) = socket {
            let response = query.encode_response(code, result.unwrap_or_default());
            self.kernel.deliver_remote_datagram(id, NAME_SERVER, &response);
        }
    }
}

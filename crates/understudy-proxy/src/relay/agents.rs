//! The hosts that a relay knows. It sends the packets of browsers only to them, and searches them for a match.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

/// An address is kept for this long after the API has last listed it, since an agent that has just started may
/// know few hosts.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(600);

/// The player addresses of the hosts. Clones share them.
#[derive(Debug, Clone, Default)]
pub(crate) struct AgentSet(Arc<RwLock<Addresses>>);

#[derive(Debug, Default)]
struct Addresses {
    listing_times: HashMap<SocketAddr, Instant>,
    /// The keys of `listing_times`, which new sessions share.
    list: Arc<[SocketAddr]>,
}

impl AgentSet {
    pub(super) fn update_addresses(&self, now: Instant, addresses: &[SocketAddr]) {
        let Addresses { listing_times, list } =
            &mut *self.0.write().unwrap_or_else(PoisonError::into_inner);
        listing_times.retain(|_, listed_at| now - *listed_at < ADDRESS_LIFETIME);
        listing_times.extend(addresses.iter().map(|&address| (address, now)));
        if list.len() != listing_times.len()
            || !list.iter().all(|it| listing_times.contains_key(it))
        {
            *list = listing_times.keys().copied().collect();
        }
    }

    pub(crate) fn list_addresses(&self) -> Arc<[SocketAddr]> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).list.clone()
    }

    pub(super) fn contains_address(&self, address: SocketAddr) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).listing_times.contains_key(&address)
    }
}

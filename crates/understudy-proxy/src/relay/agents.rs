//! The only addresses to which a relay sends the packets of browsers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

/// An address is kept for this long after the API has last listed it, since an agent that has just started may
/// know few hosts.
const ADDRESS_LIFETIME: Duration = Duration::from_secs(600);

/// The player addresses of the hosts. Clones share them.
#[derive(Debug, Clone, Default)]
pub(crate) struct AgentSet(Arc<RwLock<HashMap<SocketAddr, Instant>>>);

impl AgentSet {
    pub(super) fn update_addresses(&self, now: Instant, addresses: &[SocketAddr]) {
        let mut listing_times = self.0.write().unwrap_or_else(PoisonError::into_inner);
        listing_times.retain(|_, listed_at| now - *listed_at < ADDRESS_LIFETIME);
        listing_times.extend(addresses.iter().map(|&address| (address, now)));
    }

    pub(super) fn contains_address(&self, address: SocketAddr) -> bool {
        self.0.read().unwrap_or_else(PoisonError::into_inner).contains_key(&address)
    }
}

//! Dispatch to the configured backend.

use crate::ArbiterConfig;
use crate::builtin::BuiltinClient;
use crate::error::ArbiterError;
use crate::etcd::EtcdClient;
use crate::guard::{CONTENT_KEY, ClientIdentity, Guard};
use crate::request::{Batch, BatchResult, Rejection, Scan, ScanResult, Transaction};

/// A connection to a store. Each request is resent until it is answered or its future is dropped,
/// so the store may execute it more than once, and at any later time.
pub(crate) enum Backend {
    Etcd(EtcdClient),
    Builtin(BuiltinClient),
}

impl Backend {
    pub(crate) async fn connect_backend(
        config: &ArbiterConfig,
        identity: Option<&ClientIdentity>,
    ) -> Result<Self, ArbiterError> {
        Ok(match config {
            ArbiterConfig::Etcd { endpoints, key_prefix, tls } => {
                let fleet_key = identity.map(ClientIdentity::format_fleet_key);
                Self::Etcd(
                    EtcdClient::connect_client(endpoints, key_prefix, tls.as_ref(), fleet_key)
                        .await?,
                )
            }
            ArbiterConfig::Builtin { socket_path } => {
                Self::Builtin(BuiltinClient::new(socket_path.clone()))
            }
        })
    }

    /// Returns `None` if `guard` does not hold. The store has then applied no write of this transmission.
    pub(crate) async fn execute_batch(
        &self,
        batch: Batch,
        guard: Option<&Guard>,
    ) -> Result<Option<BatchResult>, Rejection> {
        match self {
            Self::Etcd(client) => client.execute_batch(batch, guard).await,
            Self::Builtin(client) => client.execute_batch(batch, guard).await,
        }
    }

    /// Returns `None` if `guard` does not hold.
    pub(crate) async fn scan_keys(
        &self,
        scan: Scan,
        guard: &Guard,
    ) -> Result<Option<ScanResult>, Rejection> {
        let result = match self {
            Self::Etcd(client) => Some(client.scan_keys(scan).await?),
            Self::Builtin(client) => client.scan_keys(scan, guard).await?,
        };
        // A scan has no conditions. A guard that has failed never holds again, so a later check serves.
        let check =
            Batch { transactions: vec![Transaction::create_read(CONTENT_KEY)], time_to_live: None };
        Ok(self.execute_batch(check, Some(guard)).await?.and(result))
    }

    /// Drops the terms and revisions that this client has seen, since the store may issue them again.
    pub(crate) fn forget_history(&self) {
        if let Self::Etcd(client) = self {
            client.forget_history();
        }
    }

    /// Completes when this client next learns of an election, which requests in flight may not survive.
    pub(crate) async fn wait_for_election(&self) {
        match self {
            Self::Etcd(client) => client.wait_for_election().await,
            Self::Builtin(_) => std::future::pending().await,
        }
    }

    /// Returns the number of requests that were sent to etcd, or 0 for the built-in server.
    pub(crate) fn count_etcd_requests(&self) -> u64 {
        match self {
            Self::Etcd(client) => client.count_requests(),
            Self::Builtin(_) => 0,
        }
    }

    pub(crate) fn has_space_alarm(&self) -> bool {
        matches!(self, Self::Etcd(client) if client.has_space_alarm())
    }

    /// Returns each endpoint with its latest failure.
    pub(crate) fn describe_endpoints(&self) -> String {
        match self {
            Self::Etcd(client) => client.describe_endpoints(),
            Self::Builtin(client) => client.describe_endpoint(),
        }
    }
}

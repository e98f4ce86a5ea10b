//! An agent's copy of the scoped tokens, and its exchange with the arbiter.

use std::sync::Mutex;
use std::time::Duration;

use understudy_arbiter::{Arbiter, read_host_time};
use understudy_operator::api::{ApiError, TokenScope};
use understudy_protocol::time::HostTime;

use crate::error::StoreError;
use crate::store::{read_or_default, read_wall_time};
use crate::token_table::TokenTable;

/// The time after the start of a read for which an agent relies on its result. A change of the table is
/// complete once this has passed.
pub const TOKEN_LEASE: Duration = Duration::from_secs(1);

/// A client of the token table.
pub struct TokenStore {
    arbiter: Arbiter,
    /// The table, and the start of the latest read that it includes.
    known: Mutex<(TokenTable, Option<HostTime>)>,
    /// Admits one renewal of the lease at a time.
    renewal_lock: tokio::sync::Mutex<()>,
}

impl TokenStore {
    /// Creates a client that knows the `revocations` of an earlier run.
    pub fn new(arbiter: &Arbiter, revocations: TokenTable) -> Self {
        let known = Mutex::new((revocations, None));
        Self { arbiter: arbiter.clone(), known, renewal_lock: Default::default() }
    }

    /// Returns the copy of this agent, which may be outdated.
    pub fn get_known_table(&self) -> TokenTable {
        self.known.lock().unwrap().0.clone()
    }

    /// Returns the scope that `token` had at the latest read.
    pub fn find_known_scope(&self, token: &str) -> Option<TokenScope> {
        self.known.lock().unwrap().0.find_scope(token, read_wall_time())
    }

    /// Returns the scope of `token`, if it is valid.
    pub async fn find_scope(&self, token: &str) -> Result<Option<TokenScope>, StoreError> {
        let requested_at = read_host_time();
        let has_lease =
            || self.known.lock().unwrap().1.is_some_and(|it| it + TOKEN_LEASE > requested_at);
        if !has_lease() {
            let _guard =
                tokio::time::timeout(understudy_arbiter::CALL_TIMEOUT, self.renewal_lock.lock())
                    .await;
            if !has_lease() {
                self.synchronize_table().await?;
            }
        }
        // The other agents may not have restored a revocation yet.
        self.arbiter.require_fleet_records()?;
        Ok(self.find_known_scope(token))
    }

    /// Reads the table, and stores what the arbiter lacks.
    pub async fn synchronize_table(&self) -> Result<TokenTable, StoreError> {
        self.exchange_table(|table| Ok(table.clone())).await
    }

    /// Applies `change`, which must change nothing in its own result. Other agents follow within [`TOKEN_LEASE`].
    pub async fn change_table<R>(
        &self,
        change: impl Fn(&mut TokenTable) -> Result<R, ApiError>,
    ) -> Result<R, StoreError> {
        self.exchange_table(|table| {
            self.arbiter.require_fleet_records()?;
            Ok(change(table)?)
        })
        .await
    }

    async fn exchange_table<R>(
        &self,
        change: impl Fn(&mut TokenTable) -> Result<R, StoreError>,
    ) -> Result<R, StoreError> {
        loop {
            let started_at = read_host_time();
            let stored = read_or_default::<TokenTable>(&self.arbiter, "").await?;
            let mut next = stored.value.clone();
            {
                let (known, read_at) = &mut *self.known.lock().unwrap();
                next.merge_table(known, read_wall_time());
                known.clone_from(&next);
                *read_at = Some(started_at).max(*read_at);
            }
            let result = change(&mut next)?;
            if next == stored.value {
                return Ok(result);
            }
            self.arbiter
                .create_advisory_client()
                .compare_and_swap("", stored.revision, &next)
                .await?;
        }
    }
}

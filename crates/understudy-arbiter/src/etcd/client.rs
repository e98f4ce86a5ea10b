//! The translation of batches and scans to etcd requests.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use understudy_protocol::ids::Revision;

use super::cluster::{Cluster, Target};
use super::expiry::{Expiry, NO_LEASE, RenewalHistory};
use super::member::create_members;
use super::messages::{
    COMPARE_RESULT_EQUAL, COMPARE_RESULT_GREATER, COMPARE_RESULT_LESS, COMPARE_TARGET_MOD,
    COMPARE_TARGET_VALUE, Compare, DeleteRangeRequest, KeyValue, LeaseGrantRequest,
    LeaseKeepAliveRequest, Operand, Operation, PutRequest, RangeRequest, RequestOp, ResponseOp,
    TxnRequest,
};
use crate::TlsFiles;
use crate::error::ArbiterError;
use crate::guard::{CONTENT_KEY, Guard};
use crate::request::{
    Batch, BatchResult, Condition, Entry, Outcome, Rejection, Scan, ScanResult, Selection,
    Transaction, Write,
};

const MAX_KEY_PREFIX_BYTES: usize = 256;

pub(crate) struct EtcdClient {
    cluster: Cluster,
    key_prefix: String,
    /// The lease that holds this client's expiring records.
    lease: Mutex<Option<Lease>>,
    renewals: Mutex<RenewalHistory>,
}

#[derive(Clone, Copy)]
struct Lease {
    id: i64,
    requested_seconds: i64,
}

impl EtcdClient {
    pub(crate) async fn connect_client(
        endpoints: &[String],
        key_prefix: &str,
        tls: Option<&TlsFiles>,
        fleet_key: Option<String>,
    ) -> Result<Self, ArbiterError> {
        if key_prefix.len() > MAX_KEY_PREFIX_BYTES {
            return Err(ArbiterError::InvalidConfig(format!(
                "key_prefix has {} bytes; the limit is {MAX_KEY_PREFIX_BYTES}",
                key_prefix.len()
            )));
        }
        let check_key = format!("{key_prefix}probe").into_bytes();
        let fleet_key = fleet_key.map(|key| format!("{key_prefix}{key}").into_bytes());
        let cluster =
            Cluster::start_probes(create_members(endpoints, tls).await?, check_key, fleet_key);
        Ok(Self {
            cluster,
            key_prefix: key_prefix.to_owned(),
            lease: Mutex::default(),
            renewals: Mutex::default(),
        })
    }

    pub(crate) fn describe_endpoints(&self) -> String {
        self.cluster.describe_endpoints()
    }

    pub(crate) fn has_space_alarm(&self) -> bool {
        self.cluster.has_space_alarm()
    }

    pub(crate) fn count_requests(&self) -> u64 {
        self.cluster.count_requests()
    }

    pub(crate) async fn wait_for_election(&self) {
        self.cluster.wait_for_election().await;
    }

    pub(crate) fn forget_history(&self) {
        *self.renewals.lock().unwrap() = RenewalHistory::default();
        self.cluster.forget_terms();
    }

    pub(crate) async fn execute_batch(
        &self,
        batch: Batch,
        guard: Option<&Guard>,
    ) -> Result<Option<BatchResult>, Rejection> {
        let lease = match batch.time_to_live {
            Some(time_to_live) => self.renew_lease(time_to_live).await?,
            None => NO_LEASE,
        };
        let expiry = self.renewals.lock().unwrap().get_expiry();
        let witness_key =
            guard.and_then(|it| it.witness_key.as_ref()).filter(|_| batch.writes_witness());
        let witness_write = witness_key.map(|key| Transaction::create_put(key, Vec::new()));
        let create_request = || {
            let transactions = batch.transactions.iter().chain(&witness_write);
            self.encode_request(guard, transactions.map(|it| self.encode_transaction(it, lease)))
        };
        let mut response = self.cluster.send_hedged(Target::Leader, create_request).await?;
        self.cluster.record_term(response.header.raft_term);
        if !response.succeeded {
            return Ok(None);
        }
        let revision = Revision(response.header.revision as u64);
        if let Some(guard) = guard.filter(|_| witness_write.is_some()) {
            guard.record_witness_write(revision);
            response.responses.pop();
        }
        let decode_outcome = |response| self.decode_outcome(response, revision, expiry);
        let outcomes: Vec<_> = response.responses.into_iter().filter_map(decode_outcome).collect();
        if outcomes.len() != batch.transactions.len() {
            return Err(Rejection(format!(
                "etcd returned {} results for {} transactions",
                outcomes.len(),
                batch.transactions.len()
            )));
        }
        if let Some(time_to_live) = batch.time_to_live
            && outcomes.iter().any(|outcome| matches!(outcome, Outcome::Written(_)))
        {
            self.renewals.lock().unwrap().record_renewal(Instant::now(), revision, time_to_live);
        }
        Ok(Some(BatchResult { outcomes, revision }))
    }

    pub(crate) async fn scan_keys(&self, scan: Scan) -> Result<ScanResult, Rejection> {
        let mut request = RangeRequest {
            key: self.encode_key(&scan.start),
            range_end: self.encode_key(&scan.end),
            ..Default::default()
        };
        match scan.selection {
            Selection::Count => request.count_only = true,
            Selection::Keys { limit } => (request.limit, request.keys_only) = (limit.into(), true),
            Selection::Entries { limit, changed_since } => {
                request.limit = limit.into();
                // With a revision filter, etcd reads the whole range before it applies the limit.
                if changed_since != Revision(0) {
                    request.min_mod_revision = encode_revision(changed_since).saturating_add(1);
                }
            }
        }
        let expiry = self.renewals.lock().unwrap().get_expiry();
        let mut response = self.cluster.send_hedged(Target::Follower, || request.clone()).await?;
        // The next page starts after the last entry of this one.
        let last_entry = response.kvs.pop_if(|_| response.more);
        let revision = Revision(response.header.revision as u64);
        response.kvs.retain(|entry| !expiry.is_expired(entry, revision));
        response.kvs.extend(last_entry);
        Ok(ScanResult {
            entries: response.kvs.into_iter().map(|entry| self.decode_entry(entry)).collect(),
            has_more: response.more,
            key_count: response.count as u64,
            revision,
        })
    }

    /// Returns a lease with at least `time_to_live` remaining. The lease of a duplicate grant, or of
    /// an earlier `time_to_live`, is left to expire.
    async fn renew_lease(&self, time_to_live: Duration) -> Result<i64, Rejection> {
        let requested_seconds = time_to_live.as_secs_f64().ceil() as i64;
        let current = *self.lease.lock().unwrap();
        if let Some(Lease { id, .. }) =
            current.filter(|lease| lease.requested_seconds == requested_seconds)
        {
            let renewal = self.cluster.send_hedged(Target::Leader, || LeaseKeepAliveRequest { id });
            if renewal.await?.ttl > 0 {
                return Ok(id);
            }
        }
        let create_request = || LeaseGrantRequest { ttl: requested_seconds };
        let id = self.cluster.send_hedged(Target::Leader, create_request).await?.id;
        *self.lease.lock().unwrap() = Some(Lease { id, requested_seconds });
        Ok(id)
    }

    /// Returns a request that executes `operations` if `guard` holds.
    fn encode_request(
        &self,
        guard: Option<&Guard>,
        operations: impl IntoIterator<Item = RequestOp>,
    ) -> TxnRequest {
        let mut compare = Vec::new();
        if let Some(guard) = guard {
            compare.push(Compare {
                result: COMPARE_RESULT_EQUAL,
                target: COMPARE_TARGET_VALUE,
                key: self.encode_key(CONTENT_KEY),
                operand: Some(Operand::Value(guard.content_value.clone())),
            });
            let revision = encode_revision(guard.get_witness_revision()) - 1;
            let witness_key = guard.witness_key.as_ref();
            compare.extend(
                witness_key
                    .map(|key| self.encode_comparison(key, COMPARE_RESULT_GREATER, revision)),
            );
        }
        TxnRequest { compare, success: operations.into_iter().collect(), failure: Vec::new() }
    }

    fn encode_transaction(&self, transaction: &Transaction, lease: i64) -> RequestOp {
        let key = self.encode_key(&transaction.key);
        let read = Operation::Range(RangeRequest { key, ..Default::default() }).into();
        if transaction.writes.is_empty() {
            return read;
        }
        let conditions = transaction.conditions.iter();
        Operation::Txn(TxnRequest {
            compare: conditions.map(|condition| self.encode_condition(condition)).collect(),
            success: transaction
                .writes
                .iter()
                .map(|write| self.encode_write(write, lease))
                .collect(),
            failure: vec![read],
        })
        .into()
    }

    fn encode_condition(&self, condition: &Condition) -> Compare {
        let (key, result, mod_revision) = match condition {
            Condition::Equal { key, revision } => {
                (key, COMPARE_RESULT_EQUAL, encode_revision(*revision))
            }
            Condition::AtMost { key, revision } => {
                (key, COMPARE_RESULT_LESS, encode_revision(*revision).saturating_add(1))
            }
        };
        self.encode_comparison(key, result, mod_revision)
    }

    fn encode_comparison(&self, key: &str, result: i32, mod_revision: i64) -> Compare {
        let operand = Some(Operand::ModRevision(mod_revision));
        Compare { result, target: COMPARE_TARGET_MOD, key: self.encode_key(key), operand }
    }

    fn encode_write(&self, write: &Write, lease: i64) -> RequestOp {
        let key = self.encode_key(write.get_key());
        match write {
            Write::Put { value, .. } => {
                Operation::Put(PutRequest { key, value: value.clone(), lease }).into()
            }
            Write::Delete { .. } => Operation::DeleteRange(DeleteRangeRequest { key }).into(),
        }
    }

    fn encode_key(&self, key: &str) -> Vec<u8> {
        [self.key_prefix.as_bytes(), key.as_bytes()].concat()
    }

    /// Returns `None` if `response` has a shape that no request of this client produces.
    fn decode_outcome(
        &self,
        response: ResponseOp,
        revision: Revision,
        expiry: Expiry,
    ) -> Option<Outcome> {
        let range = match response.txn {
            Some(nested) if nested.succeeded => return Some(Outcome::Written(revision)),
            Some(nested) => nested.responses.into_iter().next()?.range?,
            None => response.range?,
        };
        let entry = range.kvs.into_iter().find(|entry| !expiry.is_expired(entry, revision));
        Some(Outcome::Read(entry.map(|entry| self.decode_entry(entry))))
    }

    fn decode_entry(&self, entry: KeyValue) -> Entry {
        let key = entry.key.strip_prefix(self.key_prefix.as_bytes()).unwrap_or(&entry.key);
        Entry {
            key: String::from_utf8_lossy(key).into_owned(),
            value: entry.value,
            revision: Revision(entry.mod_revision as u64),
            predates_loss: false,
        }
    }
}

fn encode_revision(revision: Revision) -> i64 {
    i64::try_from(revision.0).unwrap_or(i64::MAX)
}

//! The SQLite schema and the execution of requests.

use std::path::Path;
use std::time::{Duration, SystemTime};

use rusqlite::{Connection, OptionalExtension, Row, params};
use understudy_protocol::ids::Revision;

use super::wire::{Request, Response};
use crate::guard::CONTENT_KEY;
use crate::request::{
    Batch, BatchResult, Condition, Entry, Outcome, Scan, ScanResult, Selection, Transaction, Write,
};

/// The value of `PRAGMA user_version` for [`SCHEMA`].
const SCHEMA_VERSION: i64 = 1;

const SCHEMA: &str = "
    CREATE TABLE store (revision INTEGER NOT NULL) STRICT;
    INSERT INTO store VALUES (1);
    CREATE TABLE entries (
        key TEXT PRIMARY KEY,
        revision INTEGER NOT NULL,
        expiry_unix_milliseconds INTEGER,
        value BLOB NOT NULL
    ) STRICT;
    CREATE INDEX expiring_entries ON entries (expiry_unix_milliseconds)
        WHERE expiry_unix_milliseconds IS NOT NULL;";

/// A scan page ends at the first entry after its values reach this size.
const MAX_PAGE_VALUE_BYTES: usize = 16 * 1024 * 1024;

/// SQLite's default size of the write-ahead log at a checkpoint.
const CHECKPOINT_PAGE_COUNT: i64 = 1000;

/// A longer time without a committed transaction is an outage, since clients send several each second.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);
/// No record expires within this time after an outage, during which no client could renew it.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub(super) enum OpenError {
    #[error(transparent)]
    Sqlite(#[from] rusqlite::Error),
    #[error("schema version is {0}; this release reads version {SCHEMA_VERSION}")]
    UnsupportedVersion(i64),
}

pub(super) struct Database {
    connection: Connection,
    /// The time since 1970 of the latest committed transaction, or zero before the first.
    committed_at: Duration,
}

impl Database {
    /// Opens or creates the database, and locks it against other servers until it is dropped.
    pub(super) fn open_file(path: &Path) -> Result<Self, OpenError> {
        let mut connection = Connection::open(path)?;
        // A server that was just killed may hold the lock until its exit completes.
        connection.busy_timeout(Duration::from_secs(1))?;
        connection.pragma_update(None, "locking_mode", "EXCLUSIVE")?;
        connection.pragma_update(None, "journal_mode", "WAL")?;
        connection.pragma_update(None, "synchronous", "FULL")?;
        let transaction = connection.transaction()?;
        match transaction.pragma_query_value(None, "user_version", |row| row.get(0))? {
            0 => {
                transaction.execute_batch(SCHEMA)?;
                transaction.pragma_update(None, "user_version", SCHEMA_VERSION)?;
            }
            SCHEMA_VERSION => {}
            version => return Err(OpenError::UnsupportedVersion(version)),
        }
        transaction.commit()?;
        Ok(Self { connection, committed_at: Duration::ZERO })
    }

    /// Executes `requests` in order in one transaction. On return it survives a crash of this process,
    /// and if `should_sync` is set also one of the machine, together with all earlier transactions.
    pub(super) fn execute_requests(
        &mut self,
        requests: &[Request],
        should_sync: bool,
    ) -> rusqlite::Result<Vec<Response>> {
        // A checkpoint syncs too.
        let (synchronous, checkpoint_page_count) =
            if should_sync { ("FULL", CHECKPOINT_PAGE_COUNT) } else { ("NORMAL", 0) };
        self.connection.pragma_update(None, "synchronous", synchronous)?;
        self.connection.pragma_update(None, "wal_autocheckpoint", checkpoint_page_count)?;
        let transaction = self.connection.transaction()?;
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        if now.saturating_sub(self.committed_at) > MIN_OUTAGE_DURATION {
            transaction.execute(
                "UPDATE entries SET expiry_unix_milliseconds = ?1 WHERE expiry_unix_milliseconds < ?1",
                [(now + RENEWAL_TIMEOUT).as_millis() as i64],
            )?;
        }
        transaction
            .prepare_cached("DELETE FROM entries WHERE expiry_unix_milliseconds < ?")?
            .execute([now.as_millis() as i64])?;
        let execute_request = |request: &Request| match request {
            Request::Batch(batch) => execute_batch(&transaction, batch, now).map(Response::Batch),
            Request::Scan(scan) => scan_keys(&transaction, scan).map(Response::Scan),
        };
        let responses = requests.iter().map(execute_request).collect::<Result<_, _>>()?;
        transaction.commit()?;
        self.committed_at = now;
        Ok(responses)
    }
}

fn execute_batch(
    connection: &Connection,
    batch: &Batch,
    now: Duration,
) -> rusqlite::Result<BatchResult> {
    let expiry = batch.time_to_live.map(|time| now.saturating_add(time).as_millis() as i64);
    let initial_revision = read_store_revision(connection)?;
    let (mut revision, mut content_revision) = (initial_revision, None);
    let mut outcomes = Vec::with_capacity(batch.transactions.len());
    for transaction in &batch.transactions {
        if is_applicable(connection, transaction, &mut content_revision)? {
            revision = Revision(initial_revision.0 + 1);
            for write in &transaction.writes {
                apply_write(connection, write, revision, expiry)?;
            }
            outcomes.push(Outcome::Written(revision));
        } else {
            let entry = connection
                .prepare_cached("SELECT key, value, revision FROM entries WHERE key = ?")?
                .query_row([&transaction.key], read_entry);
            outcomes.push(Outcome::Read(entry.optional()?));
        }
    }
    if revision != initial_revision {
        connection.prepare_cached("UPDATE store SET revision = ?")?.execute([revision.0 as i64])?;
    }
    Ok(BatchResult { outcomes, revision })
}

/// `content_revision` caches the revision of the key that each write of a batch compares. Only a batch of one
/// transaction writes that key.
fn is_applicable(
    connection: &Connection,
    transaction: &Transaction,
    content_revision: &mut Option<Revision>,
) -> rusqlite::Result<bool> {
    let mut statement = connection.prepare_cached("SELECT revision FROM entries WHERE key = ?")?;
    let mut query_revision = |key: &str| {
        let revision = statement.query_row([key], |row| read_revision_column(row, 0));
        revision.optional().map(Option::unwrap_or_default)
    };
    let mut read_revision = |key: &str| match *content_revision {
        _ if key != CONTENT_KEY => query_revision(key),
        Some(revision) => Ok(revision),
        None => query_revision(key).map(|revision| *content_revision.insert(revision)),
    };
    for condition in &transaction.conditions {
        let holds = match condition {
            Condition::Equal { key, revision } => read_revision(key)? == *revision,
            Condition::AtMost { key, revision } => read_revision(key)? <= *revision,
        };
        if !holds {
            return Ok(false);
        }
    }
    Ok(!transaction.writes.is_empty())
}

fn apply_write(
    connection: &Connection,
    write: &Write,
    revision: Revision,
    expiry: Option<i64>,
) -> rusqlite::Result<()> {
    match write {
        Write::Put { key, value } => connection
            .prepare_cached("INSERT OR REPLACE INTO entries VALUES (?, ?, ?, ?)")?
            .execute(params![key, revision.0 as i64, expiry, value])?,
        Write::Delete { key } => {
            connection.prepare_cached("DELETE FROM entries WHERE key = ?")?.execute([key])?
        }
    };
    Ok(())
}

fn scan_keys(connection: &Connection, scan: &Scan) -> rusqlite::Result<ScanResult> {
    let mut result =
        ScanResult { revision: read_store_revision(connection)?, ..Default::default() };
    let (limit, changed_since) = match scan.selection {
        Selection::Entries { limit, changed_since } => (limit, changed_since),
        Selection::Keys { limit } => (limit, Revision(0)),
        Selection::Count => {
            result.key_count = connection
                .prepare_cached("SELECT count(*) FROM entries WHERE key >= ? AND key < ?")?
                .query_row([&scan.start, &scan.end], |row| row.get::<_, i64>(0))?
                as u64;
            return Ok(result);
        }
    };
    let mut statement = connection.prepare_cached(
        "SELECT key, value, revision FROM entries
         WHERE key >= ? AND key < ? AND revision > ? ORDER BY key",
    )?;
    let changed_since = i64::try_from(changed_since.0).unwrap_or(i64::MAX);
    let mut value_bytes = 0;
    for entry in statement.query_map(params![scan.start, scan.end, changed_since], read_entry)? {
        let entry = entry?;
        if result.entries.len() >= limit as usize || value_bytes >= MAX_PAGE_VALUE_BYTES {
            result.has_more = true;
            break;
        }
        value_bytes += entry.value.len();
        result.entries.push(entry);
    }
    Ok(result)
}

fn read_store_revision(connection: &Connection) -> rusqlite::Result<Revision> {
    connection
        .prepare_cached("SELECT revision FROM store")?
        .query_row([], |row| read_revision_column(row, 0))
}

fn read_entry(row: &Row) -> rusqlite::Result<Entry> {
    let revision = read_revision_column(row, 2)?;
    Ok(Entry { key: row.get(0)?, value: row.get(1)?, revision, predates_loss: false })
}

fn read_revision_column(row: &Row, index: usize) -> rusqlite::Result<Revision> {
    Ok(Revision(row.get::<_, i64>(index)? as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expires_no_record_during_an_outage() {
        let directory = tempfile::tempdir().unwrap();
        let mut database = Database::open_file(&directory.path().join("database")).unwrap();
        let insertion = "INSERT INTO entries VALUES ('gateways/a', 1, 1000, x'')";
        database.connection.execute(insertion, []).unwrap();
        database.execute_requests(&[], false).unwrap();
        let scan = Scan { start: "a".into(), end: "z".into(), selection: Selection::Count };
        assert_eq!(scan_keys(&database.connection, &scan).unwrap().key_count, 1);
    }
}

//! Servers, records and calls with retries.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use understudy_arbiter::{
    Arbiter, ArbiterConfig, ArbiterError, CreationCondition, Versioned, serve_builtin,
};
use understudy_local_etcd::{LocalEtcd, LocalEtcdOptions};
use understudy_protocol::ids::Revision;
use understudy_protocol::records::StoredRecord;
use understudy_testing::wait_until_async;

pub const ABSENT: Revision = Revision(0);
pub const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    pub epoch: u64,
    pub owner: String,
}

impl StoredRecord for Claim {
    const KEY_PREFIX: &'static str = "claims/";
}

pub fn create_claim(epoch: u64, owner: impl ToString) -> Claim {
    Claim { epoch, owner: owner.to_string() }
}

pub struct BuiltinServer {
    pub socket_path: PathBuf,
    pub database_path: PathBuf,
    task: Option<JoinHandle<()>>,
    _directory: TempDir,
}

impl BuiltinServer {
    /// Starts a server whose socket path is longer than `sun_path`.
    pub async fn start_server() -> Self {
        let directory = tempfile::Builder::new().prefix(&"d".repeat(150)).tempdir().unwrap();
        let mut server = Self {
            socket_path: directory.path().join("arbiter.socket"),
            database_path: directory.path().join("arbiter.sqlite"),
            task: None,
            _directory: directory,
        };
        server.restart_task().await;
        wait_until_async(async || server.socket_path.exists(), TIMEOUT).await;
        server
    }

    pub async fn stop_task(&mut self) {
        if let Some(task) = self.task.take() {
            task.abort();
            assert!(task.await.unwrap_err().is_cancelled());
        }
    }

    pub async fn restart_task(&mut self) {
        self.stop_task().await;
        let (socket_path, database_path) = (self.socket_path.clone(), self.database_path.clone());
        let serve = async move { serve_builtin(&socket_path, &database_path).await.unwrap() };
        self.task = Some(tokio::spawn(serve));
    }

    /// Restarts the server, and copies its database to `directory` meanwhile.
    pub async fn back_up_data(&mut self, directory: &Path) {
        self.close_database().await;
        fs::copy(&self.database_path, directory.join("database")).unwrap();
        self.restart_task().await;
    }

    /// Restarts the server with the database in the directory `backup`, or with none.
    pub async fn replace_data(&mut self, backup: Option<&Path>) {
        self.close_database().await;
        fs::remove_file(&self.database_path).unwrap();
        if let Some(directory) = backup {
            fs::copy(directory.join("database"), &self.database_path).unwrap();
        }
        self.restart_task().await;
    }

    /// SQLite deletes the write-ahead log when the thread of the server closes the database.
    async fn close_database(&mut self) {
        self.stop_task().await;
        let log_path = self.database_path.with_extension("sqlite-wal");
        wait_until_async(async || !log_path.exists(), TIMEOUT).await;
    }

    pub fn get_config(&self) -> ArbiterConfig {
        ArbiterConfig::Builtin { socket_path: self.socket_path.clone() }
    }
}

pub async fn start_etcd() -> LocalEtcd {
    LocalEtcd::start_cluster(LocalEtcdOptions::default()).await.unwrap()
}

pub async fn connect_client(config: &ArbiterConfig) -> Arbiter {
    Arbiter::connect_client(config).await.unwrap()
}

/// Repeats `call` while it fails as unavailable, as every caller of the arbiter does.
pub async fn retry_call<T, F: Future<Output = Result<T, ArbiterError>>>(call: impl Fn() -> F) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match call().await {
            Err(ArbiterError::Unavailable(_)) if Instant::now() < deadline => {}
            result => return result.unwrap(),
        }
    }
}

pub async fn read_claim(arbiter: &Arbiter, name: &str) -> Option<Versioned<Claim>> {
    retry_call(|| arbiter.get_record(name)).await
}

pub async fn swap_claim(
    arbiter: &Arbiter,
    name: &str,
    expected: Revision,
    claim: &Claim,
) -> Option<Versioned<Claim>> {
    retry_call(|| arbiter.compare_and_swap(name, expected, claim)).await
}

pub async fn put_claim(arbiter: &Arbiter, name: &str, claim: &Claim) {
    retry_call(|| arbiter.put_record(name, claim)).await;
}

pub async fn delete_claim(arbiter: &Arbiter, name: &str, expected: Option<Revision>) -> bool {
    retry_call(|| arbiter.delete_record::<Claim>(name, expected)).await
}

/// Creates and removes `record` twice, and asserts that only the current generation can create it.
pub async fn assert_removal_refuses_creation<T: StoredRecord + Clone>(
    arbiter: &Arbiter,
    record: &T,
) {
    let create_record = |generation| {
        retry_call(move || {
            let shard_revision = arbiter.get_shard_revision(record.get_shard_index());
            arbiter.create_record("m", CreationCondition { generation, shard_revision }, record)
        })
    };
    let remove_record = |revision| retry_call(move || arbiter.remove_record::<T>("m", revision));
    let read_generation = || retry_call(|| arbiter.get_generation::<T>("m"));
    retry_call(|| arbiter.get_record_from_shard::<T>(record.get_shard_index(), "m")).await;
    let first_generation = read_generation().await;
    let first_revision = create_record(first_generation).await.unwrap().revision;
    assert!(remove_record(first_revision).await);
    assert!(create_record(first_generation).await.is_none());

    let second_generation = read_generation().await;
    // A duplicate of the removal is no further removal.
    assert!(remove_record(first_revision).await);
    let second_revision = create_record(second_generation).await.unwrap().revision;
    assert_eq!(create_record(first_generation).await.unwrap().revision, second_revision);
    assert!(remove_record(second_revision).await);
    assert!(create_record(second_generation).await.is_none());
}

//! The `arbiter` table of a configuration file.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The etcd key prefix of a configuration that names none.
pub const DEFAULT_KEY_PREFIX: &str = "understudy/";

/// The backend and its address.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "backend", rename_all = "snake_case", deny_unknown_fields)]
pub enum ArbiterConfig {
    /// An etcd cluster.
    Etcd {
        /// The client URL of each member: `https://` with `tls`, otherwise `http://`.
        endpoints: Vec<String>,
        /// The prefix of all keys, which separates clusters that share etcd.
        #[serde(default = "get_default_key_prefix")]
        key_prefix: String,
        /// The files for mutual TLS.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        tls: Option<TlsFiles>,
    },
    /// The built-in SQLite server.
    Builtin {
        /// The Unix socket of the server. The path may be longer than `sun_path`.
        socket_path: PathBuf,
    },
}

/// The PEM files for mutual TLS with etcd.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The certificate authority that signed the certificates of the members.
    pub ca_path: PathBuf,
    /// The client certificate.
    pub certificate_path: PathBuf,
    /// The private key of the client certificate.
    pub key_path: PathBuf,
}

fn get_default_key_prefix() -> String {
    DEFAULT_KEY_PREFIX.to_owned()
}

//! The keys, certificates and operator token of a cluster.

use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::SetupError;
use crate::files::{PUBLIC_MODE, SECRET_MODE, read_text, write_file};

/// The DNS name in every host certificate. Clients verify this name, whatever address they dial.
pub const SERVER_NAME: &str = "understudy";

/// The file of the certificate authority in a credentials directory.
pub const CA_CERTIFICATE_FILE: &str = "ca.pem";
/// The file of the cluster key in a credentials directory.
pub const CLUSTER_KEY_FILE: &str = "cluster.key";
/// The file of the operator token in a credentials directory.
pub const OPERATOR_TOKEN_FILE: &str = "operator.token";
/// The files in a credentials directory that no match may read.
pub const SECRET_FILES: [&str; 3] = [CLUSTER_KEY_FILE, OPERATOR_TOKEN_FILE, "host.key"];
const MIN_TOKEN_LENGTH: usize = 32;

/// A certificate and its private key, in PEM form.
pub struct CertifiedKey {
    /// The certificate.
    pub certificate: String,
    /// The private key.
    pub key: String,
}

impl CertifiedKey {
    /// Reads `stem`.pem and `stem`.key.
    pub fn load_files(directory: &Path, stem: &str) -> Result<Self, SetupError> {
        Ok(Self {
            certificate: read_text(&directory.join(format!("{stem}.pem")))?,
            key: read_text(&directory.join(format!("{stem}.key")))?,
        })
    }

    /// Writes `stem`.key, then `stem`.pem.
    pub fn save_files(&self, directory: &Path, stem: &str) -> Result<(), SetupError> {
        write_file(&directory.join(format!("{stem}.key")), &self.key, SECRET_MODE)?;
        write_file(&directory.join(format!("{stem}.pem")), &self.certificate, PUBLIC_MODE)
    }
}

/// The credentials of one gateway. They include neither the cluster key nor the operator token.
pub struct LinkCredentials {
    /// The certificate authority of the cluster, in PEM form.
    pub ca_certificate: String,
    /// The certificate of the gateway, in PEM form.
    pub certificate: String,
    /// The private key of the gateway, in PEM form.
    pub private_key: String,
}

impl LinkCredentials {
    /// Reads the files in `directory`.
    pub fn load_files(directory: &Path) -> Result<Self, SetupError> {
        let ca_certificate = read_text(&directory.join(CA_CERTIFICATE_FILE))?;
        let CertifiedKey { certificate, key } = CertifiedKey::load_files(directory, "host")?;
        Ok(Self { ca_certificate, certificate, private_key: key })
    }
}

/// The credentials of one agent.
pub struct HostCredentials {
    /// The certificate authority of the cluster, in PEM form.
    pub ca_certificate: String,
    /// The certificate of the host, in PEM form.
    pub certificate: String,
    /// The private key of the host, in PEM form.
    pub private_key: String,
    /// The key from which the keys of tokens, players and peer datagrams are derived.
    pub cluster_key: [u8; 32],
    /// The bearer token of the operator API.
    pub operator_token: String,
    /// The TLS configuration of the operator API.
    pub api_tls: Arc<rustls::ServerConfig>,
}

impl HostCredentials {
    /// Reads and validates the files in `directory`.
    pub fn load_files(directory: &Path) -> Result<Self, SetupError> {
        let ca_certificate = read_text(&directory.join(CA_CERTIFICATE_FILE))?;
        let host = CertifiedKey::load_files(directory, "host")?;
        let api_tls = create_server_config(&host).map_err(|error| {
            let reason =
                format!("host.pem and host.key are not a certificate and its key: {error}");
            SetupError::reject_file(directory, reason)
        })?;

        let key_path = directory.join(CLUSTER_KEY_FILE);
        let mut cluster_key = [0; 32];
        hex::decode_to_slice(read_text(&key_path)?.trim(), &mut cluster_key)
            .map_err(|_| SetupError::reject_file(&key_path, "expected 64 hexadecimal digits"))?;

        let token_path = directory.join(OPERATOR_TOKEN_FILE);
        let operator_token = read_text(&token_path)?.trim().to_owned();
        if operator_token.len() < MIN_TOKEN_LENGTH {
            let reason = format!("expected at least {MIN_TOKEN_LENGTH} characters");
            return Err(SetupError::reject_file(&token_path, reason));
        }
        Ok(Self {
            ca_certificate,
            certificate: host.certificate,
            private_key: host.key,
            cluster_key,
            operator_token,
            api_tls: Arc::new(api_tls),
        })
    }
}

/// Returns the cryptography of the operator API.
#[allow(deprecated, reason = "the provider lacks only post-quantum key exchange")]
pub fn create_crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn create_server_config(
    host: &CertifiedKey,
) -> Result<rustls::ServerConfig, Box<dyn std::error::Error>> {
    let chain =
        CertificateDer::pem_slice_iter(host.certificate.as_bytes()).collect::<Result<_, _>>()?;
    let mut config = rustls::ServerConfig::builder_with_provider(create_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(host.key.as_bytes())?)?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(config)
}

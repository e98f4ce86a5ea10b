//! The keys, certificates and operator token of a cluster.

use std::path::Path;
use std::sync::Arc;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use understudy_protocol::token::generate_random_bytes;

use crate::SetupError;
use crate::files::{PUBLIC_MODE, SECRET_MODE, read_text, write_file};

/// The DNS name in every host certificate. Clients verify this name, whatever address they dial.
pub const SERVER_NAME: &str = "understudy";

const CA_CERTIFICATE_FILE: &str = "ca.pem";
const CLUSTER_KEY_FILE: &str = "cluster.key";
const OPERATOR_TOKEN_FILE: &str = "operator.token";
const MIN_TOKEN_LENGTH: usize = 32;

/// A certificate and its private key, in PEM form.
pub(crate) struct CertifiedKey {
    pub(crate) certificate: String,
    key: String,
}

impl CertifiedKey {
    fn load_files(directory: &Path, stem: &str) -> Result<Self, SetupError> {
        Ok(Self {
            certificate: read_text(&directory.join(format!("{stem}.pem")))?,
            key: read_text(&directory.join(format!("{stem}.key")))?,
        })
    }

    /// Writes `stem`.key, then `stem`.pem.
    pub(crate) fn save_files(&self, directory: &Path, stem: &str) -> Result<(), SetupError> {
        write_file(&directory.join(format!("{stem}.key")), &self.key, SECRET_MODE)?;
        write_file(&directory.join(format!("{stem}.pem")), &self.certificate, PUBLIC_MODE)
    }
}

/// Browsers accept P-256 for the status page, and `ring` has optimized code for it, unlike for P-384.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// A certificate authority.
pub(crate) struct Authority {
    pub(crate) certificate: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Loads the authority `stem` from `directory`, after generating it if it does not exist.
    pub(crate) fn open_files(directory: &Path, stem: &str) -> Result<Self, SetupError> {
        let certificate_path = directory.join(format!("{stem}.pem"));
        if !certificate_path.exists() {
            let mut parameters = CertificateParams::default();
            parameters.distinguished_name.push(DnType::CommonName, format!("Understudy {stem}"));
            parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
            parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
            let key = generate_key()?;
            let certificate = parameters.self_signed(&key)?.pem();
            CertifiedKey { certificate, key: key.serialize_pem() }.save_files(directory, stem)?;
        }
        let CertifiedKey { certificate, key } = CertifiedKey::load_files(directory, stem)?;
        let issuer = KeyPair::from_pem(&key)
            .and_then(|key| Issuer::from_ca_cert_pem(&certificate, key))
            .map_err(|error| SetupError::reject_file(&certificate_path, error))?;
        Ok(Self { certificate, issuer })
    }

    /// Issues a certificate that is valid both for a server and for a client.
    pub(crate) fn issue_certificate(
        &self,
        common_name: &str,
        alternative_names: Vec<String>,
    ) -> Result<CertifiedKey, SetupError> {
        let mut parameters = CertificateParams::new(alternative_names)?;
        parameters.distinguished_name.push(DnType::CommonName, common_name);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?.pem();
        Ok(CertifiedKey { certificate, key: key.serialize_pem() })
    }
}

/// Returns 32 random bytes in hexadecimal.
pub(crate) fn generate_secret() -> String {
    hex::encode(generate_random_bytes::<32>())
}

fn open_secret(path: &Path) -> Result<String, SetupError> {
    if !path.exists() {
        write_file(path, &format!("{}\n", generate_secret()), SECRET_MODE)?;
    }
    Ok(read_text(path)?.trim().to_owned())
}

/// The secrets from which the credentials of all hosts are issued.
pub(crate) struct ClusterCredentials {
    pub(crate) authority: Authority,
    pub(crate) operator_token: String,
    cluster_key: String,
}

impl ClusterCredentials {
    /// Loads the secrets from `directory`, after generating those that do not exist.
    pub(crate) fn open_files(directory: &Path) -> Result<Self, SetupError> {
        Ok(Self {
            authority: Authority::open_files(directory, "ca")?,
            operator_token: open_secret(&directory.join(OPERATOR_TOKEN_FILE))?,
            cluster_key: open_secret(&directory.join(CLUSTER_KEY_FILE))?,
        })
    }

    /// Writes the files that [`LinkCredentials::load_files`] reads, with a new certificate.
    pub(crate) fn issue_link_credentials(
        &self,
        directory: &Path,
        host_name: &str,
        ip: std::net::IpAddr,
    ) -> Result<(), SetupError> {
        let names = vec![SERVER_NAME.to_owned(), ip.to_string()];
        self.authority.issue_certificate(host_name, names)?.save_files(directory, "host")?;
        write_file(&directory.join(CA_CERTIFICATE_FILE), &self.authority.certificate, PUBLIC_MODE)
    }

    /// Writes the files that [`HostCredentials::load_files`] reads, with a new host certificate.
    pub(crate) fn issue_host_credentials(
        &self,
        directory: &Path,
        host_name: &str,
        ip: std::net::IpAddr,
    ) -> Result<(), SetupError> {
        self.issue_link_credentials(directory, host_name, ip)?;
        for (file_name, secret) in
            [(CLUSTER_KEY_FILE, &self.cluster_key), (OPERATOR_TOKEN_FILE, &self.operator_token)]
        {
            write_file(&directory.join(file_name), &format!("{secret}\n"), SECRET_MODE)?;
        }
        Ok(())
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

#[allow(deprecated, reason = "the provider lacks only post-quantum key exchange")]
pub(crate) fn create_crypto_provider() -> Arc<rustls::crypto::CryptoProvider> {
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

//! The TLS credentials of a host.

use std::fmt;
use std::sync::Arc;

use rustls::crypto::ring::{cipher_suite, kx_group};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

/// The DNS name in every host certificate.
pub const HOST_DNS_NAME: &str = "understudy";

/// The reason why credentials are unusable.
#[derive(Debug, thiserror::Error)]
pub enum TlsError {
    /// An input is not the expected PEM.
    #[error("invalid PEM in the {input_name}: {cause}")]
    Pem {
        /// The input that failed.
        input_name: &'static str,
        /// The parser's error.
        cause: pem::Error,
    },
    /// The certificate authority cannot verify certificates.
    #[error("invalid certificate authority: {0}")]
    Authority(#[from] VerifierBuilderError),
    /// The certificate is expired, lacks [`HOST_DNS_NAME`], or does not match the key or authority.
    #[error("invalid host credentials: {0}")]
    Rejected(#[from] rustls::Error),
}

/// The certificate and key of this host, and the authority that signs those of its peers.
#[derive(Clone)]
pub struct TlsIdentity {
    pub(super) client_config: Arc<ClientConfig>,
    pub(super) server_config: Arc<ServerConfig>,
}

impl fmt::Debug for TlsIdentity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TlsIdentity").finish_non_exhaustive()
    }
}

impl TlsIdentity {
    /// Parses the credentials, and checks that a peer with the same authority would accept them.
    pub fn from_pem(
        authority_pem: impl AsRef<[u8]>,
        certificate_pem: impl AsRef<[u8]>,
        key_pem: impl AsRef<[u8]>,
    ) -> Result<Self, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in parse_certificates("certificate authority", authority_pem.as_ref())? {
            roots.add(certificate)?;
        }
        let roots = Arc::new(roots);
        let chain = parse_certificates("host certificate", certificate_pem.as_ref())?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_ref())
            .map_err(|cause| TlsError::Pem { input_name: "host key", cause })?;

        #[allow(deprecated, reason = "the provider lacks only post-quantum key exchange")]
        let mut provider = rustls::crypto::ring::default_provider();
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        // The default is P-384, for which `ring` has no optimized code, and failovers open links.
        provider.kx_groups = vec![kx_group::X25519];
        let provider = Arc::new(provider);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now())?;
        verify_host_name(&chain[0])?;

        let mut server_config = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        // All hosts share one name, so a client could not tell whose ticket it holds.
        server_config.send_tls13_tickets = 0;
        let client_config = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        Ok(Self { client_config: Arc::new(client_config), server_config: Arc::new(server_config) })
    }
}

pub(super) fn get_host_name() -> ServerName<'static> {
    ServerName::try_from(HOST_DNS_NAME).expect("the constant is a valid DNS name")
}

/// Checks that `certificate` is that of a host, since the authority may sign others too.
pub(super) fn verify_host_name(certificate: &CertificateDer<'_>) -> Result<(), rustls::Error> {
    rustls::client::verify_server_name(&ParsedCertificate::try_from(certificate)?, &get_host_name())
}

/// Returns at least one certificate.
fn parse_certificates(
    input_name: &'static str,
    text: &[u8],
) -> Result<Vec<CertificateDer<'static>>, TlsError> {
    match CertificateDer::pem_slice_iter(text).collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if !certificates.is_empty() => Ok(certificates),
        Ok(_) => Err(TlsError::Pem { input_name, cause: pem::Error::NoItemsFound }),
        Err(cause) => Err(TlsError::Pem { input_name, cause }),
    }
}

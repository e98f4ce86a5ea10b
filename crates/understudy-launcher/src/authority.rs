//! Generation of the secrets of a cluster, and of the certificates of its hosts.

use std::path::Path;

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use understudy_operator::SetupError;
use understudy_operator::credentials::{
    CA_CERTIFICATE_FILE, CLUSTER_KEY_FILE, CertifiedKey, OPERATOR_TOKEN_FILE, SERVER_NAME,
};
use understudy_operator::files::{PUBLIC_MODE, SECRET_MODE, read_text, write_file};
use understudy_protocol::token::generate_random_bytes;

/// Browsers accept P-256 for the status page, and `ring` has optimized code for it, unlike for P-384.
fn generate_key() -> Result<KeyPair, SetupError> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(convert_error)
}

fn convert_error(error: rcgen::Error) -> SetupError {
    SetupError::Certificate(error.into())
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
            let certificate = parameters.self_signed(&key).map_err(convert_error)?.pem();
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
        let mut parameters = CertificateParams::new(alternative_names).map_err(convert_error)?;
        parameters.distinguished_name.push(DnType::CommonName, common_name);
        parameters.use_authority_key_identifier_extension = true;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer).map_err(convert_error)?.pem();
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

    /// Writes the files that `LinkCredentials::load_files` reads, with a new certificate.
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

    /// Writes the files that `HostCredentials::load_files` reads, with a new host certificate.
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

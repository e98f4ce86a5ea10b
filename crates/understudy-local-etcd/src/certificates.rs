//! A throwaway certificate authority for a local etcd cluster.

use std::io;
use std::net::IpAddr;
use std::path::Path;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use understudy_arbiter::TlsFiles;

/// Writes a certificate for `ip` and its authority to `directory`. Members and clients share it.
pub(super) fn write_tls_files(directory: &Path, ip: IpAddr) -> io::Result<TlsFiles> {
    let files = TlsFiles {
        ca_path: directory.join("ca.pem"),
        certificate_path: directory.join("certificate.pem"),
        key_path: directory.join("key.pem"),
    };
    let [authority, certificate, key] = generate_pem_files(ip).map_err(io::Error::other)?;
    std::fs::write(&files.ca_path, authority)?;
    std::fs::write(&files.certificate_path, certificate)?;
    std::fs::write(&files.key_path, key)?;
    Ok(files)
}

/// The default curve, P-384, makes a handshake several times as expensive.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn generate_pem_files(ip: IpAddr) -> Result<[String; 3], rcgen::Error> {
    let mut parameters = CertificateParams::default();
    parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    parameters.distinguished_name.push(DnType::CommonName, "local etcd authority");
    let authority = CertifiedIssuer::self_signed(parameters, generate_key()?)?;
    let key = generate_key()?;
    let certificate = CertificateParams::new([ip.to_string()])?.signed_by(&key, &authority)?;
    Ok([authority.pem(), certificate.pem(), key.serialize_pem()])
}

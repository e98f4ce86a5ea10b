//! A client of the pull part of the OCI distribution specification.

use std::io::{self, Read};
use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use oci_spec::distribution::Reference;
use parking_lot::Mutex;
use ureq::http::{Method, Request, Response, StatusCode, header};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::{Agent, Body, BodyReader, ResponseExt};

use super::authentication::{DockerConfig, Login, normalize_registry};
use super::{SourceOptions, read_document};
use crate::digest::compute_digest;
use crate::reference::parse_digest;

const MANIFEST_TYPES: &str = "application/vnd.oci.image.index.v1+json, \
    application/vnd.oci.image.manifest.v1+json, \
    application/vnd.docker.distribution.manifest.list.v2+json, \
    application/vnd.docker.distribution.manifest.v2+json";

const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest silence within a request.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(20);

/// The waits before the repetitions of a request that a registry could not serve for the moment.
const RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(250), Duration::from_secs(1)];

/// Docker's directory with the certificate authorities of each registry.
const CERTIFICATE_DIRECTORY: &str = "/etc/docker/certs.d";

/// The registries that may be asked, beside those for which Docker has a login.
#[derive(Debug, Clone, Default)]
pub struct RegistryPolicy {
    /// Each is `HOST[:PORT]`, the same after `http://` for a registry without TLS, or `*` for all.
    pub entries: Vec<String>,
}

impl RegistryPolicy {
    /// Returns the policy that allows every registry.
    pub fn allow_all() -> Self {
        Self { entries: vec!["*".into()] }
    }
}

fn is_loopback(registry: &str) -> bool {
    let host = registry.split(':').next().unwrap_or(registry);
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

/// Returns the authorities of the system, and those that Docker has for `registry`.
fn load_certificates(registry: &str) -> Vec<Certificate<'static>> {
    let convert_certificates = |result: rustls_native_certs::CertificateResult| -> Vec<_> {
        result.certs.iter().map(|it| Certificate::from_der(it).to_owned()).collect()
    };
    static SYSTEM: OnceLock<Vec<Certificate<'static>>> = OnceLock::new();
    let system =
        SYSTEM.get_or_init(|| convert_certificates(rustls_native_certs::load_native_certs()));
    let directory = Path::new(CERTIFICATE_DIRECTORY).join(registry);
    let added =
        convert_certificates(rustls_native_certs::load_certs_from_paths(None, Some(&directory)));
    [&system[..], &added].concat()
}

fn create_agent(registry: &str, allows_plain_http: bool) -> Agent {
    #[allow(deprecated, reason = "the provider lacks only post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = TlsConfig::builder()
        .root_certs(RootCerts::new_with_certs(&load_certificates(registry)))
        .unversioned_rustls_crypto_provider(provider);
    // A redirect never carries the `Authorization` header, which is the default.
    let config = Agent::config_builder()
        .tls_config(tls.build())
        .https_only(!allows_plain_http)
        .proxy(ureq::Proxy::try_from_env().filter(|_| !is_loopback(registry)))
        .http_status_as_error(false)
        .user_agent(concat!("understudy/", env!("CARGO_PKG_VERSION")))
        .timeout_resolve(Some(CONNECTION_TIMEOUT))
        .timeout_connect(Some(CONNECTION_TIMEOUT))
        .timeout_recv_response(Some(SILENCE_TIMEOUT))
        .timeout_per_read(Some(SILENCE_TIMEOUT))
        .timeout_per_write(Some(SILENCE_TIMEOUT));
    config.build().into()
}

/// Describes `error` without a URL, whose query may hold the signature of a storage service.
fn convert_error(error: ureq::Error) -> anyhow::Error {
    match error {
        ureq::Error::RequireHttpsOnly(_) => anyhow!("it redirects to a server without HTTPS"),
        ureq::Error::BadUri(_) | ureq::Error::Protocol(_) => {
            anyhow!("its answer is not valid HTTP")
        }
        error => anyhow!("{error}"),
    }
}

/// One repository of a registry.
pub(super) struct Repository {
    reference: Reference,
    agent: Agent,
    docker_config: DockerConfig,
    /// Unknown for a registry on loopback until its first answer: as in Docker, that may lack TLS.
    scheme: OnceLock<&'static str>,
    authorization: Mutex<Option<String>>,
}

impl Repository {
    pub fn new(reference: Reference, options: &SourceOptions) -> Result<Self> {
        let registry = normalize_registry(reference.registry());
        let docker_config = DockerConfig::read_file(options.docker_config_path.as_deref())?;
        let entries = &options.registries.entries;
        let entry = entries.iter().find(|entry| normalize_registry(entry) == registry);
        ensure!(
            entry.is_some()
                || entries.iter().any(|entry| entry == "*")
                || docker_config.find_key(registry).is_some(),
            "the agent may not contact the registry {registry}; add it to images.registries in \
             agent.toml, or log in to it as the user of the agent"
        );
        let scheme = match entry {
            Some(entry) if entry.starts_with("http://") => OnceLock::from("http"),
            _ if is_loopback(registry) => OnceLock::new(),
            _ => OnceLock::from("https"),
        };
        let agent = create_agent(registry, scheme.get() != Some(&"https"));
        Ok(Self { reference, agent, docker_config, scheme, authorization: Mutex::default() })
    }

    fn get_registry(&self) -> &str {
        normalize_registry(self.reference.registry())
    }

    /// Sends one request for `path` within the repository, from `offset` on.
    fn send_request(&self, method: &Method, path: &str, offset: u64) -> Result<Response<Body>> {
        let host = match self.get_registry() {
            "docker.io" => "registry-1.docker.io",
            registry => registry,
        };
        let send_with_scheme = |scheme: &str| {
            let url = format!("{scheme}://{host}/v2/{}/{path}", self.reference.repository());
            let mut request = Request::builder().method(method).uri(url);
            if path.starts_with("manifests/") {
                request = request.header(header::ACCEPT, MANIFEST_TYPES);
            }
            if offset > 0 {
                request = request.header(header::RANGE, format!("bytes={offset}-"));
            }
            if let Some(authorization) = &*self.authorization.lock() {
                request = request.header(header::AUTHORIZATION, authorization);
            }
            self.agent.run(request.body(())?).map_err(convert_error)
        };
        if let Some(scheme) = self.scheme.get() {
            return send_with_scheme(scheme);
        }
        let (scheme, response) = match send_with_scheme("https") {
            Ok(response) => ("https", response),
            Err(error) => match send_with_scheme("http") {
                // That is how a server with TLS answers plain text.
                Ok(response) if response.status() != StatusCode::BAD_REQUEST => ("http", response),
                _ => return Err(error),
            },
        };
        self.scheme.get_or_init(|| scheme);
        Ok(response)
    }

    /// Like [`Self::send_request`]. It logs in if the registry asks for that, and outlasts a short outage.
    fn fetch_response(&self, method: &Method, path: &str, offset: u64) -> Result<Response<Body>> {
        let (registry, mut has_logged_in) = (self.get_registry(), false);
        let mut delays = RETRY_DELAYS.iter();
        loop {
            let response = (self.send_request(method, path, offset))
                .with_context(|| format!("cannot reach the registry {registry}"))?;
            let status = response.status();
            // A server to which the registry has redirected gets no credentials, nor does its realm.
            let is_redirected = !response.get_uri().path().starts_with("/v2/")
                || response.get_uri().authority().map(|it| normalize_registry(it.as_str()))
                    != Some(registry);
            if status == StatusCode::UNAUTHORIZED && !has_logged_in && !is_redirected {
                let challenges = response.headers().get_all(header::WWW_AUTHENTICATE).iter();
                let challenges: Vec<_> = challenges.flat_map(|value| value.to_str()).collect();
                let login = Login {
                    agent: &self.agent,
                    docker_config: &self.docker_config,
                    registry,
                    repository: self.reference.repository(),
                    allows_plain_http: self.scheme.get() == Some(&"http"),
                };
                *self.authorization.lock() = Some(login.answer_challenge(&challenges.join(", "))?);
                has_logged_in = true;
            } else if (status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS)
                && let Some(delay) = delays.next()
            {
                std::thread::sleep(*delay);
            } else {
                return Ok(response);
            }
        }
    }

    /// The body of an error is not reported, since it could repeat the credentials.
    fn check_status(&self, response: Response<Body>) -> Result<Response<Body>> {
        let (registry, status) = (self.get_registry(), response.status());
        match status {
            _ if status.is_success() => Ok(response),
            StatusCode::NOT_FOUND => bail!("it was not found in the registry {registry}"),
            StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => bail!(
                "the registry {registry} answered {status}: the repository does not exist, or the \
                 credentials of Docker do not allow the pull"
            ),
            _ => bail!("the registry {registry} answered {status}"),
        }
    }

    pub fn resolve_digest(&self) -> Result<String> {
        if let Some(digest) = self.reference.digest() {
            return Ok(digest.to_owned());
        }
        // Registries do not count a HEAD request against their pull limits.
        let tag = self.reference.tag().unwrap_or("latest");
        let response = self.fetch_response(&Method::HEAD, &format!("manifests/{tag}"), 0)?;
        let digest =
            response.headers().get("docker-content-digest").and_then(|it| it.to_str().ok());
        match digest.filter(|_| response.status().is_success()).and_then(|it| parse_digest(it).ok())
        {
            Some(digest) => Ok(digest.to_string()),
            None => Ok(compute_digest(&self.read_manifest(tag)?)),
        }
    }

    /// Returns the manifest or index with `name`, a tag or a digest. It is not verified.
    pub fn read_manifest(&self, name: &str) -> Result<Vec<u8>> {
        let response = self.fetch_response(&Method::GET, &format!("manifests/{name}"), 0)?;
        read_document(self.check_status(response)?.into_body().into_reader())
    }

    /// Opens the blob with `digest`. It is not verified.
    pub fn open_blob(&self, digest: &str) -> Result<BlobDownload<'_>> {
        let path = format!("blobs/{digest}");
        let body = self.open_range(&path, 0)?;
        Ok(BlobDownload { repository: self, path, body, offset: 0, start_offset: Some(0) })
    }

    fn open_range(&self, path: &str, offset: u64) -> Result<BodyReader<'static>> {
        let response = self.check_status(self.fetch_response(&Method::GET, path, offset)?)?;
        let skipped_bytes =
            if response.status() == StatusCode::PARTIAL_CONTENT { 0 } else { offset };
        let mut body = response.into_body().into_reader();
        io::copy(&mut body.by_ref().take(skipped_bytes), &mut io::sink())?;
        Ok(body)
    }
}

/// The bytes of a blob. A connection that breaks is replaced, as long as each brings further bytes.
pub(super) struct BlobDownload<'a> {
    repository: &'a Repository,
    path: String,
    body: BodyReader<'static>,
    offset: u64,
    /// The offset at which `body` began, or `None` once the download has failed.
    start_offset: Option<u64>,
}

impl Read for BlobDownload<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(start_offset) = self.start_offset {
            let error = match self.body.read(buffer) {
                Ok(byte_count) => {
                    self.offset += byte_count as u64;
                    return Ok(byte_count);
                }
                Err(error) => anyhow!(error),
            };
            self.start_offset = None;
            let body = match self.offset > start_offset {
                true => self.repository.open_range(&self.path, self.offset),
                false => Err(error),
            };
            self.body = body.map_err(|error| {
                io::Error::other(format!(
                    "the download broke off after {} bytes: {error:#}",
                    self.offset
                ))
            })?;
            self.start_offset = Some(self.offset);
        }
        Err(io::Error::other("the download has failed"))
    }
}

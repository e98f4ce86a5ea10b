//! A registry on loopback that records its requests, and can misbehave.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;

use base64::Engine;
use parking_lot::{Mutex, MutexGuard};

use super::TestImage;

const TOKEN: &str = "issued-token";

/// What a registry demands.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Authentication {
    /// Nothing.
    #[default]
    None,
    /// The login in each request.
    Basic,
    /// A token, which it issues for the login.
    Bearer,
}

/// The content and the behaviour of a [`TestRegistry`].
#[derive(Debug, Default)]
pub struct RegistryState {
    blobs: BTreeMap<String, Vec<u8>>,
    latest_digest: String,
    /// What it demands.
    pub authentication: Authentication,
    /// The server to which it redirects the requests for blobs.
    pub storage_address: Option<SocketAddr>,
    /// The number of bytes of a blob after which it closes the connection.
    pub max_blob_bytes: Option<usize>,
    /// Whether it closes each connection without an answer.
    pub is_down: bool,
    /// The line and the headers of each request so far.
    pub requests: Vec<String>,
}

/// A registry with the repository `game`. Its thread lives as long as the process.
#[derive(Debug, Clone)]
pub struct TestRegistry {
    /// Where it listens.
    pub address: SocketAddr,
    state: Arc<Mutex<RegistryState>>,
}

impl TestRegistry {
    /// The user and the password that it accepts.
    pub const LOGIN: &str = "studio:secret-password";

    /// Starts a registry with `image`.
    pub fn start_registry(image: &TestImage) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let registry = Self { address: listener.local_addr().unwrap(), state: Arc::default() };
        registry.push_image(image);
        let server = registry.clone();
        std::thread::spawn(move || {
            listener.incoming().flatten().for_each(|it| _ = server.serve_request(it))
        });
        registry
    }

    /// Adds `image`, and moves the tag `latest` to it.
    pub fn push_image(&self, image: &TestImage) {
        let mut state = self.lock_state();
        state.blobs.extend(image.blobs.clone());
        state.latest_digest = image.get_digest().to_owned();
    }

    /// Returns the reference to the tag `latest`.
    pub fn get_reference(&self) -> String {
        format!("{}/game:latest", self.address)
    }

    /// Returns the state, for changing or inspecting it.
    pub fn lock_state(&self) -> MutexGuard<'_, RegistryState> {
        self.state.lock()
    }

    /// Returns the number of requests so far that contain `text`.
    pub fn count_requests(&self, text: &str) -> usize {
        self.lock_state().requests.iter().filter(|request| request.contains(text)).count()
    }

    /// Returns a `config.json` of Docker with `login` for this registry.
    pub fn format_docker_config(&self, login: &str) -> String {
        let entry = serde_json::json!({"auth": base64::prelude::BASE64_STANDARD.encode(login)});
        serde_json::json!({"auths": {self.address.to_string(): entry}}).to_string()
    }

    fn serve_request(&self, mut stream: TcpStream) -> io::Result<()> {
        let mut reader = BufReader::new(stream.try_clone()?);
        // A TLS handshake starts with a control character.
        if !reader.fill_buf()?.first().is_some_and(u8::is_ascii_uppercase)
            || self.lock_state().is_down
        {
            return Ok(());
        }
        let lines = reader.lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let request = lines.collect::<Vec<_>>().join("\n");
        let mut state = self.lock_state();
        state.requests.push(request.clone());
        let (status, header, body) = self.create_response(&state, &request);
        let length = body.len();
        write!(
            stream,
            "HTTP/1.1 {status} -\r\n{header}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n"
        )?;
        let max_length =
            state.max_blob_bytes.filter(|_| request.contains("/blobs/")).unwrap_or(length);
        stream.write_all(
            &body[..if request.starts_with("HEAD") { 0 } else { max_length.min(length) }],
        )
    }

    /// Returns the status, one header and the body.
    fn create_response(&self, state: &RegistryState, request: &str) -> (u16, String, Vec<u8>) {
        let find_header = |name: &str| request.lines().find_map(|line| line.strip_prefix(name));
        let path = request.split(' ').nth(1).unwrap_or_default();
        let basic = format!("Basic {}", base64::prelude::BASE64_STANDARD.encode(Self::LOGIN));
        let is_token_request =
            path.starts_with("/token?scope=repository%3Agame%3Apull&service=test");
        let demand = match state.authentication {
            Authentication::None => None,
            Authentication::Bearer if !is_token_request => Some((
                format!("Bearer {TOKEN}"),
                format!(r#"Bearer realm="http://{}/token",service="test""#, self.address),
            )),
            _ => Some((basic, r#"Basic realm="test""#.to_owned())),
        };
        if let Some((expected, challenge)) = demand
            && find_header("authorization: ") != Some(&expected)
        {
            // Some proxies repeat the request in their errors.
            return (401, format!("www-authenticate: {challenge}"), request.into());
        }
        if is_token_request {
            return (200, "server: test".into(), format!(r#"{{"token":"{TOKEN}"}}"#).into());
        }
        if let Some(address) = state.storage_address.filter(|_| path.contains("/blobs/")) {
            return (307, format!("location: http://{address}{path}"), Vec::new());
        }
        let name = path.rsplit('/').next().unwrap_or_default();
        let digest = if name == "latest" { &state.latest_digest } else { name };
        let offset =
            find_header("range: bytes=").and_then(|it| it.trim_end_matches('-').parse().ok());
        let header = format!("docker-content-digest: {digest}");
        match (state.blobs.get(digest).filter(|_| path.starts_with("/v2/game/")), offset) {
            (Some(blob), Some(offset)) => (206, header, blob[offset..].to_vec()),
            (Some(blob), None) => (200, header, blob.clone()),
            (None, _) => (404, "server: test".into(), Vec::new()),
        }
    }
}

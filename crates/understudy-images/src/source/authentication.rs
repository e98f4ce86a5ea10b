//! Answers the challenges of a registry with the credentials of Docker. No error holds a secret.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use base64::Engine;
use docker_credential::{CredentialRetrievalError, DockerCredential};
use serde::Deserialize;
use serde_json::{Map, Value};

use super::read_document;

/// The name under which `docker login` stores the credentials of the default registry.
const DEFAULT_REGISTRY_KEY: &str = "https://index.docker.io/v1/";

/// Returns the path of Docker's `config.json` for this process.
pub fn find_docker_config() -> Option<PathBuf> {
    let directory =
        std::env::var_os("DOCKER_CONFIG").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(directory.or_else(|| Some(std::env::home_dir()?.join(".docker")))?.join("config.json"))
}

/// Returns the host and port in a key of Docker's configuration, with one name for the default registry.
pub(super) fn normalize_registry(key: &str) -> &str {
    let key = key.split_once("://").map_or(key, |(_, remainder)| remainder);
    match key.split('/').next().unwrap_or(key) {
        "index.docker.io" | "registry-1.docker.io" => "docker.io",
        registry => registry,
    }
}

/// The text of Docker's configuration. It is read anew for each pull, since logins expire.
pub(super) struct DockerConfig(Vec<u8>);

impl DockerConfig {
    pub fn read_file(path: Option<&Path>) -> Result<Self> {
        use std::io::ErrorKind::{NotFound, PermissionDenied};
        match path.map(|path| (path, fs::read(path))) {
            Some((_, Ok(bytes))) => Ok(Self(bytes)),
            Some((path, Err(error))) if ![NotFound, PermissionDenied].contains(&error.kind()) => {
                bail!("cannot read {}: {error}", path.display())
            }
            _ => Ok(Self(b"{}".to_vec())),
        }
    }

    /// Returns the key under which the configuration names `registry`.
    pub fn find_key(&self, registry: &str) -> Option<String> {
        let config: Map<String, Value> = serde_json::from_slice(&self.0).ok()?;
        let sections = ["credHelpers", "auths"].map(|name| config.get(name)?.as_object());
        let mut keys = sections.into_iter().flatten().flat_map(Map::keys);
        keys.find(|key| normalize_registry(key) == registry).cloned()
    }

    fn find_credential(&self, registry: &str) -> Result<Option<DockerCredential>> {
        let default_key = if registry == "docker.io" { DEFAULT_REGISTRY_KEY } else { registry };
        let key = self.find_key(registry);
        match docker_credential::get_credential_from_reader(
            &self.0[..],
            key.as_deref().unwrap_or(default_key),
        ) {
            Ok(credential) => Ok(Some(credential)),
            Err(CredentialRetrievalError::NoCredentialConfigured) => Ok(None),
            // A store for all registries fails for one that it does not know.
            Err(CredentialRetrievalError::HelperFailure { .. }) if key.is_none() => Ok(None),
            Err(CredentialRetrievalError::HelperFailure { helper, .. }) => {
                bail!("the credential helper {helper} has failed for {registry}")
            }
            Err(error) => bail!("cannot get the credentials for {registry} from Docker: {error}"),
        }
    }
}

#[derive(Deserialize)]
struct TokenResponse {
    token: Option<String>,
    access_token: Option<String>,
}

/// What a client knows when it is challenged.
pub(super) struct Login<'a> {
    pub agent: &'a ureq::Agent,
    pub docker_config: &'a DockerConfig,
    pub registry: &'a str,
    pub repository: &'a str,
    pub allows_plain_http: bool,
}

fn encode_basic(name: &str, password: &str) -> String {
    format!("Basic {}", base64::prelude::BASE64_STANDARD.encode(format!("{name}:{password}")))
}

impl Login<'_> {
    /// Returns the `Authorization` header that answers the `WWW-Authenticate` header `challenges`.
    pub fn answer_challenge(&self, challenges: &str) -> Result<String> {
        let registry = self.registry;
        let challenges = http_auth::parse_challenges(challenges).unwrap_or_default();
        let find_challenge =
            |scheme| challenges.iter().find(|it| it.scheme.eq_ignore_ascii_case(scheme));
        let credential = self.docker_config.find_credential(registry)?;
        if let Some(challenge) = find_challenge("Bearer") {
            let find_parameter = |name| {
                let parameter = challenge.params.iter().find(|it| it.0.eq_ignore_ascii_case(name));
                parameter.map(|(_, value)| value.to_unescaped())
            };
            let realm =
                find_parameter("realm").context("the challenge of the registry has no realm")?;
            let token = self.request_token(&realm, find_parameter("service"), credential);
            return Ok(format!("Bearer {}", token.context("cannot get a token for the registry")?));
        }
        ensure!(
            find_challenge("Basic").is_some(),
            "{registry} asks for an unknown kind of authentication"
        );
        match credential {
            Some(DockerCredential::UsernamePassword(name, password)) => {
                Ok(encode_basic(&name, &password))
            }
            _ => bail!("{registry} requires authentication, and Docker has no credentials for it"),
        }
    }

    fn request_token(
        &self,
        realm: &str,
        service: Option<String>,
        credential: Option<DockerCredential>,
    ) -> Result<String> {
        ensure!(
            realm.starts_with("https://") || self.allows_plain_http,
            "its token service does not use HTTPS"
        );
        let scope = format!("repository:{}:pull", self.repository);
        let mut parameters = vec![("scope", &*scope)];
        parameters.extend(service.as_deref().map(|service| ("service", service)));
        let response = match &credential {
            Some(DockerCredential::IdentityToken(token)) => {
                let grant = [("grant_type", "refresh_token"), ("client_id", "understudy")];
                parameters.extend(grant.into_iter().chain([("refresh_token", &**token)]));
                self.agent.post(realm).config().max_redirects(0).build().send_form(parameters)
            }
            Some(DockerCredential::UsernamePassword(name, password)) => {
                let request = self.agent.get(realm).query_pairs(parameters);
                request.header("Authorization", encode_basic(name, password)).call()
            }
            None => self.agent.get(realm).query_pairs(parameters).call(),
        }?;
        let status = response.status();
        let cause = match credential {
            _ if !status.is_client_error() => "",
            Some(_) => "; the credentials of Docker were refused",
            None => "; Docker has no credentials for it",
        };
        ensure!(status.is_success(), "its token service answered {status}{cause}");
        let response: Option<TokenResponse> =
            serde_json::from_slice(&read_document(response.into_body().into_reader())?).ok();
        let token =
            response.and_then(|it| it.token.filter(|it| !it.is_empty()).or(it.access_token));
        (token.filter(|token| token.bytes().all(|byte| byte.is_ascii_graphic())))
            .ok_or_else(|| anyhow!("the response of its token service holds no token"))
    }
}

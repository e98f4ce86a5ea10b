//! The settings that the files of one call take from those of earlier calls.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use understudy_operator::ImageSettings;
use understudy_operator::config::HostLimits;
use understudy_operator::files::read_toml;
use understudy_operator::gateway::{GATEWAY_CONFIG_FILE, GatewayConfig};
use understudy_operator::{AgentConfig, SetupError};
use understudy_protocol::arbiter_config::{ArbiterConfig, DEFAULT_KEY_PREFIX};

use super::FleetOptions;

const DEFAULT_STATE_DIRECTORY: &str = "/var/lib/understudy";

/// The settings of a host that do not follow from its name and addresses.
#[derive(Clone, PartialEq, Eq)]
pub(super) struct HostSettings {
    pub state_directory: PathBuf,
    pub hidden_paths: Vec<PathBuf>,
    pub system_paths: Option<Vec<PathBuf>>,
    pub images: ImageSettings,
    pub limits: HostLimits,
}

impl From<&AgentConfig> for HostSettings {
    fn from(config: &AgentConfig) -> Self {
        Self {
            state_directory: config.state_directory.clone(),
            hidden_paths: config.hidden_paths.clone(),
            system_paths: config.system_paths.clone(),
            images: config.images.clone(),
            limits: config.limits.clone(),
        }
    }
}

/// The configuration files in an output directory, with their paths as written.
pub(super) struct ExistingFleet {
    pub hosts: Vec<AgentConfig>,
    pub gateways: Vec<GatewayConfig>,
}

/// Returns the content of each `directory/NAME/file_name`, in the order of the names.
fn read_configs<T: DeserializeOwned>(
    directory: &Path,
    file_name: &str,
) -> Result<Vec<T>, SetupError> {
    let entries: Vec<_> = match fs::read_dir(directory).and_then(Iterator::collect) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.map_err(SetupError::describe_io("list", directory))?,
    };
    let mut paths: Vec<_> = entries.iter().map(|entry| entry.path().join(file_name)).collect();
    paths.sort();
    paths.iter().filter(|path| path.exists()).map(|path| read_toml(path)).collect()
}

impl ExistingFleet {
    pub fn load_files(output_directory: &Path) -> Result<Self, SetupError> {
        Ok(Self {
            hosts: read_configs(&output_directory.join("hosts"), "agent.toml")?,
            gateways: read_configs(&output_directory.join("gateways"), GATEWAY_CONFIG_FILE)?,
        })
    }

    /// Returns the key prefix for the files of `options`. It fails if a file that `options` does not
    /// replace names another arbiter, since one `admin.toml` would then list two clusters.
    pub fn choose_key_prefix(&self, options: &FleetOptions) -> Result<String, String> {
        let hosts = self.hosts.iter().map(|config| {
            (&config.name, &config.arbiter, options.hosts.iter().any(|it| it.name == config.name))
        });
        let gateways = self.gateways.iter().map(|config| {
            (
                &config.name,
                &config.arbiter,
                options.gateways.iter().any(|it| it.name == config.name),
            )
        });
        let mut members: Vec<_> = hosts.chain(gateways).collect();
        members.sort_by_key(|&(_, _, is_replaced)| is_replaced);
        let mut chosen_prefix = options.key_prefix.as_ref();
        for (name, arbiter, is_replaced) in members {
            let ArbiterConfig::Etcd { endpoints, key_prefix, .. } = arbiter else {
                return Err(format!("{name} uses the built-in arbiter; expected etcd"));
            };
            let expected_prefix = *chosen_prefix.get_or_insert(key_prefix);
            if is_replaced {
                continue;
            }
            if key_prefix != expected_prefix {
                return Err(format!(
                    "{name} has the key_prefix {key_prefix:?}; expected {expected_prefix:?} for the \
                     whole fleet"
                ));
            }
            // Members of etcd are replaced one at a time, so a list may differ in part.
            let is_given = |url: &String| {
                let mut given_urls = options.etcd_endpoints.iter();
                given_urls.any(|it| it.trim_end_matches('/') == url.trim_end_matches('/'))
            };
            if !endpoints.iter().any(is_given) {
                return Err(format!(
                    "{name} has the etcd endpoints {}; expected at least one of them in --etcd, or a \
                     call that names every host and gateway",
                    endpoints.join(",")
                ));
            }
        }
        Ok(chosen_prefix.map_or(DEFAULT_KEY_PREFIX, String::as_str).to_owned())
    }

    /// Returns the settings of the host `name`. What `options` omits comes from its existing file, or
    /// for a new host from the settings that most hosts have.
    pub fn choose_host_settings(&self, name: &str, options: &FleetOptions) -> HostSettings {
        let own_settings = self.hosts.iter().find(|it| it.name == name).map(HostSettings::from);
        let inherited = own_settings.or_else(|| {
            let all_settings: Vec<_> = self.hosts.iter().map(HostSettings::from).collect();
            let count_hosts =
                |it: &&HostSettings| all_settings.iter().filter(|other| other == it).count();
            all_settings.iter().rev().max_by_key(count_hosts).cloned()
        });
        let inherited = inherited.unwrap_or_else(|| HostSettings {
            state_directory: DEFAULT_STATE_DIRECTORY.into(),
            hidden_paths: Vec::new(),
            system_paths: None,
            images: ImageSettings::default(),
            limits: HostLimits::default(),
        });
        HostSettings {
            state_directory: options.state_directory.clone().unwrap_or(inherited.state_directory),
            hidden_paths: inherited.hidden_paths,
            system_paths: inherited.system_paths,
            images: inherited.images,
            limits: options.limits.merge_defaults(&inherited.limits),
        }
    }
}

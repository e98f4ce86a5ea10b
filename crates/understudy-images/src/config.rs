//! How an image says that its program starts.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use oci_spec::image::Config;
use serde::{Deserialize, Serialize};
use understudy_protocol::codec::encode_value;
use understudy_protocol::files::index::TreeIndex;
use understudy_protocol::files::{ContentReference, FileKind};
use understudy_protocol::program::{ImageSpec, ProgramSpec, User};

use crate::users::resolve_user;

const DEFAULT_PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// The bound on the encoded settings, which go into the first record of a match.
const MAX_CONFIG_BYTES: usize = 128 << 10;

/// The signals from 1 on.
const SIGNAL_NAMES: &str = "HUP INT QUIT ILL TRAP ABRT BUS FPE KILL USR1 SEGV USR2 PIPE ALRM TERM \
    STKFLT CHLD CONT STOP TSTP TTIN TTOU URG XCPU XFSZ VTALRM PROF WINCH IO PWR SYS";
/// `SIGRTMIN` and `SIGRTMAX` of glibc.
const REAL_TIME_SIGNALS: [(&str, i32); 2] = [("RTMIN", 34), ("RTMAX", 64)];

/// The settings of an image that apply to a match.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImageConfig {
    /// `Entrypoint`.
    pub entry_point: Vec<String>,
    /// `Cmd`, the default for the arguments that follow the entry point.
    pub command: Vec<String>,
    /// `Env`, with the defaults for `HOME` and `PATH`.
    pub environment: BTreeMap<String, String>,
    /// `WorkingDir`, as an absolute path.
    pub working_directory: String,
    /// `User`, as ids.
    pub user: User,
    /// `StopSignal`, as a number.
    pub stop_signal: u8,
}

fn parse_signal(text: &str) -> Option<u8> {
    let name = text.to_ascii_uppercase();
    let name = name.strip_prefix("SIG").unwrap_or(&name);
    let parse_real_time_signal = |(prefix, base): (&str, i32)| match name.strip_prefix(prefix)? {
        "" => Some(base),
        offset => base.checked_add(offset.parse().ok()?),
    };
    let number = (text.parse().ok())
        .or_else(|| SIGNAL_NAMES.split(' ').zip(1..).find(|it| it.0 == name).map(|it| it.1))
        .or_else(|| REAL_TIME_SIGNALS.into_iter().find_map(parse_real_time_signal))?;
    (1..=64).contains(&number).then_some(number as u8)
}

/// Returns `WorkingDir` as an absolute path.
pub(crate) fn get_working_directory(config: &Config) -> String {
    format!("/{}", config.working_dir().as_deref().unwrap_or_default().trim_start_matches('/'))
}

impl ImageConfig {
    /// Converts `config`. `users` and `groups` are the `/etc/passwd` and `/etc/group` of the image.
    pub(crate) fn new(config: &Config, users: &str, groups: &str) -> Result<Self> {
        let (user, home) = resolve_user(config.user().as_deref().unwrap_or(""), users, groups)?;
        let mut environment = BTreeMap::from([
            ("HOME".to_owned(), home),
            ("PATH".to_owned(), DEFAULT_PATH.to_owned()),
        ]);
        for assignment in config.env().iter().flatten() {
            let (name, value) =
                (assignment.split_once('=').filter(|(name, _)| !name.is_empty()))
                    .with_context(|| format!("{assignment:.100?} in its Env is not NAME=VALUE"))?;
            environment.insert(name.to_owned(), value.to_owned());
        }
        let signal = config.stop_signal().as_deref().filter(|it| !it.is_empty()).unwrap_or("TERM");
        let config = Self {
            // Docker's way to clear an inherited entry point is a list of one empty string.
            entry_point: config.entrypoint().clone().filter(|it| it != &[""]).unwrap_or_default(),
            command: config.cmd().clone().unwrap_or_default(),
            environment,
            working_directory: get_working_directory(config),
            user,
            stop_signal: parse_signal(signal)
                .with_context(|| format!("its StopSignal {signal:.100?} is no signal"))?,
        };
        ensure!(
            encode_value(&config).len() <= MAX_CONFIG_BYTES,
            "its command, environment and groups exceed {MAX_CONFIG_BYTES} bytes"
        );
        let variables = config.environment.iter().flat_map(|(name, value)| [name, value]);
        let has_nul = (config.entry_point.iter().chain(&config.command).chain(variables))
            .any(|it| it.contains('\0'));
        ensure!(!has_nul, "its configuration contains a NUL character");
        Ok(config)
    }

    /// See [`crate::StoredImage::configure_program`]. `digest`, `tree` and `index` are those of the image.
    pub(crate) fn apply_config(
        &self,
        digest: &str,
        tree: &ContentReference,
        index: TreeIndex<'_>,
        spec: ProgramSpec,
    ) -> Result<ProgramSpec> {
        let words = match (spec.program.is_empty(), spec.arguments.is_empty()) {
            (false, _) => [&[spec.program][..], &spec.arguments].concat(),
            (true, false) => [&self.entry_point[..], &spec.arguments].concat(),
            (true, true) => [&self.entry_point[..], &self.command].concat(),
        };
        let (name, arguments) =
            words.split_first().context("it has neither Entrypoint nor Cmd; give a command")?;
        let mut environment = self.environment.clone();
        environment.extend(spec.environment);
        let directory = spec.working_directory.unwrap_or_else(|| self.working_directory.clone());
        let is_executable = |path: &String| {
            let path =
                if path.starts_with('/') { path.clone() } else { format!("{directory}/{path}") };
            let metadata = index.find_target(path.as_bytes()).map(|entry| entry.metadata);
            metadata.is_some_and(|it| it.kind == FileKind::Regular && it.permissions & 0o111 != 0)
        };
        let program = if name.contains('/') {
            name.clone()
        } else {
            let search_path = &environment["PATH"];
            let directories = search_path.split(':').map(|it| if it.is_empty() { "." } else { it });
            (directories.map(|directory| format!("{directory}/{name}")).find(is_executable))
                .with_context(|| format!("it has no executable {name:?} in PATH {search_path:?}"))?
        };
        Ok(ProgramSpec {
            program,
            arguments: arguments.to_vec(),
            environment: environment.into_iter().collect(),
            working_directory: Some(directory),
            user: self.user.clone(),
            image: Some(ImageSpec {
                digest: digest.to_owned(),
                tree: tree.clone(),
                stop_signal: self.stop_signal,
            }),
            ..spec
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_the_names_and_numbers_of_signals() {
        let valid =
            ["SIGINT", "term", "SIGSYS", "10", "SIGRTMIN+3", "RTMAX-1", "SIGRTMIN", "STKFLT"];
        assert_eq!(valid.map(parse_signal), [2, 15, 31, 10, 37, 63, 34, 16].map(Some));
        for text in ["", "SIG", "0", "65", "SIGRTMAX+1", "SIGRTMIN+2147483647", "SIGFOO"] {
            assert_eq!(parse_signal(text), None, "{text}");
        }
    }
}

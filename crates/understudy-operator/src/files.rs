//! Reading and atomic writing of configuration and credential files.

use std::fs::{self, DirBuilder, Permissions};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::SetupError;

/// The mode of a file that contains a secret.
pub const SECRET_MODE: u32 = 0o600;
/// The mode of any other file.
pub const PUBLIC_MODE: u32 = 0o644;

/// Reads UTF-8 text, or text in the encoding that its byte order mark names.
pub fn read_text(path: &Path) -> Result<String, SetupError> {
    let bytes = fs::read(path).map_err(SetupError::describe_io("read", path))?;
    match encoding_rs::UTF_8.decode(&bytes) {
        (text, _, false) => Ok(text.into_owned()),
        (_, encoding, true) => {
            Err(SetupError::reject_file(path, format!("the text is not {}", encoding.name())))
        }
    }
}

/// Reads and parses a TOML file.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, SetupError> {
    toml::from_str(&read_text(path)?).map_err(|error| SetupError::reject_file(path, error))
}

/// Creates `path` and its missing ancestors, accessible to the owner only.
pub fn create_directory(path: &Path) -> Result<(), SetupError> {
    let result = DirBuilder::new().recursive(true).mode(0o700).create(path);
    result.map_err(SetupError::describe_io("create", path))
}

/// Replaces `path` atomically, and creates its directory if necessary.
pub fn write_file(path: &Path, content: &str, mode: u32) -> Result<(), SetupError> {
    let directory = path.parent().expect("a file path has a parent");
    create_directory(directory)?;
    let result = tempfile::NamedTempFile::new_in(directory).and_then(|mut file| {
        file.write_all(content.as_bytes())?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        Ok(file.persist(path)?)
    });
    result.map(drop).map_err(SetupError::describe_io("write", path))
}

/// Replaces `path` atomically with `value` in TOML form.
pub fn write_toml(path: &Path, value: &impl Serialize, mode: u32) -> Result<(), SetupError> {
    let text = toml::to_string(value).map_err(|error| SetupError::reject_file(path, error))?;
    write_file(path, &text, mode)
}

//! The value parser of options of the form `KEY=VALUE`.

use anyhow::{Context, Result};

/// Parses `KEY=VALUE`. The value may contain `=`.
pub fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

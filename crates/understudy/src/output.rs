//! Standard output: tables for people, JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};

use comfy_table::{Table, presets};
use serde::Serialize;

/// A failure to write to standard output.
#[derive(Debug, thiserror::Error)]
#[error("cannot write to standard output: {0}")]
pub struct OutputError(pub io::Error);

/// Writes `bytes` and flushes. Unlike `print!`, it does not panic if the reader has exited.
pub fn print_bytes(bytes: &[u8]) -> anyhow::Result<()> {
    let mut output = io::stdout().lock();
    Ok(output.write_all(bytes).and_then(|()| output.flush()).map_err(OutputError)?)
}

/// Writes `text` and a newline.
pub fn print_line(text: impl Display) -> anyhow::Result<()> {
    print_bytes(format!("{text}\n").as_bytes())
}

/// Writes `value` as indented JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Writes aligned columns without borders.
pub fn print_table<const COLUMN_COUNT: usize>(
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> anyhow::Result<()> {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    print_line(table.trim_fmt())
}

/// Writes aligned columns under `header`.
pub fn print_titled_table<const COLUMN_COUNT: usize>(
    header: [&str; COLUMN_COUNT],
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> anyhow::Result<()> {
    print_table([header.map(String::from)].into_iter().chain(rows))
}

/// Returns the text of `value`, or `-` if it is absent.
pub fn format_optional(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

//! Standard output: tables for people, JSON for scripts.

use std::fmt::Display;
use std::io::{self, Write};

use serde::Serialize;

const COLUMN_PADDING: usize = 2;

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

/// Returns `text` with an escape sequence in place of each control character that is not in `kept`.
/// The text of a program could otherwise forge lines, or command the terminal.
pub fn escape_controls(text: &str, kept: &[char]) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() && !kept.contains(&character) {
            true => escaped.extend(character.escape_default()),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Writes `value` as indented JSON.
pub fn print_json(value: &impl Serialize) -> anyhow::Result<()> {
    print_line(serde_json::to_string_pretty(value)?)
}

/// Writes the elements of `arrays`, each of which is indented JSON, as one indented array.
pub fn print_joined_arrays(arrays: &[Vec<u8>]) -> anyhow::Result<()> {
    join_arrays(arrays).into_iter().try_for_each(print_bytes)
}

/// Returns the consecutive pieces of the joined array.
fn join_arrays(arrays: &[Vec<u8>]) -> Vec<&[u8]> {
    let mut pieces: Vec<&[u8]> = Vec::new();
    // An empty array is `[]`, without a newline.
    for elements in arrays.iter().filter_map(|it| it.strip_prefix(b"[")?.strip_suffix(b"\n]")) {
        pieces.extend([if pieces.is_empty() { b"[" } else { b"," }, elements]);
    }
    pieces.push(if pieces.is_empty() { b"[]\n" } else { b"\n]\n" });
    pieces
}

/// Writes aligned columns without borders. Each character counts as one column of the terminal.
pub fn print_table<const COLUMN_COUNT: usize>(
    rows: impl IntoIterator<Item = [String; COLUMN_COUNT]>,
) -> anyhow::Result<()> {
    print_bytes(format_table(&rows.into_iter().collect::<Vec<_>>()).as_bytes())
}

fn format_table<const COLUMN_COUNT: usize>(rows: &[[String; COLUMN_COUNT]]) -> String {
    let rows: Vec<_> =
        rows.iter().map(|row| row.each_ref().map(|it| escape_controls(it, &[]))).collect();
    let mut widths = [0; COLUMN_COUNT];
    for row in &rows {
        for (width, cell) in widths.iter_mut().zip(row) {
            *width = (cell.chars().count() + COLUMN_PADDING).max(*width);
        }
    }
    let mut text = String::new();
    for row in &rows {
        for (width, cell) in widths.iter().zip(row) {
            text.push_str(cell);
            text.extend(std::iter::repeat_n(' ', width - cell.chars().count()));
        }
        text.truncate(text.trim_end_matches(' ').len());
        text.push('\n');
    }
    text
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn joined_arrays_equal_the_array_of_all_elements() {
        for pages in
            [vec![vec![]], vec![vec![[1]]], vec![vec![], vec![[1], [2]], vec![], vec![[3]]]]
        {
            let arrays: Vec<_> =
                pages.iter().map(|page| serde_json::to_vec_pretty(page).unwrap()).collect();
            let expected = serde_json::to_string_pretty(&pages.concat()).unwrap() + "\n";
            assert_eq!(join_arrays(&arrays).concat(), expected.as_bytes());
        }
    }

    #[test]
    fn a_cell_cannot_add_a_line_or_command_the_terminal() {
        assert_eq!(format_table(&[["a\nb\x1b[2J".into()]]), "a\\nb\\u{1b}[2J\n");
        assert_eq!(escape_controls("a\n\rb", &['\n']), "a\n\\rb");
    }

    #[test]
    fn aligns_columns_without_trailing_spaces() {
        let rows = [["A", "B", "C"], ["côté", "1", ""]].map(|row| row.map(String::from));
        assert_eq!(format_table(&rows), "A     B  C\ncôté  1\n");
    }
}

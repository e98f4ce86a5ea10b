//! The interpreter that the `#!` line of an untrusted script runs.

use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The limit of Linux on a `#!` line.
const MAX_SHEBANG_BYTES: u64 = 256;
const ENV_PATHS: [&str; 3] = ["/usr/bin/env", "/bin/env", "/usr/local/bin/env"];
/// The options of `env`, other than `-S`, that take an argument.
const SHORT_OPTIONS_WITH_ARGUMENT: &[u8] = b"aCu";
const LONG_OPTIONS_WITH_ARGUMENT: [&[u8]; 3] = [b"argv0", b"chdir", b"unset"];

/// Returns the interpreter of a `#!` script. For `env`, it is the program found in `search_path`.
/// A file that Linux would not execute is no interpreter.
pub(crate) fn find_interpreter(script: &Path, search_path: &str) -> Option<PathBuf> {
    let start = read_start(script)?;
    let line = start.strip_prefix(b"#!")?.split(|&byte| byte == b'\n').next()?.trim_ascii();
    let name_length = line.iter().position(u8::is_ascii_whitespace).unwrap_or(line.len());
    let (name, argument) = line.split_at(name_length);
    let interpreter = Path::new(OsStr::from_bytes(name));
    if !ENV_PATHS.iter().any(|path| interpreter == Path::new(path)) {
        return is_program(interpreter).then(|| interpreter.to_owned());
    }
    let command = find_env_command(argument)?;
    let candidates = std::env::split_paths(search_path);
    candidates.map(|it| it.join(OsStr::from_bytes(&command))).find(|it| is_program(it))
}

fn read_start(path: &Path) -> Option<Vec<u8>> {
    let mut start = Vec::new();
    File::open(path).ok()?.take(MAX_SHEBANG_BYTES).read_to_end(&mut start).ok()?;
    Some(start)
}

fn is_program(path: &Path) -> bool {
    path.is_absolute()
        && path.metadata().is_ok_and(|metadata| metadata.is_file() && metadata.mode() & 0o111 != 0)
        && read_start(path).is_some_and(|it| it.starts_with(b"\x7fELF") || it.starts_with(b"#!"))
}

/// Returns the first word of `argument` that is neither an option of `env`, nor the argument of one,
/// nor an assignment.
fn find_env_command(argument: &[u8]) -> Option<Vec<u8>> {
    let mut words = shlex::bytes::split(argument)?.into_iter();
    let mut next_word = words.next();
    while let Some(word) = next_word {
        next_word = match word.as_slice() {
            [b'-', b'-', name @ ..] => match name.strip_prefix(b"split-string=") {
                Some(value) => Some(value.to_vec()),
                None => {
                    // A long option may be abbreviated.
                    let is_named = |option: &&[u8]| !name.is_empty() && option.starts_with(name);
                    words.nth(usize::from(LONG_OPTIONS_WITH_ARGUMENT.iter().any(is_named)))
                }
            },
            [b'-', letters @ ..] => {
                let takes_value = |it: &u8| *it == b'S' || SHORT_OPTIONS_WITH_ARGUMENT.contains(it);
                match letters.iter().position(takes_value).map(|index| &letters[index..]) {
                    Some([b'S', value @ ..]) if !value.is_empty() => Some(value.to_vec()),
                    Some([letter]) if *letter != b'S' => words.nth(1),
                    _ => words.next(),
                }
            }
            _ if word.contains(&b'=') => words.next(),
            _ => return Some(word),
        };
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_no_argument_of_an_option_for_the_command_of_env() {
        for argument in [
            " sh",
            "-S sh -u /key",
            "-Ssh",
            "--split-string=sh -e",
            "-S -u /key sh",
            "-vS-u /key sh",
            "-S -iu /key -C /key sh",
            "-S -u/key --unset=/key sh",
            "-S --uns /key --chdir /key -- sh",
            "-S - A='b /key c' sh",
        ] {
            assert_eq!(find_env_command(argument.as_bytes()).unwrap(), b"sh", "{argument}");
        }
        assert_eq!(find_env_command(b"-S -u /key"), None);
    }
}

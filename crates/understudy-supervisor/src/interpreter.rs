//! The interpreter that the `#!` line of an untrusted script runs.

use std::collections::VecDeque;
use std::ffi::OsStr;
use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// The limit of Linux on a `#!` line.
const MAX_SHEBANG_BYTES: u64 = 256;
const ENV_PATHS: [&str; 3] = ["/usr/bin/env", "/bin/env", "/usr/local/bin/env"];
/// The short and long names of the options of `env` that take an argument.
const OPTIONS_WITH_ARGUMENT: [(u8, &[u8]); 4] =
    [(b'a', b"argv0"), (b'C', b"chdir"), (b'S', b"split-string"), (b'u', b"unset")];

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

/// Returns the program that `env` runs for the single `argument` of a `#!` line, if that is certain.
fn find_env_command(argument: &[u8]) -> Option<Vec<u8>> {
    let mut words = VecDeque::from([argument.trim_ascii().to_vec()]);
    while let Some(word) = words.pop_front_if(|word| word.starts_with(b"-")) {
        let (option, value) = match word.as_slice() {
            b"-" | b"--" => break,
            [b'-', b'-', text @ ..] => {
                let mut parts = text.splitn(2, |&byte| byte == b'=');
                let name = parts.next()?;
                // A long option may be abbreviated.
                let option = OPTIONS_WITH_ARGUMENT.iter().find(|(_, long)| long.starts_with(name));
                let Some(&(option, _)) = option else { continue };
                (option, parts.next())
            }
            letters => {
                let takes_value =
                    |it: &u8| OPTIONS_WITH_ARGUMENT.iter().any(|(short, _)| short == it);
                let Some(index) = letters.iter().position(takes_value) else { continue };
                (letters[index], Some(&letters[index + 1..]).filter(|it| !it.is_empty()))
            }
        };
        let value = value.map(<[u8]>::to_vec).or_else(|| words.pop_front())?;
        if option == b'S' {
            // Apart from these characters, `env` splits as a shell does.
            let is_plain = !value.iter().any(|byte| b"\\$\r\x0b\x0c".contains(byte));
            let parts = shlex::bytes::split(&value).filter(|_| is_plain)?;
            words = parts.into_iter().chain(words).collect();
        }
    }
    let assignment_count = words.iter().position(|word| !word.contains(&b'='))?;
    // With `LD_PRELOAD`, a script would run code of its own in any program that it names by its path.
    words.remove(assignment_count).filter(|name| assignment_count == 0 || !name.contains(&b'/'))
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
        for argument in [
            "-S -u /key",
            "-i /key",
            r"-S A=b\_/bin/sh /key",
            "-S ${A} /key",
            "-S LD_PRELOAD=/game/library.so /key",
        ] {
            assert_eq!(find_env_command(argument.as_bytes()), None, "{argument}");
        }
        assert_eq!(find_env_command(b"-S PATH=/game -i /key").unwrap(), b"-i");
    }
}

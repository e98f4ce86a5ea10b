//! The protocol of the tick servers, and the checker of what one player receives.
//!
//! A server takes a port number as its last argument, and listens on it for UDP and TCP. Each
//! message is one line of decimal numbers, and over UDP also one datagram.
//!
//! | Direction | Line | Meaning |
//! |---|---|---|
//! | Input | `VALUE` | The first input makes the sender a player |
//! | Update | `TICK NOISE STATE COUNT DIGEST` | Sent to each player 30 times a second |
//!
//! `NOISE` is below [`MODULUS`], and mixes the nondeterminism that the language offers: clocks,
//! randomness, addresses and races. `STATE` is the [`fold_value`] of all noise so far, so a fork
//! breaks its chain. `COUNT` and `DIGEST` are the number and the fold of the player's inputs.

use std::str::FromStr;

use anyhow::{Context, Error, Result, ensure};

/// The modulus of all folds. Their intermediate values are exact in a 64-bit float.
pub const MODULUS: u64 = 1_000_000_007;

/// Returns `digest` extended by `value`.
pub fn fold_value(digest: u64, value: u64) -> u64 {
    (digest * 31 + value) % MODULUS
}

/// One update.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Update {
    tick: u64,
    noise: u64,
    state: u64,
    input_count: u64,
    input_digest: u64,
}

impl FromStr for Update {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        let parse_field = |field: &str| field.parse().ok().filter(|&value| value < MODULUS);
        let fields: Option<Vec<u64>> = line.split(' ').map(parse_field).collect();
        let [tick, noise, state, input_count, input_digest] = fields
            .and_then(|fields| fields.try_into().ok())
            .with_context(|| format!("invalid update {line:?}"))?;
        Ok(Self { tick, noise, state, input_count, input_digest })
    }
}

/// Creates the inputs of one player, and checks that its updates have no gap, duplicate or fork and
/// that its inputs are applied once and in order.
#[derive(Debug, Clone, Default)]
pub struct PlayerChecker {
    sent_count: u64,
    update_count: u64,
    latest: Option<Update>,
    partial_line: String,
}

impl PlayerChecker {
    /// Returns the next input. The value of input `n` is `n`, counted from 1.
    pub fn create_input(&mut self) -> String {
        self.sent_count += 1;
        format!("{}\n", self.sent_count)
    }

    /// Checks the updates that `bytes`, a datagram or a stream segment, completes.
    pub fn check_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.partial_line += str::from_utf8(bytes)?;
        while let Some(length) = self.partial_line.find('\n') {
            self.check_update(self.partial_line[..length].parse()?)?;
            self.partial_line.drain(..=length);
        }
        Ok(())
    }

    /// Returns the number of updates so far.
    pub fn get_update_count(&self) -> u64 {
        self.update_count
    }

    /// Returns the number of inputs so far.
    pub fn get_sent_count(&self) -> u64 {
        self.sent_count
    }

    /// Returns the number of inputs that no update has counted yet.
    pub fn count_pending_inputs(&self) -> u64 {
        self.sent_count - self.latest.map_or(0, |update| update.input_count)
    }

    fn check_update(&mut self, update: Update) -> Result<()> {
        let (input_count, input_digest) =
            self.latest.map_or((0, 0), |latest| (latest.input_count, latest.input_digest));
        if let Some(latest) = self.latest {
            ensure!(
                update.tick == latest.tick + 1,
                "gap or duplicate: {update:?} after {latest:?}"
            );
            ensure!(
                update.state == fold_value(latest.state, update.noise),
                "fork: {update:?} after {latest:?}"
            );
        }
        ensure!(
            (input_count..=self.sent_count).contains(&update.input_count)
                && update.input_digest
                    == (input_count + 1..=update.input_count).fold(input_digest, fold_value),
            "lost, repeated or reordered input: {update:?} after {:?}, with {} inputs sent",
            self.latest,
            self.sent_count
        );
        self.latest = Some(update);
        self.update_count += 1;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_the_next_update_and_names_each_violation() {
        let mut checker = PlayerChecker::default();
        assert_eq!([(); 3].map(|()| checker.create_input()), ["1\n", "2\n", "3\n"]);
        checker.check_bytes(b"7 5 10 1 1\n").unwrap();
        for (update, expected) in [
            ("9 2 312 2 33\n", "gap"),
            ("7 5 10 1 1\n", "duplicate"),
            ("8 2 313 2 33\n", "fork"),
            ("8 2 312 2 32\n", "repeated"),
            ("8 2 312 2 34\n", "lost"),
            ("8 2 312 0 0\n", "lost"),
            ("8 2 312\n", "invalid"),
        ] {
            let error = checker.clone().check_bytes(update.as_bytes()).unwrap_err();
            assert!(error.to_string().contains(expected), "{update}: {error}");
        }
        checker.check_bytes(b"8 2 31").unwrap();
        checker.check_bytes(b"2 2 33\n").unwrap();
        assert_eq!((checker.get_update_count(), checker.count_pending_inputs()), (2, 1));
    }
}

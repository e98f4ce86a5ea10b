//! The lines that `check` and `doctor` print.

use std::fmt::Display;
use std::process::ExitCode;

use anyhow::Result;

use crate::output::{escape_controls, print_line};

/// How much a finding matters.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    /// It works.
    #[default]
    Ok,
    /// It works, and the fact may help later.
    Note,
    /// It works, with the stated risk or cost.
    Warning,
    /// It does not work.
    Failure,
}

/// Prints findings as they are made, and remembers the worst.
#[derive(Default)]
pub struct Findings {
    worst_severity: Severity,
}

impl Findings {
    /// Prints one finding about `subject`.
    pub fn report_finding(
        &mut self,
        severity: Severity,
        subject: &str,
        text: impl Display,
    ) -> Result<()> {
        self.worst_severity = self.worst_severity.max(severity);
        let label = match severity {
            Severity::Ok => "ok",
            Severity::Note => "note",
            Severity::Warning => "warning",
            Severity::Failure => "FAILED",
        };
        let text = escape_controls(&text.to_string(), &[]);
        print_line(format_args!("{label:<8} {subject:<15} {text}"))
    }

    /// Prints the verdict on `subject`, and returns a failing exit code if any finding failed.
    pub fn report_verdict(self, subject: &str) -> Result<ExitCode> {
        let (verdict, exit_code) = match self.worst_severity {
            Severity::Ok | Severity::Note => ("supported", ExitCode::SUCCESS),
            Severity::Warning => ("supported, with the warnings above", ExitCode::SUCCESS),
            Severity::Failure => ("not supported", ExitCode::FAILURE),
        };
        print_line(format_args!("\n{subject} is {verdict}."))?;
        Ok(exit_code)
    }
}

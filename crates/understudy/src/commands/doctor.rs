//! `understudy doctor`.

use std::fs;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use understudy_protocol::program::{ExitStatus, ProgramSpec};
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};
use understudy_supervisor::{get_compatibility_class, has_cpuid_faulting};

use crate::findings::{Findings, Severity};

/// Each kernel setting, the value that a fully loaded host needs, and the cost of a lower one.
const KERNEL_SETTINGS: [(&str, u64, &str); 3] = [
    ("net.core.rmem_max", 4 << 20, "bursts of player and log packets are dropped"),
    ("net.core.wmem_max", 4 << 20, "bursts of updates and log packets are dropped"),
    ("vm.max_map_count", 65_530, "a program with many mappings can lose its replica here"),
];

pub fn run_command() -> Result<ExitCode> {
    let mut findings = Findings::default();
    findings.report_finding(Severity::Ok, "kernel", read_kernel_setting("kernel.osrelease")?)?;
    match run_own_executable() {
        Ok(runner) => {
            let text = "ran a program under interception and seccomp, and restored its snapshots";
            findings.report_finding(Severity::Ok, "runtime", text)?;
            let (severity, text) =
                match has_userfault_descriptor(runner.get_process().steps.get_process_id())? {
                    true => (Severity::Ok, "userfaultfd finds the pages that changed"),
                    false => (
                        Severity::Warning,
                        "userfaultfd is unavailable, so a failover hashes all memory of a match",
                    ),
                };
            findings.report_finding(severity, "change tracking", text)?;
        }
        Err(error) => {
            findings.report_finding(Severity::Failure, "runtime", format_args!("{error:#}"))?
        }
    }
    let (severity, text) = match has_cpuid_faulting() {
        true => (Severity::Ok, "traps, so programs see a fixed CPU without RDRAND"),
        false => (
            Severity::Warning,
            "does not trap: replicas pair only on the same CPU model, and a program that uses RDRAND drifts",
        ),
    };
    findings.report_finding(severity, "cpuid", text)?;
    for (name, minimum, consequence) in KERNEL_SETTINGS {
        let (severity, text) = match read_kernel_setting(name)
            .and_then(|text| Ok(text.parse::<u64>()?))
        {
            Ok(value) if value >= minimum => (Severity::Ok, format!("{name} is {value}")),
            Ok(value) => {
                (Severity::Warning, format!("{name} is {value}; below {minimum}, {consequence}"))
            }
            Err(error) => (Severity::Warning, format!("{error:#}")),
        };
        findings.report_finding(severity, "sysctl", text)?;
    }
    let class = get_compatibility_class();
    findings.report_finding(Severity::Ok, "pairs with", format_args!("hosts of class {class}"))?;
    findings.report_verdict("This host")
}

/// Runs `understudy --version` as a match, and moves it to a fresh process every few steps.
fn run_own_executable() -> Result<LocalRunner> {
    let path = std::env::current_exe()?;
    let path = path.to_str().with_context(|| format!("{path:?} is not UTF-8"))?;
    let options = RunnerOptions { restore_interval: Some(8), ..RunnerOptions::default() };
    let mut runner = LocalRunner::new(ProgramSpec::new(path, vec!["--version".into()]), options)?;
    let status = runner.run_to_exit(Duration::from_secs(10))?;
    ensure!(status == ExitStatus::Exited(0), "the test program {status}");
    Ok(runner)
}

fn has_userfault_descriptor(process_id: u32) -> Result<bool> {
    let entries = fs::read_dir(format!("/proc/{process_id}/fd"))?;
    let mut targets = entries.flatten().filter_map(|entry| entry.path().read_link().ok());
    Ok(targets.any(|target| target.as_os_str() == "anon_inode:[userfaultfd]"))
}

fn read_kernel_setting(name: &str) -> Result<String> {
    let text = fs::read_to_string(format!("/proc/sys/{}", name.replace('.', "/")));
    Ok(text.with_context(|| format!("cannot read {name}"))?.trim().to_owned())
}

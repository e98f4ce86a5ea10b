//! The part of the arbiter and of a matchmaker for a program with the Agones SDK.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Result;
use understudy_protocol::agones::{GRPC_PORT, GameServerState, HTTP_PORT, SdkUpdate};
use understudy_protocol::log::Event;
use understudy_supervisor::runner::{LocalRunner, Transcript};

use crate::findings::{Findings, Severity};

/// Confirms the latest report, or allocates the match if it is ready for the first time.
pub fn answer_report(runner: &mut LocalRunner, annotations: &BTreeMap<String, String>) {
    let Some(report) = &runner.get_transcript().sdk_report else { return };
    let update = if report.awaited_version.is_some() {
        SdkUpdate::Stored(report.version)
    } else if (report.state, report.allocation_count) == (GameServerState::Ready, 0) {
        SdkUpdate::Allocated {
            allocation_count: 1,
            allocated_at: runner.get_wall_time(),
            stored_version: 0,
            labels: BTreeMap::new(),
            annotations: annotations.clone(),
        }
    } else {
        return;
    };
    runner.push_event(&Event::SdkUpdate(Box::new(update)));
}

/// Returns whether the program has asked for its end, which a signal then brings.
pub fn has_shut_down(transcript: &Transcript) -> bool {
    transcript.sdk_report.as_ref().is_some_and(|it| it.state == GameServerState::Shutdown)
}

fn is_sdk_address(destination: &str) -> bool {
    let address = destination.strip_prefix("tcp/").and_then(|it| it.parse::<SocketAddr>().ok());
    address.is_some_and(|it| it.ip().is_loopback() && [GRPC_PORT, HTTP_PORT].contains(&it.port()))
}

/// Reports the use of the SDK, and returns whether that is a failure.
pub fn report_readiness(findings: &mut Findings, transcript: &Transcript) -> Result<bool> {
    let Some(report) = &transcript.sdk_report else {
        if transcript.connection_failures.iter().any(|(destination, _)| is_sdk_address(destination))
        {
            let text = "it looked for the Agones SDK server, which --agones provides";
            findings.report_finding(Severity::Note, "agones", text)?;
        }
        return Ok(false);
    };
    let (severity, text) = match report.has_been_ready {
        true => (Severity::Ok, format!("became ready, and its last state was {:?}", report.state)),
        false => (Severity::Failure, "never called Ready, Reserve or Allocate".to_owned()),
    };
    findings.report_finding(severity, "agones", text)?;
    Ok(!report.has_been_ready)
}

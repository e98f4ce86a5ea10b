//! The findings about the players of a run: their traffic, the ports that they cannot reach, and
//! whether the program keeps up with real time.

use anyhow::Result;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::program::Port;
use understudy_supervisor::runner::{LocalRunner, Transcript};

use crate::findings::{Findings, Severity};

/// The player that `check` has joined to a port.
pub struct Player {
    pub index: PlayerIndex,
    pub port: Port,
    pub sent_input_count: u64,
}

pub fn report_traffic(
    findings: &mut Findings,
    transcript: &Transcript,
    players: &[Player],
) -> Result<()> {
    for port in &transcript.unreachable_ports {
        let text = format_args!(
            "it waits for traffic on {port}, which players cannot reach: they join only the ports of --udp and --tcp"
        );
        findings.report_finding(Severity::Warning, "port", text)?;
    }
    for &Player { index, port, sent_input_count } in players {
        let player = transcript.get_player(index);
        let (read_count, update_count) = (player.consumed_input_count, player.updates.len());
        let (severity, inputs) = match (sent_input_count, read_count) {
            (0, _) => {
                (Severity::Note, "no input was sent, so reading is untested; use --input".into())
            }
            (_, 0) => (Severity::Failure, format!("it read none of {sent_input_count} inputs")),
            _ => (Severity::Ok, format!("it read {read_count} of {sent_input_count} inputs")),
        };
        let text = format_args!("{port}: the player received {update_count} updates, and {inputs}");
        findings.report_finding(severity, "traffic", text)?;
    }
    Ok(())
}

pub fn report_load(findings: &mut Findings, runner: &mut LocalRunner) -> Result<()> {
    let elapsed = runner.get_elapsed_time();
    let monitor = runner.finish_measuring();
    if let Some(report) = monitor.get_report() {
        let text = format_args!("it does not keep up, since {report}");
        return findings.report_finding(Severity::Warning, "load", text);
    }
    let times = monitor.get_step_times();
    let text = format_args!(
        "after its start-up it used {:.0}% of a core, and its longest step took {:.1?}",
        times.total.div_duration_f64(elapsed) * 100.0,
        times.longest,
    );
    findings.report_finding(Severity::Ok, "load", text)
}

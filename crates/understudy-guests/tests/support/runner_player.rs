//! The player of a job server in a match process, whose clock is its CPU time. Other load does not count.

use std::time::Duration;

use anyhow::Result;
use understudy_guests::jobs::JobPlayer;
use understudy_protocol::ids::PlayerIndex;
use understudy_protocol::program::ProgramSpec;
use understudy_supervisor::runner::{LocalRunner, RunnerOptions};

const TIMEOUT: Duration = Duration::from_secs(60);

pub struct RunnerPlayer {
    pub runner: LocalRunner,
    player: PlayerIndex,
    update_count: usize,
}

impl RunnerPlayer {
    pub fn start_server(program: &ProgramSpec, options: RunnerOptions) -> Result<Self> {
        Self::join_server(program, RunnerOptions { measures_computation: true, ..options })
    }

    /// Like [`Self::start_server`], but the run is in virtual time unless `options` measure computation.
    pub fn join_server(program: &ProgramSpec, options: RunnerOptions) -> Result<Self> {
        let mut runner = LocalRunner::new(program.clone(), options)?;
        runner.run_until(TIMEOUT, |transcript| !transcript.listening_ports.is_empty())?;
        let player = runner.join_player(program.ports[0]);
        runner.send_input(player, b"join");
        Ok(Self { runner, player, update_count: 0 })
    }
}

impl JobPlayer for RunnerPlayer {
    fn send_text(&mut self, text: &str) -> Result<()> {
        self.runner.send_input(self.player, text.as_bytes());
        Ok(())
    }

    fn receive_update(&mut self) -> Result<(String, Duration)> {
        let (player, index) = (self.player, self.update_count);
        self.runner.run_until(TIMEOUT, |it| it.get_player(player).updates.len() > index)?;
        self.update_count += 1;
        let update = self.runner.get_transcript().get_player(player).updates[index].clone();
        Ok((String::from_utf8(update)?, self.runner.get_elapsed_time()))
    }
}

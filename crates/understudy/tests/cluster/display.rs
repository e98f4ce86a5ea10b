//! A virtual X display for real game clients.

use std::fs::File;
use std::path::Path;

use tokio::process::Command;
use understudy_bench::testbed::child::ChildProcess;

pub struct Display {
    name: String,
    _server: ChildProcess,
}

impl Display {
    /// Starts Xvfb. It has only an abstract socket, which belongs to the network namespace.
    pub async fn start_display() -> Self {
        let arguments = "-displayfd 1 -screen 0 640x480x24 -nolisten tcp -nolisten unix".split(' ');
        let (server, number) =
            ChildProcess::start_server(Command::new("Xvfb").args(arguments), "").await.unwrap();
        Self { name: format!(":{number}"), _server: server }
    }

    /// Returns the value for `DISPLAY`.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Starts `command` with software rendering and no sound. Its output goes to `log_path`.
    pub fn spawn_client(
        &self,
        command: &mut Command,
        home_directory: &Path,
        log_path: &Path,
    ) -> ChildProcess {
        let log = File::create(log_path).unwrap();
        command.env("HOME", home_directory).env("DISPLAY", &self.name).envs([
            ("LIBGL_ALWAYS_SOFTWARE", "1"),
            ("SDL_AUDIODRIVER", "dummy"),
            ("LP_NUM_THREADS", "1"),
        ]);
        ChildProcess::spawn_child(command.stdout(log.try_clone().unwrap()).stderr(log)).unwrap()
    }
}

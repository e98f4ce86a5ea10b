//! Delivers the result of a task to the replica that started it.

use std::sync::Arc;

use tokio::task::JoinHandle;
use understudy_core::replica::{Replica, ReplicaEvent};
use understudy_protocol::ids::{MatchId, ReplicaId};

use crate::host::Host;
use crate::mailbox::Command;

/// The address of one replica on this host.
#[derive(Clone)]
pub(crate) struct ReturnPath {
    pub host: Arc<Host>,
    match_id: MatchId,
    pub replica: ReplicaId,
}

impl ReturnPath {
    pub fn new(host: &Arc<Host>, replica: &Replica) -> Self {
        Self {
            host: host.clone(),
            match_id: replica.get_descriptor().id,
            replica: replica.get_id(),
        }
    }

    pub async fn send_event(&self, event: ReplicaEvent) {
        self.host
            .get_mailbox(self.match_id)
            .send_command(Command::Event(self.replica, event))
            .await;
    }

    /// Runs `operation` as a task, and gives its result to the replica.
    pub fn spawn_operation(
        self,
        operation: impl Future<Output = ReplicaEvent> + Send + 'static,
    ) -> JoinHandle<()> {
        self.host.runtime.clone().spawn(async move { self.send_event(operation.await).await })
    }
}

//! A compare-and-swap store for one record, which can lose its content.

use understudy_core::quorum::{ArbiterOperation, ArbiterReply, ArbiterRequest, Claim};
use understudy_protocol::ids::Revision;
use understudy_protocol::replication::Configuration;

#[derive(Debug, Default)]
pub struct Arbiter {
    pub record: Option<Claim>,
    revision: Revision,
    /// The first revision of the present content, once an earlier one was lost.
    content: Option<Revision>,
    pub write_count: usize,
    pub down_until: u64,
}

impl Arbiter {
    pub fn get_configuration(&self) -> Option<&Configuration> {
        self.record.as_ref().map(|record| &record.configuration)
    }

    pub fn lose_content(&mut self) {
        self.revision = Revision(self.revision.0 + 1_000);
        (self.record, self.content) = (None, Some(self.revision));
    }

    /// Returns the reply, and whether the request was stored.
    pub fn execute_request(
        &mut self,
        request: ArbiterRequest,
        ignores_revision: bool,
    ) -> (ArbiterReply, bool) {
        let current_revision = self.get_configuration().map(|it| it.revision);
        let claim = match request.operation {
            ArbiterOperation::Read => None,
            ArbiterOperation::Swap(claim) if ignores_revision => Some(claim),
            ArbiterOperation::Swap(claim) => {
                let is_creation = self.revision == Revision(0) && request.revision == Revision(0);
                (is_creation || current_revision == Some(request.revision)).then_some(claim)
            }
            ArbiterOperation::Restore(claim) => {
                let is_later = (self.record.as_ref()).is_none_or(|it| {
                    it.end.is_none() && it.configuration.epoch < claim.configuration.epoch
                });
                (self.content == Some(request.revision) && is_later).then_some(claim)
            }
        };
        let is_stored = claim.is_some();
        if let Some(mut claim) = claim {
            self.revision = self.revision.get_next();
            claim.configuration.revision = self.revision;
            (self.record, self.write_count) = (Some(*claim), self.write_count + 1);
        }
        let reply = match (self.get_configuration(), self.content) {
            (Some(configuration), _) => ArbiterReply::Found(Box::new(configuration.clone())),
            (None, Some(content)) => ArbiterReply::RecordLost(content),
            (None, None) => ArbiterReply::Removed,
        };
        (reply, is_stored)
    }
}

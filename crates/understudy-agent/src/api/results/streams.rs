//! Reads the saved bytes of the output or the recording of a match, each from any host that has them.

use std::sync::Arc;
use std::time::Instant;

use axum::body::Bytes;
use understudy_operator::api::{ErrorCode, MatchState};
use understudy_results::{Cluster, Goal, Order, Stream, StreamEnd};

use super::reconciliation::{PENDING_TIMEOUT, Reconciliation};
use crate::api::error::{ApiResult, RequestError};
use crate::api::records::MatchView;
use crate::api::summary::may_have_lost_output;
use crate::api::{ApiState, POLL_INTERVAL};

pub(super) struct StreamReader {
    outcome: Reconciliation,
    stream: Stream,
    end: StreamEnd,
    /// When the reader first had all saved bytes of a stream whose length is open.
    waiting_since: Option<Instant>,
}

async fn save_stream(
    state: &Arc<ApiState>,
    view: MatchView,
    stream: Stream,
    offset: u64,
    end: StreamEnd,
) -> ApiResult<Reconciliation> {
    let is_done = |outcome: &Reconciliation| {
        let survey = &outcome.survey;
        let (saved_length, length) = (survey.get_saved_length(stream), survey.get_length(stream));
        match outcome.has_member() {
            true if end == StreamEnd::Required && outcome.is_length_open() => offset < saved_length,
            true => saved_length >= length || survey.has_reached_quorum(),
            false => {
                (offset < saved_length && !survey.list_sources(stream, offset).is_empty())
                    || (offset >= length && survey.find_final_lengths().is_some())
            }
        }
    };
    Reconciliation::run_until(state, view, Goal::ServeStream(stream, offset, end), is_done).await
}

impl StreamReader {
    /// Has a quorum sync the bytes from `offset` on. If `should_wait` is set and a running match has none,
    /// it waits briefly for some.
    pub async fn open_reader(
        state: &Arc<ApiState>,
        view: MatchView,
        stream: Stream,
        offset: u64,
        should_wait: bool,
    ) -> ApiResult<Self> {
        // Only a read at the end must wait for a takeover.
        let mut outcome = save_stream(state, view, stream, offset, StreamEnd::Optional).await?;
        if should_wait && outcome.has_member() && offset >= outcome.survey.get_saved_length(stream)
        {
            let member = outcome.survey.list_inventories().find(|(_, it)| it.has_member);
            let order = Order { awaited_offset: Some((stream, offset)), ..Order::default() };
            if let Some((host, _)) = member.filter(|_| offset >= outcome.survey.get_length(stream))
            {
                // The next survey finds any failure.
                let _ = outcome.hosts.send_order(host, &order).await;
            } else {
                tokio::time::sleep(4 * POLL_INTERVAL).await;
            }
            outcome = save_stream(state, outcome.view, stream, offset, StreamEnd::Optional).await?;
        }
        let end = if should_wait { StreamEnd::Optional } else { StreamEnd::Required };
        Ok(Self { outcome, stream, end, waiting_since: None })
    }

    fn is_length_open(&self) -> bool {
        self.end == StreamEnd::Required && self.outcome.is_length_open()
    }

    /// Returns the result of [`Self::get_length`], unless an earlier download may have had more.
    pub fn find_length(&self) -> Option<u64> {
        (!self.is_length_open()).then(|| self.get_length())
    }

    /// Returns the number of bytes that a download has: all, except those that a running match has added
    /// since a quorum synced it.
    fn get_length(&self) -> u64 {
        let (survey, stream) = (&self.outcome.survey, self.stream);
        match self.outcome.has_member() && survey.has_reached_quorum() {
            true => survey.get_saved_length(stream).max(survey.get_queried_length(stream)),
            false => survey.get_length(stream),
        }
    }

    /// Returns whether the match has written no byte after `offset`, and never will.
    pub fn is_at_end(&self, offset: u64) -> bool {
        let view = &self.outcome.view;
        self.has_read_all_copies(offset) && !may_have_lost_output(view.get_record(), &view.hosts)
    }

    /// Returns whether no host will ever have a byte after `offset`.
    fn has_read_all_copies(&self, offset: u64) -> bool {
        self.outcome
            .survey
            .find_final_lengths()
            .is_some_and(|it| offset >= it[self.stream as usize])
    }

    /// Returns the bytes at `offset`. They are empty from [`Self::get_length`] on, and in the unsaved output
    /// of a running match, which a client may follow.
    pub async fn read_bytes(&mut self, offset: u64) -> ApiResult<Bytes> {
        let result = self.read_saved_bytes(offset).await;
        // A match that keeps adding bytes must not extend the wait for its primary.
        if result.is_ok()
            || (self.is_length_open()
                && self.waiting_since.get_or_insert_with(Instant::now).elapsed() >= PENDING_TIMEOUT)
        {
            return result;
        }
        // A source may have failed or found damage, or the match may have moved or ended.
        let state = self.outcome.hosts.state.clone();
        let view = state.reread_match(&self.outcome.view).await?;
        self.outcome = save_stream(&state, view, self.stream, offset, self.end).await?;
        self.read_saved_bytes(offset).await
    }

    async fn read_saved_bytes(&self, offset: u64) -> ApiResult<Bytes> {
        let (Reconciliation { view, hosts, survey }, stream) = (&self.outcome, self.stream);
        let subject = format!("the {} of match {}", stream.get_description(), hosts.match_name);
        let (saved_length, is_running) =
            (survey.get_saved_length(stream), view.get_record().end.is_none());
        if let Some(gap) = survey.find_gap(stream, offset).filter(|gap| gap.start == offset) {
            let (start, end) = (gap.start, gap.end);
            let problem = format!(
                "{subject} lacks the bytes from offset {start} to {end}: no host that answers has them"
            );
            return Err(self.outcome.create_error(&problem, false));
        }
        if offset < saved_length {
            let mut reasons = Vec::new();
            for (host, end) in survey.list_sources(stream, offset) {
                match hosts.read_stream(host, stream, offset..end.min(saved_length)).await {
                    Ok(bytes) => return Ok(bytes),
                    Err(error) => reasons.push(error.0.message),
                }
            }
            let problem =
                format!("cannot read {subject} from offset {offset} on: {}", reasons.join("; "));
            return Err(self.outcome.create_error(&problem, true));
        }
        // No member has recorded a length, so an empty stream looks like one whose copies are all gone.
        if view.get_state() == MatchState::Lost && self.has_read_all_copies(0) {
            let problem = format!("no host has saved any part of {subject}, which is lost");
            return Err(RequestError::new(ErrorCode::NotFound, problem));
        }
        if self.has_read_all_copies(offset) && !self.is_at_end(offset) {
            let problem = format!(
                "{subject} may be incomplete: the match is lost, and no host has a byte after offset {saved_length}"
            );
            return Err(RequestError::new(ErrorCode::NotFound, problem));
        }
        let is_withheld =
            self.is_length_open() || (stream == Stream::Recording && offset < self.get_length());
        if (self.outcome.has_member() && !is_withheld) || self.is_at_end(offset) {
            return Ok(Bytes::new());
        }
        let problem = match offset < survey.get_length(stream)
            && (self.outcome.has_member() || survey.find_final_lengths().is_some())
        {
            true => format!(
                "{subject} is not saved from offset {offset} on: fewer than {} disks have synced it",
                survey.get_quorum()
            ),
            false => format!("{subject} may continue after offset {offset}"),
        };
        Err(self.outcome.create_error(&problem, is_running || offset < survey.get_length(stream)))
    }
}

//! The event log.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::join_all;
use tempfile::TempDir;
use understudy_arbiter::ArbiterConfig;
use understudy_matchmaking::{EventRetention, EventStart, Observation, StoreError};
use understudy_operator::api::{ErrorCode, EventKind, StartMatchRequest};
use understudy_protocol::records::MatchRecord;
use understudy_protocol::time::WallTime;

use crate::support::{
    BuiltinServer, TestAgent, connect_agents, create_match, find_code, retry_call, start_etcd,
};

async fn start_match(agent: &TestAgent, name: &str) {
    let request = StartMatchRequest { name: name.into(), ..Default::default() };
    let generation =
        retry_call(|| agent.arbiter.get_generation::<MatchRecord>(name)).await.unwrap();
    retry_call(|| create_match(&agent.arbiter, &request, generation)).await.unwrap().unwrap();
}

async fn announce_match(agent: &TestAgent, name: &str, observation: Observation) {
    retry_call(|| agent.store.announce_match(name, observation)).await.unwrap();
}

#[tokio::test]
async fn announces_each_change_of_a_record_once_whichever_agents_see_it() {
    use EventKind::{Ended, FailedOver, Lost, Ready, Started};

    let server = BuiltinServer::start_server();
    let agents = connect_agents::<3>(&server.get_config()).await;
    let agent = &agents[0];
    let announce_everywhere = async |lost_revision| {
        let observation = Observation { lost_revision, ..Observation::default() };
        join_all(agents.iter().map(|agent| announce_match(agent, "one", observation))).await;
    };
    let change_record = async |change: fn(MatchRecord) -> MatchRecord| {
        let stored = agent.read_record("one").await;
        let record = change(stored.value);
        retry_call(|| agent.arbiter.compare_and_swap("one", stored.revision, &record))
            .await
            .unwrap();
        // The record that was seen as lost has changed since.
        announce_everywhere(Some(stored.revision)).await;
    };
    start_match(agent, "one").await;
    announce_everywhere(None).await;
    change_record(|it| MatchRecord { epoch: it.epoch.advance_generation().unwrap(), ..it }).await;
    change_record(|it| MatchRecord { epoch: it.epoch.get_next(), ..it }).await;
    announce_everywhere(Some(agent.read_record("one").await.revision)).await;
    change_record(|it| it.create_loss("no member is left".into(), WallTime(1))).await;
    retry_call(|| agent.remove_match("one")).await.unwrap();
    // Nobody sees this match until it is removed.
    start_match(agent, "one").await;
    retry_call(|| agent.end_match("one")).await.unwrap();
    retry_call(|| agent.remove_match("one")).await.unwrap();
    announce_everywhere(None).await;

    let (events, _) = agent.read_events(None).await.unwrap();
    let kinds = Vec::from_iter(events.iter().map(|event| event.kind));
    assert_eq!(kinds, [Started, Ready, FailedOver, Lost, Lost, Started, Ready, Ended]);
    assert_eq!([events[3].is_final, events[4].is_final], [Some(false), Some(true)]);
    assert_eq!(agent.count_keys().await, [0; 4]);
}

async fn check_concurrent_readers(config: ArbiterConfig) {
    const MATCH_COUNT: usize = 120;
    let agents = connect_agents::<3>(&config).await;
    let retention = EventRetention { segment_event_count: 3, event_count: 1000 };
    let is_done = AtomicBool::new(false);
    let write_events = async {
        let run_writer = async |first_index: usize| {
            for index in (first_index..MATCH_COUNT).step_by(6) {
                let (agent, name) = (&agents[index % 3], index.to_string());
                start_match(agent, &name).await;
                announce_match(agent, &name, Observation::default()).await;
            }
        };
        join_all((0..6).map(run_writer)).await;
        is_done.store(true, Ordering::SeqCst);
    };
    let trim_log = async |agent: &TestAgent| {
        while !is_done.load(Ordering::SeqCst) {
            retry_call(|| agent.store.trim_event_log(retention)).await.unwrap();
        }
    };
    // It resumes on another agent each time, from the page or from an event within it.
    let follow_log = async {
        let mut random = fastrand::Rng::with_seed(7);
        let (mut events, mut cursor) = (Vec::new(), None::<String>);
        loop {
            let is_last = is_done.load(Ordering::SeqCst);
            let agent = &agents[random.usize(..3)];
            let (mut page, next) = agent.read_events(cursor.as_deref()).await.unwrap();
            cursor = Some(next);
            if !is_last && !page.is_empty() && random.bool() {
                page.truncate(random.usize(1..=page.len()));
                cursor = page.last().map(|event| event.cursor.clone());
            }
            events.extend(page);
            if is_last {
                return events;
            }
        }
    };
    let (followed, ..) =
        tokio::join!(follow_log, write_events, trim_log(&agents[0]), trim_log(&agents[1]));
    let agent = &agents[2];
    let (events, last_cursor) = agent.read_events(None).await.unwrap();
    assert_eq!(followed, events);
    assert_eq!(BTreeSet::from_iter(events.iter().map(|it| &it.cursor)).len(), 2 * MATCH_COUNT);

    let retention = EventRetention { segment_event_count: 1, event_count: 40 };
    retry_call(|| agent.store.trim_event_log(retention)).await.unwrap();
    let (kept, _) = agent.read_events(None).await.unwrap();
    assert!(kept.len() <= 40 && events.ends_with(&kept), "{} events are kept", kept.len());
    assert_eq!(agent.count_records::<4>().await, kept.len() as u64);
    let cursors = events.iter().map(|event| &event.cursor).zip(1..);
    for (cursor, next_index) in cursors.chain([(&last_cursor, events.len())]) {
        match agent.read_events(Some(cursor)).await {
            Ok((later, _)) => assert_eq!(later, events[next_index..]),
            Err(error) => {
                assert_eq!(find_code(&error), Some(ErrorCode::CursorExpired));
                assert!(next_index <= events.len() - kept.len());
            }
        }
    }
    let page = retry_call(|| agent.store.read_events(EventStart::Latest)).await.unwrap();
    assert!(page.events.is_empty());
    let error = agent.read_events(Some("0-7fffffffffffff-0-0")).await.unwrap_err();
    assert_eq!(find_code(&error), Some(ErrorCode::CursorExpired));
    assert!(matches!(agent.read_events(Some("7")).await, Err(StoreError::Invalid(_))));
}

#[tokio::test]
async fn a_resumed_reader_gets_each_event_once_or_learns_that_its_cursor_has_expired() {
    let (server, etcd) = (BuiltinServer::start_server(), start_etcd(1).await);
    tokio::join!(
        check_concurrent_readers(server.get_config()),
        check_concurrent_readers(etcd.get_config())
    );
}

#[tokio::test]
async fn a_cursor_skips_no_event_after_a_rollback_that_no_agent_detects() {
    let (mut etcd, backup) = (start_etcd(1).await, TempDir::new().unwrap());
    let add_events = async |agent: &TestAgent, name: &str| {
        start_match(agent, name).await;
        announce_match(agent, name, Observation::default()).await;
    };
    let read_latest_cursor = async |agent: &TestAgent| {
        retry_call(|| agent.store.read_events(EventStart::Latest)).await.unwrap().cursor
    };
    let [agent] = connect_agents(&etcd.get_config()).await;
    add_events(&agent, "saved").await;
    etcd.back_up_data(backup.path()).await.unwrap();
    // Writes without events raise the revision of the store.
    for index in 0..5 {
        start_match(&agent, &format!("unannounced-{index}")).await;
    }
    let saved_cursor = read_latest_cursor(&agent).await;
    add_events(&agent, "lost").await;
    let lost_cursor = read_latest_cursor(&agent).await;
    drop(agent);

    etcd.replace_data(Some(backup.path())).await.unwrap();
    let [agent] = connect_agents(&etcd.get_config()).await;
    for index in 0..20 {
        add_events(&agent, &index.to_string()).await;
    }
    let (events, _) = agent.read_events(Some(&saved_cursor)).await.unwrap();
    assert_eq!(events.len(), 40, "{events:?}");
    let error = agent.read_events(Some(&lost_cursor)).await.unwrap_err();
    assert_eq!(find_code(&error), Some(ErrorCode::CursorExpired));
}

//! Small writes share their calls, and nothing else.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Change, Document, ErrorCode, Result, Snapshot, Write};
use tideline_replication::Settings;
use tideline_transport::Service;
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, SPARE, until};

fn one_document(id: &str, text: &str) -> Write {
    let document = Document { id: id.into(), text: text.into(), ..Document::default() };
    Write::new(vec![Change::Upsert(document)])
}

/// A cluster with the default settings, because the small ones allow only a few writes to be under way at once.
async fn cluster() -> Cluster {
    Cluster::with(Settings::default(), 3).await
}

/// Sends each write to its collection with its key, all at the same moment.
async fn write_at_once(
    cluster: &mut Cluster,
    writes: &[(&str, Write, Option<&str>)],
) -> Vec<Result<Snapshot>> {
    let coordinator = cluster.node(SPARE).replication.clone();
    let sent = writes
        .iter()
        .map(|(collection, write, key)| coordinator.writer.write(collection, write.clone(), *key));
    let outcomes = join_all(sent).await;
    for ((collection, write, _), outcome) in writes.iter().zip(&outcomes) {
        if let ("cases", Ok(number)) = (*collection, outcome) {
            cluster.history.insert(*number, write.clone());
        }
    }
    outcomes
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_their_calls_to_each_replica_and_get_a_number_each() {
    let mut cluster = cluster().await;
    // Each id is written five times, so a replica's run of writes has to keep their versions apart.
    let write = |n| ("cases", one_document(&format!("d{}", n % 20), &format!("version {n}")), None);
    let writes: Vec<_> = (0..100).map(write).collect();
    write_at_once(&mut cluster, &writes).await;
    assert_eq!(cluster.history.len(), 100);
    assert_eq!(cluster.calls(SPARE, Service::Replication), 2 * 3, "one for the parts and one for the notes");
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn each_write_of_a_group_has_its_own_key_and_its_own_refusal() {
    let mut cluster = cluster().await;
    let writes = [
        ("cases", one_document("a", "first"), Some("key")),
        ("cases", one_document("a", "first"), Some("key")),
        ("cases", one_document("a", "another body"), Some("key")),
        ("cases", one_document("", "no id"), None),
        ("absent", one_document("b", "nowhere"), None),
        ("cases", one_document("c", "fine"), None),
    ];
    let outcomes = write_at_once(&mut cluster, &writes).await;
    let codes: Vec<_> =
        outcomes.iter().map(|outcome| outcome.as_ref().err().map(|error| error.code)).collect();
    let [conflict, invalid, absent] =
        [ErrorCode::Conflict, ErrorCode::InvalidRequest, ErrorCode::NotFound].map(Some);
    assert_eq!(codes, [None, None, conflict, invalid, absent, None]);
    assert_eq!(outcomes[0], outcomes[1]);
    cluster.check().await;
}

#[tokio::test(start_paused = true)]
async fn a_write_whose_replica_is_silent_does_not_hold_up_its_group() {
    let cluster = cluster().await;
    cluster.create("lone", 1, 1).await;
    let silent = cluster.collection("lone").shards[0].replicas[0].node.0;
    cluster.hold(SPARE, [silent], Service::Replication);
    let coordinator = cluster.node(SPARE).replication.clone();
    let began = Instant::now();
    let write = async |collection| {
        let outcome = coordinator.writer.write(collection, one_document("a", "text"), None).await;
        (outcome.map_err(|error| error.code).err(), began.elapsed() < Duration::from_secs(1))
    };
    let outcomes = tokio::join!(write("lone"), write("cases"));
    assert_eq!(outcomes, ((Some(ErrorCode::ShardUnavailable), false), (None, true)));
}

#[tokio::test(start_paused = true)]
async fn clients_that_wait_for_their_answers_never_wait_for_the_time_limit() {
    let group_wait = Duration::from_secs(3600);
    for clients in [1, 5] {
        let cluster = Cluster::with(Settings { group_wait, ..Settings::default() }, 3).await;
        let coordinator = cluster.node(SPARE).replication.clone();
        let began = Instant::now();
        let client = async |id: u32| {
            for _ in 0..20 {
                coordinator.writer.write("cases", one_document(&id.to_string(), "text"), None).await.unwrap();
            }
        };
        join_all((0..clients).map(client)).await;
        assert!(began.elapsed() < group_wait, "{clients} clients");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_puts_off_small_writes_until_they_are_read_or_old() {
    let apply_delay = Duration::from_secs(60);
    let mut cluster = Cluster::with(Settings { apply_delay, ..Settings::default() }, 3).await;
    cluster.check().await;
    cluster.write(5).await;
    sleep(apply_delay / 2).await;
    let lag = |node| cluster.node(node).replication.replicas.status().replicas[0].lag.writes;
    assert_eq!([lag(1), lag(2)], [5, 5]);
    let view = cluster.view(1, 0).await.unwrap();
    assert_eq!(view.segments().unwrap().len(), 1);
    assert_eq!([lag(1), lag(2)], [0, 5]);
    until("the other replica has applied them too", || lag(2) == 0).await;
    cluster.check().await;
}

//! Keywords and texts on which a pattern or the analyzer takes much time or memory.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use tideline_model::{
    AccessFilter, Change, Document, ErrorCode, Filter, Grant, Include, Ranking, Result, Search, TextQuery,
    Value, Write,
};
use tideline_node::{Node, WriteTarget};
use tideline_search::Options;
use tokio::time::{sleep, timeout};

use crate::limits::{MAIL, cluster_with_mail, fill};

/// It takes about 30 MiB to normalize this megabyte.
fn marks() -> String {
    "word a".to_owned() + &"\u{301}\u{316}".repeat(300_000)
}

fn document(text: &str, note: &str) -> Document {
    let attributes = [("note".to_owned(), Value::Keyword(note.to_owned()))].into();
    Document { id: "a".into(), text: text.to_owned(), attributes, ..Document::default() }
}

async fn write(node: &Node, document: Document) -> Result<(), ErrorCode> {
    let write = Write::new(vec![Change::Upsert(document)]);
    node.replication.writer.write(MAIL, write, None).await.map(drop).map_err(|error| error.code)
}

fn like(pattern: &str) -> Filter {
    Filter::Like { attribute: "note".into(), pattern: pattern.into() }
}

#[tokio::test(start_paused = true)]
async fn a_write_reserves_the_memory_for_a_long_run_of_combining_marks() {
    let (cluster, node) = cluster_with_mail().await;
    cluster
        .nodes
        .iter()
        .for_each(|it| it.env.memory.set_limit(it.env.memory.used_bytes() * 4 / 3 + (30 << 20)));
    assert_eq!(write(&node, document(&marks(), "")).await, Err(ErrorCode::MemoryFull));
    assert_eq!(write(&node, document(&"e\u{301}".repeat(400_000), "")).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn like_and_highlights_reserve_the_memory_for_a_long_run_of_combining_marks() {
    let (cluster, node) = cluster_with_mail().await;
    write(&node, document(&marks(), &marks())).await.unwrap();
    let by_like = Search { filter: Some(like("word*")), ..Search::top(1, Ranking::Listing) };
    let include = Include { highlights: true, ..Include::default() };
    let highlighted = Search { include, ..Search::top(1, Ranking::Text(TextQuery::new("word"))) };
    let run = async |search: &Search| {
        let answer = node.searcher.search(MAIL, search.clone(), Options::default()).await;
        answer.map(|answer| answer.hits.len()).map_err(|error| error.code)
    };
    assert_eq!([run(&by_like).await, run(&highlighted).await], [Ok(1); 2]);
    let _full = Vec::from_iter(cluster.nodes.iter().map(|node| fill(node)));
    // The matches of the first pattern are remembered.
    let by_like = Search { filter: Some(like("wor*")), ..by_like };
    assert_eq!([run(&by_like).await, run(&highlighted).await], [Err(ErrorCode::Overloaded); 2]);
}

/// Simulated time passes between the turns of work, so work that runs in one turn would meet these deadlines.
#[tokio::test(start_paused = true)]
async fn the_like_of_an_access_filter_stops_at_the_deadline_on_the_shards() {
    let (cluster, node) = cluster_with_mail().await;
    write(&node, document("word", &"a".repeat(4 << 20))).await.unwrap();
    let (access_filter, deadline) = (costly_access_filter(), Duration::from_millis(200));

    let (cluster_state, ids) = (node.log.cluster_state(), ["a".into()]);
    let presence = node.searcher.presence(&cluster_state, MAIL, &ids, Some(access_filter.filter()));
    let is_presence_stopped = timeout(deadline, presence).await.is_err();

    let forced = access_filter.filter().clone();
    let text = TextQuery { among: Some(forced.clone().into()), ..TextQuery::new("word") };
    let search = Search { filter: Some(forced), ..Search::top(1, Ranking::Text(text)) };
    let grant = Some(Grant { access_filter: Some(access_filter), ..Grant::EVERYTHING });
    let options = Options { timeout: deadline, grant, ..Options::default() };
    let answer = node.searcher.search(MAIL, search, options).await;
    assert_eq!((is_presence_stopped, answer.err().map(|it| it.code)), (true, Some(ErrorCode::Incomplete)));
    sleep(Duration::from_millis(100)).await;
    assert_eq!(cluster.running_scans(), 0);
}

#[tokio::test(start_paused = true)]
async fn the_like_of_an_access_filter_gives_way_to_other_tasks_while_it_tests_a_write() {
    let (_cluster, node) = cluster_with_mail().await;
    let access_filter = costly_access_filter();
    let target = WriteTarget { access_filter: Some(&access_filter), ..WriteTarget::new(MAIL) };
    let changes = vec![Change::Upsert(document("", &"a".repeat(200_000)))];
    let mut work = pin!(node.write(target, Write::new(changes)));
    let mut polls = 0;
    let outcome = poll_fn(|context| {
        polls += 1;
        work.as_mut().poll(context)
    });
    assert_eq!(outcome.await.unwrap_err().code, ErrorCode::Forbidden);
    assert!(polls > 100, "{polls} polls");
}

fn costly_access_filter() -> AccessFilter {
    AccessFilter::new(like(&format!("*{}b*", "a".repeat(200)))).unwrap()
}

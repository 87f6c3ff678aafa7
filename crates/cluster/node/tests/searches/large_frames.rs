//! Frames that a node has no memory for. They are refused unread, and the search is answered by other
//! replicas or is `overloaded`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tideline_model::{
    AttributeKind, Change, Document, ErrorCode, Facet, Filter, NodeId, Ranking, Schema, Search, Value, Write,
};
use tideline_protocol::Frame;
use tideline_search::Options;
use tideline_state::CollectionSpec;

use crate::cluster::Cluster;
use crate::coordinators::{ASKED, COORDINATORS, NODES};
use crate::limits::{MAIL, fill};

/// A full node has room for 16 MiB, and needs a frame's size twice.
const LARGE_BYTES: usize = 9 << 20;

/// Has 40 documents, of which the first has a large note.
async fn cluster_of(nodes: u32, shards: u32, replicas: u32) -> Cluster {
    let cluster = Cluster::of(nodes, 1, 1).await;
    let attributes = [("note".to_owned(), AttributeKind::Keyword)].into();
    let schema = Schema { attributes, ..Schema::default() };
    let spec = CollectionSpec { name: MAIL.into(), schema, shards: Some(shards), replicas: Some(replicas) };
    cluster.nodes[0].create_collection(spec).await.unwrap();
    let mut documents = Vec::from_iter(
        (0..40).map(|id| Document { id: id.to_string().as_str().into(), ..Document::default() }),
    );
    documents[0].attributes.insert("note".to_owned(), Value::Keyword("x".repeat(LARGE_BYTES)));
    let write = Write::new(documents.into_iter().map(Change::Upsert).collect());
    cluster.nodes[0].replication.writer.write(MAIL, write, None).await.unwrap();
    cluster
}

/// Its request holds the large note, and it finds the other 39 documents.
fn large_request() -> Search {
    let is_large =
        Filter::In { attribute: "note".into(), values: [Value::Keyword("x".repeat(LARGE_BYTES))].into() };
    Search { filter: Some(Filter::Not(is_large.into())), ..Search::top(100, Ranking::Listing) }
}

fn large_reply() -> Search {
    Search { facets: [("note".to_owned(), Facet::Top(1))].into(), ..Search::top(39, Ranking::Listing) }
}

/// Returns the number of hits while node `full` is full, and checks that it takes no large frame from others.
async fn run(cluster: &Cluster, coordinator: usize, full: usize, search: Search) -> Result<usize, ErrorCode> {
    let _full = fill(&cluster.nodes[full]);
    cluster.largest_frames[full].store(0, Relaxed);
    let answer = cluster.nodes[coordinator].searcher.search(MAIL, search, Options::default()).await;
    assert!(cluster.largest_frames[full].load(Relaxed) < LARGE_BYTES, "node {full} took the frame");
    cluster.nodes[full].env.memory.set_limit(u64::MAX);
    answer.map(|answer| answer.hits.len()).map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn other_replicas_answer_a_request_that_one_refused_unread() {
    let cluster = cluster_of(3, 8, 2).await;
    let refusals = Arc::new(AtomicUsize::new(0));
    let seen = refusals.clone();
    cluster.tamper(move |packet| {
        seen.fetch_add(matches!(packet.frame, Frame::RequestRefused(..)).into(), Relaxed);
        packet.pass()
    });
    for (coordinator, full) in [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)].repeat(3) {
        assert_eq!(run(&cluster, coordinator, full, large_request()).await, Ok(39));
    }
    assert!(refusals.load(Relaxed) > 0, "no full node was asked");
}

/// The coordinator has the memory to ask one replica, but not to ask one after another.
#[tokio::test(start_paused = true)]
async fn a_search_that_outgrows_its_coordinator_only_by_failing_over_is_not_too_large() {
    let cluster = cluster_of(3, 1, 2).await;
    let replicas = cluster.nodes[0].collection(MAIL).await.unwrap().shards[0].replicas.clone();
    let place = (0..3).find(|place| replicas.iter().all(|it| it.node.0 != place + 1)).unwrap();
    let node = &cluster.nodes[place as usize];
    node.env.memory.set_limit(1);
    let search = || node.searcher.search(MAIL, large_request(), Options::default());
    assert_eq!(search().await.unwrap().hits.len(), 39);
    cluster.tamper(|_| Vec::new());
    assert_eq!(search().await.unwrap_err().code, ErrorCode::Overloaded);
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_its_coordinator_has_no_room_for_is_refused_before_it_arrives() {
    let cluster = cluster_of(3, 1, 1).await;
    let holder = cluster.nodes[0].collection(MAIL).await.unwrap().shards[0].replicas[0].node;
    let coordinator = holder.0 as usize % 3;
    assert_eq!(run(&cluster, coordinator, coordinator, large_reply()).await, Err(ErrorCode::Overloaded));
}

/// Each node in turn is full, so the coordinators and the holder are among them.
#[tokio::test(start_paused = true)]
async fn a_frame_that_is_refused_at_a_coordinator_or_behind_one_fails_its_search_by_name() {
    let cluster = cluster_of(NODES, 1, 1).await;
    let holder = cluster.nodes[0].collection(MAIL).await.unwrap().shards[0].replicas[0].node;
    for search in [large_request, large_reply] {
        for full in (0..NODES as usize).filter(|&node| node != ASKED) {
            let outcome = run(&cluster, ASKED, full, search()).await;
            match NodeId(full as u32 + 1) {
                node if node == holder => assert_eq!(outcome, Err(ErrorCode::Overloaded)),
                node if COORDINATORS.contains(&node) && outcome == Err(ErrorCode::Overloaded) => {}
                node => assert_eq!(outcome, Ok(39), "with {node} full"),
            }
        }
    }
}

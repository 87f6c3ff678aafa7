//! The exact limits of a patch by filter, of `related` and of a facet. They are constants, so these tests need
//! collections of their real size.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, Digest, DocId, Document, Edit, ErrorCode, Facet, Filter, NodeId, Operation,
    PatchByFilter, Query, RankKey, Ranking, Result, Rrf, Schema, Search, ShardId, Snapshot, Sort, TextQuery,
    Value, Write,
};
use tideline_node::{Node, WriteTarget};
use tideline_protocol::{Frame, Order, Task};
use tideline_search::Options;
use tideline_state::CollectionSpec;
use tideline_transport::decode;
use tokio::sync::Notify;

use crate::cluster::Cluster;

pub const MAIL: &str = "mail";
const MIB: usize = 1 << 20;

/// A cluster with an empty collection. It has one replica, which is the cheapest.
pub async fn cluster_with_mail() -> (Cluster, Arc<Node>) {
    let cluster = Cluster::start(1, 3).await;
    let node = cluster.nodes[0].clone();
    let kinds = [("note".to_owned(), AttributeKind::Keyword), ("tags".to_owned(), AttributeKind::Keywords)];
    let schema = Schema { attributes: kinds.into(), ..Schema::default() };
    let spec = CollectionSpec { name: MAIL.into(), schema, shards: Some(3), replicas: Some(1) };
    node.create_collection(spec).await.unwrap();
    (cluster, node)
}

async fn add(node: &Node, documents: impl IntoIterator<Item = Document>) -> Snapshot {
    let mut changes = documents.into_iter().map(Change::Upsert).peekable();
    while changes.peek().is_some() {
        let write = Write::new(changes.by_ref().take(10_000).collect());
        node.replication.writer.write(MAIL, write, None).await.unwrap();
    }
    node.collection(MAIL).await.unwrap().last_write
}

fn empty(id: &str) -> Document {
    Document { id: id.into(), ..Document::default() }
}

/// Documents whose ids have 32 bytes.
fn numbered(count: u32) -> impl Iterator<Item = Document> {
    (0..count).map(|number| empty(&format!("{number:032}")))
}

/// A document whose note, as a key of a tally, begins with the id and has `key_bytes`.
fn with_note(id: &str, key_bytes: usize) -> Document {
    let padding = key_bytes - Value::Keyword(id.to_owned()).key().len();
    let note = Value::Keyword(id.to_owned() + &"x".repeat(padding));
    Document { attributes: [("note".to_owned(), note)].into(), ..empty(id) }
}

/// Gives every document `tags` tags, and returns how many documents there were.
async fn tag_all(node: &Node, tags: usize, snapshot: Option<Snapshot>) -> Result<u64> {
    let operation = Operation::Set(Value::Keywords(vec![String::new(); tags]));
    let patch = PatchByFilter {
        listing: Search { snapshot, ..Search::top(1, Ranking::Listing) },
        edit: Edit::new([("tags".to_owned(), operation)].into()).into(),
        request: Digest::default(),
    };
    let target = WriteTarget::new(MAIL);
    Ok(node.patch_by_filter(target, patch).await?.1)
}

/// The memory is checked after the number of values, so a node without any shows which patches pass that check.
#[tokio::test(start_paused = true)]
async fn a_patch_by_filter_may_set_exactly_the_most_values() {
    let (_cluster, node) = cluster_with_mail().await;
    let most = add(&node, numbered(512)).await;
    add(&node, [empty("one more")]).await;
    node.env.memory.set_limit(1);
    let refusal = async |snapshot| tag_all(&node, Value::MAX_KEYWORDS, snapshot).await.unwrap_err().code;
    assert_eq!(refusal(Some(most)).await, ErrorCode::MemoryFull);
    assert_eq!(refusal(None).await, ErrorCode::TooLarge);
}

#[tokio::test(start_paused = true)]
async fn the_ids_of_a_patch_by_filter_may_take_exactly_128_mib_in_json() {
    let (_cluster, node) = cluster_with_mail().await;
    // A control character takes six bytes in JSON, and a quotation mark two.
    let controls = |number: usize| {
        let digits = format!("{number:0width$}", width = DocId::MAX_BYTES);
        empty(&digits.bytes().map(|digit| char::from(digit - b'0' + 1)).collect::<String>())
    };
    let count = 128 * MIB / (6 * DocId::MAX_BYTES);
    let rest = "\"".repeat(128 * MIB % (6 * DocId::MAX_BYTES) / 2);
    add(&node, (0..count).map(controls).chain([empty(&rest)])).await;
    assert_eq!(tag_all(&node, 1, None).await, Ok(count as u64 + 1));

    add(&node, [empty("a")]).await;
    let error = tag_all(&node, 1, None).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::TooLarge);
    assert!(error.message.contains("over 128 MiB"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_patch_by_filter_reserves_memory_for_a_page_and_goes_on_to_the_next() {
    let (_cluster, node) = cluster_with_mail().await;
    add(&node, numbered(Search::MAX_K + 1)).await;
    assert_eq!(tag_all(&node, 1, None).await, Ok(u64::from(Search::MAX_K) + 1));

    // The first page has 100,000 patches, each with 384 bytes and four copies of its id.
    node.env.memory.set_limit(1);
    let error = tag_all(&node, 1, None).await.unwrap_err();
    assert!(error.message.starts_with("49 MiB of memory are needed"), "{error}");
}

/// The client asked for the newest snapshot, so the error must invite it to try again.
#[tokio::test(start_paused = true)]
async fn a_purge_between_the_pages_of_a_patch_by_filter_is_retryable() {
    let (cluster, node) = cluster_with_mail().await;
    add(&node, numbered(Search::MAX_K).chain([empty("last")])).await;
    let second_page = Arc::new(Notify::new());
    let notify = second_page.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content()
            && let Some(Task::Scan(query) | Task::ScanWhole(query)) = decode(&ask.task)
            && query.after.is_some()
        {
            notify.notify_one();
            return packet.after(Duration::from_millis(20));
        }
        packet.pass()
    });
    let purge = async {
        tokio::time::timeout(Duration::from_secs(60), second_page.notified()).await.unwrap();
        node.purge(MAIL, ["last".into()].into()).await.unwrap();
    };
    let (outcome, ()) = tokio::join!(tag_all(&node, 1, None), purge);
    let error = outcome.unwrap_err();
    assert_eq!(error.code, ErrorCode::ShardUnavailable);
    assert!(error.message.contains("purged"), "{error}");
    assert_eq!(tag_all(&node, 1, None).await, Ok(Search::MAX_K.into()));
}

/// A forced recovery that has lost a purge leaves such a write. No retry helps, so the error must not invite one.
#[tokio::test(start_paused = true)]
async fn what_is_erased_without_a_purge_is_refused_with_its_cure() {
    let (_cluster, node) = cluster_with_mail().await;
    add(&node, [empty("kept"), empty("purged")]).await;
    node.purge(MAIL, ["purged".into()].into()).await.unwrap();
    let erased = Change::Erased {
        id: "a".into(),
        content: Digest::default(),
        scope: Default::default(),
        traces: Default::default(),
    };
    node.replication.writer.write(MAIL, Write::new(vec![erased]), None).await.unwrap();
    let search = || node.searcher.search(MAIL, Search::top(9, Ranking::Listing), Options::default());
    let document = node.searcher.document(MAIL, "a".into(), None).await;
    for error in
        [search().await.unwrap_err(), document.unwrap_err(), tag_all(&node, 1, None).await.unwrap_err()]
    {
        assert_eq!(error.code, ErrorCode::SnapshotPurged, "{error}");
        assert!(error.message.contains("repeat that purge"), "{error}");
    }
    node.purge(MAIL, ["a".into()].into()).await.unwrap();
    assert_eq!(search().await.unwrap().hits.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_search_that_a_purge_overtakes_is_retryable() {
    let (cluster, node) = cluster_with_mail().await;
    add(&node, [empty("a")]).await;
    cluster.tamper(|packet| match packet.content() {
        Frame::Order(_, Order::Ask(_)) => packet.after(Duration::from_millis(100)),
        _ => packet.pass(),
    });
    let shard = DocId::from("a").shard(3).0 as usize;
    let holder = node.collection(MAIL).await.unwrap().shards[shard].holders().next().unwrap().node;
    let searcher = &cluster.nodes[holder.0 as usize % 3].searcher;
    let search = searcher.search(MAIL, Search::top(9, Ranking::Listing), Options::default());
    let (outcome, purge) = tokio::join!(search, node.purge(MAIL, ["a".into()].into()));
    purge.unwrap();
    let error = outcome.unwrap_err();
    assert_eq!(
        (error.code, error.message.as_str()),
        (ErrorCode::Incomplete, "the search was cut off by a purge")
    );
}

/// A node with the small settings has 64 MiB for all answers. It holds each value twice, with 16 bytes beside it.
#[tokio::test(start_paused = true)]
async fn the_values_of_related_count_against_the_memory_for_answers() {
    let (_cluster, node) = cluster_with_mail().await;
    for id in ["a", "b", "c", "d"] {
        add(&node, [with_note(id, 8 * MIB - 16)]).await;
    }
    let count = async || {
        let filter = Some(Filter::related("note", Filter::Exists("note".to_owned())));
        let search = Search { filter, ..Search::top(10, Ranking::Listing) };
        let answer = node.searcher.search(MAIL, search, Options::default()).await;
        answer.map(|answer| answer.hits.len()).map_err(|error| error.code)
    };
    assert_eq!(count().await, Ok(4));
    add(&node, [with_note("d", 8 * MIB - 15)]).await;
    assert_eq!(count().await, Err(ErrorCode::Overloaded));
}

#[tokio::test(start_paused = true)]
async fn the_values_of_a_facet_may_take_exactly_the_most_bytes() {
    let (_cluster, node) = cluster_with_mail().await;
    let each = Value::MAX_RETURNED_BYTES / 16;
    for number in 0..16 {
        add(&node, [with_note(&number.to_string(), each)]).await;
    }
    let count = async || {
        let facets = [("note".to_owned(), Facet::Top(20))].into();
        let search = Search { facets, ..Search::top(1, Ranking::Listing) };
        let answer = node.searcher.search(MAIL, search, Options::default()).await;
        answer.map(|answer| answer.details.facets["note"].len()).map_err(|error| error.code)
    };
    assert_eq!(count().await, Ok(16));
    add(&node, [with_note("0", each + 1)]).await;
    assert_eq!(count().await, Err(ErrorCode::TooLarge));
}

/// Leaves the node only half of the 32 MiB that searches always have.
pub fn fill(node: &Node) -> impl Sized + use<> {
    node.env.memory.set_limit(256 << 20);
    (node.env.memory.charge(256 << 20), node.env.memory.room_for_searches().hold(16 * MIB).unwrap())
}

/// The values take 24 MiB in all. Each node holds one shard, and the first coordinates.
#[tokio::test(start_paused = true)]
async fn a_search_that_finds_no_memory_on_any_of_its_nodes_is_overloaded() {
    let (cluster, node) = cluster_with_mail().await;
    add(&node, (0..96).map(|number| with_note(&number.to_string(), MIB / 4))).await;
    let listing = Search::top(96, Ranking::Listing);
    let related =
        Search { filter: Some(Filter::related("note", Filter::Exists("note".into()))), ..listing.clone() };
    let facet = Search { facets: [("note".to_owned(), Facet::Top(96))].into(), ..listing.clone() };
    let sorted = by_note(96);
    let run = async |search: &Search| {
        let answer = node.searcher.search(MAIL, search.clone(), Options::default()).await;
        answer.map(|answer| answer.hits.len()).map_err(|error| error.code)
    };
    for search in [related, facet, sorted] {
        for full in &cluster.nodes[..2] {
            let _full = fill(full);
            assert_eq!(run(&search).await, Err(ErrorCode::Overloaded));
            assert_eq!(run(&listing).await, Ok(96));
            full.env.memory.set_limit(u64::MAX);
        }
        assert_eq!(run(&search).await, Ok(96));
    }
}

/// The coordinator holds no shard here, so only what it receives can be refused.
#[tokio::test(start_paused = true)]
async fn the_hits_that_a_coordinator_receives_are_reserved() {
    let cluster = Cluster::of(4, 1, 3).await;
    let spec =
        CollectionSpec { name: MAIL.into(), schema: Schema::default(), shards: Some(1), replicas: Some(1) };
    cluster.nodes[0].create_collection(spec).await.unwrap();
    add(&cluster.nodes[0], (0..40_000).map(|number| empty(&format!("{number:0200}")))).await;
    let holder = cluster.nodes[0].collection(MAIL).await.unwrap().shards[0].replicas[0].node;
    let node = &cluster.nodes[holder.0 as usize % 4];
    let _full = fill(node);
    let search =
        async |k| node.searcher.search(MAIL, Search::top(k, Ranking::Listing), Options::default()).await;
    assert_eq!(search(40_000).await.unwrap_err().code, ErrorCode::Overloaded);
    assert_eq!(search(10_000).await.unwrap().hits.len(), 10_000);
}

/// The coordinator holds no shard here either.
#[tokio::test(start_paused = true)]
async fn the_window_of_a_fusion_is_reserved() {
    let cluster = Cluster::of(4, 1, 3).await;
    let schema = Schema { dimensions: Some(1), ..Schema::default() };
    let spec = CollectionSpec { name: MAIL.into(), schema, shards: Some(1), replicas: Some(1) };
    cluster.nodes[0].create_collection(spec).await.unwrap();
    let document =
        |number| Document { text: "a".into(), vector: Some(vec![1.0]), ..empty(&format!("{number:0200}")) };
    add(&cluster.nodes[0], (0..20_000).map(document)).await;
    let holder = cluster.nodes[0].collection(MAIL).await.unwrap().shards[0].replicas[0].node;
    let node = &cluster.nodes[holder.0 as usize % 4];
    let _full = fill(node);
    let search = async |window| {
        let query = Query::Rrf(Rrf { text: TextQuery::new("a"), vector: vec![1.0], window, constant: 60 });
        node.searcher
            .search(MAIL, Search { query, ..Search::top(1, Ranking::Listing) }, Options::default())
            .await
    };
    assert_eq!(search(20_000).await.unwrap_err().code, ErrorCode::Overloaded);
    assert_eq!(search(5_000).await.unwrap().hits.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn the_copies_of_a_long_sort_value_in_after_are_reserved() {
    let (cluster, node) = cluster_with_mail().await;
    add(&node, [with_note("a", 16)]).await;
    let search = async |bytes| {
        let after = Some(RankKey { score: Default::default(), id: "a".into() });
        let search = Search { after, after_sort: Some(Value::Keyword("A".repeat(bytes))), ..by_note(1) };
        node.searcher
            .search(MAIL, search, Options::default())
            .await
            .map(|it| it.hits.len())
            .map_err(|it| it.code)
    };
    let _full = fill(&cluster.nodes[0]);
    assert_eq!(search(MIB / 2).await, Ok(1));
    assert_eq!(search(3 * MIB / 2).await, Err(ErrorCode::Overloaded));
}

/// The values of the `related` take 24 MiB, and the second node has room for 16.
#[tokio::test(start_paused = true)]
async fn a_frame_that_a_node_has_no_room_for_is_refused_before_it_arrives() {
    let (cluster, node) = cluster_with_mail().await;
    let ids = (0..).map(|number| number.to_string());
    let elsewhere = ids.filter(|id| DocId::from(id.as_str()).shard(3) == ShardId(0));
    add(&node, elsewhere.take(96).map(|id| with_note(&id, MIB / 4))).await;
    let holder = node.collection(MAIL).await.unwrap().shards[0].replicas[0].node;
    let (coordinator, full) = (&cluster.nodes[holder.0 as usize - 1], NodeId(holder.0 % 3 + 1));
    let _full = fill(&cluster.nodes[full.0 as usize - 1]);
    let largest = &cluster.largest_frames[full.0 as usize - 1];
    let filter = Some(Filter::related("note", Filter::Exists("note".into())));
    let search = Search { filter, ..Search::top(1, Ranking::Listing) };
    let refusal = coordinator.searcher.search(MAIL, search, Options::default()).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Overloaded);
    assert!(largest.load(Relaxed) <= 16 * MIB, "a node took a frame that it had no room for");
}

fn by_note(k: u32) -> Search {
    Search::top(k, Ranking::Sorted(Sort::By { attribute: "note".into(), descending: false }))
}

/// One node holds more bytes of values than may be returned, but they all come after another's.
#[tokio::test(start_paused = true)]
async fn whether_a_sort_is_too_large_depends_on_its_answer_alone() {
    let (_cluster, node) = cluster_with_mail().await;
    let ids = |first: char, shard| {
        let all = (100..).map(move |number| format!("{first}{number}"));
        all.filter(move |id| DocId::from(id.as_str()).shard(3) == ShardId(shard))
    };
    add(&node, ids('a', 0).take(20).map(|id| with_note(&id, 16))).await;
    for id in ids('b', 1).take(17) {
        add(&node, [with_note(&id, 8 * MIB)]).await;
    }
    let search = async |k| node.searcher.search(MAIL, by_note(k), Options::default()).await;
    let hits = search(20).await.unwrap().hits;
    assert!(hits.iter().map(|hit| hit.key.id.to_string()).eq(ids('a', 0).take(20)));
    assert_eq!(search(37).await.unwrap_err().code, ErrorCode::TooLarge);

    // An earlier program may have served it, so its receipt must rerun.
    let rerun = Options { is_rerun: true, ..Options::default() };
    let answer = node.searcher.search(MAIL, Search { count: true, ..by_note(37) }, rerun).await.unwrap();
    let mut last = Vec::from_iter(ids('b', 1).take(17));
    last.sort();
    assert!(answer.hits.iter().map(|hit| hit.key.id.to_string()).eq(ids('a', 0).take(20).chain(last)));
    assert_eq!(answer.count, Some(37));
}

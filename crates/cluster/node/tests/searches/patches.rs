//! What a node checks before it commits a patch, and how it turns a patch by filter into patches by id.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{
    AccessFilter, AttributeKind, Change, Digest, Document, Edit, ErrorCode, Filter, Operation, Patch,
    PatchByFilter, Ranking, Schema, Search, Snapshot, Value, Write,
};
use tideline_node::{Node, WriteTarget};
use tideline_state::CollectionSpec;
use tokio::time::Instant;

use crate::cluster::Cluster;

const MAIL: &str = "mail";
const ANYONE: WriteTarget = WriteTarget::new(MAIL);

fn keyword(word: &str) -> Value {
    Value::Keyword(word.into())
}

fn in_matter(matter: &str) -> Filter {
    Filter::In { attribute: "matter".into(), values: [keyword(matter)].into() }
}

fn upsert(id: &str, matter: &str) -> Change {
    let attributes = [("matter".to_owned(), keyword(matter))].into();
    Change::Upsert(Document { id: id.into(), attributes, ..Document::default() })
}

fn setting(attribute: &str, value: Value) -> Arc<Edit> {
    Edit::new([(attribute.to_owned(), Operation::Set(value))].into()).into()
}

fn set(id: &str, attribute: &str, word: &str) -> Change {
    Change::Patch(Patch::new(id.into(), setting(attribute, keyword(word))))
}

/// A node of a cluster in which `a` and `b` belong to the matter `m1`, and `z` to `m2`.
async fn node_with_mail() -> (Cluster, Arc<Node>) {
    let cluster = Cluster::start(1, 3).await;
    let node = cluster.nodes[0].clone();
    let kinds = [
        ("matter", AttributeKind::Keyword),
        ("note", AttributeKind::Keyword),
        ("tags", AttributeKind::Keywords),
    ];
    let schema =
        Schema { attributes: kinds.map(|(name, kind)| (name.to_owned(), kind)).into(), ..Schema::default() };
    node.create_collection(CollectionSpec { name: MAIL.into(), schema, ..CollectionSpec::default() })
        .await
        .unwrap();
    write(&node, ANYONE, [upsert("a", "m1"), upsert("b", "m1"), upsert("z", "m2")]).await.unwrap();
    (cluster, node)
}

async fn write(
    node: &Node,
    target: WriteTarget<'_>,
    changes: impl Into<Vec<Change>>,
) -> Result<Snapshot, ErrorCode> {
    node.write(target, Write::new(changes.into())).await.map_err(|error| error.code)
}

async fn patch_m1(
    node: &Node,
    target: WriteTarget<'_>,
    edit: Arc<Edit>,
    snapshot: Option<Snapshot>,
) -> Result<(Snapshot, u64), ErrorCode> {
    let listing = Search { filter: Some(in_matter("m1")), snapshot, ..Search::top(1, Ranking::Listing) };
    let patch = PatchByFilter { listing, edit, request: Digest::default() };
    node.patch_by_filter(target, patch).await.map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn a_patch_needs_its_document() {
    let (_cluster, node) = node_with_mail().await;
    assert!(write(&node, ANYONE, [set("a", "note", "x"), set("z", "note", "x")]).await.is_ok());
    assert_eq!(
        write(&node, ANYONE, [set("a", "note", "x"), set("absent", "note", "x")]).await,
        Err(ErrorCode::NotFound)
    );
}

#[tokio::test(start_paused = true)]
async fn a_key_with_a_filter_changes_only_documents_that_pass_it_before_and_after() {
    let (_cluster, node) = node_with_mail().await;
    let access_filter = AccessFilter::new(in_matter("m1")).unwrap();
    let confined = WriteTarget { access_filter: Some(&access_filter), ..ANYONE };
    for (changes, refusal) in [
        (vec![upsert("new", "m1"), set("a", "note", "x")], None),
        (vec![set("a", "matter", "m1")], None),
        (vec![upsert("newer", "m2")], Some(ErrorCode::Forbidden)),
        (vec![upsert("z", "m1")], Some(ErrorCode::Forbidden)),
        (vec![set("a", "note", "x"), Change::Delete("z".into())], Some(ErrorCode::Forbidden)),
        (vec![set("a", "matter", "m2")], Some(ErrorCode::Forbidden)),
        (vec![set("z", "note", "x")], Some(ErrorCode::NotFound)),
    ] {
        assert_eq!(write(&node, confined, changes.clone()).await.err(), refusal, "{changes:?}");
    }

    // The filter chose `b` at an old snapshot, and it has left the matter since.
    let before = node.collection(MAIL).await.unwrap().last_write;
    write(&node, ANYONE, [set("b", "matter", "m2")]).await.unwrap();
    let outcome = patch_m1(&node, confined, setting("note", keyword("y")), Some(before)).await;
    assert_eq!(outcome, Err(ErrorCode::Forbidden));
}

#[tokio::test(start_paused = true)]
async fn an_idempotency_key_belongs_to_its_request_and_its_filter() {
    let (_cluster, node) = node_with_mail().await;
    let once = WriteTarget { idempotency_key: Some("once"), ..ANYONE };
    let first = write(&node, once, [set("a", "note", "x")]).await.unwrap();
    assert_eq!(write(&node, once, [set("a", "note", "x")]).await, Ok(first));
    assert_eq!(write(&node, once, [set("a", "note", "y")]).await, Err(ErrorCode::Conflict));
    let access_filter = AccessFilter::new(in_matter("m1")).unwrap();
    for other in [
        WriteTarget { access_filter: Some(&access_filter), ..once },
        WriteTarget { idempotency_key: Some("twice"), ..once },
    ] {
        assert!(write(&node, other, [set("a", "note", "x")]).await.unwrap() > first);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_patch_by_filter_gets_its_first_answer_even_if_it_could_not_be_made_now() {
    let (_cluster, node) = node_with_mail().await;
    let note = || setting("note", keyword("x"));
    let (chosen_at, count) = patch_m1(&node, ANYONE, note(), None).await.unwrap();
    assert_eq!(count, 2);
    let once = WriteTarget { idempotency_key: Some("once"), ..ANYONE };
    let first = patch_m1(&node, once, note(), Some(chosen_at)).await.unwrap();
    assert_eq!(first.1, 2);
    node.purge(MAIL, ["b".into()].into()).await.unwrap();
    assert_eq!(patch_m1(&node, ANYONE, note(), Some(chosen_at)).await, Err(ErrorCode::SnapshotPurged));
    assert_eq!(patch_m1(&node, once, note(), Some(chosen_at)).await, Ok(first));
    assert_eq!(patch_m1(&node, once, note(), None).await, Ok(first));
}

#[tokio::test(start_paused = true)]
async fn a_patch_by_filter_sets_a_limited_number_of_values_in_all() {
    let (_cluster, node) = node_with_mail().await;
    let half = Value::Keywords(vec![String::new(); Value::MAX_KEYWORDS / 2]);
    write(&node, ANYONE, Vec::from_iter((0..38).map(|number| upsert(&number.to_string(), "m1"))))
        .await
        .unwrap();
    assert_eq!(patch_m1(&node, ANYONE, setting("tags", half), None).await.unwrap().1, 40);
    // 513 documents with 65,536 values each are just over the limit of 2^25.
    let more = Vec::from_iter((0..511).map(|number| upsert(&number.to_string(), "m1")));
    write(&node, ANYONE, more).await.unwrap();
    let longest = Value::Keywords(vec![String::new(); Value::MAX_KEYWORDS]);
    assert_eq!(patch_m1(&node, ANYONE, setting("tags", longest), None).await, Err(ErrorCode::TooLarge));
    let (_, count) = patch_m1(&node, ANYONE, setting("note", keyword("x")), None).await.unwrap();
    assert_eq!(count, 513);
}

fn slow_down_links(cluster: &Cluster) {
    let mut free_at = BTreeMap::new();
    cluster.tamper(move |packet| {
        let micros = 1000 + 20 * packet.after(Duration::ZERO)[0].1.len() as u64;
        let link = free_at.entry((packet.from, packet.to)).or_insert_with(Instant::now);
        *link = Instant::now().max(*link) + Duration::from_micros(micros);
        packet.after(*link - Instant::now())
    });
}

/// Patches the 2,000 documents of `m1` with a key for that matter, over links so slow that looking them all up
/// takes far longer than the gap between two writes to `m2`. `rival` runs before each of those, with its number.
async fn tag_beside_a_load(rival: impl AsyncFn(&Node, u32)) -> (Arc<Node>, Cluster, Result<u64, ErrorCode>) {
    let (cluster, node) = node_with_mail().await;
    let many = Vec::from_iter((2..2000).map(|number| upsert(&format!("m1-{number}"), "m1")));
    let listed_at = write(&node, ANYONE, many).await.unwrap();
    slow_down_links(&cluster);
    let load = async {
        for batch in 0.. {
            tokio::time::sleep(Duration::from_millis(60)).await;
            rival(&node, batch).await;
            let new = Vec::from_iter((0..10).map(|number| upsert(&format!("m2-{batch}-{number}"), "m2")));
            write(&node, ANYONE, new).await.unwrap();
        }
    };
    let access_filter = AccessFilter::new(in_matter("m1")).unwrap();
    let confined = WriteTarget { access_filter: Some(&access_filter), ..ANYONE };
    let outcome = tokio::select! {
        biased;
        outcome = patch_m1(&node, confined, setting("note", keyword("x")), Some(listed_at)) => outcome,
        () = load => unreachable!("the load never ends"),
    };
    (node, cluster, outcome.map(|(_, count)| count))
}

#[tokio::test(start_paused = true)]
async fn a_key_with_a_filter_tags_in_bulk_while_another_matter_is_loaded() {
    assert_eq!(tag_beside_a_load(async |_, _| {}).await.2, Ok(2000));
}

#[tokio::test(start_paused = true)]
async fn a_repeated_check_misses_no_document_that_was_hidden_since_the_first() {
    // The checks come last, so the document is hidden before each of the last few writes in turn.
    let last = Cell::new(0);
    _ = tag_beside_a_load(async |_, batch| last.set(batch)).await;
    let moments = last.get().saturating_sub(4)..=last.get();
    for (moment, purges) in moments.flat_map(|moment| [(moment, false), (moment, true)]) {
        let hide = async |node: &Node, batch| {
            if batch == moment {
                if purges {
                    node.purge(MAIL, ["a".into()].into()).await.unwrap();
                }
                write(node, ANYONE, [upsert("a", "m2")]).await.unwrap();
            }
        };
        let (node, _cluster, _) = tag_beside_a_load(hide).await;
        let (_, found) = node.searcher.attributes(MAIL, &["a".into()]).await.unwrap();
        let is_hidden = |it: &&Document| it.attributes["matter"] == keyword("m2");
        assert!(found.iter().filter(is_hidden).all(|it| !it.attributes.contains_key("note")), "{moment}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeated_check_misses_no_document_that_was_deleted_and_then_written_hidden() {
    let last = Cell::new(0);
    _ = tag_beside_a_load(async |_, batch| last.set(batch)).await;
    for moment in last.get().saturating_sub(4)..=last.get() {
        for pause_ms in [3, 6] {
            // The steady writes make the check come round again between the two steps.
            let write_steadily = async |node: &Node, ms| {
                let end = Instant::now() + Duration::from_millis(ms);
                while Instant::now() < end {
                    write(node, ANYONE, [upsert("z", "m2")]).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            let hide = async |node: &Node, batch| {
                if batch == moment {
                    write(node, ANYONE, [Change::Delete("a".into())]).await.unwrap();
                    write_steadily(node, 20 * pause_ms).await;
                    write(node, ANYONE, [upsert("a", "m2")]).await.unwrap();
                }
            };
            let (node, _cluster, _) = tag_beside_a_load(hide).await;
            let (_, found) = node.searcher.attributes(MAIL, &["a".into()]).await.unwrap();
            let is_hidden = |it: &&Document| it.attributes["matter"] == keyword("m2");
            assert!(
                found.iter().filter(is_hidden).all(|it| !it.attributes.contains_key("note")),
                "{moment} {pause_ms}"
            );
        }
    }
}

/// Each document's copy of the edit would be made on an async thread.
#[tokio::test(start_paused = true)]
async fn a_patch_that_is_too_large_to_try_on_every_document_is_refused() {
    let (_cluster, node) = node_with_mail().await;
    let ids = || (0..5000).map(|number| format!("d{number}"));
    write(&node, ANYONE, Vec::from_iter(ids().map(|id| upsert(&id, "m1")))).await.unwrap();
    let access_filter = AccessFilter::new(Filter::Exists("matter".into())).unwrap();
    let target = WriteTarget { access_filter: Some(&access_filter), ..ANYONE };
    let edit = setting("matter", keyword(&"x".repeat(1 << 20)));
    let patches = Vec::from_iter(ids().map(|id| Change::Patch(Patch::new(id.into(), edit.clone()))));
    assert_eq!(write(&node, target, patches).await, Err(ErrorCode::TooLarge));
}

/// Patches 2,000 documents by id while others are purged. With the purge numbered `fatal`, one of its own is.
/// It also returns the number of the last purge.
async fn tag_beside_purges(fatal: Option<u32>) -> (Result<(), ErrorCode>, u32) {
    let (cluster, node) = node_with_mail().await;
    let ids = || (0..2000).map(|number| format!("m1-{number}"));
    write(&node, ANYONE, Vec::from_iter(ids().map(|id| upsert(&id, "m1")))).await.unwrap();
    slow_down_links(&cluster);
    let (last, purged_at) = (Cell::new(0), Cell::new(None));
    let purges = async {
        for batch in 0.. {
            tokio::time::sleep(Duration::from_millis(60)).await;
            last.set(batch);
            let is_fatal = fatal == Some(batch);
            let id = if is_fatal { "m1-7".into() } else { format!("m2-{batch}").into() };
            let number = node.purge(MAIL, [id].into()).await.unwrap();
            purged_at.set(purged_at.get().or(is_fatal.then_some(number)));
        }
    };
    let edit = setting("note", keyword("x"));
    let changes = ids().map(|id| Change::Patch(Patch::new(id.into(), edit.clone()))).collect();
    let outcome = tokio::select! {
        biased;
        outcome = node.write(ANYONE, Write::new(changes)) => outcome,
        () = purges => unreachable!("the purges never end"),
    };
    assert!(outcome.iter().zip(purged_at.get()).all(|(&patched_at, purged_at)| patched_at < purged_at));
    (outcome.map(drop).map_err(|error| error.code), last.get())
}

#[tokio::test(start_paused = true)]
async fn a_large_patch_by_id_gets_through_beside_purges_of_other_documents() {
    let (outcome, last) = tag_beside_purges(None).await;
    assert_eq!(outcome, Ok(()));
    let mut outcomes = Vec::new();
    for fatal in last.saturating_sub(4)..=last {
        outcomes.push(tag_beside_purges(Some(fatal)).await.0);
    }
    assert!(outcomes.contains(&Err(ErrorCode::NotFound)), "{outcomes:?}");
}

/// The first notes are so long that all of them take more than the memory that searches always get. An old note needs
/// only its own patch, but an old list all that were added to it.
#[tokio::test(start_paused = true)]
async fn a_search_reserves_the_memory_to_replay_old_patches() {
    let (cluster, node) = node_with_mail().await;
    let note = |number: usize| format!("{number} ").repeat(if number <= 100 { 128_000 } else { 8_000 });
    let mut snapshots = Vec::new();
    for number in 0..120 {
        let tags = match number {
            ..=100 => Operation::Amend { remove: Vec::new(), add: vec![note(number)] },
            _ => Operation::Set(Value::Keywords(vec![note(number)])),
        };
        let tagging = Patch::new("b".into(), Edit::new([("tags".to_owned(), tags)].into()));
        let changes = [set("a", "note", &note(number)), Change::Patch(tagging)];
        snapshots.push(write(&node, ANYONE, changes).await.unwrap());
    }
    tokio::time::sleep(Duration::from_secs(600)).await;
    let count = async |attribute: &str, number: usize| {
        let filter = Filter::In { attribute: attribute.into(), values: [keyword(&note(number))].into() };
        let snapshot = Some(snapshots[number]);
        let search = Search { filter: Some(filter), snapshot, ..Search::top(5, Ranking::Listing) };
        let answer = node.searcher.search(MAIL, search, Default::default()).await;
        answer.map(|answer| answer.hits.len()).map_err(|error| error.code)
    };
    cluster.nodes.iter().for_each(|node| node.env.memory.set_limit(1));
    assert_eq!([count("note", 119).await, count("tags", 119).await], [Ok(1), Ok(1)]);
    assert_eq!(count("note", 100).await, Ok(1));
    assert_eq!(count("tags", 100).await, Err(ErrorCode::TooLarge));
    assert_eq!(node.searcher.document(MAIL, "a".into(), Some(snapshots[100])).await.map(drop), Ok(()));
    cluster.nodes.iter().for_each(|node| node.env.memory.set_limit(u64::MAX));
    assert_eq!(count("tags", 100).await, Ok(1));
}

/// The patch is left waiting at each of its steps in turn, as it would be on a paused node.
#[tokio::test(start_paused = true)]
async fn a_patch_by_filter_reaches_no_later_collection_of_the_same_name() {
    for polls in 1.. {
        let (_cluster, node) = node_with_mail().await;
        let mut patch = std::pin::pin!(patch_m1(&node, ANYONE, setting("note", keyword("x")), None));
        for _ in 0..polls {
            if futures::poll!(&mut patch).is_ready() {
                return;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        let schema = Schema::clone(&node.collection(MAIL).await.unwrap().schema);
        node.drop_collection(MAIL).await.unwrap();
        let spec = CollectionSpec { name: MAIL.into(), schema, ..CollectionSpec::default() };
        node.create_collection(spec).await.unwrap();
        write(&node, ANYONE, [upsert("a", "m2"), upsert("b", "m2")]).await.unwrap();
        _ = patch.await;
        let filter = Filter::In { attribute: "note".into(), values: [keyword("x")].into() };
        let search = Search { filter: Some(filter), ..Search::top(5, Ranking::Listing) };
        let answer = node.searcher.search(MAIL, search, Default::default()).await.unwrap();
        assert!(answer.hits.is_empty(), "after {polls} polls");
    }
}

#[tokio::test(start_paused = true)]
async fn a_filter_that_was_made_for_a_dropped_collection_allows_no_write_to_its_namesake() {
    let (_cluster, node) = node_with_mail().await;
    let dropped = node.collection(MAIL).await.unwrap();
    let access_filter = AccessFilter::new(in_matter("m1")).unwrap();
    let confined =
        WriteTarget { access_filter: Some(&access_filter), filter_made_for: Some(dropped.id), ..ANYONE };
    write(&node, confined, [upsert("a", "m1")]).await.unwrap();
    node.drop_collection(MAIL).await.unwrap();
    let spec = CollectionSpec {
        name: MAIL.into(),
        schema: Schema::clone(&dropped.schema),
        ..CollectionSpec::default()
    };
    node.create_collection(spec).await.unwrap();
    assert_eq!(write(&node, confined, [upsert("a", "m1")]).await, Err(ErrorCode::ShardUnavailable));
}

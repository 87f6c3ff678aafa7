//! Racing conditional writes and loads, while calls and frames are lost, repeated and delayed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use tideline_corpus::SeededRng;
use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, ErrorCode, Operation, Patch, Result, Schema, Snapshot,
    Value, Write,
};
use tideline_node::{Load, LoadOutcome, Loaded, Loader, Node, Record, WriteTarget};
use tideline_state::CollectionSpec;
use tokio::time::{sleep, timeout};

use crate::cluster::{Cluster, Delivery};

const MAIL: &str = "mail";

async fn cluster_with_mail(seed: u64) -> Cluster {
    let cluster = Cluster::start(seed, 3).await;
    let attributes = [("tags".to_owned(), AttributeKind::Keywords)].into();
    let schema = Schema { attributes, ..Schema::default() };
    let spec = CollectionSpec { name: MAIL.into(), schema, ..CollectionSpec::default() };
    cluster.nodes[0].create_collection(spec).await.unwrap();
    cluster
}

fn begin_faults(cluster: &Cluster, seed: u64) {
    let mut rng = SeededRng::new(&[seed, 1]);
    let deliveries = [(Delivery::Arrives, 96), (Delivery::IsLost, 1), (Delivery::IsRepeated, 3)];
    cluster.decide_calls(move |_| rng.weighted(&deliveries));
    let mut rng = SeededRng::new(&[seed, 2]);
    cluster.tamper(move |packet| match rng.percent(1) {
        true => Vec::new(),
        false => packet.after(Duration::from_millis(rng.below(20))),
    });
}

/// Each seed gets a runtime of its own, in which no earlier cluster is still running.
fn on_each_seed(test: impl AsyncFn(u64) + Sync) {
    let run = |seed| {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build();
        runtime.unwrap().block_on(test(seed));
    };
    std::thread::scope(|scope| (0..4).for_each(|seed| _ = scope.spawn(move || run(seed))));
}

fn target(key: &str) -> WriteTarget<'_> {
    WriteTarget { idempotency_key: Some(key), ..WriteTarget::new(MAIL) }
}

/// Sends a request to one node after another until its outcome is final. Some tries are given up early, and some
/// answers are lost.
async fn settled<T>(
    cluster: &Cluster,
    rng: &mut SeededRng,
    send: impl AsyncFn(&Node) -> Result<T>,
) -> Result<T> {
    loop {
        let patience = Duration::from_millis(if rng.percent(20) { rng.below(60) } else { 60_000 });
        let node = rng.pick(&cluster.nodes).clone();
        match timeout(patience, send(&node)).await {
            Ok(Err(error)) if error.code.is_retryable() => sleep(Duration::from_millis(10)).await,
            Ok(outcome) if rng.percent(80) => return outcome,
            _ => {}
        }
    }
}

fn document(id: &DocId, text: &str) -> Document {
    Document { id: id.clone(), text: text.into(), ..Document::default() }
}

fn tagging(id: &DocId, tag: &str) -> Change {
    let amend = Operation::Amend { remove: Vec::new(), add: vec![tag.into()] };
    Change::Patch(Patch::new(id.clone(), Edit::new([("tags".to_owned(), amend)].into())))
}

/// One conditional write, as its client saw it.
struct Attempt {
    write: Write,
    since: Snapshot,
    /// The last write that had been acknowledged when it began, and the newest snapshot after it ended.
    between: (Snapshot, Snapshot),
    outcome: Result<Snapshot>,
}

/// The ids of `attempt` that the successful writes after its `since` have changed, up to the number `through`.
fn changed(successes: &BTreeMap<Snapshot, &Write>, attempt: &Attempt, through: Snapshot) -> BTreeSet<DocId> {
    let (mut live, mut changed) = (BTreeSet::new(), BTreeSet::new());
    for (&number, write) in successes.range(..=through) {
        for change in &write.changes {
            let has_effect = match change {
                Change::Upsert(_) => (live.insert(change.id()), true).1,
                Change::Delete(id) => live.remove(id),
                _ => live.contains(change.id()),
            };
            changed.extend((has_effect && number > attempt.since).then(|| change.id().clone()));
        }
    }
    attempt.write.changes.iter().map(|change| change.id().clone()).filter(|id| changed.contains(id)).collect()
}

async fn race(
    cluster: &Cluster,
    mut rng: SeededRng,
    client: u64,
    acknowledged: &Cell<Snapshot>,
) -> Vec<Attempt> {
    let mut attempts = Vec::new();
    let mut known = vec![Snapshot(0)];
    for step in 0..25 {
        let key = format!("{client}-{step}");
        let ids = BTreeSet::from_iter((0..=rng.below(3)).map(|_| DocId::from(rng.below(12).to_string())));
        let change = |id: DocId| match rng.below(5) {
            0 => Change::Delete(id),
            1 => tagging(&id, &key),
            _ => Change::Upsert(document(&id, &key)),
        };
        let write = Write::new(ids.into_iter().map(change).collect());
        let began = acknowledged.get();
        let since = if rng.percent(70) { began } else { *rng.pick(&known) };
        let send =
            async |node: &Node| node.write_if_unchanged(target(&key), write.clone(), Some(since)).await;
        let outcome = settled(cluster, &mut rng, send).await;
        acknowledged.set(acknowledged.get().max(*outcome.as_ref().unwrap_or(&began)));
        let ended =
            settled(cluster, &mut rng, async |node| node.collection(MAIL).await).await.unwrap().last_write;
        known.push(ended);
        attempts.push(Attempt { write, since, between: (began, ended), outcome });
    }
    attempts
}

#[test]
fn racing_conditional_writes_succeed_or_conflict_as_the_order_of_the_successes_demands() {
    on_each_seed(race_conditional_writes);
}

async fn race_conditional_writes(seed: u64) {
    let cluster = cluster_with_mail(seed).await;
    begin_faults(&cluster, seed);
    let acknowledged = Cell::default();
    let clients =
        (0..6).map(|client| race(&cluster, SeededRng::new(&[seed, 3, client]), client, &acknowledged));
    let attempts = Vec::from_iter(join_all(clients).await.into_iter().flatten());
    let successes =
        BTreeMap::from_iter(attempts.iter().filter_map(|it| Some((it.outcome.clone().ok()?, &it.write))));
    let mut conflicts = 0;
    for attempt in &attempts {
        let (began, ended) = attempt.between;
        match &attempt.outcome {
            Ok(number) => assert_eq!(changed(&successes, attempt, Snapshot(number.0 - 1)), [].into()),
            Err(error) if error.code == ErrorCode::NotFound => {
                assert!(attempt.write.patches().count() > 0)
            }
            Err(error) => {
                let ids = BTreeSet::from_iter(error.ids.iter().cloned());
                let moments = (began.0..=ended.0).map(Snapshot);
                let is_exact = moments.into_iter().any(|at| changed(&successes, attempt, at) == ids);
                assert!(
                    error.code == ErrorCode::Conflict && !ids.is_empty() && is_exact,
                    "seed {seed}: {error:?}"
                );
                conflicts += 1;
            }
        }
    }
    assert!(successes.len() > 20 && conflicts > 20, "{} and {conflicts}", successes.len());
    let ids = Vec::from_iter((0..12).map(|id| DocId::from(id.to_string())));
    let versions = async |node: &Node| node.searcher.versions(MAIL, &ids).await;
    let (_, versions) = settled(&cluster, &mut SeededRng::new(&[seed]), versions).await.unwrap();
    let upserts = successes.values().flat_map(|write| &write.changes).filter_map(Change::document);
    assert_eq!(versions.concat().len(), upserts.count(), "a refused or repeated write took effect");
}

async fn load(node: &Node, key: &str, ids: &[DocId], text: &str, replaces: bool) -> Result<Loaded> {
    let records = ids.iter().map(|id| Record::new(document(id, text), true)).collect();
    let mut loader = Loader::new(node, target(key), Load { records, replaces, ..Load::default() }).await?;
    loop {
        let plan = loader.plan().await?;
        if let Some(loaded) = loader.commit(plan).await? {
            return Ok(loaded);
        }
    }
}

/// Loads the ids as an importer would, and returns the last verdict on each.
async fn import(
    cluster: &Cluster,
    rng: &mut SeededRng,
    ids: &[DocId],
    text: &str,
    replaces: bool,
) -> Vec<(DocId, LoadOutcome)> {
    let (mut rest, mut verdicts) = (ids.to_vec(), Vec::new());
    while !rest.is_empty() {
        let key = rng.next_u64().to_string();
        let loaded = settled(cluster, rng, async |node| load(node, &key, &rest, text, replaces).await).await;
        let (pending, done): (Vec<_>, _) =
            loaded.unwrap().verdicts.into_iter().partition(|it| it.1 == LoadOutcome::Pending);
        verdicts.extend(done);
        rest = pending.into_iter().map(|(id, _)| id).collect();
    }
    verdicts
}

async fn keep_tagging(
    cluster: &Cluster,
    mut rng: SeededRng,
    ids: &[DocId],
    tags: &RefCell<Vec<(DocId, String)>>,
) {
    loop {
        let (id, tag) = (rng.pick(ids), rng.next_u64().to_string());
        let send = async |node: &Node| node.write(target(&tag), Write::new(vec![tagging(id, &tag)])).await;
        if settled(cluster, &mut rng, send).await.is_ok() {
            tags.borrow_mut().push((id.clone(), tag));
        }
        sleep(Duration::from_millis(5)).await;
    }
}

#[test]
fn rival_loads_insert_each_id_once_lose_no_tag_and_bring_back_nothing_that_was_purged() {
    on_each_seed(race_loads);
}

async fn race_loads(seed: u64) {
    let cluster = cluster_with_mail(seed).await;
    begin_faults(&cluster, seed);
    let rng = |client| SeededRng::new(&[seed, 4, client]);
    let ids = Vec::from_iter((0..60).map(|id| DocId::from(id.to_string())));
    let importer = async |client: u64| {
        let (mut rng, mut verdicts) = (rng(client), Vec::new());
        for round in 0..3 {
            for batch in ids.chunks(13 + 8 * client as usize) {
                verdicts
                    .extend(import(&cluster, &mut rng, batch, &format!("{client} {round}"), round > 0).await);
            }
            let purge =
                async |node: &Node| node.purge(MAIL, [ids[3 * client as usize + round].clone()].into()).await;
            settled(&cluster, &mut rng, purge).await.unwrap();
        }
        verdicts
    };
    let tags = RefCell::default();
    let verdicts = tokio::select! {
        biased;
        verdicts = join_all((0..3).map(importer)) => verdicts.concat(),
        _ = join_all((3..6).map(|client| keep_tagging(&cluster, rng(client), &ids, &tags))) => unreachable!(),
    };
    let count = |id: &DocId, wanted| verdicts.iter().filter(|&it| it.0 == *id && it.1 == wanted).count();
    let read = async |node: &Node| {
        Ok((node.searcher.versions(MAIL, &ids).await?.1, node.searcher.attributes(MAIL, &ids).await?.1))
    };
    let (versions, documents) = settled(&cluster, &mut rng(6), read).await.unwrap();
    for (id, versions) in ids.iter().zip(versions) {
        let written = (count(id, LoadOutcome::Inserted), count(id, LoadOutcome::Replaced));
        assert_eq!(written, (1, versions.len() - 1), "seed {seed}, {id}");
    }
    let documents = BTreeMap::from_iter(documents.into_iter().map(|it| (it.id, it.attributes)));
    assert!(documents.keys().eq(BTreeSet::from_iter(&ids[9..])), "seed {seed}: {:?}", documents.keys());
    assert!(tags.borrow().len() > 50);
    for (id, tag) in tags.take().into_iter().filter(|(id, _)| documents.contains_key(id)) {
        let kept = documents[&id].get("tags").map(Value::members).unwrap_or_default();
        assert!(kept.contains(&Value::Keyword(tag)), "seed {seed}: {id} lost a tag");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_conditional_write_gets_through_beside_writes_and_purges_of_other_ids() {
    let cluster = cluster_with_mail(1).await;
    cluster.tamper(|packet| packet.after(Duration::from_millis(500)));
    let batch = |name: &str, count| {
        let upsert = |number| Change::Upsert(document(&format!("{name}-{number}").into(), ""));
        Write::new((0..count).map(upsert).collect())
    };
    let rounds = Cell::new(0);
    let others = async {
        loop {
            let name = rounds.replace(rounds.get() + 1).to_string();
            cluster.nodes[1].write(target(&name), batch(&name, 300)).await.unwrap();
            cluster.nodes[1].purge(MAIL, [format!("{name}-0").into()].into()).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    let large =
        cluster.nodes[0].write_if_unchanged(target("large"), batch("large", 20_000), Some(Snapshot(0)));
    tokio::select! {
        biased;
        outcome = large => assert!(outcome.is_ok(), "{outcome:?}"),
        () = others => {}
    }
    assert!(rounds.get() > 0);
}

//! The logs and all marks go back to some earlier moment, while the replicas keep their data.
//!
//! The rule: a salvage then returns every acknowledged write, and no purged content. That holds at once, even without
//! one of three disks, and again after a force and more writes and purges. Nor may the cluster serve without an
//! acknowledged write before it is forced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_corpus::SeededRng;
use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, Error, NodeId, Operation, Patch, Result, Schema, Snapshot,
    Value, Write,
};
use tideline_replication::{Doubt, Salvage, Salvaged};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::{CollectionSpec, Command};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::forced::force;
use super::run::{Folders, MARKING_MS, Outcome, Run, Shape};
use crate::Summary;
use crate::cluster::STEP_MS;
use crate::splits::Splitter;

const COLLECTION: &str = "evidence";
const TAG: &str = "tag";
const WRITERS: u64 = 4;
const IDS_PER_WRITER: u64 = 6;
/// How long all nodes get to compare their disks with the log.
const DISPUTE_MS: u64 = 15_000;

/// Sends one write at a time until it is acknowledged, and only to ids of its own. So each document has one
/// acknowledged version, and at most one more that is in doubt.
#[derive(Default)]
struct Writer {
    ids: Vec<DocId>,
    /// Ids from before the rollback, which it purges and never writes.
    old_ids: Vec<DocId>,
    write: Option<(String, Write)>,
    reply: Option<oneshot::Receiver<Result<Snapshot>>>,
}

/// What the writers have done.
#[derive(Default)]
struct Ledger {
    writers: Vec<Writer>,
    acknowledged: BTreeMap<DocId, Document>,
    /// For each id, what the writes that were never answered would have made of it.
    in_doubt: BTreeMap<DocId, Vec<Option<Document>>>,
    /// Every text and tag that was sent for each id. No two are the same.
    contents: BTreeMap<DocId, Vec<String>>,
    purged: BTreeSet<String>,
    last_write: Snapshot,
    sent: u64,
    splitter: Option<Splitter>,
}

pub fn lost_log(seed: u64, splitter: Option<Splitter>) -> Outcome<Summary> {
    let shapes = [(1, 1, 1), (3, 3, 3), (3, 3, 3), (4, 3, 3), (5, 3, 3), (5, 3, 1), (6, 5, 3)];
    let (nodes, seeds, replicas) = *SeededRng::new(&[seed, 0]).pick(&shapes);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas })?;
    run.audit()?;
    let (voters, before_creation) = (run.shuffled(run.voters()), run.all_folders());
    create_collection(&mut run, replicas)?;
    let mut ledger = Ledger { splitter, ..Ledger::default() };
    ledger.replace_writers("a");
    run.stir(12_000);
    ledger.write_for(&mut run, 8_000)?;
    let old = if run.rng.percent(10) { before_creation } else { run.all_folders() };
    let lost_ms = *run.rng.pick(&[50, 300, 1_500, 8_000]);
    ledger.write_for(&mut run, lost_ms)?;
    run.heal();
    old.keys().for_each(|&id| run.take_away(id));
    ledger.replace_writers("b");

    let absent = (replicas > 1).then(|| *run.rng.pick(&Vec::from_iter(old.keys().copied())));
    ledger.check_salvage(&run, None).and_then(|()| ledger.check_salvage(&run, absent))?;
    old.iter().for_each(|(&id, folders)| put_log_back(&mut run, id, folders));
    go_on(&mut run, &voters, ledger.last_write)?;
    for _ in 0..3 {
        ledger.write_for(&mut run, 6_000)?;
        ledger.check_salvage(&run, None).map_err(|why| format!("after the rollback, {why}"))?;
    }
    Ok(Summary {
        writes: ledger.sent,
        split: Splitter::count_split(&run.cluster),
        trace: run.cluster.network.trace,
        ..Summary::default()
    })
}

fn create_collection(run: &mut Run, replicas: u32) -> Outcome {
    let schema = Schema { attributes: [(TAG.into(), AttributeKind::Keyword)].into(), ..Schema::default() };
    let shards = Some(*run.rng.pick(&[1, 2, 4]));
    let spec = CollectionSpec { name: COLLECTION.into(), schema, shards, replicas: Some(replicas) };
    let create = |node: Arc<tideline_node::Node>| {
        let spec = spec.clone();
        async move { node.create_collection(spec).await }
    };
    run.command("nothing is created", create, |node| node.log.cluster_state().collection(COLLECTION).is_ok())
}

pub(super) fn put_log_back(run: &mut Run, id: NodeId, old: &Folders) {
    let data = run.folders(id).data;
    data.remove("log").expect("the disk has no fault");
    for (path, _) in old.data.files().into_iter().filter(|(path, _)| path.starts_with("log/")) {
        let content = old.data.read(&path).ok().flatten().expect("the file is listed");
        data.replace(&path, &content).expect("the disk has no fault");
    }
    run.put(id, &data, &old.marks);
}

/// Starts all nodes, and forces a recovery if they dispute the log. They must if it lacks the write `last_write`.
fn go_on(run: &mut Run, voters: &[NodeId], last_write: Snapshot) -> Outcome {
    let all = Vec::from_iter(run.cluster.machines.keys().copied());
    all.iter().for_each(|&id| run.bring_back(id));
    run.pass(DISPUTE_MS)?;
    let has_all = |node: &tideline_node::Node| {
        node.log.cluster_state().collection(COLLECTION).map_or(Snapshot(0), |it| it.last_write) >= last_write
    };
    if run.ask_ready(has_all).any(|has_all| !has_all) {
        return Err(format!("a node serves without write {last_write}, which was acknowledged"));
    }
    if all.iter().any(|&id| run.says(id, "has seen changes that the log has lost")) {
        all.iter().for_each(|&id| run.take_away(id));
        force(run, voters)?;
        all.iter().for_each(|&id| run.bring_back(id));
    }
    run.pass(MARKING_MS)
}

impl Ledger {
    /// Gives up the writes that are under way, and begins with new ids.
    fn replace_writers(&mut self, prefix: &str) {
        let mut earlier = std::mem::take(&mut self.writers);
        for change in earlier.iter().flat_map(|writer| &writer.write).flat_map(|(_, write)| &write.changes) {
            let version = self.changed_by(change);
            self.in_doubt.entry(change.id().clone()).or_default().push(version);
        }
        for writer in 0..WRITERS {
            let ids = (0..IDS_PER_WRITER).map(|number| format!("{prefix}{writer}-{number}").into()).collect();
            let old_ids = earlier.pop().map(|writer| writer.ids).unwrap_or_default();
            self.writers.push(Writer { ids, old_ids, ..Writer::default() });
        }
    }

    /// Writes for up to `longest_ms`, and now and then moves a replica.
    fn write_for(&mut self, run: &mut Run, longest_ms: u64) -> Outcome {
        for _ in 0..=run.rng.below(longest_ms) / STEP_MS {
            (0..self.writers.len()).for_each(|writer| self.step(run, writer));
            self.splitter.iter_mut().for_each(|splitter| splitter.step(&run.cluster));
            if run.rng.below(200) == 0 {
                move_a_replica(run);
            }
            run.pass(STEP_MS)?;
        }
        Ok(())
    }

    fn step(&mut self, run: &mut Run, writer: usize) {
        match self.writers[writer].reply.as_mut().map(|reply| reply.try_recv()) {
            Some(Err(TryRecvError::Empty)) => return,
            Some(Ok(Ok(number))) => {
                let (_, write) = self.writers[writer].write.take().expect("the reply is to a write");
                write.changes.iter().for_each(|change| self.acknowledge(change));
                tracing::info!(ms = run.cluster.now_ms, %number, ?write, "acknowledged");
                self.last_write = self.last_write.max(number);
            }
            _ => {}
        }
        self.writers[writer].reply = None;
        let through = &run.cluster.machines[run.rng.pick(&run.cluster.ids())];
        let Some(process) = through.process.as_ref().filter(|_| run.rng.percent(5)) else { return };
        let next = self.writers[writer].write.take().unwrap_or_else(|| self.invent(&mut run.rng, writer));
        let ((key, write), (sender, reply), node) = (next.clone(), oneshot::channel(), process.node.clone());
        process.runtime.spawn(async move {
            sender.send(node.replication.writer.write(COLLECTION, write, Some(&key)).await)
        });
        (self.writers[writer].write, self.writers[writer].reply) = (Some(next), Some(reply));
    }

    fn invent(&mut self, rng: &mut SeededRng, writer: usize) -> (String, Write) {
        self.sent += 1;
        let Writer { ids, old_ids, .. } = &self.writers[writer];
        let key = format!("key {}", self.sent);
        if rng.percent(8) {
            let id = rng.pick(if old_ids.is_empty() { ids } else { old_ids }).clone();
            return (key, Write::new(vec![Change::Purge(id)]));
        }
        let ids = BTreeSet::from_iter((0..=rng.below(3)).map(|_| rng.pick(ids).clone()));
        let change = |id: DocId| {
            let content = format!("{id} in {key}");
            self.contents.entry(id.clone()).or_default().push(content.clone());
            match rng.below(6) {
                0 => Change::Delete(id),
                1 | 2 if self.acknowledged.contains_key(&id) => {
                    let edit = Edit::new([(TAG.into(), Operation::Set(Value::Keyword(content)))].into());
                    Change::Patch(Patch::new(id, edit))
                }
                _ => Change::Upsert(Document { id, text: content, ..Document::default() }),
            }
        };
        let changes = ids.into_iter().map(change).collect();
        (key, Write::new(changes))
    }

    fn changed_by(&self, change: &Change) -> Option<Document> {
        let Some(patch) = change.patch() else { return change.document().cloned() };
        let mut document = self.acknowledged.get(&patch.id)?.clone();
        patch.edit.apply(&mut document.attributes);
        Some(document)
    }

    fn acknowledge(&mut self, change: &Change) {
        match self.changed_by(change) {
            Some(document) => self.acknowledged.insert(change.id().clone(), document),
            None => self.acknowledged.remove(change.id()),
        };
        if let Change::Purge(id) = change {
            self.purged.extend(self.contents.remove(id).unwrap_or_default());
            self.in_doubt.remove(id);
        }
    }

    fn check_salvage(&self, run: &Run, absent: Option<NodeId>) -> Outcome {
        let machines = run.cluster.machines.iter().filter(|(id, _)| Some(**id) != absent);
        let (mut documents, printed) = salvage(machines.map(|(_, machine)| machine.disk.copy()))?;
        if let Some(content) = self.purged.iter().find(|content| printed.contains(&format!("{content:?}"))) {
            return Err(format!("a salvage without {absent:?} gives the purged {content:?}"));
        }
        let under_way = self.writers.iter().flat_map(|writer| &writer.write).flat_map(|(_, it)| &it.changes);
        for id in self.writers.iter().flat_map(|writer| writer.ids.iter().chain(&writer.old_ids)) {
            let (found, expected) = (documents.remove(id), self.acknowledged.get(id).cloned());
            let mut possible = self.in_doubt.get(id).cloned().unwrap_or_default();
            possible.extend(under_way.clone().filter(|it| it.id() == id).map(|it| self.changed_by(it)));
            if found != expected && !possible.contains(&found) {
                return Err(format!("a salvage without {absent:?} gives {found:?}, and not {expected:?}"));
            }
        }
        Ok(())
    }
}

fn move_a_replica(run: &mut Run) {
    let (ids, shard) = (run.cluster.ids(), run.rng.next_u64() as usize);
    let Some(process) = &run.cluster.machines[run.rng.pick(&ids)].process else { return };
    let (log, to) = (process.node.log.clone(), *run.rng.pick(&ids));
    let Ok(collection) = log.cluster_state().collection(COLLECTION).cloned() else { return };
    let (shard, state) =
        collection.shards_with_refs().nth(shard % collection.shards.len()).expect("it exists");
    let (placed_at, from) = (state.placed_at, run.rng.pick(&state.replicas).node);
    process
        .runtime
        .spawn(async move { log.commit(Command::MoveReplica { shard, placed_at, from, to }).await });
}

/// The documents on these disks, and all the content that the salvage gives out, doubts included.
fn salvage(disks: impl Iterator<Item = MemoryDisk>) -> Outcome<(BTreeMap<DocId, Document>, String)> {
    let mut salvage = Salvage::default();
    for disk in disks {
        salvage.add("disk", Arc::new(disk)).map_err(|error| error.to_string())?;
    }
    let (mut documents, mut printed) = (BTreeMap::new(), String::new());
    let mut take = |found| {
        printed += &match found {
            Salvaged::Document(it) => format!("{:?}", documents.entry(it.id.clone()).or_insert(it)),
            Salvaged::Doubt(_, Doubt::Unconfirmed { confirmed, changes, .. }) => {
                format!("{confirmed:?}{changes:?}")
            }
            Salvaged::Doubt(_, Doubt::Forked(others)) => format!("{others:?}"),
            Salvaged::Doubt(_, Doubt::Purged) => String::new(),
        };
        Ok::<_, Error>(())
    };
    for (collection, shards) in salvage.collections() {
        for shard in shards {
            salvage.read(collection, shard, &mut take).map_err(|error| error.to_string())?;
        }
    }
    Ok((documents, printed))
}

//! Whole lives of a collection, with splits, cancellations, dead nodes, closings and forces, salvaged against a model.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, ErrorCode, Operation, Patch, Schema, Snapshot, Value,
    Version, VersionRange, Write,
};
use tideline_replication::Doubt;
use tideline_runtime::{Disk, MemoryDisk};
use tideline_state::{Collection, CollectionSpec, Command, LifeStep, Refusal, SplitStep};
use tideline_transport::Service;
use tokio::time::{sleep, timeout};

use super::{CHECKPOINT_AGE, cluster, salvage_each, settings, upsert};
use crate::harness::{Cluster, SPARE, VOTER, until};
use crate::kept::has;

const IDS: u64 = 8;
const TAGS: &str = "tags";

/// A cluster, and what its clients were told.
struct Story {
    cluster: Cluster,
    /// The changes of each history, the one that the cluster follows last. Each has the count of changes before it.
    histories: Vec<Vec<(usize, Change)>>,
    sent: usize,
    /// The text or tag of each change, and of those that a purge has followed.
    contents: BTreeMap<DocId, Vec<String>>,
    purged: BTreeSet<String>,
    dead: Option<(u32, MemoryDisk)>,
    /// A copy of the voter's disk, and the length of the history then.
    old_log: Option<(MemoryDisk, usize)>,
}

impl Story {
    async fn begin(shards: u32) -> Self {
        Self::begin_in(cluster().await, shards).await
    }

    async fn begin_in(cluster: Cluster, shards: u32) -> Self {
        cluster.commit(Command::DropCollection(cluster.collection("cases").id)).await;
        let schema =
            Schema { attributes: [(TAGS.into(), AttributeKind::Keyword)].into(), ..Schema::default() };
        let spec = CollectionSpec { name: "cases".into(), schema, shards: Some(shards), replicas: Some(3) };
        let seen = cluster.node(VOTER).log.cluster_state().position();
        cluster.commit(Command::CreateCollection { spec, seen }).await;
        let (sent, contents, purged, dead, old_log) = Default::default();
        Self { cluster, histories: vec![Vec::new()], sent, contents, purged, dead, old_log }
    }

    fn history(&mut self) -> &mut Vec<(usize, Change)> {
        self.histories.last_mut().unwrap()
    }

    fn content_for(&mut self, id: &DocId) -> String {
        let content = format!("<{id} {}>", self.sent);
        self.contents.entry(id.clone()).or_default().push(content.clone());
        content
    }

    async fn send(&mut self, changes: Vec<Change>) {
        self.cluster.try_write(Write::new(changes.clone()), None).await.unwrap();
        let sent = self.sent;
        self.history().extend(changes.into_iter().map(|change| (sent, change)));
        self.sent += 1;
    }

    async fn write(&mut self, ids: impl IntoIterator<Item = u64>) {
        let change = |id: DocId| upsert(id.as_str(), &self.content_for(&id));
        let changes = ids.into_iter().map(id).map(change).collect();
        self.send(changes).await;
    }

    async fn tag(&mut self, ids: impl IntoIterator<Item = u64>) {
        let change = |id: DocId| {
            let tag = Operation::Set(Value::Keyword(self.content_for(&id)));
            Change::Patch(Patch::new(id, Edit::new([(TAGS.into(), tag)].into())))
        };
        let changes = ids.into_iter().map(id).map(change).collect();
        self.send(changes).await;
    }

    async fn purge(&mut self, id: DocId) {
        self.purged.extend(self.contents.remove(&id).unwrap_or_default());
        self.send(vec![Change::Purge(id)]).await;
    }

    /// The children get no checkpoint until the split is ended, or for good on a node that dies before.
    async fn begin_split(&mut self, shards: u32) {
        (1..=3).for_each(|node| self.cluster.hold(node, [1, 2, 3], Service::Copy));
        let state = self.cluster.node(VOTER).log.cluster_state();
        let step = state.plan_split(&self.cluster.collection("cases"), shards, Default::default()).unwrap();
        self.cluster.commit(Command::Split(step)).await;
        sleep(Duration::from_secs(3)).await;
    }

    fn let_copy(&self) {
        (1..=3).for_each(|node| self.cluster.release(node, [1, 2, 3], Service::Copy));
    }

    async fn cancel_split(&mut self) {
        let seen = self.cluster.node(VOTER).log.cluster_state().position();
        let collection = self.cluster.collection("cases").id;
        self.cluster.commit(Command::Split(SplitStep::Cancel { collection, seen })).await;
        self.let_copy();
    }

    async fn end_split(&mut self) {
        self.let_copy();
        let is_over = || {
            let cases = self.cluster.collection("cases");
            cases.all_shards().count() == cases.shards.len()
        };
        until("the parents are retired", is_over).await;
    }

    fn kill(&mut self, node: u32) {
        self.dead = Some((node, self.cluster.kill(node)));
    }

    async fn revive(&mut self) {
        self.let_copy();
        if let Some((node, disk)) = self.dead.take() {
            self.cluster.start(node, disk);
        }
        self.cluster.await_ready().await;
    }

    async fn reopen(&mut self) {
        let archive = self.close().await;
        self.open(archive).await;
    }

    /// Returns the replicas' own writes, for an archive.
    async fn close(&mut self) -> Vec<(Snapshot, Write)> {
        let (cases, mut archive) = (self.cluster.collection("cases"), BTreeMap::<_, Write>::new());
        let node = self.cluster.node(self.live_nodes().next().unwrap());
        for (shard_ref, shard) in cases.shards_with_refs() {
            let replicas = &node.replication.replicas;
            let view = replicas.view(shard_ref, shard.last_write(), cases.last_write, shard.replicas[0].node);
            for (number, write) in view.await.unwrap().history(Snapshot(0), usize::MAX).unwrap().writes {
                archive.entry(number).or_default().changes.extend(write.changes);
            }
        }
        let close = LifeStep::Close {
            archive: "cold".into(),
            id: None,
            chain: cases.chain,
            backup: None,
            holds: None,
        };
        self.take_step(LifeStep::BeginClosing).await;
        self.take_step(close).await;
        archive.into_iter().collect()
    }

    async fn open(&mut self, archive: Vec<(Snapshot, Write)>) {
        let chain = self.take_step(LifeStep::Open).await.chain;
        self.cluster.node(SPARE).replication.writer.restore("cases", archive, chain).await.unwrap();
    }

    /// Returns the collection as it was before.
    async fn take_step(&self, step: LifeStep) -> Arc<Collection> {
        let state = self.cluster.node(VOTER).log.cluster_state();
        let cases = state.any_collection("cases").unwrap().clone();
        self.cluster.commit(Command::Life { collection: cases.id, seen: state.position(), step }).await;
        sleep(Duration::from_secs(3)).await;
        cases
    }

    fn copy_log(&mut self) {
        self.old_log = Some((self.cluster.node(VOTER).disk.copy(), self.history().len()));
    }

    fn live_nodes(&self) -> impl Iterator<Item = u32> + use<> {
        let dead = self.dead.as_ref().map(|it| it.0);
        (1..=VOTER).filter(move |&node| Some(node) != dead)
    }

    async fn restart(&self, log: MemoryDisk) {
        let disks = Vec::from_iter(self.live_nodes().map(|node| (node, self.cluster.kill(node))));
        for (node, disk) in disks {
            self.cluster.start(node, if node == VOTER { log.clone() } else { disk });
        }
        sleep(Duration::from_secs(20)).await;
    }

    /// Puts the log back to its copy, forces a recovery, and returns the ids whose purges that has lost.
    async fn force(&mut self) -> BTreeSet<DocId> {
        let (log, length) = self.old_log.take().unwrap();
        self.let_copy();
        self.restart(log).await;
        self.cluster.node(VOTER).log.force_recovery();
        sleep(Duration::from_secs(20)).await;
        self.restart(self.cluster.node(VOTER).disk.copy()).await;
        let mut kept = self.history().clone();
        let lost = kept.split_off(length).into_iter();
        self.histories.push(kept);
        lost.filter(|it| matches!(it.1, Change::Purge(_))).map(|it| it.1.id().clone()).collect()
    }

    /// What the histories have made of the id, the latest first, but for those whose changes another continues.
    fn versions_of(&self, id: &DocId) -> Vec<Option<Document>> {
        let own = |history: &Vec<(usize, Change)>| {
            Vec::from_iter(history.iter().filter(|it| it.1.id() == id).cloned())
        };
        let all = Vec::from_iter(self.histories.iter().rev().map(own));
        let is_continued = |it: &Vec<_>| all.iter().any(|other| other != it && other.starts_with(it));
        let apply = |document: Option<Document>, (_, change): &(usize, Change)| match change.patch() {
            Some(patch) => document.map(|mut it| (patch.edit.apply(&mut it.attributes), it).1),
            None => change.document().cloned(),
        };
        let last = all.iter().filter(|it| !is_continued(it));
        let mut versions = Vec::from_iter(last.map(|changes| changes.iter().fold(None, apply)));
        versions.dedup();
        versions
    }

    fn disks(&self) -> Vec<MemoryDisk> {
        let live = self.live_nodes().map(|node| self.cluster.node(node).disk.copy());
        live.chain(self.dead.iter().map(|it| it.1.copy())).collect()
    }

    fn check(&self) {
        self.check_unless_purged(&BTreeSet::new());
    }

    /// What followed a lost purge may be withheld until that is repeated.
    fn check_unless_purged(&self, lost_purges: &BTreeSet<DocId>) {
        let (mut outputs, damage) = salvage_each(&self.disks());
        assert_eq!((outputs.len(), damage), (1, Vec::new()));
        let output = outputs.remove(0);
        let expected = (0..IDS).map(id).filter_map(|id| Some((id.clone(), self.versions_of(&id).remove(0)?)));
        let is_due = |(id, _): &(DocId, _)| !lost_purges.contains(id) || output.documents.contains_key(id);
        assert_eq!(output.documents, expected.filter(is_due).collect());
        for (id, doubt) in &output.doubts {
            let printed = match doubt {
                Doubt::Forked(others) => {
                    assert!(
                        others.iter().all(|it| self.versions_of(id)[1..].contains(it)),
                        "{id} is not forked"
                    );
                    format!("{others:?}")
                }
                Doubt::Unconfirmed { changes, .. } => format!("{changes:?}"),
                Doubt::Purged => String::new(),
            };
            assert_eq!(self.purged.iter().find(|content| printed.contains(*content)), None);
        }
    }

    /// Fails unless the purges end, and no running node then has what they erased.
    async fn check_erasure(&self) {
        let state = || self.cluster.node(VOTER).log.cluster_state();
        until("the purges end", || state().erasing(&self.cluster.collection("cases")).is_empty()).await;
        sleep(Duration::from_secs(3)).await;
        for (disk, node) in self.disks().iter().zip(1..) {
            for (path, _) in disk.files() {
                let text = String::from_utf8_lossy(&disk.read(&path).unwrap().unwrap()).into_owned();
                assert_eq!(
                    self.purged.iter().find(|content| text.contains(*content)),
                    None,
                    "{node}: {path}"
                );
            }
        }
    }
}

fn id(number: u64) -> DocId {
    format!("d{number}").into()
}

/// The node that dies has notes of the first split's children, and no checkpoint that they follow.
#[tokio::test(start_paused = true)]
async fn the_notes_of_a_cancelled_split_join_the_history_of_the_other_generations() {
    for (first, second, is_forced) in [(3, 2, false), (3, 2, true), (2, 3, false), (2, 3, true)] {
        let mut story = Story::begin(1).await;
        story.write(0..IDS).await;
        sleep(2 * CHECKPOINT_AGE).await;
        story.copy_log();
        story.write(0..IDS).await;
        story.begin_split(first).await;
        story.tag(0..IDS).await;
        story.kill(3);
        story.cancel_split().await;
        story.begin_split(second).await;
        story.let_copy();
        sleep(2 * CHECKPOINT_AGE).await;
        story.tag(0..IDS / 2).await;
        if is_forced {
            story.force().await;
        }
        story.check();
    }
}

/// The copy's notes follow a link that only all the shards of a later split can compute together.
#[tokio::test(start_paused = true)]
async fn the_lost_notes_of_a_cancelled_split_follow_the_shards_of_a_later_one() {
    let mut story = Story::begin(1).await;
    story.write(0..IDS).await;
    story.begin_split(3).await;
    story.copy_log();
    story.tag(0..IDS).await;
    story.force().await;
    if story.cluster.collection("cases").splitting_into().is_some() {
        story.cancel_split().await;
    }
    let shards = 2 * story.cluster.collection("cases").shard_count();
    story.begin_split(shards).await;
    story.end_split().await;
    story.check();
}

/// The split deletes the checkpoint that the kept notes follow, so their link must be computed from the children.
#[tokio::test(start_paused = true)]
async fn the_lost_notes_of_a_shard_follow_its_children_once_it_is_deleted() {
    for (before, after) in [(1, 2), (1, 3), (2, 4)] {
        let mut story = Story::begin(before).await;
        story.write(0..IDS).await;
        sleep(2 * CHECKPOINT_AGE).await;
        story.copy_log();
        story.tag(0..IDS).await;
        story.force().await;
        story.begin_split(after).await;
        story.end_split().await;
        sleep(2 * CHECKPOINT_AGE).await;
        story.check();
    }
}

#[tokio::test(start_paused = true)]
async fn the_later_of_two_lost_histories_wins_whether_or_not_it_was_saved() {
    for pauses in [[0, 0], [0, 2], [2, 0], [2, 2]] {
        let mut story = Story::begin(1).await;
        story.write([0]).await;
        for pause in pauses {
            story.copy_log();
            story.write([0]).await;
            sleep(pause * CHECKPOINT_AGE).await;
            story.force().await;
        }
        story.check();
    }
}

#[tokio::test(start_paused = true)]
async fn what_follows_a_repeated_purge_comes_out_after_a_second_force() {
    let mut story = Story::begin(1).await;
    story.write([0, 1]).await;
    story.copy_log();
    story.purge(id(0)).await;
    story.force().await;
    story.purge(id(0)).await;
    story.write([0]).await;
    story.copy_log();
    story.write([1]).await;
    story.force().await;
    story.check();
}

#[tokio::test(start_paused = true)]
async fn a_node_that_missed_a_closing_and_an_opening_gives_nothing_that_was_purged_since() {
    let mut story = Story::begin(2).await;
    story.write(0..IDS).await;
    sleep(2 * CHECKPOINT_AGE).await;
    story.kill(3);
    story.reopen().await;
    story.purge(id(0)).await;
    story.send(vec![Change::Delete(id(1))]).await;
    story.check();
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_the_quarantine_after_an_opening() {
    for pause in [0, 2] {
        let mut story = Story::begin(2).await;
        story.write(0..IDS).await;
        story.copy_log();
        story.write(0..IDS).await;
        sleep(pause * CHECKPOINT_AGE).await;
        story.force().await;
        story.reopen().await;
        story.purge(id(0)).await;
        story.check_erasure().await;
        story.check();
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_reaches_a_quarantined_copy_that_was_cut_short() {
    let mut story = Story::begin(1).await;
    story.copy_log();
    story.write([0]).await;
    story.force().await;
    let path = format!("shards/{}-1of2.7.kept/{}.part", story.cluster.collection("cases").id, "0".repeat(64));
    story.cluster.node(1).disk.replace(&path, story.contents[&id(0)][0].as_bytes()).unwrap();
    story.purge(id(0)).await;
    story.check_erasure().await;
}

async fn with_a_purge_that_a_quarantine_missed(newest: Version) -> Story {
    let versions = VersionRange { newest, ..VersionRange::SUPPORTED };
    let mut story = Story::begin_in(Cluster::of_versions(versions, settings(), 3).await, 2).await;
    story.copy_log();
    story.write(0..IDS).await;
    story.force().await;
    story.kill(3);
    story.purge(id(0)).await;
    story
}

#[tokio::test(start_paused = true)]
async fn a_closing_waits_until_its_purges_have_reached_every_quarantine() {
    let mut story = with_a_purge_that_a_quarantine_missed(Version::V8).await;
    sleep(CHECKPOINT_AGE).await;
    let log = story.cluster.node(VOTER).log.clone();
    let (collection, seen) = (story.cluster.collection("cases").id, log.cluster_state().position());
    let outcome = log.commit(Command::Life { collection, seen, step: LifeStep::BeginClosing }).await.unwrap();
    assert!(matches!(&outcome, Err(Refusal::Other(it)) if it.code == ErrorCode::Conflict), "{outcome:?}");
    story.revive().await;
    sleep(CHECKPOINT_AGE).await;
    story.close().await;
    sleep(CHECKPOINT_AGE).await;
    assert!(!has(&story.cluster.node(3).disk, story.purged.first().unwrap()));
}

/// Only version 7 allowed that. Also returns the archive.
async fn closed_after_a_purge_that_a_quarantine_missed() -> (Story, Vec<(Snapshot, Write)>) {
    let mut story = with_a_purge_that_a_quarantine_missed(Version::V7).await;
    let archive = story.close().await;
    story.revive().await;
    sleep(CHECKPOINT_AGE).await;
    (story, archive)
}

#[tokio::test(start_paused = true)]
async fn a_purge_that_a_node_missed_before_a_closing_reaches_its_quarantine_after_the_opening() {
    let (mut story, archive) = closed_after_a_purge_that_a_quarantine_missed().await;
    story.open(archive).await;
    sleep(CHECKPOINT_AGE).await;
    story.check_erasure().await;
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn a_purge_that_a_node_missed_reaches_its_quarantine_while_closed_under_version_7() {
    let (story, _) = closed_after_a_purge_that_a_quarantine_missed().await;
    assert!(!has(&story.cluster.node(3).disk, story.purged.first().unwrap()), "a known issue");
}

#[tokio::test(start_paused = true)]
async fn a_lost_split_is_undone_although_some_children_had_no_writes() {
    for written in [1, 3] {
        let mut story = Story::begin(1).await;
        story.write(0..written).await;
        sleep(2 * CHECKPOINT_AGE).await;
        story.copy_log();
        story.begin_split(8).await;
        story.end_split().await;
        sleep(CHECKPOINT_AGE).await;
        story.force().await;
        story.cluster.await_ready().await;
        assert!(story.cluster.view(1, 0).await.unwrap().document(&id(0)).unwrap().is_some());
    }
}

/// `TIDELINE_STORIES=0..100` tries more seeds.
#[test]
fn a_salvage_equals_the_model_after_any_story() {
    let seeds = std::env::var("TIDELINE_STORIES").map_or(0..3, |range| {
        let (first, end) = range.split_once("..").expect("a range such as 0..100");
        first.parse().unwrap()..end.parse().unwrap()
    });
    for seed in seeds {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.enable_time().start_paused(true).build().unwrap().block_on(random_story(seed));
    }
}

async fn random_story(seed: u64) {
    let mut dice = seed.wrapping_mul(0x9e3779b97f4a7c15);
    let mut roll = |sides: u64| {
        dice = dice.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (dice >> 33) % sides
    };
    let mut story = Story::begin(1 + roll(2) as u32).await;
    story.write(0..IDS).await;
    for step in 0..30 {
        let cases = story.cluster.collection("cases");
        let is_whole = cases.all_shards().count() == cases.shards.len();
        let (event, ids) = (roll(12), BTreeSet::from([roll(IDS), roll(IDS)]));
        println!("seed {seed}, step {step}: event {event}, then {ids:?}");
        match event {
            0..3 if is_whole && cases.shard_count() < 4 => {
                story.begin_split(cases.shard_count() * (2 + roll(2) as u32)).await
            }
            0..2 if cases.splitting_into().is_some() => story.cancel_split().await,
            2 if story.dead.is_none() => story.end_split().await,
            3 | 4 if story.dead.is_none() => story.kill(1 + roll(3) as u32),
            3 => story.revive().await,
            5 if is_whole => {
                story.reopen().await;
                story.old_log.take_if(|_| roll(3) > 0);
            }
            6..9 if story.old_log.is_none() => story.copy_log(),
            6..9 if story.histories.len() <= 3 => {
                let lost_purges = story.force().await;
                story.check_unless_purged(&lost_purges);
                if story.cluster.collection("cases").id != cases.id {
                    // The log has lost an opening, and places the collection on replicas that are gone.
                    return;
                }
                // A shard may wait for the dead node's copy.
                if timeout(CHECKPOINT_AGE, story.cluster.await_ready()).await.is_err() {
                    story.revive().await;
                }
                for id in lost_purges {
                    story.purge(id).await;
                }
            }
            9 => sleep(2 * CHECKPOINT_AGE).await,
            _ => {}
        }
        let first = id(*ids.first().unwrap());
        match roll(10) {
            0 => story.purge(first).await,
            1 => story.send(vec![Change::Delete(first)]).await,
            2..6 => story.tag(ids).await,
            _ => story.write(ids).await,
        }
        story.check();
    }
    story.revive().await;
    story.end_split().await;
    story.check_erasure().await;
    story.check();
}

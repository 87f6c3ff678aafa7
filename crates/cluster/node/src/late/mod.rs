//! Keeps a write from undoing what was done after it was sent.
//!
//! A dated write is refused if its collection's name has since been dropped, one of its ids or scopes purged, or a protection
//! decided that it would change. An undated one can be of any age, so it is refused if it would bring a purged id back,
//! or would destroy something under a name or an id that has had an earlier life.
//!
//! The shards know all that. The log's window of recent ids mostly spares asking them, and it sends the commit back if
//! a write that matters has come since the last check.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use parking_lot::Mutex;
use tideline_model::{
    Change, CollectionId, Dated, Decision, DocId, Document, Error, Grant, Late, Lives, LivesQuery,
    Protections, Reach, Result, Sent, Snapshot, Value, Version, Write,
};
use tideline_replication::{Checked, Guard};
use tideline_runtime::Env;
use tideline_search::Searcher;
use tideline_state::{
    AttributeBits, ClusterState, Collection, Command, Concern, IdHashes, KeysAndGrants, Stage, TakeBack,
};

use crate::Node;
use crate::writes::as_write_error;

/// Patches that may set a protection say so in the log, as if they also named an attribute of this name, and one that
/// has it before each of theirs. So ordinary tags send no commit back.
const PROTECTS: &str = "\0";
/// Bounds the memory of the shards' answers.
const IDS_AT_ONCE: usize = 16_384;
/// So many ids are compared with the window on the async thread.
const QUICK_IDS: usize = 64;

/// Each collection's protections, for as long as its schema, the keys and the grants stay the same.
#[derive(Default)]
pub(crate) struct KnownProtections(Mutex<(KeysAndGrants, ByCollection)>);

type ByCollection = BTreeMap<Arc<str>, Arc<Protections>>;

/// The guard of one write.
struct LateGuard {
    env: Env,
    searcher: Arc<Searcher>,
    known: Arc<KnownProtections>,
    name: String,
    sent: Sent,
    outline: OnceLock<Arc<Outline>>,
    passed: Mutex<Option<Passed>>,
}

/// As much of a write as the checks need.
struct Outline {
    /// An upsert keeps only the attributes that can protect.
    changes: Vec<Change>,
    /// The scopes that it upserts into, if it is dated.
    scopes: BTreeSet<Value>,
    /// They are there if the write is to be checked against them.
    protections: Option<Arc<Protections>>,
    /// The attributes in which it may lift one. `None` stands for all.
    lifts: Option<BTreeSet<String>>,
    /// Whether it is undated, and its collection's name has had an earlier life.
    may_be_for_namesake: bool,
}

#[derive(Clone, Copy)]
struct Passed {
    at: Snapshot,
    /// Whether it deletes or purges an id that has been purged, which is harmless only until the next upsert.
    repeats_purge: bool,
}

/// Fails if the request is dated before the last drop of that name.
pub(crate) fn require_undropped(cluster_state: &ClusterState, Dated(name, sent): Dated<&str>) -> Result<()> {
    if sent.is_before(cluster_state.dropped_at(name)) { Err(dropped(name)) } else { Ok(()) }
}

/// The collection that a request was meant for.
pub(crate) fn addressee<'a>(
    cluster_state: &'a ClusterState,
    name: Dated<&str>,
) -> Result<&'a Arc<Collection>> {
    require_undropped(cluster_state, name)?;
    cluster_state.collection(name.0)
}

/// The same, for a request that a closed collection takes too.
pub(crate) fn any_addressee<'a>(
    cluster_state: &'a ClusterState,
    name: Dated<&str>,
) -> Result<&'a Arc<Collection>> {
    require_undropped(cluster_state, name)?;
    cluster_state.any_collection(name.0)
}

/// Refuses an undated request that destroys something, if its collection's name has had an earlier life.
pub(crate) fn require_first_life(cluster_state: &ClusterState, Dated(name, sent): Dated<&str>) -> Result<()> {
    if sent == Sent::Undated && cluster_state.dropped_at(name).is_some() {
        Err(dropped(name))
    } else {
        Ok(())
    }
}

/// Refuses a change of a group's grant that is dated before the last one. One that is undated may give the group no
/// more than it has, if a grant of the group has ever been revoked or replaced.
pub(crate) fn require_no_regrant(
    cluster_state: &ClusterState,
    Dated(group, sent): Dated<&str>,
    grant: Option<&Grant>,
) -> Result<()> {
    let present = cluster_state.group_grant(group);
    let gives_more = grant.is_some_and(|new| present.is_none_or(|old| !new.is_surely_within(&old.grant)));
    let has_earlier_life = gives_more && cluster_state.has_earlier_grant(group);
    sent.require_current(
        cluster_state.grant_changed_at(group),
        has_earlier_life,
        "a change of this group's grant",
    )
}

/// The collection that a request is to close, or else to open. It is late if the collection has since gone the other way.
/// So a closing or an opening keeps one date through all its steps.
pub(crate) fn stage_to_change<'a>(
    cluster_state: &'a ClusterState,
    name @ Dated(_, sent): Dated<&str>,
    closes: bool,
) -> Result<&'a Arc<Collection>> {
    let found = any_addressee(cluster_state, name)?;
    let has_turned = closes == matches!(found.life.stage, Stage::Open | Stage::Opening);
    let turned_at = has_turned.then_some(found.life.changed_at);
    sent.require_current(turned_at, false, "a change of the collection's state").map(|()| found)
}

fn dropped(name: &str) -> Error {
    Late::Dropped.refusal(&format!("the new start of {name} after it was dropped"))
}

impl KnownProtections {
    fn of(&self, cluster_state: &ClusterState, collection: &Collection) -> Arc<Protections> {
        let (current, (keys, known)) = (cluster_state.keys_and_grants(), &mut *self.0.lock());
        if !keys.are_same_as(&current) {
            (*keys, *known) = (current, BTreeMap::new());
        }
        if !known.get(&collection.name).is_some_and(|it| Arc::ptr_eq(&it.schema, &collection.schema)) {
            let grants = keys.grants().filter(|grant| grant.names(&collection.name));
            known.insert(collection.name.clone(), Protections::new(collection.schema.clone(), grants).into());
        }
        known[&collection.name].clone()
    }
}

impl Node {
    /// Makes late every earlier write that would change a protection of these documents, which a load has found as it
    /// wants them at the snapshot `planned_at`. Returns a snapshot behind that, if it is certain that none of the
    /// `planned` documents has changed by then.
    pub(crate) async fn affirm(
        &self,
        id: CollectionId,
        [ids, planned]: [Vec<DocId>; 2],
        planned_at: Snapshot,
    ) -> Result<Option<Snapshot>> {
        let ids = self.env.compute(ids.len() as u64, move || IdHashes::of_all(ids.iter())).await;
        self.commit(Command::TakeBack(id, TakeBack::Affirm(ids))).await?;
        let state = self.log.cluster_state();
        let (now, count) = (state.collection_by_id(id)?.clone(), planned.len() as u64);
        let spared_through = move || {
            let planned = IdHashes::of_all(planned.iter());
            state.has_spared(&now, &planned, Concern::Everything, planned_at).then_some(now.last_write)
        };
        Ok(self.env.compute(count, spared_through).await)
    }

    /// Fails if these changes would be refused as late. A request asks before it takes others back, so that it has no
    /// effect if it is refused.
    pub(crate) async fn require_timely(&self, name: Dated<&str>, changes: Vec<Change>) -> Result<()> {
        let (guard, state) = (self.guard(name), self.log.cluster_state());
        let write = Write::new(changes);
        let ids = IdHashes::of_all(write.changes.iter().map(Change::id));
        guard.study(&state, addressee(&state, name)?, &write);
        guard.check(state, Some(&ids)).await.map(drop)
    }

    /// The attributes that can protect a document, if the cluster can record that they have been affirmed.
    pub(crate) fn affirmable(&self, state: &ClusterState, collection: &Collection) -> Vec<String> {
        let protections = self.protections.of(state, collection);
        protections.attributes().filter(|_| state.version() >= Version::V8).cloned().collect()
    }

    pub(crate) fn guard(&self, Dated(name, sent): Dated<&str>) -> Arc<dyn Guard> {
        Arc::new(LateGuard {
            env: self.env.clone(),
            searcher: self.searcher.clone(),
            known: self.protections.clone(),
            name: name.to_owned(),
            sent,
            outline: OnceLock::new(),
            passed: Mutex::new(None),
        })
    }
}

#[async_trait]
impl Guard for LateGuard {
    fn date(&self) -> Option<Snapshot> {
        if let Sent::After(position) = self.sent { Some(position) } else { None }
    }

    fn study(&self, state: &ClusterState, collection: &Collection, write: &Write) -> AttributeBits {
        let protections = self.known.of(state, collection);
        let Reach { sets, lifts } = protections.reach_of(&write.changes);
        let may_be_for_namesake = require_first_life(state, Dated(&self.name, self.sent)).is_err();
        let has_upserts = write.changes.iter().any(|change| change.document().is_some());
        let may_lift = !lifts.is_empty() || has_upserts && protections.attributes().next().is_some();
        let has_date = matches!(self.sent, Sent::After(_)) || may_be_for_namesake;
        let protections = Some(protections).filter(|_| may_lift && has_date);
        let changes = write.changes.iter().filter(|_| self.sent != Sent::Now);
        let changes = changes.map(|change| outline_of(change, protections.as_deref())).collect();
        let lifts = (!has_upserts).then_some(lifts);
        let scope = collection.schema.scoped_by().filter(|_| self.date().is_some());
        let scope_of = |change: &'_ Change| change.document()?.attributes.get(scope?.0).cloned();
        let scopes = write.changes.iter().filter_map(scope_of).collect();
        _ = self.outline.set(Outline { changes, scopes, protections, lifts, may_be_for_namesake }.into());

        let flags = flags_of(Some(&sets));
        AttributeBits::of(flags.iter().map(String::as_str).chain(flags.first().map(|_| PROTECTS)))
    }

    async fn check(&self, state: Arc<ClusterState>, ids: Option<&IdHashes>) -> Result<Option<Checked>> {
        require_undropped(&state, Dated(&self.name, self.sent))?;
        let since = match self.sent {
            Sent::Now => return Ok(None),
            Sent::After(position) => position,
            Sent::Undated => Snapshot(0),
        };
        let outline = self.outline.get().expect("a write is studied first");
        let collection = state.collection(&self.name)?;
        if outline.scopes.iter().any(|scope| self.sent.is_before(collection.scope_purged_at(scope))) {
            return Err(Late::Changed.refusal("the purge of its scope"));
        }
        let passed = *self.passed.lock();
        let mut repeats_purge = passed.is_some_and(|it| it.repeats_purge);
        let rivals = match passed {
            Some(_) => outline.rivals(repeats_purge).map(Some),
            // What was no protection when it was written may have become one.
            None if outline.protections.is_some() => Some(outline.lifts.clone()),
            None => outline.rivals(false).map(Some),
        };
        let unseen = passed.map_or(since, |it| it.at);
        let is_affirmed = |since| {
            outline.protections.is_some()
                && self.date().is_some()
                && state.may_have_affirmed(collection, ids, since)
        };
        if is_affirmed(unseen) || !self.is_spared(state.clone(), ids, unseen, rivals).await? {
            let protections = outline.protections.as_deref().cloned();
            let query = LivesQuery { since, protections, is_affirmed: is_affirmed(since) };
            repeats_purge = Box::pin(self.ask_shards(&state, outline, query)).await?;
        }
        *self.passed.lock() = Some(Passed { at: state.position(), repeats_purge });
        Ok(outline
            .rivals(repeats_purge)
            .map(|flags| Checked { at: state.position(), attributes: Some(flags) }))
    }
}

impl LateGuard {
    /// Whether the cluster state shows that no purge has named one of `ids` after `since`. If there are `rivals`, the
    /// same must go for upserts and for patches of these attributes, or of any.
    async fn is_spared(
        &self,
        state: Arc<ClusterState>,
        ids: Option<&IdHashes>,
        since: Snapshot,
        rivals: Option<Option<BTreeSet<String>>>,
    ) -> Result<bool> {
        let collection = state.collection(&self.name)?.clone();
        let last = if rivals.is_some() { collection.last_write } else { collection.last_purge() };
        let Some(ids) = ids.filter(|_| last > since).cloned() else { return Ok(last <= since) };
        let is_quick = ids.count() <= QUICK_IDS;
        let compare = move || {
            let concern = match &rivals {
                Some(Some(attributes)) => Concern::Attributes(attributes),
                Some(None) => Concern::Everything,
                None => Concern::Purges,
            };
            state.has_spared(&collection, &ids, concern, since)
        };
        Ok(if is_quick { compare() } else { self.env.compute(0, compare).await })
    }

    /// Fails if the write is late. Returns [`Passed::repeats_purge`].
    async fn ask_shards(
        &self,
        state: &ClusterState,
        outline: &Arc<Outline>,
        query: LivesQuery,
    ) -> Result<bool> {
        let mut repeats_purge = false;
        for (start, changes) in (0..).step_by(IDS_AT_ONCE).zip(outline.changes.chunks(IDS_AT_ONCE)) {
            let ids = Vec::from_iter(changes.iter().map(Change::id).cloned());
            let lives =
                self.searcher.lives(state, &self.name, &ids, query.clone()).await.map_err(as_write_error)?;
            let has_decisions = lives.iter().any(|it| it.decisions.len() + it.earlier_decisions.len() > 0);
            let (outline, name, sent) = (outline.clone(), self.name.clone(), self.sent);
            let judge = move || {
                let mut changes = outline.changes[start..].iter().zip(&lives);
                changes.try_fold(false, |any, (it, lives)| {
                    Ok::<_, Error>(any | outline.judge(Dated(&name, sent), it, lives)?)
                })
            };
            // A decision is compared with a list that may be long.
            repeats_purge |=
                if has_decisions { self.env.compute(changes.len() as u64, judge).await } else { judge() }?;
        }
        Ok(repeats_purge)
    }
}

impl Outline {
    /// Fails if the change is late. Returns whether it repeats a purge, and finds nothing to remove.
    fn judge(&self, Dated(name, sent): Dated<&str>, change: &Change, lives: &Lives) -> Result<bool> {
        let id = change.id().as_str();
        let (destroys, brings_content) = match change {
            Change::Patch(_) => (false, true),
            Change::Purge(_) => (lives.has_version, false),
            _ => (lives.has_document, change.document().is_some()),
        };
        let earlier =
            || change.document().and_then(|_| Decision::first_undone(&lives.earlier_decisions, change));
        let undone = Decision::first_undone(&lives.decisions, change).or_else(earlier);
        if self.may_be_for_namesake && (destroys || undone.is_some()) {
            return Err(dropped(name));
        }
        let unpurged = sent.require_current(lives.last_purge, lives.has_earlier, "a purge");
        if unpurged.is_err() && (destroys || brings_content) {
            return Err(Late::Changed.refusal(&format!("the purge of {id:?}")));
        }
        match undone {
            Some(it) => Err(Late::Changed.refusal(&format!("a change of `{}` in {id:?}", it.attribute()))),
            None => Ok(unpurged.is_err()),
        }
    }

    /// If a passed check can be outdated by more than a purge: by any upsert, and by the patches with these flags.
    fn rivals(&self, repeats_purge: bool) -> Option<BTreeSet<String>> {
        match self.protections {
            Some(_) => Some(flags_of(self.lifts.as_ref())),
            None => (repeats_purge || self.may_be_for_namesake).then(BTreeSet::new),
        }
    }
}

/// The flags of the patches that may set a protection in these attributes, or in any.
fn flags_of(attributes: Option<&BTreeSet<String>>) -> BTreeSet<String> {
    let of_each = |names: &BTreeSet<String>| names.iter().map(|name| format!("{PROTECTS}{name}")).collect();
    attributes.map_or_else(|| [PROTECTS.to_owned()].into(), of_each)
}

fn outline_of(change: &Change, protections: Option<&Protections>) -> Change {
    let Some(Document { id, attributes, .. }) = change.document() else { return change.clone() };
    let names = protections.into_iter().flat_map(Protections::attributes);
    let attributes = names.filter_map(|name| Some((name.clone(), attributes.get(name)?.clone()))).collect();
    Change::Upsert(Document { id: id.clone(), attributes, ..Document::default() })
}

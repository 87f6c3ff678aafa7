//! Commits a write only if a check of its documents passes, and no other write overtakes that check.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, OptionFuture};
use tideline_model::{Error, Result, Snapshot, Version, Write};
use tideline_state::{
    AttributeBits, ClusterState, Collection, Command, Commit, Credential, IdHashes, ListRoom, Outcome,
    Refusal,
};

use super::group::Group;
use crate::history::scopes::LinkedWrite;
use crate::parts::Split;
use crate::{ReservedIds, Writer};

/// How often a write's preconditions are checked at most. They have to be checked again if another write to one
/// of its documents came in between.
const MAX_CHECKS: u64 = 16;
/// Likewise for its links, which only a rival that moves one of its documents to another scope outdates.
const MAX_LINKINGS: u64 = 32;
/// A write reserves its ids once so many of its checks have been overtaken.
const CHECKS_WITHOUT_RESERVATION: u64 = 3;

/// Checks a write's preconditions against a cluster state that is no older than the request. If they must
/// still hold at the commit, it returns what it looked at. It is repeated in any case if one of the write's
/// documents may have been purged since that state.
pub type Check<'a> = dyn Fn(Arc<ClusterState>) -> BoxFuture<'a, Result<Option<Checked>>> + Sync + 'a;

/// Refuses a write whose patches find no room in their lists, and otherwise says how much they found.
pub type RoomCheck<'a> = dyn Fn(Arc<ClusterState>) -> BoxFuture<'a, Result<Option<ListRoom>>> + Sync + 'a;

/// Refuses a write's sender, by a cluster state that holds all that was committed before the write began.
pub type SenderCheck<'a> = dyn Fn(&ClusterState) -> Result<()> + Sync + 'a;

/// What a [`Check`] looked at: the write's documents, at this snapshot. The commit is refused if another write
/// may have changed them since.
#[derive(Clone)]
pub struct Checked {
    pub at: Snapshot,
    /// If these are given, patches of other attributes don't count.
    pub attributes: Option<BTreeSet<String>>,
}

/// Refuses a write that may be older than something which it would undo.
#[async_trait]
pub trait Guard: Send + Sync {
    /// The position that the write's sender had seen, if it has said.
    fn date(&self) -> Option<Snapshot>;

    /// Is shown the validated write, before any check. Returns what a write of patches adds to [`Commit::patched`].
    fn study(&self, state: &ClusterState, collection: &Collection, write: &Write) -> AttributeBits;

    /// A [`Check`] that also runs before the parts are stored. `ids` are the write's, unless they are too many.
    async fn check(&self, state: Arc<ClusterState>, ids: Option<&IdHashes>) -> Result<Option<Checked>>;
}

/// What a write's commit depends on, and how it is made.
#[derive(Clone, Default)]
pub struct Conditions<'a> {
    /// It runs first of all, so a sender whom it refuses isn't even told the outcome of an earlier try.
    pub sender_check: Option<&'a SenderCheck<'a>>,
    pub check: Option<&'a Check<'a>>,
    pub room_check: Option<&'a RoomCheck<'a>>,
    pub guard: Option<Arc<dyn Guard>>,
    /// Whether its upserts get salts, once the cluster has version 7.
    pub salts_upserts: bool,
    /// See [`Commit::last_purge`].
    pub last_purge: Option<Snapshot>,
    /// See [`Commit::credential`].
    pub credential: Option<&'a Credential>,
}

impl Checked {
    /// What must stay true for both checks to stand.
    fn and(self, other: Self) -> Self {
        let attributes = self.attributes.zip(other.attributes).map(|(ours, theirs)| &ours | &theirs);
        Self { at: self.at.min(other.at), attributes }
    }
}

impl Conditions<'_> {
    pub(super) fn date(&self) -> Option<Snapshot> {
        self.guard.as_ref()?.date()
    }

    /// A late write's parts could bring purged text back to disks that have been reported clear of it.
    pub(super) async fn allow_storing(&self, state: &Arc<ClusterState>, split: &Split) -> Result<()> {
        let Err(late) = self.run_guard(state, split.ids.as_ref()).await else { return Ok(()) };
        self.run_check(state).await?;
        Err(self.refusal_before(late, state).await)
    }

    /// The check's refusal comes before the guard's, so that a client learns of its failed condition, and a key that may
    /// not touch a document doesn't learn what has become of it. The check must have run once, since a first one may
    /// leave its verdict to the log.
    async fn refusal_before(&self, late: Error, state: &Arc<ClusterState>) -> Error {
        self.run_check(state).await.err().unwrap_or(late)
    }

    async fn run_check(&self, state: &Arc<ClusterState>) -> Result<Option<Checked>> {
        OptionFuture::from(self.check.map(|check| check(state.clone()))).await.unwrap_or(Ok(None))
    }

    async fn run_guard(&self, state: &Arc<ClusterState>, ids: Option<&IdHashes>) -> Result<Option<Checked>> {
        OptionFuture::from(self.guard.as_ref().map(|it| it.check(state.clone(), ids)))
            .await
            .unwrap_or(Ok(None))
    }
}

/// A write's conditions, and what they found when they last passed.
pub(crate) struct Checker<'a, 'b> {
    conditions: &'a Conditions<'b>,
    passed: Option<Passed>,
}

/// The fields of a [`Commit`] by which the log decides whether a check still stands.
#[derive(Clone)]
struct Passed {
    checked: Option<Checked>,
    list_room: Option<ListRoom>,
    unpurged_at: Snapshot,
    guarded_at: Option<Snapshot>,
}

impl<'a, 'b> Checker<'a, 'b> {
    /// It is `None` if there is nothing to check.
    pub fn new(conditions: &'a Conditions<'b>) -> Option<Self> {
        (conditions.check.is_some() || conditions.room_check.is_some() || conditions.guard.is_some())
            .then_some(Self { conditions, passed: None })
    }

    async fn run(&mut self, cluster_state: Arc<ClusterState>, commit: &Commit) -> Result<Passed> {
        let unpurged_at = cluster_state.collection_by_id(commit.collection)?.last_write;
        let room = OptionFuture::from(self.conditions.room_check.map(|check| check(cluster_state.clone())));
        let (checked, room) = futures::join!(self.conditions.run_check(&cluster_state), room);
        let (checked, list_room) = (checked?, room.unwrap_or(Ok(None))?);
        let guarded = match self.conditions.run_guard(&cluster_state, commit.ids.as_ref()).await {
            Ok(guarded) => guarded,
            Err(late) => return Err(self.conditions.refusal_before(late, &cluster_state).await),
        };
        let checked = checked.into_iter().chain(guarded).reduce(Checked::and);
        let guarded_at = self.conditions.date().map(|_| cluster_state.position());
        Ok(self.passed.insert(Passed { checked, list_room, unpurged_at, guarded_at }).clone())
    }
}

impl Passed {
    fn attach_to(self, commit: Commit) -> Commit {
        let (checked_at, checked_attributes) =
            self.checked.map_or((None, None), |it| (Some(it.at), it.attributes));
        Commit {
            checked_at,
            checked_attributes,
            unpurged_at: Some(self.unpurged_at),
            guarded_at: self.guarded_at,
            list_room: self.list_room.map(Box::new),
            ..commit
        }
    }
}

impl Writer {
    /// Like [`Self::commit_if`], but works out the links for the scopes' hash chains again if they are out of date.
    pub(crate) async fn commit_linked(
        &self,
        split: &Split,
        (mut commit, mut linked): (Commit, Option<LinkedWrite>),
        command: impl Fn(Commit) -> Command,
        mut checker: Option<&mut Checker<'_, '_>>,
        is_last_round: bool,
        group: &mut Group,
    ) -> Result<Outcome> {
        commit.list_growth = (self.log.cluster_state().version() >= Version::V8).then_some(split.list_growth);
        let mut tries = 1;
        loop {
            commit.scopes = linked.as_ref().map(|it| it.links.clone());
            let ids = linked.as_ref().map(|it| &it.ids).or(split.ids.as_ref());
            match self
                .commit_if((&commit, ids), &command, checker.as_deref_mut(), is_last_round, group)
                .await?
            {
                Err(Refusal::Rehomed(_)) if tries < MAX_LINKINGS => {}
                outcome => return Ok(outcome),
            }
            if tries > 1 {
                tokio::time::sleep(Duration::from_millis(self.env.random() % (tries * tries))).await;
            }
            // No links stand for the parts of a cancelled split, so the write must be cut again without them.
            let cluster_state = self.log.read_index().await?;
            if !split.fits(cluster_state.collection_by_id(commit.collection)?) {
                return Ok(Err(Refusal::Outdated));
            }
            // The log lacks the ids of a very large write. This node has them, and may spare it a long look-up.
            let (sent, ids) = (commit.clone(), ids.cloned());
            if !self
                .peers
                .transcode(comparing_bytes(ids.as_ref()), move || {
                    cluster_state.links_stand(&sent, ids.as_ref())
                })
                .await
            {
                linked = self.history.scope_links(commit.collection, split, true).await?;
            }
            tries += 1;
        }
    }

    /// Checks the preconditions and commits, and does both again if another write overtakes this one. The
    /// parts are already stored, so the time in which that can happen is short.
    ///
    /// Parts can expire during a slow check. So if they won't be stored again, the write first relies on the check
    /// that passed when they were last stored. That is safe, since the log decides whether it has been overtaken.
    async fn commit_if(
        &self,
        (commit, ids): (&Commit, Option<&IdHashes>),
        command: impl Fn(Commit) -> Command,
        mut checker: Option<&mut Checker<'_, '_>>,
        is_last_round: bool,
        group: &mut Group,
    ) -> Result<Outcome> {
        let (mut checks, mut reserved, collection) = (1, ReservedIds::default(), commit.collection);
        let reservable = commit.ids.as_ref();
        loop {
            let mut commit = commit.clone();
            if let Some(checker) = &mut checker {
                // The write began with a read of the log, so the first check needs no other. A later one must see
                // the write that overtook it.
                let passed = match (checks, checker.passed.take().filter(|_| is_last_round)) {
                    (1, Some(earlier)) => earlier,
                    (1, None) => checker.run(self.log.cluster_state(), &commit).await?,
                    _ => checker.run(self.log.read_index().await?, &commit).await?,
                };
                let Conditions { last_purge, credential, .. } = *checker.conditions;
                commit = Commit { last_purge, credential: credential.cloned(), ..passed.attach_to(commit) };
            }
            let commit = self.past_known_rivals(commit, ids).await;
            match group.commit(&self.log, command(commit)).await? {
                Err(Refusal::Overtaken(_)) if checks < MAX_CHECKS => checks += 1,
                outcome => return Ok(outcome),
            }
            if let Some(ids) = reservable.filter(|_| checks > CHECKS_WITHOUT_RESERVATION) {
                Box::pin(reserved.renew(&self.log, collection, ids.clone())).await;
            }
            tokio::time::sleep(Duration::from_millis(self.env.random() % (checks * checks))).await;
        }
    }

    async fn past_known_rivals(&self, mut commit: Commit, ids: Option<&IdHashes>) -> Commit {
        let (cluster_state, bytes, ids) = (self.log.cluster_state(), comparing_bytes(ids), ids.cloned());
        let rule_out = move || {
            ids.iter().for_each(|ids| cluster_state.rule_out_rivals(&mut commit, ids));
            commit
        };
        self.peers.transcode(bytes, rule_out).await
    }
}

/// Comparing these ids with a whole window takes about as long as encoding so many bytes.
fn comparing_bytes(ids: Option<&IdHashes>) -> u64 {
    ids.map_or(0, |ids| 128 * ids.count() as u64)
}

//! The checks that run after a write's parts are stored and before it is committed.
//!
//! The documents that the write patches must exist. If the API key has an access filter, every document that
//! the write touches must pass that filter, both before and after the change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::{
    Change, CollectionId, DocId, Error, ErrorCode, Pacer, Patch, Presence, Result, Snapshot,
    ValidatedAccessFilter, Version, Write,
};
use tideline_replication::Checked;
use tideline_state::ClusterState;

use crate::Node;

/// Up to this many ids may be looked up in the node's own replicas. That happens on the request's async
/// thread, so it must be quick.
const MAX_LOCAL_LOOK_UPS: usize = 16;
/// A patch that could move a document outside the access filter is tried on that document first, which copies
/// its edit. This limits the size of all those copies together.
const MAX_TRIED_BYTES: u64 = 4 << 30;

/// What has to be checked for one write. It is worked out once, because the check may be repeated.
pub(crate) struct Preconditions<'a> {
    node: &'a Node,
    collection: &'a str,
    /// The ids that the collection had when the documents were chosen, and the access filter was made.
    presumed: Vec<CollectionId>,
    /// The documents to look up. The first `required` of them must exist.
    ids: Vec<DocId>,
    required: usize,
    access_filter: Option<ValidatedAccessFilter<'a>>,
    /// The patches that change an attribute which the access filter tests, and so could move a document
    /// outside the filter.
    moving: BTreeMap<DocId, Patch>,
    /// The documents that a filter chose after this snapshot. They may have been deleted since, but not purged.
    chosen: Option<(Snapshot, Vec<DocId>)>,
    last_check: Mutex<Option<PassedCheck>>,
    /// Without an access filter, a snapshot up to which all the documents were found and none was purged.
    found_at: Mutex<Option<Snapshot>>,
}

/// A check at whose snapshot every document passed the access filter, apart from those that didn't exist.
struct PassedCheck {
    at: Snapshot,
    absent: Vec<DocId>,
}

impl<'a> Preconditions<'a> {
    /// Fails at once if the new version of a document is outside the access filter. `required` must hold
    /// either the ids of all the write's patches, or none.
    pub async fn new(
        node: &'a Node,
        collection: &'a str,
        write: &Write,
        required: Vec<DocId>,
        access_filter: Option<ValidatedAccessFilter<'a>>,
    ) -> Result<Self> {
        let mut this = Self {
            node,
            collection,
            required: required.len(),
            ids: required,
            access_filter,
            moving: BTreeMap::new(),
            last_check: Mutex::default(),
            found_at: Mutex::default(),
            chosen: None,
            presumed: Vec::new(),
        };
        let Some(access_filter) = &this.access_filter else { return Ok(this) };
        let tested = access_filter.attributes();
        let pace = &mut pacer(node);
        for change in &write.changes {
            match change {
                Change::Upsert(new) if !access_filter.allows(new, pace).await? => {
                    return Err(outside("the new version of", &new.id));
                }
                Change::Patch(patch) if names_any(patch, &tested) => {
                    this.moving.insert(patch.id.clone(), patch.clone());
                }
                _ => {}
            }
            if this.required == 0 || change.patch().is_none() {
                this.ids.push(change.id().clone());
            }
        }
        if this.moving.values().map(|patch| patch.edit.bytes() as u64).sum::<u64>() > MAX_TRIED_BYTES {
            let why = "the patch is too large to be checked against this key's filter for so many documents";
            return Err(Error::new(ErrorCode::TooLarge, format!("{why}. Patch them in parts")));
        }
        Ok(this)
    }

    /// Adds the condition that each of these is still the collection's id.
    pub fn unless_replaced(self, presumed: Vec<CollectionId>) -> Self {
        Self { presumed, ..self }
    }

    /// Adds the condition that no document of the write has been purged after the snapshot `after`.
    pub fn unless_purged(self, write: &Write, after: Option<Snapshot>) -> Self {
        let ids = || write.changes.iter().map(|change| change.id().clone()).collect();
        Self { chosen: after.map(|after| (after, ids())), ..self }
    }

    /// Checks the documents at the newest snapshot of `cluster_state`, and returns what must still be true at
    /// the commit.
    ///
    /// Without an access filter nothing has to stay true, because a patch of a document that is deleted in
    /// the meantime simply does nothing. A purge in the meantime gets the check repeated in any case.
    pub async fn check(&self, cluster_state: Arc<ClusterState>) -> Result<Option<Checked>> {
        let id = cluster_state.collection(self.collection)?.id;
        if self.presumed.iter().any(|&presumed| presumed != id) {
            let message = format!("{} was dropped and made again during the write", self.collection);
            return Err(Error::new(ErrorCode::ShardUnavailable, message));
        }
        self.require_chosen_unpurged(&cluster_state).await?;
        if self.access_filter.is_none() && self.are_all_here(&cluster_state)? {
            return Ok(None);
        }
        if self.are_found_and_unpurged(&cluster_state).await? {
            return Ok(None);
        }
        if let Some(checked) = self.check_changes_only(&cluster_state).await? {
            return Ok(Some(checked));
        }
        let filter = self.access_filter.as_ref().map(ValidatedAccessFilter::filter);
        let (at, presence) =
            self.node.searcher.presence(&cluster_state, self.collection, &self.ids, filter).await?;
        // A document outside the access filter is reported in the same words as one that doesn't exist, so
        // that the error reveals nothing.
        if let Some(index) = presence[..self.required].iter().position(|&it| it != Presence::Passes) {
            let message = format!("{} has no document {:?}", self.collection, self.ids[index].as_str());
            return Err(Error::new(ErrorCode::NotFound, message).within(format_args!("patch[{index}]")));
        }
        let Some(access_filter) = &self.access_filter else {
            *self.found_at.lock() = Some(at);
            return Ok(None);
        };
        if let Some(index) = presence.iter().position(|&it| it == Presence::Fails) {
            return Err(outside("the current version of", &self.ids[index]));
        }
        self.require_patched_within(access_filter).await?;
        if self.moving.is_empty() && self.ids.len() > MAX_LOCAL_LOOK_UPS {
            let absent = self.ids.iter().zip(presence).filter(|(_, it)| *it == Presence::Absent);
            *self.last_check.lock() =
                Some(PassedCheck { at, absent: absent.map(|(id, _)| id.clone()).collect() });
        }
        Ok(Some(Checked { at, attributes: access_filter.attributes() }))
    }

    /// Repeats a check by looking only at what has changed since. Returns `None` if that doesn't show that the
    /// check would pass.
    ///
    /// To the log, a large write seems to overlap every other. Looking all its documents up again would take so
    /// long that another write would always come in between.
    async fn check_changes_only(&self, cluster_state: &ClusterState) -> Result<Option<Checked>> {
        let last_check = self.last_check.lock().take();
        let Some((PassedCheck { at, absent }, access_filter)) = last_check.zip(self.access_filter.as_ref())
        else {
            return Ok(None);
        };
        // A purged document leaves nothing to judge, and its id may have been given to a hidden one since.
        let is_purged = cluster_state.collection(self.collection)?.shards.iter().any(|it| it.last_purge > at);
        if is_purged || cluster_state.version() < Version::V4 {
            return Ok(None);
        }
        let (searcher, filter) = (&self.node.searcher, access_filter.filter());
        let (is_any_hidden, (now, presence)) = futures::try_join!(
            searcher.hides_any_of(cluster_state, self.collection, at, filter),
            searcher.presence(cluster_state, self.collection, &absent, Some(filter)),
        )?;
        if is_any_hidden || presence.contains(&Presence::Fails) {
            return Ok(None);
        }
        // The next check starts from the full one too, since `absent` lacks what has been deleted after that.
        *self.last_check.lock() = Some(PassedCheck { at, absent });
        Ok(Some(Checked { at: now, attributes: access_filter.attributes() }))
    }

    /// Whether an earlier check found all the documents, and none has been purged since. This is quick enough
    /// to fit between two purges, which looking up all the documents of a large patch again is not.
    async fn are_found_and_unpurged(&self, cluster_state: &ClusterState) -> Result<bool> {
        let found_at = self.found_at.lock().take();
        let Some(found_at) = found_at.filter(|_| cluster_state.version() >= Version::V4) else {
            return Ok(false);
        };
        let collection = cluster_state.collection(self.collection)?;
        let purged = self.node.replication.purged_after(collection, found_at).await?;
        let are_unpurged = !self.ids.iter().any(|id| purged.contains(id));
        *self.found_at.lock() = are_unpurged.then_some(collection.last_write);
        Ok(are_unpurged)
    }

    /// The refusal is that of a purge during the choice, after which a retry chooses again.
    async fn require_chosen_unpurged(&self, cluster_state: &ClusterState) -> Result<()> {
        let Some((after, ids)) = &self.chosen else { return Ok(()) };
        let purged =
            self.node.replication.purged_after(cluster_state.collection(self.collection)?, *after).await?;
        if purged.is_empty() || !ids.iter().any(|id| purged.contains(id)) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::ShardUnavailable, "a document that the filter chose has been purged since"))
    }

    /// Whether this node's own replicas show that all the documents exist. That saves a small patch its round
    /// trip to the shards.
    fn are_all_here(&self, cluster_state: &ClusterState) -> Result<bool> {
        let collection = cluster_state.collection(self.collection)?;
        let is_here = |id| self.node.replication.surely_has(collection, id);
        Ok(self.ids.len() <= MAX_LOCAL_LOOK_UPS && self.ids.iter().all(is_here))
    }

    /// Checks that the documents still pass the access filter once they are patched.
    ///
    /// This may read a newer snapshot than the one that was checked. If the two differ in anything that
    /// matters here, the commit is refused anyway.
    async fn require_patched_within(&self, access_filter: &ValidatedAccessFilter<'_>) -> Result<()> {
        if self.moving.is_empty() {
            return Ok(());
        }
        let ids: Vec<DocId> = self.moving.keys().cloned().collect();
        let pace = &mut pacer(self.node);
        for mut document in self.node.searcher.attributes(self.collection, &ids).await?.1 {
            tokio::task::coop::consume_budget().await;
            self.moving[&document.id].edit.apply(&mut document.attributes);
            if !access_filter.allows(&document, pace).await? {
                return Err(outside("the patched version of", &document.id));
            }
        }
        Ok(())
    }
}

fn pacer(node: &Node) -> Pacer {
    Pacer::within(&node.env.memory.room_for_searches())
}

fn names_any(patch: &Patch, attributes: &BTreeSet<String>) -> bool {
    patch.edit.operations().any(|(name, _)| attributes.contains(name))
}

fn outside(which: &str, id: &DocId) -> Error {
    let id: String = id.as_str().chars().take(DocId::MAX_BYTES).collect();
    Error::new(ErrorCode::Forbidden, format!("{which} {id:?} is outside this key's filter"))
}

//! The checks that run after a write's parts are stored and before it is committed.
//!
//! The documents that the write patches must exist. If the API key has an access filter, every document that
//! the write touches must pass that filter before the change, and also after it unless a reviewer patches it. And a
//! conditional write demands that none of its documents has changed since some snapshot. A person may not change a
//! document that is in the filter only by their own patches under another grant.

mod list_room;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tideline_model::{
    Change, CollectionId, DocId, Document, ErasedScope, Error, ErrorCode, Filter, GroupGrant, Pacer, Patch,
    Presence, Result, Schema, SelfAdmissionQuery, Snapshot, Standing, ValidatedAccessFilter, Write,
};
use tideline_replication::Checked;
use tideline_state::{ClusterState, Collection, IdHashes, ListRoom};

use self::list_room::Additions;
use crate::Node;

/// Up to this many ids may be looked up in the node's own replicas. That happens on the request's async
/// thread, so it must be quick.
const MAX_LOCAL_LOOK_UPS: usize = 16;
/// A patch that could move a document outside the access filter is tried on that document first, which copies
/// its edit. This limits the size of all those copies together.
const MAX_TRIED_BYTES: u64 = 4 << 30;

/// What a write's commit depends on, besides the access filter.
#[derive(Clone, Copy, Default)]
pub(crate) struct Demands {
    /// Whether the documents that it patches must exist.
    pub has_patches_by_id: bool,
    pub choice: Option<Choice>,
    pub unchanged_since: Option<Snapshot>,
    /// The collection for whose schema the write has been validated already.
    pub validated_for: Option<CollectionId>,
    /// If this is given, the collection must have had no later purge, of any id.
    pub last_purge: Option<Snapshot>,
    /// See [`crate::WriteTarget::may_hide`].
    pub may_hide: bool,
    /// Whether its ids have been reserved for it, so that it gives way to no other write.
    pub has_reserved: bool,
}

/// Where a filter chose a write's documents. They may have been deleted since, but not purged.
#[derive(Clone, Copy)]
pub(crate) struct Choice {
    pub collection: CollectionId,
    /// The collection's last write before the choice.
    pub after: Snapshot,
}

/// What has to be checked for one write. It is worked out once, because the check may be repeated.
pub(crate) struct Preconditions<'a> {
    node: &'a Node,
    collection: &'a str,
    demands: Demands,
    /// The ids that the collection had when the documents were chosen, and the access filter was made.
    presumed: Vec<CollectionId>,
    /// The documents to look up. The first `required` of them must exist.
    ids: Vec<DocId>,
    required: usize,
    /// Those that it upserts, if there is an access filter.
    upserted: Vec<DocId>,
    access_filter: Option<ValidatedAccessFilter<'a>>,
    /// The patches that change an attribute which the access filter tests, and so could move a document
    /// outside the filter.
    moving: BTreeMap<DocId, Patch>,
    /// The person who writes, and their grant, if it has a filter. No patch can change a document's scope.
    person: Option<(&'a Arc<str>, &'a GroupGrant)>,
    additions: Additions,
    is_first_check: AtomicBool,
}

impl Demands {
    pub fn are_none(&self) -> bool {
        !self.has_patches_by_id && self.choice.is_none() && self.unchanged_since.is_none()
    }
}

impl<'a> Preconditions<'a> {
    /// Fails at once if the new version of a document is outside the access filter. `presumed` has the ids of the
    /// collections for which that filter was made.
    pub async fn new(
        node: &'a Node,
        collection: &'a str,
        write: &Write,
        demands: Demands,
        access_filter: Option<ValidatedAccessFilter<'a>>,
        mut presumed: Vec<CollectionId>,
    ) -> Result<Self> {
        presumed.extend(demands.choice.map(|it| it.collection).into_iter().chain(demands.validated_for));
        let is_required = |change: &&Change| demands.has_patches_by_id && change.patch().is_some();
        let mut ids = Vec::from_iter(write.changes.iter().filter(is_required).map(Change::id).cloned());
        let required = ids.len();
        ids.extend(write.changes.iter().filter(|it| !is_required(it)).map(Change::id).cloned());
        let moving = match &access_filter {
            Some(access_filter) => moving_patches(node, write, access_filter, demands.may_hide).await?,
            None => BTreeMap::new(),
        };
        let upserts = write.changes.iter().filter(|_| access_filter.is_some()).filter_map(Change::document);
        let upserted = upserts.map(|document| document.id.clone()).collect();
        let is_first_check = AtomicBool::new(true);
        Ok(Self {
            node,
            collection,
            demands,
            presumed,
            ids,
            required,
            upserted,
            access_filter,
            moving,
            person: None,
            additions: Additions::of(write),
            is_first_check,
        })
    }

    /// Names the person who writes and their grant, if the caller has signed in.
    pub fn for_person(self, name: Option<&'a Arc<str>>, grant: Option<&'a GroupGrant>) -> Self {
        Self { person: name.zip(grant.filter(|it| it.grant.access_filter.is_some())), ..self }
    }

    /// Checks the documents at the newest snapshot of `cluster_state`, and returns what must still be true at
    /// the commit.
    ///
    /// Without an access filter or a condition nothing has to stay true, because a patch of a document that is
    /// deleted in the meantime simply does nothing. A purge in the meantime gets the check repeated in any case.
    pub async fn check(&self, cluster_state: Arc<ClusterState>) -> Result<Option<Checked>> {
        let collection = require_same(&cluster_state, self.collection, self.presumed.iter().copied())?;
        self.require_chosen_unpurged(collection).await?;
        if self.demands.last_purge.is_some_and(|known| collection.last_purge() > known) {
            return Err(Error::new(ErrorCode::Conflict, "a purge has overtaken this load"));
        }
        // What `Checked` says must stay true covers the second check too, since that tests the same attributes.
        let (checked, admitted) = futures::join!(
            self.check_documents(&cluster_state, collection),
            self.require_none_self_admitted(&cluster_state, collection)
        );
        checked.and_then(|checked| admitted.map(|()| checked))
    }

    /// Checks that each list has room for the keywords that the write adds to it.
    pub async fn check_room(&self, cluster_state: Arc<ClusterState>) -> Result<Option<ListRoom>> {
        let collection = require_same(&cluster_state, self.collection, self.presumed.iter().copied())?;
        self.additions.check(self.node, &cluster_state, collection).await
    }

    async fn require_none_self_admitted(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<()> {
        let Some((person, GroupGrant { group, grant })) = self.person else { return Ok(()) };
        let query = SelfAdmissionQuery {
            schema: collection.schema.clone(),
            grant: grant.clone(),
            person: person.clone(),
        };
        let found = self.node.searcher.first_self_admitted(cluster_state, self.collection, &self.ids, query);
        let Some(id) = found.await? else { return Ok(()) };
        let message = format!(
            "{:?} is in the filter of the group {group:?} only by your own patch under another grant, so you may not \
             change it as that group. Have someone else make that patch too, or ask for one grant that allows both",
            id.as_str()
        );
        Err(Error::new(ErrorCode::Forbidden, message))
    }

    async fn check_documents(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<Option<Checked>> {
        let unchanged = match self.demands.unchanged_since {
            Some(since) if self.demands.may_hide && self.access_filter.is_some() => {
                self.require_shown_to_reviewer(cluster_state, collection).await?;
                return self.require_unchanged(cluster_state, collection, since).await.map(Some);
            }
            Some(since) => Some(self.require_unchanged(cluster_state, collection, since).await?),
            None => None,
        };
        // Only a purged id can be refused as late, so the key could otherwise tell it from one that was hidden and deleted.
        let upserted = if unchanged.is_some() { &[][..] } else { &self.upserted };
        let (allowed, shown) = futures::join!(
            self.require_present_and_allowed(cluster_state, collection),
            self.changed_since(cluster_state, collection, upserted, collection.last_write)
        );
        let allowed = allowed.and_then(|allowed| shown.map(|_| allowed))?;
        // The condition is checked no later than the filter, and depends on more, so it covers both.
        Ok(unchanged.or(allowed))
    }

    /// A condition on a hidden document is `forbidden`. A writer could learn by an upsert that its id is taken, but a
    /// reviewer can't, so to her an absent document is `forbidden` in the same words.
    async fn require_shown_to_reviewer(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<()> {
        match self.require_present_and_allowed(cluster_state, collection).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                Err(Error { code: ErrorCode::Forbidden, ..error })
            }
            outcome => outcome.map(drop),
        }
    }

    /// Fails with `conflict` if a document has changed after `since`.
    async fn require_unchanged(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
        since: Snapshot,
    ) -> Result<Checked> {
        let is_valid = || cluster_state.snapshot_for(collection, Some(since).filter(|it| it.0 > 0));
        let is_valid = || is_valid().map_err(|error| error.within("if_unchanged_since"));
        // The log refuses the commit unless its hashes show that the condition holds. So if it still has them, and
        // nothing else has to be looked up, the shards are only asked after such a refusal.
        let is_first = self.is_first_check.swap(false, Relaxed);
        let is_known = since >= collection.last_write || cluster_state.knows_writes_after(collection, since);
        if is_first && is_known && self.access_filter.is_none() && self.required == 0 {
            return is_valid().map(|_| Checked { at: since, attributes: None });
        }
        let ids = self.changed_since(cluster_state, collection, &self.ids, since).await?;
        is_valid()?;
        let Some(first) = ids.first() else {
            return Ok(Checked { at: collection.last_write, attributes: None });
        };
        let others = match ids.len() - 1 {
            0 => "has".to_owned(),
            more => format!("and {more} more have"),
        };
        let message =
            format!("{:?} {others} changed since snapshot {since}, so nothing was written", first.as_str());
        Err(Error { ids, ..Error::new(ErrorCode::Conflict, message) })
    }

    /// Those of `ids` that have changed. Fails with `forbidden` if the last version of any document is hidden,
    /// whatever `since` is, or the key could find out when that version was written.
    async fn changed_since(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
        ids: &[DocId],
        since: Snapshot,
    ) -> Result<Vec<DocId>> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let (searcher, access_filter) = (&self.node.searcher, self.access_filter.as_ref());
        let filter = access_filter.map(ValidatedAccessFilter::filter);
        let standings = searcher.standings(cluster_state, self.collection, ids, since, filter).await?;
        let (mut changed, pace) = (Vec::new(), &mut pacer(self.node));
        for (id, standing) in ids.iter().zip(standings) {
            let (is_shown, has_changed) = match standing {
                Standing::Purged { has_changed, scope } => {
                    (shows_purged(access_filter, &collection.schema, id, scope, pace).await?, has_changed)
                }
                _ => (standing != Standing::Hidden, standing == Standing::Changed),
            };
            if !is_shown {
                return Err(outside("the last version of", id));
            }
            changed.extend(has_changed.then(|| id.clone()));
        }
        Ok(changed)
    }

    async fn require_present_and_allowed(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<Option<Checked>> {
        let filter = self.access_filter.as_ref().map(ValidatedAccessFilter::filter);
        let ids = if filter.is_some() { &self.ids } else { &self.ids[..self.required] };
        // If this node's own replicas have the documents, a small patch saves its round trip to the shards.
        let replicas = &self.node.replication.replicas;
        let is_here = |id| replicas.view_of(cluster_state, collection, id, &BTreeSet::new()).is_some();
        if filter.is_none() && ids.len() <= MAX_LOCAL_LOOK_UPS && ids.iter().all(is_here) {
            return Ok(None);
        }
        let (at, presence) = self.node.searcher.presence(cluster_state, self.collection, ids, filter).await?;
        // A document outside the access filter is reported in the same words as one that doesn't exist, so
        // that the error reveals nothing.
        if let Some(index) = presence[..self.required].iter().position(|&it| it != Presence::Passes) {
            let message = format!("{} has no document {:?}", self.collection, ids[index].as_str());
            return Err(Error::new(ErrorCode::NotFound, message).within(format_args!("patch[{index}]")));
        }
        let Some(access_filter) = &self.access_filter else { return Ok(None) };
        if let Some(index) = presence.iter().position(|&it| it == Presence::Fails) {
            return Err(outside("the current version of", &ids[index]));
        }
        self.require_patched_within(access_filter).await?;
        Ok(Some(Checked { at, attributes: Some(access_filter.attributes()) }))
    }

    /// The refusal is that of a purge during the choice, after which a retry chooses again.
    async fn require_chosen_unpurged(&self, collection: &Collection) -> Result<()> {
        let Some(Choice { after, .. }) = self.demands.choice else { return Ok(()) };
        let purged = self.node.replication.history.purged_after(collection, after).await?;
        if purged.is_empty() || !self.ids.iter().any(|id| purged.contains(id)) {
            return Ok(());
        }
        Err(Error::new(ErrorCode::ShardUnavailable, "a document that the filter chose has been purged since"))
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

/// The patches that change an attribute which the filter tests, unless they may hide their documents. Fails if an
/// upsert is outside the filter.
async fn moving_patches(
    node: &Node,
    write: &Write,
    access_filter: &ValidatedAccessFilter<'_>,
    may_hide: bool,
) -> Result<BTreeMap<DocId, Patch>> {
    let (tested, pace) = (access_filter.attributes(), &mut pacer(node));
    let mut moving = BTreeMap::new();
    for change in &write.changes {
        match change {
            Change::Upsert(new) if !access_filter.allows(new, pace).await? => {
                return Err(outside("the new version of", &new.id));
            }
            Change::Patch(patch) if !may_hide && names_any(patch, &tested) => {
                _ = moving.insert(patch.id.clone(), patch.clone())
            }
            _ => {}
        }
    }
    if moving.values().map(|patch| patch.edit.bytes() as u64).sum::<u64>() > MAX_TRIED_BYTES {
        let why = "the patch is too large to be checked against this key's filter for so many documents";
        return Err(Error::new(ErrorCode::TooLarge, format!("{why}. Patch them in parts")));
    }
    Ok(moving)
}

/// Returns the collection, provided that each of `presumed` is still its id.
pub(crate) fn require_same<'a>(
    cluster_state: &'a ClusterState,
    name: &str,
    mut presumed: impl Iterator<Item = CollectionId>,
) -> Result<&'a Collection> {
    let collection = cluster_state.collection(name)?;
    if presumed.any(|id| id != collection.id) {
        let message = format!("{name} was dropped and made again during the write");
        return Err(Error::new(ErrorCode::ShardUnavailable, message));
    }
    Ok(collection)
}

/// A larger write has no hashes of its ids, so any other write would overtake its check.
pub(crate) fn require_few_ids(field: &str, count: usize) -> Result<()> {
    if count > IdHashes::MAX_IDS {
        let message = format!("{field}: this is for at most {} documents at once", IdHashes::MAX_IDS);
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

/// Whether a key may be told of a purged version. Only its id and its scope are left, so it is hidden from a
/// filter that tests anything else.
pub(crate) async fn shows_purged(
    access_filter: Option<&ValidatedAccessFilter<'_>>,
    schema: &Schema,
    id: &DocId,
    scope: ErasedScope,
    pace: &mut Pacer,
) -> Result<bool> {
    let Some(access_filter) = access_filter else { return Ok(true) };
    let mut remains = Document { id: id.clone(), ..Document::default() };
    let mut unknown = access_filter.attributes();
    unknown.remove(Filter::ID);
    if let (ErasedScope::Known(value), Some(name)) = (scope, &schema.cluster_by) {
        unknown.remove(name);
        remains.attributes.extend(value.map(|value| (name.clone(), value)));
    }
    Ok(unknown.is_empty() && access_filter.allows(&remains, pace).await?)
}

pub(crate) fn pacer(node: &Node) -> Pacer {
    Pacer::within(&node.env.memory.room_for_searches())
}

fn names_any(patch: &Patch, attributes: &BTreeSet<String>) -> bool {
    patch.edit.operations().any(|(name, _)| attributes.contains(name))
}

pub(crate) fn outside(which: &str, id: &DocId) -> Error {
    let id: String = id.as_str().chars().take(DocId::MAX_BYTES).collect();
    Error::new(ErrorCode::Forbidden, format!("{which} {id:?} is outside this key's filter"))
}

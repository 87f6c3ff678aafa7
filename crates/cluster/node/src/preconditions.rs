//! What is looked up between storing a write and committing it: that the documents which it patches
//! exist, and that a key with a filter stays within it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::{
    Change, DocId, Error, ErrorCode, Patch, Presence, Result, ValidatedAccessFilter, Write,
};
use tideline_replication::Checked;
use tideline_state::ClusterState;

use crate::Node;

/// No more ids than this are looked up in the node's own replicas, on the thread of the request.
const MAX_LOCAL_LOOK_UPS: usize = 16;

pub(crate) struct Preconditions<'a> {
    node: &'a Node,
    collection: &'a str,
    /// The documents to look up. The first `required` of them must exist.
    ids: Vec<DocId>,
    required: usize,
    access_filter: Option<ValidatedAccessFilter<'a>>,
    /// The patches that name an attribute which the wall tests, and so may move a document across it.
    moving: BTreeMap<DocId, Patch>,
}

impl<'a> Preconditions<'a> {
    /// Fails at once if an upsert is outside the wall. `required` is either all the write's patches, or none.
    pub fn new(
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
        };
        let Some(access_filter) = &this.access_filter else { return Ok(this) };
        let tested = access_filter.attributes();
        for change in &write.changes {
            match change {
                Change::Upsert(new) if !access_filter.allows(new) => {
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
        Ok(this)
    }

    /// Without a wall, nothing has to stay as it was found: a patch of a document that is deleted next does nothing.
    pub async fn check(&self, cluster_state: Arc<ClusterState>) -> Result<Option<Checked>> {
        if self.access_filter.is_none() && self.are_all_here(&cluster_state)? {
            return Ok(None);
        }
        let filter = self.access_filter.as_ref().map(ValidatedAccessFilter::filter);
        let (at, presence) =
            self.node.searcher.presence(&cluster_state, self.collection, &self.ids, filter).await?;
        // A document beyond the wall is absent, in the same words as one that is.
        if let Some(index) = presence[..self.required].iter().position(|&it| it != Presence::Passes) {
            let message = format!("{} has no document {:?}", self.collection, self.ids[index].as_str());
            return Err(Error::new(ErrorCode::NotFound, message).within(format_args!("patch[{index}]")));
        }
        let Some(access_filter) = &self.access_filter else { return Ok(None) };
        if let Some(index) = presence.iter().position(|&it| it == Presence::Fails) {
            return Err(outside("the current version of", &self.ids[index]));
        }
        self.require_patched_within(access_filter).await?;
        Ok(Some(Checked { at, attributes: access_filter.attributes() }))
    }

    /// Saves a small patch its round to the shards, where this node has replicas of them.
    fn are_all_here(&self, cluster_state: &ClusterState) -> Result<bool> {
        let collection = cluster_state.collection(self.collection)?;
        let is_here = |id| self.node.replication.surely_has(collection, id);
        Ok(self.ids.len() <= MAX_LOCAL_LOOK_UPS && self.ids.iter().all(is_here))
    }

    /// This reads a fresh snapshot. If that differs from the checked one in what matters, the commit is refused.
    async fn require_patched_within(&self, access_filter: &ValidatedAccessFilter<'_>) -> Result<()> {
        if self.moving.is_empty() {
            return Ok(());
        }
        let ids: Vec<DocId> = self.moving.keys().cloned().collect();
        for mut document in self.node.searcher.attributes(self.collection, &ids).await?.1 {
            self.moving[&document.id].edit.apply(&mut document.attributes);
            if !access_filter.allows(&document) {
                return Err(outside("the patched version of", &document.id));
            }
        }
        Ok(())
    }
}

fn names_any(patch: &Patch, attributes: &BTreeSet<String>) -> bool {
    patch.edit.operations().any(|(name, _)| attributes.contains(name))
}

fn outside(which: &str, id: &DocId) -> Error {
    let id: String = id.as_str().chars().take(DocId::MAX_BYTES).collect();
    Error::new(ErrorCode::Forbidden, format!("{which} {id:?} is outside this key's filter"))
}

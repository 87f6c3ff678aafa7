//! Refuses a patch that adds a keyword for which its list has no room. The history would record it, and add nothing.
//!
//! Patches are committed without reading their documents, and those that race all take effect. So only a bound on each list's
//! length is looked up, and only a patch that comes near the limit is tried on its document. The log sends a patch back if
//! other writes may have taken the room that it found.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{DocId, Edit, Error, Operation, Patch, Result, Value, Version, Write};
use tideline_state::{ClusterState, Collection, ListRoom};

use super::MAX_LOCAL_LOOK_UPS;
use crate::Node;

/// A rough bound on a list's length will do up to this, since that leaves much room for rivals.
const ROOMY_LENGTH: usize = Value::MAX_KEYWORDS / 2;

/// Those of a write's patches that add keywords.
pub(super) struct Additions {
    patches: Vec<Patch>,
    /// The lists that they add to.
    names: BTreeSet<String>,
}

fn additions_of(edit: &Edit) -> impl Iterator<Item = (&str, &[String])> {
    edit.operations().filter_map(|(name, operation)| match &**operation {
        Operation::Amend { add, .. } if !add.is_empty() => Some((name, &add[..])),
        _ => None,
    })
}

impl Additions {
    pub fn of(write: &Write) -> Self {
        let patches = write.patches().filter(|it| additions_of(&it.edit).next().is_some());
        let patches = Vec::from_iter(patches.cloned());
        let edits = patches.chunk_by(|a, b| std::sync::Arc::ptr_eq(&a.edit, &b.edit)).map(|it| &it[0].edit);
        let names = edits.flat_map(|edit| additions_of(edit)).map(|it| it.0.to_owned()).collect();
        Self { patches, names }
    }

    /// Returns the room that the patches leave, if they add anything.
    pub async fn check(
        &self,
        node: &Node,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<Option<ListRoom>> {
        // A node of an earlier release can't be asked.
        if self.patches.is_empty() || cluster_state.version() < Version::V8 {
            return Ok(None);
        }
        let (mut doubtful, mut spare) = (BTreeMap::new(), Value::MAX_KEYWORDS);
        for (patch, length) in self.patches.iter().zip(self.lengths(node, cluster_state, collection).await?) {
            let longest = length + additions_of(&patch.edit).map(|it| it.1.len()).max().unwrap_or(0);
            spare = spare.min(Value::MAX_KEYWORDS.saturating_sub(longest));
            if longest > Value::MAX_KEYWORDS {
                doubtful.insert(&patch.id, &patch.edit);
            }
        }
        for ids in Vec::from_iter(doubtful.keys().copied().cloned()).chunks(MAX_LOCAL_LOOK_UPS) {
            for document in node.searcher.attributes(&collection.name, ids).await?.1 {
                let edit = doubtful[&document.id].clone();
                node.env.compute(0, move || require_room(&document.id, document.attributes, &edit)).await?;
            }
        }
        Ok(Some(collection.list_room(self.names.clone(), spare)))
    }

    /// For each patch, a length that none of those lists of its document exceeds.
    async fn lengths(
        &self,
        node: &Node,
        cluster_state: &ClusterState,
        collection: &Collection,
    ) -> Result<Vec<usize>> {
        let here = |patch: &Patch| {
            let view =
                node.replication.replicas.view_of(cluster_state, collection, &patch.id, &self.names)?;
            view.longest_list(&patch.id, &self.names, usize::MAX).ok().filter(|&it| it <= ROOMY_LENGTH)
        };
        if self.patches.len() <= MAX_LOCAL_LOOK_UPS
            && let Some(lengths) = self.patches.iter().map(here).collect()
        {
            return Ok(lengths);
        }
        let ids = Vec::from_iter(self.patches.iter().map(|it| it.id.clone()));
        node.searcher
            .longest_lists(cluster_state, &collection.name, &ids, self.names.clone(), ROOMY_LENGTH)
            .await
    }
}

fn require_room(id: &DocId, mut attributes: BTreeMap<String, Value>, edit: &Edit) -> Result<()> {
    edit.apply(&mut attributes);
    for (name, added) in additions_of(edit) {
        let Some(Value::Keywords(list)) = attributes.get(name) else { continue };
        let mut missing = BTreeSet::from_iter(added);
        list.iter().for_each(|it| _ = missing.remove(it));
        if !missing.is_empty() {
            let (id, most) = (id.as_str(), Value::MAX_KEYWORDS);
            return Err(Error::invalid(format!(
                "{name:?} of {id:?} would have over {most} keywords, so nothing was written"
            )));
        }
    }
    Ok(())
}

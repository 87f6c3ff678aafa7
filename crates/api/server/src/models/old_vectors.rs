//! Refuses to use a collection's new model while vectors of the one before are live. See journal/a-changed-model.md.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tideline_model::{CollectionId, Error, ErrorCode, Filter, Ranking, Result, Search, Snapshot, Written};
use tideline_node::Node;
use tideline_search::Options;
use tideline_state::Collection;

/// For each collection, the last change of its model after which this node has found no older vector.
#[derive(Default)]
pub struct OldVectors(Mutex<BTreeMap<CollectionId, Snapshot>>);

impl OldVectors {
    /// `refused` names what can't be done until all have been replaced.
    pub async fn require_none(&self, node: &Node, collection: &Collection, refused: &str) -> Result<()> {
        let ended = || self.0.lock().expect("a panic ends the process");
        let cluster_state = node.log.cluster_state();
        let change = cluster_state.collection_by_id(collection.id)?.known_model().and_then(|it| it.change());
        let Some((change, dimensions)) = change.zip(collection.schema.dimensions) else { return Ok(()) };
        if ended().get(&collection.id) == Some(&change) {
            return Ok(());
        }
        // A search by any vector finds just the documents that have one.
        let any = Ranking::Vector(vec![1.0; dimensions as usize]);
        let older = Filter::Written(Written::Between { min: 0, max: change.0 as i64 });
        let (name, search) = (&collection.name, Search { filter: Some(older), ..Search::top(1, any) });
        if Box::pin(node.searcher.search(name, search, Options::default())).await?.hits.is_empty() {
            ended().insert(collection.id, change);
            return Ok(());
        }
        let message = format!(
            "{name} has taken a new model, but still has vectors of the one before, so {refused} must wait. Embed those \
             documents anew with `reembed`, or write them with other vectors: their `_written` is below {change}"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

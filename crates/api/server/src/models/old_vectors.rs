//! Refuses to use a collection's new model beside vectors of the one before. See journal/a-changed-model.md.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tideline_model::{CollectionId, Error, ErrorCode, Filter, Ranking, Result, Search, Snapshot, Written};
use tideline_node::Node;
use tideline_search::Options;
use tideline_state::Collection;

/// A refusal names no more documents.
const MOST_NAMED: u32 = 5;

/// For each collection, the last change of its model, and a snapshot from which on this node knows of no older vector.
#[derive(Default)]
pub struct OldVectors(Mutex<BTreeMap<CollectionId, (Snapshot, Snapshot)>>);

/// One use of a model.
#[derive(Clone, Copy)]
pub struct Occasion {
    /// Whether the caller may learn any document's id.
    pub sees_all: bool,
    /// It is `None` for the newest.
    pub snapshot: Option<Snapshot>,
}

impl OldVectors {
    /// `refused` names what can't be done until all have been replaced.
    pub async fn require_none(
        &self,
        node: &Node,
        collection: &Collection,
        Occasion { sees_all, snapshot }: Occasion,
        refused: &str,
    ) -> Result<()> {
        let ended = || self.0.lock().expect("a panic ends the process");
        let cluster_state = node.log.cluster_state();
        let change = cluster_state.collection_by_id(collection.id)?.known_model().and_then(|it| it.change());
        let Some((change, dimensions)) = change.zip(collection.schema.dimensions) else { return Ok(()) };
        let since = ended().get(&collection.id).filter(|it| it.0 == change).map(|it| it.1);
        if since.is_some_and(|since| snapshot.is_none_or(|it| it >= since)) {
            return Ok(());
        }
        // A search by any vector finds just the documents that have one.
        let any = Ranking::Vector(vec![1.0; dimensions as usize]);
        let older = Filter::Written(Written::Between { min: 0, max: change.0 as i64 });
        let search = Search { filter: Some(older), snapshot, ..Search::top(MOST_NAMED, any) };
        let name = &collection.name;
        let found = Box::pin(node.searcher.search(name, search, Options::default())).await?;
        if found.hits.is_empty() {
            ended().extend(snapshot.is_none().then_some((collection.id, (change, found.snapshot))));
            return Ok(());
        }
        let mut message = match snapshot {
            Some(snapshot) => format!(
                "{name} has taken a new model, but snapshot {snapshot} has vectors of the one before, so {refused} would \
                 compare two models. Search a later snapshot, or this one with the vector from an old receipt"
            ),
            None => format!(
                "{name} has taken a new model, but still has vectors of the one before, so {refused} must wait. Embed those \
                 documents anew with `reembed`, or give any without a text another vector: their `_written` is below {change}"
            ),
        };
        if snapshot.is_none() && sees_all {
            let ids = Vec::from_iter(found.hits.iter().map(|it| it.key.id.as_str()));
            message += &format!(", as is that of {ids:?}");
        }
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

//! A scope is purged while a rival moves one of its documents out, puts it under a hold, or purges it too.
//!
//! The purge must take the scope's deleted documents along, and nothing that has left the scope or is held.

use std::collections::BTreeSet;

use tideline_model::{
    AttributeKind, Change, Document, ErrorCode, Result, Schema, Scope, Shared, Snapshot, Value, Write,
};
use tideline_node::{PurgedScope, WriteTarget};
use tideline_state::CollectionSpec;

use super::{Finding, Side, require};

pub const NOTE: &str = "destroyed-";
const SCOPE: &str = "matter";
const HOLD: &str = "case";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rival {
    Move,
    Hold,
    Purge,
}

fn doomed_scope() -> Scope {
    Scope { attribute: String::new(), value: Value::Keyword("doomed".into()) }
}

/// A keyword that parts and segments store uncompressed.
fn note(side: &Side) -> String {
    format!("{NOTE}{}", side.name())
}

fn upsert(id: &str, scope: &str, note: &str) -> Change {
    let attributes =
        [(SCOPE, scope), ("note", note)].map(|(name, it)| (name.into(), Value::Keyword(it.into())));
    Change::Upsert(Document { id: id.into(), attributes: attributes.into(), ..Document::default() })
}

async fn write(side: &Side, changes: Vec<Change>) -> Result<Snapshot> {
    side.node.write(WriteTarget::new(side.name()), Write::new(changes)).await
}

async fn purge_scope(side: &Side) -> Result<PurgedScope> {
    side.node.purge_scope(None, side.name(), doomed_scope(), Some(Shared::Keep)).await
}

async fn live_ids(side: &Side) -> Result<BTreeSet<&'static str>> {
    let mut live = BTreeSet::new();
    for id in ["live", "deleted", "moving", "other"] {
        match side.node.searcher.document(side.name(), id.into(), None).await {
            Err(error) if error.code == ErrorCode::SnapshotPurged => {}
            found => live.extend(found?.1.map(|_| id)),
        }
    }
    Ok(live)
}

async fn load(side: &Side) -> Result<()> {
    let attributes = [SCOPE, "note"].map(|name| (name.into(), AttributeKind::Keyword)).into();
    let schema = Schema { attributes, cluster_by: Some(SCOPE.into()), ..Schema::default() };
    side.node.create_collection(CollectionSpec { schema, ..side.episode.spec.clone() }).await?;
    let doomed = ["live", "deleted"].map(|id| upsert(id, "doomed", &note(side)));
    write(side, [doomed, [upsert("moving", "doomed", "-"), upsert("other", "kept", "-")]].concat()).await?;
    write(side, vec![Change::Delete("deleted".into())]).await.map(drop)
}

pub async fn interfere(side: &Side, rival: Rival) -> Result<Snapshot> {
    match rival {
        Rival::Move => write(side, vec![upsert("moving", "kept", "-")]).await,
        Rival::Purge => Ok(purge_scope(side).await?.snapshot),
        Rival::Hold => {
            side.node.place_hold_on(side.name(), Some(doomed_scope()), HOLD.into()).await?;
            Ok(side.node.any_collection(side.name()).await?.holds[HOLD])
        }
    }
}

pub async fn purge(side: &Side, rival: Rival) -> Result<Finding> {
    load(side).await?;
    side.begin_race().await;
    let purged = match purge_scope(side).await {
        Err(error) if error.code == ErrorCode::Conflict => None,
        purged => Some(purged?.snapshot),
    };
    if purged.is_some() {
        side.episode.purged_notes.lock().insert(note(side).into_bytes());
    }
    let interfered = side.await_rival().await;
    let expected: &[_] = match (rival, purged) {
        (Rival::Hold, Some(purged)) if purged > interfered => return Ok(Err("it was purged under a hold")),
        (Rival::Purge, None) => return Ok(Err("one purge was refused because of another")),
        (_, None) => &["live", "moving", "other"],
        (Rival::Move, Some(_)) => &["moving", "other"],
        (_, Some(_)) => &["other"],
    };
    Ok(require(live_ids(side).await?.iter().eq(expected), "the purge has taken too much or too little"))
}

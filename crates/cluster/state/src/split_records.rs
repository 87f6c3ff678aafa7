//! What the log and the cluster state record about splits. The module `split` explains them, and has their rules.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{CollectionId, NodeId, ShardId, Snapshot};

use crate::{ChainLink, ShardRef, ShardState};

/// The commands of a split. They need cluster version 5.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SplitStep {
    Begin {
        collection: CollectionId,
        /// The position that the sender had read, so that a late duplicate can't undo a cancellation.
        seen: Snapshot,
        /// The nodes for each child.
        placements: Vec<Vec<NodeId>>,
    },
    /// Like `Begin`, for a split that nobody has asked for. It is `Outdated` unless the collection splits by itself, and
    /// has no split under way. This needs version 8.
    Grow { collection: CollectionId, seen: Snapshot, placements: Vec<Vec<NodeId>> },
    /// Removes the children of a split that `Grow` began, and that nobody has asked for since. The collection still
    /// splits by itself. This needs version 8.
    GiveUp { collection: CollectionId, seen: Snapshot },
    Chain {
        parent: ShardRef,
        /// The parent's hash chain when the split began, as computed from the same rows as the children's.
        cut: ChainLink,
        children: Vec<ChildHistory>,
    },
    /// Removes the children, unless the collection has been switched to them. It then no longer splits by itself.
    Cancel { collection: CollectionId, seen: Snapshot },
    /// Removes the parents, unless a later split has been switched since the position `seen`.
    Retire { collection: CollectionId, seen: Snapshot },
    /// Says whether the collection splits by itself, and may ask the planner to scatter its replicas. Like `Cancel`, it
    /// voids the beginnings that are on their way. This needs version 7.
    Arrange { collection: CollectionId, seen: Snapshot, is_automatic: bool, scatters: bool },
}

/// What a child's state would have said when the split began, if the collection had always had that shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChildHistory {
    pub shard: ShardId,
    pub head: ChainLink,
    pub last_purge: Snapshot,
}

/// What splits have added to a collection's state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Splits {
    /// The shards that don't serve: children before their switch, and parents after it.
    pub(crate) others: BTreeMap<ShardId, Arc<ShardState>>,
    /// The position at which a split last began, was cancelled or was switched, or the collection was arranged.
    pub changed_at: Snapshot,
    pub(crate) switched_at: Snapshot,
    /// Whether the last split began by itself, and nobody has asked for it since.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_unasked: bool,
    /// Every number of shards that a split has set out for.
    pub(crate) counts: BTreeSet<u32>,
    /// The nodes that have yet to report that they deleted a cancelled child or a retired parent, each with the
    /// position that took it away.
    pub(crate) former_holders: Arc<BTreeMap<(NodeId, ShardId), Snapshot>>,
}

impl Splits {
    pub(crate) fn are_none(&self) -> bool {
        self.changed_at == Snapshot(0)
    }
}

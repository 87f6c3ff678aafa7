use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{AttributeKind, Metric, Schema, Snapshot};
use utoipa::ToSchema;

use crate::json::{UniqueMap, object};

/// What a collection is made with. Attributes and replicas can be added later, and nothing else can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct CollectionSettings {
    /// Left out for a collection without vectors.
    #[schema(minimum = 1, maximum = 8192)]
    pub dimensions: Option<u32>,
    #[schema(value_type = String, pattern = "^(dot|cosine)$")]
    pub metric: Metric,
    #[schema(minimum = 1)]
    pub shards: Option<u32>,
    #[schema(minimum = 1)]
    pub replicas: Option<u32>,
    /// Each attribute's kind: `keyword`, `keywords`, `integer`, `date`, `boolean` or `text`.
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: UniqueMap<AttributeKind>,
    /// The attribute that most searches filter on. It changes speed only.
    pub cluster_by: Option<String>,
    /// An embedding model that the nodes are configured for. With it, `dimensions` may be left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
}
object!(CollectionSettings);

/// Documents and snapshots from before have no value for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct AddAttributes {
    /// Each one's kind. One that the collection has must be given the kind that it has.
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: UniqueMap<AttributeKind>,
}
object!(AddAttributes);

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct RaiseReplicas {
    /// How many each shard should have: at least as many as now, and at most one for each node.
    #[schema(minimum = 1)]
    pub replicas: u32,
}
object!(RaiseReplicas);

impl CollectionSettings {
    pub fn new(schema: Schema, shards: Option<u32>, replicas: Option<u32>) -> Self {
        let Schema { dimensions, metric, attributes, cluster_by, model } = schema;
        Self { dimensions, metric, shards, replicas, attributes: UniqueMap(attributes), cluster_by, model }
    }

    pub fn into_schema(self) -> Schema {
        let Self { dimensions, metric, attributes, cluster_by, model, .. } = self;
        Schema { dimensions, metric, attributes: attributes.0, cluster_by, model }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CollectionBody {
    pub name: String,
    pub dimensions: Option<u32>,
    #[schema(value_type = String)]
    pub metric: Metric,
    pub shards: u32,
    pub replicas: u32,
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: BTreeMap<String, AttributeKind>,
    pub cluster_by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// The number of its last write, or of its creation.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// While there is a legal hold, it can be neither purged nor dropped.
    pub holds: Vec<String>,
    /// No purge has a greater number; 0 if there has been none.
    #[schema(value_type = u64)]
    pub last_purge: Snapshot,
    /// The nodes that have yet to confirm that they have erased all purged content.
    pub erasing: Vec<String>,
    /// It is only partly restored, and can be neither searched nor written.
    pub restoring: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CollectionList {
    pub collections: Vec<CollectionBody>,
}

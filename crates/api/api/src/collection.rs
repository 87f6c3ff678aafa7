//! The JSON with which collections are created, changed and described.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{AttributeKind, Metric, Schema, Snapshot, TokenRule};
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::{UniqueMap, object};

/// The settings of a new collection. Attributes, replicas and shards can be added later, but nothing
/// else can change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct CollectionSettings {
    /// The length of the vectors. Leave it out for a collection without vectors.
    #[schema(minimum = 1, maximum = 8192)]
    pub dimensions: Option<u32>,
    /// How vectors are compared: `cosine`, which is the default, or `dot`.
    #[schema(value_type = String, pattern = "^(dot|cosine)$")]
    pub metric: Metric,
    /// The number of shards. Left out, the collection starts small and splits by itself as it grows.
    #[schema(minimum = 1)]
    pub shards: Option<u32>,
    /// The number of replicas of each shard. Defaults to 3, or to the number of nodes if that is
    /// less.
    #[schema(minimum = 1)]
    pub replicas: Option<u32>,
    /// The type of each attribute: `keyword`, `keywords`, `integer`, `date`, `boolean` or `text`.
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: UniqueMap<AttributeKind>,
    /// The attribute that most searches filter on. Documents are stored in its order, which speeds
    /// those searches up, and a search can name one of its values as its `scope`.
    pub cluster_by: Option<String>,
    /// The name of an embedding model that the nodes are configured for. With one, `dimensions` may
    /// be left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// How texts are turned into tokens. Rule 3 folds accents and the variants of letters, rule 2 only accents, and
    /// rule 1 neither. Left out, it is 3 for a new collection once every node supports that, and fits an existing
    /// collection of any rule. A seal leaves it out for rule 1.
    #[schema(value_type = Option<u32>, minimum = 1, maximum = 3)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_rule: Option<TokenRule>,
}
object!(CollectionSettings);

/// Attributes to add to a collection. Existing documents and snapshots have no value for them.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct AddAttributes {
    /// The type of each attribute. One that the collection already has must be given the same type.
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: UniqueMap<AttributeKind>,
}
object!(AddAttributes);

/// A request to keep more replicas of each shard of a collection.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct RaiseReplicas {
    /// How many replicas each shard should have. It must be at least the current number, and at
    /// most the number of nodes.
    #[schema(minimum = 1)]
    pub replicas: u32,
}
object!(RaiseReplicas);

impl CollectionSettings {
    /// The settings as a seal has them. They don't name the first token rule, so in a request they
    /// leave the choice to the cluster.
    pub fn new(schema: Schema, shards: Option<u32>, replicas: Option<u32>) -> Self {
        let Schema { dimensions, metric, attributes, cluster_by, model, token_rule } = schema;
        let token_rule = token_rule.unless_first();
        Self {
            dimensions,
            metric,
            shards,
            replicas,
            attributes: UniqueMap(attributes),
            cluster_by,
            model,
            token_rule,
        }
    }

    pub fn into_schema(self) -> Schema {
        let Self { dimensions, metric, attributes, cluster_by, model, token_rule, .. } = self;
        Schema {
            dimensions,
            metric,
            attributes: attributes.0,
            cluster_by,
            model,
            token_rule: token_rule.unwrap_or_default(),
        }
    }
}

/// A collection's settings and its current state.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CollectionBody {
    pub name: String,
    /// A random id of 32 hex digits. A collection that is made again under the same name, or restored, has
    /// another. It is absent until a cluster that is being upgraded has reached version 5.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub uid: Option<String>,
    pub dimensions: Option<u32>,
    #[schema(value_type = String)]
    pub metric: Metric,
    pub shards: u32,
    /// Whether it splits by itself as it grows.
    #[serde(default)]
    pub automatic: bool,
    pub replicas: u32,
    #[schema(value_type = BTreeMap<String, String>)]
    pub attributes: BTreeMap<String, AttributeKind>,
    pub cluster_by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub model: Option<String>,
    /// How texts are turned into tokens. See `CollectionSettings`.
    #[schema(value_type = u32)]
    #[serde(default)]
    pub token_rule: TokenRule,
    /// The number of the collection's last write, or of its creation if it has had none.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// The labels of its legal holds. While it has any it can't be dropped, and what they cover can't be purged.
    pub holds: Vec<String>,
    /// The scope of each of those holds that covers only one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub hold_scopes: BTreeMap<String, Attribute>,
    /// A number that no purge is above, or 0 if there has been no purge.
    #[schema(value_type = u64)]
    pub last_purge: Snapshot,
    /// The nodes that have not yet confirmed that they erased all purged content, or all content if it is `closed`.
    pub erasing: Vec<String>,
    #[serde(default)]
    pub state: crate::CollectionState,
    /// Where its documents are, while it is `closed` or `opening`. Only its admins are shown this, and `follows`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
    /// When its holds last changed, if that archive may lack the change. The next backup brings it there.
    #[schema(value_type = Option<u64>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unarchived_holds_at: Option<Snapshot>,
    /// The archive that it follows, until it is promoted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows: Option<String>,
    /// Whether a restore is still in progress. Until it ends, the collection can be neither
    /// searched nor written.
    pub restoring: bool,
    /// Whether the collection is being split. `shards` is the old number until that has ended.
    #[serde(default)]
    pub splitting: bool,
    /// How far that has got.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<crate::SplitProgress>,
}

/// The collections that the caller's key can see.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CollectionList {
    pub collections: Vec<CollectionBody>,
}

impl CollectionBody {
    /// A request with a `uid` in this header is refused once that collection has been dropped, whatever has its name now.
    pub const UID_HEADER: &str = "tideline-uid";
}

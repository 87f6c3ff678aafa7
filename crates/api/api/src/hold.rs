//! The JSON of a legal hold.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::object;

/// What a legal hold covers.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct HoldSettings {
    /// A value of `cluster_by`. The hold then covers every document that has a version with that value. By default
    /// it covers the whole collection.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
}
object!(HoldSettings);

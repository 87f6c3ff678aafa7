use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_model::{Error, Grant, Result, Role, Syntax, Wall};
use utoipa::ToSchema;

use crate::FilterBody;
use crate::json::object;

/// What a key may do. None of it can change later.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct KeySettings {
    #[schema(value_type = String, pattern = "^(read|write|admin)$")]
    pub role: Role,
    /// Left out for all collections, those of the future too.
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(default)]
    pub collections: Option<BTreeSet<String>>,
    /// The key sees and changes only documents that pass this. It may test attributes only.
    #[serde(default)]
    pub filter: Option<FilterBody>,
}
object!(KeySettings);

impl KeySettings {
    pub fn into_grant(self) -> Result<Grant> {
        let Self { role, collections, filter } = self;
        if role == Role::Admin && filter.is_some() {
            return Err(Error::invalid("filter: an admin key can drop a collection, so no filter binds it"));
        }
        let wall =
            filter.map(|filter| Wall::new(filter.into_filter("filter", Syntax::Tideline)?)).transpose()?;
        Ok(Grant { role, collections, wall })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyBody {
    /// Null on a node that needs no key.
    pub name: Option<String>,
    #[schema(value_type = String)]
    pub role: Role,
    pub collections: Option<BTreeSet<String>>,
    pub filter: Option<FilterBody>,
}

impl KeyBody {
    pub fn new(name: Option<&str>, grant: &Grant) -> Self {
        let (name, filter) = (name.map(str::to_owned), grant.wall.as_ref().map(|wall| wall.filter().into()));
        Self { name, role: grant.role, collections: grant.collections.clone(), filter }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    pub keys: Vec<KeyBody>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewKey {
    pub name: String,
    /// To be sent as `Authorization: Bearer SECRET`. It is shown this once.
    #[schema(value_type = String)]
    pub secret: crate::Secret,
}

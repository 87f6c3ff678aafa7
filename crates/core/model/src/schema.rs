use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Filter, Result};

/// What a collection's documents look like. Attributes can be added later, and nothing else changes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// `None` for a collection without vectors.
    pub dimensions: Option<u32>,
    pub metric: Metric,
    pub attributes: BTreeMap<String, AttributeKind>,
    /// The attribute that segments are ordered by. Its values are the scopes that a search may name.
    pub cluster_by: Option<String>,
    /// The name of the embedding model that its vectors are from, if texts can be embedded for it.
    pub model: Option<String>,
}

impl Schema {
    pub const MAX_DIMENSIONS: u32 = 8192;

    /// This schema with more attributes. One that it has already must be given the same type.
    pub fn with_attributes(&self, more: &BTreeMap<String, AttributeKind>) -> Result<Self> {
        let mut schema = self.clone();
        for (name, &kind) in more {
            match schema.attributes.insert(name.clone(), kind) {
                Some(known) if known != kind => {
                    let message =
                        format!("attributes: {name:?} holds {}, and that can't change", known.plural());
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
                Some(_) => {}
                None => Self::check_new_name(name)?,
            }
        }
        schema.check().map(|()| schema)
    }

    /// Only collections that are older than filters on the id may have an attribute with its name.
    pub fn check_new_name(name: &str) -> Result<()> {
        match name == Filter::ID_SPELLING {
            true => Err(Error::invalid(format!("attributes: {name:?} names the document's id"))),
            false => Ok(()),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Dot,
    #[default]
    Cosine,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttributeKind {
    Keyword,
    Integer,
    Boolean,
    Keywords,
    Date,
    /// Searched by `match`. It is in no score and no statistic.
    Text,
}

//! A collection's schema: the dimensions and metric of its vectors, and the types of its
//! attributes.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Result, TokenRule};

/// What a collection's documents look like. Attributes can be added later, but nothing else can
/// change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Schema {
    /// The length of the vectors, or `None` for a collection without vectors.
    pub dimensions: Option<u32>,
    pub metric: Metric,
    pub attributes: BTreeMap<String, AttributeKind>,
    /// The attribute by which documents are ordered within a segment. Its values are the scopes
    /// that a search may name.
    pub cluster_by: Option<String>,
    /// The embedding model that the vectors come from. With one, nodes can embed texts for this
    /// collection.
    pub model: Option<String>,
    #[serde(default, skip_serializing_if = "TokenRule::is_first")]
    pub token_rule: TokenRule,
}

impl Schema {
    pub const MAX_DIMENSIONS: u32 = 8192;

    /// Returns this schema with more attributes. Naming an existing attribute with a different type
    /// is a conflict.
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

    /// The attribute whose values are the collection's scopes, and its type.
    pub fn scoped_by(&self) -> Option<(&str, AttributeKind)> {
        let name = self.cluster_by.as_deref()?;
        let kind = *self.attributes.get(name)?;
        matches!(kind, AttributeKind::Keyword | AttributeKind::Integer | AttributeKind::Boolean)
            .then_some((name, kind))
    }
}

/// How a collection measures the similarity of two vectors.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Metric {
    Dot,
    #[default]
    Cosine,
}

/// The type of an attribute's values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttributeKind {
    Keyword,
    Integer,
    Boolean,
    Keywords,
    Date,
    /// Text that `match` can search. Unlike the document's main text, it affects no score and no
    /// statistic.
    Text,
}

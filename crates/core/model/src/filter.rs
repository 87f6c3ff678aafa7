use std::ops::Bound;

use serde::{Deserialize, Serialize};

use crate::nesting::nested;
use crate::{Match, Related, Value};

/// Which documents a search may return. A filter never changes a score.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// The attribute, or a keyword of its list, is one of the values. `eq` is this with one value.
    In {
        attribute: String,
        values: Vec<Value>,
    },
    /// The integer attribute is present and `min <= value <= max`. Empty if `min > max`.
    Range {
        attribute: String,
        min: i64,
        max: i64,
    },
    /// True when empty.
    And(#[serde(deserialize_with = "nested")] Vec<Filter>),
    /// False when empty.
    Or(#[serde(deserialize_with = "nested")] Vec<Filter>),
    Not(#[serde(deserialize_with = "nested")] Box<Filter>),
    Match(Match),
    /// The keyword or date is present and lies between the bounds. Keywords are in byte order.
    Between {
        attribute: String,
        lower: Bound<Value>,
        upper: Bound<Value>,
    },
    /// The attribute has a value.
    Exists(String),
    /// The keyword, or one of the list, fits the pattern of a [`Like`](crate::Like).
    Like {
        attribute: String,
        pattern: String,
    },
    Related(Box<Related>),
}

impl Filter {
    /// What an admitted `In`, `Between` or `Like` calls the document's id. No attribute has this name.
    pub const ID: &str = "";
    /// What clients call it.
    pub const ID_SPELLING: &str = "_id";
}

//! Filters, which choose the documents that a search may return.

mod related;

use std::ops::Bound;

use serde::{Deserialize, Serialize};

pub use self::related::Related;
use crate::nesting::nested;
use crate::{Match, Value};

/// Which documents a search may return. A filter never changes a score.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// The attribute, or any keyword in its list, equals one of the values. The API's `eq` is this
    /// with a single value.
    In {
        attribute: String,
        values: Vec<Value>,
    },
    /// The integer attribute is present and `min <= value <= max`. Nothing passes if `min > max`.
    Range {
        attribute: String,
        min: i64,
        max: i64,
    },
    /// Every part passes. With no parts, every document passes.
    And(#[serde(deserialize_with = "nested")] Vec<Filter>),
    /// At least one part passes. With no parts, no document passes.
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
    /// The keyword, or any keyword in the list, fits a [`Like`](crate::Like) pattern.
    Like {
        attribute: String,
        pattern: String,
    },
    Related(Box<Related>),
}

impl Filter {
    /// The name by which a validated `In`, `Between` or `Like` refers to the document's id. No
    /// attribute can have this name.
    pub const ID: &str = "";
    /// The name by which clients refer to the document's id.
    pub const ID_SPELLING: &str = "_id";
}

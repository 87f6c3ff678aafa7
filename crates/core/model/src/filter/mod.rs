//! Filters, which choose the documents that a search may return.

mod related;
mod similar;
mod written;

use std::hash::{Hash, Hasher};
use std::io::{BufWriter, Write};
use std::mem::take;
use std::ops::Bound;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use self::related::Related;
pub use self::similar::Similar;
pub use self::written::Written;
use crate::nesting::nested;
use crate::{Digest, Like, Match, Value};

/// Which documents a search may return. A search's filter never changes a score.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Filter {
    /// The attribute, or any keyword in its list, equals one of the values. The API's `eq` is this
    /// with a single value.
    In {
        attribute: String,
        /// A search copies its filter for every round and shard, and the copies share this list.
        values: Arc<[Value]>,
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
    /// A `Like` whose pattern has characters that only look like wildcards, and which stand for
    /// themselves. In `Like` they are wildcards, as old receipts and keys expect.
    LikeAsWritten {
        attribute: String,
        pattern: String,
    },
    Similar(Arc<Similar>),
    Written(Written),
}

impl Filter {
    /// The name by which a validated `In`, `Between` or `Like` refers to the document's id. No
    /// attribute can have this name.
    pub const ID: &str = "";
    /// The name by which clients refer to the document's id.
    pub const ID_SPELLING: &str = "_id";

    /// The filter for a pattern in which only `*` and `?` are wildcards. It is a plain `Like` where
    /// that means the same, so that every version of the program can run it.
    pub fn like(attribute: String, pattern: String) -> Self {
        match Like::has_lookalikes(&pattern) {
            true => Self::LikeAsWritten { attribute, pattern },
            false => Self::Like { attribute, pattern },
        }
    }

    /// Gives every pattern the meaning that it has in a receipt from before `LikeAsWritten`.
    pub fn read_lookalikes_as_wildcards(&mut self) {
        match self {
            Self::And(parts) | Self::Or(parts) => {
                parts.iter_mut().for_each(Self::read_lookalikes_as_wildcards)
            }
            Self::Not(part) => part.read_lookalikes_as_wildcards(),
            Self::Related(related) => related.to.read_lookalikes_as_wildcards(),
            Self::LikeAsWritten { attribute, pattern } => {
                *self = Self::Like { attribute: take(attribute), pattern: take(pattern) }
            }
            _ => {}
        }
    }

    /// Whether it only looks values up in columns, which is quick.
    pub fn is_simple(&self) -> bool {
        match self {
            Self::In { .. } | Self::Range { .. } | Self::Between { .. } | Self::Exists(_) => true,
            Self::And(clauses) | Self::Or(clauses) => clauses.iter().all(Self::is_simple),
            Self::Not(clause) => clause.is_simple(),
            _ => false,
        }
    }

    /// The filter itself and all those inside it, at any depth.
    pub fn clauses(&self) -> impl Iterator<Item = &Filter> {
        let (mut first, mut rest) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            let clause = first.take().or_else(|| rest.pop())?;
            match clause {
                Self::And(parts) | Self::Or(parts) => rest.extend(parts),
                Self::Not(part) => rest.push(part),
                Self::Related(related) => rest.push(&related.to),
                _ => {}
            }
            Some(clause)
        })
    }

    /// The filter itself, or the parts of an `and`, with those of each `and` among them in its place.
    pub fn conjuncts(&self) -> impl Iterator<Item = &Filter> {
        let (mut first, mut rest) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            loop {
                match first.take().or_else(|| rest.pop())? {
                    Self::And(parts) => rest.extend(parts.iter().rev()),
                    part => return Some(part),
                }
            }
        })
    }

    /// Its `match` expressions in the order in which they are written, each with whether it is wanted or negated.
    pub fn matches(&self) -> Vec<(&Match, bool)> {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().flat_map(Self::matches).collect(),
            Self::Not(part) => part.matches().into_iter().map(|(it, is_wanted)| (it, !is_wanted)).collect(),
            Self::Related(related) => related.to.matches(),
            Self::Match(expression) => vec![(expression, true)],
            _ => Vec::new(),
        }
    }

    /// The same for equal filters, whether their `related` have values or only name them, and different for any others.
    /// It depends on the program and the machine, so it may not leave a node's memory.
    pub fn local_digest(&self) -> Digest {
        let mut hasher = Digesting(BufWriter::new(blake3::Hasher::new()));
        self.hash(&mut hasher);
        Digest(hasher.0.into_inner().expect("a hasher takes any bytes").finalize().into())
    }

    /// About how much memory the filter's clauses and their values take, without the words of a `match`.
    pub fn value_bytes(&self) -> usize {
        self.clauses().map(|clause| size_of::<Self>() + clause.own_bytes()).sum()
    }

    /// What a clause keeps on the heap, besides the clauses inside it.
    pub(crate) fn own_bytes(&self) -> usize {
        match self {
            Filter::In { attribute, values } => {
                attribute.len() + values.iter().map(|it| size_of::<Value>() + it.bytes()).sum::<usize>()
            }
            Filter::Related(it) => it.value_bytes(),
            Filter::Between { attribute, lower, upper } => {
                let bytes = |bound: &Bound<Value>| match bound {
                    Bound::Included(value) | Bound::Excluded(value) => value.bytes(),
                    Bound::Unbounded => 0,
                };
                attribute.len() + bytes(lower) + bytes(upper)
            }
            Filter::Like { attribute, pattern } | Filter::LikeAsWritten { attribute, pattern } => {
                attribute.len() + pattern.len()
            }
            Filter::Range { attribute, .. } | Filter::Exists(attribute) => attribute.len(),
            Filter::Similar(similar) => size_of_val(&similar.vector[..]),
            Filter::Written(Written::Among(numbers)) => size_of_val(&numbers[..]),
            Filter::And(_)
            | Filter::Or(_)
            | Filter::Not(_)
            | Filter::Written(Written::Between { .. })
            | Filter::Match(_) => 0,
        }
    }
}

/// Feeds what [`Hash`] writes to BLAKE3. Unequal values write different bytes, of which neither begins with the other.
struct Digesting(BufWriter<blake3::Hasher>);

impl Hasher for Digesting {
    fn write(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).expect("a hasher takes any bytes");
    }

    fn finish(&self) -> u64 {
        unreachable!("only the whole digest is used")
    }
}

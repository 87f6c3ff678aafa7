//! A hash table from each value of `cluster_by` to the range of ordinals that it occupies in a
//! segment.
//!
//! Most searches stay within one such value, and ask every segment where it is. The attribute's
//! column could answer that, but its binary search takes a dozen cache misses, one after another.
//! This table takes two.

use std::ops::Range;

use foldhash::HashMap;
use tideline_model::{Filter, Scope};

use super::column::Column;

/// A short string stored in place: its length, followed by its bytes. Longer names and keys are
/// looked up in the column instead.
type Inline = [u8; 40];

fn inline(bytes: &[u8]) -> Option<Inline> {
    let mut inline = [0; _];
    inline.get_mut(1..=bytes.len())?.copy_from_slice(bytes);
    inline[0] = bytes.len() as u8;
    Some(inline)
}

/// With more values than this, the table would take more memory than it is worth.
const MAX_VALUES: usize = 4096;

/// One value of an attribute that may be `cluster_by`, in the form in which the tables have it.
pub struct Cluster {
    attribute: Inline,
    key: Inline,
}

impl Cluster {
    pub(crate) fn new(attribute: &str, key: &[u8]) -> Option<Self> {
        Some(Self { attribute: inline(attribute.as_bytes())?, key: inline(key)? })
    }

    /// If the scope's value is short. The scope must be validated.
    pub fn of_scope(scope: &Scope) -> Option<Self> {
        Self::new(&scope.attribute, &scope.value.key())
    }

    /// If the filter asks for nothing but one short value.
    pub fn named_by(filter: &Filter) -> Option<Self> {
        let Filter::In { attribute, values } = filter else { return None };
        let [value] = &values[..] else { return None };
        Self::new(attribute, &value.key())
    }
}

/// For one segment, the range of ordinals that each value of the `cluster_by` attribute covers.
pub(crate) struct Clusters {
    attribute: Inline,
    /// The first and the last ordinal of each key that is short enough, unless there are too many keys.
    runs: Option<HashMap<Inline, (u32, u32)>>,
}

impl Clusters {
    /// Builds the table. Returns `None` if some value's documents are not consecutive.
    pub fn new(column: &Column, cluster_by: &str) -> Option<Self> {
        let attribute = inline(cluster_by.as_bytes())?;
        if column.places().len() > MAX_VALUES {
            return Some(Self { attribute, runs: None });
        }
        let mut runs = HashMap::default();
        for place in column.places() {
            let holders = column.holders(place..place + 1);
            let (&first, &last) = holders.first().zip(holders.last())?;
            if (last - first) as usize + 1 != holders.len() {
                return None;
            }
            runs.extend(inline(column.key(place)).map(|key| (key, (first, last))));
        }
        Some(Self { attribute, runs: Some(runs) })
    }

    pub fn is_by(&self, attribute: &str) -> bool {
        inline(attribute.as_bytes()) == Some(self.attribute)
    }

    /// The ordinals of the cluster's documents, or `None` if the table can't tell.
    pub fn run_of(&self, cluster: &Cluster) -> Option<Range<u32>> {
        let runs = self.runs.as_ref().filter(|_| cluster.attribute == self.attribute)?;
        Some(runs.get(&cluster.key).map_or(0..0, |&(first, last)| first..last + 1))
    }

    pub fn heap_bytes(&self) -> u64 {
        (self.runs.as_ref().map_or(0, HashMap::capacity) * size_of::<(Inline, (u32, u32))>()) as u64
    }
}

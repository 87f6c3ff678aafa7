//! Filters on `_written`, the number of the write that upserted a document's version.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Snapshot;

/// The numbers that pass. Validation makes this from an `In` or a `Range` that names [`Written::NAME`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Written {
    /// Both ends are included.
    Between { min: i64, max: i64 },
    /// They ascend.
    Among(Arc<[i64]>),
}

impl Written {
    /// The name by which clients refer to the number.
    pub const NAME: &str = "_written";

    #[inline]
    pub fn contains(&self, number: Snapshot) -> bool {
        self.count_within(number, number) == 1
    }

    /// How many of the numbers from `first` to `last` pass.
    #[inline]
    pub fn count_within(&self, first: Snapshot, last: Snapshot) -> u64 {
        let [first, last] = [first, last].map(|number| i128::from(number.0));
        let count = match self {
            &Self::Between { min, max } => last.min(max.into()) + 1 - first.max(min.into()),
            Self::Among(numbers) => {
                let below = |limit| numbers.partition_point(|&number| i128::from(number) < limit) as i128;
                below(last + 1) - below(first)
            }
        };
        count.max(0) as u64
    }
}

//! Refuses a range of `_written` that a number of a lost history bounds.
//!
//! Skips to random numbers have no order between histories, so writes that came after a lost one may have lower numbers.
//! Any other lost number is below all later writes, and so divides them rightly.

use tideline_model::{Error, ErrorCode, Filter, Result, Snapshot, Written};

use crate::{ClusterState, Collection};

impl ClusterState {
    /// Fails with `conflict` for such a bound. The filter may have been validated or not.
    pub fn require_own_bounds(&self, collection: &Collection, filter: Option<&Filter>) -> Result<()> {
        // A client names a bound, or with `gt` and `lt` the number beside it.
        let spellings = |min: i64, max: i64| [[min.saturating_sub(1), min], [max, max.saturating_add(1)]];
        let bounds = filter.into_iter().flat_map(Filter::clauses).filter_map(|clause| match clause {
            Filter::Range { attribute, min, max } if collection.schema.names_written(attribute) => {
                Some(spellings(*min, *max))
            }
            Filter::Written(Written::Between { min, max }) => Some(spellings(*min, *max)),
            _ => None,
        });
        let is_lost = |number: i64| {
            let number = Snapshot(number.max(0).unsigned_abs());
            let is_refused = || {
                self.snapshot_for(collection, Some(number))
                    .is_err_and(|it| it.code != ErrorCode::InvalidRequest)
            };
            Self::DRAWN_POSITIONS.contains(&number) && number > collection.created() && is_refused()
        };
        let Some([one, other]) = bounds.flatten().find(|both| both.iter().copied().all(is_lost)) else {
            return Ok(());
        };
        let message = format!(
            "filter: the bound of _written at {one} or {other} is of another history, and later writes may have lower \
             numbers. Give a snapshot from before the force or the restore"
        );
        Err(Error::new(ErrorCode::Conflict, message))
    }
}

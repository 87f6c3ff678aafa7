//! Reserves the memory for the copies of a key's filter that a request needs.
//!
//! The filter goes into each search, each `related` and each receipt, so the copies can be far larger than the body.

use tideline_api::{FilterBody, SearchRequest};
use tideline_model::{AccessFilter, Filter, Grant, Held, Result};
use tideline_runtime::Memory;

use crate::weighing::check_could_fit;

/// A copy's values are in the request, the search and the receipt, and its clauses also in each round's task.
const COPIES_OF_VALUES: usize = 4;
/// In a request, a clause that names an attribute is a map with room for eleven. There are two such requests for a moment.
const NAMING_CLAUSE_BYTES: usize = 1536;
const RANGE_CLAUSE_BYTES: usize = 4096;

/// The copies of a caller's filter in one request.
pub struct FilterCopies<'a> {
    grant: &'a Grant,
    copies: usize,
    /// How many receipts state the filter once more to say what was hidden.
    statements: usize,
}

/// Keep this until the request's answer has a share of its own.
#[derive(Default)]
pub struct ReservedCopies {
    /// About how much longer the copies make the receipts.
    pub json_bytes: usize,
    _held: Held,
}

impl<'a> FilterCopies<'a> {
    pub fn new(grant: &'a Grant) -> Self {
        Self { grant, copies: 0, statements: 0 }
    }

    /// Counts those that confine one filter of the request.
    pub fn and(mut self, asked: Option<&FilterBody>, skips_hidden: bool) -> Result<Self> {
        if let Some(access_filter) = &self.grant.access_filter {
            self.copies += FilterBody::copies_within(asked, access_filter)?;
        }
        self.statements += usize::from(skips_hidden);
        Ok(self)
    }

    /// Counts those that confine a search and its statistics.
    pub fn and_search(self, request: &SearchRequest) -> Result<Self> {
        let copies = self.and(request.filter.as_ref(), request.skip_hidden)?;
        if request.text.is_some() { copies.and(request.statistics_of.as_ref(), false) } else { Ok(copies) }
    }

    /// Call it before any copy is made.
    pub fn reserve(self, memory: &Memory) -> Result<ReservedCopies> {
        let Some(access_filter) = &self.grant.access_filter else { return Ok(ReservedCopies::default()) };
        let json_bytes = access_filter.filter().value_bytes();
        let bytes = self.copies * copy_bytes(access_filter) + self.statements * json_bytes;
        check_could_fit("this key's filter, in each search and each `related`,", bytes, memory)?;
        let _held = memory.room_for_one_search().hold(bytes)?;
        Ok(ReservedCopies { json_bytes: (self.copies + self.statements) * json_bytes, _held })
    }
}

/// The most memory that one copy of a filter takes on its way to JSON.
pub fn copy_bytes(access_filter: &AccessFilter) -> usize {
    let in_request = access_filter.filter().clauses().map(|clause| match clause {
        Filter::Range { .. } | Filter::Between { .. } => RANGE_CLAUSE_BYTES,
        Filter::And(_) | Filter::Or(_) | Filter::Not(_) | Filter::Exists(_) => 2 * size_of::<FilterBody>(),
        _ => NAMING_CLAUSE_BYTES,
    });
    in_request.sum::<usize>() + COPIES_OF_VALUES * access_filter.filter().value_bytes()
}

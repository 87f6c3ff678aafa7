//! Estimates the memory of a ranking's terms, for both ends of a search.

use tideline_protocol::Task;

/// A share of the statistics is kept for the scan, copied into its reply, and encoded.
const SHARE_COPIES: usize = 3;
/// A term is in the task, in the scan's copy of the query, and in a look-up.
const TERM_BYTES: usize = 192;

/// The memory for a task's terms, with so many shares of the statistics. Each of those has a count for every term.
pub(crate) fn bytes_for_terms(task: &Task, shares: usize) -> usize {
    let text = match task {
        Task::Scan(query) | Task::ScanWhole(query) | Task::Salvage(query) => query.ranking.text(),
        Task::Statistics(text) => Some(text),
        _ => None,
    };
    text.map_or(0, |text| text.terms.len()) * (TERM_BYTES + SHARE_COPIES * size_of::<u64>() * shares)
}

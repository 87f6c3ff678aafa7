//! The inverted index of one segment. It is a plain string of bytes, which the caller stores and
//! checksums.
//!
//! [`build`] and [`merge`] produce the bytes. [`Postings`] reads them in place, and gives the
//! statistics for BM25 and each term's documents and positions. A [`Scorer`] ranks documents, and
//! skips those that can't reach a threshold. A [`Matcher`] finds the documents that a `match`
//! expression selects, in [`Steps`] that can be paused. A [`DocSet`] says which documents take part
//! in either.

mod block_bounds;
mod build;
mod candidates;
mod check;
mod cursor;
mod dictionary;
mod doc_set;
mod few;
mod frontier;
mod holders;
mod lengths;
mod list;
mod list_writer;
mod long_lists;
mod matching;
mod max_score;
mod merge;
mod packing;
mod pages;
mod postings;
mod query_lists;
mod runs;
mod selecting;
mod term;
mod term_table;
#[cfg(test)]
mod tests;
mod union;
mod weight;
mod zones;

pub use build::{add_attribute, build};
pub use candidates::Scored;
pub use doc_set::{DocSet, DocSetBuilder};
pub use few::FewCandidates;
pub use matching::{Condition, Matcher};
pub use max_score::{Scorer, least_units};
pub use merge::{DROPPED, merge, merge_in_pieces};
pub use postings::{Layout, Postings};
pub use query_lists::QueryLists;
pub use term::{Term, TermLocation, look_up, look_up_some_for_lists};
pub use tideline_model::{Pacer, Steps, run_steps};

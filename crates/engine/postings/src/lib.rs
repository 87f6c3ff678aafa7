//! One segment's inverted index, as plain bytes that someone else stores and checksums.
//!
//! [`build`] and [`merge`] make the bytes and [`Postings`] reads them in place: statistics for BM25,
//! and tokens with their positions. A [`Scorer`] ranks, skipping what cannot reach a threshold. A
//! [`Matcher`] finds the documents that a `match` expression selects, in [`Steps`] that can be paused.
//! A [`DocSet`] says which documents take part.

mod build;
mod check;
mod cursor;
mod dictionary;
mod doc_set;
mod frontier;
mod holders;
mod lengths;
mod list;
mod list_writer;
mod matching;
mod max_score;
mod merge;
mod packing;
mod pages;
mod postings;
mod steps;
mod sums;
mod term;
mod term_table;
#[cfg(test)]
mod tests;

pub use build::{add_attribute, build};
pub use doc_set::{DocSet, DocSetBuilder};
pub use matching::{Condition, Matcher};
pub use max_score::{Scored, Scorer, WINDOW, least_units};
pub use merge::{DROPPED, merge};
pub use postings::Postings;
pub use steps::{Pacer, Steps, run_steps};
pub use term::{Term, look_up, look_up_some_for_lists};

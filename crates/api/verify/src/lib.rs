//! Checks receipts without a cluster, by doing their searches again with `tideline-reference`.
//!
//! The documents come from a whole archive, or from a [`package`] of one scope. All receipts share each reading of
//! them, on all cores. This crate shares no code with the engine that it checks, and its callers do the IO.

mod archived;
mod hidden;
pub mod package;
mod passes;
mod production;
mod rerun;
mod saved;
mod several;
mod trust;
mod verdict;

pub use archived::CheckedArchive;
pub use passes::{Source, Version};
pub use production::Production;
pub use saved::SavedAnswer;
pub use several::verify_several;
pub use verdict::{Undecided, Verdict};

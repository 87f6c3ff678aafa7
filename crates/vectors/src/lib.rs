//! One segment's vectors as 8-bit codes, and provable bounds on their scores.
//!
//! A [`Builder`] turns vectors into bytes and [`Codes`] reads them in place. A search makes a
//! [`Probe`] for each [`Block`] and asks for bounds on the rows that its filter passes, in one
//! [sweep](Block::sweep) with all other searches that want the block. Only rows
//! whose upper bound reaches the cutoff need their full vectors.

mod bound;
mod builder;
mod codes;
mod layout;
mod split;
mod sweep;

pub use bound::Probe;
pub use builder::Builder;
pub use codes::{Block, Codes};
pub use layout::BLOCK_ROWS;
pub use sweep::{Request, Uppers};

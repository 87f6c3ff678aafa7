//! One segment's vectors as 8-bit codes, and provable bounds on their scores.
//!
//! A [`Builder`] turns vectors into bytes and [`Codes`] reads them in place. A search gets a [`CodedQuery`]
//! for each [`Block`] and asks for bounds on the documents that its filter passes, in one
//! [sweep](Block::sweep) with all other searches that want the block. Only documents whose upper bound
//! reaches the cutoff need their full vectors.
//!
//! There are two kinds of code. With a [`Basis`], vectors are rotated so that most of their length lies in
//! their first dimensions, and the first planes of a `planar` code are usually enough to rule it out. Without one, each
//! code is multiplied `whole`. Each of these modules has its proof in its `bound.rs`.

mod basis;
mod block;
mod builder;
mod codes;
mod contenders;
mod layout;
mod planar;
mod prefix;
mod row_map;
mod split;
mod whole;
mod wide;

pub use basis::Basis;
pub use block::{Block, CodedQuery, Request, UpperBounds};
pub use builder::Builder;
pub use codes::{Codes, Head};
pub use contenders::Contenders;
pub use layout::{BLOCK_ROWS, WIDE_ROWS};
pub use planar::{LatePlanes, PlaneBytes, Planes, RotatedQueries};
pub use row_map::RowMap;
pub use whole::CodesAlong;

use tideline_kernels::Probe;

/// Whether a set of rows has this one. Missing words are 0.
#[inline]
fn has_bit(words: &[u64], place: usize) -> bool {
    words.get(place / 64).is_some_and(|word| word >> (place % 64) & 1 == 1)
}

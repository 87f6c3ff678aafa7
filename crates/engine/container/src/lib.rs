//! A segment's file as named sections, any range of which can be read and checked alone.
//!
//! A [`Layout`] says which bytes to write around the sections, and [`Sections::open`] finds them again. A
//! [`Section`] is either *pinned*, which means that a verified copy of it is in memory, or is read on demand
//! as a [`StoredSection`]. A [`Cursor`] makes many reads of one section. This crate doesn't know what the
//! sections mean.
//!
//! Trust flows in one direction. The caller knows the hash of the directory, the directory has a checksum of
//! each table of checksums, and a table has one for each page of its section.

mod cursor;
mod layout;
mod section;
mod stored;
#[cfg(test)]
mod tests;

pub use cursor::Cursor;
pub use layout::{FORMAT_1_SECTIONS, Format, Layout, Sections};
pub use section::{Lookup, Section};
pub use stored::{StoredSection, Wanted, unreadable};
pub use tideline_runtime::FileRange;

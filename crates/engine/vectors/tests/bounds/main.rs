//! Each bound against the score that it covers.

mod any_code;
mod format;
mod harness;
mod late_planes;
mod planar;
mod wide;

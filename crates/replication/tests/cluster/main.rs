//! Real replicas under one staged fault at a time.

mod harness;
mod rejoining;
mod writing;

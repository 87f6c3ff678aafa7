//! Real replicas under one staged fault at a time.

mod charging;
mod exhaustion;
mod groups;
mod harness;
mod rejoining;
mod writing;

//! Real replicas under one staged fault at a time.

mod backlogs;
mod charging;
mod erasing;
mod exhaustion;
mod forced;
mod full_rejoin;
mod groups;
mod growth;
mod harness;
mod kept;
mod lagging;
mod lost_shards;
mod memory;
mod moves;
mod notes;
mod pieces;
mod rejoining;
mod remains;
mod reservations;
mod revived;
mod salvage;
mod splits;
mod storing;
mod unexplained;
mod writing;

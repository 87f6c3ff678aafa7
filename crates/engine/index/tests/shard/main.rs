//! Compares a shard with a plain list of its writes, through merges, crashes, damage and copies.

mod bases;
mod census;
mod copies;
mod crashes;
mod damage;
mod effort;
mod formats;
mod hidden;
mod last_versions;
mod matters;
mod overlaps;
mod patches;
mod purges;
mod replays;
mod retagging;
mod review;
mod room;
mod saved_logs;
mod scopes;
mod snapshots;
mod vector_files;
mod world;

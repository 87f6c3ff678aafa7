//! Runs one shard's part of a search, and ends it with a true floor.
//!
//! An [`Engine`] turns a query into a `Job`. The job's `Plan` cuts the shard into slices, which the
//! scheduler's threads take in `Turns`. The code for each ranking scores a slice and offers documents
//! to a `Collector`, which decides what is withheld, and so is responsible for the floor.
//!
//! Before there is a plan, `Filtering` finds the documents that pass the filter, also in turns. For the
//! best few by text or by id it leaves positions unread, and `Confirming` reads only those that matter.
//!
//! Vectors take two steps. Jobs on the same rows meet in `SharedScans`, and `sweep` each slice of
//! codes once for all of them. What the codes cannot rule out waits on the job's `Shortlist`, and
//! is `rescore`d as late as possible. Estimates from the codes keep that list short, by `speculation`
//! and through the cutoffs that the job's advisor makes of them.

mod engine;
mod filtering;
mod job;
mod plan;
mod settings;
mod shards;
mod shared_scans;
mod shortlist;
mod similar;
mod speculation;
mod timetable;
mod top;
mod turns;

pub use engine::Engine;
pub use settings::Settings;

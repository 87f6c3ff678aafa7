//! Runs one shard's part of a search, and ends it with a true floor.
//!
//! An [`Engine`] turns a query into a `Job`. The job's `Plan` cuts the shard into slices, which the
//! threads of a `Pool` take in turns. The code for each ranking scores a slice and offers documents
//! to a `Collector`, which decides what is withheld, and so answers for the floor.
//!
//! Before there is a plan, `Filtering` finds the documents that pass the filter, also in turns. For the
//! best few by text or by id it leaves positions unread, and `Confirming` reads only those that matter.
//!
//! Vectors take two steps. All jobs on a shard ride one `Circuit`, which `sweep`s each slice of
//! codes once for all of them. What the codes cannot rule out waits on the job's `Shortlist`, and
//! is `rescore`d as late as possible. A deep search keeps that list short with a `guess`.
//! While cores are short, the `Allowance` holds a circuit back until it has filled.

mod allowance;
mod circuit;
mod collector;
mod confirming;
mod engine;
mod filtering;
mod guess;
mod job;
mod listing;
mod plan;
mod pool;
mod queue;
mod rescore;
mod shards;
mod shortlist;
mod sorted;
mod sum;
mod sweep;
mod text;
mod top;

pub use engine::{Engine, Settings};

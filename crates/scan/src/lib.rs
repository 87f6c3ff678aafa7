//! Runs one shard's part of a search, and ends it with a true floor.
//!
//! An [`Engine`] turns a query into a `Job`. The job's `Plan` cuts the shard into slices, which the
//! threads of a `Pool` take in turns. The code for each ranking scores a slice and offers documents
//! to a `Collector`, which alone decides what is withheld, and so alone answers for the floor.

mod collector;
mod engine;
mod job;
mod listing;
mod plan;
mod pool;
mod sum;
mod text;
mod top;
mod vector;

pub use engine::{Engine, Settings};

//! Generates documents and searches from a seed. The same seed gives the same bits on every
//! machine.
//!
//! - [`Corpus`] is large and statistically realistic, for benchmarks. Any slice of it can be
//!   generated on its own.
//! - [`Firm`] arranges such a corpus into a law firm's matters, with the requests of a day of review.
//! - [`Adversary`] is small and full of edge cases, for property tests and the simulation.
//! - [`litigation`] is readable, for the demo.

mod adversary;
mod copies;
mod embedding;
mod firm;
pub mod litigation;
mod mix;
mod rng;
mod synthetic;

pub use adversary::{Adversary, Limits};
pub use firm::{Firm, Request, Task};
pub use mix::{Class, Kind, Mix};
pub use rng::SeededRng;
pub use synthetic::{Copies, Corpus, Settings, Shape};

//! The fault test behind `tideline chaos`. It checks Tideline's promises from outside while nodes
//! fail. `docs/reference/promises.md` lists the promises.
//!
//! It has three parts, which share nothing but the [record](record):
//!
//! - A [`Load`] of clients uses only the HTTP API, and records everything that it sends and gets.
//! - [`inject_faults`] meanwhile kills, pauses and damages the nodes of a local cluster. The faults
//!   may also come from elsewhere.
//! - [`check`] compares the record with the brute-force reference and the documented rules.

mod check;
mod disk;
mod faults;
mod load;
pub mod record;
mod recording_client;
mod upgrade;
mod watch;

pub use check::{Breach, CheckReport, check};
pub use faults::{DiskLosses, Fault, inject_faults};
pub use load::{Load, LoadOptions};
pub use upgrade::Upgrade;

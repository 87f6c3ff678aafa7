//! Checks Tideline's promises from outside, while nodes fail. `docs/reference/promises.md` lists them.
//!
//! Three parts, which share nothing but the [record](record):
//!
//! - a [`Load`] of clients that use the HTTP API alone, and write down all that they send and get;
//! - [`inject_faults`], which hurts a local cluster meanwhile, and may [`Upgrade`] it too. Faults
//!   may come from elsewhere instead;
//! - [`check`], which holds a record against the brute-force reference and the documented rules.

mod audit;
mod backups;
mod burst;
mod caller;
mod check;
mod client;
mod disk;
mod faults;
mod load;
pub mod record;
mod upgrade;
mod watch;

pub use check::{Breach, CheckReport, check};
pub use faults::{Fault, inject_faults};
pub use load::Load;
pub use upgrade::Upgrade;

//! Packages, which hold one scope's history and some of its receipts, and nothing of any other scope.
//!
//! A [`Packer`] makes one, and [`verify`] checks it. Nothing in a package is signed but its receipts, and nothing else
//! is trusted: all of it must hash to the roots in those. `docs/reference/packages.md` defines the format.

mod check;
mod contents;
mod fusion;
mod history;
mod ledger;
mod manifest;
mod pack;
mod policy;
mod record;
mod revelations;
mod unpack;
mod withheld;

pub use check::verify;
pub use history::{Histories, VisitHistories};
pub use manifest::{MANIFEST, Manifest, StatedFindings, WithheldHit, WithheldPart};
pub use pack::{Packed, Packer};
pub use policy::Policy;
pub use record::{Content, Field, Record, RecordedEvent};
pub use revelations::Revelations;

//! Incidents that take several steps in order, which random faults would hardly ever bring about.
//!
//! Each is a script, in which an operator does what the runbook says. The seed decides its details, and the
//! ordinary faults come in between and on top. Clients write and search throughout, and every answer is checked.

mod disks;
mod forced;
mod founding;
mod lost_log;
mod outages;
mod run;
mod voters;
mod witnessing_client;

pub use disks::{absent_witness, foreign_disks};
pub use forced::{found_disks, late_witness};
pub use founding::founding;
pub use lost_log::lost_log;
pub use outages::{begin_split, lost_zones, nothing, power_cut};
pub use voters::{former_voters, shrinking};
pub use witnessing_client::witnessing_client;

//! Shares a node's cores among keys and users, and sheds the load that the cluster can't carry.
//!
//! A [`RequestContext`] says whose request a piece of work is for. The [`Scheduler`] runs that work in
//! turns, and charges each turn's CPU time. [`Admission`] decides at the coordinator which requests
//! begin at all. The policies (`fair_queue`, `admission::policy`) do no IO, and the simulation runs
//! the same ones. `docs/explanation/load.md` explains the whole.

mod admission;
mod busy_cluster;
mod context;
mod cores;
mod fair_queue;
mod heaps;
mod lane;
mod parking;
mod phase;
mod pressure;
mod priority;
mod request_memory;
mod scheduler;
mod spare_time;
mod turn;
mod work_queue;

pub use admission::{Admission, Demand, FadingMean, Permit};
pub use context::{Account, RequestContext, charged, inherit, timed};
pub use fair_queue::Length;
pub use heaps::{ask_to_release_heaps, release_heap, release_heap_if_asked, release_heaps_with};
pub use lane::Lane;
pub use phase::Phase;
pub use pressure::Wait;
pub use priority::{give_way, lower_thread_priority, note_wait};
pub use request_memory::RequestMemory;
pub use scheduler::{Scheduler, hand_over_core};
pub use spare_time::{Chore, Hurry, SpareTime, current_chore, note_sent_bytes};
pub use turn::Turn;
pub use work_queue::{Claim, WorkQueue};

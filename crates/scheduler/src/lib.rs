//! Knows whose request a piece of work is for, and where that request's time has gone.

mod context;
mod phase;

pub use context::{Account, RequestContext, inherit, timed};
pub use phase::Phase;

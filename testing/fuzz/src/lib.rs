//! One function for each kind of input that may be hostile. Each may refuse its bytes in any way,
//! but must not panic, hang or allocate without bound. `fuzz/README.md` says how to run them.

mod blocks;
mod disk;
mod edits;
mod evidence;
mod expression;
mod http;
mod interceptor;
mod live;
mod sample;
mod segment;
mod wire;

pub use blocks::blocks;
pub use disk::disk;
pub use evidence::{archive, package, production};
pub use expression::expression;
pub use http::http;
pub use segment::segment;
pub use wire::{wire, wire_seeds};

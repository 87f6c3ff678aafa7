//! Routes small calls through relays, so that a node of a large cluster needs few connections.
//!
//! If each of 400 nodes talked to every other, each would hold 399 connections, and few messages would share a
//! packet. So the nodes of a large cluster are laid out on a [`Grid`], where each talks only to its own row and
//! column, and reaches every other node through one relay. The [`Router`] sends calls along that grid. A call that
//! is relayed travels as a [`ForwardedCall`], whose checksums keep a faulty relay from changing it.
//!
//! In a cluster of any size, [`Detours`] take calls and frames through a relay where a link is broken.
//!
//! This crate doesn't find out which nodes exist or which have gone silent. Its owner tells the router, and a
//! mistake there costs only time.

mod detours;
mod forwarded;
mod grid;
mod link;
mod relay;
mod replies;
mod router;
mod tunnel;

pub use detours::Detours;
pub use forwarded::ForwardedCall;
pub use grid::Grid;
pub use router::Router;

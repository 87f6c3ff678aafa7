//! Searches on real nodes, over a network that tampers with their frames. Time is simulated, so
//! every run is the same.

mod cluster;
mod failover;
mod relays;
mod stopping;
mod tampering;

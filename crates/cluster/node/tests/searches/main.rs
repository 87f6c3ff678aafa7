//! Searches on real nodes, over a network that tampers with their frames and calls. Time is simulated, so
//! every run is the same.

mod calls;
mod cluster;
mod conditions;
mod coordinators;
mod detours;
mod draining;
mod failover;
mod large_frames;
mod late_commands;
mod limits;
mod long_values;
mod one_round;
mod overload;
mod patches;
mod pilots;
mod predictions;
mod reports;
mod review;
mod several;
mod splits;
mod spreading;
mod stopping;
mod tampering;
mod ticks;
mod zones;

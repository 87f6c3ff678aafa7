//! Tests the built program from outside, with real processes, sockets and disks.

mod access;
mod answers;
mod bad_input;
mod batches;
mod commands;
mod conditions;
mod durability;
#[cfg(target_os = "linux")]
mod exhaustion;
mod http;
mod layouts;
mod long_keywords;
mod membership;
mod phases;
mod readiness;
mod records;
mod support;

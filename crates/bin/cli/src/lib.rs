//! What the programs `tideline` and `tideline-lab` have in common: the flags with which a command
//! logs in to a cluster, the setup of the process, and the way in which each finds the other.

mod login;
mod process;
mod programs;

pub use login::Login;
pub use process::{LogArguments, Qualified, exit_code, prepare_process, stop_signal};
pub use programs::{run_in_lab, server_program};

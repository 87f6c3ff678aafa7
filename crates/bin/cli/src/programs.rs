//! How the two programs find each other.
//!
//! The load generator and the fault injector live in `tideline-lab`, so that a production server
//! does not carry them. `tideline bench` and `tideline chaos` hand over to that program, as `git`
//! and `cargo` do for their external subcommands. It in turn runs `tideline` for its local nodes.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};

const SERVER: &str = "tideline";
const LAB: &str = "tideline-lab";
/// Names the program that `tideline-lab` starts as the nodes of a local cluster.
const SERVER_VARIABLE: &str = "TIDELINE_PROGRAM";

/// Replaces this process by `tideline-lab` with the same arguments, so it returns only on failure.
/// The process keeps its id, which means that signals and the exit code need no forwarding.
pub fn run_in_lab() -> Result<()> {
    let lab = sibling(LAB)?;
    let error = Command::new(&lab)
        .arg0(SERVER)
        .args(env::args_os().skip(1))
        .env(SERVER_VARIABLE, env::current_exe()?)
        .exec();
    Err(error).with_context(|| format!("can't run {}", lab.display()))
}

/// The program that a local cluster's nodes run: the one that `TIDELINE_PROGRAM` names, or else
/// the `tideline` in the same folder as this program.
pub fn server_program() -> Result<PathBuf> {
    match env::var_os(SERVER_VARIABLE) {
        Some(program) => Ok(program.into()),
        None => sibling(SERVER),
    }
}

/// Only this program's own folder is searched, because `PATH` could lead to another version.
fn sibling(name: &str) -> Result<PathBuf> {
    let path = env::current_exe()?.with_file_name(name);
    ensure!(
        path.is_file(),
        "this command needs the program {}, which is missing. `cargo build --release` builds both \
         {SERVER} and {LAB}; keep them in one folder",
        path.display()
    );
    Ok(path)
}

//! Where the command line keeps what it must remember between commands.

use std::env;
use std::path::PathBuf;

pub fn state_folder() -> Option<PathBuf> {
    let given = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|folder| folder.is_absolute());
    Some(given.or_else(|| Some(env::home_dir()?.join(".local/state")))?.join("tideline"))
}

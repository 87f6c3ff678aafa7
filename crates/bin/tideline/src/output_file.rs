//! Keeps a command from replacing a file that it didn't write, such as one of its own inputs.

use std::path::Path;

use anyhow::{Result, ensure};

/// Fails if `path` is a file with content, unless `is_own` finds it to be an earlier output, which `what` names.
pub fn require_replaceable(path: &Path, what: &str, is_own: impl FnOnce() -> Result<bool>) -> Result<()> {
    let has_content = path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    ensure!(
        !has_content || is_own().unwrap_or(false),
        "{} exists and is not {what}, so it was left as it is: name another file, or delete it first",
        path.display()
    );
    Ok(())
}

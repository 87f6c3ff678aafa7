//! The file among a seed's marks without which it founds no cluster. It lies there because a machine that is set up
//! again from the node's configuration must not have it.
//!
//! A copy of the machine from before its first start does have it, so it says when it was written, in seconds since
//! 1970. One that was made by hand is empty, and its time of modification counts.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::Result;

use crate::durable::{ANYONE_READS, replace};

pub const MAY_FOUND: &str = "may-found";
/// This is ample for a script that sets a cluster up, and a person can run one more command.
const FRESH_FOR: Duration = Duration::from_secs(60 * 60);

pub(crate) fn write_permit(marks: &Path) -> Result<()> {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    replace(&marks.join(MAY_FOUND), &format!("{}\n", now.as_secs()), ANYONE_READS)
}

/// Returns `None` if there is no permit.
pub fn is_permit_old(marks: &Path) -> Option<bool> {
    let path = marks.join(MAY_FOUND);
    let seconds = std::fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
    let stated = seconds.and_then(|it| SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(it)));
    let written = stated.or_else(|| path.metadata().ok()?.modified().ok())?;
    Some(written.elapsed().is_ok_and(|age| age > FRESH_FOR))
}

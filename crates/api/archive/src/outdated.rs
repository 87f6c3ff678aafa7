//! Remembers the files that an encryption has replaced, until they are deleted.
//!
//! Nothing in such a file shows for which keys it was encrypted, so it would pass for the harmless leftover of a backup.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;

use crate::encryption::MAGIC;
use crate::names::last_write_in;
use crate::store::Archive;

/// It has the form of a draft's name. So a backup deletes it, and does so after the runs, whose names sort first.
const LIST: &str = "unfinished-backup-ffffffffffffffff";

/// The names of the runs' files that are plain or for former recipients. If the backup `has_new_recipients`, those are
/// all of the `leftovers`, and their list is stored and joins them.
pub async fn note(
    archive: &Archive,
    collection: &str,
    leftovers: &mut BTreeMap<String, u64>,
    has_new_recipients: bool,
) -> Result<BTreeSet<String>> {
    if has_new_recipients {
        let names = BTreeSet::from_iter(leftovers.keys().filter(|it| last_write_in(it).is_some()).cloned());
        let list = String::from_iter(names.iter().map(|name| format!("{name}\n")));
        leftovers.insert(LIST.to_owned(), list.len() as u64);
        archive.put(collection, LIST, list).await?;
        return Ok(names);
    }
    let list = if leftovers.contains_key(LIST) { archive.get(collection, LIST).await? } else { None };
    Ok(String::from_utf8_lossy(&list.unwrap_or_default()).lines().map(str::to_owned).collect())
}

/// Whether a file of so many bytes may have content that is not encrypted.
pub async fn may_be_plain(archive: &Archive, collection: &str, name: &str, bytes: u64) -> bool {
    let start = 0..MAGIC.len() as u64;
    bytes >= start.end && !archive.get_range(collection, name, start, false).await.is_ok_and(|it| it == MAGIC)
}

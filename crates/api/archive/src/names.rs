//! Tells the files that backups write from a user's own, with which an archive may share its folders.
//!
//! A backup that was killed leaves files that nothing lists, so only a name can show whose a file is. Each of ours has
//! 16 hex digits of a digest in a fixed place, which no other file has by accident.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::Snapshot;

use crate::draft::DRAFT;
use crate::earlier::RUN_SUFFIX;
use crate::folder::drafted;
use crate::manifest::{BODIES, HEADS, KEYS, MANIFEST, SCOPE_CHAINS};

pub const ENDING: &str = "ending";
/// This one lies beside the collections' folders, none of which begins with a dot.
pub const RENEWALS: &str = ".renewals";
const NOTE_SUFFIX: &str = ".upload";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileKind {
    /// It holds documents.
    Run,
    Other,
}

/// What a backup has stored under this name, or `None` if no backup would have left such a file behind.
pub fn kind_of(name: &str) -> Option<FileKind> {
    let meant = drafted(name).unwrap_or(name);
    if last_write_in(name).is_some() {
        return Some(FileKind::Run);
    }
    let is_side_file = meant.rsplit_once('-').is_some_and(|(prefix, digest)| {
        [KEYS, SCOPE_CHAINS, DRAFT, ENDING].contains(&prefix) && is_digest(digest)
    });
    (is_side_file || noted_by(name).is_some() || matches!(drafted(name), Some(MANIFEST | KEYS)))
        .then_some(FileKind::Other)
}

/// The name of the note that has the id of a multipart upload to this file.
pub fn note_of(name: &str) -> String {
    format!("{name}{NOTE_SUFFIX}")
}

/// The run's file whose note this is.
pub fn noted_by(name: &str) -> Option<&str> {
    name.strip_suffix(NOTE_SUFFIX).filter(|run| last_write_in(run).is_some())
}

/// Replaces each note among a collection's `leftovers` by the file that it may yet become, unless that is `listed` in the
/// manifest. Returns the names of those files.
pub fn add_uploads(
    leftovers: &mut BTreeMap<String, u64>,
    listed: impl Iterator<Item = String>,
) -> BTreeSet<String> {
    let mut files = BTreeSet::from_iter(leftovers.keys().filter_map(|it| noted_by(it)).map(str::to_owned));
    listed.for_each(|name| _ = files.remove(&name));
    for name in &files {
        leftovers.remove(&note_of(name));
        leftovers.entry(name.clone()).or_default();
    }
    files
}

/// The last write of the run that a backup has stored under this name, or was about to.
pub fn last_write_in(name: &str) -> Option<Snapshot> {
    let name = drafted(name).unwrap_or(name);
    let (stem, suffix) = name.split_at(name.find('.')?);
    let (write, digest) = match (&Vec::from_iter(stem.split('-'))[..], suffix) {
        (&[modulus, residue, write, digest], HEADS | BODIES) if is_number(modulus) && is_number(residue) => {
            (write, digest)
        }
        (&[write, digest], RUN_SUFFIX) => (write, digest),
        _ => return None,
    };
    write.parse().ok().filter(|_| is_write(write) && is_digest(digest)).map(Snapshot)
}

/// Whether two names of runs' files differ at most in their nonces, and so stand for the same bytes.
pub fn are_copies(one: &str, other: &str) -> bool {
    let digest_end = one.rfind('-').map_or(one.len(), |dash| dash + 1 + 16);
    one.get(..digest_end).is_some_and(|start| other.starts_with(start))
}

/// Whether a `manifest.json` that lies beside no file of a backup is ours, as that of an empty collection is. It then
/// has a field that only a manifest has, or nothing is left of it.
pub fn may_be_a_manifest(file: &[u8]) -> bool {
    let text = String::from_utf8_lossy(file);
    ["\"last_write\"", "\"idempotency_keys\""].iter().any(|field| text.contains(field))
        || file.iter().all(|&byte| byte == 0)
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_write(text: &str) -> bool {
    text.len() == 16 && is_number(text)
}

/// Eight digits of a nonce may follow.
fn is_digest(text: &str) -> bool {
    matches!(text.len(), 16 | 24) && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

//! Tells the files that backups write from a user's own, with which an archive may share its folders.
//!
//! A backup that was killed leaves files that nothing lists, so only a name can show whose a file is. Each of ours has
//! 16 hex digits of a digest in a fixed place, which no other file has by accident.

use crate::draft::DRAFT;
use crate::earlier::RUN_SUFFIX;
use crate::folder::drafted;
use crate::manifest::{BODIES, HEADS, KEYS, MANIFEST, SCOPE_CHAINS};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileKind {
    /// It holds documents.
    Run,
    Other,
}

/// What a backup has stored under this name, or `None` if no backup would have left such a file behind.
pub fn kind_of(name: &str) -> Option<FileKind> {
    let meant = drafted(name).unwrap_or(name);
    if is_run(meant) {
        return Some(FileKind::Run);
    }
    let is_side_file = meant
        .rsplit_once('-')
        .is_some_and(|(prefix, digest)| [KEYS, SCOPE_CHAINS, DRAFT].contains(&prefix) && is_digest(digest));
    (is_side_file || matches!(drafted(name), Some(MANIFEST | KEYS))).then_some(FileKind::Other)
}

fn is_run(name: &str) -> bool {
    let Some((stem, suffix)) = name.find('.').map(|dot| name.split_at(dot)) else { return false };
    match (&Vec::from_iter(stem.split('-'))[..], suffix) {
        (&[modulus, residue, write, digest], HEADS | BODIES) => {
            is_number(modulus) && is_number(residue) && is_write(write) && is_digest(digest)
        }
        (&[write, digest], RUN_SUFFIX) => is_write(write) && is_digest(digest),
        _ => false,
    }
}

fn is_number(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_write(text: &str) -> bool {
    text.len() == 16 && is_number(text)
}

/// In an object store, eight digits of a nonce follow.
fn is_digest(text: &str) -> bool {
    matches!(text.len(), 16 | 24) && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

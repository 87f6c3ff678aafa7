//! Carries the idempotency keys of a collection's last day through its archive.
//!
//! Their file has one page on each line, in zstd. A restored key answers a resend with "done", so it
//! counts only if the archive's history holds its write. `journal/restored-idempotency-keys.md` has
//! the reasoning.

use std::io::{BufRead, BufReader, Write as _};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use tideline_api::{ArchivedKey, IdempotencyKeys, Seal};
use tideline_client::Failover;
use tideline_model::{Digest, Snapshot, Write};

use crate::block::ChainHead;
use crate::merge::CheckedWrite;
use crate::plan::repeat;

/// By then all of a backup's idempotency keys have ended.
const KEYS_END_AFTER: Duration = Duration::from_secs(26 * 60 * 60);

/// Whether the keys of the backup with this seal have all ended.
pub fn have_ended(seal: &Seal) -> bool {
    !humantime::parse_rfc3339(&seal.sealed_at).is_ok_and(|at| SystemTime::now() < at + KEYS_END_AFTER)
}

/// Returns the file of the sealed collection's keys, or `None` if it has none.
pub async fn fetch(nodes: &Failover, seal: &Seal) -> Result<Option<Vec<u8>>> {
    let collection = &seal.collection;
    let mut file = zstd::Encoder::new(Vec::new(), 1)?;
    file.include_checksum(true)?;
    let mut after = None;
    loop {
        let last = after.as_deref();
        let page = repeat(nodes, |node| async move { node.idempotency_keys(collection, last).await }).await?;
        // The first salt is the position at which the collection was made or restored.
        let is_later = page.salts.first().is_some_and(|&made| made > seal.through.0);
        ensure!(!is_later, "{collection} was replaced during the backup");
        let Some(last) = page.keys.last() else { return Ok(after.and(Some(file.finish()?))) };
        after = Some(last.hash.clone());
        writeln!(file, "{}", serde_json::to_string(&page)?)?;
    }
}

/// What a restore made of those of its archive's keys that had not ended.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct KeyCounts {
    /// A resend gets its first answer.
    pub confirmed: u64,
    /// A resend is refused, since nothing shows whether the history holds its write.
    pub in_doubt: u64,
    /// A resend takes effect, since the history lacks its write.
    pub dropped: u64,
}

/// An archive's keys, and as much of its history as is needed to check them.
pub struct KeyCheck {
    file: Vec<u8>,
    /// Whoever can change an unsigned file can also copy a chain into it, so its chains show nothing.
    is_signed: bool,
    now: u64,
    /// The lowest number of any key's write.
    first: Snapshot,
    after: Snapshot,
    /// The writes from `first` on, and the one before them.
    writes: Vec<SeenWrite>,
}

#[derive(Clone, Copy, Default)]
struct SeenWrite {
    head: ChainHead,
    digest: Digest,
    has_patches: bool,
}

impl KeyCheck {
    /// Fails if any part of the file can't be read.
    pub fn new(file: Vec<u8>, is_signed: bool) -> Result<Self> {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (first, writes) = (Snapshot(u64::MAX), vec![SeenWrite::default()]);
        let check = Self { file, is_signed, now, first, after: Snapshot(0), writes };
        let mut first = first;
        for page in check.pages()? {
            for key in page?.keys {
                first = first.min(key.number);
            }
        }
        Ok(Self { first, ..check })
    }

    /// Leaves out the keys of the writes before this one, which the collection has. The next write must follow it. Keys with
    /// this very number stay, since a later request that wrote nothing has that too.
    pub fn skip_through(&mut self, head: ChainHead) {
        self.after = head.number;
        self.writes = vec![SeenWrite { head, ..SeenWrite::default() }];
    }

    /// Takes the archive's next write.
    pub fn note(&mut self, write: &CheckedWrite) {
        if write.at.number < self.first {
            self.writes.clear();
        }
        self.writes.push(SeenWrite { head: write.at, digest: write.digest, has_patches: write.has_patches });
    }

    /// Sends the keys that count to the collection that is being restored. All writes must have been noted.
    pub async fn send(&self, nodes: &Failover, seal: &Seal) -> Result<KeyCounts> {
        let mut counts = KeyCounts::default();
        for page in self.pages()? {
            let mut page = page?;
            page.keys.retain_mut(|key| {
                let holds = if key.number > seal.last_write { Some(false) } else { self.holds_write_of(key) };
                match holds {
                    Some(true) => counts.confirmed += 1,
                    Some(false) => counts.dropped += 1,
                    None => {
                        counts.in_doubt += 1;
                        key.digest = ArchivedKey::IN_DOUBT.to_owned();
                    }
                }
                holds != Some(false)
            });
            if !page.keys.is_empty() {
                let page = &page;
                repeat(
                    nodes,
                    |node| async move { node.restore_idempotency_keys(&seal.collection, page).await },
                )
                .await?;
            }
        }
        Ok(counts)
    }

    /// Whether the history holds the key's write, or `None` if that can't be told.
    fn holds_write_of(&self, key: &ArchivedKey) -> Option<bool> {
        // A write that changed nothing is in no archive, and has the chain of the one before it.
        let last = &self.writes[self.writes.partition_point(|it| it.head.number <= key.number) - 1];
        if let Some(chain) = &key.chain {
            return Some(begins_with(last.head.chain, chain, ArchivedKey::CHAIN_DIGITS));
        }
        let is_digest = |digest| begins_with(digest, &key.digest, ArchivedKey::IN_DOUBT.len());
        if last.head.number != key.number {
            return Some(is_digest(Write::default().digest()));
        }
        // The key of a write with patches has a digest of the request, which no archive holds.
        (!last.has_patches).then(|| is_digest(last.digest))
    }

    /// The pages, without the keys that have ended and the chains that show nothing.
    fn pages(&self) -> Result<impl Iterator<Item = Result<IdempotencyKeys>>> {
        Ok(BufReader::new(zstd::Decoder::new(&self.file[..])?).lines().map(|line| {
            let mut page: IdempotencyKeys = serde_json::from_str(&line?)?;
            page.keys.retain(|key| key.ends_at > self.now && key.number >= self.after);
            if !self.is_signed {
                page.keys.iter_mut().for_each(|key| key.chain = None);
            }
            Ok(page)
        }))
    }
}

fn begins_with(digest: Digest, digits: &str, count: usize) -> bool {
    digest.to_string()[..count] == *digits
}

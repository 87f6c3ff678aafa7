//! The files of an archive, version 1. Every later release must be able to read them.
//!
//! ```text
//! <collection>/manifest.json                  a `ArchiveManifest`; replacing it is what ends a backup
//! <collection>/<write>-<digest>.jsonl.zst     a run of writes, one `ArchivedWrite` a line, in zstd
//! <collection>/idempotency-keys               optional; see `keys.rs`
//! ```
//!
//! Nothing here depends on shards or on an index. The list of runs is not signed, and doesn't need
//! to be: each run must lead from the previous run's hash chain to its own, and the last chain must
//! be the one in the signed seal.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::{ArchivedWrite, MAX_RESTORE_BYTES, Seal, SealedKeyEnds};
use tideline_model::{Digest, Schema, Snapshot, Write};

pub const VERSION: u32 = 1;
pub const MANIFEST: &str = "manifest.json";
pub const KEYS: &str = "idempotency-keys";
pub const RUN_SUFFIX: &str = ".jsonl.zst";
const ZSTD_LEVEL: i32 = 3;
/// The limits on one run. Runs are kept small because each is restored in one commit, and is
/// fetched again as a whole after a purge. A single write is never split, even if it is larger.
const RUN_BYTES: usize = 8 << 20;
const RUN_WRITES: usize = 2048;
/// No longer run is written or read. It leaves room for the rest of the request that restores it.
const MAX_RUN_BYTES: usize = MAX_RESTORE_BYTES - 1024;

/// The table of contents of an archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ArchiveManifest {
    pub version: u32,
    pub seal: Seal,
    /// The seal's `key_ends`. They lie beside it, because programs up to 0.4.0 skip them only here.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key_ends: Option<SealedKeyEnds>,
    /// The seal's `cover`, which lies beside it for the same reason.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cover: Option<String>,
    /// The files of writes, oldest first.
    pub runs: Vec<Run>,
}

/// One file of consecutive writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub last_write: Snapshot,
    /// The collection's hash chain after `last_write`.
    pub chain: String,
    pub changes: u64,
    /// The file's length, and its BLAKE3 hash.
    pub bytes: u64,
    pub digest: String,
}

/// A point in a collection's history: a write's number, and the hash chain after that write. The
/// default is the point before any write.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ChainHead {
    pub number: Snapshot,
    pub chain: Digest,
}

impl ChainHead {
    pub fn then(self, number: Snapshot, write: &Write) -> Result<Self> {
        ensure!(number > self.number, "write {number} comes after write {}", self.number);
        Ok(Self { number, chain: self.chain.then(number, write.digest()) })
    }
}

impl ArchiveManifest {
    pub fn decode(json: &[u8]) -> Result<Self> {
        let manifest: Self = serde_json::from_slice(json)?;
        ensure!(
            manifest.version == VERSION,
            "it is of version {}, which is later than this program",
            manifest.version
        );
        manifest.seal.check()?;
        manifest.key_ends.iter().try_for_each(SealedKeyEnds::check)?;
        manifest.seal.check_cover(manifest.cover.as_deref(), manifest.key_ends.as_ref())?;
        let chain = head_of(&manifest.runs)?.chain.to_string();
        ensure!(chain == manifest.seal.chain, "its runs do not end with the hash chain in its seal");
        Ok(manifest)
    }

    pub fn schema(&self) -> Schema {
        self.seal.settings.clone().into_schema()
    }
}

/// The number and the hash chain of the last write in `runs`.
pub fn head_of(runs: &[Run]) -> Result<ChainHead> {
    let Some(last) = runs.last() else { return Ok(ChainHead::default()) };
    Ok(ChainHead { number: last.last_write, chain: last.chain.parse()? })
}

impl Run {
    pub fn file_name(&self) -> String {
        format!("{:016}-{:.16}{RUN_SUFFIX}", self.last_write.0, self.digest)
    }

    pub fn is_in(&self, file: &[u8]) -> bool {
        Digest::of(file).to_string() == self.digest
    }

    /// Decodes the run's file, and returns each write with the point after it. It fails unless the
    /// writes lead exactly from `head` to the end of this run.
    pub fn decode(
        &self,
        file: &[u8],
        mut head: ChainHead,
        schema: &Schema,
    ) -> Result<Vec<(ChainHead, Write)>> {
        ensure!(self.is_in(file), "its checksum is not the one in the manifest");
        ensure!(file.len() as u64 == self.bytes, "its length is not the one in the manifest");
        let mut lines = String::new();
        zstd::Decoder::new(file)?.take(MAX_RUN_BYTES as u64 + 1).read_to_string(&mut lines)?;
        ensure!(lines.len() <= MAX_RUN_BYTES, "it is longer than any backup writes");
        let mut writes = Vec::new();
        for line in lines.lines() {
            let (number, write) = serde_json::from_str::<ArchivedWrite>(line)?.into_parts()?;
            let write = schema.revalidate_write(write).with_context(|| format!("write {number}"))?;
            head = head.then(number, &write)?;
            writes.push((head, write));
        }
        let changes: u64 = writes.iter().map(|(_, write)| write.changes.len() as u64).sum();
        let is_intact = head == head_of(std::slice::from_ref(self))? && changes == self.changes;
        ensure!(is_intact, "its writes break the hash chain: something was changed, added or removed");
        Ok(writes)
    }
}

/// Divides a stream of writes into runs, and compresses each into a file.
pub struct RunWriter {
    head: ChainHead,
    lines: Vec<u8>,
    writes: usize,
    changes: u64,
}

impl RunWriter {
    pub fn after(head: ChainHead) -> Self {
        Self { head, lines: Vec::new(), writes: 0, changes: 0 }
    }

    /// Adds a write. If it doesn't fit in the current run, that run is finished first, and is
    /// returned with its file.
    pub fn push(&mut self, write: ArchivedWrite) -> Result<Option<(Run, Vec<u8>)>> {
        let line = serde_json::to_vec(&write)?;
        ensure!(line.len() < MAX_RUN_BYTES, "write {} is too large to be restored", write.number);
        let is_full = self.writes >= RUN_WRITES || self.lines.len() + line.len() > RUN_BYTES;
        let ended = if is_full { self.end_run()? } else { None };
        let (number, write) = write.into_parts()?;
        self.head = self.head.then(number, &write)?;
        self.lines.extend(line);
        self.lines.push(b'\n');
        self.writes += 1;
        self.changes += write.changes.len() as u64;
        Ok(ended)
    }

    /// Finishes the current run and returns it with its file, or returns `None` if it is empty.
    pub fn end_run(&mut self) -> Result<Option<(Run, Vec<u8>)>> {
        let Self { head, lines, writes: 1.., changes } = std::mem::replace(self, Self::after(self.head))
        else {
            return Ok(None);
        };
        let file = zstd::bulk::compress(&lines, ZSTD_LEVEL)?;
        let bytes = file.len() as u64;
        let digest = Digest::of(&file).to_string();
        Ok(Some((
            Run { last_write: head.number, chain: head.chain.to_string(), changes, bytes, digest },
            file,
        )))
    }
}

#[cfg(test)]
mod tests {
    use tideline_api::MAX_BODY_BYTES;

    use super::*;

    /// This is the write that grows most: the shortest ids of which there are enough to fill a
    /// request, all purged, in a collection with `cluster_by`. Blanks stand in for its bulk.
    #[test]
    fn a_run_as_long_as_the_largest_purged_write_can_be_read() {
        let erased = format!(r#"{{"id":"abc","content":"{}","scopes":[]}},"#, Digest::default());
        let length = MAX_BODY_BYTES / r#"{"id":"abc"},"#.len() * erased.len();
        let write = ArchivedWrite { number: Snapshot(7), delete: vec!["a".into()], ..Default::default() };
        let mut writer = RunWriter::after(ChainHead::default());
        writer.push(write).unwrap();
        let (run, line) = writer.end_run().unwrap().unwrap();

        let mut blanks = Vec::new();
        zstd::stream::copy_encode(std::io::repeat(b' ').take(length as u64), &mut blanks, 1).unwrap();
        let file = [blanks, line].concat();
        let run = Run { digest: Digest::of(&file).to_string(), bytes: file.len() as u64, ..run };
        assert_eq!(run.decode(&file, ChainHead::default(), &Schema::default()).unwrap().len(), 1);
    }
}

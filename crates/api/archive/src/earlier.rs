//! Reads the archives of versions 1 and 2, which are JSON. Every later release must be able to.
//!
//! ```text
//! <collection>/manifest.json                  an `ArchiveManifest`
//! <collection>/<write>-<digest>.jsonl.zst     a run of writes, one `ArchivedWrite` a line, in zstd
//! <collection>/idempotency-keys-<digest>      optional; see `keys.rs`
//! ```
//!
//! Nothing here depends on shards or on an index. The manifest lists each file with its digest, and the
//! seal signs a digest of that list. Each run must also lead from the previous run's hash chain to its
//! own, and the last chain must be the seal's. So not even the maker of a backup can change its writes.
//!
//! In version 1 the list is not signed, and the keys are in a file `idempotency-keys` that it doesn't name.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::{ArchivedWrite, MAX_RESTORE_BYTES, Seal, SealedKeyEnds};
use tideline_model::{Digest, Schema, Snapshot, Write};

use crate::block::ChainHead;
use crate::manifest::{KEYS, ListedFile};

const FIRST_VERSION: u32 = 1;
/// From this version on, the seal's signature covers every file.
const SIGNED_FILES: u32 = 2;
pub const RUN_SUFFIX: &str = ".jsonl.zst";
/// No longer run was ever written.
const MAX_RUN_BYTES: usize = MAX_RESTORE_BYTES - 1024;

/// The table of contents of an archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveManifest {
    version: u32,
    pub seal: Seal,
    /// Version 1 stores these two fields of the seal beside it. In memory they are always within it.
    #[serde(skip_serializing_if = "Option::is_none")]
    key_ends: Option<SealedKeyEnds>,
    #[serde(skip_serializing_if = "Option::is_none")]
    cover: Option<String>,
    /// The files of writes, oldest first.
    pub runs: Vec<Run>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub idempotency_keys: Option<ListedFile>,
}

/// One file of consecutive writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    pub last_write: Snapshot,
    /// The collection's hash chain after `last_write`.
    pub chain: String,
    pub changes: u64,
    /// The file's length, and its BLAKE3 hash.
    pub bytes: u64,
    pub digest: String,
}

impl ChainHead {
    pub fn then(self, number: Snapshot, write: &Write) -> Result<Self> {
        ensure!(number > self.number, "write {number} comes after write {}", self.number);
        Ok(Self { number, chain: self.chain.then(number, write.digest()) })
    }
}

impl ArchiveManifest {
    /// Reads a manifest, and checks its signatures. The caller must decide whether to trust their key.
    pub fn decode(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        let Versioned { version } = serde_json::from_slice(json)?;
        let is_known = (FIRST_VERSION..=SIGNED_FILES).contains(&version);
        ensure!(is_known, "it is of version {version}, which this program doesn't know");
        let mut manifest: Self = serde_json::from_slice(json)?;
        let Self { seal, key_ends, cover, .. } = &mut manifest;
        ensure!(seal.key_ends.is_none() && seal.cover.is_none(), "its seal has been altered");
        (seal.key_ends, seal.cover) = (key_ends.take(), cover.take());
        seal.check()?;
        if manifest.signs_files() {
            let is_signed = manifest.seal.files == Some(manifest.files_digest().to_string());
            ensure!(is_signed, "its list of files is not the one that its seal signs");
        } else {
            let is_older = manifest.seal.version.is_none() && manifest.idempotency_keys.is_none();
            ensure!(is_older, "its version has been altered");
            manifest.seal.check_cover()?;
        }
        let chain = head_of(&manifest.runs)?.chain.to_string();
        ensure!(chain == manifest.seal.chain, "its runs do not end with the hash chain in its seal");
        Ok(manifest)
    }

    pub fn signs_files(&self) -> bool {
        self.version >= SIGNED_FILES
    }

    /// The digest that the seal signs. A node knows nothing of its form, so a later version may define another.
    pub fn files_digest(&self) -> Digest {
        let runs: Vec<_> =
            self.runs.iter().map(|it| (it.last_write, &it.chain, it.changes, it.bytes, &it.digest)).collect();
        let keys = self.idempotency_keys.as_ref().map(|it| (it.bytes, &it.digest));
        let values = serde_json::to_vec(&(self.version, runs, keys)).expect("plain data");
        Digest::of_fields([&b"tideline files"[..], &values])
    }

    /// Every file that the manifest lists, with its name.
    pub fn files(&self) -> impl Iterator<Item = (String, ListedFile)> {
        let runs = self.runs.iter().map(|it| {
            (it.file_name(), ListedFile { bytes: it.bytes, digest: it.digest.clone(), nonce: None })
        });
        runs.chain(self.idempotency_keys.clone().map(|it| (it.name(KEYS, ""), it)))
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
        let line = zstd::bulk::compress(&serde_json::to_vec(&write).unwrap(), 1).unwrap();
        let (number, write) = write.into_parts().unwrap();
        let chain = ChainHead::default().then(number, &write).unwrap().chain.to_string();

        let mut blanks = Vec::new();
        zstd::stream::copy_encode(std::io::repeat(b' ').take(length as u64), &mut blanks, 1).unwrap();
        let file = [blanks, line].concat();
        let ListedFile { bytes, digest, .. } = ListedFile::of(&file);
        let run = Run { last_write: number, chain, changes: 1, bytes, digest };
        assert_eq!(run.decode(&file, ChainHead::default(), &Schema::default()).unwrap().len(), 1);
    }
}

//! A backup's table of contents. Adding a record with it is what ends a backup.
//!
//! ```text
//! <collection>/manifest.json.<number>                               a record; see `record.rs`
//! <collection>/<modulus>-<residue>-<last write>-<digest>.heads      a run's heads; see `block.rs`
//! <collection>/<modulus>-<residue>-<last write>-<digest>.bodies     its bodies, if it has any
//! <collection>/idempotency-keys-<digest>                            optional; see `keys.rs`
//! <collection>/scope-chains-<digest>                                optional
//! ```
//!
//! The manifest lists each file with its digest, and the seal signs a digest of that list. The heads must also
//! lead to the seal's hash chain, so not even the maker of a backup can change its writes.
//! `docs/reference/archives.md` is the specification.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::Seal;
use tideline_model::{Digest, Snapshot};

use crate::encryption::Recipients;
use crate::partition::Partition;

pub const MANIFEST: &str = "manifest.json";
pub const KEYS: &str = "idempotency-keys";
pub const SCOPE_CHAINS: &str = "scope-chains";
pub const HEADS: &str = ".heads";
pub const BODIES: &str = ".bodies";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub version: u32,
    pub seal: Seal,
    /// Every other file is encrypted for these keys.
    pub recipients: Recipients,
    pub runs: Vec<Run>,
    pub idempotency_keys: Option<ListedFile>,
    pub scope_chains: Option<ListedFile>,
}

/// A file's length and its BLAKE3 hash, as it is stored.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListedFile {
    pub bytes: u64,
    pub digest: String,
    /// A random number in the file's name, since a backup may still be deleting leftovers while the next one writes the same
    /// content again. Releases up to 0.9.0 had none in a folder.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub nonce: Option<u32>,
}

/// All the changes that some consecutive writes made to one partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    pub partition: Partition,
    pub first_write: Snapshot,
    pub last_write: Snapshot,
    pub changes: u64,
    /// The files hold nothing that a purge up to this write erases.
    pub erased_through: Snapshot,
    /// Whether they hold something that was purged during the last backup. The next one replaces them.
    pub owes_erasure: bool,
    pub heads: ListedFile,
    pub bodies: Option<ListedFile>,
}

impl Manifest {
    pub const VERSION: u32 = 4;
    /// It differs only in that no record has a salt.
    pub const UNSALTED: u32 = 3;

    /// Reads a manifest of this version, and checks its signature. The caller must decide whether to trust its key.
    pub fn decode(json: &[u8]) -> Result<Self> {
        let manifest: Self = serde_json::from_slice(json)?;
        manifest.seal.check()?;
        let is_signed = manifest.seal.files == Some(manifest.files_digest().to_string());
        ensure!(is_signed, "its list of files is not the one that its seal signs");
        Ok(manifest)
    }

    /// Every file but the manifest, with its name.
    pub fn files(&self) -> impl Iterator<Item = (String, &ListedFile)> {
        let others = [(KEYS, &self.idempotency_keys), (SCOPE_CHAINS, &self.scope_chains)];
        let others =
            others.into_iter().filter_map(|(prefix, file)| file.as_ref().map(|it| (it.name(prefix, ""), it)));
        self.runs.iter().flat_map(Run::files).chain(others)
    }

    /// The digest that the seal signs. A node knows nothing of its form, so a later version may define another.
    pub fn files_digest(&self) -> Digest {
        let Self { version, seal: _, recipients, runs, idempotency_keys, scope_chains } = self;
        let run = |run: &Run| {
            let Run {
                partition,
                first_write,
                last_write,
                changes,
                erased_through,
                owes_erasure,
                heads,
                bodies,
            } = run.clone();
            (
                partition,
                first_write,
                last_write,
                changes,
                erased_through,
                owes_erasure,
                heads.pair(),
                bodies.map(ListedFile::pair),
            )
        };
        let [keys, chains] = [idempotency_keys, scope_chains].map(|file| file.clone().map(ListedFile::pair));
        let values =
            serde_json::to_vec(&(version, recipients, Vec::from_iter(runs.iter().map(run)), keys, chains));
        Digest::of_fields([&b"tideline files"[..], &values.expect("plain data")])
    }
}

impl ListedFile {
    pub fn of(file: &[u8]) -> Self {
        Self { bytes: file.len() as u64, digest: Digest::of(file).to_string(), nonce: None }
    }

    fn pair(self) -> (u64, String) {
        (self.bytes, self.digest)
    }

    pub fn name(&self, prefix: &str, suffix: &str) -> String {
        let nonce = self.nonce.map(|it| format!("{it:08x}")).unwrap_or_default();
        format!("{prefix}-{:.16}{nonce}{suffix}", self.digest)
    }

    pub fn check(&self, file: &[u8]) -> Result<()> {
        ensure!(file.len() as u64 == self.bytes, "its length is not the one in the manifest");
        ensure!(Self::of(file).digest == self.digest, "its checksum is not the one in the manifest");
        Ok(())
    }
}

impl Run {
    pub fn heads_file(&self) -> (String, &ListedFile) {
        (self.heads.name(&self.prefix(), HEADS), &self.heads)
    }

    pub fn bodies_file(&self) -> Option<(String, &ListedFile)> {
        self.bodies.as_ref().map(|file| (file.name(&self.prefix(), BODIES), file))
    }

    pub fn files(&self) -> impl Iterator<Item = (String, &ListedFile)> {
        [self.heads_file()].into_iter().chain(self.bodies_file())
    }

    fn prefix(&self) -> String {
        format!("{}-{}-{:016}", self.partition.modulus, self.partition.residue, self.last_write.0)
    }
}

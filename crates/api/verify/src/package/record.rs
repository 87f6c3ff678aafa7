//! The files of a package that hold the scope's history, with one record for each id.
//!
//! A file is a list of records in postcard, compressed by zstd. Postcard has no tags, so these types can never change.

use std::io::Read;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{ChainId, Event, EventKind, salted, sha256};
use tideline_model::{Digest, Salt, Snapshot};

/// No file is larger when it is decompressed. Only one id with many huge versions can come near it.
const MAX_PLAIN_BYTES: usize = 1 << 30;

/// All that happened to one id in the scope.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: Field,
    /// In the order of their writes' numbers, and within a write of their chains.
    pub events: Vec<RecordedEvent>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedEvent {
    pub number: Snapshot,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    WithheldVersion([u8; 32]),
    /// The text, the vectors, and each attribute by its place.
    Version(Vec<Field>),
    Leave,
    Purge,
    /// An attribute's place, and what a patch did to it.
    Edit(u8, Field),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Field {
    /// Its salted digest.
    Withheld([u8; 32]),
    /// Its salt and its bytes.
    Shown([u8; 16], #[serde(with = "serde_bytes")] Vec<u8>),
}

impl Field {
    pub(super) fn digest(&self) -> Digest {
        match self {
            Self::Withheld(digest) => Digest(*digest),
            Self::Shown(salt, bytes) => salted(Salt(*salt), bytes),
        }
    }

    pub(super) fn into_bytes(self) -> Option<Vec<u8>> {
        if let Self::Shown(_, bytes) = self { Some(bytes) } else { None }
    }
}

impl Content {
    pub(super) fn chain(&self) -> ChainId {
        if let &Self::Edit(place, _) = self {
            ChainId::of_attribute(place.into())
        } else {
            ChainId::DOCUMENTS
        }
    }

    pub(super) fn event(&self, tag: Digest) -> Event {
        let (kind, content) = match self {
            Self::WithheldVersion(digest) => (EventKind::Enter, Digest(*digest)),
            Self::Version(fields) => {
                let digests = Vec::from_iter(fields.iter().map(|field| field.digest().0));
                (EventKind::Enter, sha256([digests.as_flattened()]))
            }
            Self::Leave => (EventKind::Leave, Digest::default()),
            Self::Purge => (EventKind::Purge, Digest::default()),
            Self::Edit(_, Field::Shown(salt, bytes)) => {
                (EventKind::Edit, salted(Salt(*salt), &sha256([&bytes[..]]).0))
            }
            Self::Edit(_, withheld) => (EventKind::Edit, withheld.digest()),
        };
        Event { tag, kind, content }
    }
}

impl Record {
    pub fn encode_all(records: &[Self]) -> Result<Vec<u8>> {
        let plain = postcard::to_stdvec(records)?;
        ensure!(plain.len() <= MAX_PLAIN_BYTES, "a document's history is too large for a package");
        Ok(zstd::bulk::compress(&plain, 1)?)
    }

    pub fn decode_all(file: &[u8]) -> Result<Vec<Self>> {
        let mut plain = Vec::with_capacity(2 * file.len());
        zstd::Decoder::with_buffer(file)?.take(MAX_PLAIN_BYTES as u64 + 1).read_to_end(&mut plain)?;
        ensure!(plain.len() <= MAX_PLAIN_BYTES, "it is larger than any package's file");
        let (records, rest) = postcard::take_from_bytes(&plain)?;
        ensure!(rest.is_empty(), "it goes on after its last record");
        Ok(records)
    }
}

//! The hash chains of a collection's scopes, by which one scope's history can be checked without any other's.
//!
//! A scope has one chain for its documents, and one for each attribute that has been patched in it. They are built
//! from salted digests of single fields, so that any field can be withheld without becoming guessable. A scoped
//! receipt signs their [`root`]. `docs/reference/packages.md` defines all of this, and none of it may ever change.
//!
//! The digests are SHA-256. Most inputs are short, and on those it takes half of BLAKE3's time.

mod answers;
mod base;
mod chains;
mod event;
mod keys;
mod mask;
mod replay;
mod table;

use std::cmp::Ordering;

pub use answers::{Homes, ScopePage};
pub use base::BaseSum;
pub use chains::{Link, ScopeChains, ScopeRoot};
pub use event::{Event, EventKind, Step, WriteEvents, events_of_document};
pub use keys::{ScopeKeys, Tracer, operation_bytes};
pub use mask::{ChainMask, MaskKey};
pub use replay::Replay;
use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use crate::{AttributeKind, Digest, Metric, Salt, Schema, Snapshot, Value};

/// Stands for a value of `cluster_by`, which may be long, and may be a client's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScopeId(pub Digest);

/// The order of the bytes. Integers give it without a call of `memcmp`, which every node would make for every link.
impl Ord for ScopeId {
    fn cmp(&self, other: &Self) -> Ordering {
        let halves = |id: &Self| [0, 1].map(|half| u128::from_be_bytes(id.0.0.as_chunks().0[half]));
        halves(self).cmp(&halves(other))
    }
}

impl PartialOrd for ScopeId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl ScopeId {
    pub fn of(value: &Value) -> Self {
        Self(sha256([&value.tagged()[..]]))
    }
}

/// One of a scope's chains: 0 for its documents, or one more than the place of a patched attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChainId(pub u16);

impl ChainId {
    pub const DOCUMENTS: Self = Self(0);
    /// No chain has this number. It marks the traces that hold [`Kin`](crate::Kin).
    pub(crate) const KIN: Self = Self(u16::MAX);

    pub fn of_attribute(place: usize) -> Self {
        Self(place as u16 + 1)
    }

    /// The attribute's place, or `None` for the chain of documents.
    pub fn place(self) -> Option<usize> {
        usize::from(self.0).checked_sub(1)
    }
}

/// One chain at some moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    /// The digest of what the scope held when the chains began. It is zero if that was nothing.
    pub base: Digest,
    /// The digest of all writes since then.
    pub head: Digest,
}

impl Chain {
    /// Adds a write. `events` is the [`Event::digest_of_all`] of what it did to this chain.
    pub fn extend(&mut self, number: Snapshot, events: Digest) {
        self.head = sha256([&self.head.0[..], &number.0.to_le_bytes(), &events.0]);
    }

    /// What stands for the chain in a root.
    pub fn salted(&self, salt: Salt) -> Digest {
        salted(salt, [self.base.0, self.head.0].as_flattened())
    }
}

pub fn sha256<'a>(pieces: impl IntoIterator<Item = &'a [u8]>) -> Digest {
    let mut hasher = Sha256::new();
    pieces.into_iter().for_each(|piece| hasher.update(piece));
    Digest(hasher.finalize().into())
}

pub fn sha256_of_stream(mut stream: impl std::io::Read) -> std::io::Result<Digest> {
    let mut hasher = Sha256::new();
    std::io::copy(&mut stream, &mut hasher).map(|_| Digest(hasher.finalize().into()))
}

/// A digest that says nothing about `bytes` to anyone who lacks the salt.
pub fn salted(salt: Salt, bytes: &[u8]) -> Digest {
    sha256([&salt.0[..], bytes])
}

/// What a receipt signs of a scope as of some snapshot. `chains` must ascend, and have been [`Chain::salted`].
pub fn root(
    settings: Digest,
    scope: ScopeId,
    as_of: Snapshot,
    chains: impl IntoIterator<Item = (ChainId, Digest)>,
) -> Digest {
    let mut hasher = Sha256::new_with_prefix(settings.0);
    hasher.update(scope.0.0);
    hasher.update(as_of.0.to_le_bytes());
    for (id, chain) in chains {
        hasher.update(id.0.to_le_bytes());
        hasher.update(chain.0);
    }
    Digest(hasher.finalize().into())
}

/// The digest of all that an answer depends on besides the documents. The chains began after the write `since`.
/// The schema's own attributes are ignored: each counts by its [`attribute_digest`], so that it can stay unnamed.
pub fn settings_digest(schema: &Schema, since: Snapshot, attributes: &[Digest]) -> Digest {
    let optional = |text: &Option<String>| text.as_ref().map(|it| format!("={it}")).unwrap_or_default();
    let metric = match schema.metric {
        Metric::Dot => "dot",
        Metric::Cosine => "cosine",
    };
    let texts = [
        "tideline scope".to_owned(),
        since.to_string(),
        optional(&schema.dimensions.map(|it| it.to_string())),
        metric.to_owned(),
        optional(&schema.cluster_by),
        optional(&schema.model),
        u32::from(schema.token_rule).to_string(),
    ];
    let texts = texts.map(|text| sha256([text.as_bytes()]));
    sha256(texts.iter().chain(attributes).map(|digest| &digest.0[..]))
}

pub fn attribute_digest(salt: Salt, name: &str, kind: AttributeKind) -> Digest {
    let kind = match kind {
        AttributeKind::Keyword => "keyword",
        AttributeKind::Integer => "integer",
        AttributeKind::Boolean => "boolean",
        AttributeKind::Keywords => "keywords",
        AttributeKind::Date => "date",
        AttributeKind::Text => "text",
    };
    salted(salt, format!("{kind} {name}").as_bytes())
}

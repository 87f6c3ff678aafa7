//! A *commit note* says that the log has committed a part, and as which write. A part alone says neither.
//!
//! A note is stored as a record in the files of parts, and stays as long as its part. Its bytes are `TLN1`, which
//! begins no part, and then the encoded [`Note`]. All nodes make the same bytes for one write, so a note is looked
//! up by its hash, as a part is.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{CollectionUid, Digest};
use tideline_state::{ChainLink, LogPlace, ShardRef};

use super::Part;

const MAGIC: &[u8] = b"TLN1";

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Note {
    pub uid: CollectionUid,
    /// The name of the part.
    pub part: Digest,
    /// The shard's previous write and this one, each with the shard's hash chain after it.
    pub after: ChainLink,
    pub write: ChainLink,
    pub commit: LogPlace,
}

impl Note {
    /// No record that is longer than this is a note.
    pub const MAX_BYTES: usize = 512;

    pub fn record(&self, shard: ShardRef) -> Part {
        let bytes = Bytes::from([MAGIC, &tideline_codec::encode(self)].concat());
        assert!(bytes.len() <= Self::MAX_BYTES, "a note has a fixed number of fixed fields");
        Part { shard, name: Digest::of(&bytes), bytes }
    }

    /// Returns `None` if the record with this name is a part, or is damaged.
    pub fn in_record(name: Digest, bytes: &[u8]) -> Option<Self> {
        let encoded = bytes.strip_prefix(MAGIC).filter(|_| Digest::of(bytes) == name)?;
        tideline_codec::decode(encoded).ok()
    }
}

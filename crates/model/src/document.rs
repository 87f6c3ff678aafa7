use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Digest, DocId};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub id: DocId,
    /// Empty if the document has none.
    pub text: String,
    /// As it is scored: under `cosine` it was scaled once, when the write was admitted.
    pub vector: Option<Vec<f32>>,
    pub attributes: BTreeMap<String, Value>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Keyword(String),
    Integer(i64),
    Boolean(bool),
}

/// What a write does to one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Upsert(Document),
    Delete(DocId),
}

/// Changes that take effect together. No id appears twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub changes: Vec<Change>,
}

impl Document {
    /// Frozen: hash chains in receipts and archives are built from it.
    pub fn digest(&self) -> Digest {
        let vector: Vec<u8> = self.vector.iter().flatten().flat_map(|x| x.to_le_bytes()).collect();
        let attributes: Vec<_> = self.attributes.iter().map(|(name, value)| (name, value.tagged())).collect();
        let attributes = attributes.iter().flat_map(|(name, value)| [name.as_bytes(), value]);
        let head = [b"upsert", self.id.as_str().as_bytes(), self.text.as_bytes(), &vector];
        Digest::of_fields(head.into_iter().chain(attributes))
    }
}

impl Value {
    fn tagged(&self) -> Vec<u8> {
        match self {
            Value::Keyword(word) => [b"k", word.as_bytes()].concat(),
            Value::Integer(number) => [&b"i"[..], &number.to_le_bytes()].concat(),
            Value::Boolean(flag) => vec![b'b', u8::from(*flag)],
        }
    }
}

impl Change {
    pub fn id(&self) -> &DocId {
        match self {
            Change::Upsert(document) => &document.id,
            Change::Delete(id) => id,
        }
    }

    pub fn digest(&self) -> Digest {
        match self {
            Change::Upsert(document) => document.digest(),
            Change::Delete(id) => Digest::of_fields([b"delete", id.as_str().as_bytes()]),
        }
    }
}

impl Write {
    /// The same for any order of the changes and any number of shards.
    pub fn digest(&self) -> Digest {
        Digest::of_set(self.changes.iter().map(Change::digest))
    }
}

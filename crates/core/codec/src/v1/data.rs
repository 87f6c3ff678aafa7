//! Parts, manifests and the rows of segments.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Digest, Link, Snapshot};

#[derive(Serialize, Deserialize)]
pub struct Part {
    salt: u128,
    shares: Vec<Share>,
}

#[derive(Serialize, Deserialize)]
struct Share {
    restores: Option<Link>,
    changes: Vec<Change>,
}

#[derive(Serialize, Deserialize)]
enum Change {
    Upsert(Document),
    Delete(String),
    Purge(String),
    Erased { id: String, content: Digest },
}

#[derive(Serialize, Deserialize)]
struct Document {
    id: String,
    text: String,
    vector: Option<Vec<f32>>,
    attributes: BTreeMap<String, Value>,
}

#[derive(Serialize, Deserialize)]
pub enum Value {
    Keyword(String),
    Integer(i64),
    Boolean(bool),
}

#[derive(Serialize, Deserialize)]
pub struct Listing {
    durable: Snapshot,
    files: Vec<SegmentFile>,
}

#[derive(Serialize, Deserialize)]
struct SegmentFile {
    digest: Digest,
    length: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Rows {
    pub dimensions: Option<u32>,
    pub ids: String,
    pub id_ends: Vec<usize>,
    pub numbers: Vec<Snapshot>,
    pub digests: Vec<Digest>,
    pub by_id: Vec<u32>,
    pub first_number: Snapshot,
    pub last_number: Snapshot,
    pub lengths: Vec<u32>,
    pub columns: BTreeMap<String, Column>,
    pub vectors: Blobs,
    pub records: Blobs,
    pub marks: BTreeMap<u32, Mark>,
    pub chains: Vec<(Snapshot, Digest)>,
}

#[derive(Serialize, Deserialize)]
pub struct Column {
    keys: Vec<u8>,
    key_ends: Vec<usize>,
    holders: Vec<u32>,
    starts: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Blobs {
    ends: Vec<usize>,
    checksums: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
pub enum Mark {
    Purge,
    Erased(Digest),
}

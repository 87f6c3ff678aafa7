//! The log's commands, and the state that they made.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::data::Value;
use super::{CollectionId, Digest, Link, NodeId, ShardId, Snapshot};

type Incarnation = Snapshot;
type PublicKey = [u8; 32];
type Key = [u8; 16];
type IdBits = [u8; 16];

#[derive(Serialize, Deserialize)]
pub enum Command {
    AddNodes(Vec<NodeSpec>),
    DrainNode { node: NodeId, draining: bool },
    RemoveNode(NodeId),
    Register { node: NodeId, replaces: Option<Incarnation>, nonce: u64 },
    CreateInGroups { spec: CollectionSpec, seen: Snapshot },
    DropCollection(CollectionId),
    Commit(Commit),
    Report { node: NodeId, incarnation: Incarnation, progress: Vec<Progress>, keep: Backlog },
    MoveReplica { shard: ShardKey, placed_at: Snapshot, from: NodeId, to: NodeId },
    CancelMove { shard: ShardKey, placed_at: Snapshot },
    Tick(u64),
    BeginRestoreInGroups { spec: CollectionSpec, seen: Snapshot, origin: Origin },
    Restore(Restore),
    PlaceHold { collection: CollectionId, label: String },
    ReleaseHold { collection: CollectionId, label: String, placed_at: Snapshot },
    AddSigner { key: PublicKey, node: NodeId },
    RotateSigners { seen: Snapshot },
    CreateKey(ApiKey),
    RevokeKey(String),
    CreateCollection { spec: CollectionSpec, seen: Snapshot },
    BeginRestore { spec: CollectionSpec, seen: Snapshot, origin: Origin },
}

#[derive(Serialize, Deserialize)]
pub struct NodeSpec {
    id: NodeId,
    name: String,
    address: String,
    url: String,
    machine: String,
    zone: String,
}

#[derive(Serialize, Deserialize)]
pub struct CollectionSpec {
    name: String,
    schema: Schema,
    shards: Option<u32>,
    replicas: Option<u32>,
}

#[derive(Serialize, Deserialize)]
struct Schema {
    dimensions: Option<u32>,
    metric: Metric,
    attributes: BTreeMap<String, AttributeKind>,
    cluster_by: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Metric {
    Dot,
    Cosine,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum AttributeKind {
    Keyword,
    Integer,
    Boolean,
}

#[derive(Serialize, Deserialize)]
pub struct Commit {
    collection: CollectionId,
    key: Key,
    digest: Digest,
    expires: Snapshot,
    parts: Vec<PartCopies>,
    purges: bool,
    checked_at: Option<Snapshot>,
}

#[derive(Serialize, Deserialize)]
struct PartCopies {
    shard: ShardId,
    name: Digest,
    bytes: u64,
    changes: Digest,
    ids: IdBits,
    holders: Vec<(NodeId, Incarnation)>,
}

#[derive(Serialize, Deserialize)]
pub struct Progress {
    shard: ShardKey,
    since: Snapshot,
    durable: Snapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Backlog {
    writes: u64,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct ShardKey {
    collection: CollectionId,
    shard: ShardId,
}

#[derive(Serialize, Deserialize)]
pub struct Origin {
    created: Snapshot,
    last_write: Snapshot,
    through: Snapshot,
    chain: Digest,
    signers: BTreeSet<PublicKey>,
    holds: BTreeSet<String>,
}

#[derive(Serialize, Deserialize)]
pub struct Restore {
    commit: Commit,
    after: Digest,
    head: Link,
    shard_heads: Vec<Link>,
}

#[derive(Serialize, Deserialize)]
pub struct ApiKey {
    name: String,
    hash: Digest,
    grant: Grant,
}

#[derive(Serialize, Deserialize)]
struct Grant {
    role: Role,
    collections: Option<BTreeSet<String>>,
    wall: Option<Filter>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Role {
    Read,
    Write,
    Admin,
}

/// Only the filters of API keys were stored, and they could not hold a `match`.
#[derive(Serialize, Deserialize)]
enum Filter {
    In { attribute: String, values: Vec<Value> },
    Range { attribute: String, min: i64, max: i64 },
    And(Vec<Filter>),
    Or(Vec<Filter>),
    Not(Box<Filter>),
}

#[derive(Serialize, Deserialize)]
pub struct Ledger {
    position: Snapshot,
    placed_at: Snapshot,
    ticks: u64,
    nodes: BTreeMap<NodeId, Node>,
    removed_nodes: BTreeSet<NodeId>,
    collections: BTreeMap<CollectionId, Collection>,
    names: BTreeMap<String, CollectionId>,
    dropped: BTreeMap<String, Snapshot>,
    skipped: u64,
    discarded_at: Snapshot,
    signers: BTreeMap<PublicKey, Signer>,
    rotated_at: Snapshot,
    api_keys: ApiKeys,
}

#[derive(Serialize, Deserialize)]
struct Node {
    spec: NodeSpec,
    incarnation: Option<Incarnation>,
    draining: bool,
    nonce: u64,
}

#[derive(Serialize, Deserialize)]
struct Collection {
    id: CollectionId,
    name: String,
    schema: Schema,
    replicas: u32,
    last_write: Snapshot,
    chain: Digest,
    shards: Vec<Shard>,
    holds: BTreeMap<String, Snapshot>,
    origin: Option<Origin>,
    is_restoring: bool,
}

#[derive(Serialize, Deserialize)]
struct Shard {
    replicas: Vec<Replica>,
    moving: Option<Move>,
    placed_at: Snapshot,
    trimmed: Link,
    pending: Vec<Pending>,
    last_purge: Snapshot,
}

#[derive(Serialize, Deserialize)]
struct Replica {
    node: NodeId,
    since: Snapshot,
    durable: Option<Snapshot>,
}

#[derive(Serialize, Deserialize)]
struct Move {
    from: NodeId,
    to: Replica,
    through: Snapshot,
}

#[derive(Serialize, Deserialize)]
struct Pending {
    link: Link,
    collection_chain: Digest,
    part: Digest,
    bytes: u64,
    ids: IdBits,
}

#[derive(Serialize, Deserialize)]
struct Signer {
    node: String,
    since: Snapshot,
}

#[derive(Serialize, Deserialize)]
struct ApiKeys {
    valid: BTreeMap<Digest, ApiKey>,
    names: BTreeMap<String, Digest>,
}

#[derive(Serialize, Deserialize)]
pub struct Keys {
    generations: Vec<Generation>,
}

#[derive(Serialize, Deserialize)]
struct Generation {
    ends_at_tick: u64,
    expires: Snapshot,
    writes: BTreeMap<Key, ([u8; 16], Snapshot)>,
}

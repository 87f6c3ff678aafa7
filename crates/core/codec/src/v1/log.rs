//! A voter's journal, snapshot and bootstrap state, with the types of openraft 0.10.2 that are in them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::NodeId;
use super::state::{Command, Keys, Ledger};

#[derive(Serialize, Deserialize)]
pub enum Record {
    Vote(Vote),
    Reserve(u32),
    Whole,
    Entry(Entry),
    Truncate(u64),
    Purge(LogId),
}

#[derive(Serialize, Deserialize)]
pub struct Vote {
    leader_id: LeaderId,
    committed: bool,
}

#[derive(Serialize, Deserialize)]
struct LeaderId {
    term: u64,
    node_id: NodeId,
}

#[derive(Serialize, Deserialize)]
pub struct LogId {
    leader_id: LeaderId,
    index: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Entry {
    log_id: LogId,
    payload: Payload,
}

#[derive(Serialize, Deserialize)]
enum Payload {
    Blank,
    Normal(Box<Command>),
    Membership(Membership),
}

#[derive(Serialize, Deserialize)]
struct Membership {
    configs: Vec<BTreeSet<NodeId>>,
    nodes: BTreeMap<NodeId, Address>,
}

#[derive(Serialize, Deserialize)]
struct Address {
    addr: String,
}

#[derive(Serialize, Deserialize)]
struct StoredMembership {
    log_id: Option<LogId>,
    membership: Membership,
}

#[derive(Serialize, Deserialize)]
pub struct SnapshotMeta {
    last_log_id: Option<LogId>,
    last_membership: StoredMembership,
    snapshot_id: String,
}

#[derive(Serialize, Deserialize)]
pub struct State {
    ledger: Ledger,
    keys: Keys,
}

#[derive(Serialize, Deserialize)]
pub struct Tip {
    term: u64,
    leader: NodeId,
    index: u64,
}

//! One replica of one shard, and the state that its tasks share with searches and peers.

mod copy;
mod follow;
mod gather;
mod replay;
mod upkeep;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_index::{Shard as Index, View};
use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Result, Schema, ShardId, Snapshot};
use tideline_runtime::{Charge, Disk};
use tideline_state::{Backlog, Ledger, Progress, Shard, ShardKey};
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use crate::Replication;
use crate::messages::Supply;

const FOLDER: &str = "shards";
/// The memory of a replica's tasks and state, before it holds anything.
pub const EMPTY_REPLICA_BYTES: u64 = 8 << 10;
/// How long a search waits for a replica that has to get a part from its peers, and so can ask two of
/// them. After that it is better off with one of the majority that stored the part.
const PATIENCE_WITH_FETCH: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Of a collection that has just been created. Searches wait the moment that it takes.
    Starting,
    /// Checking its files, replaying the log, or comparing its content with the ledger's chain.
    Rejoining,
    Copying {
        from: NodeId,
        copied_bytes: u64,
        total_bytes: u64,
    },
    Serving,
    /// What it needs is damaged or missing on every replica. It keeps asking.
    Lost(Error),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardKey,
    pub phase: Phase,
    pub applied: Snapshot,
    pub durable: Snapshot,
    /// The writes that it knows of and has yet to apply.
    pub lag: Backlog,
}

pub(crate) struct Replica {
    pub key: ShardKey,
    me: NodeId,
    /// What the ledger wants it to be; `None` if the ledger has no such replica.
    goal: watch::Sender<Option<Goal>>,
    state: watch::Sender<State>,
    /// The newest write that a reader has asked for.
    wanted: watch::Sender<Snapshot>,
    /// Rung when the index may be worth merging, or have purged content to erase.
    pub grown: Notify,
    /// What it keeps on the heap, in the node's account.
    memory: Mutex<Charge>,
}

#[derive(Clone)]
struct Goal {
    schema: Arc<Schema>,
    shard: Arc<Shard>,
    since: Snapshot,
}

struct State {
    phase: Phase,
    /// `None` before it is opened, during a copy, and if it is damaged.
    index: Option<Arc<Index>>,
    /// The files were found damaged, and stay as they are until a copy has replaced them.
    is_damaged: bool,
    /// A read has failed a checksum since the index was opened.
    is_suspect: bool,
    /// The `since` of the last goal that it reached.
    since: Option<Snapshot>,
    /// Why the last checkpoint failed, if it did.
    disk_error: Option<Error>,
    /// The writes whose parts it has asked its peers for, so far in vain.
    sought: BTreeSet<Snapshot>,
}

impl Phase {
    pub fn takes_searches(&self) -> bool {
        matches!(self, Phase::Starting | Phase::Serving)
    }
}

impl Replica {
    pub fn start(node: Arc<Replication>, key: ShardKey, ledger: &Ledger, is_new: bool) -> Arc<Self> {
        let is_founder =
            |shard: &Arc<Shard>| shard.holder(node.me()).is_some_and(|me| me.since.0 == key.collection.0);
        let is_founder = is_new && ledger.shard(key).is_some_and(is_founder);
        let phase = if is_founder { Phase::Starting } else { Phase::Rejoining };
        let state = State {
            phase,
            index: None,
            is_damaged: false,
            is_suspect: false,
            since: None,
            disk_error: None,
            sought: BTreeSet::new(),
        };
        let (goal, state) = (watch::Sender::new(None), watch::Sender::new(state));
        let wanted = watch::Sender::default();
        let memory = Mutex::new(node.host.memory.charge(EMPTY_REPLICA_BYTES));
        let replica =
            Arc::new(Self { key, me: node.me(), goal, state, wanted, grown: Notify::new(), memory });
        replica.aim(ledger);
        tokio::spawn(follow::run(node, replica.clone()));
        replica
    }

    /// Wakes the replica if `ledger` has changed its shard.
    pub fn aim(&self, ledger: &Ledger) {
        let goal = ledger.collection_by_id(self.key.collection).ok().and_then(|collection| {
            let shard = collection.shard(self.key.shard)?;
            Some(Goal {
                since: shard.holder(self.me)?.since,
                schema: collection.schema.clone(),
                shard: shard.clone(),
            })
        });
        let address = |goal: &Option<Goal>| goal.as_ref().map(|goal| Arc::as_ptr(&goal.shard));
        self.goal.send_if_modified(|old| {
            let changed = address(old) != address(&goal);
            *old = goal;
            changed
        });
    }

    /// What [`Self::view`] gives if it need not wait and does not fail.
    pub fn view_at_once(&self, needs: Snapshot, at: Snapshot) -> Option<View> {
        let state = self.state.borrow();
        let index =
            state.index.as_ref().filter(|_| state.phase == Phase::Serving && state.applied() >= needs)?;
        Some(index.view(at))
    }

    /// Waits until write `needs` is applied.
    pub async fn view(&self, needs: Snapshot, at: Snapshot) -> Result<View> {
        if *self.wanted.borrow() < needs {
            self.wanted.send_modify(|wanted| *wanted = needs.max(*wanted));
        }
        let mut states = self.state.subscribe();
        let is_decided = |state: &State| match state.phase {
            Phase::Starting => false,
            Phase::Serving => state.applied() >= needs,
            _ => true,
        };
        _ = timeout(PATIENCE_WITH_FETCH, states.wait_for(is_decided)).await;
        let state = states.wait_for(|state| is_decided(state) || state.lacks_a_part_for(needs)).await;
        let state = state.expect("the replica holds the sender");
        match (&state.phase, &state.index) {
            _ if !is_decided(&state) => {
                Err(Error::new(ErrorCode::ShardUnavailable, format!("lacks a part, up to write {needs}")))
            }
            (Phase::Serving, Some(index)) => Ok(index.view(at)),
            (Phase::Lost(cause), _) => Err(cause.clone()),
            _ => Err(Error::new(ErrorCode::ShardRejoining, "the replica is rejoining")),
        }
    }

    /// The index, for a peer that wants a copy with at least this write.
    pub fn index_through(&self, write: Snapshot) -> Supply<Arc<Index>> {
        let state = self.state.borrow();
        match &state.index {
            Some(index) if index.applied() >= write => Supply::Here(index.clone()),
            Some(_) => Supply::Absent,
            None if state.is_damaged => Supply::Absent,
            None => Supply::Unknown,
        }
    }

    pub fn suspect(&self) {
        self.state.send_if_modified(|state| {
            let was_serving = state.phase == Phase::Serving;
            if was_serving {
                (state.phase, state.is_suspect) = (Phase::Rejoining, true);
            }
            was_serving
        });
        self.goal.send_modify(|_| {});
    }

    /// A rejoining replica is behind through no fault of the writers, and may still store their parts.
    pub fn lags_by(&self, limit: Backlog) -> bool {
        self.phase() == Phase::Serving && self.status().lag.exceeds(limit)
    }

    pub fn reason_for_lag(&self) -> Error {
        let overloaded = || Error::new(ErrorCode::Overloaded, format!("its replica of {} lags", self.key));
        self.state.borrow().disk_error.clone().unwrap_or_else(overloaded)
    }

    /// Only a replica that has proven its content may be counted on.
    pub fn progress(&self) -> Option<Progress> {
        let state = self.state.borrow();
        let index = state.index.as_ref().filter(|_| state.phase == Phase::Serving)?;
        Some(Progress { shard: self.key, since: state.since?, durable: index.erased_through() })
    }

    pub fn phase(&self) -> Phase {
        self.state.borrow().phase.clone()
    }

    pub fn status(&self) -> ReplicaStatus {
        let (applied, durable) =
            self.index().map(|index| (index.applied(), index.durable())).unwrap_or_default();
        let lag = self.goal().map(|goal| goal.shard.backlog_after(applied)).unwrap_or_default();
        ReplicaStatus { shard: self.key, phase: self.phase(), applied, durable, lag }
    }

    /// Follows each change to its segments.
    fn update_memory(&self) {
        let mut memory = self.memory.lock();
        memory.resize(EMPTY_REPLICA_BYTES + self.index().map_or(0, |index| index.heap_bytes()));
    }

    fn goal(&self) -> Option<Goal> {
        self.goal.borrow().clone()
    }

    fn index(&self) -> Option<Arc<Index>> {
        self.state.borrow().index.clone()
    }

    pub fn serving_index(&self) -> Option<Arc<Index>> {
        let state = self.state.borrow();
        state.index.clone().filter(|_| state.phase == Phase::Serving)
    }

    fn set_phase(&self, phase: Phase) {
        self.state.send_modify(|state| state.phase = phase);
    }

    fn folder(&self) -> String {
        format!("{FOLDER}/{}-{}", self.key.collection, self.key.shard)
    }
}

impl State {
    fn applied(&self) -> Snapshot {
        self.index.as_ref().map(|index| index.applied()).unwrap_or_default()
    }

    fn lacks_a_part_for(&self, needs: Snapshot) -> bool {
        self.sought.iter().any(|&write| self.applied() < write && write <= needs)
    }
}

/// The replicas that have folders.
pub(crate) fn on_disk(disk: &dyn Disk) -> io::Result<Vec<ShardKey>> {
    let parse = |name: &String| {
        let (collection, shard) = name.split_once('-')?;
        Some(ShardKey {
            collection: CollectionId(collection.parse().ok()?),
            shard: ShardId(shard.parse().ok()?),
        })
    };
    Ok(disk.list(FOLDER)?.iter().filter_map(parse).collect())
}

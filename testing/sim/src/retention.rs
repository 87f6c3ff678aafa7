//! A client with a collection of its own, which it restores, adds to, purges and reads back.
//!
//! It sends one request at a time, again and again until it is answered, so it always knows exactly
//! what the collection must say. In the end no disk may hold a note that it purged.

mod closing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tideline_corpus::SeededRng;
use tideline_model::{
    Answer, AttributeKind, Change, Digest, DocId, Document, Edit, ErrorCode, HistoryPage, Operation, Patch,
    Ranking, Result, Schema, Search, Snapshot, TextQuery, Value, Write,
};
use tideline_node::Node;
use tideline_reference::History;
use tideline_search::{Options, Salvage};
use tideline_state::{Backup, Collection, CollectionSpec, LifeStep, Origin};
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::AbortHandle;

use crate::cluster::Cluster;

const COLLECTION: &str = "memos";
const NOTE: &str = "privileged-";
const TIMEOUT_MS: u64 = 4_000;
const MAX_THINK_TIME_MS: u64 = 400;
const RESTORED_RUNS: usize = 3;
/// The share of steps before which a client that closes its collection does so.
const CLOSING_PERCENT: u64 = 25;

#[derive(Clone, Copy)]
enum Step {
    Upsert,
    /// Patches the next memo to be purged, so that the patch also holds that memo's note.
    Patch,
    Repeat,
    Purge,
    SearchBeforePurge,
    Search,
    Salvage,
    History,
}

/// The hardest case for a purge. Each repeated write leaves parts that are never committed. Those of the first
/// hold the note that is purged, and those of the second keep the file that they share from being deleted whole.
const HARD_PURGE: &[Step] = &[
    Step::Patch,
    Step::Upsert,
    Step::Repeat,
    Step::Purge,
    Step::SearchBeforePurge,
    Step::Upsert,
    Step::Repeat,
];
const PLANS: [&[Step]; 6] =
    [HARD_PURGE, &[Step::Upsert], &[Step::Patch], &[Step::Search], &[Step::Salvage], &[Step::History]];

#[derive(Clone)]
enum Request {
    Begin(CollectionSpec, Box<Origin>),
    Follow(CollectionSpec, Arc<str>, Backup),
    Life(LifeStep),
    /// A write while the collection takes none.
    RefusedWrite,
    Restore(Vec<(Snapshot, Write)>, Digest),
    /// A write and its index in `writes`, which is also its idempotency key.
    Write(Write, usize),
    Search(Snapshot),
    Salvage(Snapshot, Arc<Salvage>),
    History(Snapshot, Snapshot),
}

#[allow(clippy::large_enum_variant, reason = "there is only one at a time")]
enum Reply {
    Done,
    /// After a step in its life, the collection is like this.
    Shown(Arc<Collection>),
    Written(Snapshot),
    Found(Answer),
    Page(HistoryPage),
}

pub struct RetentionClient {
    rng: SeededRng,
    plan: VecDeque<Step>,
    /// The requests that are waiting. The first is sent again and again until it is answered.
    requests: VecDeque<Request>,
    call: Option<(oneshot::Receiver<Result<Reply>>, AbortHandle)>,
    wakes_ms: u64,
    is_winding_down: bool,
    closes: bool,
    /// How often the collection's replicas have been deleted.
    pub closings: u64,
    /// The acknowledged writes as they were sent, with nothing erased.
    writes: Vec<(Snapshot, Write)>,
    /// The newest snapshot that the restored archive knew.
    through: Snapshot,
    /// How many memos have been purged. They are purged in the order of their numbers, and never written again.
    purged: u64,
}

impl RetentionClient {
    pub fn new(mut rng: SeededRng, cluster: &Cluster) -> Self {
        let step = *rng.pick(&[1, 3, 1_000]);
        let shards = Some(*rng.pick(&[1, 2, 3]));
        let through = Snapshot((2 * RESTORED_RUNS as u64 + 2) * step);
        let mut this = Self {
            rng,
            plan: VecDeque::new(),
            requests: VecDeque::new(),
            call: None,
            wakes_ms: 0,
            is_winding_down: false,
            closes: false,
            closings: 0,
            writes: Vec::new(),
            through,
            purged: 0,
        };
        for _ in 0..RESTORED_RUNS {
            for is_patch in [false, this.rng.percent(50)] {
                let write = if is_patch { this.patch() } else { this.upserts() };
                this.writes.push((Snapshot((this.writes.len() as u64 + 2) * step), write));
            }
            let run = this.writes[this.writes.len() - 2..].to_vec();
            this.requests.push_back(Request::Restore(run, this.chain_at(through)));
        }
        let schema =
            Schema { attributes: [("note".to_owned(), AttributeKind::Keyword)].into(), ..Schema::default() };
        let replicas = Some(cluster.usual_replicas());
        let spec = CollectionSpec { name: COLLECTION.to_owned(), schema, shards, replicas };
        let origin = Origin {
            created: Snapshot(step),
            last_write: this.last_write(),
            through,
            chain: this.chain_at(through),
            signers: BTreeSet::new(),
            holds: BTreeSet::new(),
            hold_scopes: Default::default(),
            lost: Vec::new(),
            vague_through: None,
            added_at: Default::default(),
            names_changed_at: None,
            neighbours: Vec::new(),
            model_sketch: None,
            is_automatic: false,
        };
        this.requests.push_front(Request::Begin(spec, Box::new(origin)));
        this
    }

    /// Ends with one more purge. A restore that has not begun is given up, since drains may have left too few nodes for it.
    pub fn wind_down(&mut self) {
        self.is_winding_down = true;
        if matches!(self.requests.front(), Some(Request::Begin(..) | Request::Follow(..))) {
            self.plan.clear();
            self.requests.clear();
            self.call = None;
        } else {
            self.plan.extend(HARD_PURGE);
        }
    }

    pub fn unsettled(&self, cluster: &Cluster) -> Option<String> {
        if !(self.requests.is_empty() && self.plan.is_empty()) {
            return Some(format!("a request for {COLLECTION} is still not answered"));
        }
        let notes: BTreeSet<Vec<u8>> = (0..self.purged).map(|number| note(number).into_bytes()).collect();
        let erasing = cluster.machines.values().find_map(|machine| {
            let cluster_state = machine.process.as_ref()?.node.log.cluster_state();
            let erasing = cluster_state.collection(COLLECTION).ok()?.erasing();
            Some(format!("node {} is still erasing", erasing.first()?))
        });
        erasing.or_else(|| cluster.find_purged(NOTE, &notes))
    }

    pub fn step(&mut self, cluster: &Cluster) -> Result<(), String> {
        let Some((reply, task)) = &mut self.call else {
            if cluster.now_ms >= self.wakes_ms {
                self.send(cluster);
            }
            return Ok(());
        };
        let reply = match reply.try_recv() {
            Err(TryRecvError::Empty) if cluster.now_ms < self.wakes_ms => return Ok(()),
            reply => reply.ok(),
        };
        // If a write that we gave up on kept running, it could store its notes again after their purge.
        task.abort();
        let think_time_ms = if self.plan.is_empty() || !matches!(reply, Some(Ok(_))) {
            self.rng.below(MAX_THINK_TIME_MS)
        } else {
            0
        };
        self.call = None;
        self.wakes_ms = cluster.now_ms + think_time_ms;
        reply.map_or(Ok(()), |reply| self.check_reply(reply)).map_err(|why| format!("{COLLECTION}: {why}"))
    }

    fn send(&mut self, cluster: &Cluster) {
        if self.plan.is_empty() && !self.is_winding_down {
            self.plan.extend(*self.rng.pick(&PLANS));
        }
        if self.closes
            && self.requests.is_empty()
            && !self.plan.is_empty()
            && self.rng.percent(CLOSING_PERCENT)
        {
            self.plan_closing();
        }
        if let Some(step) = self.plan.pop_front_if(|_| self.requests.is_empty()) {
            let request = self.request_for(step);
            self.requests.push_back(request);
        }
        let process = &cluster.machines[self.rng.pick(&cluster.ids())].process;
        let (Some(request), Some(process)) = (self.requests.front().cloned(), process) else { return };
        let node = process.node.clone();
        let (sender, reply) = oneshot::channel();
        let task = process.runtime.spawn(async move { _ = sender.send(perform(&node, request).await) });
        self.call = Some((reply, task.abort_handle()));
        self.wakes_ms = cluster.now_ms + TIMEOUT_MS;
    }

    fn request_for(&mut self, step: Step) -> Request {
        let at = self.rng.pick(&self.writes).0;
        let count = self.writes.len();
        match step {
            Step::Upsert => Request::Write(self.upserts(), count),
            Step::Patch => Request::Write(self.patch(), count),
            Step::Repeat => Request::Write(self.writes[count - 1].1.clone(), count - 1),
            Step::Purge => Request::Write(Write::new(vec![Change::Purge(memo(self.purged))]), count),
            Step::SearchBeforePurge => Request::Search(self.writes[count - 2].0),
            Step::Search => Request::Search(at),
            Step::Salvage => {
                let statistics = Some(self.history().statistics(&search(at), at).into());
                Request::Salvage(at, Arc::new(Salvage { statistics }))
            }
            Step::History => Request::History(at, self.last_write()),
        }
    }

    /// Writes one or two memos, among them the next to be purged.
    fn upserts(&mut self) -> Write {
        let numbers = BTreeSet::from([self.purged, self.purged + self.rng.below(6)]);
        let upsert = |number| {
            let text = "bid ".repeat(self.rng.below(3) as usize) + &"rig ".repeat(self.rng.below(3) as usize);
            let attributes = [("note".to_owned(), Value::Keyword(note(number)))].into();
            Change::Upsert(Document { id: memo(number), text, attributes, ..Document::default() })
        };
        Write::new(numbers.into_iter().map(upsert).collect())
    }

    fn patch(&mut self) -> Write {
        let edit = Edit::new([("note".to_owned(), Operation::Set(Value::Keyword(note(self.purged))))].into());
        let mut write = Write::new(vec![Change::Patch(Patch::new(memo(self.purged), edit))]);
        write.salt(self.rng.next_u64().into());
        write
    }

    fn check_reply(&mut self, reply: Result<Reply>) -> Result<(), String> {
        match (self.requests[0].clone(), reply) {
            (_, Err(error)) if error.code.is_retryable() || error.code == ErrorCode::CorruptData => {
                return Ok(());
            }
            (Request::Begin(..) | Request::Follow(..), Err(error))
                if error.code == ErrorCode::InvalidRequest =>
            {
                return Ok(());
            }
            (Request::RefusedWrite, Err(error))
                if matches!(error.code, ErrorCode::Closed | ErrorCode::ReadOnly) => {}
            (Request::RefusedWrite, Ok(_)) => {
                return Err("a closed or following collection took a write".to_owned());
            }
            (Request::Life(LifeStep::Close { .. }), Ok(_)) => self.closings += 1,
            (_, Ok(Reply::Shown(collection))) => closing::check_replicas(&collection)?,
            (Request::Search(at), Err(error))
                if error.code == ErrorCode::SnapshotPurged && self.has_lost(at) => {}
            (_, Err(error)) => {
                return Err(format!("a valid request got an error that is not retryable: {error:?}"));
            }
            (Request::Write(_, place), Ok(Reply::Written(number))) if place < self.writes.len() => {
                let again = || format!("a repeated write took effect again, as {number}");
                (number == self.writes[place].0).then_some(()).ok_or_else(again)?;
            }
            (Request::Write(write, _), Ok(Reply::Written(number))) => {
                if number <= self.through.max(self.last_write()) {
                    return Err(format!("write {number} is not above the snapshots before it"));
                }
                self.purged += u64::from(write.purges());
                self.writes.push((number, write));
            }
            (Request::Search(at), Ok(_)) if self.has_lost(at) => {
                return Err(format!("purged snapshot {at} was served"));
            }
            (Request::Search(at) | Request::Salvage(at, _), Ok(Reply::Found(answer))) => {
                self.check_answer(at, &answer)?
            }
            (Request::History(after, _), Ok(Reply::Page(page))) => self.check_page(after, &page)?,
            _ => {}
        }
        self.requests.pop_front();
        Ok(())
    }

    fn check_answer(&self, at: Snapshot, answer: &Answer) -> Result<(), String> {
        let mut expected = self.history().search(&search(at), at).hits;
        expected.retain(|key| !self.is_purged(&key.id));
        let is_right =
            answer.hits.iter().map(|hit| &hit.key).eq(&expected) && answer.chain == self.chain_at(at);
        is_right.then_some(()).ok_or_else(|| format!("got {answer:?}, not {expected:?}"))
    }

    fn check_page(&self, after: Snapshot, page: &HistoryPage) -> Result<(), String> {
        let within = self.writes.iter().filter(|(number, _)| after < *number && *number <= page.through);
        let expected = within.map(|(number, write)| (*number, self.as_stored(*number, write)));
        expected
            .eq(page.writes.iter().cloned())
            .then_some(())
            .ok_or_else(|| format!("the history after {after} is not {page:?}"))
    }

    fn as_stored(&self, number: Snapshot, write: &Write) -> Write {
        let tracing = tideline_model::Tracing { keys: None, keeps_kin: true };
        let stored = |change: &Change| match self.is_purged(change.id()) {
            true => tracing.erase(change.clone(), number, None),
            false => change.clone(),
        };
        Write::new(write.changes.iter().map(stored).collect())
    }

    fn has_lost(&self, at: Snapshot) -> bool {
        self.history().live(at).any(|live| self.is_purged(&live.document.id))
    }

    fn is_purged(&self, id: &DocId) -> bool {
        *id < memo(self.purged)
    }

    fn last_write(&self) -> Snapshot {
        self.writes.last().map_or(Snapshot(0), |write| write.0)
    }

    fn chain_at(&self, at: Snapshot) -> Digest {
        let seen = self.writes.iter().filter(|write| write.0 <= at);
        seen.fold(Digest::default(), |chain, (number, write)| chain.then(*number, write.digest()))
    }

    fn history(&self) -> History {
        let mut history = History::default();
        self.writes.iter().for_each(|(number, write)| history.apply(*number, write));
        history
    }
}

fn memo(number: u64) -> DocId {
    format!("memo-{number:04}").into()
}

/// A keyword that parts and segments store uncompressed, so a search of the disk's bytes finds it.
fn note(number: u64) -> String {
    format!("{NOTE}{number:04}")
}

fn search(at: Snapshot) -> Search {
    Search { snapshot: Some(at), ..Search::top(Search::MAX_K, Ranking::Text(TextQuery::new("bid rig"))) }
}

async fn perform(node: &Node, request: Request) -> Result<Reply> {
    let Node { replication, searcher, .. } = node;
    let options = Options::default();
    match request {
        Request::Begin(spec, origin) => {
            node.begin_restore(spec, *origin, Default::default(), None).await.map(|_| Reply::Done)
        }
        Request::Follow(spec, archive, backup) => {
            node.follow(spec, archive, backup).await.map(|_| Reply::Done)
        }
        Request::Life(step) => node.take_step(COLLECTION, step).await.map(Reply::Shown),
        Request::RefusedWrite => {
            let write = Write::new(vec![Change::Delete(memo(0))]);
            replication.writer.write(COLLECTION, write, None).await.map(Reply::Written)
        }
        Request::Restore(writes, chain) => {
            replication.writer.restore(COLLECTION, writes, chain).await.map(|()| Reply::Done)
        }
        Request::Write(write, place) => {
            replication.writer.write(COLLECTION, write, Some(&place.to_string())).await.map(Reply::Written)
        }
        Request::Search(at) => searcher.search(COLLECTION, search(at), options).await.map(Reply::Found),
        Request::Salvage(at, known) => {
            searcher.salvage(COLLECTION, search(at), options, &known).await.map(Reply::Found)
        }
        Request::History(after, through) => {
            replication.history.page(COLLECTION, after, through).await.map(Reply::Page)
        }
    }
}

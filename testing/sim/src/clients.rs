//! Clients that send their requests to any node, and write down what comes back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tideline_corpus::{Adversary, SeededRng};
use tideline_model::{
    Answer, AttributeKind, Digest, Error, ErrorCode, Include, NodeId, PatchByFilter, Ranking, Report,
    ReportResult, Result, Search, Snapshot, Write,
};
use tideline_node::{Node, WriteTarget};
use tideline_search::{BatchedSearch, Options};
use tideline_state::CollectionSpec;
use tokio::sync::oneshot::{self, error::TryRecvError};
use tokio::task::AbortHandle;

use crate::check::{Acknowledged, Counted, Record, Served};
use crate::cluster::Cluster;

pub const COLLECTION: &str = "cases";
const WRITERS: usize = 3;
const SEARCHERS: usize = 3;
const MAX_THINK_TIME_MS: u64 = 500;
const TIMEOUT_MS: u64 = 4_000;

#[derive(Clone)]
enum Request {
    Create(CollectionSpec),
    /// As soon as this is acknowledged, writes and searches use the new attributes, on any node.
    AddAttributes(BTreeMap<String, AttributeKind>),
    /// Sent again until it is acknowledged, so every write's number is known in the end.
    Write {
        key: u64,
        write: Write,
        began_ms: u64,
    },
    /// Also sent until it is acknowledged. The write that it became is read back from the collection's history.
    Patch {
        key: u64,
        patch: PatchByFilter,
        began_ms: u64,
    },
    Search {
        search: Search,
        began_ms: u64,
    },
    /// They all name the batch's snapshot.
    Batch {
        searches: Vec<Search>,
        began_ms: u64,
    },
    Report {
        report: Report,
        began_ms: u64,
    },
}

#[allow(clippy::large_enum_variant, reason = "nearly every reply is an answer")]
enum Reply {
    Created,
    Added,
    Written(Snapshot),
    Patched { number: Snapshot, count: u64, write: Write },
    Found(Answer),
    FoundAll(Vec<Answer>),
    Counted(ReportResult),
}

#[derive(Default)]
struct Client {
    request: Option<Request>,
    call: Option<Call>,
    /// When it next sends, or gives up on its call.
    wakes_ms: u64,
    /// The page that it will ask for next, and the node that served the last one.
    next_page: Option<(Search, NodeId)>,
}

struct Call {
    to: NodeId,
    reply: oneshot::Receiver<Result<Reply>>,
    task: AbortHandle,
}

pub struct Clients {
    clients: Vec<Client>,
    adversary: Adversary,
    rng: SeededRng,
    pub record: Record,
    pub created: bool,
    pub may_add_attributes: bool,
    /// Whether the searchers mostly ask for families with excerpts, and for their next pages.
    pub reviews: bool,
    sends_batches: bool,
    keys_used: u64,
    /// `Some` after the faults: the nodes that have since served the whole collection.
    audited: Option<BTreeSet<NodeId>>,
    /// The next node that has yet to do so.
    unaudited: Option<NodeId>,
    last_refusal: Option<Error>,
}

impl Clients {
    /// The first client begins by creating the collection, with this many replicas.
    pub fn new(seed: u64, replicas: u32) -> Self {
        let adversary = Adversary::new(seed);
        let mut rng = SeededRng::new(&[seed, 2]);
        let schema = adversary.schema().clone();
        let spec = CollectionSpec {
            name: COLLECTION.to_owned(),
            schema: schema.clone(),
            shards: Some(*rng.pick(&[1, 2, 3, 5])),
            replicas: Some(replicas),
        };
        let mut clients: Vec<Client> = (0..WRITERS + SEARCHERS).map(|_| Client::default()).collect();
        clients[0].request = Some(Request::Create(spec));
        Self {
            clients,
            adversary,
            rng,
            record: Record::new(schema),
            created: false,
            may_add_attributes: true,
            reviews: false,
            sends_batches: false,
            keys_used: 0,
            audited: None,
            unaudited: Some(NodeId(1)),
            last_refusal: None,
        }
    }

    pub fn with_passages_and_batches(self) -> Self {
        Self { adversary: self.adversary.with_passages(), sends_batches: true, ..self }
    }

    /// No new writes begin, and searchers ask each node in turn for everything.
    pub fn wind_down(&mut self) {
        self.audited = Some(BTreeSet::new());
    }

    /// Undoes [`Self::wind_down`].
    pub fn resume(&mut self) {
        (self.audited, self.unaudited) = (None, Some(NodeId(1)));
    }

    /// Forgets the searches that are under way.
    pub fn hang_up(&mut self) {
        self.clients[WRITERS..].fill_with(Client::default);
    }

    pub fn unsettled(&self) -> Option<String> {
        let what = match self.unaudited {
            _ if self.is_writing() => "a write is still not acknowledged".to_owned(),
            Some(id) => format!("node {id} still serves no search"),
            None => return None,
        };
        Some(format!("{what}; the last refusal was {:?}", self.last_refusal))
    }

    pub fn into_record(self) -> Record {
        self.record
    }

    pub fn step(&mut self, cluster: &Cluster) -> Result<(), String> {
        if let Some(audited) = &self.audited {
            self.unaudited = cluster.ids().into_iter().find(|id| !audited.contains(id));
        }
        for index in 0..self.clients.len() {
            if self.clients[index].call.is_some() {
                self.poll_reply(index, cluster.now_ms)?;
            } else if cluster.now_ms >= self.clients[index].wakes_ms {
                self.send(index, cluster);
            }
        }
        Ok(())
    }

    fn is_writing(&self) -> bool {
        self.clients[..WRITERS].iter().any(|client| client.request.is_some())
    }

    fn send(&mut self, index: usize, cluster: &Cluster) {
        let next_page = self.clients[index].next_page.take().filter(|_| self.audited.is_none());
        let (page, last_node) = next_page.unzip();
        let page = page.map(|search| Request::Search { search, began_ms: cluster.now_ms });
        let request = self.clients[index].request.take().or(page);
        let request = request.or_else(|| self.next_request(index, cluster.now_ms));
        self.clients[index].request = request.clone();
        let any = *self.rng.pick(&cluster.ids());
        // Only the node that served a page can name its values for the next.
        let any = last_node.filter(|_| self.rng.percent(80)).unwrap_or(any);
        let to = self.unaudited.filter(|_| index >= WRITERS && self.audited.is_some()).unwrap_or(any);
        let (Some(request), Some(process)) = (request, &cluster.machines[&to].process) else { return };
        let node = process.node.clone();
        let (sender, reply) = oneshot::channel();
        let timeout = Duration::from_millis(self.rng.weighted(&[(2_000, 9), (30, 1)]));
        let task =
            process.runtime.spawn(async move { _ = sender.send(perform(node, request, timeout).await) });
        self.clients[index].call = Some(Call { to, reply, task: task.abort_handle() });
        self.clients[index].wakes_ms = cluster.now_ms + TIMEOUT_MS;
    }

    fn next_request(&mut self, index: usize, began_ms: u64) -> Option<Request> {
        if !self.created || self.audited.is_some() && (index < WRITERS || self.is_writing()) {
            return None;
        }
        if self.audited.is_some() {
            return Some(Request::Search { search: everything(), began_ms });
        }
        let writes = &self.record.writes;
        let earlier = (!writes.is_empty() && self.rng.percent(15)).then(|| self.rng.pick(writes));
        if index >= WRITERS && self.rng.percent(12) {
            let report = Report { snapshot: earlier.map(|write| write.number), ..self.adversary.report() };
            return Some(Request::Report { report, began_ms });
        }
        if index >= WRITERS && self.sends_batches && self.rng.percent(20) {
            let snapshot = earlier.map(|write| write.number);
            let searches =
                (0..=self.rng.below(5)).map(|_| Search { snapshot, ..self.adversary.any_search() });
            return Some(Request::Batch { searches: searches.collect(), began_ms });
        }
        if index >= WRITERS {
            let snapshot = earlier.map(|write| write.number);
            let is_page = self.reviews && self.rng.percent(70);
            let search = if is_page { self.adversary.review_page() } else { self.adversary.any_search() };
            return Some(Request::Search { search: Search { snapshot, ..search }, began_ms });
        }
        if let Some(Acknowledged { key, write, patch, began_ms, .. }) = earlier.cloned() {
            return Some(match patch {
                Some(patch) => Request::Patch { key, patch, began_ms },
                None => Request::Write { key, write, began_ms },
            });
        }
        if self.rng.percent(3) && self.may_add_attributes {
            return Some(Request::AddAttributes(self.adversary.attributes_to_add()));
        }
        self.keys_used += 1;
        let key = self.keys_used;
        Some(match self.rng.below(10) {
            0 => Request::Patch { key, patch: self.patch_by_filter(), began_ms },
            1..4 => Request::Write { key, write: self.adversary.write_with_patches(), began_ms },
            _ => Request::Write { key, write: self.adversary.write(), began_ms },
        })
    }

    fn patch_by_filter(&mut self) -> PatchByFilter {
        let writes = &self.record.writes;
        let snapshot = (!writes.is_empty() && self.rng.percent(30)).then(|| self.rng.pick(writes).number);
        let filter = Some(self.adversary.filter());
        let scope = self.adversary.scope();
        let listing = Search { filter, scope, snapshot, ..Search::top(Search::MAX_K, Ranking::Listing) };
        PatchByFilter { listing, edit: self.adversary.edit().into(), request: Digest::default() }
    }

    fn poll_reply(&mut self, index: usize, now_ms: u64) -> Result<(), String> {
        let client = &mut self.clients[index];
        let reply = match client.call.as_mut().map(|call| call.reply.try_recv()) {
            Some(Err(TryRecvError::Empty)) if now_ms < client.wakes_ms => return Ok(()),
            reply => reply.and_then(Result::ok),
        };
        let (Some(call), Some(request)) = (client.call.take(), client.request.take()) else { return Ok(()) };
        client.wakes_ms = now_ms + self.rng.below(MAX_THINK_TIME_MS);
        match (request, reply) {
            (Request::Create(_), Some(Ok(Reply::Created))) => self.created = true,
            (Request::AddAttributes(attributes), Some(Ok(Reply::Added))) => {
                self.adversary.add_attributes(&attributes);
                self.record.schema = self.adversary.schema().clone();
            }
            (Request::Write { key, write, began_ms }, Some(Ok(Reply::Written(number)))) => {
                tracing::info!(ms = now_ms, key, %number, "acknowledged");
                self.record.writes.push(Acknowledged {
                    key,
                    write,
                    patch: None,
                    number,
                    began_ms,
                    ended_ms: now_ms,
                });
            }
            (Request::Patch { key, patch, began_ms }, Some(Ok(Reply::Patched { number, count, write }))) => {
                if count != write.changes.len() as u64 {
                    return Err(format!("patch {number} counted {count} documents, but is {write:?}"));
                }
                tracing::info!(ms = now_ms, key, %number, count, "acknowledged a patch");
                let patch = Some(patch);
                self.record.writes.push(Acknowledged {
                    key,
                    write,
                    patch,
                    number,
                    began_ms,
                    ended_ms: now_ms,
                });
            }
            (Request::Search { search, began_ms }, Some(Ok(Reply::Found(answer)))) => {
                self.found(index, call.to, Served { search, answer, began_ms });
            }
            (Request::Batch { searches, began_ms }, Some(Ok(Reply::FoundAll(answers)))) => {
                if answers.iter().any(|answer| answer.snapshot != answers[0].snapshot) {
                    return Err("a batch was answered at several snapshots".to_owned());
                }
                let served = searches.into_iter().zip(answers);
                self.record.searches.extend(served.map(|(search, answer)| Served {
                    search,
                    answer,
                    began_ms,
                }));
            }
            (Request::Report { report, began_ms }, Some(Ok(Reply::Counted(reported)))) => {
                self.record.reports.push(Counted { report, reported, began_ms });
            }
            (request, reply) => {
                // A client that hangs up ends its search, but its write goes on without it.
                match request {
                    Request::Search { .. } | Request::Batch { .. } | Request::Report { .. } => {
                        call.task.abort()
                    }
                    _ => client.request = Some(request.clone()),
                }
                return reply.and_then(Result::err).map_or(Ok(()), |error| self.refused(&request, error));
            }
        }
        Ok(())
    }

    fn found(&mut self, index: usize, node: NodeId, served: Served) {
        let Served { search, answer, .. } = &served;
        if let Some(audited) = self.audited.as_mut().filter(|_| *search == everything()) {
            audited.insert(node);
        }
        if self.reviews && !answer.hits.is_empty() && self.rng.percent(60) {
            self.clients[index].next_page =
                Some((search.clone().after_hit(answer, answer.hits.len() / 2), node));
        }
        self.record.searches.push(served);
    }

    fn refused(&mut self, request: &Request, error: Error) -> Result<(), String> {
        tracing::info!(?error, "refused");
        self.record.refused += 1;
        // While the cluster is being founded, there may be too few nodes for the replicas.
        let is_early = matches!(request, Request::Create(_)) && error.code == ErrorCode::InvalidRequest;
        if !(error.code.is_retryable() || error.code == ErrorCode::CorruptData || is_early) {
            return Err(format!("a valid request got an error that is not retryable: {error:?}"));
        }
        self.last_refusal = Some(error);
        Ok(())
    }
}

fn everything() -> Search {
    let include = Include { text: true, attributes: true, vector: true, highlights: false, passage: false };
    Search { include, count: true, ..Search::top(Search::MAX_K, Ranking::Listing) }
}

async fn perform(node: Arc<Node>, request: Request, timeout: Duration) -> Result<Reply> {
    Ok(match request {
        Request::Create(spec) => node.create_collection(spec).await.map(|_| Reply::Created)?,
        Request::AddAttributes(more) => node.add_attributes(COLLECTION, more).await.map(|_| Reply::Added)?,
        Request::Write { key, write, .. } => {
            Reply::Written(node.replication.writer.write(COLLECTION, write, Some(&key.to_string())).await?)
        }
        Request::Report { report, .. } => Reply::Counted(
            node.searcher.report(COLLECTION, report, Options { timeout, ..Options::default() }).await?,
        ),
        Request::Patch { key, patch, .. } => {
            let writer =
                WriteTarget { idempotency_key: Some(&key.to_string()), ..WriteTarget::new(COLLECTION) };
            let (number, count) = node.patch_by_filter(writer, patch).await?;
            let mut page = node.replication.history.page(COLLECTION, Snapshot(number.0 - 1), number).await?;
            Reply::Patched { number, count, write: page.writes.pop().unwrap_or_default().1 }
        }
        Request::Batch { searches, .. } => {
            let (snapshot, options) = (searches[0].snapshot, Options { timeout, ..Options::default() });
            let mut answers = vec![Answer::default(); searches.len()];
            let searches =
                searches.into_iter().map(|search| BatchedSearch { search, options: options.clone() });
            let take = |place: usize, answer, _: &_| {
                answers[place] = answer;
                Ok(())
            };
            node.searcher.search_all(COLLECTION, snapshot, searches.collect(), options, take).await?;
            Reply::FoundAll(answers)
        }
        Request::Search { search, .. } => Reply::Found(
            node.searcher.search(COLLECTION, search, Options { timeout, ..Options::default() }).await?,
        ),
    })
}

//! Runs searches across the cluster. The protocol is in `tideline-protocol`; this crate gives it a
//! network, a clock, replicas and a scan engine.
//!
//! Every node has one [`Searcher`], which both coordinates searches (`coordinator`, over `rounds`) and works on its
//! shards for any coordinator (`worker`). In a large cluster a few nodes coordinate for all (`coordinators`,
//! `delegation`), and their searches share packets (`ticks`).

mod accounting;
mod batch;
mod collapse;
mod coordinator;
mod coordinators;
mod counters;
mod dealing;
mod delegation;
mod excerpts;
mod fetch;
mod guessing;
mod health;
mod hidden;
mod hit_details;
mod large_frames;
mod last_versions;
mod later_pages;
mod layout;
mod left_out;
mod lookups;
mod objections;
mod one_round;
mod own_frames;
mod past;
mod piloting;
mod reply_channel;
mod report;
mod requests;
mod retry_budget;
mod rota;
mod rounds;
mod several;
mod shelves;
mod sorted;
mod splits;
mod spreading;
mod stragglers;
mod tally;
mod terms;
mod ticks;
mod trace;
mod turns;
mod worker;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt};
use serde::{Deserialize, Serialize};
use tideline_consensus::Log;
use tideline_model::{
    Answer, DocId, Document, Error, ErrorCode, Grant, LeftOut, NodeId, Report, ReportResult, Result, Search,
    ShardId, Snapshot, Subject,
};
use tideline_protocol::{Frame, TallySizes, name_shards};
use tideline_replication::Replication;
use tideline_runtime::Env;
use tideline_scan::Engine;
use tideline_scheduler::{Admission, Demand, RequestContext};
use tideline_transport::{Network, decode, encode};

use accounting::admitted;
pub use batch::BatchedSearch;
use coordinator::Coordinator;
pub use coordinator::Salvage;
pub use counters::Counters;
use counters::Totals;
pub use last_versions::LastVersions;
pub use left_out::OldSnapshot;
pub use lookups::Arrival;
use own_frames::OwnFrames;
pub use past::Lifetimes;
pub use piloting::PilotSettings;
use requests::{Call, Registration, Requests};
use rounds::Rounds;
pub use several::Several;
use ticks::{Origin, Replies};
use trace::Trace;
use worker::Worker;

/// A page of a tally has at most one value for so many bytes of the memory limit.
const LIMIT_BYTES_A_VALUE: u64 = 8 << 10;

#[derive(Clone, Debug)]
pub struct Settings {
    /// The most searches that one node coordinates at once. Further ones are refused as `overloaded`.
    pub max_searches: usize,
    /// Under a load that would make searches take longer than this, some wait and some are `overloaded`.
    pub latency_goal: Duration,
    /// The most requests that one node works on at once, for all coordinators together.
    pub max_attempts: usize,
    /// A shard's answer to a fetch ends with the document that takes it past this size.
    pub fetch_bytes: usize,
    /// A group's small shards are counted as one, up to so many rows.
    pub rows_a_run: u64,
    /// The most bytes that one answer's documents may hold, since `k` alone would allow terabytes. All
    /// answers that are being fetched may hold twice that together.
    pub content_bytes: usize,
    /// The most hits in a frame.
    pub page_hits: usize,
    /// A scan of fewer rows on a node is over too soon to report its progress and get a cutoff.
    pub reporting_rows: u64,
    /// So is a scan that seems to have less work left than this.
    pub reporting_work: Duration,
    /// A text ranking guesses its statistics if it has no more than this many winners for each node that is asked.
    /// Looking up and scoring more of them again would cost more than the round that it saves.
    pub guessed_hits_a_node: usize,
    pub pilots: PilotSettings,
    /// In a large cluster, a vector scan that would give each node fewer rows than this asks as few nodes as
    /// it can. Sharing a pass over so few rows saves less than the requests to the other nodes cost.
    pub rows_worth_a_request: u64,
    /// A node that holds every shard does a vector scan by itself if that has fewer rows than so many of the engine's
    /// slices. A slice takes about a turn, so this bounds the time that the other nodes could have saved the search.
    pub slices_scanned_alone: u64,
    /// In a large cluster whose searches overlap, an order waits at most this long for others to share its packet.
    pub longest_tick: Duration,
    /// Whether a node's frames to itself skip the network. Tests that lose or change frames there turn this off.
    pub hands_over_own_frames: bool,
    // Gains: a check that no answer depends on a cutoff. Off because cutoffs save CPU and most reads of
    // vectors. Turn it on only to test or measure that. See journal/early-cutoffs.md.
    /// For tests and measurements: every cutoff is dropped on arrival, as if the network had lost it.
    pub loses_cutoffs: bool,
    /// How many values each shard first sends for a facet, and how many all shards send in a page.
    pub tally_sizes: TallySizes,
    /// If all nodes together would get fewer values of a `related` than this, each gets them all. That saves a round.
    pub least_dealt_values: usize,
    /// About the most that all shards together send about families in one round of a term report.
    pub report_bytes: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            max_searches: 4096,
            latency_goal: Duration::from_secs(1),
            max_attempts: 8192,
            fetch_bytes: 256 << 10,
            rows_a_run: 1 << 18,
            content_bytes: 1 << 30,
            page_hits: 1024,
            reporting_rows: 1 << 18,
            reporting_work: Duration::from_micros(500),
            guessed_hits_a_node: 128,
            pilots: PilotSettings {
                is_on: false,
                least_nodes: 16,
                least_bytes_a_node: 12 << 30,
                percent_when_idle: 0,
            },
            rows_worth_a_request: 8192,
            slices_scanned_alone: 8,
            longest_tick: Duration::from_millis(40),
            hands_over_own_frames: true,
            loses_cutoffs: false,
            tally_sizes: TallySizes { commonest: 1024, page: 1 << 21 },
            least_dealt_values: 8192,
            report_bytes: 128 << 20,
        }
    }
}

impl Settings {
    /// Keeps one answer's documents within a quarter of the node's memory. A small node also asks for
    /// smaller pages of values, since a search fails if there is no room for its page.
    pub fn fit_memory(&mut self, limit_bytes: u64) {
        self.content_bytes = (limit_bytes / 4).min(self.content_bytes as u64) as usize;
        self.tally_sizes.page = (limit_bytes / LIMIT_BYTES_A_VALUE).min(self.tally_sizes.page.into()) as u32;
    }

    /// Limits that a few small searches reach.
    pub fn small() -> Self {
        Self {
            max_searches: 16,
            max_attempts: 32,
            fetch_bytes: 256,
            rows_a_run: 48,
            content_bytes: 32 << 20,
            page_hits: 4,
            reporting_rows: 0,
            reporting_work: Duration::ZERO,
            guessed_hits_a_node: 16,
            rows_worth_a_request: 0,
            slices_scanned_alone: 0,
            hands_over_own_frames: false,
            tally_sizes: TallySizes { commonest: 2, page: 8 },
            least_dealt_values: 8,
            report_bytes: 2 << 10,
            ..Self::default()
        }
    }
}

/// How a request is handled, and for whom.
#[derive(Clone, Debug)]
pub struct Options {
    pub timeout: Duration,
    /// The name to cancel it by.
    pub request_id: Option<String>,
    /// The client wants to see how the cutoff rose, so nodes report their progress even on short scans.
    pub is_watched: bool,
    /// What the asker's key may see, if it is confined. The request must keep to its filter and scopes
    /// already. This only refuses a snapshot that shows what they hide now. If the statistics
    /// count more than the filter shows, it also keeps those of unseen terms out of the answer.
    pub grant: Option<Grant>,
    /// The documents to leave out. If this is given, the snapshot is not refused, so it must hold all that
    /// [`Searcher::hidden_now`] has found for the grant.
    pub left_out: Option<LeftOut>,
    /// The search has been answered before, so no limit that has come since may refuse it.
    pub is_rerun: bool,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(30),
            request_id: None,
            is_watched: false,
            grant: None,
            left_out: None,
            is_rerun: false,
        }
    }
}

/// The [`Options`] that decide what a search may see and be refused for.
#[derive(Clone, Serialize, Deserialize)]
struct Asker {
    grant: Option<Grant>,
    left_out: Option<LeftOut>,
    is_rerun: bool,
}

/// What a search is of. One of several collections has been validated, and any other has not.
#[derive(Clone, Copy)]
enum Searched<'a> {
    One(&'a str),
    Several(&'a Several),
}

pub struct Searcher {
    env: Env,
    network: Arc<dyn Network>,
    log: Arc<Log>,
    requests: Requests,
    /// The admission queue. The writes and backups that this node coordinates also pass through it.
    pub admission: Arc<Admission>,
    content_memory: fetch::ContentMemory,
    related_summaries: later_pages::RelatedSummaries,
    rounds: Arc<Rounds>,
    replies: Arc<Replies>,
    worker: Arc<Worker>,
    totals: Totals,
    guessed_hits_a_node: usize,
    pilots: PilotSettings,
    rows_worth_a_request: u64,
    rows_scanned_alone: u64,
    tally_sizes: TallySizes,
    least_dealt_values: usize,
    report_bytes: usize,
}

impl Searcher {
    pub fn start(
        env: Env,
        network: Arc<dyn Network>,
        log: Arc<Log>,
        replication: Arc<Replication>,
        engine: Engine,
        settings: Settings,
    ) -> Arc<Self> {
        let rows_scanned_alone = settings.slices_scanned_alone * u64::from(engine.slice_rows());
        Arc::new_cyclic(|searcher| {
            let own = OwnFrames(settings.hands_over_own_frames.then(|| (network.me(), searcher.clone())));
            let replies = Replies::new(network.clone(), own.clone());
            Self {
                content_memory: fetch::ContentMemory::new(settings.content_bytes),
                related_summaries: Default::default(),
                requests: Requests::new(settings.max_searches),
                admission: Admission::new(settings.latency_goal),
                rounds: Arc::new(Rounds::new(env.random(), network.clone(), log.clone(), own, &settings)),
                worker: Worker::start(
                    env.clone(),
                    searcher.clone(),
                    replies.clone(),
                    log.clone(),
                    replication,
                    engine,
                    &settings,
                ),
                env,
                replies,
                network,
                log,
                totals: Totals::default(),
                guessed_hits_a_node: settings.guessed_hits_a_node,
                pilots: settings.pilots,
                rows_worth_a_request: settings.rows_worth_a_request,
                rows_scanned_alone,
                tally_sizes: settings.tally_sizes,
                least_dealt_values: settings.least_dealt_values,
                report_bytes: settings.report_bytes,
            }
        })
    }

    /// The exact answer, or an error and no hits. Dropping the future stops the work on every shard.
    ///
    /// `search` is as the client sent it. It is admitted here, under the schema of the collection
    /// that is really searched, since a name can be dropped and used again at any time.
    pub async fn search(&self, collection: &str, search: Search, options: Options) -> Result<Answer> {
        self.run(Searched::One(collection), search, options, None).await
    }

    /// Searches what purges have left of a snapshot. This is not that snapshot's answer unless the
    /// caller proves it so, by the digest in a receipt.
    pub async fn salvage(
        &self,
        collection: &str,
        search: Search,
        options: Options,
        salvage: &Salvage,
    ) -> Result<Answer> {
        self.run(Searched::One(collection), search, options, Some(salvage)).await
    }

    async fn run(
        &self,
        searched: Searched<'_>,
        search: Search,
        mut options: Options,
        salvage: Option<&Salvage>,
    ) -> Result<Answer> {
        let tolerates_slow_nodes = self.admission.is_overloaded();
        let trace = Trace { is_watched: options.is_watched, tolerates_slow_nodes, ..Trace::default() };
        let asker = Asker {
            grant: options.grant.take(),
            left_out: options.left_out.take(),
            is_rerun: options.is_rerun,
        };
        let (asked, began) = (search.snapshot, self.log.cluster_state().position());
        let work = async {
            // The large steps are boxed, since thousands of requests may wait before they come to them.
            match salvage {
                None => self.answer_anywhere(&trace, searched, search, &asker).boxed().await,
                Some(_) => self.answer_here(&trace, searched, search, &asker, salvage).boxed().await,
            }
        };
        let work = work.or_else(|error| Box::pin(self.explain_purged_in(error, searched, asked, began)));
        let answer =
            self.supervise(&trace, options, Box::pin(work)).await.map_err(|error| trace.explain(error));
        let profile = trace.into_profile();
        self.totals.add(&profile);
        answer.map(|answer| Answer { profile, ..answer })
    }

    async fn answer_here(
        &self,
        trace: &Trace,
        searched: Searched<'_>,
        search: Search,
        asker: &Asker,
        salvage: Option<&Salvage>,
    ) -> Result<Answer> {
        let answer = async {
            let collection = match searched {
                Searched::One(collection) => collection,
                Searched::Several(several) => {
                    return Box::pin(self.answer_several(trace, several, search, asker, salvage)).await;
                }
            };
            let mut coordinator =
                Coordinator::begin_for(self, trace, collection, &search, asker, salvage).await?;
            Box::pin(coordinator.answer(search)).await
        };
        admitted(&self.admission, trace, std::pin::pin!(answer)).await
    }

    /// The exact figures, or an error. `report` is as the client sent it, and is admitted here.
    pub async fn report(&self, collection: &str, report: Report, options: Options) -> Result<ReportResult> {
        self.run_report(collection, report, options, None).await
    }

    /// Makes a report from what purges have left of a snapshot, as [`Self::salvage`] does for a search.
    pub async fn salvage_report(
        &self,
        collection: &str,
        report: Report,
        options: Options,
    ) -> Result<ReportResult> {
        self.run_report(collection, report, options, Some(&Salvage { statistics: None })).await
    }

    async fn run_report(
        &self,
        collection: &str,
        report: Report,
        mut options: Options,
        salvage: Option<&Salvage>,
    ) -> Result<ReportResult> {
        let (grant, left_out) = (options.grant.take(), options.left_out.take());
        let is_rerun = options.is_rerun;
        let trace = Trace { tolerates_slow_nodes: true, ..Trace::default() };
        let (asked, began) = (report.snapshot, self.log.cluster_state().position());
        let work = async {
            // A report takes seconds by nature, so its time says nothing of the load.
            let _permit = self.admission.admit(Demand::Read).await?;
            let mut coordinator =
                Box::pin(Coordinator::begin(self, &trace, collection, report.snapshot)).await?;
            Box::pin(coordinator.confine(grant.as_ref(), left_out)).await?;
            coordinator.salvage = salvage;
            coordinator.is_rerun = is_rerun;
            coordinator.require_known_snapshot().await?;
            coordinator.require_own_bounds(report.within.as_ref())?;
            if let Subject::Terms(terms) = &report.subject {
                coordinator.require_own_bounds(terms.filter.as_ref())?;
            }
            loop {
                match Box::pin(coordinator.report(report.clone())).await {
                    Ok(result) => return Ok(result),
                    Err(failure) => coordinator.follow_split(failure).await?,
                }
            }
        };
        let work = work.or_else(|error| Box::pin(self.explain_purged(error, collection, asked, began)));
        self.supervise(&trace, options, work).await
    }

    /// The document as it was at `snapshot` or is now, and the snapshot that was read.
    pub async fn document(
        &self,
        collection: &str,
        id: DocId,
        snapshot: Option<Snapshot>,
    ) -> Result<(Snapshot, Option<Document>)> {
        let trace = Trace::default();
        let work = async {
            let mut coordinator = Coordinator::begin(self, &trace, collection, snapshot).await?;
            coordinator.require_known_snapshot().await?;
            coordinator.document(id).await
        };
        let began = self.log.cluster_state().position();
        let work = work.or_else(|error| Box::pin(self.explain_purged(error, collection, snapshot, began)));
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }

    /// Those of the documents that exist now, with attributes only, and the snapshot that was read.
    pub async fn attributes(&self, collection: &str, ids: &[DocId]) -> Result<(Snapshot, Vec<Document>)> {
        let trace = Trace::default();
        let work = async { Coordinator::begin(self, &trace, collection, None).await?.attributes(ids).await };
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }

    /// Which snapshots show any of the documents, or did until a purge.
    pub async fn lifetimes(&self, collection: &str, ids: &[DocId]) -> Result<Lifetimes> {
        let trace = Trace::default();
        let work = async { Coordinator::begin(self, &trace, collection, None).await?.lifetimes(ids).await };
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }

    /// The newest snapshot, and for each id the stretches of its versions up to then, oldest first. A patch
    /// begins no new version.
    pub async fn versions(
        &self,
        collection: &str,
        ids: &[DocId],
    ) -> Result<(Snapshot, Vec<Vec<past::Stretch>>)> {
        let trace = Trace::default();
        let work = async {
            let coordinator = Coordinator::begin(self, &trace, collection, None).await?;
            Ok((coordinator.snapshot, coordinator.versions(ids).await?))
        };
        self.supervise(&trace, Options::default(), work).await
    }

    /// Cancels the searches sent to any node under `request_id`. Returns whether one was found.
    pub async fn cancel(&self, request_id: &str) -> bool {
        requests::cancel_everywhere(&self.log, self.network.me(), request_id).await
    }

    pub fn counters(&self) -> Counters {
        Counters {
            running_searches: self.requests.running(),
            waiting_searches: self.admission.waiting(Demand::Read),
            running_scans: self.worker.running(),
            ..self.totals.read()
        }
    }

    /// Answers a call to `Service::Search`.
    pub fn handle(&self, request: &[u8]) -> Option<Bytes> {
        Some(match decode(request)? {
            Call::Cancel { request_id } => encode(&self.requests.cancel(&request_id)),
        })
    }

    pub fn frame(&self, peer: NodeId, encoded: Bytes) {
        let length = encoded.len();
        // The transport has reserved the frames of other nodes.
        let own_bytes = if peer == self.network.me() { length } else { 0 };
        let Some(copy) = self.reserve_or_refuse(peer, &encoded, own_bytes) else { return };
        let frame = decode(&encoded);
        drop((encoded, copy));
        match frame {
            Some(Frame::Bundle(frames)) if peer != self.network.me() => self.take_bundle(peer, &frames),
            frame => self.take_frame(Origin::direct(peer), frame, length),
        }
    }

    fn take_own_frame(&self, frame: Frame, length: usize) {
        self.take_frame(Origin::direct(self.network.me()), Some(frame), length);
    }

    fn take_bundle(&self, peer: NodeId, frames: &[Bytes]) {
        let origin = Origin { node: peer, is_bundled: true };
        let (_hold, mut has_orders) = (self.replies.hold(peer), false);
        for encoded in frames {
            let frame = decode(encoded);
            has_orders |= matches!(frame, Some(Frame::Order(..)));
            self.take_frame(origin, frame, encoded.len());
        }
        if has_orders {
            self.replies.release(peer);
        }
    }

    fn take_frame(&self, origin: Origin, frame: Option<Frame>, length: usize) {
        let peer = origin.node;
        match frame {
            Some(Frame::Order(attempt, order)) => self.worker.handle_order(origin, attempt, order),
            Some(Frame::Reply(attempt, reply)) => self.rounds.deliver(peer, attempt, reply, length),
            Some(Frame::Batch(attempt, batch)) => self.rounds.deliver_batch(peer, attempt, batch, length),
            Some(Frame::RequestRefused(attempt, error)) => self.rounds.request_refused(peer, attempt, error),
            Some(Frame::Rota(rota)) => self.rounds.take_rota(peer, &rota),
            Some(Frame::Bundle(_)) | None => tracing::debug!(%peer, "dropped a malformed search frame"),
        }
    }

    pub fn link_lost(&self, peer: NodeId) {
        self.rounds.link_lost(peer);
    }

    /// Runs `work` if there is room for it, until it ends, is cancelled or runs out of time.
    async fn supervise<T>(
        &self,
        trace: &Trace,
        options: Options,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let registration = self.requests.admit(options.request_id)?;
        self.supervise_in_place(registration, trace, options.timeout, work).await
    }

    /// The same for a request that has its place already.
    async fn supervise_in_place<T>(
        &self,
        registration: Registration<'_>,
        trace: &Trace,
        timeout: Duration,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let context = RequestContext::current();
        context.set_timeout(timeout);
        let work = context.scope(work);
        let cause = tokio::select! {
            biased;
            () = registration.cancelled() => "was cancelled",
            result = work => if registration.end() { "was cancelled" } else { return result },
            () = tokio::time::sleep(timeout) => "ran past its deadline",
        };
        Err(self.incomplete(cause, trace))
    }

    fn incomplete(&self, cause: &str, trace: &Trace) -> Error {
        let shards = trace.abandoned();
        if shards.is_empty() && trace.is_delegated.load(Relaxed) {
            // This node has the answer of no shard.
            let message = format!("the search {cause} while another node was coordinating it");
            return Error::new(ErrorCode::Incomplete, message)
                .at((0..trace.profile().shards).map(ShardId).collect::<Vec<_>>());
        }
        let message = if !shards.is_empty() {
            format!("the search {cause} while waiting for {}", name_shards(&shards))
        } else if let Some(reason) = self.log.waiting_for() {
            format!("the search {cause} while its node was waiting for {reason}")
        } else {
            format!("the search {cause} while no shard was at work")
        };
        Error::new(ErrorCode::Incomplete, message).at(shards)
    }
}

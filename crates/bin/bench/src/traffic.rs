//! One step of open-loop load. Each search and small write is sent when it is due, whatever
//! happened to the earlier ones, and its latency is measured from that time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use tideline_client::{Client, Failure};
use tideline_corpus::{Corpus, Firm, SeededRng};
use tideline_model::{Change, Snapshot, Write};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::fetched::check_fetched;
use crate::schedule::arrivals;
use crate::workload::{Asked, Class, Response, Workload};
use crate::writes::Acknowledged;
use crate::{Bench, LATENCY_LIMIT, MISSES_ALLOWED_PERCENT};

/// This is long enough to show how late a missed search was, and short enough for an overloaded
/// cluster to recover before the next step.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(3);
const PATIENT_TIMEOUT: Duration = Duration::from_secs(60);
const WRITE_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on searches in flight, each of which may need a connection. A search that is due
/// beyond this waits, and the wait counts towards its latency.
const MAX_SEARCHES_IN_FLIGHT: usize = 16_384;
const MAX_DOCUMENTS_PER_WRITE: u64 = 4;

/// Sends the benchmark's requests. Its state lasts from one rate to the next.
pub struct Traffic {
    pub bench: Bench,
    /// The number of the next request. Every request is different, so no cache can help.
    next_number: AtomicU64,
    /// Writes are numbered apart, so that their timing can't change which searches a stream has.
    next_write: AtomicU64,
    /// Each collection's newest write that this process has seen acknowledged. Every later search must include it.
    acknowledged: Mutex<BTreeMap<String, Snapshot>>,
    /// Every write that it has seen acknowledged, at any rate.
    writes: Mutex<Vec<Acknowledged>>,
    in_flight: Semaphore,
}

/// What was measured while one rate was offered.
pub struct RateStep {
    /// The searches a second that were offered.
    pub rate: f64,
    pub searches: Vec<SearchRecord>,
    pub writes: Vec<Latency>,
    /// The time until the last search ended, so that a backlog lowers the achieved rate.
    pub elapsed: Duration,
    pub cpu_seconds: Option<f64>,
}

/// The time from when a request was due until its answer, or the reason why it had none.
pub type Latency = Result<Duration, String>;

/// What was measured of one search.
pub struct SearchRecord {
    pub class: Class,
    pub outcome: Latency,
    pub due: Instant,
    /// The time until the answer, the refusal or the timeout.
    pub took: Duration,
    /// The bytes and hits that the coordinator received from shards.
    pub bytes: u64,
    pub hits: u64,
    pub repairs: u32,
    /// The milliseconds spent in each phase.
    pub phases: BTreeMap<String, f32>,
    /// The search and its answer, if they were sampled to be checked.
    pub sample: Option<Box<(Asked, Response)>>,
}

impl Traffic {
    pub fn new(bench: Bench) -> Arc<Self> {
        let [next_number, next_write] = [u64::from(bench.stream) << 40; 2].map(AtomicU64::new);
        let in_flight = Semaphore::new(MAX_SEARCHES_IN_FLIGHT);
        Arc::new(Self {
            bench,
            next_number,
            next_write,
            acknowledged: Mutex::default(),
            writes: Mutex::default(),
            in_flight,
        })
    }

    pub fn acknowledged_writes(&self) -> Vec<Acknowledged> {
        self.writes.lock().expect("nothing panics with the lock").clone()
    }

    /// Sends searches at `rate` for one step. It fails if a search misses an acknowledged write,
    /// since that is wrong at any rate.
    pub async fn run_step(self: &Arc<Self>, rate: f64) -> Result<RateStep> {
        let cpu_before = self.bench.target.cpu().await;
        let start = Instant::now();
        let writes = tokio::spawn(self.clone().offer_writes(start));
        let searches = self.offer_searches(rate, start).await?;
        let elapsed = start.elapsed().max(self.bench.step);
        let writes = writes.await??;
        let cpu_seconds = self.bench.target.cpu().await.seconds_since(&cpu_before);
        Ok(RateStep { rate, searches, writes, elapsed, cpu_seconds })
    }

    /// Generates a search, of any class or `only` of one, and sends it at once. Its answer is not checked.
    pub async fn search_now(&self, only: Option<Class>) -> Result<SearchRecord> {
        let asked = self.next_request(only);
        let user = self.user_of(asked.number);
        self.search(asked, user, Instant::now(), false).await
    }

    /// Generates a request and waits for its answer, without measuring it.
    pub async fn ask_patiently(&self, class: Class) -> Result<(Asked, Response)> {
        let (target, asked) = (&self.bench.target, self.next_request(Some(class)));
        let collection = self.bench.workload.collection(&target.collection, asked.matter);
        let send = |node| asked.send(node, &collection, PATIENT_TIMEOUT);
        let response = target.with_retries(asked.number, send).await?;
        Ok((asked, response))
    }

    fn next_request(&self, only: Option<Class>) -> Asked {
        self.bench.workload.request(&self.bench.corpus, only, self.take_number())
    }

    async fn offer_searches(self: &Arc<Self>, rate: f64, start: Instant) -> Result<Vec<SearchRecord>> {
        let Bench { checks, step, bursts, workload, .. } = &self.bench;
        let schedule = arrivals(rate, *step, SeededRng::new(&[self.take_number()]));
        let total = schedule.len();
        let mut classes_seen = BTreeSet::new();
        let (mut tasks, mut burst) = (JoinSet::new(), Vec::new());
        for (index, due) in schedule.into_iter().map(|offset| start + offset).enumerate() {
            let asked = self.next_request(None);
            let is_spaced_out = index * checks / total != (index + 1) * checks / total;
            let is_sample = *checks > 0 && (classes_seen.insert(asked.class) || is_spaced_out);
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let user = self.user_of(asked.number);
            let mut send = |asked, user, is_sample| {
                let this = self.clone();
                tasks.spawn(async move { this.search(asked, user, due, is_sample).await });
            };
            if asked.number.is_multiple_of(2) && workload.is_deepest(asked.class) {
                burst.push((asked, user, is_sample));
            } else {
                send(asked, user, is_sample);
            }
            if burst.len() >= bursts.size || index + 1 == total {
                for (asked, its_user, is_sample) in burst.drain(..) {
                    send(asked, if bursts.are_from_one_user { user } else { its_user }, is_sample);
                }
            }
        }
        tasks.join_all().await.into_iter().collect()
    }

    async fn search(
        &self,
        asked: Asked,
        user: Option<u64>,
        due: Instant,
        is_sample: bool,
    ) -> Result<SearchRecord> {
        let (target, turn, class) = (&self.bench.target, asked.number, asked.class);
        let collection = self.bench.workload.collection(&target.collection, asked.matter);
        let must_see = self.with_acknowledged(&collection, |newest| *newest);
        let sent = async {
            let _slot = self.in_flight.acquire().await;
            let send = |node: &Client| {
                let node =
                    user.map_or_else(|| node.clone(), |it| node.clone().with_user(format!("user-{it}")));
                let (asked, collection) = (&asked, &collection);
                async move { asked.send(&node, collection, SEARCH_TIMEOUT).await }
            };
            target.fail_over(turn, send).await
        };
        let mut answer = match within(SEARCH_TIMEOUT, due, sent).await {
            Ok(answer) => answer,
            Err(why) => {
                return Ok(SearchRecord {
                    class,
                    outcome: Err(why),
                    due,
                    took: due.elapsed(),
                    bytes: 0,
                    hits: 0,
                    repairs: 0,
                    phases: BTreeMap::new(),
                    sample: None,
                });
            }
        };
        let (snapshot, profile) = (answer.snapshot(), answer.take_profile());
        ensure!(snapshot >= must_see, "WRONG ANSWER: snapshot {snapshot} after write {must_see}");
        Ok(SearchRecord {
            class,
            outcome: Ok(due.elapsed()),
            due,
            took: due.elapsed(),
            bytes: profile.bytes_received,
            hits: profile.hits_received,
            repairs: profile.repairs,
            phases: profile.ms,
            sample: is_sample.then(|| Box::new((asked, answer))),
        })
    }

    pub async fn offer_writes(self: Arc<Self>, start: Instant) -> Result<Vec<Latency>> {
        let mut tasks = JoinSet::new();
        for offset in
            arrivals(self.bench.writes_per_second, self.bench.step, SeededRng::new(&[self.take_write(), 0]))
        {
            sleep_until(start + offset).await;
            tasks.spawn(self.clone().write(start + offset));
        }
        tasks.join_all().await.into_iter().collect()
    }

    async fn write(self: Arc<Self>, due: Instant) -> Result<Latency> {
        match &self.bench.workload {
            Workload::Ranked(_) => Ok(self.revise(due).await),
            Workload::Day(firm) => self.review(firm, due).await,
        }
    }

    /// Fetches a document and tags it. It fails if the document is wrong.
    async fn review(&self, firm: &Firm, due: Instant) -> Result<Latency> {
        let (target, coding) = (&self.bench.target, self.take_write());
        let number = firm.coded_by(coding);
        let id = Corpus::id(number);
        let collection = firm.collection(&target.collection, firm.matter_of(number));
        let fetch = target.fail_over(coding, |node| node.document(&collection, &id, None));
        match within(WRITE_TIMEOUT, due, fetch).await {
            Ok(document) => check_fetched(firm, number, document)?,
            Err(why) => return Ok(Err(why)),
        }
        Ok(self.commit(&collection, coding, &firm.write([coding]), due).await.map(|_| due.elapsed()))
    }

    async fn revise(&self, due: Instant) -> Latency {
        let (corpus, turn) = (&self.bench.corpus, self.take_write());
        let revisions = (0..=turn % MAX_DOCUMENTS_PER_WRITE).map(|_| {
            let revision = self.take_write();
            let document = corpus.revision(revision);
            (document.id.clone(), (revision, Change::Upsert(document)))
        });
        let (revisions, changes) = BTreeMap::from_iter(revisions).into_values().unzip();
        let snapshot = self.commit(&self.bench.target.collection, turn, &Write::new(changes), due).await?;
        self.writes.lock().expect("nothing panics with the lock").push(Acknowledged { snapshot, revisions });
        Ok(due.elapsed())
    }

    async fn commit(
        &self,
        collection: &str,
        turn: u64,
        write: &Write,
        due: Instant,
    ) -> Result<Snapshot, String> {
        let target = &self.bench.target;
        // A silent node may still carry out a write that was given up and sent to another. The time
        // keeps the key apart from that of an earlier run with the same stream.
        let key =
            target.health_check.map(|_| format!("{turn}-{:?}", UNIX_EPOCH.elapsed().unwrap_or_default()));
        let sent = target.fail_over(turn, |node| node.write(collection, write, key.as_deref()));
        let snapshot = within(WRITE_TIMEOUT, due, sent).await?;
        self.with_acknowledged(collection, |newest| *newest = snapshot.max(*newest));
        Ok(snapshot)
    }

    fn with_acknowledged<T>(&self, collection: &str, work: impl FnOnce(&mut Snapshot) -> T) -> T {
        let mut all = self.acknowledged.lock().expect("nothing panics with the lock");
        work(all.entry(collection.to_owned()).or_default())
    }

    /// Among uneven users, the busiest hundredth send a fifth of the searches.
    fn user_of(&self, number: u64) -> Option<u64> {
        let mut rng = SeededRng::new(&[number]);
        match self.bench.users {
            0 => None,
            users if self.bench.are_users_uneven => Some((users as f64 * rng.fraction().powi(3)) as u64),
            users => Some(rng.below(users)),
        }
    }

    fn take_write(&self) -> u64 {
        self.next_write.fetch_add(1, SeqCst)
    }

    fn take_number(&self) -> u64 {
        self.next_number.fetch_add(1, SeqCst)
    }
}

/// Waits for a request until `timeout` after it was due. A failure is described only by its kind,
/// so that the report can count equal ones.
async fn within<T>(
    timeout: Duration,
    due: Instant,
    request: impl Future<Output = Result<T, Failure>>,
) -> Result<T, String> {
    match timeout_at(due + timeout, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(Failure::Refused(error))) => Err(format!("{:?}", error.code)),
        Ok(Err(Failure::NotSent(_) | Failure::NoAnswer(_))) => Err("no connection".to_owned()),
        Err(_) => Err(format!("no answer in {timeout:?}")),
    }
}

impl SearchRecord {
    pub fn is_miss(&self) -> bool {
        !self.outcome.as_ref().is_ok_and(|latency| *latency < LATENCY_LIMIT)
    }
}

impl RateStep {
    pub fn misses(&self) -> usize {
        self.searches.iter().filter(|search| search.is_miss()).count()
    }

    /// Whether at most 1% of the searches missed and at most 1% of the writes failed. Writes count
    /// because starving them would otherwise raise the result.
    pub fn passed(&self) -> bool {
        let is_few = |bad: usize, all: usize| bad * 100 <= all * MISSES_ALLOWED_PERCENT;
        let failed_writes = self.writes.iter().filter(|write| write.is_err()).count();
        !self.searches.is_empty()
            && is_few(self.misses(), self.searches.len())
            && is_few(failed_writes, self.writes.len())
    }

    /// The searches a second that were answered in time.
    pub fn achieved(&self) -> f64 {
        (self.searches.len() - self.misses()) as f64 / self.elapsed.as_secs_f64()
    }
}

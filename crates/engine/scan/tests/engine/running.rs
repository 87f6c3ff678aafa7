//! How searches share the engine, and how they fail.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tideline_corpus::{Corpus, Shape};
use tideline_model::{Advisor, ErrorCode, NoAdvice, RankKey, Ranking, Score, Search, Snapshot, TextQuery};
use tideline_scan::{Engine, Settings};
use tideline_scheduler::Scheduler;
use tokio::sync::Notify;

use crate::twin::{Case, Twin, engines};

const DOCUMENTS: u32 = 1600;

/// Calls its function at each report, with the report's number. It returns whether to cancel.
pub struct Watcher<F> {
    on_report: F,
    reports: AtomicU32,
    cancelled: AtomicBool,
}

impl<F: Fn(u32) -> bool + Send + Sync> Advisor for Watcher<F> {
    fn cutoff(&self) -> Option<RankKey> {
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {
        self.cancelled.fetch_or((self.on_report)(self.reports.fetch_add(1, SeqCst)), SeqCst);
    }

    fn is_cancelled(&self) -> bool {
        self.cancelled.load(SeqCst)
    }
}

impl<F> Watcher<F> {
    pub fn reports(&self) -> u32 {
        self.reports.load(SeqCst)
    }
}

pub fn watcher<F: Fn(u32) -> bool>(on_report: F) -> Arc<Watcher<F>> {
    Arc::new(Watcher { on_report, reports: AtomicU32::new(0), cancelled: AtomicBool::new(false) })
}

/// Has no cutoff until the scan asks for the last one, and notes what it was told then.
#[derive(Default)]
pub struct LateAdvisor {
    last: Option<RankKey>,
    given: Arc<Mutex<Option<RankKey>>>,
    pub told: Mutex<(Vec<Score>, usize)>,
}

impl Advisor for LateAdvisor {
    fn cutoff(&self) -> Option<RankKey> {
        self.given.lock().clone()
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn last_cutoff(
        &self,
        best: &mut dyn Iterator<Item = Score>,
        unread: usize,
    ) -> Option<BoxFuture<'static, ()>> {
        *self.told.lock() = (best.collect(), unread);
        let (given, last) = (self.given.clone(), self.last.clone());
        Some(Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(5)).await;
            *given.lock() = last;
        }))
    }

    fn is_cancelled(&self) -> bool {
        false
    }
}

/// At snapshot 1 the shard has four documents, and at snapshot 2 all.
fn twin() -> Twin {
    let documents = DOCUMENTS.into();
    let corpus = Corpus::new(tideline_corpus::Settings {
        seed: 1,
        documents,
        dimensions: 64,
        words: 1,
        shape: Shape::Plain,
    });
    let mut twin = Twin::new(&corpus.schema());
    for numbers in [0..4, 4..documents] {
        twin.write(&corpus.schema().validate_write(corpus.write(numbers)).unwrap());
    }
    twin
}

fn case(twin: &Twin, k: u32, snapshot: u64) -> Case {
    let search = Search { count: true, ..Search::top(k, Ranking::Vector(vec![0.125; 64])) };
    twin.case(&search, Snapshot(snapshot)).unwrap()
}

fn with_many_terms(twin: &Twin) -> Case {
    let words = Vec::from_iter((0..300).map(|number| format!("w{number}"))).join(" ");
    twin.case(&Search::top(5, Ranking::Text(TextQuery::new(&words))), Snapshot(1)).unwrap()
}

fn one_thread() -> Engine {
    crate::twin::engine(Settings { threads: 1, ..Settings::small() })
}

/// Starts a long search and returns once its first report has blocked the engine's only thread.
/// Dropping the sender lets it go on.
async fn start_blocked(
    engine: &Engine,
    case: Case,
) -> (tokio::task::JoinHandle<bool>, std::sync::mpsc::Sender<()>, Arc<AtomicU32>) {
    let started = Arc::new(Notify::new());
    let reports = Arc::new(AtomicU32::new(0));
    let (gate, opened) = std::sync::mpsc::channel();
    let opened = parking_lot::Mutex::new(opened);
    let notify = started.clone();
    let counter = reports.clone();
    let advisor = watcher(move |_| {
        counter.fetch_add(1, SeqCst);
        notify.notify_one();
        opened.lock().recv().is_ok()
    });
    let engine = engine.clone();
    let task = tokio::spawn(async move { engine.search(case.view, case.query, advisor).await.is_ok() });
    started.notified().await;
    (task, gate, reports)
}

#[tokio::test]
async fn a_cancelled_search_is_incomplete_however_late() {
    let case = case(&twin(), 5, 2);
    for engine in engines() {
        for at in [0, 1, 3, 50] {
            let advisor = watcher(move |report| report == at);
            match engine.search(case.view.clone(), case.query.clone(), advisor.clone()).await {
                Ok(answer) => assert!(!advisor.is_cancelled() && answer == case.unadvised()),
                Err(error) => assert!(advisor.is_cancelled() && error.code == ErrorCode::Incomplete),
            }
        }
    }
}

/// Both are one user's, and the long one is the older.
#[tokio::test(start_paused = true)]
async fn a_short_search_does_not_wait_for_a_long_one() {
    const TURN: Duration = Duration::from_millis(1);
    let twin = twin();
    for long_k in [5, 10_000] {
        let engine = Engine::on(Scheduler::simulated(1, TURN), Settings { threads: 1, ..Settings::small() })
            .within(tideline_model::Room::without_limit());
        let began = tokio::time::Instant::now();
        let ended = async |case: Case, after| {
            tokio::time::sleep(after).await;
            let answer = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
            assert_eq!(answer.unwrap(), case.unadvised());
            began.elapsed()
        };
        let (long, short) =
            tokio::join!(ended(case(&twin, long_k, 2), Duration::ZERO), ended(case(&twin, 5, 1), 5 * TURN));
        assert!(short < long / 4, "{short:?} beside {long:?} for a top {long_k}");
    }
}

#[tokio::test]
async fn a_cheap_search_does_not_wait_for_an_expensive_one_to_end_its_turn() {
    let twin = twin();
    let engine = one_thread();
    let (expensive, gate, _) = start_blocked(&engine, with_many_terms(&twin)).await;
    let cheap = case(&twin, 5, 2);
    let answer = engine.search(cheap.view.clone(), cheap.query.clone(), Arc::new(NoAdvice)).await;
    assert_eq!(answer.unwrap(), cheap.unadvised());
    drop(gate);
    assert!(expensive.await.unwrap());
}

#[tokio::test]
async fn a_light_search_does_not_wait_for_a_heavy_one_to_end_its_turn() {
    let twin = twin();
    let engine = one_thread();
    let (heavy, gate, _) = start_blocked(&engine, case(&twin, 10_000, 1)).await;
    let light = case(&twin, 5, 2);
    let answer = engine.search(light.view.clone(), light.query.clone(), Arc::new(NoAdvice)).await;
    assert_eq!(answer.unwrap(), light.unadvised());
    drop(gate);
    assert!(heavy.await.unwrap());
}

#[tokio::test]
async fn dropping_a_search_stops_it() {
    let twin = twin();
    let engine = one_thread();
    let (long, gate, reports) = start_blocked(&engine, case(&twin, 5, 2)).await;
    long.abort();
    assert!(long.await.unwrap_err().is_cancelled());
    drop(gate);
    let next = case(&twin, 5, 2);
    engine.search(next.view, next.query, Arc::new(NoAdvice)).await.unwrap();
    assert!(reports.load(SeqCst) < 20, "it had 100 slices");
}

#[tokio::test]
async fn a_full_engine_refuses_until_a_search_ends() {
    let twin = twin();
    let engine = crate::twin::engine(Settings { threads: 1, max_searches: 1, ..Settings::small() });
    let (long, gate, _) = start_blocked(&engine, case(&twin, 5, 2)).await;
    let short = case(&twin, 5, 1);
    let search = || engine.search(short.view.clone(), short.query.clone(), Arc::new(NoAdvice));
    assert_eq!(search().await.unwrap_err().code, ErrorCode::Overloaded);
    drop(gate);
    assert!(long.await.unwrap());
    assert_eq!(search().await.unwrap(), short.unadvised());
}

#[tokio::test]
async fn a_limit_of_none_still_counts_and_has_a_true_floor() {
    let twin = twin();
    let mut case = case(&twin, 1, 2);
    case.query.limit = 0;
    let answer =
        one_thread().search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await.unwrap();
    case.check_advised(&answer, "limit 0");
}

#[tokio::test]
async fn a_damaged_vector_fails_the_search_that_reads_it() {
    let mut twin = twin();
    twin.shard.checkpoint().unwrap();
    let (path, bytes) = twin.disk.files().into_iter().max_by_key(|file| file.1).unwrap();
    let expected = case(&twin, DOCUMENTS, 2);
    twin.disk.flip_bit(&path, bytes * 8 / 3);
    twin.reopen();
    let view = twin.shard.view(Snapshot(2));
    let error = one_thread().search(view, expected.query, Arc::new(NoAdvice)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::CorruptData);
}

#[tokio::test]
async fn a_panic_fails_its_own_search_alone() {
    let case = case(&twin(), 5, 2);
    let engine = crate::twin::engine(Settings { threads: 2, ..Settings::small() });
    let search = |advisor: Arc<dyn Advisor>| engine.search(case.view.clone(), case.query.clone(), advisor);
    for _ in 0..3 {
        let advisor = watcher(|report| if report == 40 { panic!("planted") } else { false });
        assert_eq!(search(advisor).await.unwrap_err().code, ErrorCode::Incomplete);
    }
    assert_eq!(search(Arc::new(NoAdvice)).await.unwrap(), case.unadvised());
}

#[tokio::test]
async fn a_vector_of_another_length_is_refused() {
    let mut case = case(&twin(), 1, 2);
    case.query.ranking = Ranking::Vector(vec![1.0]);
    let error = one_thread().search(case.view, case.query, Arc::new(NoAdvice)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidRequest);
}

#[tokio::test]
async fn no_vector_is_read_before_the_last_cutoff_which_spares_most_of_them() {
    let case = case(&twin(), 100, 2);
    for engine in [Engine::inline().within(tideline_model::Room::without_limit()), one_thread()] {
        let advisor =
            Arc::new(LateAdvisor { last: Some(case.all.hits[4].clone()), ..LateAdvisor::default() });
        let answer = engine.search(case.view.clone(), case.query.clone(), advisor.clone()).await.unwrap();
        assert_eq!((&answer.hits[..], &answer.floor), (&case.all.hits[..5], &advisor.last));
        assert!((5..20).contains(&engine.vectors_read()), "{} were read", engine.vectors_read());

        let (mut estimates, unread) = advisor.told.lock().clone();
        assert!(unread > 100 && unread == estimates.len());
        estimates.sort_by(|a, b| b.cmp(a));
        for (estimate, hit) in estimates.iter().zip(&case.all.hits[..100]) {
            assert!(
                (0.0..0.01).contains(&(hit.score.value() - estimate.value())),
                "{estimate:?} for {hit:?}"
            );
        }
    }
}

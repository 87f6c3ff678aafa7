//! Deep searches in company, whose sweeps stop between parts, multiply flatly, and score their survivors together.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use futures::future::join_all;
use tideline_corpus::{Corpus, Kind, Mix, Shape};
use tideline_kernels::Isa;
use tideline_model::{
    Advisor, Change, Document, ErrorCode, Filter, NoAdvice, Passage, Query, RankKey, Ranking, Score, Search,
    Snapshot, TextQuery,
};
use tideline_runtime::Disk;
use tideline_scan::Settings;
use tideline_scheduler::{Account, RequestContext};

use crate::sharing::run_together;
use crate::twin::Twin;

const DOCUMENTS: u64 = 3000;

#[tokio::test]
async fn deep_searches_that_share_their_sweeps_lose_no_hit() {
    let (documents, shape) = (DOCUMENTS, Shape::Embedding);
    let corpus =
        Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 200, words: 10, shape });
    let (schema, mut write) = (corpus.schema(), corpus.write(0..DOCUMENTS));
    for (number, change) in (0..).zip(&mut write.changes).filter(|(number, _)| number % 3 == 0) {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let vectors = (0..number % 4).filter_map(|it| corpus.document((number * 7 + it) % DOCUMENTS).vector);
        (*vector, *passages) = (None, vectors.map(|vector| Passage { start: 0, end: 0, vector }).collect());
    }
    let mut twin = Twin::new(&schema);
    twin.write(&schema.validate_write(write).unwrap());
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    let view = twin.shard.view(Snapshot(1));
    assert!(view.segments().unwrap().iter().all(|segment| segment.codes().unwrap().basis().is_some()));
    let depths = vec![(10, 1), (600, 2), (1600, 4), (5000, 1)];
    let mix = Mix { kinds: vec![(Kind::Vector, 3), (Kind::Sum, 1)], depths, in_one_matter_percent: 10 };
    let cases = Vec::from_iter((0..96).filter_map(|number| {
        let mut search = corpus.search(&mix, number).1;
        if number % 5 == 0 {
            search.filter = Some(Filter::Range { attribute: "date".into(), min: 0, max: 16_400 });
        }
        if let (Query::Ranked(Ranking::Sum { text, .. }), 0) = (&mut search.query, number % 2) {
            let texts = (number..number + 8).map(|it| corpus.document(it).text);
            *text = TextQuery::new(&Vec::from_iter(texts).join(" "));
        }
        let search = schema.validate_search(search).unwrap();
        let first = twin.case(&search, Snapshot(1))?;
        let after = first.all.hits.get(100).filter(|_| number % 7 == 0).cloned();
        twin.case(&Search { after, ..search }, Snapshot(1))
    }));
    for (seed, isa) in (0..).zip(Isa::available()) {
        let (threads, slice_rows) = [(1, 4096), (3, 1024)][seed as usize % 2];
        let engine = crate::twin::engine(Settings { threads, isa, slice_rows, ..Settings::small() });
        run_together(&engine, &cases, seed).await;
    }
}

/// A sweep of one search scores its survivors together too, if they are all hits.
#[tokio::test]
async fn a_damaged_vector_is_not_scored_with_those_that_are_read_together() {
    let corpus =
        Corpus::new(tideline_corpus::Settings { documents: DOCUMENTS, dimensions: 40, ..Default::default() });
    let (schema, mut write) = (corpus.schema(), corpus.write(0..DOCUMENTS));
    // Rows are read four at a time, so these documents begin and end at all places in a group.
    for (number, change) in (0..).zip(&mut write.changes).skip(7).step_by(50) {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let vectors = (0..6).filter_map(|it| corpus.document(DOCUMENTS + 6 * number + it).vector);
        (*vector, *passages) = (None, vectors.map(|vector| Passage { start: 0, end: 0, vector }).collect());
    }
    let write = schema.validate_write(write).unwrap();
    let Change::Upsert(long) = &write.changes[7] else { unreachable!("the corpus only upserts") };
    for passage in [0, 5] {
        let mut twin = Twin::new(&schema);
        twin.write(&write);
        twin.reopen();
        let vector = long.passages[passage].vector.clone();
        let bytes = Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
        let engine = crate::twin::engine(Settings { slice_rows: 4096, ..Settings::small() });
        let search = Search::top(5000, Ranking::Vector(vector));
        let case = twin.case(&search, Snapshot(1)).unwrap();
        let answer = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
        assert!(answer.unwrap() == case.unadvised());
        for (path, _) in twin.disk.files() {
            let file = twin.disk.read(&path).unwrap().unwrap();
            if let Some(offset) = file.windows(bytes.len()).position(|it| it == bytes) {
                twin.disk.flip_bit(&path, 8 * offset as u64);
            }
        }
        twin.reopen();
        let answer = engine.search(twin.shard.view(Snapshot(1)), case.query, Arc::new(NoAdvice)).await;
        assert_eq!(answer.err().map(|it| it.code), Some(ErrorCode::CorruptData), "passage {passage}");
    }
}

/// So many deep searches make a sweep of three parts.
const COMPANY: usize = 40;
/// It is far longer than a turn.
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Default)]
struct Company {
    has_arrived: AtomicBool,
    /// How many of its searches have begun their sweep.
    sweeping: AtomicUsize,
}

/// A search asks it for the cutoff once as it scouts, and next as its sweep begins.
struct Member {
    company: Arc<Company>,
    questions: AtomicUsize,
    stays: bool,
}

impl Advisor for Member {
    fn cutoff(&self) -> Option<RankKey> {
        while !self.company.has_arrived.load(SeqCst) {
            std::thread::sleep(PAUSE);
        }
        if self.questions.fetch_add(1, SeqCst) == 1
            && self.company.sweeping.fetch_add(1, SeqCst) + 1 == COMPANY
        {
            std::thread::sleep(PAUSE);
        }
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn is_cancelled(&self) -> bool {
        !self.stays && self.company.sweeping.load(SeqCst) == COMPANY
    }
}

/// All but one of the searches are cancelled in the sweep's first part, which also uses up the turn. Each has a user of
/// its own, and only its leader's user resumes a sweep.
#[tokio::test]
async fn a_paused_sweep_is_ended_although_its_leader_has_been_cancelled() {
    let corpus =
        Corpus::new(tideline_corpus::Settings { documents: 500, dimensions: 8, ..Default::default() });
    let (schema, mix) = (
        corpus.schema(),
        Mix { kinds: vec![(Kind::Vector, 1)], depths: vec![(5000, 1)], in_one_matter_percent: 0 },
    );
    let mut twin = Twin::new(&schema);
    twin.write(&schema.validate_write(corpus.write(0..500)).unwrap());
    let case = twin.case(&schema.validate_search(corpus.search(&mix, 0).1).unwrap(), Snapshot(1)).unwrap();
    for staying in [0, COMPANY / 2, COMPANY - 1] {
        let engine = crate::twin::engine(Settings { threads: 1, slice_rows: 512, ..Settings::small() });
        let company = Arc::<Company>::default();
        let searches = join_all((0..COMPANY).map(|user| {
            let member = Member { company: company.clone(), questions: 0.into(), stays: user == staying };
            let context = RequestContext::new(Account { user: user as u64, ..Account::default() });
            context.scope(engine.search(case.view.clone(), case.query.clone(), Arc::new(member)))
        }));
        let let_in = async {
            tokio::time::sleep(PAUSE).await;
            company.has_arrived.store(true, SeqCst);
        };
        let (answers, ()) = tokio::join!(tokio::time::timeout(Duration::from_secs(60), searches), let_in);
        for (user, answer) in answers.expect("a sweep was left paused").into_iter().enumerate() {
            match answer {
                Ok(answer) => assert_eq!(answer, case.unadvised()),
                Err(error) => assert!(user != staying && error.code == ErrorCode::Incomplete, "{error}"),
            }
        }
    }
}

//! Measures, on one thread, what each step of `tideline bench --day` costs a shard.
//!
//!     cargo run --release -p tideline-index --example review_cost -- FOLDER 2000000 1000
//!
//! The first run fills the folder with so many documents of 100 words. Only matters of about the last number of
//! documents are searched, or all if that is 0. Any further arguments are expressions to count instead of the day.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tideline_corpus::{Corpus, Firm, Request, Task};
use tideline_index::{Settings, ShardStore, SortedPage, View, prepare};
use tideline_model::{
    Change, DocId, Excerpt, ExcerptQuery, Filter, Highlighter, Match, Pacer, Result, Search, Snapshot, Tally,
    TallyColumn, TallyQuery, TallySelection, TallySource, Write, run_steps,
};
use tideline_runtime::RealDisk;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MATTERS: u64 = 2000;
const BATCH: u64 = 5000;
const LOADERS: u64 = 4;
const CHECKPOINT_BYTES: u64 = 64 << 20;
const TIME: Duration = Duration::from_secs(8);

/// The time and the number of runs of each step.
#[derive(Default)]
struct Steps(BTreeMap<String, (Duration, u32)>);

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [documents, size] = [1, 2].map(|place| arguments[place].parse::<u64>().expect("a count"));
    let corpus = tideline_corpus::Settings { documents, dimensions: 0, words: 100, ..Default::default() };
    let firm = Firm::new(Arc::new(Corpus::new(corpus)), MATTERS);
    let disk = Arc::new(RealDisk::open(arguments[0].clone().into()).unwrap());
    let shard = ShardStore::open(disk, "shard", firm.schema(), Settings::default()).unwrap();
    if shard.applied() == Snapshot(0) {
        load(&shard, &firm, documents);
    }
    let mut sizes = BTreeMap::<u64, u64>::new();
    (0..documents).for_each(|number| *sizes.entry(firm.matter_of(number)).or_default() += 1);
    let is_chosen = |matter: u64| size == 0 || sizes[&matter].abs_diff(size) < size / 5;
    let mut numbers = (0..).filter(|&it| firm.matter_asked(firm.task(it), it).is_some_and(is_chosen));
    let expressions = Vec::from_iter(arguments[3..].iter().map(|it| (it, Match::parse(it).unwrap())));
    let before = shard.heap_bytes();
    for time in [TIME / 2, TIME] {
        let (mut steps, start) = (Steps::default(), Instant::now());
        for number in numbers.by_ref().take_while(|_| start.elapsed() < time) {
            let task = if expressions.is_empty() { firm.task(number) } else { Task::Count };
            let Request::Search(search) = firm.request(task, number) else { continue };
            let search = firm.schema().validate_search(*search).unwrap();
            let view = shard.view(shard.applied()).within(search.scope.as_ref());
            for (name, expression) in &expressions {
                steps.time(name, || count(&view, &Filter::Match(expression.clone())));
            }
            match task {
                _ if !expressions.is_empty() => {}
                Task::Page | Task::PageByFilter => page(&view, search, &mut steps),
                Task::Ranked | Task::RankedEverywhere => {}
                _ => _ = steps.time(&task.to_string(), || count(&view, search.filter.as_ref().unwrap())),
            }
        }
        for (name, (time, runs)) in steps.0.into_iter().filter(|_| time == TIME) {
            println!("{name:24} {:8.1} µs, {runs} times", time.as_secs_f64() * 1e6 / f64::from(runs));
        }
    }
    let segments = shard.view(shard.applied()).segments().unwrap().len();
    println!("{segments} segments took {} MiB, and now {}", before >> 20, shard.heap_bytes() >> 20);
}

fn load(shard: &ShardStore, firm: &Firm, documents: u64) {
    let schema = &firm.schema();
    let prepared = |write: Write| prepare(schema, &schema.validate_write(write).unwrap().changes);
    let apply = |write| shard.apply(Snapshot(shard.applied().0 + 1), write).unwrap();
    let save = || {
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {}
    };
    for first in (0..documents).step_by((LOADERS * BATCH) as usize) {
        let batch = |place: u64| {
            let numbers = first + place * BATCH..documents.min(first + (place + 1) * BATCH);
            prepared(Write::new(numbers.map(|number| Change::Upsert(firm.document(number))).collect()))
        };
        std::thread::scope(|scope| {
            let loaders = Vec::from_iter((0..LOADERS).map(|place| scope.spawn(move || batch(place))));
            loaders.into_iter().for_each(|loader| apply(loader.join().unwrap()));
        });
        if shard.unsaved_bytes() >= CHECKPOINT_BYTES {
            save();
        }
    }
    (0..documents / 3).step_by(BATCH as usize).for_each(|it| apply(prepared(firm.write(it..it + BATCH))));
    save();
    shard.merge_leftovers(|_| Ok(())).unwrap();
}

/// The steps of a review page, in the order of its rounds.
fn page(view: &View, mut search: Search, steps: &mut Steps) {
    let filter = search.filter.as_mut().unwrap();
    let related = filter.next_uncollected().unwrap();
    let column = |name: &str, period, selection| TallyColumn {
        source: TallySource::Attribute(name.to_owned()),
        period,
        selection,
    };
    let all = || TallySelection::After { key: Vec::new(), limit: u32::MAX };
    steps.time("page 1: match", || tally(view, &related.to, Vec::new()));
    let families =
        steps.time("page 2: families", || tally(view, &related.to, vec![column("family", None, all())]));
    related.values = families.into_iter().next().map(|tally| Arc::new(tally.counts));
    steps.time("page 3: their share", || run(view.related_share(filter, &mut Pacer::without_limit())));
    steps.time("page 4: their members", || tally(view, filter, Vec::new()));
    let facets = search.facets.iter().map(|(name, facet)| {
        column(name, facet.period(), facet.period().map_or(TallySelection::Commonest(1024), |_| all()))
    });
    steps.time("page 5: facets", || tally(view, filter, facets.collect()));
    let ids = steps.time("page 6: sort", || first_by_date(view, filter, search.k as usize));
    let documents = steps.time("page 7: fetch", || run(view.texts(&ids, usize::MAX)));
    steps.time("page 8: excerpts", || {
        let query = ExcerptQuery::new(&search, view.schema().token_rule);
        let highlighter = Highlighter::for_excerpts(&query);
        let texts = documents.iter().flatten().map(|document| &document.text);
        Vec::from_iter(texts.map(|text| Excerpt::new(text, &highlighter.marks(text, &|| false).unwrap())))
    });
}

fn first_by_date(view: &View, filter: &Filter, limit: usize) -> Vec<DocId> {
    let (mut first, digest) = (Vec::new(), filter.local_digest());
    let page = SortedPage { attribute: "sent", descending: false, after: None, limit };
    for segment in view.segments().unwrap() {
        let passing = segment.recall_passing(digest).unwrap();
        let visit =
            |key: tideline_model::SortKey| first.push((key.value.map(<[u8]>::to_vec), DocId::from(key.id)));
        segment.first_sorted(page, &passing, visit).unwrap();
    }
    first.sort_unstable();
    first.into_iter().take(limit).map(|(_, id)| id).collect()
}

fn tally(view: &View, filter: &Filter, columns: Vec<TallyColumn>) -> Vec<Tally> {
    let query = TallyQuery { filter: Some(filter.clone()), columns, ..TallyQuery::default() };
    run(view.tally(&query, &mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit()))
}

fn count(view: &View, filter: &Filter) -> u32 {
    view.segments().unwrap().iter().map(|it| it.passing(Some(filter), &|| false).unwrap().len()).sum()
}

fn run<T>(work: impl Future<Output = Result<T>>) -> T {
    run_steps(work, &|| false).unwrap()
}

impl Steps {
    fn time<T>(&mut self, name: &str, work: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let (result, took) = (std::hint::black_box(work()), start.elapsed());
        let (time, runs) = self.0.entry(name.to_owned()).or_default();
        (*time, *runs) = (*time + took, *runs + 1);
        result
    }
}

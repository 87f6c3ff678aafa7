//! Filters with `match`: in many turns, on several threads, and with positions read only for contenders.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use tideline_corpus::{Adversary, SeededRng};
use tideline_model::{
    Advisor, AttributeKind, Change, Document, Edit, ErrorCode, Filter, Match, Operation, Patch, RankKey,
    Ranking, Schema, Score, Search, Snapshot, Sort, SortKey, TextQuery, Value, Write,
};
use tideline_scan::Settings;

use crate::against_reference::check_search;
use crate::twin::{Twin, engines};

const DOCUMENTS: u64 = 6000;

/// Three segments in which ids and ordinals are in different orders, and some versions are replaced.
fn twin() -> Twin {
    let attributes = [("matter".to_owned(), AttributeKind::Integer)].into();
    let schema = Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() };
    let mut twin = Twin::new(&schema);
    let mut rng = SeededRng::new(&[1]);
    for numbers in [0..DOCUMENTS - 300, DOCUMENTS - 400..DOCUMENTS, 0..50] {
        let upsert = |number: u64| {
            let word = |rng: &mut SeededRng| match rng.below(400) {
                0 => "rare".to_owned(),
                1..150 => format!("w{}", rng.below(3000)),
                _ => rng.pick(&["of", "the", "the", "a"]).to_string(),
            };
            let text = Vec::from_iter((0..rng.below(30)).map(|_| word(&mut rng))).join(" ");
            let attributes = [("matter".to_owned(), Value::Integer(rng.below(4) as i64))].into();
            Change::Upsert(Document {
                id: number.to_string().into(),
                text,
                vector: None,
                attributes,
                passages: Vec::new(),
                salt: None,
            })
        };
        twin.write(&Write::new(numbers.map(upsert).collect()));
        twin.shard.checkpoint().unwrap();
    }
    twin
}

fn matching(expression: &str) -> Filter {
    Filter::Match(Match::parse(expression).unwrap())
}

#[tokio::test(start_paused = true)]
async fn the_best_few_are_those_of_all_that_match() {
    let twin = twin();
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    let in_matter = Filter::In { attribute: "matter".into(), values: [Value::Integer(2)].into() };
    let filters = [
        matching("\"of the\""),
        matching("\"of of of of a\""),
        matching("\"rare the rare\""),
        matching("rare W/1 w1*"),
        matching("w1* W/3 w2*"),
        matching("NOT \"the the\""),
        matching("the NOT W/9 w*"),
        Filter::And(vec![matching("\"a * a\" OR rare"), in_matter.clone()]),
        Filter::Or(vec![matching("of PRE/1 rare"), in_matter]),
    ];
    let rankings =
        [Ranking::Listing, Ranking::Text(TextQuery::new("of the")), Ranking::Text(TextQuery::new("rare"))];
    for (filter, ranking) in filters.iter().flat_map(|it| rankings.iter().map(move |ranking| (it, ranking))) {
        for (k, count) in [(1, false), (10, false), (300, false), (10, true)] {
            let search = Search { filter: Some(filter.clone()), count, ..Search::top(k, ranking.clone()) };
            check_search(&engines, &twin, search, Snapshot(3), adversary, &format!("k = {k}")).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn words_that_the_filter_requires_are_required_of_every_hit() {
    let twin = twin();
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    let in_matter = Filter::In { attribute: "matter".into(), values: [Value::Integer(2)].into() };
    let filters = [
        matching("rare"),
        matching("of AND the"),
        matching("a AND (rare AND the) AND w1*"),
        matching("the AND absent"),
        matching("the AND NOT of"),
        matching("rare OR of"),
        matching("\"of * the\" AND a"),
        Filter::And(vec![matching("the AND a"), in_matter.clone(), matching("the")]),
        Filter::Or(vec![matching("rare AND the"), in_matter]),
        Filter::Not(Box::new(matching("of AND the"))),
    ];
    for filter in filters {
        for (words, k) in [("of the", 10), ("rare the a w7", 1), ("rare of the a absent", 300), ("a", 6000)] {
            let search = Search {
                filter: Some(filter.clone()),
                ..Search::top(k, Ranking::Text(TextQuery::new(words)))
            };
            check_search(&engines, &twin, search, Snapshot(3), adversary, words).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_count_has_only_those_that_pass_the_whole_filter_and_hold_a_word_of_the_ranking() {
    let (twin, engines) = (twin(), engines());
    let adversary = &mut Adversary::new(0);
    let in_matter = Filter::In { attribute: "matter".into(), values: [Value::Integer(2)].into() };
    let filters = [
        matching("rare AND the"),
        matching("of AND w1*"),
        matching("\"of the\" AND NOT a"),
        matching("rare OR of"),
        Filter::And(vec![matching("the AND a"), in_matter.clone()]),
        in_matter,
    ];
    for (filter, words) in filters.iter().flat_map(|it| ["of the", "rare a", "w7"].map(|words| (it, words))) {
        let ranking = Ranking::Text(TextQuery::new(words));
        let search = Search { filter: Some(filter.clone()), count: true, ..Search::top(10, ranking) };
        check_search(&engines, &twin, search, Snapshot(3), adversary, words).await;
    }
}

/// A job asks at the start of each turn. This cancels it once it has asked so often.
struct CancelsAfter(AtomicU32);

impl Advisor for CancelsAfter {
    fn cutoff(&self) -> Option<RankKey> {
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn is_cancelled(&self) -> bool {
        self.0.fetch_update(SeqCst, SeqCst, |left| left.checked_sub(1)).is_err()
    }
}

#[tokio::test(start_paused = true)]
async fn a_sort_by_a_patched_attribute_can_be_cancelled_while_its_column_is_built() {
    const PATCHED: u32 = 30_000;
    let schema =
        Schema { attributes: [("rank".to_owned(), AttributeKind::Integer)].into(), ..Schema::default() };
    let mut twin = Twin::new(&schema);
    let ids = || (0..PATCHED).map(|number| number.to_string().into());
    twin.write(&Write::new(ids().map(|id| Change::Upsert(Document { id, ..Document::default() })).collect()));
    twin.shard.checkpoint().unwrap();
    let edit = Arc::new(Edit::new([("rank".to_owned(), Operation::Set(Value::Integer(1)))].into()));
    twin.write(&Write::new(ids().skip(1).map(|id| Change::Patch(Patch::new(id, edit.clone()))).collect()));
    let sort = Sort::By { attribute: "rank".into(), descending: true };
    let first = sort.rank_key(SortKey { value: Some(&Value::Integer(1).key()), id: "1" });
    let search = Search::top(1, Ranking::Sorted(sort));
    let case = twin.case(&search, Snapshot(2)).unwrap();
    let engine = crate::twin::engine(Settings { slice_rows: 1 << 14, ..Settings::small() });
    let run = |turns| {
        engine.search(case.view.clone(), case.query.clone(), Arc::new(CancelsAfter(AtomicU32::new(turns))))
    };
    let must_fold = || case.view.segments().unwrap().iter().any(|segment| segment.must_fold("rank"));
    assert_eq!(run(2).await.map(drop).map_err(|error| error.code), Err(ErrorCode::Incomplete));
    assert!(must_fold(), "the whole column was built");
    assert_eq!(run(u32::MAX).await.unwrap().hits, [first]);
    assert!(!must_fold());
}

/// The shard is so small that only the expression can be why it takes many turns.
#[tokio::test(start_paused = true)]
async fn a_costly_expression_takes_many_turns_and_can_be_cancelled_between_them() {
    let costly = matching(&vec!["w* W/1 w*"; 50].join(" AND "));
    let search = Search { filter: Some(costly), count: true, ..Search::top(1, Ranking::Listing) };
    let case = twin().case(&search, Snapshot(3)).unwrap();
    let engine = crate::twin::engine(Settings { slice_rows: 1 << 14, ..Settings::small() });
    let run = |turns| {
        engine.search(case.view.clone(), case.query.clone(), Arc::new(CancelsAfter(AtomicU32::new(turns))))
    };
    assert_eq!(run(100).await.unwrap_err().code, ErrorCode::Incomplete);
    assert_eq!(run(u32::MAX).await.unwrap(), case.unadvised());
}

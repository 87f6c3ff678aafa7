//! Checks `Collapse` against its definition for every small corpus, and shows that the check notices the errors
//! that no proof of a ranking could.

use std::collections::BTreeSet;

use tideline_model::{RankKey, Score};
use tideline_protocol::{Among, Collapse, Grouped, PageRequest};

/// A corpus is a row of runs. A long run is longer than the first page of either step.
const RUNS: u32 = 5;
const KINDS: [(Option<&str>, usize); 7] = [
    (None, 1),
    (Some("a"), 1),
    (Some("b"), 1),
    (Some("c"), 1),
    (Some("a"), 9),
    (Some("b"), 9),
    (Some("c"), 5),
];

/// Answers a request for a page of a corpus, which is in the order of its ranking.
type Pager = fn(&[Grouped], PageRequest) -> Vec<Grouped>;

fn ranked(groups: impl Iterator<Item = Option<String>>) -> Vec<Grouped> {
    let key =
        |place: usize| RankKey { score: Score::new(-((place / 3) as f32)), id: format!("{place:07}").into() };
    groups.enumerate().map(|(place, group)| (key(place), group)).collect()
}

fn corpora() -> impl Iterator<Item = Vec<Grouped>> {
    (0..KINDS.len().pow(RUNS)).map(|number| {
        let runs = (0..RUNS).map(|run| KINDS[number / KINDS.len().pow(run) % KINDS.len()]);
        ranked(runs.flat_map(|(group, length)| std::iter::repeat_n(group.map(str::to_owned), length)))
    })
}

fn firsts(documents: &[Grouped]) -> impl Iterator<Item = &Grouped> {
    let mut seen = BTreeSet::new();
    documents.iter().filter(move |(_, group)| group.as_ref().is_none_or(|group| seen.insert(group)))
}

fn exact(corpus: &[Grouped], PageRequest { after, limit, among }: PageRequest) -> Vec<Grouped> {
    let is_among = |group: &Option<String>| match &among {
        Among::AllBut(groups) => group.as_ref().is_none_or(|it| groups.binary_search(it).is_err()),
        Among::Only(groups) => group.as_ref().is_some_and(|it| groups.binary_search(it).is_ok()),
    };
    let matches = corpus.iter().filter(|(key, group)| Some(key) > after.as_ref() && is_among(group));
    matches.take(limit as usize).cloned().collect()
}

/// The hits, and the number of pages that they took.
fn collapsed(corpus: &[Grouped], k: u32, after: Option<&RankKey>, pager: Pager) -> (Vec<RankKey>, u32) {
    let (mut collapse, mut pages) = (Collapse::new(k, after.cloned()), 0);
    while let Some(request) = collapse.next() {
        collapse.take(pager(corpus, request));
        pages += 1;
    }
    (collapse.into_hits(), pages)
}

fn is_always_right(pager: Pager) -> bool {
    corpora().all(|corpus| {
        let cursors = corpus.iter().step_by(4).chain(firsts(&corpus)).map(|(key, _)| Some(key));
        cursors.chain([None]).all(|after| {
            let left = Vec::from_iter(firsts(&corpus).map(|(key, _)| key).filter(|&key| Some(key) > after));
            (1..=3).all(|k| {
                collapsed(&corpus, k, after, pager).0.iter().eq(left.iter().copied().take(k as usize))
            })
        })
    })
}

#[test]
fn every_page_of_every_small_corpus_has_the_first_of_each_group() {
    assert!(is_always_right(exact));
}

#[test]
fn the_check_notices_a_page_whose_limit_counted_two_documents_of_one_group() {
    assert!(!is_always_right(|corpus, request| firsts(&exact(corpus, request)).cloned().collect()));
}

#[test]
fn the_check_notices_if_earlier_pages_are_not_searched_or_only_once() {
    assert!(!is_always_right(|corpus, request| match request.among {
        Among::Only(_) => Vec::new(),
        Among::AllBut(_) => exact(corpus, request),
    }));
    assert!(!is_always_right(|corpus, request| match request.among {
        Among::Only(_) => exact(corpus, PageRequest { limit: request.limit - 1, ..request }),
        Among::AllBut(_) => exact(corpus, request),
    }));
}

#[test]
fn large_groups_take_few_pages() {
    let pages = |group_of: fn(usize) -> usize, k, after: Option<usize>| {
        let corpus = ranked((0..100_000).map(|place| Some(group_of(place).to_string())));
        collapsed(&corpus, k, after.map(|place| &corpus[place].0), exact).1
    };
    assert_eq!(pages(|place| place / 2, 10, None), 1);
    assert_eq!(pages(|place| place.max(50_000), 10, None), 2, "one thread has the best 50,000");
    assert!(pages(|place| place / 1000, 10, None) <= 6, "each document has a thousand copies");
    assert!(pages(|place| place % 50, 100, None) <= 2, "there are fewer groups than k");
    assert!(pages(|place| place % 20_000, 10, Some(19_999)) <= 30, "every group was on an earlier page");
}

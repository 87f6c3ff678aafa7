//! Checks that the generators give the same bits as always, and have the distributions that they
//! promise.

use std::collections::BTreeMap;

use tideline_corpus::{Adversary, Corpus, Firm, Kind, Mix, Settings, Shape, litigation};
use tideline_model::{Change, Digest, Match, Ranking, Search, Snapshot, Value, Write};
use tideline_reference::{Analyzed, History, SharedPass, StatisticsCollector};

fn corpus(shape: Shape) -> Corpus {
    Corpus::new(Settings { documents: 5_000, dimensions: 256, words: 40, shape, ..Settings::default() })
}

fn loaded(corpus: &Corpus) -> History {
    let mut history = History::default();
    let write = corpus.schema().validate_write(corpus.write(0..corpus.settings().documents)).unwrap();
    history.apply(Snapshot(1), &write);
    history
}

/// Machines that share a load must agree on every bit, and benchmark figures must stay comparable
/// over time.
#[test]
fn the_corpus_is_frozen() {
    let digests = [Shape::Plain, Shape::Hard, Shape::WinnersLast, Shape::WinnersInOneMatter]
        .map(|shape| corpus(shape).write(4_800..5_000).digest());
    assert_eq!(format!("{:?}", Digest::of_set(digests)), "252c3f441311");
    assert_eq!(format!("{:?}", corpus(Shape::Embedding).write(4_800..5_000).digest()), "11e8dd82d388");
}

#[test]
fn the_firm_and_its_day_are_frozen() {
    let firm = Firm::new(corpus(Shape::Plain).into(), 50);
    let documents = Write::new((0..200).map(|number| Change::Upsert(firm.document(number))).collect());
    let tags = firm.schema().validate_write(firm.write(0..50)).unwrap();
    let matters = Vec::from_iter((0..500).map(|it| (firm.task(it), firm.matter_asked(firm.task(it), it))));
    let digests = [documents.digest(), tags.digest(), Digest::of(format!("{matters:?}").as_bytes())];
    assert_eq!(format!("{:?}", Digest::of_set(digests)), "d19a6fdf49e1");
}

#[test]
fn documents_repeat_and_matters_are_uneven() {
    let history = loaded(&corpus(Shape::Plain));
    let mut texts = BTreeMap::new();
    let mut matters = BTreeMap::new();
    for version in history.live(Snapshot(1)) {
        *texts.entry(&version.document.text).or_insert(0) += 1;
        *matters.entry(&version.document.attributes["matter"]).or_insert(0) += 1;
    }
    assert!((4_400..4_700).contains(&texts.len()), "{} distinct texts", texts.len());
    assert!(matters[&Value::Keyword("m000".into())] > 50 * matters.values().min().unwrap());
}

#[test]
fn lopsided_corpora_put_their_winners_together() {
    let mix = Mix { kinds: vec![(Kind::Vector, 1)], depths: vec![(10, 1)], in_one_matter_percent: 0 };
    let winners = |corpus: Corpus| {
        let search = corpus.schema().validate_search(corpus.search(&mix, 0).1).unwrap();
        let history = loaded(&corpus);
        let hits = history.search(&search, Snapshot(1)).hits;
        hits.iter().map(|hit| history.document(&hit.id, Snapshot(1)).unwrap().clone()).collect::<Vec<_>>()
    };
    assert!(winners(corpus(Shape::WinnersLast)).iter().all(|winner| winner.id >= Corpus::id(4_900)));
    let winners = winners(corpus(Shape::WinnersInOneMatter));
    assert!(winners.iter().all(|winner| winner.attributes["matter"] == winners[0].attributes["matter"]));
}

#[test]
fn the_default_mix_has_its_stated_shares() {
    let corpus = corpus(Shape::Plain);
    let classes: Vec<_> = (0..10_000).map(|number| corpus.search(&Mix::default(), number).0).collect();
    let near = |count: usize, expected: usize| count.abs_diff(expected) < expected / 5;
    assert!(near(classes.iter().filter(|class| class.kind == Kind::Vector).count(), 3_000));
    assert!(near(classes.iter().filter(|class| class.k == 10_000).count(), 200));
    assert!(near(classes.iter().filter(|class| class.in_one_matter).count(), 5_000));
}

#[test]
fn the_adversary_often_ties_across_the_last_place() {
    let mut answered = 0;
    let mut tied = 0;
    for seed in 0..200 {
        let mut adversary = Adversary::new(seed);
        let mut history = History::default();
        (1..=20).for_each(|number| history.apply(Snapshot(number), &adversary.write()));
        for _ in 0..20 {
            let search = adversary.search();
            let k = search.k as usize;
            let hits = history.search(&Search { k: search.k + 1, ..search }, Snapshot(20)).hits;
            answered += usize::from(!hits.is_empty());
            tied += usize::from(hits.len() > k && hits[k].score == hits[k - 1].score);
        }
    }
    assert!(answered > 2_400 && tied > 400, "of 4,000 searches {answered} had hits and {tied} tied");
}

#[test]
fn written_expressions_parse_back() {
    let mut adversary = Adversary::new(1);
    for expression in (0..5_000).map(|_| adversary.expression()) {
        assert_eq!(Match::parse(&expression.to_string()), Ok(expression));
    }
}

#[test]
fn the_sample_case_is_searchable_by_meaning() {
    let schema = litigation::schema();
    let mut history = History::default();
    let changes = (0..3_000).map(|number| Change::Upsert(litigation::document(number))).collect();
    history.apply(Snapshot(1), &schema.validate_write(Write::new(changes)).unwrap());
    let search = Search::top(5, Ranking::Vector(litigation::embed("dumping toxic waste")));
    for hit in history.search(&schema.validate_search(search).unwrap(), Snapshot(1)).hits {
        let document = history.document(&hit.id, Snapshot(1)).unwrap();
        assert_eq!(document.attributes["matter"], Value::Keyword("river-pollution".into()));
        assert!(!document.text.contains("toxic") && !document.text.contains('{'));
    }
}

#[test]
fn a_shared_pass_gives_each_search_what_it_gets_alone() {
    for seed in 0..60 {
        let (mut adversary, mut history) = (Adversary::new(seed), History::default());
        let (schema, at) = (adversary.schema().clone(), Snapshot(20));
        for number in 1..=at.0 {
            history.apply(Snapshot(number), &schema.validate_write(adversary.write()).unwrap());
        }
        let searches = Vec::from_iter((0..40).map(|_| schema.validate_search(adversary.search()).unwrap()));
        let pass = |statistics: Vec<_>| {
            let mut pass = SharedPass::new(&Vec::from_iter(searches.iter().zip(statistics)));
            for document in history.live(at) {
                let places = (0..searches.len()).filter(|&it| document.is_in(searches[it].scope.as_ref()));
                pass.add(&mut Analyzed { tokens: Vec::new(), ..document.clone() }, places);
            }
            pass.members
        };
        let count = |search| {
            let mut collector = StatisticsCollector::new(search);
            history.live(at).filter(|it| it.is_in(search.scope.as_ref())).for_each(|it| collector.add(it));
            collector.statistics
        };
        for (search, member) in searches.iter().zip(pass(searches.iter().map(count).collect())) {
            assert_eq!(member.counted, count(search), "seed {seed}: {search:?}");
            assert_eq!(member.hits.finish(), history.search(search, at), "seed {seed}: {search:?}");
        }
    }
}

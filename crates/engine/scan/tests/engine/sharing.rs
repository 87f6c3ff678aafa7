//! Searches that meet on one engine, with different shards, snapshots, filters and fates.

use std::sync::Arc;

use futures::future::join_all;
use tideline_corpus::{Adversary, Corpus, Kind, Limits, Mix, Shape};
use tideline_model::{
    Advisor, Change, Document, ErrorCode, Filter, Metric, NoAdvice, Ranking, Schema, Search, Snapshot, Write,
};
use tideline_scan::{Engine, Settings};
use tideline_scheduler::{Account, RequestContext};

use crate::against_reference::check;
use crate::running::{LateAdvisor, watcher};
use crate::twin::{Case, Twin};

fn engine(threads: usize, slice_rows: u32) -> Engine {
    crate::twin::engine(Settings { threads, slice_rows, ..Settings::small() })
}

/// Each case is first cancelled part of the way, or dropped, or neither, and then checked.
pub async fn run_together(engine: &Engine, cases: &[Case], seed: u64) {
    let run = async |(number, case): (u64, &Case)| {
        let adversary = &mut Adversary::new(seed << 16 | number);
        let label = format!("{seed}/{number}");
        let last_report = adversary.rng().below(12) as u32;
        let advisor = watcher(move |report| report == last_report);
        let doomed = engine.search(case.view.clone(), case.query.clone(), advisor.clone());
        match adversary.rng().below(3) {
            0 => match doomed.await {
                Ok(answer) => assert!(!advisor.is_cancelled() && answer == case.unadvised(), "{label}"),
                Err(error) => {
                    assert!(advisor.is_cancelled() && error.code == ErrorCode::Incomplete, "{label}")
                }
            },
            1 => _ = futures::poll!(Box::pin(doomed)),
            _ => {}
        }
        check(engine, case, adversary, &label).await;
    };
    // In every other run one user sends most of the searches, so that the others' sweeps leave some of them out.
    let run_as_user = |(number, case): (u64, _)| {
        let user = if seed % 2 == 1 && number.is_multiple_of(4) { number } else { 0 };
        RequestContext::new(Account { user, ..Account::default() }).scope(run((number, case)))
    };
    join_all((0..).zip(cases).map(run_as_user)).await;
}

#[tokio::test]
async fn hostile_histories_searched_all_at_once() {
    for seed in 0..40 {
        let mut cases = Vec::new();
        for shard in 0..3 {
            let adversary = &mut Adversary::with_limits(seed * 3 + shard, Limits::SMALL);
            let mut twin = Twin::new(adversary.schema());
            for written in 1..=20 {
                twin.write(&adversary.write());
                if written % 7 == 0 {
                    twin.shard.checkpoint().unwrap();
                    twin.shard.merge_once().unwrap();
                }
                for _ in 0..4 {
                    let at = Snapshot(written - adversary.rng().below(3).min(written));
                    cases.extend(twin.case(&adversary.search(), at));
                }
            }
        }
        run_together(&engine(1 + seed as usize % 3, 2 << (seed % 4)), &cases, seed).await;
    }
}

#[tokio::test]
async fn lifelike_corpora_searched_all_at_once() {
    let mix = Mix { kinds: vec![(Kind::Vector, 3), (Kind::Sum, 2), (Kind::Text, 1)], ..Mix::default() };
    let mut cases = Vec::new();
    for shape in [Shape::Plain, Shape::Hard] {
        let corpus = Corpus::new(tideline_corpus::Settings {
            seed: 2,
            documents: 4000,
            dimensions: 24,
            words: 6,
            shape,
        });
        let schema = corpus.schema();
        let mut twin = Twin::new(&corpus.schema());
        for numbers in [0..3000, 2500..4000, 100..400] {
            twin.write(&schema.validate_write(corpus.write(numbers)).unwrap());
        }
        for number in 0..120 {
            let mut search = schema.validate_search(corpus.search(&mix, number).1).unwrap();
            if number % 4 == 0 {
                let max = 14_610 + 30 * number as i64;
                search.filter = Some(Filter::Range { attribute: "date".into(), min: 0, max });
            }
            search.count = number % 5 == 0;
            cases.extend(twin.case(&search, Snapshot(1 + number % 3)));
        }
    }
    for (threads, slice_rows) in [(1, 64), (4, 64), (3, 512), (2, 2048)] {
        run_together(&engine(threads, slice_rows), &cases, threads as u64).await;
    }
}

/// They are too close for the codes to tell apart, and more than may wait for the end of the scan.
#[tokio::test]
async fn a_flood_of_near_duplicates_is_read_along_the_way() {
    let mut twin = Twin::new(&Schema { dimensions: Some(4), metric: Metric::Dot, ..Schema::default() });
    let document = |number: u32| {
        let side = if number.is_multiple_of(2) { 1.0 } else { -1.0 };
        // The query ignores the noise, but it makes the codes coarse.
        let detail = (number * 7919 % 5000) as f32 * 1e-8;
        let noise = (number % 997) as f32 * 1e-3;
        let vector = Some(vec![side * 0.7, side * 0.3, detail, noise]);
        Change::Upsert(Document { id: number.to_string().into(), vector, ..Document::default() })
    };
    twin.write(&Write::new((0..80_000).map(document).collect()));
    let case = twin.case(&Search::top(10, Ranking::Vector(vec![0.1, 0.2, 0.9, 0.0])), Snapshot(1)).unwrap();
    for engine in [engine(0, 1 << 14), engine(1, 4096), engine(4, 1024)] {
        let answer = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
        assert_eq!(answer.unwrap(), case.unadvised());
    }
    let advisor = Arc::new(LateAdvisor::default());
    let answer = engine(0, 1024).search(case.view.clone(), case.query.clone(), advisor.clone()).await;
    assert_eq!(answer.unwrap(), case.unadvised());
    assert!(advisor.told.lock().1 < 40_000, "all waited for the end");
}

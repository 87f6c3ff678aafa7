//! Listings that are sorted by an attribute or drawn as a sample, against the reference.

use std::sync::Arc;

use tideline_corpus::{Adversary, Limits};
use tideline_model::{NoAdvice, Ranking, Search, ShardQuery, Sort};

use crate::twin::{Case, Twin, engines};

#[tokio::test(start_paused = true)]
async fn a_page_has_the_first_documents_after_its_start_and_a_floor_if_there_are_more() {
    let engines = engines();
    let by = |attribute: &str, descending| Sort::By { attribute: attribute.into(), descending };
    for seed in 0..8 {
        let adversary =
            &mut Adversary::with_limits(seed, Limits { ids: 100, changes_per_write: 30, ..Limits::SMALL });
        let mut twin = Twin::new(adversary.schema());
        for _ in 0..10 {
            twin.write(&adversary.write());
            for sort in [by("privileged", false), by("custodian", true), Sort::Sample("seed".into())] {
                let k = *adversary.rng().pick(&[1, 2, 3, 10, 100]);
                let search = Search { count: true, ..Search::top(k, Ranking::Sorted(sort.clone())) };
                let Case { view, query, mut all } = twin.case(&search, twin.shard.applied()).unwrap();
                for (hit, value) in all.hits.iter_mut().zip(&all.details.sorts) {
                    *hit = sort.rank_key_of_hit(value.as_ref(), &hit.id);
                }
                let skipped = adversary.rng().below(all.hits.len() as u64 + 1) as usize;
                let after = all.hits.drain(..skipped).next_back();
                let case = Case { view, query: ShardQuery { after, ..query }, all };
                let engine = adversary.rng().pick(&engines);
                let found = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
                assert_eq!(found.unwrap(), case.unadvised(), "seed {seed}: {:?}", case.query);
            }
        }
    }
}

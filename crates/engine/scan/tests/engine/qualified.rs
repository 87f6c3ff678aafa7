//! One scan of several collections' shards. They hold the same documents, so that every hit ties with others.

use std::sync::Arc;

use tideline_corpus::{Adversary, Limits};
use tideline_model::{NoAdvice, Qualifier, RankKey, Search, ShardQuery};

use crate::twin::{Case, Twin, engines};

#[tokio::test(start_paused = true)]
async fn ties_go_by_the_collection_and_then_by_the_id() {
    let engines = engines();
    let qualifiers = [200, 3, 128].map(Qualifier::of);
    for seed in 0..40 {
        let adversary = &mut Adversary::with_limits(seed, Limits::SMALL);
        let mut twin = Twin::new(adversary.schema());
        for _ in 0..6 {
            twin.write(&adversary.write());
            for _ in 0..8 {
                let search = Search { after: None, after_sort: None, ..adversary.search() };
                let Some(Case { view, query, all }) = twin.case(&search, twin.shard.applied()) else {
                    continue;
                };
                let key = |qualifier: Qualifier, place: usize| {
                    let RankKey { score, id } = &all.hits[place];
                    let id = (*qualifier.qualify(id.as_str())).into();
                    match search.query.sort() {
                        Some(sort) => sort.rank_key_of_hit(all.details.sorts[place].as_ref(), &id),
                        None => RankKey { score: *score, id },
                    }
                };
                let keys =
                    qualifiers.iter().flat_map(|&it| (0..all.hits.len()).map(move |place| key(it, place)));
                let mut expected = RankKey::sorted(keys.collect());
                let skipped = adversary.rng().below(expected.len() as u64 + 1) as usize;
                let query = ShardQuery { after: expected.drain(..skipped).next_back(), ..query };
                let is_cut = expected.len() > query.limit as usize;
                expected.truncate(query.limit as usize);
                let views = qualifiers.map(|it| view.clone().qualified(it)).into();
                let engine = adversary.rng().pick(&engines);
                let found = engine.search_together(views, query.clone(), Arc::new(NoAdvice)).await.unwrap();
                assert_eq!(
                    found[0].floor.as_ref(),
                    expected.last().filter(|_| is_cut),
                    "seed {seed}: {query:?}"
                );
                let hits = RankKey::sorted(found.into_iter().flat_map(|it| it.hits).collect());
                assert_eq!(hits, expected, "seed {seed}: {query:?}");
            }
        }
    }
}

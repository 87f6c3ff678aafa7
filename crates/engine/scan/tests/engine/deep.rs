//! Deep searches in company, whose sweeps stop between parts, multiply flatly, and score their survivors together.

use tideline_corpus::{Corpus, Kind, Mix, Shape};
use tideline_kernels::Isa;
use tideline_model::{Change, Document, Filter, Passage, Search, Snapshot};
use tideline_scan::{Engine, Settings};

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
        let search = schema.validate_search(search).unwrap();
        let first = twin.case(&search, Snapshot(1))?;
        let after = first.all.hits.get(100).filter(|_| number % 7 == 0).cloned();
        twin.case(&Search { after, ..search }, Snapshot(1))
    }));
    for (seed, isa) in (0..).zip(Isa::available()) {
        let (threads, slice_rows) = [(1, 4096), (3, 1024)][seed as usize % 2];
        let engine = Engine::with_settings(Settings { threads, isa, slice_rows, ..Settings::small() });
        run_together(&engine, &cases, seed).await;
    }
}

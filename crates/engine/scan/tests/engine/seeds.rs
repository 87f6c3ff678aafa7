//! Seeds must be different documents that the search can find. Any other would make the nodes' shared cutoff too high.

use std::sync::Arc;

use parking_lot::Mutex;
use tideline_corpus::{Corpus, Shape};
use tideline_kernels::Isa;
use tideline_model::{
    Advisor, Change, Document, Filter, Passage, RankKey, Ranking, Score, Search, Snapshot, TextQuery, Value,
    Weights, Write,
};
use tideline_scan::Settings;

use crate::twin::{Case, Twin};

const DOCUMENTS: u64 = 6000;
/// Each query has the vector and the own word of a document with such a number, which then scores 1. No other comes near that.
const ASKED_EVERY: u64 = 500;
const ITSELF: f32 = 0.99;

#[derive(Default)]
struct Listener(Mutex<Vec<Score>>);

impl Advisor for Listener {
    fn cutoff(&self) -> Option<RankKey> {
        None
    }

    fn report(&self, _: &mut dyn Iterator<Item = Score>, _: f32) {}

    fn report_seeds(&self, seeds: &mut dyn Iterator<Item = Score>) {
        self.0.lock().extend(seeds);
    }

    fn is_cancelled(&self) -> bool {
        false
    }
}

fn corpus() -> Corpus {
    let (documents, shape) = (DOCUMENTS, Shape::Embedding);
    Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 256, words: 5, shape })
}

fn asked() -> impl Iterator<Item = u64> {
    (0..DOCUMENTS).step_by(ASKED_EVERY as usize)
}

fn vector_of(corpus: &Corpus, number: u64) -> Vec<f32> {
    corpus.document(DOCUMENTS + number).vector.unwrap()
}

/// Those that are asked for are privileged, and have their vector in so many `passages`. Their copies, and some
/// others, have no vector.
fn twin(passages: usize) -> Twin {
    let (corpus, mut write) = (corpus(), corpus().write(0..DOCUMENTS));
    let asked_vectors = Vec::from_iter(asked().map(|number| vector_of(&corpus, number)));
    for (number, change) in (0u64..).zip(&mut write.changes) {
        let Change::Upsert(Document { text, vector, passages: own, attributes, .. }) = change else {
            continue;
        };
        let is_asked = number.is_multiple_of(ASKED_EVERY);
        *text = "common ".repeat(1 + number as usize % 31) + &"filler ".repeat(number as usize % 37);
        *text += &format!("own{number}");
        attributes.insert("privileged".into(), Value::Boolean(is_asked));
        if is_asked {
            let passage = Passage { start: 0, end: 0, vector: vector_of(&corpus, number) };
            (*vector, *own) = ((passages == 0).then(|| passage.vector.clone()), vec![passage; passages]);
        } else if number.is_multiple_of(7) || asked_vectors.iter().any(|it| Some(it) == vector.as_ref()) {
            *vector = None;
        }
    }
    let mut twin = Twin::new(&corpus.schema());
    twin.write(&corpus.schema().validate_write(write).unwrap());
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    twin
}

/// The best first. Each must be reached by the hit of its rank.
async fn seeds(isa: Isa, case: &Case) -> Vec<f32> {
    let (engine, listener) =
        (crate::twin::engine(Settings { isa, ..Settings::small() }), Arc::<Listener>::default());
    let answer = engine.search(case.view.clone(), case.query.clone(), listener.clone()).await;
    assert_eq!(answer.unwrap(), case.unadvised(), "{isa:?}");
    let mut seeds = std::mem::take(&mut *listener.0.lock());
    seeds.sort_by(|a, b| b.cmp(a));
    assert!(seeds.len() > case.query.limit as usize, "{isa:?}: too few seeds");
    assert!(seeds.iter().zip(&case.all.hits).all(|(seed, hit)| *seed <= hit.score), "{isa:?}: {seeds:?}");
    seeds.into_iter().map(Score::value).collect()
}

/// How many of the documents that are asked for are their own search's best seed.
async fn found_themselves(twin: &Twin, at: u64, change: impl Fn(Search) -> Search) -> usize {
    let (corpus, mut found) = (corpus(), 0);
    for (number, isa) in asked().zip(Vec::from_iter(Isa::available()).into_iter().cycle()) {
        let (text, vector) = (TextQuery::new(&format!("common own{number}")), vector_of(&corpus, number));
        let weights = Weights { text: 0.001, vector: 1.0 };
        let search = Search::top(2, Ranking::Sum { text, vector, weights });
        let search = change(corpus.schema().validate_search(search).unwrap());
        let case = twin.case(&search, Snapshot(at)).unwrap();
        let [best, second] = [0, 1].map(|place| case.all.hits[place].score.value());
        found += usize::from(seeds(isa, &case).await[0] > second && best > ITSELF);
    }
    found
}

#[tokio::test]
async fn seeds_find_the_best_document_once_unless_the_search_cannot() {
    for passages in [0, 3] {
        let (mut twin, all) = (twin(passages), asked().count());
        assert_eq!(found_themselves(&twin, 1, |it| it).await, all);
        let filter =
            Some(Filter::In { attribute: "privileged".into(), values: [Value::Boolean(false)].into() });
        assert_eq!(found_themselves(&twin, 1, |it| Search { filter: filter.clone(), ..it }).await, 0);
        let after = Some(RankKey::just_below(Score::new(ITSELF)));
        assert_eq!(found_themselves(&twin, 1, |it| Search { after: after.clone(), ..it }).await, 0);

        twin.write(&Write::new(asked().map(|it| Change::Delete(Corpus::id(it))).collect()));
        assert_eq!(found_themselves(&twin, 2, |it| it).await, 0);
        assert_eq!(found_themselves(&twin, 1, |it| it).await, all, "an old snapshot has them");
        twin.write(&Write::new(asked().map(|it| Change::Purge(Corpus::id(it))).collect()));
        assert_eq!(found_themselves(&twin, 3, |it| it).await, 0);
    }
}

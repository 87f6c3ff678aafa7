//! Checks sampled answers against the reference, on a corpus that is generated again and never
//! held in memory. All samples share each of the reference's two passes.
//!
//! Other machines and earlier runs write too, so only the cluster knows which revisions a snapshot
//! holds. It is asked for their numbers, and their content is generated here.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tideline_client::SearchOptions;
use tideline_corpus::Corpus;
use tideline_model::{
    DocId, Document, Filter, Include, RankKey, Ranking, Search, Snapshot, Statistics, Value,
};
use tideline_reference::{Analyzed, Expected, HitCollector, StatisticsCollector};

use crate::traffic::RateStep;
use crate::{Bench, Target};

/// Each task keeps its own best hits for every sample, so there are only a few for each thread.
const TASKS_PER_THREAD: u64 = 2;

/// An answer, with all that it takes to check it once the cluster is gone.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    /// Admitted.
    search: Search,
    /// The revision of each document that has one at the answer's snapshot.
    revisions: BTreeMap<DocId, u64>,
    snapshot: Snapshot,
    served: Vec<RankKey>,
}

pub async fn samples(bench: &Bench, step: &RateStep) -> Result<Vec<Sample>> {
    let mut samples = Vec::new();
    for (search, answer) in step.searches.iter().filter_map(|search| search.sample.as_deref()) {
        samples.push(Sample {
            search: bench.corpus.schema().validate_search(search.clone())?,
            revisions: revisions(&bench.target, answer.snapshot).await?,
            snapshot: answer.snapshot,
            served: answer.hits.iter().map(|hit| hit.key.clone()).collect(),
        });
    }
    Ok(samples)
}

/// Returns how many answers it checked, and fails if one is wrong.
pub async fn check(corpus: Arc<Corpus>, samples: Vec<Sample>) -> Result<usize> {
    if samples.is_empty() {
        return Ok(0);
    }
    let compare = move || {
        for (sample, expected) in samples.iter().zip(expected_answers(&corpus, &samples)) {
            if let Some(difference) = first_difference(&Vec::from_iter(&sample.served), &expected) {
                let hint = "is all of the corpus loaded, with these same options?";
                bail!(
                    "WRONG ANSWER at snapshot {}: {difference} ({hint})\n{:?}",
                    sample.snapshot,
                    sample.search
                );
            }
        }
        Ok(samples.len())
    };
    tokio::task::spawn_blocking(compare).await?
}

fn first_difference(served: &[&RankKey], expected: &Expected) -> Option<String> {
    let pair = |place| (served.get(place).copied(), expected.hits.get(place));
    let place = (0..served.len().max(expected.hits.len())).find(|&place| pair(place).0 != pair(place).1)?;
    let (served, expected) = pair(place);
    Some(format!("hit {} is {served:?}, but the reference has {expected:?}", place + 1))
}

async fn revisions(target: &Target, snapshot: Snapshot) -> Result<BTreeMap<DocId, u64>> {
    let listing = Search {
        filter: Some(Filter::Range { attribute: Corpus::REVISION.to_owned(), min: 0, max: i64::MAX }),
        snapshot: Some(snapshot),
        include: Include { attributes: true, ..Include::default() },
        ..Search::top(Search::MAX_K, Ranking::Listing)
    };
    let options = SearchOptions::default();
    let answer = target.with_retries(0, |node| node.search(&target.collection, &listing, &options)).await?;
    let revision = |document: Document| match document.attributes.get(Corpus::REVISION) {
        Some(&Value::Integer(revision)) => Some((document.id, revision as u64)),
        _ => None,
    };
    let revisions: Option<_> = answer.hits.into_iter().map(|hit| revision(*hit.document?)).collect();
    revisions.context("WRONG ANSWER: a listing of revised documents holds one without a revision")
}

fn expected_answers(corpus: &Corpus, samples: &[Sample]) -> Vec<Expected> {
    let statistics_collectors: Vec<StatisticsCollector> =
        samples.iter().map(|sample| StatisticsCollector::new(&sample.search)).collect();
    let mut sums = vec![Statistics::default(); samples.len()];
    for shares in pass(corpus, samples, &statistics_collectors, StatisticsCollector::add) {
        sums.iter_mut().zip(shares).for_each(|(sum, share)| sum.add(&share.statistics));
    }
    let mut hit_collectors: Vec<HitCollector> =
        samples.iter().zip(&sums).map(|(sample, sum)| HitCollector::new(&sample.search, sum)).collect();
    for shares in pass(corpus, samples, &hit_collectors, HitCollector::add) {
        hit_collectors.iter_mut().zip(shares).for_each(|(hit_collector, share)| hit_collector.merge(share));
    }
    hit_collectors.into_iter().map(HitCollector::finish).collect()
}

/// Shows every document of each sample's snapshot to one copy of that sample's `blank` tally.
/// Returns the tallies of each task.
fn pass<T: Clone + Send + Sync>(
    corpus: &Corpus,
    samples: &[Sample],
    blank: &[T],
    add: impl Fn(&mut T, &Analyzed) + Sync,
) -> Vec<Vec<T>> {
    let schema = corpus.schema();
    let analyze =
        |document| Analyzed::from(schema.validate_document(document).expect("the corpus fits its schema"));
    let (documents, tasks) =
        (corpus.settings().documents, rayon::current_num_threads() as u64 * TASKS_PER_THREAD);
    let task = |index: u64| {
        let mut tallies = blank.to_vec();
        for number in documents * index / tasks..documents * (index + 1) / tasks {
            let original = analyze(corpus.document(number));
            let is_revisable = corpus.is_revisable(number);
            for (sample, tally) in samples.iter().zip(&mut tallies) {
                match is_revisable.then(|| sample.revisions.get(&original.document.id)).flatten() {
                    Some(&revision) => add(tally, &analyze(corpus.revision(revision))),
                    None => add(tally, &original),
                }
            }
        }
        tallies
    };
    (0..tasks).into_par_iter().map(task).collect()
}

#[cfg(test)]
mod tests {
    use tideline_corpus::{Mix, Settings};
    use tideline_model::{Change, Write};
    use tideline_reference::History;

    use super::*;

    #[test]
    fn shared_passes_give_what_a_history_gives() {
        let corpus =
            Corpus::new(Settings { documents: 5_000, dimensions: 20, words: 30, ..Settings::default() });
        let (schema, mut history) = (corpus.schema(), History::default());
        history.apply(Snapshot(0), &schema.validate_write(corpus.write(0..5_000)).unwrap());
        let (mut samples, mut revisions) = (Vec::new(), BTreeMap::new());
        for number in 1..=60 {
            let document = corpus.revision(number);
            revisions.insert(document.id.clone(), number);
            let write = schema.validate_write(Write { changes: vec![Change::Upsert(document)] }).unwrap();
            history.apply(Snapshot(number), &write);
            let search = schema.validate_search(corpus.search(&Mix::default(), number).1).unwrap();
            samples.push(Sample {
                search,
                revisions: revisions.clone(),
                snapshot: Snapshot(number),
                served: Vec::new(),
            });
        }
        for ((sample, expected), number) in samples.iter().zip(expected_answers(&corpus, &samples)).zip(1..) {
            assert_eq!(expected, history.search(&sample.search, Snapshot(number)));
            let mut served: Vec<&RankKey> = expected.hits.iter().collect();
            assert_eq!(first_difference(&served, &expected), None);
            assert_eq!(served.pop().is_some(), first_difference(&served, &expected).is_some());
        }
    }
}

//! Checks sampled answers against the reference, on a corpus that is generated again and never
//! held in memory. All samples share two passes over it. The first counts terms. In the second, a
//! [`SharedPass`] ranks every document for every search.
//!
//! Other machines and earlier runs write too, so only the cluster knows which revisions a snapshot
//! holds. It is asked for their numbers, and their content is generated here.

use std::collections::BTreeMap;
use std::iter::zip;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tideline_client::SearchOptions;
use tideline_corpus::{Corpus, Request};
use tideline_model::{
    Answer, DocId, Document, Filter, Include, RankKey, Ranking, Schema, Search, Snapshot, Statistics, Value,
};
use tideline_reference::{Analyzed, Member, SharedPass, StatisticsCollector, Vocabulary};

use crate::traffic::RateStep;
use crate::workload::{Asked, Response};
use crate::{Bench, Target};

const DOCUMENTS_AT_ONCE: u64 = 1024;
const LISTINGS_AT_ONCE: usize = 8;

/// An answer, with all that it takes to check it once the cluster is gone.
#[derive(Serialize, Deserialize)]
pub struct Sample {
    /// The search, already validated.
    search: Search,
    /// The revision of each document that has one at the answer's snapshot.
    revisions: BTreeMap<DocId, u64>,
    snapshot: Snapshot,
    served: Vec<RankKey>,
}

/// The answers of `step` that were sampled, each with what is needed to check it.
pub async fn samples(bench: &Bench, step: &RateStep) -> Result<Vec<Sample>> {
    let sample = async |(asked, response): &(Asked, Response)| {
        let (Request::Search(search), Response::Search(answer)) = (&asked.request, response) else {
            bail!("a sample is of another mix");
        };
        let answer = Answer::from((**answer).clone());
        Ok(Sample {
            search: bench.corpus.schema().validate_search((**search).clone())?,
            revisions: revisions(&bench.target, answer.snapshot).await?,
            snapshot: answer.snapshot,
            served: answer.hits.iter().map(|hit| hit.key.clone()).collect(),
        })
    };
    let sampled = step.searches.iter().filter_map(|search| search.sample.as_deref());
    stream::iter(sampled).map(sample).buffered(LISTINGS_AT_ONCE).try_collect().await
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

pub fn first_difference(served: &[&RankKey], expected: &[RankKey]) -> Option<String> {
    let pair = |place| (served.get(place).copied(), expected.get(place));
    let place = (0..served.len().max(expected.len())).find(|&place| pair(place).0 != pair(place).1)?;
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
    let answer =
        target.with_retries(snapshot.0, |node| node.search(&target.collection, &listing, &options)).await?;
    let revision = |document: Document| match document.attributes.get(Corpus::REVISION) {
        Some(&Value::Integer(revision)) => Some((document.id, revision as u64)),
        _ => None,
    };
    let revisions: Option<_> = answer.hits.into_iter().map(|hit| revision(*hit.document?)).collect();
    revisions.context("WRONG ANSWER: a listing of revised documents holds one without a revision")
}

fn expected_answers(corpus: &Corpus, samples: &[Sample]) -> Vec<Vec<RankKey>> {
    let (searches, schema) = (|| samples.iter().map(|sample| &sample.search), corpus.schema());
    let blank = Vec::from_iter(searches().map(|search| StatisticsCollector::new(search).statistics));
    let count = |(vocabulary, counts): &mut (Vocabulary, Vec<Statistics>), number| {
        vocabulary.read(&corpus.text_of(number), schema.token_rule);
        counts.iter_mut().enumerate().for_each(|(place, counts)| vocabulary.count(place, counts));
    };
    let shares = pass(corpus, &(Vocabulary::of(searches()), blank), count);
    let statistics_of = |(place, sample): (usize, &Sample)| {
        let mut collector = StatisticsCollector::new(&sample.search);
        revisable_documents(corpus, sample).for_each(|document| collector.add(&document));
        shares.iter().for_each(|(_, counts)| collector.statistics.add(&counts[place]));
        collector.statistics
    };
    let statistics: Vec<Statistics> = samples.par_iter().enumerate().map(statistics_of).collect();

    let (by_value, others) = sort_by_filter(samples);
    let rank = |shared: &mut SharedPass, number| {
        let document = validated(&schema, corpus.document(number));
        let asking = document.attributes.iter().filter_map(|(name, value)| by_value.get(name)?.get(value));
        let places = Vec::from_iter(asking.flatten().chain(&others).copied());
        shared.add(&mut Analyzed::unread(document, schema.token_rule), places);
    };
    let mut shared = SharedPass::new(&Vec::from_iter(zip(searches(), statistics)));
    pass(corpus, &shared, rank).into_iter().for_each(|share| shared.merge(share));
    let finish = |(Member { mut hits, .. }, sample)| {
        revisable_documents(corpus, sample).for_each(|document| hits.add(&document));
        hits.finish().hits
    };
    shared.members.into_par_iter().zip(samples).map(finish).collect()
}

type PlacesByValue<'a> = BTreeMap<&'a String, BTreeMap<&'a Value, Vec<usize>>>;

/// The places of the searches that filter by one value, under its attribute and that value, and those of the others.
fn sort_by_filter(samples: &[Sample]) -> (PlacesByValue<'_>, Vec<usize>) {
    let (mut by_value, mut others) = (PlacesByValue::new(), Vec::new());
    for (place, sample) in samples.iter().enumerate() {
        match &sample.search.filter {
            Some(Filter::In { attribute, values }) if values.len() == 1 => {
                by_value.entry(attribute).or_default().entry(&values[0]).or_default().push(place)
            }
            _ => others.push(place),
        }
    }
    (by_value, others)
}

/// The few documents that differ between snapshots, as this sample's snapshot has them.
fn revisable_documents(corpus: &Corpus, sample: &Sample) -> impl Iterator<Item = Analyzed> {
    let schema = corpus.schema();
    corpus.revisable().map(move |number| {
        let revision = sample.revisions.get(&Corpus::id(number));
        let document = revision.map_or_else(|| corpus.document(number), |&it| corpus.revision(it));
        Analyzed::new(validated(&schema, document), schema.token_rule)
    })
}

fn validated(schema: &Schema, document: Document) -> Document {
    schema.validate_document(document).expect("the corpus fits its schema")
}

/// Gives the number of each document that no write changes to one thread's copy of `blank`, and
/// returns the copies.
fn pass<T: Clone + Send + Sync>(corpus: &Corpus, blank: &T, add: impl Fn(&mut T, u64) + Sync) -> Vec<T> {
    let documents = corpus.settings().documents;
    let next = AtomicU64::new(0);
    rayon::broadcast(|_| {
        let mut tally = blank.clone();
        loop {
            let first = next.fetch_add(DOCUMENTS_AT_ONCE, Relaxed);
            if first >= documents {
                return tally;
            }
            let numbers = first..documents.min(first + DOCUMENTS_AT_ONCE);
            numbers.filter(|&number| !corpus.is_revisable(number)).for_each(|number| add(&mut tally, number));
        }
    })
}

#[cfg(test)]
mod tests {
    use tideline_corpus::{Mix, Settings};
    use tideline_model::{Change, Write};
    use tideline_reference::History;

    use super::*;

    #[test]
    fn shared_passes_give_what_a_history_gives() {
        // The quick bound sums 32 dimensions at a time, and the rest one by one.
        [20, 100, 768].into_iter().for_each(compare_with_a_history);
    }

    fn compare_with_a_history(dimensions: u32) {
        let corpus = Corpus::new(Settings { documents: 5_000, dimensions, words: 30, ..Settings::default() });
        let schema = corpus.schema();
        let mut history = History::default();
        history.apply(Snapshot(0), &schema.validate_write(corpus.write(0..5_000)).unwrap());
        let mut samples = Vec::new();
        let mut revisions = BTreeMap::new();
        for number in 1..=60 {
            let document = corpus.revision(number);
            revisions.insert(document.id.clone(), number);
            let write = schema.validate_write(Write::new(vec![Change::Upsert(document)])).unwrap();
            history.apply(Snapshot(number), &write);
            let search = schema.validate_search(corpus.search(&Mix::default(), number).1).unwrap();
            samples.push(Sample {
                search,
                revisions: revisions.clone(),
                snapshot: Snapshot(number),
                served: Vec::new(),
            });
        }
        // With few threads, each pass sees enough documents to hold most of them back.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        let answers = pool.install(|| expected_answers(&corpus, &samples));
        for ((sample, expected), number) in samples.iter().zip(answers).zip(1..) {
            assert_eq!(expected, history.search(&sample.search, Snapshot(number)).hits);
            let mut served: Vec<&RankKey> = expected.iter().collect();
            assert_eq!(first_difference(&served, &expected), None);
            assert_eq!(served.pop().is_some(), first_difference(&served, &expected).is_some());
        }
    }
}

//! Checks sampled answers of a firm's day against the reference: hits, counts, sort values, facets and term figures.
//!
//! A request within one matter needs only that matter's documents, which are generated again. Only the cluster knows
//! which codings a snapshot holds. It is asked for their numbers, and their tags are generated here.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use tideline_api::{Findings, ReportRequest, SearchResponse};
use tideline_client::SearchOptions;
use tideline_corpus::{Corpus, Firm, Request, Task};
use tideline_model::{Answer, DocId, Filter, Ranking, Scope, Search, Snapshot};
use tideline_reference::{Analyzed, Expected, HitCollector, StatisticsCollector};

use crate::fetched::coding_of;
use crate::traffic::{RateStep, Traffic};
use crate::workload::{Asked, Class, Response};
use crate::{Bench, Target};

const CODINGS_PER_PAGE: u32 = 10_000;

/// Checks the step's samples, and one more request of each kind that it lacks. Returns how many it checked.
pub async fn check(traffic: &Traffic, firm: &Firm, step: &mut RateStep) -> Result<usize> {
    let Bench { target, corpus, checks, .. } = &traffic.bench;
    let mut samples = Vec::from_iter(step.searches.iter_mut().filter_map(|it| Some(*it.sample.take()?)));
    for task in Task::SHARES.map(|it| firm.in_place_of(it.0)).into_iter().filter(|_| *checks > 0) {
        if samples.iter().all(|sample| sample.0.class != Class::Day(task)) {
            samples.push(traffic.ask_patiently(Class::Day(task)).await?);
        }
    }
    let count = samples.len();
    for (asked, response) in samples {
        let (matter, snapshot) = (asked.matter, response.snapshot());
        let codings = match matter {
            Some(matter) => codings(target, firm, matter, snapshot).await?,
            None => BTreeMap::new(),
        };
        let collection = Collection { firm: firm.clone(), corpus: corpus.clone(), codings };
        let compare = move || {
            let hint = "is all of the corpus loaded, with these same options?";
            (collection.compare(matter, &asked, response))
                .with_context(|| format!("WRONG ANSWER at snapshot {snapshot} ({hint})\n{:?}", asked.request))
        };
        tokio::task::spawn_blocking(compare).await??;
    }
    Ok(count)
}

/// The last coding of each of a matter's documents that has one.
async fn codings(
    target: &Target,
    firm: &Firm,
    matter: u64,
    snapshot: Snapshot,
) -> Result<BTreeMap<DocId, u64>> {
    let mut listing = Search {
        filter: Some(Filter::Exists(Firm::CODING.to_owned())),
        scope: Some(Scope::new(Firm::name_of(matter))),
        snapshot: Some(snapshot),
        ..Search::top(CODINGS_PER_PAGE, Ranking::Listing)
    };
    listing.include.attributes = true;
    let (mut codings, options) = (BTreeMap::new(), SearchOptions::default());
    let collection = firm.collection(&target.collection, matter);
    loop {
        let page = target.with_retries(matter, |node| node.search(&collection, &listing, &options)).await?;
        for hit in &page.hits {
            let coding = hit.document.as_deref().and_then(coding_of);
            codings
                .insert(hit.key.id.clone(), coding.context("WRONG ANSWER: a coded document has no coding")?);
        }
        if page.hits.len() < CODINGS_PER_PAGE as usize {
            return Ok(codings);
        }
        listing = listing.after_hit(&page, page.hits.len() - 1);
    }
}

/// The firm's documents at one snapshot.
struct Collection {
    firm: Firm,
    corpus: Arc<Corpus>,
    codings: BTreeMap<DocId, u64>,
}

impl Collection {
    fn compare(&self, matter: Option<u64>, asked: &Asked, response: Response) -> Result<()> {
        let schema = self.firm.schema();
        let numbers = Vec::from_iter(matter.into_iter().flat_map(|matter| self.firm.numbers_in(matter)));
        let documents: Vec<Analyzed> = numbers.into_par_iter().map(|it| self.document(it)).collect();
        match (&asked.request, response) {
            (Request::Search(search), Response::Search(response)) => {
                let search = schema.validate_search((**search).clone())?;
                let expected = match matter {
                    Some(_) => tideline_reference::search(&search, || documents.iter()),
                    None => self.search_everywhere(&search),
                };
                if search.form.excerpt {
                    compare_excerpts(&response, &documents)?;
                }
                compare_answers(&search, (*response).into(), expected)
            }
            (Request::Terms(report), Response::Terms(response)) => {
                let validated = schema.validate_report((**report).clone())?;
                let figures = tideline_reference::report(&validated, || documents.iter());
                let expected = ReportRequest::new(report).findings(&validated, figures);
                let is_same = matches!(&expected, Findings::Terms(it) if *it == response.figures);
                ensure!(
                    is_same,
                    "the figures are {:?}, but the reference has {expected:?}",
                    response.figures
                );
                Ok(())
            }
            _ => bail!("the answer is of another kind"),
        }
    }

    fn document(&self, number: u64) -> Analyzed {
        let schema = self.firm.schema();
        let mut document = schema.validate_document(self.firm.document(number)).expect("it fits its schema");
        if let Some(&coding) = self.codings.get(&document.id) {
            self.firm.coding(coding).apply(&mut document.attributes);
        }
        Analyzed::new(document, schema.token_rule)
    }

    /// The reference's two passes for a ranked search, on all cores and in little memory.
    fn search_everywhere(&self, search: &Search) -> Expected {
        let documents = || (0..self.corpus.settings().documents).into_par_iter().map(|it| self.document(it));
        let mut all = StatisticsCollector::new(search).statistics;
        let shares = documents().fold_with(StatisticsCollector::new(search), |mut share, document| {
            share.add(&document);
            share
        });
        shares.collect::<Vec<_>>().iter().for_each(|share| all.add(&share.statistics));
        let mut hits = HitCollector::new(search, &all);
        let shares = documents().fold_with(hits.clone(), |mut share, document| {
            share.add(&document);
            share
        });
        shares.collect::<Vec<_>>().into_iter().for_each(|share| hits.merge(share));
        hits.finish()
    }
}

fn compare_answers(search: &Search, served: Answer, expected: Expected) -> Result<()> {
    let hits = Vec::from_iter(served.hits.iter().map(|hit| &hit.key));
    if let Some(difference) = crate::check::first_difference(&hits, &expected.hits) {
        bail!(difference);
    }
    let (served, expected) =
        ((served.count, served.details), (search.count.then_some(expected.count), expected.details));
    ensure!(served == expected, "the count and details are {served:?}, but the reference has {expected:?}");
    Ok(())
}

/// Releases may choose different passages, so an excerpt only has to be a part of its text.
fn compare_excerpts(response: &SearchResponse, documents: &[Analyzed]) -> Result<()> {
    for hit in &response.hits {
        let place = documents.binary_search_by(|it| it.document.id.cmp(&hit.id));
        let text = &documents[place.ok().context("a hit is of another matter")?].document.text;
        let excerpt = hit.excerpt.as_ref().context("a hit has no excerpt")?;
        let shown = excerpt.parts.concat();
        let is_part = text.get(excerpt.start..excerpt.end) == Some(&*shown);
        ensure!(
            is_part && shown.is_empty() == text.is_empty(),
            "the excerpt of {} is not of its text",
            hit.id
        );
    }
    Ok(())
}

//! Does the searches and reports of many receipts again, in shared passes over the documents.
//!
//! Most need only one pass. Text is scored with the receipt's statistics, the true ones are counted alongside, and the
//! two are compared at the end. `related`, a report's families, and a receipt that withholds statistics need earlier passes.

use std::collections::HashMap;

use anyhow::Result;
use tideline_api::{Findings, HitBody, Receipt, ReportRequest};
use tideline_model::{DocId, Facet, Report, Schema, Scope, Search, Statistics, Subject};
use tideline_reference::{
    Analyzed, HitCollector, HitFamilies, RelatedCollector, ReportCounter, SharedPass, StatisticsCollector,
    Vocabulary,
};

use crate::passes::{Corpus, DocumentCounts};
use crate::saved::check_content;

/// A receipt's search or report, validated.
pub(crate) enum Task {
    Search(Box<Search>),
    Report(Box<(ReportRequest, Report)>),
}

impl Task {
    pub fn of(receipt: &Receipt, schema: &Schema) -> tideline_model::Result<Self> {
        receipt.check_token_rule(schema.token_rule)?;
        if receipt.kind.is_none() {
            return Ok(Self::Search(schema.validate_search(receipt.search()?)?.into()));
        }
        let (request, report) = receipt.report()?;
        Ok(Self::Report((request, schema.validate_report(report)?).into()))
    }

    pub fn scope(&self) -> Option<&Scope> {
        match self {
            Self::Search(search) => search.scope.as_ref(),
            Self::Report(asked) => asked.1.scope.as_ref(),
        }
    }

    pub fn search(&self) -> Option<&Search> {
        if let Self::Search(search) = self { Some(search) } else { None }
    }

    /// Makes a search's facets keep all their values, and not only the most frequent.
    pub fn count_all_values(&mut self) {
        let Self::Search(search) = self else { return };
        search
            .facets
            .values_mut()
            .filter(|it| it.period().is_none())
            .for_each(|it| *it = Facet::Top(u32::MAX));
    }

    fn report(&self) -> Option<&Report> {
        if let Self::Report(asked) = self { Some(&asked.1) } else { None }
    }

    fn next_related(&mut self) -> Option<RelatedCollector<'_>> {
        match self {
            Self::Search(search) => RelatedCollector::next_in(search),
            Self::Report(asked) => RelatedCollector::next_in_report(&mut asked.1),
        }
    }
}

pub(crate) struct Job<'a> {
    pub receipt: &'a Receipt,
    pub task: Task,
    /// The hits that were saved with the receipt, whose content is compared with the documents.
    pub saved: HashMap<&'a DocId, &'a HitBody>,
}

/// What the documents that could be read gave for one job.
pub(crate) enum Recomputed<'a> {
    Search {
        search: &'a Search,
        hits: Box<HitCollector<'a>>,
        counted: Statistics,
        /// Whether the receipt's statistics are those of the documents, allowing for the missing ones.
        has_true_statistics: bool,
        /// What is wrong with the content of a saved hit.
        forgery: Option<String>,
    },
    Report(&'a Report, Findings),
}

/// What one thread has found in the last pass.
#[derive(Clone)]
struct Share<'a> {
    searches: SharedPass<'a>,
    reports: Vec<Option<ReportCounter<'a>>>,
    forgeries: HashMap<usize, String>,
}

/// Does the jobs, one for each of the corpus's selections, and has `judge` look at the result of each.
pub(crate) fn rerun_all<T>(
    corpus: &Corpus,
    mut jobs: Vec<Job>,
    mut judge: impl FnMut(usize, Recomputed, DocumentCounts) -> T,
) -> Result<Vec<T>> {
    collect_related(corpus, &mut jobs)?;
    let families = collect_families(corpus, &jobs)?;
    let searches = Searches::among(&jobs);
    let reports = jobs.iter().zip(&families);
    let mut all = Share {
        searches: SharedPass::new(&searches.with_statistics(corpus, &jobs)?),
        reports: reports
            .map(|(job, families)| Some(ReportCounter::new(job.task.report()?, families)))
            .collect(),
        forgeries: HashMap::new(),
    };
    let (shares, counts) = corpus.pass(&all, |share, document, places| {
        share.searches.add(document, searches.indexes_of(places));
        places.iter().for_each(|&place| share.add_to_job(place, &jobs[place], document));
    })?;
    shares.into_iter().for_each(|share| all.merge(share));
    let (mut members, mut verdicts) = (all.searches.members.into_iter(), Vec::new());
    for (place, (job, counter)) in jobs.iter().zip(all.reports).enumerate() {
        let recomputed = match &job.task {
            Task::Report(asked) => {
                let figures = counter.expect("each report has a counter").finish();
                Recomputed::Report(&asked.1, asked.0.findings(&asked.1, figures))
            }
            Task::Search(search) => {
                let member = members.next().expect("each search is a member");
                let has_true_statistics =
                    job.statistics_given(member.counted.clone(), counts[place]).is_some();
                let forgery = all.forgeries.remove(&place);
                Recomputed::Search {
                    search,
                    hits: member.hits.into(),
                    counted: member.counted,
                    has_true_statistics,
                    forgery,
                }
            }
        };
        verdicts.push(judge(place, recomputed, counts[place]));
    }
    Ok(verdicts)
}

impl Share<'_> {
    fn add_to_job(&mut self, place: usize, job: &Job, document: &mut Analyzed) {
        if let Some(counter) = &mut self.reports[place] {
            counter.add(document.read());
        }
        if let Some((hit, search)) = job.saved.get(&document.document.id).zip(job.task.search())
            && let Err(forgery) = check_content(hit, &document.document, search, document.rule)
        {
            self.forgeries.insert(place, format!("{forgery:#}"));
        }
    }

    fn merge(&mut self, other: Self) {
        self.searches.merge(other.searches);
        let counters = self.reports.iter_mut().flatten().zip(other.reports.into_iter().flatten());
        counters.for_each(|(own, other)| own.merge(other));
        self.forgeries.extend(other.forgeries);
    }
}

impl Job<'_> {
    /// The receipt's statistics, if they are complete, and could be those of some corpus.
    pub fn usable_statistics(&self, search: &Search) -> Option<Statistics> {
        let Some(text) = search.query.text() else { return Some(Statistics::default()) };
        let stated = self.receipt.stated_statistics()?;
        let is_complete = stated.holding.len() == text.terms.len()
            && stated.holding.iter().all(|holding| holding.is_some_and(|it| it <= stated.documents));
        (is_complete && stated.documents > 0 && stated.tokens > 0).then(|| stated.for_scoring())
    }

    /// The statistics to score with, unless the receipt's are false. Missing documents can't be counted, so the
    /// receipt's are then used, provided that they are consistent with the rest.
    pub fn statistics_given(&self, counted: Statistics, counts: DocumentCounts) -> Option<Statistics> {
        match self.receipt.stated_statistics() {
            _ if self.task.search()?.query.text().is_none() => Some(counted),
            Some(stated) if !stated.is_consistent_with(&counted, counts.missing) => None,
            _ if counts.missing == 0 => Some(counted),
            stated => Some(stated?.for_scoring()),
        }
    }
}

/// The jobs that are searches.
struct Searches<'a> {
    /// Each with the place of its job.
    all: Vec<(usize, &'a Search)>,
    /// For each job, its index in `all`.
    indexes: Vec<Option<usize>>,
}

impl<'a> Searches<'a> {
    fn among(jobs: &'a [Job]) -> Self {
        let all = Vec::from_iter(
            jobs.iter().enumerate().filter_map(|(place, job)| Some((place, job.task.search()?))),
        );
        let indexes = (0..jobs.len()).map(|place| all.binary_search_by_key(&place, |it| it.0).ok()).collect();
        Self { all, indexes }
    }

    fn indexes_of(&self, places: &[usize]) -> impl Iterator<Item = usize> {
        places.iter().filter_map(|&place| self.indexes[place])
    }

    /// Each search with the statistics to score it with. They are counted only if some receipt's won't do.
    fn with_statistics(&self, corpus: &Corpus, jobs: &[Job]) -> Result<Vec<(&'a Search, Statistics)>> {
        let usable =
            |&(place, search): &(usize, &'a Search)| Some((search, jobs[place].usable_statistics(search)?));
        if let Some(stated) = self.all.iter().map(usable).collect() {
            return Ok(stated);
        }
        let searches = || self.all.iter().map(|&(_, search)| search);
        let mut sums = Vec::from_iter(searches().map(|search| StatisticsCollector::new(search).statistics));
        let (shares, counts) =
            corpus.pass(&(Vocabulary::of(searches()), sums.clone()), |share, document, places| {
                share.0.read(&document.document.text, document.rule);
                self.indexes_of(places)
                    .for_each(|index| share.0.count_document(index, document, &mut share.1[index]));
            })?;
        shares
            .iter()
            .for_each(|(_, share)| sums.iter_mut().zip(share).for_each(|(sum, share)| sum.add(share)));
        let chosen = |(&(place, search), counted): (&(usize, &'a Search), Statistics)| {
            (search, jobs[place].statistics_given(counted.clone(), counts[place]).unwrap_or(counted))
        };
        Ok(self.all.iter().zip(sums).map(chosen).collect())
    }
}

/// Fills in the values of every `related`, with one pass for as many as any one job has.
fn collect_related(corpus: &Corpus, jobs: &mut [Job]) -> Result<()> {
    loop {
        let mut collectors = Vec::from_iter(jobs.iter_mut().map(|job| job.task.next_related()));
        if collectors.iter().all(Option::is_none) {
            return Ok(());
        }
        let (shares, _) = corpus.pass(&Vec::new(), |keys, document, places| {
            let mut key_for = |place: usize| collectors[place].as_ref()?.key_in(document.read());
            keys.extend(places.iter().filter_map(|&place| Some((place, key_for(place)?))));
        })?;
        for (place, key) in shares.into_iter().flatten() {
            collectors[place].as_mut().expect("it has found the key").add_keys([key]);
        }
        collectors.into_iter().flatten().for_each(RelatedCollector::finish);
    }
}

fn collect_families(corpus: &Corpus, jobs: &[Job]) -> Result<Vec<HitFamilies>> {
    let has_families =
        |report: &&Report| matches!(&report.subject, Subject::Terms(terms) if terms.family.is_some());
    let reports = Vec::from_iter(jobs.iter().map(|job| job.task.report().filter(has_families)));
    let mut all = vec![HitFamilies::default(); jobs.len()];
    if reports.iter().any(Option::is_some) {
        let (shares, _) = corpus.pass(&all, |families, document, places| {
            for &place in places {
                reports[place].iter().for_each(|report| families[place].add(report, document.read()));
            }
        })?;
        shares
            .into_iter()
            .for_each(|share| all.iter_mut().zip(share).for_each(|(all, share)| all.merge(share)));
    }
    Ok(all)
}

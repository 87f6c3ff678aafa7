//! Verifies the receipts of searches of several collections, against the archives of all of those.
//!
//! The collections are read in turn, and scored with the receipt's statistics while the true ones are counted. If the
//! receipt's were incomplete, they are all read again.

use std::collections::HashMap;

use anyhow::{Context, Result};
use tideline_api::{Receipt, SignerList};
use tideline_model::{Schema, Search, StatedStatistics, Statistics};
use tideline_reference::HitCollector;

use crate::archived::{CheckedArchive, compare, undecided};
use crate::passes::{Corpus, DocumentCounts, Selection};
use crate::rerun::{Job, Recomputed, Task, rerun_all};
use crate::saved::SavedAnswer;
use crate::trust::KeyTrust;
use crate::verdict::{Evidence, Verdict};

/// An answer that has passed all checks that need no document.
struct Admitted<'a> {
    answer: &'a SavedAnswer,
    /// The search of all the collections.
    job: Job<'a>,
    keys: Result<KeyTrust, String>,
}

/// What the collections that have been read give for one search.
struct Total<'a> {
    hits: HitCollector<'a>,
    counted: Statistics,
    counts: DocumentCounts,
    forgery: Option<String>,
}

/// Like [`CheckedArchive::verify`], for answers whose receipts all name exactly these collections.
pub fn verify_several(
    archives: &[CheckedArchive],
    answers: &[&SavedAnswer],
    trusted: Option<&SignerList>,
) -> Result<Vec<Result<Verdict>>> {
    let schemas = Vec::from_iter(archives.iter().map(|it| it.seal.settings.clone().into_schema()));
    let mut admitted = Vec::new();
    let refusals =
        answers.iter().map(|answer| admit(archives, &schemas, answer, trusted).map(|it| admitted.push(it)));
    let refusals = Vec::from_iter(refusals);
    let stated = Vec::from_iter(admitted.iter().map(|it| it.scorable(it.job.usable_statistics(it.search()))));
    let mut totals = read_all(archives, &schemas, &admitted, &stated)?;
    let given =
        |(it, total): (&Admitted, &Total)| it.job.statistics_given(total.counted.clone(), total.counts);
    let true_ones = Vec::from_iter(admitted.iter().zip(&totals).map(given));
    let wanted =
        Vec::from_iter(admitted.iter().zip(&true_ones).map(|(it, given)| it.scorable(given.clone())));
    if wanted != stated {
        totals = read_all(archives, &schemas, &admitted, &wanted)?;
    }
    let mut checked = admitted.iter().zip(totals).zip(true_ones);
    let verdict = |refusal: Result<()>| {
        refusal?;
        let ((it, total), given) = checked.next().expect("each admitted answer has a total");
        it.verdict(archives, total, given.is_some())
    };
    Ok(refusals.into_iter().map(verdict).collect())
}

fn admit<'a>(
    archives: &[CheckedArchive],
    schemas: &[Schema],
    answer: &'a SavedAnswer,
    trusted: Option<&SignerList>,
) -> Result<Admitted<'a>> {
    let receipt = &answer.receipt;
    receipt.check()?;
    let named = Vec::from_iter(receipt.collections.iter().map(String::as_str).zip(schemas));
    let added_at = |index: usize, name: &str| {
        let seal = &archives[index].seal;
        seal.added_at.get(name).copied().unwrap_or(seal.created)
    };
    let search = Schema::validate_search_of_several(&named, receipt.search()?, receipt.snapshot, added_at)?;
    if search.has_words() {
        receipt.check_token_rule(schemas[0].token_rule)?;
    }
    let mut keys = Ok(KeyTrust::Unchecked);
    for (archive, (name, chain)) in archives.iter().zip(receipt.histories()) {
        let own = Receipt { collection: name.to_owned(), chain: chain.to_owned(), ..part_of(receipt) };
        let trust = archive.admit_history(&own, trusted).with_context(|| name.to_owned())?;
        keys = keys
            .and_then(|worst: KeyTrust| Ok(worst.max(trust.map_err(|why| format!("{why} (in {name})"))?)));
    }
    Ok(Admitted {
        answer,
        job: Job { receipt, task: Task::Search(search.into()), saved: HashMap::new() },
        keys,
    })
}

/// What the checks of one collection need of the receipt, which may be long.
fn part_of(receipt: &Receipt) -> Receipt {
    Receipt { snapshot: receipt.snapshot, signer: receipt.signer.clone(), ..Receipt::default() }
}

fn read_all<'a>(
    archives: &[CheckedArchive],
    schemas: &[Schema],
    admitted: &'a [Admitted],
    sums: &[Statistics],
) -> Result<Vec<Total<'a>>> {
    let begin = |(it, sums): (&'a Admitted, _)| Total {
        hits: HitCollector::new(it.search(), sums),
        counted: Statistics::default(),
        counts: DocumentCounts::default(),
        forgery: None,
    };
    let mut totals = Vec::from_iter(admitted.iter().zip(sums).map(begin));
    let scoring = |(it, sums): (&Admitted, &Statistics)| Receipt {
        statistics: Some(StatedStatistics::from(sums.clone()).into()),
        ..part_of(it.job.receipt)
    };
    let receipts = Vec::from_iter(admitted.iter().zip(sums).map(scoring));
    for (archive, schema) in archives.iter().zip(schemas).filter(|_| !admitted.is_empty()) {
        let name = archive.seal.collection.as_str();
        let selection =
            |it: &Receipt| Selection { snapshot: it.snapshot, scope: None, unseen_hits: Default::default() };
        let selections = receipts.iter().map(selection).collect();
        let corpus = Corpus { source: archive.versions, rule: schema.token_rule, selections };
        let jobs = admitted.iter().zip(&receipts).map(|(it, receipt)| it.job_in(name, receipt)).collect();
        rerun_all(&corpus, jobs, |place, found, counts| totals[place].add(name, found, counts))
            .with_context(|| name.to_owned())?;
    }
    Ok(totals)
}

impl Total<'_> {
    fn add(&mut self, collection: &str, found: Recomputed, counts: DocumentCounts) {
        let Recomputed::Search { hits, counted, forgery, .. } = found else {
            unreachable!("it is no report")
        };
        self.hits.add_collection(collection, *hits);
        self.counted.add(&counted);
        self.counts.present += counts.present;
        self.counts.missing += counts.missing;
        self.forgery = self.forgery.take().or(forgery.map(|forgery| format!("{collection}: {forgery}")));
    }
}

impl Admitted<'_> {
    fn search(&self) -> &Search {
        self.job.task.search().expect("it is no report")
    }

    /// These statistics or else any, in a form that every job takes as it is. Where that changes them, no text matches.
    fn scorable(&self, given: Option<Statistics>) -> Statistics {
        let Some(text) = self.search().query.text() else { return Statistics::default() };
        let given =
            given.unwrap_or(Statistics { holding: vec![0; text.terms.len()], ..Statistics::default() });
        Statistics { documents: given.documents.max(1), tokens: given.tokens.max(1), ..given }
    }

    fn job_in<'a>(&'a self, collection: &str, receipt: &'a Receipt) -> Job<'a> {
        let hits =
            self.answer.hits.iter().flatten().filter(|hit| hit.collection.as_deref() == Some(collection));
        let task = Task::Search(self.search().in_collection(collection).into());
        Job { receipt, task, saved: hits.map(|hit| (&hit.id, hit)).collect() }
    }

    fn verdict(
        &self,
        archives: &[CheckedArchive],
        total: Total,
        has_true_statistics: bool,
    ) -> Result<Verdict> {
        let (Total { hits, counted, counts, forgery }, receipt) = (total, self.job.receipt);
        let found = Recomputed::Search {
            search: self.search(),
            hits: hits.into(),
            counted,
            has_true_statistics,
            forgery,
        };
        let (outcome, keys) = (compare(receipt, found, counts)?, self.keys.clone().map_err(undecided)?);
        let signers =
            std::collections::BTreeSet::from_iter(archives.iter().map(|it| it.seal.signer.as_str()));
        let evidence = Evidence::Archive {
            sealed_at: archives.iter().map(|it| it.seal.sealed_at.clone()).max().unwrap_or_default(),
            signer: Vec::from_iter(signers).join(", "),
            had_hits: self.answer.hits.is_some(),
            has_unsigned_keys: archives.iter().any(|it| it.has_unsigned_keys),
        };
        Ok(Verdict {
            receipt: receipt.clone(),
            evidence,
            location: archives[0].location.to_owned(),
            counts,
            outcome,
            keys,
        })
    }
}

//! Computes the figures of `explain` and of term reports, by reading every document of the snapshot
//! and scope twice, in any order.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    Expandable, Expansion, Figures, GroupCounts, Report, Subject, TermReport, TermTable, Value,
};

use crate::expression::{fits, holds, tokens_of};
use crate::filter::values;
use crate::{Analyzed, RelatedCollector, passes};

/// Answers `report` over the documents that `live` yields. `live` is called once for each pass.
pub fn report<'a, I: Iterator<Item = &'a Analyzed>>(report: &Report, live: impl Fn() -> I) -> Figures {
    let live = || live().filter(|document| document.is_in(report.scope.as_ref()));
    let mut report = report.clone();
    while let Some(mut relatives) = RelatedCollector::next_in_report(&mut report) {
        live().for_each(|document| relatives.add(document));
        relatives.finish();
    }
    let mut families = HitFamilies::default();
    live().for_each(|document| families.add(&report, document));
    let mut counter = ReportCounter::new(&report, &families);
    live().for_each(|document| counter.add(document));
    counter.finish()
}

/// The first pass. For each family, it finds the terms that hit at least one of its members.
#[derive(Clone, Default)]
pub struct HitFamilies(BTreeMap<Value, BTreeSet<usize>>);

/// The second pass, which counts documents for each term or token.
#[derive(Clone)]
pub struct ReportCounter<'a> {
    report: &'a Report,
    families: &'a HitFamilies,
    expansions: Vec<(Expandable, BTreeMap<String, u64>)>,
    table: TermTable,
}

impl HitFamilies {
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(family, terms)| self.0.entry(family).or_default().extend(terms));
    }

    pub fn add(&mut self, report: &Report, document: &Analyzed) {
        if let Subject::Terms(terms) = &report.subject
            && is_within(report, document)
            && let Some(family) = family_of(terms, document)
        {
            self.0.entry(family).or_default().extend(terms_that_hit(terms, document));
        }
    }
}

impl<'a> ReportCounter<'a> {
    pub fn new(report: &'a Report, families: &'a HitFamilies) -> Self {
        let (expandables, terms) = match &report.subject {
            Subject::Expansions(expression) => (expression.expandables(), 0),
            Subject::Terms(terms) => (Vec::new(), terms.terms.len()),
        };
        let expansions = expandables.into_iter().map(|it| (it, BTreeMap::new())).collect();
        Self { report, families, expansions, table: TermTable::new(terms) }
    }

    pub fn add(&mut self, document: &Analyzed) {
        match &self.report.subject {
            _ if !is_within(self.report, document) => {}
            Subject::Expansions(_) => self.count_tokens(document),
            Subject::Terms(terms) => self.count_terms(terms, document),
        }
    }

    /// Merges in a counter of the same report that saw other documents.
    pub fn merge(&mut self, other: Self) {
        for ((_, own), (_, counts)) in self.expansions.iter_mut().zip(other.expansions) {
            counts.into_iter().for_each(|(token, count)| *own.entry(token).or_default() += count);
        }
        self.table.whole.add(&other.table.whole);
        other.table.split.into_iter().for_each(|(group, counts)| self.table.group(group).add(&counts));
    }

    pub fn finish(self) -> Figures {
        match self.report.subject {
            Subject::Expansions(_) => {
                Figures::Expansions(self.expansions.into_iter().map(|(_, all)| commonest(all)).collect())
            }
            Subject::Terms(_) => Figures::Terms(self.table.finished()),
        }
    }

    fn count_tokens(&mut self, document: &Analyzed) {
        for (Expandable { attribute, pattern }, counts) in &mut self.expansions {
            let in_attribute = attribute.as_ref().map(|name| tokens_of(name, document));
            let held = BTreeSet::from_iter(in_attribute.as_ref().unwrap_or(&document.tokens));
            for token in held.into_iter().filter(|token| fits(pattern, token)) {
                *counts.entry(token.clone()).or_default() += 1;
            }
        }
    }

    fn count_terms(&mut self, terms: &TermReport, document: &Analyzed) {
        let hit = terms_that_hit(terms, document);
        let hit_in_family = family_of(terms, document).map_or(&hit, |family| &self.families.0[&family]);
        let mut counts = GroupCounts::new(terms.terms.len());
        counts.documents = is_searched(terms, document).into();
        for (term, row) in counts.rows.iter_mut().enumerate() {
            let is_total = term == terms.terms.len();
            let is_among =
                |hit: &BTreeSet<usize>| if is_total { !hit.is_empty() } else { hit.contains(&term) };
            row.hits = is_among(&hit).into();
            row.with_families = is_among(hit_in_family).into();
            row.unique_hits = (is_among(&hit) && hit.len() == 1).into();
        }
        self.table.whole.add(&counts);
        let Some(split) = &terms.split else { return };
        let groups = BTreeSet::from_iter(
            values(&document.document, &split.by).into_iter().map(|it| split.group_of(it)),
        );
        if groups.is_empty() {
            self.table.group(None).add(&counts);
        }
        groups.into_iter().for_each(|group| self.table.group(Some(group)).add(&counts));
    }
}

/// Keeps the most frequent tokens. The sort is stable, so tokens with equal counts stay in byte
/// order.
fn commonest(counts: BTreeMap<String, u64>) -> Expansion {
    let mut tokens = Vec::from_iter(counts);
    tokens.sort_by_key(|(_, count)| Reverse(*count));
    tokens.truncate(Report::MAX_TOKENS);
    tokens
}

fn is_within(report: &Report, document: &Analyzed) -> bool {
    report.within.as_ref().is_none_or(|filter| passes(filter, document))
}

fn is_searched(terms: &TermReport, document: &Analyzed) -> bool {
    terms.filter.as_ref().is_none_or(|filter| passes(filter, document))
}

fn family_of(terms: &TermReport, document: &Analyzed) -> Option<Value> {
    document.document.attributes.get(terms.family.as_ref()?).cloned()
}

fn terms_that_hit(terms: &TermReport, document: &Analyzed) -> BTreeSet<usize> {
    if !is_searched(terms, document) {
        return BTreeSet::new();
    }
    let hits = |&term: &usize| holds(&terms.terms[term], &document.tokens, document);
    (0..terms.terms.len()).filter(hits).collect()
}

//! Decides whether a search's words or vector may be those of a purged document.
//!
//! Nothing is left to compare them with. So they may be, unless the receipt itself shows that they are not.

use anyhow::Result;
use tideline_model::{Metric, Query, Schema, Search, StatedStatistics, Statistics};
use tideline_reference::StatisticsCollector;

use super::contents::{Contents, QUOTATION_BYTES};
use super::history::Histories;
use super::manifest::Entry;
use crate::passes::{Corpus, Selection};

/// What one receipt may have of a purged document.
#[derive(Clone, Default)]
pub(super) struct PurgedParts {
    pub has_vector: bool,
    pub words: Option<String>,
}

/// The parts of each entry. `contents` must have seen all histories.
pub(super) fn purged_parts(
    histories: &dyn Histories,
    schema: &Schema,
    contents: &Contents,
    entries: &[Entry],
) -> Result<Vec<PurgedParts>> {
    let mut all = vec![PurgedParts::default(); entries.len()];
    let mut corpus = Corpus { source: &histories, rule: schema.token_rule, selections: Vec::new() };
    let (purged_versions, mut searches) = (contents.purged_versions(), Vec::new());
    for (place, Entry { receipt, .. }) in entries.iter().enumerate().filter(|_| purged_versions > 0) {
        let (has_vector, words) = (contents.has_ownerless_vector(place), contents.ownerless_words(place));
        if let Some(search) = receipt.search().ok().filter(|_| has_vector || words.is_some()) {
            let search = schema.validate_search(search)?;
            let (snapshot, scope) = (receipt.snapshot, search.scope.clone());
            corpus.selections.push(Selection { snapshot, scope, unseen_hits: Default::default() });
            searches.push((place, search));
        }
        all[place] = PurgedParts { has_vector, words };
    }
    if searches.is_empty() {
        return Ok(all);
    }
    let blank = Vec::from_iter(searches.iter().map(|(_, search)| StatisticsCollector::new(search)));
    let (shares, counts) = corpus.pass(&blank, |collectors, document, indexes| {
        indexes.iter().for_each(|&index| collectors[index].add(document.read()));
    })?;
    for (index, (place, search)) in searches.iter().enumerate() {
        let (entry, parts) = (&entries[*place], &mut all[*place]);
        let mut remaining = blank[index].statistics.clone();
        shares.iter().for_each(|share| remaining.add(&share[index].statistics));
        // A receipt says nothing of the versions that its snapshot lacks.
        let has_all = counts[index].missing >= purged_versions;
        let is_own_nearest = schema.metric == Metric::Cosine && !contents.has_passages();
        parts.has_vector &= !(has_all && is_own_nearest && depends_on_nearest(entry, search));
        let stated = entry.receipt.statistics.clone().map(StatedStatistics::from);
        let is_shown = contents.has_shown_keywords(*place);
        parts.words = parts.words.take().filter(|words| match (&stated, words.len() >= QUOTATION_BYTES) {
            (None, _) => true,
            // A quotation may begin and end within a word.
            (Some(stated), true) => !has_all || terms_not_in_purged(stated, &remaining) <= 2,
            (Some(_), false) if is_shown && remaining.holding.len() == 1 => false,
            (Some(_), false) if !is_shown && !has_all => true,
            (Some(stated), false) => may_be_whole_text(search, stated, &remaining, counts[index].missing),
        });
    }
    Ok(all)
}

/// Whether the receipt has been rerun, and that would have failed without the document that is nearest to its vector.
/// Of two hits of rank fusion, one is that document, or has a score that counts the ranks after it.
fn depends_on_nearest(Entry { receipt, withheld, .. }: &Entry, search: &Search) -> bool {
    let ranks_all = search.filter.is_none()
        && search.after.is_none()
        && search.collapse.is_none()
        && receipt.hidden.is_none();
    withheld.is_some() && ranks_all && matches!(search.query, Query::Rrf(_)) && receipt.hits >= 2
}

/// How many of a search's terms are known to be in no purged document of its snapshot.
fn terms_not_in_purged(stated: &StatedStatistics, remaining: &Statistics) -> usize {
    stated.holding.iter().zip(&remaining.holding).filter(|&(all, remaining)| *all == Some(*remaining)).count()
}

fn may_be_whole_text(
    search: &Search,
    stated: &StatedStatistics,
    remaining: &Statistics,
    purged: u64,
) -> bool {
    let terms = search.query.text().into_iter().flat_map(|text| &text.terms);
    let tokens: u64 = terms.map(|term| u64::from(term.repeats)).sum();
    // A length of 0 is one that the receipt withholds.
    let has_length = purged > 1 || stated.tokens == 0 || stated.tokens == remaining.tokens + tokens;
    purged > 0 && has_length && terms_not_in_purged(stated, remaining) == 0
}

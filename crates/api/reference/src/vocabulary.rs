//! Reads a text once for the words of many searches.

use rustc_hash::FxHashMap;
use tideline_model::{Filter, Match, Pattern, Search, Statistics, TextQuery, TokenRule};

use crate::{Analyzed, is_counted};

/// The words of some searches, and which of them the last text had. Searches are named by their places in the list.
#[derive(Clone)]
pub struct Vocabulary<'a> {
    numbers: FxHashMap<&'a str, usize>,
    words: Vec<Word>,
    /// The words that the last text had.
    found: Vec<usize>,
    /// For each search, whether its filter passes only texts that have one of certain words.
    demands_words: Vec<bool>,
    queries: Vec<Option<&'a TextQuery>>,
    findings: Vec<Finding>,
    pub(crate) length: u32,
}

#[derive(Clone, Default)]
struct Word {
    frequency: u32,
    /// The searches that have it, each with its index in the query, or with `None` if it is the filter that does.
    uses: Vec<(usize, Option<usize>)>,
}

#[derive(Clone, Default)]
struct Finding {
    frequencies: Vec<(usize, u32)>,
    has_demanded_word: bool,
}

impl<'a> Vocabulary<'a> {
    pub fn of(searches: impl IntoIterator<Item = &'a Search>) -> Self {
        let (mut numbers, mut words, mut demands_words) = (FxHashMap::default(), Vec::new(), Vec::new());
        let mut queries = Vec::new();
        for (place, search) in searches.into_iter().enumerate() {
            queries.push(search.query.text());
            let demanded = search.filter.as_ref().and_then(demanded_by_filter);
            demands_words.push(demanded.is_some());
            let terms = search.query.text().into_iter().flat_map(|query| &query.terms).enumerate();
            let terms = terms.map(|(index, term)| (&*term.term, Some(index)));
            for (word, index) in terms.chain(demanded.into_iter().flatten().map(|word| (word, None))) {
                let number = *numbers.entry(word).or_insert(words.len());
                words.resize_with(numbers.len(), Word::default);
                words[number].uses.push((place, index));
            }
        }
        let findings = vec![Finding::default(); demands_words.len()];
        Self { numbers, words, found: Vec::new(), demands_words, queries, findings, length: 0 }
    }

    pub fn read(&mut self, text: &str, rule: TokenRule) {
        for number in self.found.drain(..) {
            self.words[number].frequency = 0;
            for &(search, _) in &self.words[number].uses {
                self.findings[search].frequencies.clear();
                self.findings[search].has_demanded_word = false;
            }
        }
        self.length = 0;
        rule.for_each_token(text, |token, _| {
            self.length += 1;
            if let Some(&number) = self.numbers.get(token) {
                self.found.extend((self.words[number].frequency == 0).then_some(number));
                self.words[number].frequency += 1;
            }
        });
        for Word { frequency, uses } in self.found.iter().map(|&number| &self.words[number]) {
            for &(search, index) in uses {
                self.findings[search].frequencies.extend(index.map(|index| (index, *frequency)));
                self.findings[search].has_demanded_word |= index.is_none();
            }
        }
    }

    /// Like [`Self::count`] for this document's text, unless the search's statistics leave it out.
    pub fn count_document(&self, search: usize, document: &Analyzed, statistics: &mut Statistics) {
        if is_counted(self.queries[search], document) {
            self.count(search, statistics);
        }
    }

    /// Counts the last text in one search's statistics.
    pub fn count(&self, search: usize, statistics: &mut Statistics) {
        statistics.documents += 1;
        statistics.tokens += u64::from(self.length);
        self.frequencies(search).iter().for_each(|&(term, _)| statistics.holding[term] += 1);
    }

    /// How often the last text had each term of a search's query that it had at all.
    pub(crate) fn frequencies(&self, search: usize) -> &[(usize, u32)] {
        &self.findings[search].frequencies
    }

    /// False if the last text lacks words without which it can't pass the search's filter.
    pub(crate) fn may_pass(&self, search: usize) -> bool {
        !self.demands_words[search] || self.findings[search].has_demanded_word
    }
}

/// Some words of which a text needs at least one to pass the filter, if there are such.
fn demanded_by_filter(filter: &Filter) -> Option<Vec<&str>> {
    match filter {
        Filter::Match(expression) => demanded_by(expression),
        Filter::And(parts) => parts.iter().find_map(demanded_by_filter),
        Filter::Or(parts) => Some(parts.iter().map(demanded_by_filter).collect::<Option<Vec<_>>>()?.concat()),
        _ => None,
    }
}

fn demanded_by(expression: &Match) -> Option<Vec<&str>> {
    match expression {
        Match::Phrase(patterns) => {
            let words =
                patterns.iter().filter_map(|it| if let Pattern::Term(word) = it { Some(word) } else { None });
            // The longest word is likely to be the rarest.
            Some(vec![words.max_by_key(|word| word.len())?])
        }
        Match::Near { left, right, .. } | Match::Before { left, right, .. } => {
            demanded_by(left).or_else(|| demanded_by(right))
        }
        Match::NotNear { left, .. } => demanded_by(left),
        Match::And(parts) => parts.iter().find_map(demanded_by),
        Match::Or(parts) => Some(parts.iter().map(demanded_by).collect::<Option<Vec<_>>>()?.concat()),
        Match::Not(_) | Match::Field { .. } | Match::Uncut { .. } => None,
    }
}

//! Finds the terms of a text ranking that its filter demands of every match.
//!
//! A search for `a AND b` is nearly always ranked by `a b` too. The scorer reads those lists anyway, and only
//! where a document could win. So it is told to require the terms, and the filter needn't find all their documents first.
//! A count does need them all, but then knows that each of them matches the ranking.

use tideline_model::{Filter, Match, Pattern, Ranking, ShardQuery, TextQuery};

/// A document passes the filter exactly if it holds all of `terms` and passes `rest`.
pub struct Required {
    /// Ascending places among the ranking's terms. There is at least one.
    pub terms: Vec<usize>,
    pub rest: Option<Filter>,
}

impl Required {
    /// `None` if no term is required.
    pub fn of(query: &ShardQuery) -> Option<Self> {
        let (Ranking::Text(text), Some(filter)) = (&query.ranking, &query.filter) else {
            return None;
        };
        let mut parts = Conjuncts { text, terms: Vec::new(), filters: Vec::new(), expressions: Vec::new() };
        parts.add_filter(filter);
        let Conjuncts { mut terms, filters, expressions, .. } = parts;
        if terms.is_empty() {
            return None;
        }
        terms.sort_unstable();
        terms.dedup();
        let expressions = expressions.into_iter().cloned().map(Filter::Match);
        let mut rest = Vec::from_iter(filters.into_iter().cloned().chain(expressions));
        Some(Self { terms, rest: if rest.len() > 1 { Some(Filter::And(rest)) } else { rest.pop() } })
    }
}

/// Conditions that must all hold.
struct Conjuncts<'a> {
    text: &'a TextQuery,
    terms: Vec<usize>,
    filters: Vec<&'a Filter>,
    expressions: Vec<&'a Match>,
}

impl<'a> Conjuncts<'a> {
    fn add_filter(&mut self, filter: &'a Filter) {
        match filter {
            Filter::And(parts) => parts.iter().for_each(|part| self.add_filter(part)),
            Filter::Match(expression) => self.add_expression(expression),
            _ => self.filters.push(filter),
        }
    }

    fn add_expression(&mut self, expression: &'a Match) {
        match expression {
            Match::And(parts) => parts.iter().for_each(|part| self.add_expression(part)),
            Match::Phrase(words) => {
                let before = self.terms.len();
                self.terms.extend(words.iter().filter_map(|word| place_of(word, self.text)));
                if words.len() != 1 || self.terms.len() == before {
                    self.expressions.push(expression);
                }
            }
            _ => self.expressions.push(expression),
        }
    }
}

fn place_of(word: &Pattern, text: &TextQuery) -> Option<usize> {
    let Pattern::Term(word) = word else { return None };
    text.terms.binary_search_by(|it| it.term.as_str().cmp(word)).ok()
}

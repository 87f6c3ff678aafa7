//! Tells, without reading much of a search, whether validating or copying it takes only microseconds.

use crate::{Filter, Match, Pattern, Search};

/// A quick search has at most so many bytes of words, where each word, value and clause counts as [`ITEM_BYTES`] more.
const QUICK_BYTES: usize = 32 << 10;
const ITEM_BYTES: usize = 16;

impl Search {
    /// Whether it may be validated on an async thread. Any other needs a turn of the scheduler.
    pub fn is_quick_to_validate(&self) -> bool {
        let (mut left, text) = (Allowance(QUICK_BYTES), self.query.text());
        let mut terms =
            text.into_iter().flat_map(|it| it.terms.iter().chain(it.by_third_rule.iter().flatten()));
        let mut names = self.form.attributes.iter().flatten().chain(self.facets.keys());
        terms.all(|it| left.take(it.term.len()))
            && names.all(|name| left.take(name.len()))
            && self
                .filter
                .iter()
                .chain(text.and_then(|it| it.among.as_deref()))
                .all(|it| left.take_filter(it))
    }
}

/// Each method returns whether there was enough left. A walk ends when there is not, which also bounds its depth.
struct Allowance(usize);

impl Allowance {
    fn take(&mut self, bytes: usize) -> bool {
        self.0.checked_sub(ITEM_BYTES + bytes).map(|left| self.0 = left).is_some()
    }

    fn take_filter(&mut self, filter: &Filter) -> bool {
        self.take(0)
            && match filter {
                Filter::And(parts) | Filter::Or(parts) => parts.iter().all(|part| self.take_filter(part)),
                Filter::Not(part) => self.take_filter(part),
                Filter::Related(related) => self.take_filter(&related.to),
                Filter::In { values, .. } => values.iter().all(|value| self.take(value.bytes())),
                Filter::Match(expression) => self.take_match(expression),
                clause => self.take(clause.own_bytes()),
            }
    }

    fn take_match(&mut self, expression: &Match) -> bool {
        match expression {
            Match::Uncut { source, .. } => self.take(source.len()),
            Match::Phrase(patterns) => patterns.iter().all(|pattern| match pattern {
                Pattern::Term(it) | Pattern::Wildcard(it) | Pattern::Stem(it) | Pattern::Fuzzy(it) => {
                    self.take(it.len())
                }
                Pattern::Any => self.take(0),
            }),
            _ => self.take(0) && expression.operands().all(|part| self.take_match(part)),
        }
    }
}

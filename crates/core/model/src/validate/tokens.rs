//! Brings the words of a request under a collection's token rule.
//!
//! A request is parsed before its collection is known, and so by the first rule. The later rules fold
//! the first's tokens, which can be done afterwards, and again to no effect. Where the third would cut
//! other tokens, a text has kept those too, and an expression its source.

use std::collections::BTreeMap;

use crate::{Error, Match, Pattern, Report, Result, Subject, TermReport, TextQuery, TokenRule};

const NO_LETTER: &str = "a tatweel is no letter, so a word needs another beside its wildcards";

impl TextQuery {
    /// Terms that become the same add up their repeats.
    pub(super) fn bring_under(&mut self, rule: TokenRule) {
        if let Some(terms) = self.by_third_rule.take().filter(|_| rule == TokenRule::V3) {
            self.terms = terms;
        }
        if rule.is_first() {
            return;
        }
        let mut repeats = BTreeMap::<String, u32>::new();
        for term in &self.terms {
            *repeats.entry(rule.fold(&term.term).into_owned()).or_default() += term.repeats;
        }
        repeats.remove("");
        self.terms = Self::of_repeats(repeats).terms;
    }
}

impl Match {
    /// Rewrites the expression's words by `rule`. Its depth must have been checked.
    pub(super) fn bring_under(&mut self, rule: TokenRule) -> Result<()> {
        match self {
            Match::Uncut { source, syntax } => {
                *self = Match::parse_under(source, *syntax, rule)?;
                self.bring_under(rule)
            }
            _ if rule == TokenRule::V1 => Ok(()),
            Match::Phrase(patterns) => {
                patterns.iter_mut().try_for_each(|pattern| pattern.bring_under(rule))?;
                patterns.retain(|pattern| !matches!(pattern, Pattern::Term(term) if term.is_empty()));
                let has_word = patterns.iter().any(|pattern| *pattern != Pattern::Any);
                if has_word { Ok(()) } else { Err(Error::invalid(NO_LETTER)) }
            }
            Match::And(parts) | Match::Or(parts) => {
                parts.iter_mut().try_for_each(|part| part.bring_under(rule))
            }
            Match::Not(part) | Match::Field { expression: part, .. } => part.bring_under(rule),
            Match::Near { left, right, .. }
            | Match::Before { left, right, .. }
            | Match::NotNear { left, right, .. } => {
                left.bring_under(rule).and_then(|()| right.bring_under(rule))
            }
        }
    }
}

impl Pattern {
    /// Fails if what is left could not have been written.
    fn bring_under(&mut self, rule: TokenRule) -> Result<()> {
        if let Pattern::Term(word) | Pattern::Wildcard(word) | Pattern::Stem(word) | Pattern::Fuzzy(word) =
            self
        {
            *word = rule.fold(word).into_owned();
        }
        let lacks_letter = match self {
            Pattern::Term(_) | Pattern::Any => false,
            Pattern::Wildcard(word) | Pattern::Stem(word) => word.trim_matches(['*', '?']).is_empty(),
            Pattern::Fuzzy(word) => word.starts_with('%') || word.ends_with('%'),
        };
        if lacks_letter { Err(Error::invalid(NO_LETTER)) } else { Ok(()) }
    }
}

impl Report {
    /// The report with its expression or terms as a collection with `rule` reads them. An answer
    /// shows them in that form.
    pub fn read_under(mut self, rule: TokenRule) -> Result<Self> {
        match &mut self.subject {
            Subject::Expansions(expression) => {
                expression.bring_under(rule).map_err(|error| error.within("match"))?
            }
            Subject::Terms(report) => {
                let read = |term: &Match| {
                    let mut term = term.clone();
                    term.bring_under(rule).map(|()| term)
                };
                report.terms = TermReport::each_term(&report.terms, read)?;
            }
        }
        Ok(self)
    }
}

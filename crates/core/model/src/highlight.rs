//! Finds the parts of a hit's text that made it match, so that a client can highlight them.

use std::collections::VecDeque;
use std::ops::Range;

use crate::{Error, ErrorCode, Filter, Match, Pattern, Result, Search, TokenTest, analyzer};

/// The byte ranges of `text` to highlight, ascending and disjoint.
///
/// They cover each term of the query, and each word or phrase that a `match` filter asks for and
/// doesn't negate. The sides of a `W/n` are highlighted wherever they occur, whether or not they
/// are near each other. A search of an attribute highlights nothing in the text.
///
/// The work grows with the text's tokens times the filter's words, so `is_cancelled` is checked at
/// every step. A text may have tens of millions of tokens, so only as many are kept as the longest
/// phrase has.
pub fn highlights(
    text: &str,
    search: &Search,
    is_cancelled: &impl Fn() -> bool,
) -> Result<Vec<Range<usize>>> {
    let terms = search.query.text().map_or(&[][..], |query| &query.terms);
    let mut phrases = Vec::new();
    if let Some(filter) = &search.filter {
        filter.wanted_phrases(true, &mut phrases);
    }
    let mut recent = RecentTokens::new(phrases.iter().map(|phrase| phrase.len()).max().unwrap_or(0));
    let mut marked = Vec::new();
    let mut is_stopped = false;
    let mut should_continue = || {
        is_stopped = is_stopped || is_cancelled();
        !is_stopped
    };
    analyzer::for_each_token(text, |token, bytes| {
        if !should_continue() {
            return;
        }
        recent.push(token, bytes.start);
        let is_term = terms.binary_search_by(|term| term.term.as_str().cmp(token)).is_ok();
        let starts =
            phrases.iter().take_while(|_| should_continue()).filter_map(|phrase| recent.start_of(phrase));
        if let Some(start) = starts.chain(is_term.then_some(bytes.start)).min() {
            mark(&mut marked, start..bytes.end);
        }
    });
    should_continue()
        .then_some(marked)
        .ok_or_else(|| Error::new(ErrorCode::Incomplete, "the search was cancelled"))
}

/// Adds a range, and merges it with those that it overlaps. It must not end before any earlier
/// range does.
fn mark(marked: &mut Vec<Range<usize>>, mut range: Range<usize>) {
    while let Some(overlapped) = marked.pop_if(|last| range.start < last.end) {
        range.start = range.start.min(overlapped.start);
    }
    marked.push(range);
}

/// The last few tokens, newest first, each with the byte at which it starts.
struct RecentTokens {
    tokens: VecDeque<(String, usize)>,
    most: usize,
}

impl RecentTokens {
    fn new(most: usize) -> Self {
        Self { tokens: VecDeque::new(), most }
    }

    fn push(&mut self, token: &str, start: usize) {
        if self.most > 0 {
            self.tokens.push_front((token.to_owned(), start));
            self.tokens.truncate(self.most);
        }
    }

    /// If the most recent tokens form `phrase`, returns the byte at which it starts.
    fn start_of(&self, phrase: &[TokenTest]) -> Option<usize> {
        let &(_, start) = self.tokens.get(phrase.len().checked_sub(1)?)?;
        let mut pairs = phrase.iter().rev().zip(&self.tokens);
        pairs.all(|(pattern, (token, _))| pattern.matches(token)).then_some(start)
    }
}

impl Filter {
    fn wanted_phrases<'a>(&'a self, is_wanted: bool, found: &mut Vec<Vec<TokenTest<'a>>>) {
        match self {
            Filter::In { .. } | Filter::Range { .. } | Filter::Between { .. } => {}
            Filter::Exists(_) | Filter::Like { .. } | Filter::LikeAsWritten { .. } => {}
            Filter::And(parts) | Filter::Or(parts) => {
                parts.iter().for_each(|part| part.wanted_phrases(is_wanted, found))
            }
            Filter::Related(related) => related.to.wanted_phrases(is_wanted, found),
            Filter::Not(part) => part.wanted_phrases(!is_wanted, found),
            Filter::Match(expression) => expression.wanted_phrases(is_wanted, found),
        }
    }
}

impl Match {
    fn wanted_phrases<'a>(&'a self, is_wanted: bool, found: &mut Vec<Vec<TokenTest<'a>>>) {
        match self {
            Match::Phrase(patterns) if is_wanted => {
                found.push(patterns.iter().map(Pattern::token_test).collect())
            }
            Match::Phrase(_) | Match::Field { .. } => {}
            Match::NotNear { left, right, .. } => {
                left.wanted_phrases(is_wanted, found);
                right.wanted_phrases(!is_wanted, found);
            }
            Match::Near { .. } | Match::Before { .. } | Match::And(_) | Match::Or(_) => {
                self.operands().for_each(|part| part.wanted_phrases(is_wanted, found))
            }
            Match::Not(part) => part.wanted_phrases(!is_wanted, found),
        }
    }
}

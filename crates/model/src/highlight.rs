use std::ops::Range;

use crate::{Error, ErrorCode, Filter, Match, Pattern, Result, Search, analyzer};

/// The bytes of `text` that a reader should look at, ascending and disjoint: each term of the
/// query, and each occurrence of a word or phrase that a `match` filter asks for and doesn't
/// negate. The sides of a W/n are marked wherever they occur, near each other or not.
///
/// It takes the text's tokens times the filter's words, so it asks `is_cancelled` at every step.
pub fn highlights(
    text: &str,
    search: &Search,
    is_cancelled: &impl Fn() -> bool,
) -> Result<Vec<Range<usize>>> {
    let go_on = || match is_cancelled() {
        true => Err(Error::new(ErrorCode::Incomplete, "the search was cancelled")),
        false => Ok(()),
    };
    go_on()?;
    let terms = search.query.text().map_or(&[][..], |query| &query.terms);
    let mut phrases = Vec::new();
    if let Some(filter) = &search.filter {
        filter.wanted_phrases(true, &mut phrases);
    }
    let mut marked = Vec::new();
    let mut tokens = Vec::new();
    analyzer::for_each_token(text, |token, bytes| {
        if terms.binary_search_by(|term| term.term.as_str().cmp(token)).is_ok() {
            marked.push(bytes.clone());
        }
        if !phrases.is_empty() {
            tokens.push((token.to_owned(), bytes));
        }
    });
    for phrase in phrases {
        for window in tokens.windows(phrase.len()) {
            go_on()?;
            if phrase.iter().zip(window).all(|(pattern, (token, _))| pattern.matches(token)) {
                marked.push(window[0].1.start..window[phrase.len() - 1].1.end);
            }
        }
        // Thousands of phrases may each mark every token. Once merged, there is at most one for each.
        if marked.len() > 2 * tokens.len() {
            marked = merge_overlaps(marked);
        }
    }
    Ok(merge_overlaps(marked))
}

fn merge_overlaps(mut ranges: Vec<Range<usize>>) -> Vec<Range<usize>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let overlaps = next.start < kept.end;
        if overlaps {
            kept.end = kept.end.max(next.end);
        }
        overlaps
    });
    ranges
}

impl Filter {
    fn wanted_phrases<'a>(&'a self, is_wanted: bool, found: &mut Vec<&'a [Pattern]>) {
        match self {
            Filter::In { .. } | Filter::Range { .. } => {}
            Filter::And(parts) | Filter::Or(parts) => {
                parts.iter().for_each(|part| part.wanted_phrases(is_wanted, found))
            }
            Filter::Not(part) => part.wanted_phrases(!is_wanted, found),
            Filter::Match(expression) => expression.wanted_phrases(is_wanted, found),
        }
    }
}

impl Match {
    fn wanted_phrases<'a>(&'a self, is_wanted: bool, found: &mut Vec<&'a [Pattern]>) {
        match self {
            Match::Phrase(patterns) if is_wanted => found.push(patterns),
            Match::Phrase(_) => {}
            Match::Near { left, right, .. } => {
                left.wanted_phrases(is_wanted, found);
                right.wanted_phrases(is_wanted, found);
            }
            Match::And(parts) | Match::Or(parts) => {
                parts.iter().for_each(|part| part.wanted_phrases(is_wanted, found))
            }
            Match::Not(part) => part.wanted_phrases(!is_wanted, found),
        }
    }
}

//! Finds the parts of a hit's text that made it match, so that a client can highlight them.

use std::collections::VecDeque;
use std::ops::Range;

use crate::excerpt::REACH_BYTES;
use crate::gist::body_start;
use crate::{Filter, Held, Match, Pacer, Pattern, Result, Search, TokenRule, TokenTest, analyzer, run_steps};

/// A text is analyzed in pieces of about this size.
const PIECE_BYTES: usize = 4 << 10;
/// Efforts, in the units of [`Pacer::spend`]: of analyzing a byte, of preparing a word of the
/// filter, of handling a token, and of beginning to test a token against a word.
const BYTE_EFFORT: usize = 5;
const WORD_EFFORT: usize = 100;
const TOKEN_EFFORT: usize = 50;
const TEST_EFFORT: usize = 10;

/// The tokens of one piece of a text. They share one buffer, since most are dropped at once.
#[derive(Default)]
struct Tokens {
    joined: String,
    /// Where each token lies in `joined`, and the bytes of the text that it came from.
    places: Vec<[Range<usize>; 2]>,
}

/// The byte ranges of `text` to highlight, ascending and disjoint. The search must have been
/// validated for a collection with this `rule`.
///
/// They cover each term of the query, and each word or phrase that a `match` filter asks for and
/// doesn't negate. The sides of a `W/n` are highlighted wherever they occur, whether or not they
/// are near each other. A search of an attribute highlights nothing in the text.
///
/// If the search wants them only for an excerpt, those beyond its reach may be left out.
pub fn highlights(
    text: &str,
    search: &Search,
    rule: TokenRule,
    is_cancelled: &impl Fn() -> bool,
) -> Result<Vec<Range<usize>>> {
    run_steps(highlights_in_steps(text, search, rule, &mut Pacer::default()), is_cancelled)
}

/// Like [`highlights`], for a caller that does its own pausing and cancelling.
///
/// The work grows with the text's tokens times the filter's words. A text may have tens of millions
/// of tokens, so only those of one piece are kept, and as many more as the longest phrase has.
pub async fn highlights_in_steps(
    text: &str,
    search: &Search,
    rule: TokenRule,
    pace: &mut Pacer,
) -> Result<Vec<Range<usize>>> {
    let terms = search.query.text().map_or(&[][..], |query| &query.terms);
    let mut phrases = Vec::new();
    if let Some(filter) = &search.filter {
        filter.wanted_phrases(true, &mut phrases);
    }
    if terms.is_empty() && phrases.is_empty() {
        return Ok(Vec::new());
    }
    pace.spend(WORD_EFFORT * phrases.iter().map(Vec::len).sum::<usize>()).await;
    let mut recent = RecentTokens::new(phrases.iter().map(|phrase| phrase.len()).max().unwrap_or(0));
    let mut marked = Vec::new();
    let mut held = pace.room.held();
    let mut end = 0;
    let body = (search.form.excerpt && !search.include.highlights).then(|| body_start(text));
    let is_beyond_reach = |marked: &[Range<usize>], recent: &RecentTokens, end: usize| {
        let first = body.and_then(|body| marked.get(marked.partition_point(|it| it.start < body)));
        // A phrase that has begun may still lengthen a highlight.
        let settled = recent.tokens.back().map_or(end, |&(_, start)| start);
        first.is_some_and(|first| settled >= first.start + REACH_BYTES)
    };
    while end < text.len() && !is_beyond_reach(&marked, &recent, end) {
        let piece = end..analyzer::cut_from(text, end + PIECE_BYTES);
        end = piece.end;
        pace.spend(BYTE_EFFORT * piece.len()).await;
        let mut held_for_piece = pace.room.held();
        let Tokens { joined, places } = tokens_of(text, piece, rule, &mut held_for_piece)?;
        for [token, bytes] in places {
            let token = &joined[token];
            let is_term = terms.binary_search_by(|term| term.term.as_str().cmp(token)).is_ok();
            recent.push(token, bytes.start);
            let starts = [recent.first_start(&phrases, pace).await, is_term.then_some(bytes.start)];
            if let Some(start) = starts.into_iter().flatten().min() {
                held.grow_to(2 * size_of_val(&marked[..]))?;
                mark(&mut marked, start..bytes.end);
            }
            pace.spend(TOKEN_EFFORT).await;
        }
    }
    Ok(marked)
}

/// Some texts can't be cut anywhere, so even the tokens of a piece must be reserved.
fn tokens_of(text: &str, piece: Range<usize>, rule: TokenRule, held: &mut Held) -> Result<Tokens> {
    held.add(analyzer::memory_for_marks(&text[piece.clone()]))?;
    let mut tokens = Ok(Tokens::default());
    rule.for_each_token(&text[piece.clone()], |token, bytes| {
        let Ok(found) = &mut tokens else { return };
        match held.add(2 * (size_of::<[Range<usize>; 2]>() + token.len())) {
            Ok(()) => {
                let start = found.joined.len();
                found.joined.push_str(token);
                found
                    .places
                    .push([start..found.joined.len(), piece.start + bytes.start..piece.start + bytes.end]);
            }
            Err(error) => tokens = Err(error),
        }
    });
    tokens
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
            let oldest = if self.tokens.len() == self.most { self.tokens.pop_back() } else { None };
            let (mut buffer, _) = oldest.unwrap_or_default();
            token.clone_into(&mut buffer);
            self.tokens.push_front((buffer, start));
        }
    }

    /// The first byte at which one of those phrases starts that the most recent tokens form.
    async fn first_start(&self, phrases: &[Vec<TokenTest<'_>>], pace: &mut Pacer) -> Option<usize> {
        let mut first = None;
        for phrase in phrases {
            first = first.into_iter().chain(self.start_of(phrase, pace).await).min();
        }
        first
    }

    /// If the most recent tokens form `phrase`, returns the byte at which it starts.
    async fn start_of(&self, phrase: &[TokenTest<'_>], pace: &mut Pacer) -> Option<usize> {
        let &(_, start) = self.tokens.get(phrase.len().checked_sub(1)?)?;
        for (pattern, (token, _)) in phrase.iter().rev().zip(&self.tokens) {
            pace.spend(TEST_EFFORT).await;
            if !pattern.matches_in_steps(token, pace).await {
                return None;
            }
        }
        Some(start)
    }
}

impl Filter {
    fn wanted_phrases<'a>(&'a self, is_wanted: bool, found: &mut Vec<Vec<TokenTest<'a>>>) {
        match self {
            Filter::In { .. } | Filter::Range { .. } | Filter::Between { .. } => {}
            Filter::Exists(_) | Filter::Like { .. } | Filter::LikeAsWritten { .. } => {}
            Filter::Similar(_) | Filter::Written(_) => {}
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
            Match::Phrase(_) | Match::Field { .. } | Match::Uncut { .. } => {}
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

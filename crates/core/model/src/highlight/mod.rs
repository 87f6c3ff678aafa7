//! Finds the parts of a hit's text that made it match, so that a client can highlight them.

mod exclusion;
mod focus;
mod phrases;
#[cfg(test)]
mod tests;
mod tokens;

use std::collections::VecDeque;
use std::ops::Range;

use self::focus::{Focus, Link};
use self::phrases::Phrases;
use self::tokens::{Kept, Tokens};
use crate::excerpt::REACH_BYTES;
use crate::gist::body_start;
use crate::{ExcerptQuery, Held, Marks, Pacer, Result, Search, TokenRule, TokenTest, analyzer, run_steps};

/// A text is analyzed in pieces of about this size.
const PIECE_BYTES: usize = 4 << 10;
/// Efforts, in the units of [`Pacer::spend`]: of analyzing a byte, of preparing a word of the
/// filter, of handling a token, and of beginning to test a token against a word.
const BYTE_EFFORT: usize = 5;
const WORD_EFFORT: usize = 100;
const TOKEN_EFFORT: usize = 50;
const TEST_EFFORT: usize = 10;

struct Phrase<'a> {
    words: Vec<TokenTest<'a>>,
    /// Its parts in a `W/n`, `PRE/n` or `NOT W/n`. It has none if it is asked for by itself.
    links: Vec<Link>,
}

impl Phrase<'_> {
    fn only_rules_out(&self) -> bool {
        self.links.first().is_some_and(Link::only_rules_out)
    }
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
    run_steps(highlights_in_steps(text, search, rule, &mut Pacer::without_limit()), is_cancelled)
}

/// Like [`highlights`], for a caller that does its own pausing and cancelling.
pub async fn highlights_in_steps(
    text: &str,
    search: &Search,
    rule: TokenRule,
    pace: &mut Pacer,
) -> Result<Vec<Range<usize>>> {
    let highlighter = Highlighter::new(search, rule, false);
    pace.spend(highlighter.effort()).await;
    Ok(highlighter.marks_in_steps(text, pace).await?.highlights)
}

/// A search that is prepared for finding the [`highlights`] of many texts.
pub struct Highlighter<'a> {
    phrases: Phrases<'a>,
    longest_phrase: usize,
    rule: TokenRule,
    wants_anchors: bool,
    is_only_for_excerpts: bool,
}

impl<'a> Highlighter<'a> {
    pub fn new(search: &'a Search, rule: TokenRule, wants_anchors: bool) -> Self {
        Self::of_search(search, rule, wants_anchors, wants_anchors)
    }

    /// It anchors excerpts as release 0.9.0 did, which took any occurrence of the left side of a `NOT W/n`.
    pub fn without_exclusions(search: &'a Search, rule: TokenRule) -> Self {
        Self::of_search(search, rule, true, false)
    }

    fn of_search(search: &'a Search, rule: TokenRule, wants_anchors: bool, follows_exclusions: bool) -> Self {
        let matches = search.filter.iter().flat_map(|it| it.matches());
        let phrases = Phrases::of(search.query.text(), matches, follows_exclusions);
        let is_only_for_excerpts = search.form.excerpt && !search.include.highlights;
        Self { is_only_for_excerpts, ..Self::of(phrases, rule, wants_anchors) }
    }

    /// It finds only the marks that an excerpt needs.
    pub fn for_excerpts(ExcerptQuery { text, matches, rule }: &'a ExcerptQuery) -> Self {
        let matches = matches.iter().map(|(expression, is_wanted)| (expression, *is_wanted));
        Self::of(Phrases::of(text.as_ref(), matches, true), *rule, true)
    }

    fn of(phrases: Phrases<'a>, rule: TokenRule, wants_anchors: bool) -> Self {
        Self {
            longest_phrase: phrases.all.iter().map(|phrase| phrase.words.len()).max().unwrap_or(0),
            wants_anchors: wants_anchors && !phrases.proximities.is_empty(),
            is_only_for_excerpts: true,
            phrases,
            rule,
        }
    }

    /// The effort that [`Self::new`] took, in the units of [`Pacer::spend`].
    pub fn effort(&self) -> usize {
        WORD_EFFORT * self.phrases.all.iter().map(|it| it.words.len() + it.links.len()).sum::<usize>()
    }

    pub fn marks(&self, text: &str, is_cancelled: &impl Fn() -> bool) -> Result<Marks> {
        run_steps(self.marks_in_steps(text, &mut Pacer::without_limit()), is_cancelled)
    }

    /// A text may have tens of millions of tokens, so only those of one piece are kept, and as many more as the
    /// longest phrase has.
    pub async fn marks_in_steps(&self, text: &str, pace: &mut Pacer) -> Result<Marks> {
        if self.phrases.all.is_empty() {
            return Ok(Marks::default());
        }
        let body = if self.is_only_for_excerpts || self.wants_anchors { body_start(text) } else { 0 };
        let focus_bytes = if self.wants_anchors { self.phrases.proximities.bytes() } else { 0 };
        let _held_for_focus = pace.room.hold(focus_bytes)?;
        pace.spend(focus_bytes / 16).await;
        let mut pass = Pass {
            recent: RecentTokens::new(self.longest_phrase),
            marked: Vec::new(),
            held: pace.room.held(),
            focus: self.wants_anchors.then(|| Focus::new(&self.phrases.proximities, body)),
        };
        let (mut end, mut position, mut candidates) = (0, 0, Vec::new());
        while end < text.len() && !(self.is_only_for_excerpts && pass.is_beyond_reach(body, end)) {
            let piece = end..analyzer::cut_from(text, end + PIECE_BYTES);
            end = piece.end;
            pace.spend(BYTE_EFFORT * piece.len()).await;
            let mut held_for_piece = pace.room.held();
            let Tokens { starts, kept, joined } =
                Tokens::of(text, piece, self.rule, &self.phrases.beginnings, &mut held_for_piece)?;
            let mut next = 0;
            for Kept { place, in_joined, end } in kept {
                let token = &joined[in_joined];
                pass.recent.pass_over(&starts[next..place]);
                pass.recent.push(token, starts[place]);
                next = place + 1;
                let sifted = self.phrases.ending_in(token, &mut candidates);
                for &phrase in &candidates {
                    pass.try_phrase(&self.phrases.all[phrase], position + place, end, pace).await?;
                }
                pace.spend(TOKEN_EFFORT + sifted).await;
            }
            pass.recent.pass_over(&starts[next..]);
            position += starts.len();
            if let Some(focus) = &mut pass.focus {
                focus.pass(if end == text.len() { usize::MAX } else { position }, end);
            }
        }
        Ok(Marks { highlights: pass.marked, anchor: pass.focus.and_then(|focus| focus.anchor(text)) })
    }
}

/// The state of reading one text.
struct Pass<'a> {
    recent: RecentTokens,
    marked: Vec<Range<usize>>,
    held: Held,
    focus: Option<Focus<'a>>,
}

impl Pass<'_> {
    /// Marks the phrase if it ends with the latest token, which has this `position` and ends at the byte `end`.
    async fn try_phrase(
        &mut self,
        phrase: &Phrase<'_>,
        position: usize,
        end: usize,
        pace: &mut Pacer,
    ) -> Result<()> {
        let Some(start) = self.recent.start_of(&phrase.words, pace).await else { return Ok(()) };
        self.held
            .grow_to(2 * size_of_val(&self.marked[..]) + self.focus.as_ref().map_or(0, Focus::grown_bytes))?;
        if !phrase.only_rules_out() {
            mark(&mut self.marked, start..end);
        }
        if let Some(focus) = &mut self.focus {
            let steps = focus.note(phrase, position, start..end);
            pace.spend(TEST_EFFORT * steps).await;
        }
        Ok(())
    }

    /// Whether the text from `end` on can't change the excerpt.
    fn is_beyond_reach(&self, body: usize, end: usize) -> bool {
        // A phrase that has begun may still lengthen a highlight.
        let settled = self.recent.tokens.back().map_or(end, |&(_, start)| start);
        if let Some(focus) = &self.focus {
            return focus.is_settled_at(settled);
        }
        let first = self.marked.get(self.marked.partition_point(|it| it.start < body));
        first.is_some_and(|first| settled >= first.start + REACH_BYTES)
    }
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

    /// Tokens that fit no word are listed as empty ones.
    fn pass_over(&mut self, starts: &[usize]) {
        starts[starts.len().saturating_sub(self.most)..].iter().for_each(|&start| self.push("", start));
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

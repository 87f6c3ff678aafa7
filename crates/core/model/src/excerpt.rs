//! Chooses the few lines of a text that stand for it in a list of hits.

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::gist::body_start;

pub(crate) const EXCERPT_BYTES: usize = 300;
/// How much is shown before the first highlight.
const LEAD_BYTES: usize = 44;
/// So much is shown from the anchor on, wherever the words around it end.
pub(crate) const ALWAYS_SHOWN_BYTES: usize = EXCERPT_BYTES - 2 * LEAD_BYTES - 2 * char::MAX.len_utf8();
/// The excerpt is chosen among the highlights that end this near to the start of the body's first one. The rest of
/// a long text then needn't be analyzed.
pub(crate) const REACH_BYTES: usize = 16 << 10;

/// What a search has found in one text.
#[derive(Debug, Default)]
pub struct Marks {
    pub highlights: Vec<Range<usize>>,
    /// The byte that the excerpt must show, if the highlights alone would mislead it.
    pub anchor: Option<usize>,
}

/// The few lines that stand for a text.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excerpt {
    /// The byte of the text at which it starts.
    pub start: usize,
    /// They are alternately plain and highlighted. The first and the last are plain, and may be empty.
    pub parts: Vec<String>,
}

impl Excerpt {
    pub fn new(text: &str, Marks { highlights, anchor }: &Marks) -> Self {
        let Range { start, end } = excerpt(text, highlights, *anchor);
        let shown = highlights.iter().filter(|it| start < it.end && it.start < end);
        let cuts = shown.flat_map(|it| [it.start.max(start), it.end.min(end)]).chain([end]);
        let parts = cuts.scan(start, |from, to| Some(text[std::mem::replace(from, to)..to].to_owned()));
        Self { start, parts: parts.collect() }
    }

    /// The length of its text.
    pub fn bytes(&self) -> usize {
        self.parts.iter().map(String::len).sum()
    }
}

/// The part of the text to show, from just before the `anchor` of its [`Marks`], or else from the best of
/// its highlights. A message's headers are passed over, since a list has columns for them.
pub(crate) fn excerpt(text: &str, highlights: &[Range<usize>], anchor: Option<usize>) -> Range<usize> {
    let body = body_start(text);
    let in_body = &highlights[highlights.partition_point(|it| it.start < body)..];
    let anchor = anchor.or_else(|| best_anchor(text, in_body)).unwrap_or(body);
    let start = match text.ceil_char_boundary(anchor.saturating_sub(LEAD_BYTES)) {
        start if start <= body => body,
        start => text[start..anchor].split_once(char::is_whitespace).map_or(start, |it| anchor - it.1.len()),
    };
    match text.floor_char_boundary(start + EXCERPT_BYTES) {
        end if end == text.len() => start..end,
        end => {
            let tail = text.floor_char_boundary(end - LEAD_BYTES);
            start..text[tail..end].rfind(char::is_whitespace).map_or(end, |blank| tail + blank)
        }
    }
}

/// Of the stretches within reach, the start of the first in which the distinct highlights are longest together.
pub(crate) fn best_anchor(text: &str, highlights: &[Range<usize>]) -> Option<usize> {
    let reach = highlights.first()?.start + REACH_BYTES;
    let near = &highlights[..highlights.partition_point(|it| it.end <= reach)];
    (0..near.len()).min_by_key(|&first| Reverse(weight(text, &near[first..]))).map(|first| near[first].start)
}

/// The bytes of the distinct highlights that begin within a line of the first of them. Short words are the
/// commonest, so they count least.
fn weight(text: &str, highlights: &[Range<usize>]) -> usize {
    let end = highlights[0].start + 2 * LEAD_BYTES;
    let word = |place: usize| &text[highlights[place].clone()];
    let is_new = |&place: &usize| !(0..place).any(|earlier| word(earlier).eq_ignore_ascii_case(word(place)));
    let places = 0..highlights.iter().take_while(|it| it.start < end).count();
    places.filter(is_new).map(|place| word(place).len()).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Ranking, Search, TextQuery, TokenRule, highlights};

    fn shown<'a>(text: &'a str, words: &str, stops_early: bool) -> &'a str {
        let mut search = Search::top(1, Ranking::Text(TextQuery::new(words)));
        search.form.excerpt = stops_early;
        &text[excerpt(text, &highlights(text, &search, TokenRule::V1, &|| false).unwrap(), None)]
    }

    #[test]
    fn it_shows_where_the_words_come_together_and_no_headers() {
        let filler = "and so to bed. ".repeat(100);
        let text = format!("From: a@x\nTo: price@caps\n\nHello. {filler}The price caps hold. {filler}");
        assert!(shown(&text, "to price caps", true).contains("price caps hold"));
        assert!(shown(&text, "absent", true).starts_with("Hello."));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn stopping_early_changes_no_excerpt(parts in prop::collection::vec(("[abé東 \n]{1,6}", 1..3000usize), 0..12)) {
            let text = String::from_iter(parts.iter().map(|(unit, times)| unit.repeat(*times)));
            let early = shown(&text, "a ab 東", true);
            prop_assert!(early.len() <= EXCERPT_BYTES);
            prop_assert_eq!(early.as_bytes().as_ptr_range(), shown(&text, "a ab 東", false).as_bytes().as_ptr_range());
        }
    }
}

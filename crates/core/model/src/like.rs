//! The patterns of the `like` filter, which match a whole keyword and ignore case.

use crate::analyzer::{fold_case, folded_characters, memory_for_marks};
use crate::wildcards::{self, MAX_EFFORT_AT_ONCE};
use crate::{Pacer, Result};

/// The effort of folding one byte that is not ASCII, in the units of [`Pacer::spend`].
const FOLDING_EFFORT: usize = 50;

/// The characters that folding turns into `*`, `?` or both, such as the fullwidth `＊` and `？`.
const LOOKALIKES: [char; 8] = ['⁇', '⁈', '⁉', '︖', '﹖', '﹡', '＊', '？'];

/// A pattern in which `*` stands for any run of characters, even an empty one, and `?` for exactly
/// one character.
pub struct Like {
    /// A `*` or `?` that stands for itself is held as `＊` or `？`, which no folded text has.
    folded: String,
    /// How many of its first bytes, and of its last, are ASCII characters that stand for themselves.
    plain_ends: [usize; 2],
}

impl Like {
    /// The limit on a pattern's length. A test can take time in proportion to the pattern's length
    /// times the keyword's, and keywords have no limit.
    pub const MAX_BYTES: usize = 1024;

    /// The pattern of a [`Filter::Like`](crate::Filter::Like), in which a character that folds to a
    /// wildcard is one too.
    pub fn new(pattern: &str) -> Self {
        Self::of_folded(fold_case(pattern).into_owned())
    }

    /// A pattern in which only `*` and `?` themselves are wildcards.
    pub fn as_written(pattern: &str) -> Self {
        let fold = |piece: &str| {
            let (text, wildcard) = piece.split_at(piece.trim_end_matches(['*', '?']).len());
            fold_case(text).replace('*', "＊").replace('?', "？") + wildcard
        };
        Self::of_folded(pattern.split_inclusive(['*', '?']).map(fold).collect())
    }

    fn of_folded(folded: String) -> Self {
        let is_plain = |byte: &u8| byte.is_ascii() && !matches!(byte, b'*' | b'?');
        let plain_ends =
            [folded.bytes().take_while(is_plain).count(), folded.bytes().rev().take_while(is_plain).count()];
        Self { folded, plain_ends }
    }

    /// Whether a keyword of ASCII begins and ends as the pattern does. Most that don't fit fail this at once.
    #[inline]
    fn has_plain_ends(&self, keyword: &[u8]) -> bool {
        let (pattern, [first, last]) = (self.folded.as_bytes(), self.plain_ends);
        keyword.len() >= first.max(last)
            && keyword[..first].eq_ignore_ascii_case(&pattern[..first])
            && keyword[keyword.len() - last..].eq_ignore_ascii_case(&pattern[pattern.len() - last..])
    }

    /// Whether [`Self::new`] and [`Self::as_written`] read the pattern differently.
    pub fn has_lookalikes(pattern: &str) -> bool {
        pattern.contains(LOOKALIKES)
    }

    /// The pattern that means, as it is written, what this one means to [`Self::new`].
    pub fn without_lookalikes(pattern: &str) -> String {
        let plain = |pattern: String, c: char| pattern.replace(c, &fold_case(&c.to_string()));
        LOOKALIKES.into_iter().fold(pattern.to_owned(), plain)
    }

    /// Like [`Self::fits`], but it counts its effort and memory, and can pause within a long keyword.
    #[inline]
    pub async fn fits_in_steps(&self, keyword: &str, pace: &mut Pacer) -> Result<bool> {
        let is_ascii = keyword.is_ascii();
        if is_ascii && !self.has_plain_ends(keyword.as_bytes()) {
            pace.spend(keyword.len()).await;
            return Ok(false);
        }
        let folding = if is_ascii { 0 } else { FOLDING_EFFORT * keyword.len() };
        let effort = wildcards::most_effort(self.folded.len(), keyword.len()) + folding;
        pace.spend(effort).await;
        if effort < MAX_EFFORT_AT_ONCE {
            return Ok(self.fits(keyword));
        }
        let _marks = pace.room.hold(memory_for_marks(keyword))?;
        Ok(wildcards::fits(&self.folded, folded_characters(keyword), stands_for, pace).await)
    }

    /// Whether the whole keyword matches. Each stretch between two `*` is matched at its first
    /// occurrence, which leaves the most text for the rest, so there is no need to backtrack.
    pub fn fits(&self, keyword: &str) -> bool {
        let keyword = fold_case(keyword);
        let mut runs = self.folded.split('*');
        let Some(mut rest) = strip_run(&keyword, runs.next().unwrap_or_default()) else { return false };
        let Some(last) = runs.next_back() else { return rest.is_empty() };
        for run in runs.filter(|run| !run.is_empty()) {
            match rest.char_indices().find_map(|(start, _)| strip_run(&rest[start..], run)) {
                Some(after) => rest = after,
                None => return false,
            }
        }
        let mut ending = rest.chars().rev();
        last.chars().rev().all(|wanted| ending.next().is_some_and(|given| stands_for(wanted, given)))
    }
}

/// If `text` begins with `run`, which is a part of a pattern without `*`, returns the rest of
/// `text`.
fn strip_run<'a>(text: &'a str, run: &str) -> Option<&'a str> {
    let mut rest = text.chars();
    let begins = run.chars().all(|wanted| rest.next().is_some_and(|given| stands_for(wanted, given)));
    begins.then_some(rest.as_str())
}

fn stands_for(wanted: char, given: char) -> bool {
    wanted == '?' || literal(wanted) == given
}

/// The character of a folded keyword that a character of a pattern stands for, if it is no wildcard.
fn literal(wanted: char) -> char {
    match wanted {
        '＊' => '*',
        '？' => '?',
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_fits_the_whole_keyword_in_any_case() {
        let fits = |pattern, keyword| Like::new(pattern).fits(keyword);
        assert!(fits("*@comcast.net", "JEFF@Comcast.NET") && !fits("*@comcast.net", "jeff@comcast.network"));
        assert!(fits("STRASSE*", "Straße 7") && fits("caf?", "CAFE\u{301}"));
        assert!(fits("*", "") && fits("", "") && !fits("?", "") && !fits("", "a"));
        assert!(fits("a*b?*a", "abbba") && !fits("ab*ba", "aba") && !fits("a=", "a1"));
    }

    #[test]
    fn a_character_that_only_folds_to_a_wildcard_stands_for_itself() {
        let fits = |pattern, keyword| Like::as_written(pattern).fits(keyword);
        assert!(
            fits("値上げ？.doc", "値上げ？.DOC") && fits("a？", "a?") && !fits("値上げ？.doc", "値上げ2.doc")
        );
        assert!(fits("*＊x＊?", "a＊X*b") && !fits("＊x＊", "axb") && fits("⁉", "!?") && !fits("⁉", "!a"));
        assert!(Like::new("＊x？").fits("aaxb") && Like::without_lookalikes("＊X⁉") == "*X!?");
    }

    proptest::proptest! {
        #[test]
        fn looking_at_the_ends_first_changes_nothing(
            pattern in "[aBk*?？é]{0,4}",
            keywords in proptest::collection::vec("[aAbB?é\u{212a}]{0,4}", 50),
        ) {
            let like = Like::as_written(&pattern);
            for keyword in keywords {
                let fits = crate::run_steps(like.fits_in_steps(&keyword, &mut Pacer::without_limit()), &|| false);
                proptest::prop_assert_eq!(fits, Ok(like.fits(&keyword)), "{}", keyword);
            }
        }
    }

    #[test]
    fn every_character_that_folds_to_a_wildcard_is_known() {
        let folds_to_one = |c: &char| fold_case(&c.to_string()).contains(['*', '?']);
        assert_eq!(Vec::from_iter(('\u{80}'..=char::MAX).filter(folds_to_one)), LOOKALIKES);
    }
}

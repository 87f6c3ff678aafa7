//! The patterns of the `like` filter, which match a whole keyword and ignore case.

use crate::analyzer::fold_case;

/// A pattern in which `*` stands for any run of characters, even an empty one, and `?` for exactly
/// one character.
pub struct Like {
    folded: String,
}

impl Like {
    /// The limit on a pattern's length. A test can take time in proportion to the pattern's length
    /// times the keyword's, and keywords have no limit.
    pub const MAX_BYTES: usize = 1024;

    pub fn new(pattern: &str) -> Self {
        Self { folded: fold_case(pattern).into_owned() }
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
    wanted == given || wanted == '?'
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
}

//! The patterns of `like`, which fit a whole keyword whatever its case.

use crate::analyzer::fold_case;

/// `*` is any run of characters, the empty one too, and `?` is exactly one.
pub struct Like {
    folded: String,
}

impl Like {
    /// A test can take the pattern's length times the keyword's, so one of the two is bounded.
    pub const MAX_BYTES: usize = 1024;

    pub fn new(pattern: &str) -> Self {
        Self { folded: fold_case(pattern).into_owned() }
    }

    /// Each run between two `*` is taken at its first occurrence, which leaves the most for the rest.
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

/// What follows `run`, a stretch of a pattern without `*`, if `text` begins with it.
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

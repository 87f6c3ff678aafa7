//! Tests a long word or keyword against a pattern with wildcards, in steps.
//!
//! A value may be as long as a whole write, and a test can take time by the value's length times
//! the pattern's. This reads each character once and keeps none, so it can pause after any.

use crate::Pacer;

/// A test that may take more effort than this is done in steps.
pub(crate) const MAX_EFFORT_AT_ONCE: usize = 100_000;
const CHARACTER_EFFORT: usize = 20;
const COMPARISON_EFFORT: usize = 2;

/// The effort that a test takes at worst, in the units of [`Pacer::spend`].
pub(crate) fn most_effort(pattern_bytes: usize, value_bytes: usize) -> usize {
    value_bytes.saturating_mul(1 + pattern_bytes / 4)
}

/// Whether the whole value fits the pattern, in which `*` is any run of characters. `stands_for`
/// says whether another character of the pattern fits one of the value.
pub(crate) async fn fits(
    pattern: &str,
    value: impl Iterator<Item = char>,
    stands_for: impl Fn(char, char) -> bool,
    pace: &mut Pacer,
) -> bool {
    let pattern = &Vec::from_iter(pattern.chars());
    // These are the lengths of those beginnings of the pattern that fit what has been read.
    let (mut reached, mut earlier) = (Vec::new(), Vec::new());
    reach(pattern, 0, &mut reached);
    for given in value {
        if reached.first().is_none_or(|&first| pattern[first..] == ['*']) {
            break;
        }
        std::mem::swap(&mut reached, &mut earlier);
        reached.clear();
        for &length in &earlier {
            match pattern.get(length) {
                Some('*') => reach(pattern, length, &mut reached),
                Some(&wanted) if stands_for(wanted, given) => reach(pattern, length + 1, &mut reached),
                _ => {}
            }
        }
        pace.spend(CHARACTER_EFFORT + COMPARISON_EFFORT * earlier.len()).await;
    }
    reached.last() == Some(&pattern.len())
}

/// Notes that the pattern fits up to `length`. A run may be empty, so the pattern then fits past it
/// too. It can also take whatever a shorter beginning could, so those are forgotten.
fn reach(pattern: &[char], mut length: usize, reached: &mut Vec<usize>) {
    while pattern.get(length) == Some(&'*') {
        reached.clear();
        reached.push(length);
        length += 1;
    }
    reached.push(length);
}

//! Evaluates `match` expressions on one document's tokens, by following their definitions
//! literally.

use std::collections::BTreeSet;

use tideline_model::{Match, Pattern, Value, analyzer};

use crate::Analyzed;

/// The positions of the first and the last token of one occurrence of a phrase or a proximity.
type Span = (usize, usize);

/// Whether the document matches the expression. `tokens` are those of the document's text or,
/// inside a prefix such as `subject:`, those of that attribute.
pub fn holds(expression: &Match, tokens: &[String], document: &Analyzed) -> bool {
    match expression {
        Match::Phrase(_) | Match::Near { .. } | Match::Before { .. } => {
            !occurrences(expression, tokens).is_empty()
        }
        Match::NotNear { left, right, distance } => {
            let others = occurrences(right, tokens);
            let is_within = |a: &Span, b: &Span| {
                a != b && b.0 <= a.1 + *distance as usize && a.0 <= b.1 + *distance as usize
            };
            occurrences(left, tokens).iter().any(|a| !others.iter().any(|b| is_within(a, b)))
        }
        Match::And(parts) => parts.iter().all(|part| holds(part, tokens, document)),
        Match::Or(parts) => parts.iter().any(|part| holds(part, tokens, document)),
        Match::Uncut { .. } => unreachable!("validation has cut the words"),
        Match::Not(part) => !holds(part, tokens, document),
        Match::Field { attribute, expression, .. } => {
            holds(expression, &tokens_of(attribute, document), document)
        }
    }
}

/// The tokens of a `text` attribute. A document that lacks the attribute has none.
pub fn tokens_of(attribute: &str, document: &Analyzed) -> Vec<String> {
    match document.document.attributes.get(attribute) {
        Some(Value::Text(text)) => document.rule.tokens(text),
        _ => Vec::new(),
    }
}

/// Lists every occurrence of an expression that can be one side of `W/n`.
fn occurrences(expression: &Match, tokens: &[String]) -> BTreeSet<Span> {
    match expression {
        Match::Phrase(patterns) => {
            let fits =
                |window: &[String]| patterns.iter().zip(window).all(|(pattern, token)| fits(pattern, token));
            let windows = tokens.windows(patterns.len()).enumerate();
            windows
                .filter(|(_, window)| fits(window))
                .map(|(first, window)| (first, first + window.len() - 1))
                .collect()
        }
        Match::Near { left, right, distance } => {
            let left = occurrences(left, tokens);
            let right = occurrences(right, tokens);
            &in_order(&left, &right, *distance) | &in_order(&right, &left, *distance)
        }
        Match::Before { left, right, distance } => {
            in_order(&occurrences(left, tokens), &occurrences(right, tokens), *distance)
        }
        Match::Or(parts) => parts.iter().flat_map(|part| occurrences(part, tokens)).collect(),
        _ => unreachable!("admission refuses any other side of W/n"),
    }
}

/// Pairs up occurrences where the later one starts 1 to `distance` positions after the end of the
/// earlier one, and returns the span that each pair covers.
fn in_order(earlier: &BTreeSet<Span>, later: &BTreeSet<Span>, distance: u32) -> BTreeSet<Span> {
    let mut spans = BTreeSet::new();
    for &(first, last) in earlier {
        let starting_nearby = (last + 1, 0)..(last + 1 + distance as usize, 0);
        spans.extend(later.range(starting_nearby).map(|&(_, end)| (first, end)));
    }
    spans
}

/// Whether the token is one that the pattern stands for.
pub fn fits(pattern: &Pattern, token: &str) -> bool {
    match pattern {
        Pattern::Term(term) => term == token,
        Pattern::Wildcard(wildcard) => fits_wildcard(wildcard, token),
        Pattern::Any => true,
        Pattern::Stem(word) => Pattern::stem(word) == Pattern::stem(token),
        Pattern::Fuzzy(spelled) => {
            let pieces: Vec<&str> = spelled.split('%').collect();
            token.starts_with(pieces[0]) && edits(&pieces.concat(), token) < pieces.len()
        }
    }
}

fn fits_wildcard(wildcard: &str, token: &str) -> bool {
    // After each character of the wildcard, this holds every suffix of the token that could still
    // be unmatched.
    let mut rests = vec![token];
    for wanted in wildcard.chars() {
        let is_wanted = |c| wanted == c || wanted == '?' || wanted == '=' && analyzer::is_digit(c);
        rests = match (wanted, rests.first()) {
            (_, None) => return false,
            ('*', Some(longest)) => {
                longest.char_indices().map(|(at, _)| &longest[at..]).chain([""]).collect()
            }
            _ => rests.iter().filter_map(|rest| rest.strip_prefix(is_wanted)).collect(),
        };
    }
    rests.contains(&"")
}

/// The Levenshtein distance: the fewest characters to insert, delete or replace to turn one string
/// into the other.
fn edits(word: &str, token: &str) -> usize {
    let mut above: Vec<usize> = (0..=token.chars().count()).collect();
    for letter in word.chars() {
        let mut row = vec![above[0] + 1];
        for (at, other) in token.chars().enumerate() {
            row.push((row[at] + 1).min(above[at + 1] + 1).min(above[at] + usize::from(letter != other)));
        }
        above = row;
    }
    above[above.len() - 1]
}

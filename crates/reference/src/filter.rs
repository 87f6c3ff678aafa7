//! Filters, read straight off their definitions.

use std::collections::BTreeSet;
use std::ops::RangeBounds;

use tideline_model::{Document, Filter, Match, Pattern, Value, analyzer};

use crate::Analyzed;

pub fn passes(filter: &Filter, document: &Analyzed) -> bool {
    let values = |attribute| values(&document.document, attribute).into_iter();
    match filter {
        Filter::In { attribute, values: wanted } => values(attribute).any(|value| wanted.contains(&value)),
        Filter::Range { attribute, min, max } => {
            values(attribute).any(|value| Value::Integer(*min) <= value && value <= Value::Integer(*max))
        }
        Filter::Between { attribute, lower, upper } => {
            values(attribute).any(|value| (lower.as_ref(), upper.as_ref()).contains(&value))
        }
        Filter::Exists(attribute) => values(attribute).next().is_some(),
        Filter::Like { attribute, pattern } => {
            values(attribute).any(|value| matches!(value, Value::Keyword(word) if is_like(pattern, &word)))
        }
        Filter::And(parts) => parts.iter().all(|part| passes(part, document)),
        Filter::Or(parts) => parts.iter().any(|part| passes(part, document)),
        Filter::Not(part) => !passes(part, document),
        Filter::Match(expression) => holds(expression, &document.tokens),
    }
}

/// None, one, or each keyword of a list.
pub(crate) fn values(document: &Document, attribute: &str) -> Vec<Value> {
    if attribute == Filter::ID {
        return vec![Value::Keyword(document.id.to_string())];
    }
    document.attributes.get(attribute).map_or(Vec::new(), Value::members)
}

fn is_like(pattern: &str, keyword: &str) -> bool {
    let keyword: Vec<char> = analyzer::fold_case(keyword).chars().collect();
    // Every length of the keyword's beginning that the pattern's characters so far can stand for.
    let mut lengths = vec![0];
    for wanted in analyzer::fold_case(pattern).chars() {
        let fits_next = |&length: &usize| keyword.get(length).is_some_and(|&c| wanted == '?' || wanted == c);
        lengths = match (wanted, lengths.first()) {
            ('*', Some(&shortest)) => (shortest..=keyword.len()).collect(),
            _ => lengths.into_iter().filter(fits_next).map(|length| length + 1).collect(),
        };
    }
    lengths.contains(&keyword.len())
}

fn holds(expression: &Match, tokens: &[String]) -> bool {
    match expression {
        Match::Phrase(_) | Match::Near { .. } => !occurrences(expression, tokens).is_empty(),
        Match::And(parts) => parts.iter().all(|part| holds(part, tokens)),
        Match::Or(parts) => parts.iter().any(|part| holds(part, tokens)),
        Match::Not(part) => !holds(part, tokens),
    }
}

/// The first and last position of every occurrence.
fn occurrences(expression: &Match, tokens: &[String]) -> BTreeSet<(usize, usize)> {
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
            let (left, right) = (occurrences(left, tokens), occurrences(right, tokens));
            let mut spans = BTreeSet::new();
            for (earlier, later) in [(&left, &right), (&right, &left)] {
                for &(first, last) in earlier {
                    let starting_nearby = (last + 1, 0)..(last + 1 + *distance as usize, 0);
                    spans.extend(later.range(starting_nearby).map(|&(_, end)| (first, end)));
                }
            }
            spans
        }
        Match::Or(parts) => parts.iter().flat_map(|part| occurrences(part, tokens)).collect(),
        Match::And(_) | Match::Not(_) => unreachable!("admission refuses AND and NOT as a side of W/n"),
    }
}

fn fits(pattern: &Pattern, token: &str) -> bool {
    match pattern {
        Pattern::Term(term) => term == token,
        Pattern::Wildcard(wildcard) => {
            // Every rest of the token that the wildcard's characters so far can leave over.
            let mut rests = vec![token];
            for wanted in wildcard.chars() {
                rests = match (wanted, rests.first()) {
                    (_, None) => return false,
                    ('*', Some(longest)) => {
                        longest.char_indices().map(|(at, _)| &longest[at..]).chain([""]).collect()
                    }
                    _ => rests
                        .iter()
                        .filter_map(|rest| rest.strip_prefix(|c| wanted == '?' || wanted == c))
                        .collect(),
                };
            }
            rests.contains(&"")
        }
    }
}

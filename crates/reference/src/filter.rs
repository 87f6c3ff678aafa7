//! Filters, read straight off their definitions.

use std::collections::BTreeSet;

use tideline_model::{Filter, Match, Pattern, Value};

use crate::Analyzed;

pub fn passes(filter: &Filter, document: &Analyzed) -> bool {
    let attributes = &document.document.attributes;
    match filter {
        Filter::In { attribute, values } => {
            attributes.get(attribute).is_some_and(|value| values.contains(value))
        }
        Filter::Range { attribute, min, max } => {
            matches!(attributes.get(attribute), Some(Value::Integer(value)) if min <= value && value <= max)
        }
        Filter::And(parts) => parts.iter().all(|part| passes(part, document)),
        Filter::Or(parts) => parts.iter().any(|part| passes(part, document)),
        Filter::Not(part) => !passes(part, document),
        Filter::Match(expression) => holds(expression, &document.tokens),
    }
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

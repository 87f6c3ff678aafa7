//! Evaluates filters on one document, by following their definitions literally.

use std::ops::RangeBounds;

use tideline_model::{Document, Filter, Value, Written, analyzer};

use crate::Analyzed;
use crate::expression::holds;

/// Whether the document passes a validated filter.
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
            let pattern = analyzer::fold_case(pattern);
            values(attribute).any(|value| matches!(value, Value::Keyword(word) if is_like(&pattern, &word)))
        }
        Filter::LikeAsWritten { attribute, pattern } => {
            values(attribute).any(|value| matches!(value, Value::Keyword(word) if is_like(pattern, &word)))
        }
        Filter::And(parts) => parts.iter().all(|part| passes(part, document)),
        Filter::Or(parts) => parts.iter().any(|part| passes(part, document)),
        Filter::Not(part) => !passes(part, document),
        Filter::Related(related) => {
            let shared = related.values.as_ref().expect("`Relatives` has collected them");
            passes(&related.to, document) || values(&related.by).any(|value| shared.contains(&value.key()))
        }
        Filter::Similar(similar) => {
            document.document.vector_score(&similar.vector).is_some_and(|score| score >= similar.least)
        }
        Filter::Written(Written::Between { min, max }) => {
            (*min..=*max).contains(&(document.written.0 as i64))
        }
        Filter::Written(Written::Among(numbers)) => numbers.contains(&(document.written.0 as i64)),
        Filter::Match(expression) => holds(expression, &document.tokens, document),
    }
}

/// The values that a filter tests: none if the attribute is missing, each keyword if it is a list,
/// and otherwise its single value.
pub(crate) fn values(document: &Document, attribute: &str) -> Vec<Value> {
    if attribute == Filter::ID {
        return vec![Value::Keyword(document.id.to_string())];
    }
    document.attributes.get(attribute).map_or(Vec::new(), Value::members)
}

/// The pattern's folded characters, each with whether it was written as a wildcard.
fn folded_pattern(pattern: &str) -> Vec<(char, bool)> {
    let mut wildcards = pattern.chars().filter(|c| matches!(c, '*' | '?'));
    let mut folded = Vec::new();
    for text in pattern.split(['*', '?']) {
        folded.extend(analyzer::fold_case(text).chars().map(|c| (c, false)));
        folded.extend(wildcards.next().map(|c| (c, true)));
    }
    folded
}

fn is_like(pattern: &str, keyword: &str) -> bool {
    let keyword: Vec<char> = analyzer::fold_case(keyword).chars().collect();
    // After each character of the pattern, this holds the length of every prefix of the keyword
    // that the pattern has matched so far.
    let mut lengths = vec![0];
    for (wanted, is_wildcard) in folded_pattern(pattern) {
        let fits_next = |&length: &usize| keyword.get(length).is_some_and(|&c| is_wildcard || wanted == c);
        lengths = match (wanted, lengths.first()) {
            ('*', Some(&shortest)) if is_wildcard => (shortest..=keyword.len()).collect(),
            _ => lengths.into_iter().filter(fits_next).map(|length| length + 1).collect(),
        };
    }
    lengths.contains(&keyword.len())
}

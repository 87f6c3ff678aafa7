//! Reads what a search's filter keeps back. That is never taken for the user's consent to anything.

use crate::vocabulary::{mentions_privilege, texts};
use crate::{Filter, Match};

/// Whether a ranking's receipts with this filter tell of documents that are kept back. `privileged=false` keeps them back
/// as surely as a negation does.
pub fn keeps_back(filter: &Filter) -> bool {
    !excluded_by(filter).is_empty() || filter.clauses().any(tests_privilege)
}

fn tests_privilege(clause: &Filter) -> bool {
    match clause {
        Filter::In { attribute, .. } if attribute == Filter::ID => false,
        Filter::In { attribute, values } => {
            mentions_privilege(attribute)
                || values
                    .iter()
                    .take(MOST_VALUES)
                    .filter(|it| it.bytes() <= LONGEST_TAG_BYTES)
                    .flat_map(texts)
                    .any(|it| mentions_privilege(&it))
        }
        Filter::Like { attribute, pattern } | Filter::LikeAsWritten { attribute, pattern } => {
            mentions_privilege(attribute) || mentions_privilege(pattern)
        }
        Filter::Range { attribute, .. } | Filter::Between { attribute, .. } | Filter::Exists(attribute) => {
            mentions_privilege(attribute)
        }
        Filter::Match(expression) => names_privilege(expression),
        _ => false,
    }
}

/// A longer list is no choice among tags, and a longer value is no tag.
const MOST_VALUES: usize = 256;
const LONGEST_TAG_BYTES: usize = 128;

fn names_privilege(expression: &Match) -> bool {
    match expression {
        Match::And(parts) | Match::Or(parts) => parts.iter().any(names_privilege),
        Match::Field { attribute, .. } => mentions_privilege(attribute),
        _ => false,
    }
}

/// What the negations among a receipt's conditions exclude. A key's own filter is the last part of the whole, and of each
/// `related`. It is taken out of those, since it would hide the very relative that withholds a family.
pub fn negations_in(filter: &Filter) -> Vec<Filter> {
    let forced = if let Filter::And(parts) = filter { parts.last() } else { None };
    let excluded =
        |part: &Filter| if let Filter::Not(it) = part { Some(unconfined(it, forced)) } else { None };
    filter.conjuncts().filter_map(excluded).collect()
}

fn unconfined(filter: &Filter, forced: Option<&Filter>) -> Filter {
    match filter {
        Filter::Or(parts) => Filter::Or(parts.iter().map(|part| unconfined(part, forced)).collect()),
        Filter::Related(related) => match &related.to {
            Filter::And(parts) if parts.len() == 2 && parts.last() == forced => {
                Filter::related(related.by.clone(), parts[0].clone())
            }
            _ => filter.clone(),
        },
        other => other.clone(),
    }
}

/// Filters for the documents that a negation anywhere in `filter` excludes.
pub fn excluded_by(filter: &Filter) -> Vec<Filter> {
    match filter {
        Filter::Not(excluded) => vec![(**excluded).clone()],
        Filter::And(parts) => parts.iter().flat_map(excluded_by).collect(),
        Filter::Related(related) => excluded_by(&related.to),
        Filter::Or(parts) => match Vec::from_iter(parts.iter().flat_map(excluded_by)) {
            none if none.is_empty() => none,
            // What one alternative excludes, another may find.
            some => vec![Filter::And(vec![Filter::Or(some), Filter::Not(filter.clone().into())])],
        },
        Filter::Match(expression) => unfolded(expression, &|it| it).as_ref().map_or(Vec::new(), excluded_by),
        _ => Vec::new(),
    }
}

/// The expression with its outermost `AND`, `OR` or `NOT` as a filter's, if it has one. `place` puts a part back into
/// the field that it is about. Of `NOT W/n` it gives only the negation: what has the left side, and yet doesn't match.
fn unfolded(expression: &Match, place: &dyn Fn(Match) -> Match) -> Option<Filter> {
    let part = |it: &Match| Filter::Match(place(it.clone()));
    match expression {
        Match::And(parts) => Some(Filter::And(parts.iter().map(part).collect())),
        Match::Or(parts) => Some(Filter::Or(parts.iter().map(part).collect())),
        Match::Not(inner) => Some(Filter::Not(part(inner).into())),
        Match::NotNear { left, .. } => {
            Some(Filter::Not(Filter::And(vec![part(left), Filter::Not(part(expression).into())]).into()))
        }
        Match::Field { attribute, expression, position } => unfolded(expression, &|inner| Match::Field {
            attribute: attribute.clone(),
            expression: inner.into(),
            position: *position,
        }),
        _ => None,
    }
}

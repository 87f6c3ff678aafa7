//! Finds the documents that the receipts' own requests exclude.
//!
//! A package shows the documents that a search passed over. But what an export has kept back with `--withhold` or `!=`,
//! or what a key may not see, must not reach the other side that way. Each of those is a negation somewhere in the
//! request's filter.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;
use tideline_api::{FilterBody, Receipt, SearchRequest};
use tideline_model::{Filter, Match, Schema};

/// The filters of a search or a report.
#[derive(Deserialize)]
struct Filters {
    filter: Option<FilterBody>,
    within: Option<FilterBody>,
}

/// What the receipts keep back.
pub struct Exclusions {
    /// Validated filters that pass the excluded documents, by their JSON.
    pub filters: BTreeMap<String, Filter>,
    /// The attributes by which some receipt finds relatives.
    pub families: BTreeSet<String>,
}

impl Exclusions {
    pub fn of(receipts: &[Receipt], schema: &Schema) -> Result<Self> {
        let (mut filters, mut families) = (BTreeMap::new(), BTreeSet::new());
        for receipt in receipts {
            let Filters { filter, within } = serde_json::from_str(&receipt.request)?;
            for body in filter.into_iter().chain(within) {
                let filter = filter_of(body, schema)?;
                families.extend(filter.all_related().iter().map(|related| related.by.clone()));
                for excluded in excluded_by(&filter) {
                    filters.insert(
                        serde_json::to_string(&FilterBody::from(&excluded))?,
                        widened(excluded, true),
                    );
                }
            }
        }
        Ok(Self { filters, families })
    }
}

/// Whether a search with this filter keeps anything back.
pub fn excludes_any(filter: Option<FilterBody>, schema: &Schema) -> Result<bool> {
    filter.map_or(Ok(false), |body| Ok(!excluded_by(&filter_of(body, schema)?).is_empty()))
}

fn excluded_by(filter: &Filter) -> Vec<Filter> {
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

/// Drops the relatives of each `related` under a `not`. They are collected over several snapshots at once, which there
/// would make the filter pass too little.
fn widened(filter: Filter, is_positive: bool) -> Filter {
    let each = |parts: Vec<Filter>| parts.into_iter().map(|part| widened(part, is_positive)).collect();
    match filter {
        Filter::And(parts) => Filter::And(each(parts)),
        Filter::Or(parts) => Filter::Or(each(parts)),
        Filter::Not(inner) => Filter::Not(widened(*inner, !is_positive).into()),
        Filter::Related(related) if is_positive => Filter::related(related.by, widened(related.to, true)),
        Filter::Related(related) => widened(related.to, false),
        other => other,
    }
}

pub fn filter_of(body: FilterBody, schema: &Schema) -> Result<Filter> {
    let (search, _) = SearchRequest { filter: Some(body), ..SearchRequest::default() }.into_parts()?;
    Ok(schema.validate_filter(search.filter.expect("it was given"))?)
}

//! Finds the documents that the receipts' own requests exclude.
//!
//! A package shows the documents that a search passed over. But what an export has kept back with `--withhold` or `!=`,
//! or what a key may not see, must not reach the other side that way. Each of those is a negation somewhere in the
//! request's filter.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;
use tideline_api::{FilterBody, Receipt};
use tideline_model::objections::excluded_by;
use tideline_model::vocabulary::is_thread;
use tideline_model::{Filter, Schema};

/// The filters of a search or a report, and a report's families.
#[derive(Deserialize)]
struct Filters {
    filter: Option<FilterBody>,
    within: Option<FilterBody>,
    families: Option<String>,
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
            let Filters { filter, within, families: counted } = serde_json::from_str(&receipt.request)?;
            families.extend(counted.filter(|name| !is_thread(name)));
            for body in filter.into_iter().chain(within) {
                let filter = body.validated(schema)?;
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

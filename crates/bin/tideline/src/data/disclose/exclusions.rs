//! Finds the documents that the receipts' own requests exclude.
//!
//! A package shows the documents that a search passed over. But what an export has kept back with `--withhold`, or what
//! a key may not see, must not reach the other side that way. Both are a `not` at the top of the request's filter.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use serde::Deserialize;
use tideline_api::{FilterBody, Receipt, SearchRequest};
use tideline_model::{Filter, Scope, Snapshot, Value};

use crate::data::Remote;
use crate::data::export::meeting;

/// The filters of a search or a report.
#[derive(Deserialize)]
struct Filters {
    filter: Option<FilterBody>,
    within: Option<FilterBody>,
}

/// The conditions that some receipt excludes, by their JSON. Each has the snapshots of those receipts.
#[derive(Default)]
pub struct Exclusions(BTreeMap<String, (FilterBody, BTreeSet<Snapshot>)>);

impl Exclusions {
    pub fn of(receipts: &[Receipt]) -> Result<Self> {
        let mut all = BTreeMap::new();
        for receipt in receipts {
            let Filters { filter, within } = serde_json::from_str(&receipt.request)?;
            let mut parts = Vec::from_iter(filter.into_iter().chain(within));
            while let Some(part) = parts.pop() {
                match part {
                    FilterBody::And(inner) => parts.extend(inner),
                    FilterBody::Not(excluded) => {
                        let entry = all.entry(serde_json::to_string(&excluded)?);
                        entry.or_insert((*excluded, BTreeSet::new())).1.insert(receipt.snapshot);
                    }
                    _ => {}
                }
            }
        }
        Ok(Self(all))
    }

    pub fn conditions(&self) -> impl Iterator<Item = &String> {
        self.0.keys()
    }

    /// Filters that pass the excluded documents, and that look at one document at a time. So the cluster is asked for
    /// the ids of those that a `related` finds, then and now.
    pub async fn filters(&self, remote: &Remote, scope: &Scope) -> Result<Vec<Filter>> {
        let (mut filters, scope) = (Vec::new(), Some(scope.value.clone().into()));
        for (json, (body, snapshots)) in &self.0 {
            let filter = filter_of(body.clone())?;
            if !filter.clauses().any(|clause| matches!(clause, Filter::Related(_))) {
                filters.push(filter);
                continue;
            }
            let mut ids = BTreeSet::new();
            for snapshot in snapshots.iter().copied().map(Some).chain([None]) {
                let found = meeting(remote, body, None, &scope, snapshot).await;
                ids.extend(found.with_context(|| {
                    format!("can't tell what {json} excludes: give --include-excluded, and name that with --withhold")
                })?);
            }
            let values = ids.iter().map(|id| Value::Keyword(id.to_string())).collect();
            filters.push(Filter::In { attribute: Filter::ID.to_owned(), values });
        }
        Ok(filters)
    }
}

pub fn filter_of(body: FilterBody) -> Result<Filter> {
    let (search, _) = SearchRequest { filter: Some(body), ..SearchRequest::default() }.into_parts()?;
    Ok(search.filter.expect("it was given"))
}

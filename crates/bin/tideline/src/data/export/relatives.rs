//! Checks what `--families` adds to an export, before anything is written.

use anyhow::{Context, Result, ensure};
use tideline_api::{FilterBody, SearchRequest};

use crate::data::Remote;
use crate::data::condition::{Condition, Operator, all_of, written};

/// Counts the documents of `request` that `found` doesn't pass, and fails if any has a value that
/// one of the `conditions` excludes with `!=`. It fixes the request's snapshot, so that the export reads what was checked.
pub async fn check(
    remote: &Remote,
    request: &mut SearchRequest,
    found: FilterBody,
    conditions: &[Condition],
) -> Result<u64> {
    let mut relatives = Vec::from_iter(request.filter.clone());
    relatives.push(FilterBody::Not(Box::new(found)));
    let added = count(remote, request, relatives.clone()).await?;
    for excluded in conditions.iter().filter(|condition| condition.operator == Operator::Unequal) {
        let text = format!("{}={}", excluded.name, written(&excluded.value));
        let filters = relatives.iter().cloned().chain([excluded.positive_filter()?]);
        let meeting = count(remote, request, filters.collect()).await?;
        ensure!(
            meeting == 0,
            "nothing was exported, because --families would add documents with {text} ({meeting} in all).\n\
             Choose one:\n  \
             --withhold '{text}' leaves out such documents\n  \
             --withhold-families '{text}' leaves out their whole families\n  \
             --all-relatives exports them"
        );
    }
    Ok(added)
}

async fn count(remote: &Remote, export: &mut SearchRequest, filters: Vec<FilterBody>) -> Result<u64> {
    let request = SearchRequest {
        filter: all_of(filters),
        scope: export.scope.clone(),
        snapshot: export.snapshot,
        k: Some(1),
        count: true,
        ..Default::default()
    };
    let answer = remote.search(&request).await?;
    export.snapshot = Some(answer.snapshot);
    answer.count.context("the answer has no count")
}

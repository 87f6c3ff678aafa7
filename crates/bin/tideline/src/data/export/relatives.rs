//! Checks what `--families` adds to an export, before anything is written.

use anyhow::{Context, Result, ensure};
use tideline_api::{FilterBody, SearchRequest};
use tideline_model::{AttributeKind, Filter, Schema};

use crate::data::Remote;
use crate::data::condition::{all_of, condition};

/// The conditions that no relative should meet unless the user says so: whatever a `--where` excludes with `!=`,
/// and being marked as privileged.
pub fn unwanted(conditions: &[String], schema: &Schema) -> Vec<String> {
    let excluded = conditions.iter().filter_map(|text| text.split_once("!="));
    let is_name = |name: &str| name == Filter::ID_SPELLING || schema.attributes.contains_key(name);
    let excluded = excluded.filter(|(name, _)| is_name(name.trim()));
    let excluded = excluded.map(|(name, value)| format!("{}={}", name.trim(), value.trim()));
    let booleans = schema.attributes.iter().filter(|(_, kind)| **kind == AttributeKind::Boolean);
    let privilege_flags = booleans.map(|(name, _)| name).filter(|name| is_privilege(name));
    let mut unwanted: Vec<_> = excluded.chain(privilege_flags.map(|name| format!("{name}=true"))).collect();
    unwanted.sort();
    unwanted.dedup();
    unwanted
}

/// The console has the same rule, in `layout.js`.
fn is_privilege(name: &str) -> bool {
    name.to_lowercase().contains("privileg")
}

/// Counts the documents of `request` that `found` doesn't pass, and fails if any meets an unwanted
/// condition. It fixes the request's snapshot, so that the export reads what was checked.
pub async fn check(
    remote: &Remote,
    request: &mut SearchRequest,
    found: FilterBody,
    unwanted: &[String],
) -> Result<u64> {
    let mut relatives = Vec::from_iter(request.filter.clone());
    relatives.push(FilterBody::Not(Box::new(found)));
    let added = count(remote, request, relatives.clone()).await?;
    for text in unwanted {
        let filters = relatives.iter().cloned().chain([condition(text, &remote.schema)?]);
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

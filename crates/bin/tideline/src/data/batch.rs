//! `tideline search --batch`, which runs each line of a file as a search. All of them see one snapshot.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::{Map, Value, json};
use tideline_api::{BatchRequest, FilterBody, SearchRequest, SearchResponse, parse};
use tideline_model::{ErrorCode, Match, Snapshot, Syntax, TokenRule, looks_like_expression};

use super::condition::all_of;
use super::{REPORT_TIMEOUT_MS, Remote};

/// One search of a batch, and the number of its line.
pub struct Line {
    pub number: usize,
    pub request: SearchRequest,
}

/// Reads a search from each line that isn't blank. Each has the filter of `common` beside its own, and those of
/// its other fields that the line doesn't give.
pub fn read(
    path: &Path,
    encoding: Option<&str>,
    syntax: Syntax,
    rule: TokenRule,
    common: &SearchRequest,
) -> Result<Vec<Line>> {
    let text = tideline_files::read_text(path, encoding)?;
    let lines = text.lines().map(str::trim).zip(1..).filter(|(line, _)| !line.is_empty());
    let lines = lines.map(|(line, number)| {
        let request = search_in(line, syntax, rule).and_then(|own| combined(own, common));
        Ok(Line { number, request: request.with_context(|| format!("{}, line {number}", path.display()))? })
    });
    let lines = lines.collect::<Result<Vec<_>>>()?;
    ensure!(!lines.is_empty(), "{} has no searches", path.display());
    Ok(lines)
}

/// A line is a search in the API's JSON, or else is read as the command's text would be.
fn search_in(line: &str, syntax: Syntax, rule: TokenRule) -> Result<SearchRequest> {
    if line.starts_with('{') {
        return Ok(parse(line.as_bytes())?);
    }
    if syntax == Syntax::DtSearch || looks_like_expression(line) {
        let filter = FilterBody::Match(Match::parse_under(line, syntax, rule)?.to_string());
        return Ok(SearchRequest { filter: Some(filter), ..Default::default() });
    }
    Ok(SearchRequest { text: Some(line.to_owned()), ..Default::default() })
}

fn combined(mut own: SearchRequest, common: &SearchRequest) -> Result<SearchRequest> {
    ensure!(own.snapshot.is_none(), "a batch has one snapshot, which --snapshot names");
    own.filter = all_of(common.filter.clone().into_iter().chain(own.filter).collect());
    let mut fields: Map<String, Value> = serde_json::from_value(json!(common))?;
    fields.append(&mut serde_json::from_value(json!(own))?);
    Ok(SearchRequest { snapshot: None, ..serde_json::from_value(fields.into())? })
}

/// Sends as many searches at once as a node takes.
pub async fn run(
    remote: &Remote,
    lines: &[Line],
    mut snapshot: Option<Snapshot>,
) -> Result<Vec<SearchResponse>> {
    let (mut answers, mut size) = (Vec::new(), lines.len().min(BatchRequest::MAX_SEARCHES));
    // As for a single search, a second snapshot is asked for only after a refusal.
    let mut skips_hidden = false;
    while let Some(part) = lines[answers.len()..].chunks(size).next() {
        let mut searches = Vec::from_iter(part.iter().map(|line| line.request.clone()));
        searches.iter_mut().for_each(|search| search.skip_hidden |= skips_hidden);
        let batch =
            &BatchRequest { searches, snapshot, timeout_ms: Some(REPORT_TIMEOUT_MS), ..Default::default() };
        match remote
            .nodes
            .with_retries(|node| async move { node.search_all(&remote.name, batch).await })
            .await
        {
            Ok(reply) => {
                ensure!(reply.answers.len() == part.len(), "the node did not answer every search");
                snapshot = Some(reply.snapshot);
                answers.extend(reply.answers);
            }
            Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && size > 1 => size /= 2,
            Err(failure)
                if failure.code() == Some(ErrorCode::Forbidden) && snapshot.is_some() && !skips_hidden =>
            {
                skips_hidden = true
            }
            Err(failure) => {
                let said = failure.to_string();
                let named = (0..part.len()).find(|place| said.contains(&format!("searches[{place}]")));
                let place = named.map_or("the batch".into(), |place| format!("line {}", part[place].number));
                return Err(failure).context(place);
            }
        }
    }
    Ok(answers)
}

//! `tideline search`, which prints the best hits and any facets as tables.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tideline_api::{
    Attribute, BucketBody, CollapseBody, FacetBody, HitBody, Included, SearchRequest, UniqueMap,
};
use tideline_model::{AttributeKind, Period, Schema};

use super::Remote;
use super::collection::spelled;
use super::condition::shown;
use super::query::QueryArguments;
use super::values::Absent;
use super::window::Cut;
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

const DEFAULT_TOP: u32 = 10;
const EXCERPT_CHARS: usize = 80;
const BYTES_BEFORE_HIGHLIGHT: usize = 25;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    #[command(flatten)]
    query: QueryArguments,
    /// How many hits to show
    #[arg(short, default_value_t = 10)]
    k: u32,
    /// Show only the first hit for each value of this keyword attribute, such as thread
    #[arg(long, value_name = "ATTRIBUTE")]
    collapse: Option<String>,
    /// Count all matches by an attribute, such as custodian, custodian:50 or sent:year
    #[arg(long = "facet", value_name = "ATTRIBUTE[:HOW]")]
    facets: Vec<String>,
    /// Save the receipt, for `tideline rerun`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Print the API's JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(
    Arguments { collection, query, k, collapse, facets, receipt, json, connection }: Arguments,
) -> Result<()> {
    let remote = Remote::open(&connection, &collection).await?;
    let mut include = vec![Included::Text, Included::Attributes, Included::Highlights];
    let facets = UniqueMap(facets.iter().map(|text| facet(text, &remote.schema)).collect::<Result<_>>()?);
    let mut request = query.prepare(&remote, Absent::Tell).await?.request;
    let cut = Cut::of(&remote, &mut request).await?;
    cut.as_ref().inspect(|cut| eprintln!("note: {cut}"));
    include.extend(request.vector.is_some().then_some(Included::Passage));
    let collapse = collapse.map(|by| CollapseBody { by });
    let answer = remote.search(&SearchRequest { k: Some(k), collapse, include, facets, ..request }).await?;
    if let Some(path) = receipt {
        let saved = std::fs::write(&path, serde_json::to_vec(&answer.receipt)?);
        saved.with_context(|| format!("can't write {}", path.display()))?;
    }
    if json {
        return Ok(print_json(&answer)?);
    }
    let row = |(hit, rank): (&HitBody, u32)| {
        let order = match &hit.sort {
            Some(value) => value.as_ref().map(shown).unwrap_or_default(),
            None => format!("{:.5}", hit.score),
        };
        [rank.to_string(), hit.id.to_string(), order, excerpt(hit)]
    };
    let order = if answer.hits.iter().any(|hit| hit.sort.is_some()) { "SORT" } else { "SCORE" };
    print_table(["RANK", "ID", order, "TEXT"], answer.hits.iter().zip(1..).map(row))?;
    for (name, buckets) in &answer.facets {
        println!();
        let row = |bucket: &BucketBody| [shown(&bucket.value), bucket.count.to_string()];
        print_table([&name.to_uppercase(), "COUNT"], buckets.iter().map(row))?;
    }
    let count = answer.count.context("the answer has no count")?;
    let matches = cut.as_ref().map_or(count, |cut| cut.matches);
    eprintln!("{} of {matches} matches at snapshot {}", answer.hits.len(), answer.snapshot);
    Ok(())
}

/// Parses a `--facet`. By default a date is counted by month, and any other attribute by its most
/// frequent values.
fn facet(text: &str, schema: &Schema) -> Result<(String, FacetBody)> {
    let split = text.rsplit_once(':').filter(|_| !schema.attributes.contains_key(text));
    let facet = match (split, schema.attributes.get(text)) {
        (None, Some(AttributeKind::Date)) => FacetBody::Per(Period::Month),
        (None, _) => FacetBody::Top(DEFAULT_TOP),
        (Some((_, how)), _) => {
            let facet = how.parse().map(FacetBody::Top).or_else(|_| spelled(how).map(FacetBody::Per));
            facet.ok().with_context(|| format!("--facet {text}: expected a number, year, month or day"))?
        }
    };
    Ok((split.map_or(text, |(name, _)| name).to_owned(), facet))
}

/// One line of a hit's text, from around its first match. If no word matched, as in a search by
/// meaning, it shows the best passage. Without one it shows the subject, which
/// says more than the headers that a mail begins with.
fn excerpt(hit: &HitBody) -> String {
    let text = hit.text.as_deref().unwrap_or_default();
    let Some(matched) = hit.highlights.iter().flatten().next().map(|span| span.start) else {
        return match &hit.passage {
            Some(passage) => line_from(text, text.floor_char_boundary(passage.start as usize)),
            None => line_from(subject(hit).unwrap_or(text), 0),
        };
    };
    let (before, _) = text.split_at(text.floor_char_boundary(matched));
    let start = match before.floor_char_boundary(matched.saturating_sub(BYTES_BEFORE_HIGHLIGHT)) {
        0 => 0,
        start => start + before[start..].find(' ').unwrap_or(0),
    };
    line_from(text, start)
}

fn subject(hit: &HitBody) -> Option<&str> {
    match hit.attributes.as_ref()?.get("subject")? {
        Attribute::Keyword(subject) if !subject.trim().is_empty() => Some(subject),
        _ => None,
    }
}

fn line_from(text: &str, start: usize) -> String {
    let words = text[start..].split_whitespace().flat_map(|word| std::iter::once(' ').chain(word.chars()));
    let mut rest = words.skip(1);
    let line: String = rest.by_ref().take(EXCERPT_CHARS).collect();
    let ellipsis = |is_cut| if is_cut { "..." } else { "" };
    format!("{}{line}{}", ellipsis(start > 0), ellipsis(rest.next().is_some()))
}

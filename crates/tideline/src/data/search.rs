use std::path::PathBuf;

use anyhow::{Context, Result};
use tideline_api::{HitBody, Included, SearchRequest};

use super::Remote;
use super::query::Query;
use crate::table::{print_json, print_table};
use crate::via::Via;

const EXCERPT_CHARS: usize = 80;
const BYTES_BEFORE_HIGHLIGHT: usize = 25;

#[derive(clap::Args)]
pub struct Arguments {
    collection: String,
    #[command(flatten)]
    query: Query,
    /// How many to show
    #[arg(short, default_value_t = 10)]
    k: u32,
    /// Save the receipt, for `tideline rerun`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Print the API's answer, not a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    via: Via,
}

pub async fn run(Arguments { collection, query, k, receipt, json, via }: Arguments) -> Result<()> {
    let remote = Remote::open(&via, &collection).await?;
    let include = vec![Included::Text, Included::Attributes, Included::Highlights];
    let answer =
        remote.search(&SearchRequest { k: Some(k), include, ..query.request(&remote).await? }).await?;
    if let Some(path) = receipt {
        let saved = std::fs::write(&path, serde_json::to_vec(&answer.receipt)?);
        saved.with_context(|| format!("can't write {}", path.display()))?;
    }
    if json {
        return Ok(print_json(&answer)?);
    }
    let row = |(hit, rank): (&HitBody, u32)| {
        [rank.to_string(), hit.id.to_string(), format!("{:.5}", hit.score), excerpt(hit)]
    };
    print_table(["RANK", "ID", "SCORE", "TEXT"], answer.hits.iter().zip(1..).map(row))?;
    let count = answer.count.context("the answer has no count")?;
    eprintln!("{} of {count} matches at snapshot {}", answer.hits.len(), answer.snapshot);
    Ok(())
}

/// One line of the text, from the start of a word shortly before the first thing that matched.
fn excerpt(hit: &HitBody) -> String {
    let text = hit.text.as_deref().unwrap_or_default();
    let matched = hit.highlights.iter().flatten().next().map_or(0, |span| span.start);
    let (before, _) = text.split_at(text.floor_char_boundary(matched));
    let start = match before.floor_char_boundary(matched.saturating_sub(BYTES_BEFORE_HIGHLIGHT)) {
        0 => 0,
        start => start + before[start..].find(' ').unwrap_or(0),
    };
    let words = text[start..].split_whitespace().flat_map(|word| std::iter::once(' ').chain(word.chars()));
    let mut rest = words.skip(1);
    let line: String = rest.by_ref().take(EXCERPT_CHARS).collect();
    let ellipsis = |is_cut| if is_cut { "..." } else { "" };
    format!("{}{line}{}", ellipsis(start > 0), ellipsis(rest.next().is_some()))
}

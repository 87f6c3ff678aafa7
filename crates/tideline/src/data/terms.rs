//! The search-term report that parties exchange. Each figure is a count with a receipt of its own.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use tideline_api::{FilterBody, Receipt, SearchRequest};
use tideline_files::SafeCsv;
use tideline_model::{Match, Schema, Snapshot};

use super::Remote;
use super::query::Scope;
use crate::table::{print_json, print_table, progress_bar};
use crate::via::Via;

#[derive(clap::Args)]
pub struct Arguments {
    collection: String,
    /// One Boolean expression a line. Blank lines, and those that start with # and a space, are skipped
    terms: PathBuf,
    #[command(flatten)]
    scope: Scope,
    /// Save the receipt of each figure, one a line
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Print JSON, not a table
    #[arg(long)]
    json: bool,
    /// Print CSV, not a table
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    via: Via,
}

#[derive(Serialize)]
struct Report {
    snapshot: Snapshot,
    /// In scope.
    documents: u64,
    /// Documents that at least one term hits.
    hits: u64,
    terms: Vec<Line>,
}

#[derive(Serialize)]
struct Line {
    term: String,
    hits: u64,
    /// Documents that no other term hits: what striking this one would take out of the review.
    unique_hits: u64,
}

pub async fn run(Arguments { collection, terms, scope, receipts, json, csv, via }: Arguments) -> Result<()> {
    let numbered = read_terms(&terms).with_context(|| terms.display().to_string())?;
    let remote = Remote::open(&via, &collection).await?;
    check_terms(&numbered, &terms, &remote.schema)?;
    let terms: Vec<_> = numbered.into_iter().map(|(term, _)| term).collect();
    let scope = SearchRequest { k: Some(1), ..scope.request(&remote.schema)? };
    let mut counter = Counter { remote, scope, receipts: Vec::new() };
    let report = counter.report(&terms).await?;
    if let Some(path) = receipts {
        let lines = counter.receipts.iter().map(|receipt| Ok(serde_json::to_string(receipt)? + "\n"));
        let saved = std::fs::write(&path, lines.collect::<Result<String>>()?);
        saved.with_context(|| format!("can't write {}", path.display()))?;
    }
    if json {
        return Ok(print_json(&report)?);
    }
    if csv {
        let mut csv = SafeCsv::new(std::io::stdout(), &["term", "hits", "unique_hits"])?;
        report.rows().try_for_each(|row| csv.row(&row))?;
        return Ok(csv.finish()?.flush()?);
    }
    Ok(print_table(["TERM", "HITS", "UNIQUE"], report.rows())?)
}

/// The terms, each with the number of its line.
fn read_terms(path: &Path) -> Result<Vec<(String, usize)>> {
    let text = std::fs::read_to_string(path)?;
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..);
    // `#smith` is a term in dtSearch, so only a `#` that stands alone begins a comment.
    let is_term = |line: &str| line.split_whitespace().next().is_some_and(|first| first != "#");
    let terms: Vec<_> =
        lines.filter(|(line, _)| is_term(line)).map(|(line, at)| (line.to_owned(), at)).collect();
    ensure!(!terms.is_empty(), "it has no terms");
    Ok(terms)
}

/// Names every bad line, so that a list can be mended in one go.
fn check_terms(terms: &[(String, usize)], path: &Path, schema: &Schema) -> Result<()> {
    let fault = |(term, line): &(String, usize)| {
        let error = Match::parse(term).and_then(|expression| expression.admit(schema)).err()?;
        Some(format!("{}: line {line}: {error}", path.display()))
    };
    let faults: Vec<_> = terms.iter().filter_map(fault).collect();
    ensure!(faults.is_empty(), "{} of the terms can't be searched:\n{}", faults.len(), faults.join("\n"));
    Ok(())
}

impl Report {
    fn rows(&self) -> impl Iterator<Item = [String; 3]> {
        let terms =
            self.terms.iter().map(|it| [it.term.clone(), it.hits.to_string(), it.unique_hits.to_string()]);
        let all = format!("(all documents in scope at snapshot {})", self.snapshot);
        let totals = [("(any term)".to_owned(), self.hits), (all, self.documents)];
        terms.chain(totals.map(|(label, count)| [label, count.to_string(), String::new()]))
    }
}

struct Counter {
    remote: Remote,
    scope: SearchRequest,
    receipts: Vec<Receipt>,
}

impl Counter {
    async fn report(&mut self, terms: &[String]) -> Result<Report> {
        let filters: Vec<_> = terms.iter().cloned().map(FilterBody::Match).collect();
        let (snapshot, documents) = self.count(Vec::new()).await?;
        self.scope.snapshot = Some(snapshot);
        let (_, hits) = self.count(vec![FilterBody::Or(filters.clone())]).await?;
        let mut report = Report { snapshot, documents, hits, terms: Vec::new() };
        let bar = progress_bar(terms.len() as u64);
        for (index, term) in bar.wrap_iter(terms.iter().enumerate()) {
            let mut others = filters.clone();
            let this = others.remove(index);
            let no_other = FilterBody::Not(Box::new(FilterBody::Or(others)));
            let (_, hits) = self.count(vec![this.clone()]).await?;
            let (_, unique_hits) = self.count(vec![this, no_other]).await?;
            report.terms.push(Line { term: term.clone(), hits, unique_hits });
        }
        bar.finish_and_clear();
        Ok(report)
    }

    /// The documents in scope that pass all of `filters`.
    async fn count(&mut self, filters: Vec<FilterBody>) -> Result<(Snapshot, u64)> {
        let filter = Some(FilterBody::And(self.scope.filter.iter().cloned().chain(filters).collect()));
        let answer = self.remote.search(&SearchRequest { filter, ..self.scope.clone() }).await?;
        self.receipts.push(answer.receipt);
        Ok((answer.snapshot, answer.count.context("the answer has no count")?))
    }
}

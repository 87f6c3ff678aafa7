//! `tideline terms`, which prints the search-term report that the parties to a case exchange.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use tideline_api::{CountsBody, SplitBody, SyntaxBody, TermBody, TermsRequest, TermsResponse, parse};
use tideline_files::SafeCsv;

use super::condition::shown;
use super::explain::ReportOptions;
use super::kinship::Kinship;
use super::query::FilterArguments;
use super::values::Absent;
use super::{Remote, term_list};
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_rows};

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    /// A file with one Boolean expression on each line, which may be numbered. Blank lines are
    /// skipped, and so are lines that start with # and a space
    terms: PathBuf,
    /// Also count each term's hits together with their families, which are the documents that have
    /// the same value of this keyword
    #[arg(long, value_name = "ATTRIBUTE")]
    families: Option<String>,
    /// Repeat the figures for each value of this attribute
    #[arg(long, value_name = "ATTRIBUTE")]
    split: Option<String>,
    /// With --split by a date: the period to group by, in UTC
    #[arg(long, requires = "split", value_parser = ["year", "month", "day"])]
    per: Option<String>,
    #[command(flatten)]
    options: ReportOptions,
    /// Print CSV instead of a table
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    #[command(flatten)]
    scope: FilterArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { collection, terms: path, families, split, per, options, csv, scope, connection } =
        arguments;
    let remote = Remote::open(&connection, &collection).await?;
    let syntax = scope.syntax();
    let terms = term_list::read(&path, scope.encoding.as_deref(), syntax.into(), &remote.schema)?;
    let values = scope.values(&remote, Absent::Refuse)?;
    let narrowed = scope.request(&values).await?;
    if let Some(by) = &families {
        Kinship::new(&values, by).require_equal_values(&narrowed.filter).await?;
    }
    let per = per.map(|period| parse(format!("{period:?}").as_bytes())).transpose()?;
    let request = &TermsRequest {
        terms: terms.into_iter().map(|term| term.written).collect(),
        pasted: false,
        syntax: Some(syntax),
        filter: narrowed.filter,
        families,
        split: split.map(|by| SplitBody { by, per }),
        within: None,
        scope: narrowed.scope,
        snapshot: narrowed.snapshot,
        timeout_ms: Some(super::REPORT_TIMEOUT_MS),
    };
    let name = &remote.name;
    let answer = remote.nodes.with_retries(|node| async move { node.terms(name, request).await }).await?;
    options.save(&answer.receipt)?;
    if options.json {
        return Ok(print_json(&answer)?);
    }
    let table = Table { request, answer: &answer };
    if csv {
        let mut csv = SafeCsv::new(std::io::stdout(), &table.heading())?;
        table.rows().iter().try_for_each(|row| csv.row(row))?;
        return Ok(csv.finish()?.flush()?);
    }
    let heading = table.heading().iter().map(|name| name.to_uppercase().replace('_', " ")).collect();
    Ok(print_rows(std::iter::once(heading).chain(table.rows()))?)
}

/// Lays a report out as rows: first those for all documents, and then the same rows for each value
/// of a split.
struct Table<'a> {
    request: &'a TermsRequest,
    answer: &'a TermsResponse,
}

impl Table<'_> {
    fn heading(&self) -> Vec<&str> {
        let group = self.request.split.as_ref().map_or("", |split| &split.by);
        self.shown([group, "term", "read_as", "approximate", "hits", "hits_with_families", "unique_hits"])
    }

    fn rows(&self) -> Vec<Vec<String>> {
        let figures = &self.answer.figures;
        let whole = figures.terms.iter().map(|term| term.counts);
        let mut rows = self.rows_of("(all)", figures.documents, whole, figures.total);
        for group in figures.split.iter().flatten() {
            let value = group.value.as_ref().map_or("(no value)".to_owned(), shown);
            rows.extend(self.rows_of(&value, group.documents, group.terms.iter().copied(), group.total));
        }
        rows
    }

    fn rows_of(
        &self,
        group: &str,
        documents: u64,
        counts: impl Iterator<Item = CountsBody>,
        total: CountsBody,
    ) -> Vec<Vec<String>> {
        let row = |cells: [&str; 7]| self.shown(cells.map(str::to_owned));
        let counted = |[term, read_as, approximate]: [&str; 3], counts: CountsBody| {
            let numbers = [counts.hits, counts.hits_with_families.unwrap_or(0), counts.unique_hits];
            let [hits, with_families, unique] = &numbers.map(|number| number.to_string());
            row([group, term, read_as, approximate, hits, with_families, unique])
        };
        let of_term = |(TermBody { term, reading, .. }, counts): (&TermBody, _)| {
            counted([term, &reading.expression, &reading.approximate.join(" ")], counts)
        };
        let mut rows: Vec<_> = self.answer.figures.terms.iter().zip(counts).map(of_term).collect();
        rows.push(counted(["(any term)", "", ""], total));
        let all = format!("(all documents searched, at snapshot {})", self.answer.snapshot);
        rows.push(row([group, &all, "", "", &documents.to_string(), "", ""]));
        rows
    }

    /// Keeps the cells of those columns that apply to this request.
    fn shown<T>(&self, cells: [T; 7]) -> Vec<T> {
        let TermsRequest { split, syntax, families, .. } = self.request;
        let is_translated = *syntax == Some(SyntaxBody::DtSearch);
        let is_shown = [split.is_some(), true, is_translated, is_translated, true, families.is_some(), true];
        cells.into_iter().zip(is_shown).filter_map(|(cell, is_shown)| is_shown.then_some(cell)).collect()
    }
}

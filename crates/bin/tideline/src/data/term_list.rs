//! Reads a file of search terms, which has one Boolean expression on each line.

use std::path::Path;

use anyhow::{Result, ensure};
use tideline_api::TermsRequest;
use tideline_model::{Match, Schema, Syntax};

use super::values::{Absent, Values};

/// Word ends a line within a paragraph with a vertical tab, and a page with a form feed.
const LINE_ENDS: [char; 7] = ['\n', '\r', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];
/// The endings of files that hold more than their text.
const DOCUMENTS: [&str; 9] = ["doc", "docx", "odt", "pages", "pdf", "rtf", "xls", "xlsx", "ods"];
const LISTED_TERMS: usize = 20;

/// One search term of a term list.
pub struct ListedTerm {
    pub line: usize,
    /// The term as it is written in the file, without its number or bullet.
    pub written: String,
    pub expression: Match,
}

/// Reads and checks all terms. The error names every bad line, so that a user can correct the whole
/// list at once.
pub fn read(path: &Path, encoding: Option<&str>, syntax: Syntax, schema: &Schema) -> Result<Vec<ListedTerm>> {
    let text = text_of(path, encoding)?.replace("\r\n", "\n");
    let (lines, numbers): (Vec<&str>, Vec<usize>) =
        text.split(LINE_ENDS).zip(1..).filter(|(line, _)| has_term(line)).unzip();
    let mut terms = Vec::new();
    let mut faults = Vec::new();
    for (written, line) in TermsRequest::terms_in(&lines, syntax).into_iter().zip(numbers) {
        let parsed = written.and_then(|written| {
            let expression = Match::parse_under(&written, syntax, schema.token_rule)?;
            expression.validate(schema).map(|_| ListedTerm { line, written, expression })
        });
        match parsed {
            Ok(term) => terms.push(term),
            Err(error) => faults.push(format!("{}: line {line}: {error}", path.display())),
        }
    }
    ensure!(faults.is_empty(), "{} of the terms can't be searched:\n{}", faults.len(), faults.join("\n"));
    ensure!(!terms.is_empty(), "{}: it has no terms", path.display());
    Ok(terms)
}

fn text_of(path: &Path, encoding: Option<&str>) -> Result<String> {
    let ending = path.extension().unwrap_or_default();
    let is_document = DOCUMENTS.iter().any(|it| ending.eq_ignore_ascii_case(it));
    ensure!(
        !is_document,
        "{}: save the list as plain text or CSV, with one term on each line",
        path.display()
    );
    tideline_files::read_text(path, encoding)
}

/// A spreadsheet saves an empty row as its separators. `#smith` is a term in dtSearch, so only a `#` that stands
/// alone begins a comment.
fn has_term(line: &str) -> bool {
    line.split(|c: char| c.is_whitespace() || c == ',' || c == ';')
        .find(|it| !it.is_empty())
        .is_some_and(|it| it != "#")
}

/// Names the terms that have no hit, with how they were read, and fails if that is all of them. Within one filter
/// such a term would go unnoticed.
pub(super) async fn check_hits(path: &Path, terms: &[ListedTerm], values: &Values<'_>) -> Result<()> {
    let request = &TermsRequest {
        terms: terms.iter().map(|term| term.expression.to_string()).collect(),
        scope: values.scope.clone(),
        snapshot: values.snapshot,
        timeout_ms: Some(super::REPORT_TIMEOUT_MS),
        ..Default::default()
    };
    let name = &values.remote.name;
    let report =
        values.remote.nodes.with_retries(|node| async move { node.terms(name, request).await }).await?;
    let missed = terms.iter().zip(&report.figures.terms).filter(|(_, figures)| figures.counts.hits == 0);
    let mut lines: Vec<_> =
        missed.map(|(it, _)| format!("{}: line {}: {}", path.display(), it.line, it.expression)).collect();
    let count = lines.len();
    lines.truncate(LISTED_TERMS);
    ensure!(
        count < terms.len() || values.absent != Absent::Refuse,
        "none of the terms has a hit. If that is as you expect, add --allow-absent-values. They were read as:\n{}",
        lines.join("\n")
    );
    if count > 0 {
        eprintln!(
            "note: {count} of the {} terms found nothing, as they were read:\n{}",
            terms.len(),
            lines.join("\n")
        );
    }
    Ok(())
}

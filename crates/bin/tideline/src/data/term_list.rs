//! Reads a file of search terms, which has one Boolean expression on each line.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tideline_model::{Match, Schema, Syntax};

/// One search term of a term list.
pub struct ListedTerm {
    /// The term as it is written in the file.
    pub written: String,
    pub expression: Match,
}

/// Reads and checks all terms. The error names every bad line, so that a user can correct the whole
/// list at once.
pub fn read(path: &Path, syntax: Syntax, schema: &Schema) -> Result<Vec<ListedTerm>> {
    let text = std::fs::read_to_string(path).with_context(|| path.display().to_string())?;
    // Some programs on the Mac end a line with a carriage return alone.
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let mut terms = Vec::new();
    let mut faults = Vec::new();
    for (line, number) in text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..) {
        // `#smith` is a term in dtSearch, so only a `#` that stands alone begins a comment.
        if line.split_whitespace().next().is_none_or(|first| first == "#") {
            continue;
        }
        let parsed = Match::parse_as(line, syntax);
        match parsed.and_then(|expression| expression.validate(schema).map(|_| expression)) {
            Ok(expression) => terms.push(ListedTerm { written: line.to_owned(), expression }),
            Err(error) => faults.push(format!("{}: line {number}: {error}", path.display())),
        }
    }
    ensure!(faults.is_empty(), "{} of the terms can't be searched:\n{}", faults.len(), faults.join("\n"));
    ensure!(!terms.is_empty(), "{}: it has no terms", path.display());
    Ok(terms)
}

//! Reads a list of keywords from one cell: `a; b` as in load files, or `['a', 'b']` as data frames write it.

use anyhow::{Result, bail};
use serde::Deserialize;

use super::{Ambiguous, Spelling, keyword, names, trimmed};
use crate::load_file::{LIST_SEPARATOR, split_list};

/// What a backslash in a list means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Backslashes {
    Plain,
    /// `\;` and `\\` stand for `;` and `\`, as in the exports of Tideline 0.6.0 and earlier.
    Escapes,
}

pub fn parse(cell: &str, name: &str, spelling: &Spelling) -> Result<Vec<String>> {
    let separator = spelling.list_separator.unwrap_or(LIST_SEPARATOR);
    let words = match (bracketed(cell, spelling), spelling.backslashes) {
        (Some(words), _) => words,
        (None, Some(Backslashes::Escapes)) => unescaped(cell),
        (None, None) if may_have_escapes(cell) => bail!(Ambiguous(
            "its backslashes may be escapes; give --backslashes plain or --backslashes escapes".into()
        )),
        // A tag that is taken for a part of another would slip past `--withhold`.
        _ if spelling.list_separator.is_none() && cell.contains([',', '|']) && names::is_tags(name) => {
            bail!(Ambiguous(
                "say what parts its tags, as in --list-separator ',' or --list-separator ';'".into()
            ))
        }
        // A spreadsheet's cell often has a tag on each line.
        _ if names::is_tags(name) => cell.lines().flat_map(|line| split_list(line, separator)).collect(),
        _ => split_list(cell, separator),
    };
    Ok(words.iter().map(|word| keyword(trimmed(word))).filter(|word| !word.is_empty()).collect())
}

/// Whether the cell can only be a list in brackets. `[a]` alone may be one keyword.
pub fn is_plainly_bracketed(cell: &str) -> bool {
    let is_quoted = |quote| cell[1..].starts_with(quote) && cell[..cell.len() - 1].ends_with(quote);
    cell == "[]" || (has_brackets(cell) && (is_quoted('"') || is_quoted('\'')))
}

pub fn has_brackets(cell: &str) -> bool {
    cell.starts_with('[') && cell.ends_with(']')
}

/// The keywords of a list in brackets, as JSON, Python, NumPy and DuckDB write it.
pub fn bracketed(cell: &str, spelling: &Spelling) -> Option<Vec<String>> {
    if !(is_plainly_bracketed(cell) || (spelling.has_brackets && has_brackets(cell))) {
        return None;
    }
    if let Ok(words) = serde_json::from_str(cell) {
        return Some(words);
    }
    let mut words = Vec::new();
    let mut rest = cell[1..cell.len() - 1].chars();
    while let Some(first) = rest.find(|it| *it != ',' && !it.is_whitespace()) {
        let is_quoted = first == '"' || first == '\'';
        let (mut word, end) = if is_quoted { (String::new(), first) } else { (first.to_string(), ',') };
        while let Some(next) = rest.next().filter(|&next| next != end) {
            word.extend(if is_quoted && next == '\\' { rest.next() } else { Some(next) });
        }
        words.push(word);
    }
    Some(words)
}

/// A path such as `\\files\roe\` has a backslash that escapes nothing, so its writer used no escapes.
fn may_have_escapes(cell: &str) -> bool {
    cell.contains('\\') && !cell.replace(r"\\", "").replace(r"\;", "").contains('\\')
}

fn unescaped(cell: &str) -> Vec<String> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = cell.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            ';' => words.push(std::mem::take(&mut word)),
            '\\' => word.push(characters.next_if(|next| matches!(next, ';' | '\\')).unwrap_or('\\')),
            _ => word.push(character),
        }
    }
    words.push(word);
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn folders_keep_their_backslashes() {
        let read = |cell| parse(cell, "paths", &Spelling::default()).unwrap();
        assert_eq!(read(r"\\files\roe\; \\files\poe\"), [r"\\files\roe\", r"\\files\poe\"]);
        assert_eq!(read(r"C:\a\;C:\b;"), [r"C:\a\", r"C:\b"]);
    }

    #[test]
    fn a_line_break_parts_tags() {
        assert_eq!(
            parse("hot\r\nprivileged; old", "tags", &Spelling::default()).unwrap(),
            ["hot", "privileged", "old"]
        );
    }

    #[test]
    fn what_may_be_an_escape_needs_to_be_explained() {
        let read =
            |backslashes| parse(r"a\;b;c\\d", "paths", &Spelling { backslashes, ..Spelling::default() });
        assert!(read(None).unwrap_err().is::<Ambiguous>());
        assert_eq!(read(Some(Backslashes::Escapes)).unwrap(), ["a;b", r"c\d"]);
        assert_eq!(read(Some(Backslashes::Plain)).unwrap(), [r"a\", "b", r"c\\d"]);
    }

    #[test]
    fn the_lists_of_data_frames_are_read() {
        let spelling = Spelling { has_brackets: true, ..Spelling::default() };
        for cell in
            [r#"["hot","it's, so"]"#, r#"['hot', "it's, so"]"#, r"['hot' 'it\'s, so']", r"[hot, 'it\'s, so']"]
        {
            assert_eq!(parse(cell, "tags", &spelling).unwrap(), ["hot", "it's, so"], "{cell}");
        }
        assert_eq!(parse("[hot]", "tags", &Spelling::default()).unwrap(), ["[hot]"]);
    }
}

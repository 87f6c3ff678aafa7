//! Finds where a table begins and which marks it uses. The header is the first line that, with one of the usual
//! separators, names a column of ids. That is a fact of the file, where counting marks would be a guess.

use anyhow::{Result, ensure};

use super::columns;
use super::rows::{Dialect, Splitter};
use crate::load_file::{QUOTE, SEPARATOR};
use crate::read::Options;

const SEPARATORS: [char; 8] = [SEPARATOR, ',', ';', '\t', '|', '¶', '^', '\u{1f}'];
const QUOTES: [char; 5] = [QUOTE, '"', '^', '~', '\''];
/// How many lines of titles may stand above a header that has to be found.
const MAX_TITLE_LINES: usize = 30;

/// What the user has said about a table's form.
#[derive(Clone, Debug, Default)]
pub struct Form {
    pub separator: Option<char>,
    /// `Some(None)` if no character quotes.
    pub quote: Option<Option<char>>,
    pub has_escapes: bool,
    /// The number of the line that names the columns, from 1.
    pub header_line: Option<usize>,
}

/// Where a table's first row is.
pub struct Start {
    pub dialect: Dialect,
    pub lines_before: usize,
    pub bytes_before: usize,
    cells: Vec<String>,
}

impl Start {
    /// How many of its cells could name a column.
    fn names(&self) -> usize {
        self.cells.iter().filter(|cell| cell.contains(char::is_alphanumeric)).count()
    }
}

/// `sample` is the beginning of the file.
pub fn find(sample: &[u8], options: &Options) -> Result<Start> {
    let lines: Vec<&[u8]> = sample.split_inclusive(|&byte| byte == b'\n').collect();
    let declared = lines.first().and_then(|line| declared_separator(line));
    let form = Form { separator: options.form.separator.or(declared), ..options.form.clone() };
    let is_filled = |&number: &usize| !lines[number].trim_ascii().is_empty();
    let first = form.header_line.map_or(usize::from(declared.is_some()), |line| line.saturating_sub(1));
    let is_settled = form.header_line.is_some() || !options.columns.is_empty();
    let numbers = (first..lines.len()).filter(is_filled).take(if is_settled { 1 } else { MAX_TITLE_LINES });
    let readings = numbers.flat_map(|number| readings(sample, &lines, number, &form));
    let readings: Vec<Start> = readings.collect();
    let rank = |start: &Start| {
        let fit = match options.columns.len() {
            0 => columns::fit(&options.fields, &start.cells),
            given => u8::from(start.cells.len() == given),
        };
        (fit, std::cmp::Reverse(start.lines_before), start.names())
    };
    // Of equals `max` takes the last, and the first separator is the likeliest.
    let best = (0..readings.len()).rev().max_by_key(|&place| rank(&readings[place]));
    let Some(best) = best else { anyhow::bail!("it is empty") };
    check_titles(&readings[..best], &readings[best])?;
    Ok(readings.into_iter().nth(best).expect("it is one of them"))
}

/// Reads the line `sep=;`, which tells Excel the separator.
fn declared_separator(line: &[u8]) -> Option<char> {
    let line = str::from_utf8(line).ok()?.trim_start_matches('"').to_lowercase();
    line.strip_prefix("sep=")?.chars().next().filter(|separator| !"\r\n".contains(*separator))
}

/// The line with this number, as each separator would cut it.
fn readings(sample: &[u8], lines: &[&[u8]], number: usize, form: &Form) -> Vec<Start> {
    let bytes_before = lines[..number].iter().map(|line| line.len()).sum();
    let separators = form.separator.map_or(SEPARATORS.to_vec(), |separator| vec![separator]);
    let read = |separator| {
        let shown = form.quote.or_else(|| quote_of(&lines[number..], separator).map(Some));
        let quote = shown.unwrap_or(Some(if separator == SEPARATOR { QUOTE } else { '"' }));
        let is_quote_known = shown.is_some() || form.has_escapes;
        let dialect = Dialect { separator, quote, has_escapes: form.has_escapes, is_quote_known };
        let row = Splitter::new(&sample[bytes_before..], dialect, 0).next_row();
        let cells = row.ok().flatten().and_then(Result::ok).unwrap_or_default();
        Start { dialect, lines_before: number, bytes_before, cells }
    };
    separators.into_iter().map(read).collect()
}

/// Some programs quote every row but the header, so the second line counts too.
fn quote_of(lines: &[&[u8]], separator: char) -> Option<char> {
    let quote_in = |line: &&[u8]| {
        let line = String::from_utf8_lossy(line);
        let line = line.trim();
        let first = line.chars().next().filter(|&first| first != separator)?;
        // The byte of `þ` is another letter in other encodings.
        let is_quote = QUOTES.contains(&first) || (separator == SEPARATOR && !first.is_ascii());
        let is_paired = line.contains(&String::from_iter([first, separator, first]));
        (is_quote && (is_paired || (line.ends_with(first) && first != '\''))).then_some(first)
    };
    lines.iter().take(2).find_map(quote_in)
}

/// What stands above the header is left out, so it must not be able to be a record.
fn check_titles(above: &[Start], header: &Start) -> Result<()> {
    let is_title = |it: &&Start| {
        it.dialect.separator == header.dialect.separator && it.lines_before < header.lines_before
    };
    for title in above.iter().filter(is_title) {
        ensure!(
            title.names() < header.names(),
            "line {} may be its header, or line {}; say which, as in --header-line {1}",
            title.lines_before + 1,
            header.lines_before + 1
        );
    }
    Ok(())
}

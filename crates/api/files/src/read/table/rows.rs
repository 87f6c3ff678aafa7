//! Cuts a table into rows and cells. The `csv` crate takes only marks of one byte, unlike `þ`, and accepts any
//! misuse of quotes, so that one open quote swallows the rows after it.

use std::io::{BufRead, Read};

use anyhow::{Context, Result, anyhow, ensure};
use memchr::memmem::Finder;
use tideline_api::MAX_BODY_BYTES;

use crate::load_file::{NEWLINE, SEPARATOR};
use crate::read::text::not_utf8;

/// How many commas within a field of several lines must fall as those of whole rows do, for that to be a doubt.
const MIN_SEPARATORS: usize = 4;

/// The marks that a table is written with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub separator: char,
    pub quote: Option<char>,
    /// Whether a quote or a backslash within quotes has a backslash before it, as Spark writes them.
    pub has_escapes: bool,
    /// Whether the user or the file has shown that quotes enclose fields, and are not just characters of them.
    pub is_quote_known: bool,
}

impl Dialect {
    /// A CSV file doubles a quote within a field. A load file has a rarer quote and leaves it as it is, but
    /// writes a line break as `®`.
    pub fn is_load_file(self) -> bool {
        self.separator == SEPARATOR || self.quote.is_some_and(|quote| !"\"'".contains(quote))
    }
}

pub struct Splitter<R> {
    input: R,
    pub dialect: Dialect,
    separator: Finder<'static>,
    quote: Option<Finder<'static>>,
    /// The lines of the row that is being read.
    row: Vec<u8>,
    /// How many cells the header has, once that is known.
    pub width: usize,
    /// The cells of the last row that have no quotes and have lost outer blanks: their places, and how they stand.
    pub padded: Vec<(usize, String)>,
    /// The line in which the last row began.
    pub first_line: u64,
    pub last_line: u64,
}

/// A cell, and the place of the separator or line end after it.
type Cut = (String, usize);

impl<R: BufRead> Splitter<R> {
    /// `lines_before` is how many lines of the file come before `input`.
    pub fn new(input: R, dialect: Dialect, lines_before: u64) -> Self {
        let finder = |mark: char| Finder::new(mark.to_string().as_bytes()).into_owned();
        let (separator, quote) = (finder(dialect.separator), dialect.quote.map(finder));
        Self {
            input,
            dialect,
            separator,
            quote,
            row: Vec::new(),
            width: 0,
            padded: Vec::new(),
            first_line: 0,
            last_line: lines_before,
        }
    }

    /// The inner error is about one row. The outer one is for a fault after which nobody can tell where the
    /// next row begins.
    pub fn next_row(&mut self) -> Result<Option<Result<Vec<String>>>> {
        self.row.clear();
        self.padded.clear();
        self.first_line = self.last_line + 1;
        if !self.read_line()? {
            return Ok(None);
        }
        // Where files have been joined, a row may begin with a byte order mark.
        let mut start = if self.row.starts_with("\u{feff}".as_bytes()) { '\u{feff}'.len_utf8() } else { 0 };
        let mut cells = Vec::new();
        loop {
            let (cell, end) = match self.cut(start)? {
                Ok(cut) => cut,
                Err(fault) if self.last_line > self.first_line && !self.dialect.is_load_file() => {
                    return Err(fault);
                }
                Err(fault) => return Ok(Some(Err(fault))),
            };
            if self.row[start..end].trim_ascii() == cell.as_bytes() && end - start > cell.len() {
                let whole =
                    str::from_utf8(&self.row[start..end]).unwrap_or_default().trim_end_matches(['\r', '\n']);
                self.padded.extend((whole != cell).then(|| (cells.len(), whole.to_owned())));
            }
            cells.push(cell);
            if !self.row[end..].starts_with(self.separator.needle()) {
                break;
            }
            start = end + self.separator.needle().len();
        }
        self.check_quotes(&cells)?;
        Ok(Some(str::from_utf8(&self.row).ok().with_context(|| not_utf8(&self.row)).map(|_| cells)))
    }

    /// In a table without quoting, one cell may begin with a quote and a later one end in it. The lines from the one
    /// to the other then read as one row too.
    fn check_quotes(&mut self, cells: &[String]) -> Result<()> {
        if self.dialect.is_quote_known || self.dialect.is_load_file() || self.width < 2 {
            return Ok(());
        }
        let separator = self.dialect.separator;
        if self.last_line > self.first_line {
            let lines = self.row.split(|&byte| byte == b'\n').filter(|line| !line.trim_ascii().is_empty());
            let fits =
                Vec::from_iter(lines.map(|line| self.separator.find_iter(line).count() + 1 == self.width));
            // Sentences have commas and semicolons too, so a few of those in the right number prove nothing.
            let may_be_rows = match separator {
                ',' | ';' => !fits.contains(&false) && (fits.len() - 1) * (self.width - 1) >= MIN_SEPARATORS,
                _ => fits.len() > 1 && fits[0] && fits[fits.len() - 1],
            };
            ensure!(
                !may_be_rows,
                "its quotes run on to line {}, but each line may as well be a row; give --quote none if quotes \
                 have no meaning in this file, or else --quote '\"'",
                self.last_line
            );
        }
        self.dialect.is_quote_known = cells.len() == self.width
            && cells.iter().any(|it| it.contains(separator))
            && self.last_line == self.first_line;
        Ok(())
    }

    fn read_line(&mut self) -> Result<bool> {
        let length = self.input.by_ref().take(MAX_BODY_BYTES as u64).read_until(b'\n', &mut self.row)?;
        ensure!(self.row.len() < MAX_BODY_BYTES, "it is longer than a write may be; is a quote not closed?");
        self.last_line += u64::from(length > 0);
        Ok(length > 0)
    }

    fn cut(&mut self, start: usize) -> Result<Result<Cut>> {
        let first = self.after_blanks(start);
        match self.quote.as_ref().map(|quote| quote.needle()) {
            Some(quote) if self.row[first..].starts_with(quote) => self.cut_quoted(first + quote.len()),
            _ => {
                let end = self.separator.find(&self.row[start..]).map_or(self.row.len(), |at| start + at);
                Ok(Ok((self.cell(self.row[start..end].trim_ascii()), end)))
            }
        }
    }

    fn cut_quoted(&mut self, start: usize) -> Result<Result<Cut>> {
        let not_closed = || Ok(Err(anyhow!("a field's quotes are not closed")));
        let mut searched = start;
        loop {
            let quote = self.quote.as_ref().expect("the field began with one");
            let found = quote.find(&self.row[searched..]).map(|at| searched + at);
            // No field can hold the separator of Concordance, so it shows at once that a quote is missing.
            let passed = &self.row[searched..found.unwrap_or(self.row.len())];
            if self.dialect.separator == SEPARATOR && self.separator.find(passed).is_some() {
                return not_closed();
            }
            let Some(close) = found else {
                searched = self.row.len();
                if self.read_line()? { continue } else { return not_closed() }
            };
            searched = close + quote.needle().len();
            let end = self.after_blanks(searched);
            let backslashes = self.row[start..close].iter().rev().take_while(|&&byte| byte == b'\\').count();
            if self.dialect.has_escapes && backslashes % 2 == 1 {
                continue;
            } else if self.is_doubling() && self.row[searched..].starts_with(quote.needle()) {
                searched += quote.needle().len();
            } else if self.row[end..].starts_with(self.separator.needle()) || self.is_line_end(end) {
                return Ok(Ok((self.unescaped(self.cell(&self.row[start..close])), end)));
            } else if self.is_doubling() {
                let hint = match backslashes {
                    0 => "if quotes have no meaning in this file, give --quote none",
                    _ => "if a backslash protects it, give --escaped-quotes",
                };
                return Ok(Err(anyhow!(
                    "a field's quotes are not closed, or a quote within it is not doubled; {hint}"
                )));
            }
        }
    }

    fn is_doubling(&self) -> bool {
        self.dialect.quote.is_some_and(|quote| "\"'".contains(quote))
    }

    fn after_blanks(&self, place: usize) -> usize {
        let is_blank = |byte: &&u8| b" \t".contains(byte) && [**byte] != self.separator.needle();
        place + self.row[place..].iter().take_while(is_blank).count()
    }

    fn is_line_end(&self, place: usize) -> bool {
        self.row[place..].iter().all(|byte| b"\r\n\x1a".contains(byte))
    }

    /// Bad bytes are reported once the row's end is known.
    fn cell(&self, bytes: &[u8]) -> String {
        let cell = str::from_utf8(bytes).unwrap_or_default();
        if self.dialect.is_load_file() && cell.contains(NEWLINE) {
            cell.replace(NEWLINE, "\n")
        } else {
            cell.to_owned()
        }
    }

    fn unescaped(&self, cell: String) -> String {
        let Some(quote) = self.dialect.quote else { return cell };
        if self.dialect.has_escapes {
            let unescaped = |piece: &str| piece.replace(&format!("\\{quote}"), &quote.to_string());
            cell.split(r"\\").map(unescaped).collect::<Vec<_>>().join(r"\")
        } else if self.is_doubling() && cell.contains(quote) {
            cell.replace(&String::from_iter([quote; 2]), &quote.to_string())
        } else {
            cell
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(text: &str, separator: char, quote: char) -> Vec<Result<Vec<String>, String>> {
        let mut splitter = Splitter::new(
            text.as_bytes(),
            Dialect { separator, quote: Some(quote), has_escapes: false, is_quote_known: true },
            0,
        );
        let next = || splitter.next_row().unwrap().map(|row| row.map_err(|fault| fault.to_string()));
        std::iter::from_fn(next).collect()
    }

    #[test]
    fn it_reads_what_the_csv_crate_writes() {
        let pieces = ["", "a", "\"", ",", ";", "\t", "\n", "\r\n", "é®"];
        let cells: Vec<String> =
            pieces.iter().flat_map(|one| pieces.map(|other| format!("{one}x{other}"))).collect();
        for separator in [',', ';', '\t'] {
            let mut builder = csv::WriterBuilder::new();
            builder.delimiter(separator as u8).quote_style(csv::QuoteStyle::Always);
            let mut writer = builder.from_writer(Vec::new());
            cells.chunks(3).for_each(|row| writer.write_record(row).unwrap());
            let text = String::from_utf8(writer.into_inner().unwrap()).unwrap();
            let read: Vec<String> =
                rows(&text, separator, '"').into_iter().flat_map(Result::unwrap).collect();
            assert_eq!(read, cells);
        }
    }

    #[test]
    fn a_load_file_may_have_its_own_marks_within_a_field() {
        assert_eq!(rows("^a | b^|^x^2®y^ \r\n", '|', '^'), [Ok(vec!["a | b".into(), "x^2\ny".into()])]);
        assert_eq!(rows("þþornþ\x14þa\nbþ", SEPARATOR, 'þ'), [Ok(vec!["þorn".into(), "a\nb".into()])]);
    }

    #[test]
    fn a_misplaced_quote_spoils_only_its_row() {
        for (text, separator, quote) in [("\"a\"b,c\nd", ',', '"'), ("þa\x14þbþ\nþdþ", SEPARATOR, 'þ')]
        {
            let read = rows(text, separator, quote);
            assert!(read[0].is_err() && read[1..] == [Ok(vec!["d".to_owned()])], "{read:?}");
        }
    }
}

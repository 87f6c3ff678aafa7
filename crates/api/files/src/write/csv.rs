//! RFC 4180 in UTF-8, for spreadsheets: with a byte order mark, and with no cell that is a formula.

use std::borrow::Cow;
use std::io::Write;

use anyhow::Result;
use csv::{QuoteStyle, Terminator, WriterBuilder};

use super::Cell;

/// A cell that begins with one of these gets an apostrophe before it, which makes it text. The fullwidth
/// characters start a formula in East Asian editions of spreadsheets. The apostrophe itself is listed so
/// that removing one leading apostrophe from any cell always gives back the original.
const ESCAPED_STARTS: [char; 9] = ['=', '+', '-', '@', '＝', '＋', '－', '＠', '\''];

pub struct SafeCsv<W: Write>(csv::Writer<W>);

impl<W: Write> SafeCsv<W> {
    pub fn new(mut output: W, heading: &[impl AsRef<str>]) -> Result<Self> {
        output.write_all("\u{feff}".as_bytes())?;
        let mut builder = WriterBuilder::new();
        let mut csv = Self(
            builder.quote_style(QuoteStyle::NonNumeric).terminator(Terminator::CRLF).from_writer(output),
        );
        csv.row(heading)?;
        Ok(csv)
    }

    /// Treats each cell as text, which leaves numbers as they are unless they are negative.
    pub fn row(&mut self, cells: &[impl AsRef<str>]) -> Result<()> {
        self.cells(&cells.iter().map(|cell| Cell::Text(cell.as_ref())).collect::<Vec<_>>())
    }

    pub(super) fn cells(&mut self, cells: &[Cell]) -> Result<()> {
        for cell in cells {
            let text = match *cell {
                Cell::Text(text) => escape_formula(text),
                Cell::List(_) => escape_formula(&cell.to_string()).into_owned().into(),
                _ => cell.to_string().into(),
            };
            self.0.write_field(text.as_bytes())?;
        }
        Ok(self.0.write_record(None::<&[u8]>)?)
    }

    pub fn finish(self) -> Result<W> {
        Ok(self.0.into_inner().map_err(|fault| fault.into_error())?)
    }
}

/// Some spreadsheets skip blanks and invisible characters before they look for a formula.
fn escape_formula(text: &str) -> Cow<'_, str> {
    let is_skipped = |c: char| c.is_whitespace() || c.is_control() || has_no_width(c);
    match text.trim_start_matches(is_skipped).starts_with(ESCAPED_STARTS) {
        true => format!("'{text}").into(),
        false => text.into(),
    }
}

/// Undoes [`escape_formula`].
pub(crate) fn unescape_formula(cell: &str) -> Cow<'_, str> {
    cell.strip_prefix('\'').filter(|text| escape_formula(text) == cell).unwrap_or(cell).into()
}

/// The soft hyphen, the spaces and joiners of no width, the marks of direction, and the byte order mark.
fn has_no_width(c: char) -> bool {
    matches!(c, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}')
}

//! RFC 4180 in UTF-8, for spreadsheets: with a byte order mark, and with no cell that is a formula.

use std::io::Write;

use anyhow::Result;
use csv::{QuoteStyle, Terminator, WriterBuilder};

use super::Cell;
use super::formulas::escape_formula;

pub struct SafeCsv<W: Write>(csv::Writer<W>);

impl<W: Write> SafeCsv<W> {
    pub fn new(output: W, heading: &[impl AsRef<str>]) -> Result<Self> {
        Self::beginning(output, "", heading)
    }

    /// The first name gets no quotes. That tells `import` that cells have guards after their breaks too.
    pub(super) fn for_export(output: W, heading: &[String]) -> Result<Self> {
        Self::beginning(output, &format!("{},", heading[0]), &heading[1..])
    }

    fn beginning(mut output: W, start: &str, heading: &[impl AsRef<str>]) -> Result<Self> {
        write!(output, "\u{feff}{start}")?;
        let mut builder = WriterBuilder::new();
        builder.flexible(!start.is_empty());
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

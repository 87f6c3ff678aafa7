//! Validates a document's passages against its text and the schema.

use super::within_limits;
use crate::{Document, Error, Passage, Result, Schema};

impl Schema {
    /// Checks the passages, and scales their vectors under `cosine`.
    pub(super) fn validate_passages(&self, document: &mut Document) -> Result<()> {
        document.check_spans()?;
        for (place, passage) in document.passages.iter_mut().enumerate() {
            self.validate_vector(&mut passage.vector).map_err(|error| located(place, error))?;
        }
        Ok(())
    }
}

impl Document {
    /// Fails unless the document may have its passages, and each is a span of its text.
    pub fn check_spans(&self) -> Result<()> {
        if self.vector.is_some() && !self.passages.is_empty() {
            return Err(Error::invalid("passages: a document has these or a `vector`, not both"));
        }
        within_limits("passages: their number", self.passages.len(), 0, Passage::MAX_PER_DOCUMENT)?;
        let mut numbered = self.passages.iter().enumerate();
        numbered.try_for_each(|(place, it)| check_span(it, &self.text).map_err(|error| located(place, error)))
    }
}

fn check_span(&Passage { start, end, .. }: &Passage, text: &str) -> Result<()> {
    for (name, offset) in [("start", start as usize), ("end", end as usize)] {
        if offset > text.len() {
            return Err(Error::invalid(format!(
                "{name}: {offset} is beyond the text's {} bytes",
                text.len()
            )));
        }
        if !text.is_char_boundary(offset) {
            let why = format!("{name}: {offset} is inside a character; offsets count bytes of UTF-8");
            return Err(Error::invalid(why));
        }
    }
    if start > end {
        return Err(Error::invalid(format!("start: {start} is after `end`, which is {end}")));
    }
    Ok(())
}

fn located(place: usize, error: Error) -> Error {
    Error::invalid(format!("passages[{place}].{error}"))
}

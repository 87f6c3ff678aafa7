//! Checks a document that a reviewer has fetched during a firm's day.

use anyhow::{Result, ensure};
use tideline_corpus::Firm;
use tideline_model::{Document, Value};

/// Fails unless a fetched document is the one with this number, with the tags of the coding that it names.
pub fn check_fetched(firm: &Firm, number: u64, fetched: Document) -> Result<()> {
    let fetched = firm.schema().validate_document(Document { vector: None, ..fetched })?;
    let mut expected = Document { vector: None, ..firm.document(number) };
    coding_of(&fetched).into_iter().for_each(|coding| firm.coding(coding).apply(&mut expected.attributes));
    ensure!(fetched == expected, "WRONG ANSWER: {} is not what was written", expected.id);
    Ok(())
}

pub fn coding_of(document: &Document) -> Option<u64> {
    match document.attributes.get(Firm::CODING)? {
        &Value::Integer(coding) => Some(coding as u64),
        _ => None,
    }
}

//! Works out which column of a table is the id, which is the text, and which attribute each other one goes into.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tideline_model::Schema;

use crate::load_file::TEXT_PATH;
use crate::read::Fields;
use crate::read::cells::names::{normalized, squashed};

/// What review tools call the columns, as [`normalized`] spells them. The first that a file has is taken.
const ID_COLUMNS: [&str; 8] =
    ["id", "control_number", "docid", "doc_id", "begbates", "beg_bates", "bates_begin", "begdoc"];
const TEXT_COLUMNS: [&str; 8] =
    ["text", TEXT_PATH, "textpath", "text_link", "textlink", "extracted_text", "fulltext", "ocrpath"];
/// Rarer names. Such a column may be an attribute too, so it counts only if the file has none of the above.
const OTHER_ID_COLUMNS: [&str; 7] =
    ["document_id", "begin_bates", "bates_beg", "start_bates", "bates_start", "prodbeg", "bates_number"];
const OTHER_TEXT_COLUMNS: [&str; 6] =
    ["extracted_text_path", "text_file_path", "text_file", "full_text_path", "text_precedence", "ocr_text"];

/// How well these cells would do as a header: 0 without an id's column, 1 with it, and 2 with a text's too.
pub fn fit(fields: &Fields, cells: &[String]) -> u8 {
    let has_id = id_column(&fields.id, cells, &[]).is_some();
    u8::from(has_id) + u8::from(has_id && text_column(&fields.text, cells, &[]).is_some())
}

/// A column of texts that the user ignores counts too, since the documents are then empty on purpose.
pub fn has_text_column(fields: &Fields, columns: &[String]) -> bool {
    columns.contains(&fields.text) || text_column(TEXT_COLUMNS[0], &fields.ignored, &[]).is_some()
}

/// JSONL and Parquet keep the names of their fields. But one that was made from a load file has its id and its
/// text under the same names as that.
pub fn resolve_id_and_text(mut fields: Fields, columns: &[String], schema: &Schema) -> Fields {
    let taken = fields.ignored.iter().chain(fields.renamed.keys()).chain(schema.attributes.keys());
    let taken: Vec<String> = taken.cloned().collect();
    if !columns.contains(&fields.id) {
        fields.id = id_column(&fields.id, columns, &taken).unwrap_or(fields.id);
    }
    if !columns.contains(&fields.text) {
        fields.text = text_column(&fields.text, columns, &taken).unwrap_or(fields.text);
    }
    fields
}

/// Finds the column for each field.
pub fn resolve(fields: &Fields, columns: &[String], schema: &Schema) -> Result<Fields> {
    let mut seen = BTreeSet::new();
    for column in columns {
        ensure!(
            seen.insert(normalized(column)),
            "two columns are named {column:?}; if it has no header, give --columns"
        );
    }
    let find = |name: &str| choose(&[name], columns, &[]);
    // A name that no column has may be that of an attribute which the import adds.
    let ignored: Vec<String> = fields.ignored.iter().map(|name| find(name).unwrap_or(name.clone())).collect();
    let missing = |name: &str| format!("it has no column {name:?}, only {}", columns.join(", "));
    let id = id_column(&fields.id, columns, &ignored);
    let id = id.with_context(|| format!("{}; name the id's in --id-field", missing(&fields.id)))?;
    let text = text_column(&fields.text, columns, &ignored);
    ensure!(text.is_some() || fields.text == TEXT_COLUMNS[0], missing(&fields.text));
    for name in fields.renamed.keys() {
        find(name).with_context(|| missing(name))?;
    }
    let attribute_of = |column: &String| {
        let given =
            fields.renamed.iter().find(|(name, _)| find(name).as_ref() == Some(column)).map(|(_, new)| new);
        let names = || schema.attributes.keys();
        let known = || {
            let equal = names().find(|name| normalized(name) == normalized(column));
            equal.or_else(|| names().find(|name| find(name).as_ref() == Some(column)))
        };
        (column.clone(), given.or_else(known).cloned().unwrap_or_else(|| normalized(column)))
    };
    Ok(Fields {
        id,
        text: text.unwrap_or_else(|| fields.text.clone()),
        vector: find(&fields.vector).unwrap_or_else(|| fields.vector.clone()),
        ignored,
        renamed: columns.iter().map(attribute_of).collect(),
        ..fields.clone()
    })
}

/// The columns other than `chosen` that have a usual name for texts.
pub fn other_text_columns(fields: &Fields, columns: &[String]) -> Vec<String> {
    let is_usual = |column: &&String| {
        TEXT_COLUMNS.iter().chain(&OTHER_TEXT_COLUMNS).any(|name| squashed(name) == squashed(column))
    };
    let others = columns.iter().filter(|column| **column != fields.text && !fields.ignored.contains(column));
    others.filter(is_usual).cloned().collect()
}

fn id_column(given: &str, columns: &[String], taken: &[String]) -> Option<String> {
    match given == ID_COLUMNS[0] {
        true => choose(&ID_COLUMNS, columns, taken).or_else(|| choose(&OTHER_ID_COLUMNS, columns, taken)),
        false => choose(&[given], columns, taken),
    }
}

fn text_column(given: &str, columns: &[String], taken: &[String]) -> Option<String> {
    match given == TEXT_COLUMNS[0] {
        true => choose(&TEXT_COLUMNS, columns, taken).or_else(|| choose(&OTHER_TEXT_COLUMNS, columns, taken)),
        false => choose(&[given], columns, taken),
    }
}

/// A column whose [`normalized`] name is among `names` comes before one that only has the same letters.
fn choose(names: &[&str], columns: &[String], taken: &[String]) -> Option<String> {
    let free = || columns.iter().filter(|column| !taken.contains(column));
    let by = |form: fn(&str) -> String| {
        let forms: Vec<_> = free().map(|column| (form(column), column)).collect();
        names
            .iter()
            .map(|name| form(name))
            .find_map(|name| Some(forms.iter().find(|it| it.0 == name)?.1.clone()))
    };
    by(normalized).or_else(|| by(squashed))
}

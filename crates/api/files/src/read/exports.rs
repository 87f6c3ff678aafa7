//! Knows the files that `export` and `salvage` write. Their values are those of a collection, and must come back as they were.

use anyhow::{Result, bail};
use tideline_model::Schema;
use tideline_model::score::to_unit_length;

use super::cells::Ambiguous;
use super::{Fields, Options};
use crate::write::{unescape_formula, without_first_guard};

/// How many multiples of a vector are tried.
const MAX_MULTIPLES: u32 = 1 << 16;

/// What the user, or the files beside a table, say of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Provenance {
    #[default]
    Unknown,
    UneditedExport,
    /// It has an export's receipts or signed list, but those don't show that it is unedited.
    BesideReceipts,
    /// If it is an export, it has been edited.
    Edited,
    /// It is no export, however it looks.
    Own,
}

/// Where the cells of a table have apostrophes against formulas.
#[derive(Clone, Copy)]
pub enum Guards {
    Everywhere,
    /// As in the exports whose heading has quotes around `rank`.
    AtTheStart,
    /// It has that heading, which a program that saves an export anew may write too.
    Either,
}

impl Guards {
    pub fn of(sample: &[u8], provenance: Provenance) -> Self {
        match provenance {
            _ if !sample.starts_with(br#""rank","#) => Self::Everywhere,
            Provenance::UneditedExport => Self::AtTheStart,
            Provenance::Unknown | Provenance::BesideReceipts if begins_table(sample) => Self::Either,
            _ => Self::Everywhere,
        }
    }

    pub fn take_off(self, cell: &str) -> Result<String> {
        Ok(match (self, without_first_guard(cell), unescape_formula(cell)) {
            (Self::AtTheStart, text, _) => text.to_owned(),
            (Self::Either, one, other) if one != other => bail!(Ambiguous(
                "an apostrophe before a sign such as - or = may be the text's own, or a guard against formulas; give \
                 --cells exported if the file is as it was exported, or --cells edited if it has been saved anew"
                    .into()
            )),
            (_, _, text) => text.into_owned(),
        })
    }
}

pub fn is_export(sample: &[u8], provenance: Provenance) -> bool {
    (begins_table(sample) && provenance != Provenance::Own) || provenance == Provenance::UneditedExport
}

/// Whether a table with these columns may be an export that has been edited or saved anew.
pub fn may_be_export(columns: &[String]) -> bool {
    columns.iter().find(|column| *column != "rank").is_some_and(|column| column == "id")
}

/// Whether a CSV file that doesn't begin as an export is known to be one that a spreadsheet has saved.
pub fn is_saved_anew(
    columns: &[String],
    provenance: Provenance,
    options: &Options,
    schema: &Schema,
) -> Result<bool> {
    if !is_ranked_table(columns) || matches!(provenance, Provenance::Edited | Provenance::Own) {
        return Ok(provenance == Provenance::Edited && may_be_export(columns));
    }
    let names = || [&columns[0], &columns[2]].into_iter();
    if names().any(|name| options.kinds.contains_key(name) || options.fields.renamed.contains_key(name)) {
        return Ok(false);
    }
    let is_export = provenance == Provenance::BesideReceipts
        || columns.iter().any(|column| column == "score_bits" || column.starts_with("attributes."))
        || names().all(|name| options.fields.ignored.contains(name));
    if !is_export
        && !names().any(|name| schema.attributes.contains_key(name) || options.fields.ignored.contains(name))
    {
        bail!(
            "its rank and score may be those of an export that was saved anew; give --cells edited if so, \
             or --kind rank=integer to import both as attributes"
        );
    }
    Ok(is_export)
}

pub fn is_ranked_table(columns: &[String]) -> bool {
    columns.get(..3).is_some_and(|first| first == ["rank", "id", "score"])
}

/// Whether a table that begins so is an export. A program that saves a CSV file anew quotes all of its first cells or
/// none. A load file that isn't ranked shows by its paths, such as `PROD_TEXT\0001\00000001.txt`.
fn begins_table(sample: &[u8]) -> bool {
    let mut lines = sample.split(|&byte| byte == b'\n').map(String::from_utf8_lossy);
    let (header, row) = (lines.next().unwrap_or_default(), lines.next().unwrap_or_default());
    let path = row.rsplit_once(r"_TEXT\").map(|it| it.1.replace(|it: char| it.is_ascii_digit(), "0"));
    header.starts_with(r#"rank,"id","score""#)
        || (header.starts_with(r#""rank","id","score""#) && !row.starts_with('"'))
        || header.starts_with("þrankþ\x14þidþ\x14þscoreþ")
        || (header.starts_with("þidþ")
            && header.ends_with("þtext_pathþ\r")
            && path.is_some_and(|path| path == "0000\\00000000.txtþ\r"))
}

/// Sends each column to the attribute that it came from, unless the user has `asked` for another. One that somebody
/// has added keeps the attribute that it has been matched with.
pub fn restore_names(fields: &mut Fields, asked: &Fields, columns: &[String], schema: &Schema) {
    for (place, column) in columns.iter().enumerate() {
        if fields.renamed.get(column).is_some_and(|new| asked.renamed.values().any(|it| it == new)) {
            continue;
        }
        if is_ranked_table(columns) && matches!((place, column.as_str()), (0 | 2, _) | (3, "score_bits")) {
            fields.ignored.push(column.clone());
        }
        let name = column.strip_prefix("attributes.").unwrap_or(column);
        let is_matched = fields.renamed.get(column).is_some_and(|it| schema.attributes.contains_key(it));
        if schema.attributes.contains_key(name) || !is_matched {
            fields.renamed.insert(column.clone(), name.to_owned());
        }
    }
}

/// Under the cosine metric a node scales each vector that it gets, which can change the last bits even of one that it
/// has scaled before. Such a vector becomes a multiple of itself that the node will scale to its very bits.
pub fn undo_scaling(vector: &mut Vec<f32>) {
    let sum_of_powers = |power| vector.iter().map(|&x| f64::from(x).powi(power)).sum::<f64>();
    // Rounding moves each square by at most 2^-23 of itself, and by a third of that on average. Errors of many
    // components mostly cancel, so a vector that is further from length 1 than this is not a scaled one.
    let may_be_scaled =
        (sum_of_powers(2) - 1.0).abs() < 3.0 * f64::from(f32::EPSILON) * sum_of_powers(4).sqrt();
    if !may_be_scaled || !is_rounded_unit(vector) {
        return;
    }
    let multiple = |step: u32| {
        let factor = 1.0 + (f64::from(step) * std::f64::consts::SQRT_2).fract() / f64::from(1 << (step % 16));
        Vec::from_iter(vector.iter().map(|&x| (f64::from(x) * factor) as f32))
    };
    let mut multiples = (0..MAX_MULTIPLES).map(multiple);
    if let Some(found) = multiples.find(|it| to_unit_length(it).as_ref() == Some(vector)) {
        *vector = found;
    }
}

/// Whether some vector of length 1 rounds to this one.
fn is_rounded_unit(vector: &[f32]) -> bool {
    let squares_halfway_to = |next: fn(f32) -> f32| -> f64 {
        vector.iter().map(|x| f64::from(x.abs()).midpoint(next(x.abs()).into()).powi(2)).sum()
    };
    (squares_halfway_to(f32::next_down)..=squares_halfway_to(f32::next_up)).contains(&1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_vector_is_stored_again_with_the_same_bits() {
        let mut changed = 0;
        for seed in 0..40_000_u32 {
            let mut bytes = vec![0; 4 * [2, 3, 8, 64, 768][seed as usize % 5]];
            blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
            let mut given =
                Vec::from_iter(bytes.as_chunks().0.iter().map(|&it| i32::from_le_bytes(it) as f32));
            // Many models have a few components that outweigh the rest.
            given[0] *= [1.0, 10.0, 100.0][seed as usize % 3];
            let stored = to_unit_length(&given).unwrap();
            let mut sent = stored.clone();
            undo_scaling(&mut sent);
            assert!(to_unit_length(&sent).unwrap() == stored, "seed {seed}");
            changed += u32::from(sent != stored);
        }
        assert!(changed > 0, "no vector needed it");
    }
}

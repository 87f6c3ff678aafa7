//! Turns a record's fields into a document: first its id, text and vector, then its typed attributes.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, from_value};
use tideline_api::{Attribute, PassageBody, Vector, nearest};
use tideline_model::{AttributeKind, DocId, Document, Passage, Schema};

use super::Record;
use super::cells::addresses::{self, AS_WRITTEN};
use super::cells::dates::{Beside, parse_time_zone};
use super::cells::lists::{self, Backslashes};
use super::cells::names::{split_zone, squashed};
use super::cells::{self, Ambiguous, MAX_TYPED_BYTES, Spelling, trimmed};
use crate::load_file::{LIST_SEPARATOR, split_list};

/// The fields of a hit that tell of the search, and not of the document.
const OF_THE_SEARCH: [&str; 7] = ["rank", "score", "score_bits", "sort", "passage", "highlights", "excerpt"];
/// The largest integer up to which a 64-bit float holds every integer.
const MAX_EXACT_FLOAT: f64 = (1u64 << 53) as f64;

/// Which field of a record is what. Attributes stand beside these, or in an object `attributes`.
/// Any other field is an error, unless it is `ignored`: a misspelt `privileged` must not vanish.
#[derive(Clone, Debug)]
pub struct Fields {
    pub id: String,
    pub text: String,
    pub vector: String,
    pub ignored: Vec<String>,
    /// The attribute that each of these fields goes into.
    pub renamed: BTreeMap<String, String>,
    /// Attributes that every document gets, such as the custodian of a mailbox.
    pub constants: BTreeMap<String, String>,
    /// For some attributes, what to read in the place of some of their cells.
    pub read_as: BTreeMap<String, BTreeMap<String, String>>,
}

/// A record whose attributes have yet to be given their types.
pub(super) struct Untyped {
    pub id: String,
    pub text: String,
    pub vector: Option<Vec<f32>>,
    pub passages: Vec<Passage>,
    pub attributes: Vec<Given>,
    /// The cell that names the zone of the record's times.
    pub zone: Option<String>,
    /// Whether its strings are taken as they stand, as those of mail, of an export and of the API's form are.
    pub is_exact: bool,
}

/// A cell of an export that means something else if it was typed in later.
pub struct UntidyCell {
    pub name: String,
    pub exported: Attribute,
    pub typed: Result<Option<Attribute>>,
}

/// What a row means if it is an untouched one of an export, as far as that differs from its tidied document.
pub struct AsExported {
    pub id: DocId,
    pub text: Option<String>,
    pub attributes: Vec<(String, Attribute)>,
    /// The one of those whose cell the tidied document has as its text.
    pub taken_for_text: Option<String>,
}

/// What only a record's document in the collection can settle.
#[derive(Default)]
pub struct Doubts {
    /// Those of an export that may have been edited. The record has them as they stand.
    pub untidy_cells: Vec<UntidyCell>,
    /// For a table that may or may not be an export.
    pub as_exported: Option<AsExported>,
    /// Whether the text is from a column such as `OCR Text`, since the row's own cell has none.
    pub has_text_of_other_column: bool,
    /// The attributes for which such a file has addresses, but no names.
    pub bare_addresses: Vec<String>,
}

pub(super) struct Given {
    pub name: String,
    pub raw: Raw,
    field: String,
    time: Option<TimeOfDay>,
}

/// A cell that completes a date, as `Time Sent` does for `Date Sent`.
#[derive(Clone)]
struct TimeOfDay {
    cell: String,
    /// Its column's [`events`], and the zone in that name.
    events: Vec<String>,
    zone: Option<String>,
}

pub(super) enum Raw {
    /// A string, trimmed and not empty. It is parsed according to the kind of its attribute.
    Cell(String),
    /// A cell of an export, which has a value just as a collection had it.
    Exported(String),
    /// A list of trimmed strings.
    List(Vec<String>),
    /// A number, a boolean, or any value that is to be taken as it stands.
    Json(Value),
}

impl Fields {
    /// The name of the attribute that a field goes into.
    pub fn attribute_of<'a>(&'a self, field: &'a str) -> &'a str {
        self.renamed.get(field).map_or(field, String::as_str)
    }

    /// Separates the id, the text and the vector from the attributes.
    pub(super) fn split_record(&self, mut record: Record, is_exact: bool) -> Result<Untyped> {
        let is_hit = !is_exact
            && record.get("score_bits").is_some_and(Value::is_string)
            && record.get("score").is_some_and(Value::is_number);
        record.retain(|name, _| {
            !is_hit || !OF_THE_SEARCH.contains(&&**name) || self.renamed.contains_key(name)
        });
        record.retain(|name, value| !value.is_null() && !self.ignored.contains(name));
        let nested = record.get_mut("attributes").and_then(Value::as_object_mut).map(std::mem::take);
        record.retain(|name, value| !(name == "attributes" && value.is_object()));
        let is_exact = is_exact || is_hit || nested.is_some();
        let id = match record.remove(&self.id) {
            Some(Value::String(id)) if is_exact => id,
            Some(Value::String(id)) => trimmed(&id).to_owned(),
            Some(Value::Number(id)) if !id.is_f64() => id.to_string(),
            Some(id) => whole_number(&id)
                .with_context(|| format!("{}: an id is a string or an integer", self.id))?
                .to_string(),
            None => bail!("it has no `{}`; --id-field names the field that holds the id", self.id),
        };
        let text = record.remove(&self.text).map(from_value::<String>).transpose();
        let text = text.with_context(|| self.text.clone())?.unwrap_or_default();
        let vector = record.remove(&self.vector).map(|value| match value {
            Value::String(cell) if cell.starts_with('[') => serde_json::from_str::<Vector>(&cell),
            value => from_value::<Vector>(value),
        });
        let vector = vector.transpose().with_context(|| self.vector.clone())?.map(Vec::from);
        let passages = take_passages(&mut record)?;
        let nested = nested
            .into_iter()
            .flatten()
            .filter(|(name, value)| !value.is_null() && !self.ignored.contains(name));
        let fields: Vec<_> = record.into_iter().chain(nested).collect();
        let zone = zone_in(&fields);
        Ok(Untyped {
            id,
            text,
            vector,
            passages,
            attributes: self.attributes(fields, is_exact),
            zone,
            is_exact,
        })
    }

    fn attributes(&self, fields: Vec<(String, Value)>, is_exact: bool) -> Vec<Given> {
        let times: Vec<_> = fields.iter().filter_map(|(name, value)| time_in(name, value)).collect();
        let given = fields.into_iter().filter_map(|(field, value)| {
            let may_be_date =
                value.as_str().is_none_or(|it| it.len() <= MAX_TYPED_BYTES && it.contains(char::is_numeric));
            let is_stored = is_exact && value.as_str().is_some_and(|it| it.ends_with('Z'));
            let time =
                (may_be_date && !is_stored && !times.is_empty()).then(|| time_for(&field, &times)).flatten();
            let name = self.attribute_of(&field).to_owned();
            Some(Given { raw: self.raw(&name, value, is_exact)?, name, field, time })
        });
        let constants = self.constants.iter().filter_map(|(name, cell)| {
            Some(Given {
                raw: self.raw(name, cell.as_str().into(), false)?,
                name: name.clone(),
                field: name.clone(),
                time: None,
            })
        });
        given.chain(constants).collect()
    }

    /// `None` for a blank string.
    fn raw(&self, name: &str, value: Value, is_exact: bool) -> Option<Raw> {
        let meant = self.read_as.get(name).and_then(|meanings| meanings.get(trimmed(&spelt(&value))));
        let filled = |cell: &str| Some(trimmed(cell)).filter(|cell| !cell.is_empty()).map(str::to_owned);
        Some(match (meant, value) {
            (Some(meant), _) => Raw::Cell(filled(meant)?),
            (None, value) if is_exact => Raw::Json(value),
            (None, Value::String(cell)) if trimmed(&cell).len() == cell.len() && !cell.is_empty() => {
                Raw::Cell(cell)
            }
            (None, Value::String(cell)) => Raw::Cell(filled(&cell)?),
            (None, Value::Array(list)) if list.iter().all(|it| it.is_string() || it.is_null()) => {
                Raw::List(list.iter().filter_map(|entry| filled(entry.as_str()?)).collect())
            }
            (None, value) => Raw::Json(value),
        })
    }

    pub(super) fn document<'a>(
        &self,
        untyped: Untyped,
        schema: &Schema,
        spelling_of: impl Fn(&str) -> &'a Spelling,
    ) -> Result<Document> {
        let Untyped { id, text, vector, passages, attributes, zone, .. } = untyped;
        let mut document =
            Document { id: DocId::from(id.as_str()), text, vector, passages, ..Document::default() };
        for Given { name, raw, field, time } in attributes {
            let &kind = schema.attributes.get(&name).ok_or_else(|| self.unknown(&name, schema))?;
            let spelling = spelling_of(&name);
            let own_zone = (kind == AttributeKind::Date).then(|| split_zone(&field).1).flatten();
            let beside = Beside {
                time: time.as_ref().map(|time| time.cell.as_str()),
                column_zone: own_zone,
                time_column_zone: time.as_ref().and_then(|time| time.zone.as_deref()),
                zone: zone.as_deref(),
            };
            let typed = raw.typed(&name, kind, spelling, beside);
            let Some(value) = typed.map_err(|fault| raw.explain(fault, &name, spelling))? else { continue };
            if spelling.has_addresses && kind != AttributeKind::Text {
                self.keep_names(&mut document, &name, &raw, schema);
            }
            let earlier = document.attributes.insert(name.clone(), value.into());
            ensure!(earlier.is_none(), "{name}: it is given twice");
        }
        Ok(document)
    }

    /// Puts a cell of addresses that has names too into the attribute for that, if the collection has one.
    fn keep_names(&self, document: &mut Document, name: &str, raw: &Raw, schema: &Schema) {
        let beside = format!("{name}{AS_WRITTEN}");
        let is_kept =
            schema.attributes.get(&beside) == Some(&AttributeKind::Text) && !self.ignored.contains(&beside);
        if is_kept && !matches!(raw, Raw::Json(_) | Raw::Exported(_)) && addresses::has_names(&raw.spelt()) {
            document.attributes.insert(beside, Attribute::Keyword(raw.spelt()).into());
        }
    }

    fn unknown(&self, name: &str, schema: &Schema) -> anyhow::Error {
        let known = [&self.text, &self.vector].into_iter().chain(schema.attributes.keys());
        let guess =
            nearest(name, known.map(String::as_str)).map(|guess| format!(" (did you mean `{guess}`?)"));
        anyhow!(
            "the collection has no attribute {name:?}{}; --create adds it, \
             or name it in --rename, --text-field, --vector-field or --ignore",
            guess.unwrap_or_default()
        )
    }
}

/// Takes out the field `passages` if it has them as the API does. No attribute is a list of objects.
fn take_passages(record: &mut Record) -> Result<Vec<Passage>> {
    let are_passages = |value: &Value| value.as_array().is_some_and(|it| it.iter().all(Value::is_object));
    let given = record.get("passages").is_some_and(are_passages).then(|| record.remove("passages")).flatten();
    let bodies = given.map(from_value::<Vec<PassageBody>>).transpose().context("passages")?;
    Ok(bodies.into_iter().flatten().map(Passage::from).collect())
}

fn time_in(name: &str, value: &Value) -> Option<TimeOfDay> {
    let cell = trimmed(value.as_str()?);
    let is_time = cell.get(..3)?.contains(':') && cell.starts_with(|it: char| it.is_ascii_digit());
    let (name, zone) = is_time.then(|| split_zone(name))?;
    let events = Some(events(name, "time")).filter(|it| !it.is_empty())?;
    Some(TimeOfDay { cell: cell.to_owned(), events, zone: zone.map(str::to_uppercase) })
}

/// The name without `word`, for each place at which it has that. `Updated Date` has two.
fn events(name: &str, word: &str) -> Vec<String> {
    let name = squashed(name);
    name.match_indices(word).map(|(at, _)| [&name[..at], &name[at + word.len()..]].concat()).collect()
}

/// A time whose column names the same zone comes first. One with another zone is of another day.
fn time_for(date: &str, times: &[TimeOfDay]) -> Option<TimeOfDay> {
    let (name, zone) = split_zone(date);
    let (mut events, zone) = (events(name, "date"), zone.map(str::to_uppercase));
    events.push(squashed(name));
    let meant = |zone: &Option<String>| zone.as_deref().and_then(parse_time_zone);
    let is_same =
        |other: &Option<String>| *other == zone || meant(other).is_some_and(|it| Some(it) == meant(&zone));
    let fits = |time: &&TimeOfDay| {
        time.events.iter().any(|it| events.contains(it))
            && (is_same(&time.zone) || time.zone.is_none() || zone.is_none())
    };
    times.iter().filter(fits).min_by_key(|time| !is_same(&time.zone)).cloned()
}

/// The cell of the column `Time Zone`, or else of those whose names have these words. If they differ, it names them all,
/// and so is no zone.
fn zone_in(fields: &[(String, Value)]) -> Option<String> {
    let has_zone =
        |name: &str| name.as_bytes().windows(4).any(|letters| letters.eq_ignore_ascii_case(b"zone"));
    let columns = fields.iter().filter(|it| has_zone(&it.0)).map(|(name, value)| (squashed(name), value));
    let columns = Vec::from_iter(columns.filter(|it| it.0.contains("timezone")));
    let has_own = columns.iter().any(|it| it.0 == "timezone");
    let cells =
        columns.iter().filter(|it| !has_own || it.0 == "timezone").map(|it| trimmed(&spelt(it.1)).to_owned());
    let zones = BTreeSet::from_iter(cells.filter(|it| !it.is_empty() && !cells::is_placeholder(it)));
    (!zones.is_empty()).then(|| Vec::from_iter(zones).join(" or "))
}

impl Untyped {
    /// The exact strings of a table may stand for values of any kind.
    pub fn note_exported_cells(&mut self) {
        for given in &mut self.attributes {
            if let Raw::Json(Value::String(cell)) = &mut given.raw {
                given.raw = Raw::Exported(std::mem::take(cell));
            }
        }
    }

    pub fn untidy_cells<'a>(
        &self,
        schema: &Schema,
        spelling_of: impl Fn(&str) -> &'a Spelling,
    ) -> Vec<UntidyCell> {
        let untidy = |Given { name, raw, .. }: &Given| {
            let (Raw::Exported(cell), &kind @ (AttributeKind::Keyword | AttributeKind::Keywords)) =
                (raw, schema.attributes.get(name)?)
            else {
                return None;
            };
            let (spelling, beside) = (spelling_of(name), Beside::default());
            let exported = raw.typed(name, kind, spelling, beside).ok()??;
            // It is known how an export spells its lists.
            let spelling = &Spelling {
                list_separator: spelling.list_separator.or(Some(LIST_SEPARATOR)),
                backslashes: spelling.backslashes.or(Some(Backslashes::Plain)),
                ..spelling.clone()
            };
            let typed = match trimmed(cell) {
                "" => Ok(None),
                cell => cells::parse(cell, name, kind, spelling, beside),
            };
            let is_same = matches!(&typed, Ok(Some(typed)) if *typed == exported);
            (!is_same).then(|| UntidyCell { name: name.clone(), exported, typed })
        };
        self.attributes.iter().filter_map(untidy).collect()
    }

    /// `None` if these exported cells mean just what the `tidied` document has.
    pub fn beside(
        self,
        tidied: &Document,
        schema: &Schema,
        has_inline_text: bool,
        text_column: &str,
    ) -> Option<AsExported> {
        use AttributeKind::*;
        let mut taken_for_text = None;
        let differing = |Given { name, raw, field, .. }: Given| {
            let (Raw::Exported(_), &kind) = (&raw, schema.attributes.get(&name)?) else { return None };
            if field != text_column && !matches!(kind, Keyword | Keywords | Text) {
                return None;
            }
            let value = raw.typed(&name, kind, &Spelling::default(), Beside::default()).ok()??;
            if field == text_column {
                taken_for_text = Some(name.clone());
            }
            (tidied.attributes.get(&name).cloned().map(Attribute::from).as_ref() != Some(&value))
                .then_some((name, value))
        };
        let attributes = Vec::from_iter(self.attributes.into_iter().filter_map(differing));
        let id = DocId::from(self.id.as_str());
        let text = Some(self.text).filter(|text| has_inline_text && *text != tidied.text);
        (id != tidied.id || text.is_some() || !attributes.is_empty()).then_some(AsExported {
            id,
            text,
            attributes,
            taken_for_text,
        })
    }

    /// A float holds only some of a number's digits. So one that isn't plainly whole is taken as it is `written`.
    pub fn keep_digits(&mut self, schema: &Schema, written: impl FnOnce() -> BTreeMap<String, String>) {
        use AttributeKind::*;
        let written = LazyCell::new(written);
        for Given { name, raw, field, .. } in &mut self.attributes {
            let Raw::Json(value) = raw else { continue };
            let Some(digits) = value.is_f64().then(|| written.get(field)).flatten() else { continue };
            let fraction =
                digits.split_once('.').filter(|_| !digits.contains(['e', 'E'])).unwrap_or_default().1;
            let is_literal = matches!(schema.attributes.get(name), Some(Keyword | Keywords | Text));
            let has_lost_digits = match whole_number(value) {
                Some(_) => !fraction.trim_matches('0').is_empty(),
                None => is_literal,
            };
            if has_lost_digits {
                *raw = Raw::Cell(digits.clone());
            }
        }
    }

    /// With the row of a .npy file, if there is one.
    pub fn with_vector(self, row: Option<Vec<f32>>) -> Result<Self> {
        ensure!(row.is_none() || self.vector.is_none(), "it has a vector of its own, beside the .npy file's");
        Ok(Self { vector: row.or(self.vector), ..self })
    }
}

impl Raw {
    /// `None` for a cell that stands for no value.
    fn typed(
        &self,
        name: &str,
        kind: AttributeKind,
        spelling: &Spelling,
        beside: Beside,
    ) -> Result<Option<Attribute>> {
        use AttributeKind::*;
        Ok(Some(match (self, kind) {
            (Raw::Exported(cell), Keyword | Text) => Attribute::Keyword(cell.clone()),
            (Raw::Exported(cell), Keywords) if spelling.backslashes != Some(Backslashes::Escapes) => {
                Attribute::Keywords(split_list(cell, LIST_SEPARATOR))
            }
            // An entry that is taken for a part of another would slip past `--withhold`.
            (Raw::Cell(cell), Keyword) if may_be_list(cell, spelling) => bail!(Ambiguous(format!(
                "it may be a list, but the collection's attribute holds one keyword. Give the column a new attribute \
                 by --rename and --create, or keep each cell whole by --kind {name}=keyword"
            ))),
            (Raw::Json(Value::String(word)), Keywords) => Attribute::Keywords(vec![word.clone()]),
            (Raw::Cell(cell) | Raw::Exported(cell), _) => {
                return cells::parse(cell, name, kind, spelling, beside);
            }
            (Raw::List(entries), _) if spelling.has_addresses => {
                Attribute::Keywords(addresses::in_entries(entries.iter().map(String::as_str), spelling))
            }
            (Raw::List(entries), _) => {
                Attribute::Keywords(entries.iter().map(|it| cells::keyword(it)).collect())
            }
            (Raw::Json(Value::Object(_)), _) => bail!("no kind of attribute holds an object"),
            (Raw::Json(value @ Value::Number(_)), Integer) => Attribute::Integer(
                whole_number(value)
                    .context("it is not an integer, and no kind of attribute holds fractions")?,
            ),
            (Raw::Json(value @ (Value::Array(_) | Value::String(_))), Keyword | Keywords | Text) => {
                from_value(value.clone())?
            }
            (Raw::Json(value), _) => return cells::parse(&spelt(value), name, kind, spelling, beside),
        }))
    }

    fn spelt(&self) -> String {
        match self {
            Raw::Cell(cell) | Raw::Exported(cell) => cell.clone(),
            Raw::List(entries) => entries.join("; "),
            Raw::Json(value) => spelt(value),
        }
    }

    /// Adds the attribute, the cell, and the flags that settle it.
    fn explain(&self, fault: anyhow::Error, name: &str, spelling: &Spelling) -> anyhow::Error {
        let cell: String = self.spelt().chars().take(80).collect();
        let located = format!("{name}: {cell:?}");
        if fault.is::<Ambiguous>() {
            return fault.context(located);
        }
        // The flags are meant to be pasted into a shell, and the file is not trusted.
        let safe = |text: &str| text.replace(char::is_control, " ").replace('\'', r"'\''");
        let (name, cell) = (safe(name), safe(&cell));
        let meaning =
            format!("--read-as '{name}:{cell}=VALUE' says what it means, where an empty VALUE is none");
        match spelling.is_kind_proposed {
            false => anyhow!("{located}: {fault:#}. {meaning}"),
            true => anyhow!(Ambiguous(format!(
                "{located}: {fault:#}. Choose one:\n  {meaning}\n  \
                 --kind '{name}=keyword' keeps the cells as they are written, and a range then compares their letters\n  \
                 --kind with the column's own kind, and --rejects, sets such records aside\n  \
                 --ignore leaves the column out"
            ))),
        }
    }
}

/// Addresses are counted where they are read.
fn may_be_list(cell: &str, spelling: &Spelling) -> bool {
    spelling.may_have_lists
        && !(spelling.has_addresses && cell.contains('@'))
        && (cell.trim_matches(LIST_SEPARATOR).contains(LIST_SEPARATOR) || lists::is_plainly_bracketed(cell))
}

/// A value as a cell would have it.
fn spelt(value: &Value) -> String {
    match (value, whole_number(value)) {
        (Value::String(string), _) => string.clone(),
        (_, Some(number)) => number.to_string(),
        _ => value.to_string(),
    }
}

/// Also accepts a float that stands for exactly one integer, because pandas stores a column of
/// integers as floats if it has a null.
fn whole_number(value: &Value) -> Option<i64> {
    let is_whole = |number: &f64| number.fract() == 0.0 && number.abs() < MAX_EXACT_FLOAT;
    value.as_i64().or_else(|| value.as_f64().filter(is_whole).map(|number| number as i64))
}

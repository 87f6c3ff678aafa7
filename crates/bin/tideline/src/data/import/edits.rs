//! Tells the cells that somebody has typed into an export from those that `export` wrote.
//!
//! A collection may hold a keyword such as `Bob <bob@firm.com>`, which must come back as it is. The same cell, typed
//! in later, must be reduced to its address. The record's document shows which it is, even if the file has lost all
//! other signs of an export.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, anyhow, bail, ensure};
use serde_json::json;
use tideline_api::{Attribute, DocumentBody, LoadRequest};
use tideline_files::{AS_WRITTEN, Doubts, Provenance, UntidyCell};
use tideline_model::{DocId, Document};

use super::records::{BATCH_BYTES, Record};
use super::standing::{RECORDS_A_LOOKUP, documents_passing, outline};
use crate::data::Remote;

type Attributes = BTreeMap<String, Attribute>;

#[derive(Default)]
pub struct Edits {
    /// A mere check needs no texts, and its key may not load.
    is_check: bool,
    overwrites: bool,
    /// The records with doubts, without their vectors.
    waiting: Vec<(Record, Provenance)>,
    waiting_bytes: usize,
    /// By the numbers of their records.
    corrections: HashMap<u64, Correction>,
}

#[derive(Default, PartialEq)]
struct Correction {
    has_exported_id: bool,
    has_exported_text: bool,
    attributes: Vec<(String, Option<Attribute>)>,
}

impl Edits {
    pub fn new(is_check: bool, replaces: bool) -> Self {
        Self { is_check, overwrites: replaces && !is_check, ..Self::default() }
    }

    pub async fn add(
        &mut self,
        provenance: Provenance,
        record: &mut Record,
        remote: Option<&Remote>,
    ) -> Result<()> {
        let doubts = std::mem::take(&mut record.doubts);
        if doubts.untidy_cells.is_empty() && doubts.as_exported.is_none() && doubts.bare_addresses.is_empty()
        {
            return Ok(());
        }
        let bytes = record.document.total_bytes();
        if self.waiting.len() >= RECORDS_A_LOOKUP || self.waiting_bytes + bytes > BATCH_BYTES {
            self.judge_waiting(remote).await?;
        }
        let Document { id, text, attributes, .. } = &record.document;
        let (id, text, attributes) = (id.clone(), text.clone(), attributes.clone());
        let document = Document { id, text, attributes, ..Document::default() };
        let (place, columns) = (record.place.clone(), record.columns.clone());
        self.waiting
            .push((Record { document, place, columns, doubts, mail_origin: None, ..*record }, provenance));
        self.waiting_bytes += bytes;
        Ok(())
    }

    pub async fn judge_waiting(&mut self, remote: Option<&Remote>) -> Result<()> {
        let (mut held, mut same_texts, mut same_guarded_texts) = Default::default();
        if let Some(remote) = remote.filter(|_| !self.waiting.is_empty()) {
            held = self.documents(remote).await?;
            same_texts = self.same_texts(remote, &held, exported_text).await?;
            if self.overwrites {
                same_guarded_texts = self.same_texts(remote, &held, guarded_text).await?;
            }
        }
        self.waiting_bytes = 0;
        for (record, provenance) in self.waiting.drain(..) {
            let (number, id) = (record.number, held_id(&record, provenance, &held));
            if id.is_none() {
                check_new(&record, provenance)?;
            }
            if let Some(id) = id.filter(|_| self.overwrites) {
                let is_same_text = same_texts.contains(id);
                check_text_column(&record, &held[id], is_same_text)?;
                check_guards(&record, &held[id], is_same_text || same_guarded_texts.contains(id))?;
            }
            let correction = Correction {
                has_exported_id: id.is_some_and(|id| *id != record.document.id),
                has_exported_text: id
                    .is_some_and(|id| same_texts.contains(id) && !supplies_text(&record, &held[id])),
                attributes: corrected_attributes(record, id.map_or(&Attributes::new(), |id| &held[id]))?,
            };
            self.corrections.extend((correction != Correction::default()).then_some((number, correction)));
        }
        Ok(())
    }

    /// The documents that the waiting records may stand for, with the attributes that are in doubt.
    async fn documents(&self, remote: &Remote) -> Result<HashMap<DocId, Attributes>> {
        let (mut ids, mut names) = (Vec::new(), BTreeSet::new());
        for (Record { document, doubts, .. }, _) in &self.waiting {
            ids.extend(
                doubts
                    .as_exported
                    .iter()
                    .map(|it| &it.id)
                    .filter(|&id| *id != document.id)
                    .chain([&document.id]),
            );
            names.extend(doubts.untidy_cells.iter().map(|it| &it.name).chain(&doubts.bare_addresses));
            names.extend(doubts.as_exported.iter().flat_map(|it| &it.attributes).map(|it| &it.0));
        }
        let wanted =
            BTreeSet::from_iter(names.into_iter().flat_map(|it| [it.clone(), format!("{it}{AS_WRITTEN}")]));
        let wanted = wanted.into_iter().filter(|name| remote.schema.attributes.contains_key(name)).collect();
        let records = self.waiting.iter().map(|it| &it.0);
        let hits = documents_passing(remote, json!({"in": {"_id": ids}}), (None, records), wanted).await?;
        Ok(hits.into_iter().map(|hit| (hit.id, hit.attributes.unwrap_or_default())).collect())
    }

    /// The documents whose text is this reading of their record's cell.
    async fn same_texts(
        &self,
        remote: &Remote,
        held: &HashMap<DocId, Attributes>,
        reading: fn(&Record) -> Option<&String>,
    ) -> Result<BTreeSet<DocId>> {
        let bodies = BTreeMap::from_iter(self.waiting.iter().filter_map(|(record, provenance)| {
            let (id, text) = (held_id(record, *provenance, held)?, reading(record)?.clone());
            Some((id.clone(), DocumentBody { id: id.clone(), text: Some(text), ..outline(remote, record) }))
        }));
        if bodies.is_empty() || self.is_check {
            return Ok(BTreeSet::new());
        }
        let request =
            LoadRequest { documents: bodies.into_values().collect(), dry_run: true, ..Default::default() };
        let answer = remote.load(&request).await?;
        let others = answer.different.into_iter().filter(|it| !it.fields.iter().any(|field| field == "text"));
        Ok(others.map(|it| it.id).chain(answer.unchanged).collect())
    }

    /// For the second reading.
    pub fn tidy(&mut self, record: &mut Record) {
        let Some(correction) = self.corrections.remove(&record.number) else { return };
        if let Some(exported) = record.doubts.as_exported.take() {
            if correction.has_exported_id {
                record.document.id = exported.id;
            }
            if let Some(text) = exported.text.filter(|_| correction.has_exported_text) {
                record.document.text = text;
            }
        }
        for (name, value) in correction.attributes {
            match value {
                Some(value) => record.document.attributes.insert(name, value.into()),
                None => record.document.attributes.remove(&name),
            };
        }
    }
}

/// If both readings of an id have a document, the exported one is taken. But an apostrophe stays in a table that
/// nothing shows to be an export.
fn held_id<'a>(
    record: &Record,
    provenance: Provenance,
    held: &'a HashMap<DocId, Attributes>,
) -> Option<&'a DocId> {
    let (tidied, exported) = (&record.document.id, record.doubts.as_exported.as_ref().map(|it| &it.id));
    let preferred = exported
        .filter(|id| provenance != Provenance::Unknown || guards(id.as_str()) >= guards(tidied.as_str()));
    [preferred, Some(tidied), exported].into_iter().flatten().find_map(|id| Some(held.get_key_value(id)?.0))
}

fn guards(cell: &str) -> usize {
    cell.matches('\'').count()
}

fn exported_text(record: &Record) -> Option<&String> {
    record.doubts.as_exported.as_ref()?.text.as_ref()
}

/// The record's text, if an apostrophe in it may be an export's guard against formulas.
fn guarded_text(record: &Record) -> Option<&String> {
    let (exported, text) = (exported_text(record)?, &record.document.text);
    (!record.doubts.has_text_of_other_column && guards(exported) < guards(text)).then_some(text)
}

fn taken_for_text(record: &Record) -> Option<&(String, Attribute)> {
    let exported = record.doubts.as_exported.as_ref()?;
    exported.attributes.iter().find(|it| Some(&it.0) == exported.taken_for_text.as_ref())
}

/// Whether the record's text is from a cell that no export of its document has.
fn supplies_text(record: &Record, held: &Attributes) -> bool {
    let is_from_other_column = record.doubts.has_text_of_other_column;
    is_from_other_column && taken_for_text(record).is_none_or(|(name, cell)| held.get(name) != Some(cell))
}

/// Refuses to take a text from an attribute's cell if the row has changed, and its document has that attribute, or
/// has the row's own text, such as `Yes`.
fn check_text_column(record: &Record, held: &Attributes, is_same_text: bool) -> Result<()> {
    let Some((name, cell)) = taken_for_text(record) else { return Ok(()) };
    let is_doubtful = match held.get(name) {
        Some(value) => value != cell || !is_same_text,
        None => is_same_text && exported_text(record).is_some_and(|text| !text.is_empty()),
    };
    ensure!(
        !is_doubtful,
        "{}, {}: {name}: it may be an exported attribute, or the row's text; give --cells edited to keep it an \
         attribute, or --cells own to make it the text",
        record.place.file,
        record.place.place
    );
    Ok(())
}

/// Refuses a cell that may have a guard, if its document has it neither with nor without that.
fn check_guards(record: &Record, held: &Attributes, is_text_known: bool) -> Result<()> {
    let is_doubtful = |(name, exported): &&(String, Attribute)| {
        let tidied = record.document.attributes.get(name).cloned().map(Attribute::from);
        guards(&json!(exported).to_string()) < guards(&json!(tidied).to_string())
            && ![Some(exported), tidied.as_ref()].contains(&held.get(name))
    };
    let attribute = record.doubts.as_exported.iter().flat_map(|it| &it.attributes).find(is_doubtful);
    let text = guarded_text(record).filter(|_| !is_text_known).map(|_| "text");
    let Some(name) = attribute.map(|it| it.0.as_str()).or(text) else { return Ok(()) };
    bail!(
        "{}, {}: {name}: an apostrophe before a sign such as - or = may be the cell's own, or an export's guard against \
         formulas; give --cells edited to take such apostrophes off, or --cells own to keep them",
        record.place.file,
        record.place.place
    )
}

/// Refuses a cell of an export that has two readings, and no document to decide between them.
fn check_new(Record { document, doubts, place, .. }: &Record, provenance: Provenance) -> Result<()> {
    let untidy = doubts.untidy_cells.first().filter(|_| provenance != Provenance::Edited);
    // Without its guard, the id may be that of a document which is purged or hidden.
    let exported = doubts.as_exported.as_ref().filter(|it| {
        provenance == Provenance::BesideReceipts || guards(it.id.as_str()) < guards(document.id.as_str())
    });
    let (name, cell) = match (untidy, exported) {
        (Some(cell), _) => (cell.name.as_str(), json!(cell.exported)),
        (_, Some(exported)) => match (exported.attributes.first(), &exported.text) {
            (Some((name, cell)), _) => (name.as_str(), json!(cell)),
            (_, Some(text)) => ("text", json!(text)),
            _ => ("id", json!(exported.id)),
        },
        _ => return Ok(()),
    };
    bail!(
        "{}, {}: {name}: {:.200}: it may be as it was exported, or have been typed in since; give --cells exported to \
         take such cells as they stand, --cells edited to tidy them, or --cells own if the file is no export",
        place.file,
        place.place,
        cell.to_string()
    )
}

/// A cell that is as its document has it stays so. Addresses that stay keep their names too.
fn corrected_attributes(record: Record, held: &Attributes) -> Result<Vec<(String, Option<Attribute>)>> {
    let Record {
        document, place, doubts: Doubts { untidy_cells, as_exported, mut bare_addresses, .. }, ..
    } = record;
    let mut corrected = Vec::new();
    for UntidyCell { name, exported, typed } in untidy_cells {
        if held.get(&name) != Some(&exported) {
            let cell = json!(exported).to_string();
            let value = typed.map_err(|fault| {
                anyhow!("{}, {}: {name}: {cell:.200}: {fault:#}", place.file, place.place)
            })?;
            corrected.push((name, value));
        }
    }
    bare_addresses.retain(|name| {
        document.attributes.get(name).cloned().map(Attribute::from).as_ref() == held.get(name)
    });
    let mut kept = bare_addresses;
    for (name, cell) in as_exported.into_iter().flat_map(|it| it.attributes) {
        if held.get(&name) == Some(&cell) {
            kept.push(name.clone());
            corrected.push((name, Some(cell)));
        }
    }
    let names = kept.into_iter().map(|name| format!("{name}{AS_WRITTEN}"));
    let names = names.filter(|name| held.contains_key(name) || document.attributes.contains_key(name));
    corrected.extend(names.map(|name| (name.clone(), held.get(&name).cloned())));
    Ok(corrected)
}

//! Tells the cells that somebody has typed into an export from those that `export` wrote.
//!
//! A collection may hold a keyword such as `Bob <bob@firm.com>`, which must come back as it is. The same cell, typed
//! in later, must be reduced to its address. The record's document shows which it is.

use std::collections::HashMap;

use anyhow::{Result, anyhow, bail};
use serde_json::json;
use tideline_api::Attribute;
use tideline_files::{BadRecord, UntidyCell};
use tideline_model::DocId;

use super::records::Record;
use super::standing::{RECORDS_A_LOOKUP, documents_passing};
use crate::data::Remote;

pub struct Edits {
    /// Whether the user has said that the cells of new documents are typed ones.
    are_expected: bool,
    waiting: Vec<Waiting>,
    /// What the typed cells mean, by the numbers of their records.
    typed: HashMap<u64, Vec<(String, Option<Attribute>)>>,
}

struct Waiting {
    id: DocId,
    number: u64,
    place: BadRecord,
    cells: Vec<UntidyCell>,
}

impl Edits {
    pub fn new(are_expected: bool) -> Self {
        Self { are_expected, waiting: Vec::new(), typed: HashMap::new() }
    }

    pub async fn add(&mut self, record: &mut Record, remote: Option<&Remote>) -> Result<()> {
        let cells = std::mem::take(&mut record.untidy_cells);
        if !cells.is_empty() {
            let (id, place) = (record.document.id.clone(), record.place.clone());
            self.waiting.push(Waiting { id, number: record.number, place, cells });
        }
        if self.waiting.len() >= RECORDS_A_LOOKUP { self.judge_waiting(remote).await } else { Ok(()) }
    }

    pub async fn judge_waiting(&mut self, remote: Option<&Remote>) -> Result<()> {
        let mut held = HashMap::new();
        if let Some(remote) = remote.filter(|_| !self.waiting.is_empty()) {
            let filter = json!({"in": {"_id": Vec::from_iter(self.waiting.iter().map(|it| &it.id))}});
            let is_wanted =
                |name: &&String| self.waiting.iter().flat_map(|it| &it.cells).any(|it| it.name == **name);
            let wanted = remote.schema.attributes.keys().filter(is_wanted).cloned().collect();
            let hits = documents_passing(remote, filter, None, wanted).await?;
            held.extend(hits.into_iter().map(|hit| (hit.id, hit.attributes.unwrap_or_default())));
        }
        for Waiting { id, number, place, cells } in self.waiting.drain(..) {
            for UntidyCell { name, exported, typed } in cells {
                let located = || {
                    format!("{}, {}: {name}: {:.200}", place.file, place.place, json!(exported).to_string())
                };
                match held.get(&id) {
                    Some(held) if held.get(&name) == Some(&exported) => {}
                    None if !self.are_expected => bail!(
                        "{}: it may be as it was exported, or have been typed in since; give --cells exported to \
                         take such cells as they stand, or --cells edited to tidy them",
                        located()
                    ),
                    _ => {
                        let value = typed.map_err(|fault| anyhow!("{}: {fault:#}", located()))?;
                        self.typed.entry(number).or_default().push((name, value));
                    }
                }
            }
        }
        Ok(())
    }

    /// For the second reading.
    pub fn tidy(&mut self, record: &mut Record) {
        for (name, value) in self.typed.remove(&record.number).unwrap_or_default() {
            match value {
                Some(value) => record.document.attributes.insert(name, value.into()),
                None => record.document.attributes.remove(&name),
            };
        }
    }
}

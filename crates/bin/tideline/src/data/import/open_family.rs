//! A load file's family that goes on in another batch, where the node no longer sees the rows of its messages.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tideline_api::{DocumentBody, LoadRequest, PurgedCopy, Removal, Vector};
use tideline_model::{DocId, Document, MailId, MailMessage, Tie};

use super::records::{FamilyKey, Record};
use crate::data::Remote;

/// A dry run has at most so many members to be judged, and so many rows that they may be attached to.
const MOST_ROWS: usize = 500;
/// The node looks at no more messages of one family.
const MOST_MESSAGES: usize = 100;

pub struct OpenFamily {
    pub key: FamilyKey,
    /// The members so far, with only their attributes.
    rows: BTreeMap<DocId, Document>,
    /// Those of them that have a Message-ID.
    messages: Vec<DocId>,
}

impl OpenFamily {
    pub fn new(key: FamilyKey, batch: &[Record]) -> Self {
        let mut family = Self { key, rows: BTreeMap::new(), messages: Vec::new() };
        family.add(batch);
        family
    }

    pub fn add(&mut self, batch: &[Record]) {
        for document @ Document { id, attributes, .. } in members(self.key, batch) {
            if self.messages.len() < MOST_MESSAGES && MailMessage::id_in(document).is_some() {
                self.messages.push(id.clone());
            }
            let row = Document { id: id.clone(), attributes: attributes.clone(), ..Document::default() };
            self.rows.insert(id.clone(), row);
        }
    }

    /// The members in the batch that the node would keep out if it had the whole family in one.
    pub async fn purged_copies(
        &self,
        remote: &Remote,
        batch: &[Record],
        bring_back: &[Removal],
    ) -> Result<Vec<PurgedCopy>> {
        let mut copies = Vec::new();
        if self.messages.is_empty() {
            return Ok(copies);
        }
        for members in members(self.key, batch).chunks(MOST_ROWS) {
            let ids = BTreeSet::from_iter(members.iter().map(|it| &it.id));
            let rows = self.holders(members).into_iter().chain(members.iter().copied());
            let documents = rows.map(|it| DocumentBody::new(it.clone(), Vector::Packed)).collect();
            let request = LoadRequest {
                documents,
                bring_back: bring_back.to_vec(),
                dry_run: true,
                ..Default::default()
            };
            copies.extend(
                remote.load(&request).await?.purged_copies.into_iter().filter(|it| ids.contains(&it.id)),
            );
        }
        Ok(copies)
    }

    /// The family's messages, and the parents through which they may hold these members.
    fn holders<'a>(&'a self, members: &[&'a Document]) -> Vec<&'a Document> {
        let parents =
            |row: &'a Document| Tie::families_of(row).filter_map(|it| self.rows.get(&DocId::from(it.1)));
        let mut met = BTreeSet::from_iter(members.iter().map(|it| &it.id));
        let mut open = Vec::from_iter(members.iter().flat_map(|it| parents(it)));
        open.extend(self.messages.iter().rev().map(|id| &self.rows[id]));
        let mut holders = Vec::new();
        while let Some(row) = open.pop().filter(|_| holders.len() < MOST_ROWS) {
            if met.insert(&row.id) {
                holders.push(row);
                open.extend(parents(row));
            }
        }
        holders
    }
}

/// The node finds the family of exported mail by its ids.
fn members(key: FamilyKey, batch: &[Record]) -> Vec<&Document> {
    let members = batch.iter().filter(|it| it.family_key == Some(key)).map(|it| &it.document);
    members.filter(|it| MailId::parse(it.id.as_str()).is_none()).collect()
}

//! Gives the threads of an import the names that they already have in the collection.
//!
//! A thread is named after the earliest of its messages that an import can see, and another custodian's mail may
//! begin earlier or later in it.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use serde_json::json;
use tideline_api::Attribute;
use tideline_files::Fields;
use tideline_model::{AttributeKind, DocId, Value};

use super::recognition::names_custodian;
use super::records::{Record, family_of};
use super::standing::{RECORDS_A_LOOKUP, documents_passing};
use crate::data::Remote;

pub struct Threads {
    /// The attributes that hold a message's Message-ID and its thread.
    attributes: [String; 2],
    /// By its Message-ID, the thread that each message has within the import.
    own: HashMap<String, String>,
    /// Likewise in the collection.
    held: HashMap<String, String>,
    /// The collection's name for each of the import's threads.
    names: HashMap<String, String>,
    /// The thread of the message whose family is being renamed.
    current: Option<String>,
    scope: Option<Attribute>,
}

impl Threads {
    pub fn new(fields: &Fields) -> Self {
        let attributes = ["message_id", "thread"].map(|name| fields.attribute_of(name).to_owned());
        let (own, held, names) = Default::default();
        Self { attributes, own, held, names, current: None, scope: None }
    }

    pub fn observe(&mut self, record: &Record, remote: &Remote) {
        if let Some([Some(id), Some(thread)]) = self.of_message(record) {
            self.own.insert(id.clone(), thread.clone());
            // A thread runs through the mail of all custodians, but stays within its matter.
            let matter = remote.schema.cluster_by.as_ref().filter(|name| !names_custodian(name));
            self.scope =
                matter.and_then(|name| record.document.attributes.get(name)).cloned().map(Into::into);
        }
    }

    /// Finds the collection's copies, parents and replies of the messages. Only those for which `counts` holds are heeded.
    pub async fn look_up(&mut self, remote: &Remote, counts: impl Fn(&DocId) -> bool) -> Result<()> {
        if self.attributes.iter().any(|it| remote.schema.attributes.get(it) != Some(&AttributeKind::Keyword))
        {
            return Ok(());
        }
        let own_names = HashSet::<&String>::from_iter(self.own.values());
        let sought = self.own.keys().filter(|id| !own_names.contains(id)).chain(own_names.iter().copied());
        for chunk in Vec::from_iter(sought).chunks(RECORDS_A_LOOKUP) {
            let filter = json!({"or": self.attributes.each_ref().map(|name| json!({"in": {name: chunk}}))});
            let hits =
                documents_passing(remote, filter, self.scope.clone(), self.attributes.to_vec()).await?;
            for hit in hits.iter().filter(|hit| family_of(&hit.id) == hit.id.as_str()) {
                let value = |name| match hit.attributes.as_ref()?.get(name)? {
                    Attribute::Keyword(value) => Some(value),
                    _ => None,
                };
                let [Some(id), Some(thread)] = self.attributes.each_ref().map(value) else { continue };
                // A thread that rests on a subject may have its replies in another mailbox.
                if !counts(&hit.id) && !thread.starts_with("subject-") {
                    continue;
                }
                self.held.entry(id.clone()).or_insert_with(|| thread.clone());
                for link in [id, thread] {
                    let Some(own) = self.own.get(link).or(own_names.get(link).copied()) else { continue };
                    if own == thread || !self.names.contains_key(own) {
                        self.names.insert(own.clone(), thread.clone());
                    }
                }
            }
        }
        Ok(())
    }

    /// Has each of the import's threads get a single name, even if that parts a copy from its original.
    pub fn keep_whole(&mut self) {
        self.held.clear();
    }

    /// Takes each record of mail in order. A copy keeps to its original even if the collection has their thread in pieces.
    pub fn rename(&mut self, record: &mut Record) {
        if let Some([id, thread]) = self.of_message(record) {
            self.current = id.and_then(|id| self.held.get(id)).or_else(|| self.names.get(thread?)).cloned();
            // Later replies without headers can find their thread only by this name.
            self.current.take_if(|_| thread.is_some_and(|it| it.starts_with("subject-")));
        }
        if let Some((value, name)) =
            record.document.attributes.get_mut(&self.attributes[1]).zip(self.current.clone())
        {
            *value = Value::Keyword(name);
        }
    }

    /// `None` for an attachment.
    fn of_message<'a>(&self, record: &'a Record) -> Option<[Option<&'a String>; 2]> {
        let value = |name| match record.document.attributes.get(name)? {
            Value::Keyword(value) => Some(value),
            _ => None,
        };
        (record.family() == record.document.id).then(|| self.attributes.each_ref().map(value))
    }
}

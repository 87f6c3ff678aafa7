//! Finds the documents that a new message may be, because they came from its file by another folder, with another
//! `--set`, or before that was written anew. Adding it would make a copy that lacks their tags.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, HitBody};
use tideline_files::{Fields, is_message_id};
use tideline_model::{AttributeKind, DocId, Value, names_custodian};

use super::records::{Record, family_of};
use super::standing::{documents_passing, given_scope};
use crate::data::Remote;

/// Copies of a message agree in the first of these that it has.
const KEYS: [&str; 2] = ["message_id", "body_digest"];

/// A document that may be another form of a message.
pub struct StoredCopy {
    pub id: DocId,
    pub source: String,
    /// Whether it is of the same custodian and matter.
    pub has_same_owner: bool,
}

/// By the id of the message.
pub type Copies = HashMap<DocId, Vec<StoredCopy>>;

pub async fn copies_of(remote: &Remote, fields: &Fields, mut messages: Vec<&Record>) -> Result<Copies> {
    let (schema, source) = (&remote.schema, fields.attribute_of("source"));
    let is_keyword = |name: &str| schema.attributes.get(name) == Some(&AttributeKind::Keyword);
    let mut copies = Copies::new();
    for name in
        KEYS.map(|it| fields.attribute_of(it)).into_iter().filter(|it| is_keyword(it) && is_keyword(source))
    {
        let mut sought = HashMap::<&String, Vec<&Record>>::new();
        for message in std::mem::take(&mut messages) {
            match message.document.attributes.get(name) {
                Some(Value::Keyword(key)) if is_message_id(key) => {
                    sought.entry(key).or_default().push(message)
                }
                _ => messages.push(message),
            }
        }
        let Some(any) = sought.values().flatten().next() else { continue };
        let given = |name: &String| any.document.attributes.get(name).cloned().map(Attribute::from);
        let owners = Vec::from_iter(fields.constants.keys().filter(|it| names_owner(it)));
        let scope = given_scope(remote, fields, any);
        let wanted = owners.iter().map(|it| it.as_str()).chain([name, source]);
        let wanted = BTreeSet::from_iter(wanted.filter(|&it| schema.attributes.contains_key(it)));
        let filter = json!({"in": {name: Vec::from_iter(sought.keys())}});
        let wanted = wanted.into_iter().map(str::to_owned).collect();
        for HitBody { id, attributes, .. } in
            documents_passing(remote, filter, (scope, sought.values().flatten().copied()), wanted).await?
        {
            let held = attributes.unwrap_or_default();
            let has_same_owner = owners.iter().all(|name| held.get(*name) == given(name).as_ref());
            if let [Some(Attribute::Keyword(key)), Some(Attribute::Keyword(source))] =
                [name, source].map(|it| held.get(it))
                && family_of(&id) == id.as_str()
            {
                for message in sought.get(key).into_iter().flatten() {
                    let copy = StoredCopy { id: id.clone(), source: source.clone(), has_same_owner };
                    copies.entry(message.document.id.clone()).or_default().push(copy);
                }
            }
        }
    }
    Ok(copies)
}

/// The file and the number in the `source` of a mailbox's message.
pub fn name_and_number(source: &str) -> Option<(&str, u64)> {
    let (name, place) = source.rsplit_once('#')?;
    Some((name, place.split('.').next()?.parse().ok()?))
}

/// Another custodian or matter has its own copy of a mailbox.
fn names_owner(attribute: &str) -> bool {
    names_custodian(attribute) || attribute.to_lowercase().contains("matter")
}

impl StoredCopy {
    /// Whether it is the same owner's, and came from the message's file or maildir.
    pub fn may_be(&self, message: &Record) -> bool {
        let identity = &message.origin().identity;
        let name = name_and_number(&self.source).map_or(&*self.source, |it| it.0);
        let is_of_file = identity.file.names.iter().any(|it| it == name)
            || Path::new(name).ancestors().nth(2) == Some(Path::new(&identity.mailbox()));
        self.has_same_owner && is_of_file
    }
}

//! Finds the documents that a new message may be, because they came from its file by another folder or with another
//! `--set`. Adding it would make a copy that lacks their tags.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, HitBody};
use tideline_files::{Fields, Identity};
use tideline_model::{AttributeKind, DocId, Value};

use super::records::{Record, family_of};
use super::standing::documents_passing;
use crate::data::Remote;

/// Copies of a message agree in the first of these that it has.
const KEYS: [&str; 2] = ["message_id", "body_digest"];

/// The ids and the `source` of such documents, by the id of the message.
pub type Copies = HashMap<DocId, Vec<(DocId, String)>>;

pub async fn copies_of(remote: &Remote, fields: &Fields, messages: Vec<&Record>) -> Result<Copies> {
    copies_where(remote, fields, messages, may_be).await
}

/// The copies of the same custodian and matter that pass a test of the message, the copy's id and its `source`.
pub async fn copies_where(
    remote: &Remote,
    fields: &Fields,
    mut messages: Vec<&Record>,
    passes: fn(&Record, &DocId, &str) -> bool,
) -> Result<Copies> {
    let (schema, source) = (&remote.schema, fields.attribute_of("source"));
    let is_keyword = |name: &str| schema.attributes.get(name) == Some(&AttributeKind::Keyword);
    let mut copies = Copies::new();
    for name in
        KEYS.map(|it| fields.attribute_of(it)).into_iter().filter(|it| is_keyword(it) && is_keyword(source))
    {
        let mut sought = HashMap::<&String, Vec<&Record>>::new();
        for message in std::mem::take(&mut messages) {
            match message.document.attributes.get(name) {
                Some(Value::Keyword(key)) => sought.entry(key).or_default().push(message),
                _ => messages.push(message),
            }
        }
        let Some(any) = sought.values().flatten().next() else { continue };
        let given = |name: &String| any.document.attributes.get(name).cloned().map(Attribute::from);
        let owners = Vec::from_iter(fields.constants.keys().filter(|it| names_owner(it)));
        let scope =
            schema.cluster_by.as_ref().filter(|it| fields.constants.contains_key(*it)).and_then(given);
        let wanted = owners.iter().map(|it| it.as_str()).chain([name, source]);
        let wanted = BTreeSet::from_iter(wanted.filter(|&it| schema.attributes.contains_key(it)));
        let filter = json!({"in": {name: Vec::from_iter(sought.keys())}});
        let wanted = wanted.into_iter().map(str::to_owned).collect();
        for HitBody { id, attributes, .. } in documents_passing(remote, filter, scope, wanted).await? {
            let held = attributes.unwrap_or_default();
            let is_anothers = owners.iter().any(|name| held.get(*name) != given(name).as_ref());
            if let [Some(Attribute::Keyword(key)), Some(Attribute::Keyword(source))] =
                [name, source].map(|it| held.get(it))
                && !is_anothers
                && family_of(&id) == id.as_str()
            {
                for message in sought.get(key).into_iter().flatten().filter(|it| passes(it, &id, source)) {
                    copies.entry(message.document.id.clone()).or_default().push((id.clone(), source.clone()));
                }
            }
        }
    }
    Ok(copies)
}

pub fn names_custodian(attribute: &str) -> bool {
    attribute.to_lowercase().contains("custodian")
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

/// Whether the document came from the message's file or maildir, and its id doesn't show it to be of other bytes.
fn may_be(message: &Record, id: &DocId, source: &str) -> bool {
    let identity = &message.origin().identity;
    let name = name_and_number(source).map_or(source, |it| it.0);
    let is_of_file = identity.file.names.iter().any(|it| it == name)
        || Path::new(name).ancestors().nth(2) == Some(Path::new(&identity.mailbox()));
    let own_stem = Identity::stem_of(message.document.id.as_str());
    is_of_file && Identity::stem_of(id.as_str()).is_none_or(|it| Some(it) == own_stem)
}

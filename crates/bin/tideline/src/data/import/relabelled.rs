//! Finds a mailbox that the collection has with other values of `--set`.
//!
//! Those values are part of every id. So all of its messages look new, the purged ones too, and only the copies
//! that are still there give it away.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, HitBody};
use tideline_files::Fields;
use tideline_model::{AttributeKind, DocId, Value};

use super::recognition::{identity_of, name_and_number, names_custodian};
use super::records::{Record, family_of};
use super::standing::documents_passing;
use crate::data::Remote;

/// Copies of a message agree in the first of these that it has.
const KEYS: [&str; 2] = ["message_id", "body_digest"];

pub struct Relabelled<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    /// The mailboxes and folders of which the collection knows a message as this import names it.
    known: HashSet<String>,
    /// For those that have a copy in the collection, which that is.
    copies: HashMap<String, DocId>,
    /// Likewise for copies that lack a value of this `--set`. Those count even beside known messages.
    with_other_values: HashMap<String, DocId>,
}

impl<'a> Relabelled<'a> {
    pub fn new(remote: &'a Remote, fields: &'a Fields) -> Self {
        Self {
            remote,
            fields,
            known: HashSet::new(),
            copies: HashMap::new(),
            with_other_values: HashMap::new(),
        }
    }

    /// `is_known` takes the place of a record.
    pub async fn observe(&mut self, records: &[Record], is_known: impl Fn(usize) -> bool) -> Result<()> {
        let messages = || records.iter().enumerate().filter(|(_, it)| it.family() == it.document.id);
        self.known.extend(messages().filter(|it| is_known(it.0)).map(|it| home_of(it.1)));
        let mut unknown = Vec::from_iter(messages().filter(|it| !is_known(it.0)).map(|it| it.1));
        let (schema, source) = (&self.remote.schema, self.fields.attribute_of("source"));
        let is_keyword = |name: &str| schema.attributes.get(name) == Some(&AttributeKind::Keyword);
        for name in KEYS.map(|it| self.fields.attribute_of(it)) {
            let mut sought = HashMap::<&String, Vec<&Record>>::new();
            for message in std::mem::take(&mut unknown) {
                match message.document.attributes.get(name) {
                    Some(Value::Keyword(key)) => sought.entry(key).or_default().push(message),
                    _ => unknown.push(message),
                }
            }
            if is_keyword(name) && is_keyword(source) {
                self.look_up(name, sought).await?;
            }
        }
        Ok(())
    }

    async fn look_up(&mut self, name: &str, sought: HashMap<&String, Vec<&Record>>) -> Result<()> {
        let Some(any) = sought.values().flatten().next() else { return Ok(()) };
        let (schema, source) = (&self.remote.schema, self.fields.attribute_of("source"));
        let given = |name: &String| any.document.attributes.get(name).cloned().map(Attribute::from);
        let constants = || self.fields.constants.keys();
        let scope = schema.cluster_by.as_ref().filter(|it| self.fields.constants.contains_key(*it));
        let filter = json!({"in": {name: Vec::from_iter(sought.keys())}});
        let wanted = constants().map(String::as_str).chain([name, source]);
        let wanted = BTreeSet::from_iter(wanted.filter(|&it| schema.attributes.contains_key(it)));
        let wanted = wanted.into_iter().map(str::to_owned).collect();
        let hits = documents_passing(self.remote, filter, scope.and_then(given), wanted).await?;
        let has_had_purge = !hits.is_empty() && self.remote.describe().await?.last_purge.0 > 0;
        for HitBody { id, attributes, .. } in hits {
            let held = attributes.unwrap_or_default();
            let differs = |name: &String| held.get(name) != given(name).as_ref();
            // A copy without a custodian passes for another's, unless that might undo a purge.
            let may_be_added = |it: &String| has_had_purge && names_custodian(it) && !held.contains_key(it);
            let is_anothers = constants().any(|it| names_owner(it) && differs(it) && !may_be_added(it));
            let [Some(Attribute::Keyword(key)), Some(Attribute::Keyword(source))] =
                [name, source].map(|it| held.get(it))
            else {
                continue;
            };
            if is_anothers || family_of(&id) != id.as_str() {
                continue;
            }
            let is_comparable = |it: &&String| {
                !matches!(schema.attributes.get(*it), Some(AttributeKind::Keywords | AttributeKind::Text))
            };
            let has_other_values = constants().filter(is_comparable).any(differs);
            let by_any_folder = has_other_values && constants().any(|it| names_custodian(it));
            for message in
                sought.get(key).into_iter().flatten().filter(|it| is_from(it, source, by_any_folder))
            {
                // The same import may be running twice.
                self.known.extend((id == message.document.id).then(|| home_of(message)));
                let copies = if has_other_values { &mut self.with_other_values } else { &mut self.copies };
                copies.entry(home_of(message)).or_insert_with(|| id.clone());
            }
        }
        Ok(())
    }

    /// Why the unknown messages of this home may not be new. It can be asked once all have been observed.
    pub fn doubt(&self, home: &str) -> Option<String> {
        let copy = self
            .copies
            .get(home)
            .filter(|_| !self.known.contains(home))
            .or(self.with_other_values.get(home))?;
        Some(format!(
            "its mailbox seems to be in the collection with other values of --set, as {copy} shows. If it is the same \
             mail, give just the --set of that import, and if it is another custodian's, give --set custodian=NAME. \
             --new-mail adds it in any case, without tags and with the messages that were purged"
        ))
    }
}

/// Another custodian or matter has its own copy of a mailbox.
fn names_owner(attribute: &str) -> bool {
    names_custodian(attribute) || attribute.to_lowercase().contains("matter")
}

/// The message's mailbox or maildir, or else the folder of its file.
pub fn home_of(message: &Record) -> String {
    let identity = identity_of(message);
    match identity.file.mailbox() {
        name if identity.place.is_some() || name != identity.file.names[0] => name,
        name => name.rsplit_once('/').unwrap_or_default().0.to_owned(),
    }
}

/// Whether a document with this `source` came from the message's file, or from its maildir.
fn is_from(message: &Record, source: &str, by_any_folder: bool) -> bool {
    let file = &identity_of(message).file;
    let name = name_and_number(source).map_or(source, |it| it.0);
    name == file.names[0]
        || (by_any_folder && file.names.iter().any(|it| it == name))
        || Path::new(name).ancestors().nth(2) == Some(Path::new(&file.mailbox()))
}

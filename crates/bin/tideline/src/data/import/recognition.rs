//! Finds the id under which a collection has or had a message, if that is not the message's own.
//!
//! Its file may have been given by another folder, or its document may have a numbered id, which depends on the place
//! that the message had in its mailbox. Documents that are there show those places in their `source`. Nothing is left
//! of a purged one but its id, so the message is tried at the numbers that it is likeliest to have had.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, HitBody};
use tideline_files::{Fields, Identity, MailFile, Place};
use tideline_model::{DocId, Value};

use super::records::{Held, Record};
use super::standing::{Standing, documents_passing, standings};
use crate::data::Remote;

/// How many numbers are tried past the highest that is known to have had a document.
const NUMBERS_PAST_THE_END: u64 = 300;
/// New mail comes in runs. After so many unknown messages in a row, only a few numbers are tried for each.
const THOROUGH_TRIES: u32 = 5;
const FEW_NUMBERS: usize = 4;
/// The attributes in which two copies of a message agree, even if a mail program has changed the flags of one.
const CONTENT: [&str; 8] = ["message_id", "subject", "from", "to", "cc", "bcc", "sent", "body_digest"];

/// How a collection has or had a message.
pub enum Known {
    /// The id follows from the message's bytes.
    As(Held),
    /// It may be this document, or as well another copy.
    Perhaps(DocId),
}

pub struct Recognizer<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    /// A document stands for only one message of the input.
    claimed: HashSet<DocId>,
    /// The names of the files that the collection knows just so. Without a custodian, any other name is another's file.
    known_files: HashSet<String>,
    mailbox: Mailbox,
    /// The mailboxes and maildirs of the input whose mail the collection has or had under numbered ids.
    pub numbered_mailboxes: HashSet<String>,
}

/// What is known of the numbered ids of the mailbox that is being read.
#[derive(Default)]
struct Mailbox {
    file: Arc<MailFile>,
    /// The name with which its numbered ids were made, if it is known to have any.
    name: Option<String>,
    /// Its documents by [`Recognizer::key`], once they have been listed.
    held: Option<HashMap<Option<String>, Vec<HitBody>>>,
    /// The numbers that are accounted for.
    numbers: BTreeSet<u64>,
    /// The number that the last recognized message had.
    last_number: u64,
    /// How many messages have been tried since.
    tries: u32,
}

impl<'a> Recognizer<'a> {
    pub fn new(remote: &'a Remote, fields: &'a Fields) -> Self {
        Self {
            remote,
            fields,
            claimed: HashSet::new(),
            known_files: HashSet::new(),
            mailbox: Mailbox::default(),
            numbered_mailboxes: HashSet::new(),
        }
    }

    /// Returns, by their own ids, those of the messages that are known under another.
    pub async fn recognize(&mut self, messages: &[&Record]) -> Result<BTreeMap<DocId, Known>> {
        let own = self.look_up(messages.iter().map(|&it| (it, it.document.id.clone())).collect()).await?;
        let (held, new): (Vec<&Record>, Vec<_>) =
            messages.iter().partition(|it| own.contains(&it.document.id));
        self.claimed.extend(own);
        let in_place = Vec::from_iter(new.iter().map(|it| ids_in_place(identity_of(it))));
        let asked = new.iter().zip(&in_place);
        let asked = asked.flat_map(|(&it, ids)| ids.iter().flatten().map(move |id| (it, id.0.clone())));
        let taken = self.look_up(asked.collect()).await?;
        let numbered =
            new.iter().zip(&in_place).filter(|(_, ids)| ids[0].iter().any(|it| taken.contains(&it.0)));
        let held = held.iter().chain(numbered.map(|it| it.0));
        if !self.has_custodian() {
            self.known_files.extend(held.map(|it| identity_of(it).file.names[0].clone()));
        }
        let mut known = BTreeMap::new();
        for (message, mut ids) in new.into_iter().zip(in_place) {
            let file = &identity_of(message).file;
            if !Arc::ptr_eq(file, &self.mailbox.file) {
                self.mailbox = Mailbox { file: file.clone(), ..Mailbox::default() };
            }
            let mut found = self.claim(ids.remove(0), &taken);
            if found.is_none() && !self.known_files.contains(&file.names[0]) {
                found = self.claim(ids.concat(), &taken).map(|it| self.by_another_name(it));
            }
            if found.is_none() {
                found = self.find_moved(message).await?;
                if self.mailbox.name.as_ref() != file.names.first() {
                    found = found.map(|it| self.by_another_name(it));
                }
            }
            let identity = identity_of(message);
            let is_numbered = match &found {
                Some(Known::As(held)) => {
                    !file.names.iter().flat_map(|it| identity.ids_by(it)).any(|id| id == held.id)
                }
                _ => self
                    .mailbox
                    .name
                    .as_ref()
                    .is_some_and(|name| *name == file.names[0] || self.has_custodian()),
            };
            self.numbered_mailboxes.extend(is_numbered.then(|| file.mailbox()));
            known.extend(found.map(|found| (message.document.id.clone(), found)));
        }
        Ok(known)
    }

    pub fn has_custodian(&self) -> bool {
        self.fields.constants.keys().any(|it| names_custodian(it))
    }

    /// `Inbox` and `skilling/Inbox` are one file for certain only if they are of one custodian.
    fn by_another_name(&self, known: Known) -> Known {
        match known {
            Known::As(held) if !self.has_custodian() => Known::Perhaps(held.id),
            known => known,
        }
    }

    /// Those of the ids that the collection has or had.
    async fn look_up(&self, ids: Vec<(&Record, DocId)>) -> Result<BTreeSet<DocId>> {
        let all = standings(self.remote, ids, &[]).await?;
        Ok(all.into_iter().filter(|it| it.1 != Standing::New).map(|it| it.0).collect())
    }

    /// Takes the first of the ids that is `taken` in the collection, and still free for a message of the input.
    fn claim(&mut self, ids: Vec<(DocId, String)>, taken: &BTreeSet<DocId>) -> Option<Known> {
        let (id, source) =
            ids.into_iter().find(|(id, _)| taken.contains(id) && !self.claimed.contains(id))?;
        self.claimed.insert(id.clone());
        let Some((name, number)) = name_and_number(&source) else {
            return Some(Known::As(Held { id, source: None }));
        };
        self.mailbox.name = Some(name.to_owned());
        self.mailbox.numbers.insert(number);
        (self.mailbox.last_number, self.mailbox.tries) = (number, 0);
        Some(Known::As(Held { id, source: Some((self.fields.attribute_of("source").to_owned(), source)) }))
    }

    async fn find_moved(&mut self, message: &Record) -> Result<Option<Known>> {
        let Some(place) = identity_of(message).place else { return Ok(None) };
        if self.mailbox.held.is_none() {
            self.list_mailbox(message).await?;
        }
        let key = self.key(|name| message.document.attributes.get(name).cloned());
        let namesakes =
            self.mailbox.held.as_ref().and_then(|held| held.get(&key)).cloned().unwrap_or_default();
        let sources = namesakes.iter().filter_map(|hit| self.source_of(hit));
        let ids = numbered_ids(identity_of(message), sources);
        if let Some(found) = self.claim(ids, &namesakes.iter().map(|hit| hit.id.clone()).collect()) {
            return Ok(Some(found));
        }
        if let Some(found) = self.try_free_numbers(message, place).await? {
            return Ok(Some(found));
        }
        let alike =
            namesakes.into_iter().find(|it| !self.claimed.contains(&it.id) && self.is_alike(message, it));
        Ok(alike.map(|hit| Known::Perhaps(hit.id)))
    }

    async fn try_free_numbers(&mut self, message: &Record, place: Place) -> Result<Option<Known>> {
        let mailbox = &mut self.mailbox;
        mailbox.tries += 1;
        let is_thorough = mailbox.tries <= THOROUGH_TRIES;
        if mailbox.name.is_none() && !is_thorough {
            return Ok(None);
        }
        let name = mailbox.name.as_ref().unwrap_or(&mailbox.file.names[0]).clone();
        let end = mailbox.numbers.last().unwrap_or(&0) + NUMBERS_PAST_THE_END;
        // A document from an earlier state of the mailbox may have the same number.
        let next = mailbox.last_number + 1..=mailbox.last_number + NUMBERS_PAST_THE_END;
        // A message that is joined to another has that one's number.
        let is_free = |number: &u64| match place.piece {
            1 => !mailbox.numbers.contains(number) || (is_thorough && next.contains(number)),
            _ => *number == mailbox.last_number,
        };
        let free = (mailbox.last_number..=end).chain(1..mailbox.last_number).filter(is_free);
        let free = Vec::from_iter(free.take(if is_thorough { usize::MAX } else { FEW_NUMBERS }));
        for numbers in free.chunks(NUMBERS_PAST_THE_END as usize) {
            let sources = numbers.iter().map(|&number| Place { number, ..place }.source(&name));
            let ids = numbered_ids(identity_of(message), sources);
            let taken = self.look_up(ids.iter().map(|(id, _)| (message, id.clone())).collect()).await?;
            if let Some(found) = self.claim(ids, &taken) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Notes the documents of the message's mailbox that have numbered ids.
    async fn list_mailbox(&mut self, message: &Record) -> Result<()> {
        let hits = self.numbered_documents(message).await?;
        let sources = Vec::from_iter(hits.iter().filter_map(|hit| self.source_of(hit)));
        let places = Vec::from_iter(sources.iter().filter_map(|source| name_and_number(source)));
        let Mailbox { file, name, numbers, .. } = &mut self.mailbox;
        let listed = file.names.iter().find(|name| places.iter().any(|place| place.0 == *name));
        *name = name.take().or(listed.cloned());
        numbers.extend(places.iter().filter(|place| Some(place.0) == name.as_deref()).map(|place| place.1));
        let mut held = HashMap::<_, Vec<_>>::new();
        for hit in hits {
            held.entry(self.key(|name| self.value_of(&hit, name))).or_default().push(hit);
        }
        self.mailbox.held = Some(held);
        Ok(())
    }

    async fn numbered_documents(&self, message: &Record) -> Result<Vec<HitBody>> {
        let schema = &self.remote.schema;
        let source = self.fields.attribute_of("source");
        let Some((mut all, scope)) = same_constants(self.remote, self.fields, message)
            .filter(|_| schema.attributes.contains_key(source))
        else {
            return Ok(Vec::new());
        };
        let in_file =
            |name| json!({"range": {source: {"gte": format!("{name}#0"), "lt": format!("{name}#:")}}});
        let names = &self.mailbox.file.names[..];
        let names = if self.known_files.contains(&names[0]) { &names[..1] } else { names };
        all.push(json!({"or": Vec::from_iter(names.iter().map(in_file))}));
        let wanted =
            self.compared_attributes().chain([source]).filter(|it| schema.attributes.contains_key(*it));
        let wanted = BTreeSet::from_iter(wanted.map(str::to_owned)).into_iter().collect();
        let mut hits = documents_passing(self.remote, json!({"and": all}), scope, wanted).await?;
        hits.retain(|hit| Identity::is_numbered(&hit.id));
        Ok(hits)
    }

    fn compared_attributes(&self) -> impl Iterator<Item = &str> {
        let custodians = self.remote.schema.attributes.keys().filter(|name| names_custodian(name));
        let custodians = custodians.chain(self.fields.constants.keys());
        CONTENT.into_iter().map(|name| self.fields.attribute_of(name)).chain(custodians.map(String::as_str))
    }

    /// A collection may have been filled before it had an attribute for digests, or before a date's zone was explained.
    fn is_alike(&self, message: &Record, hit: &HitBody) -> bool {
        let held = |name| self.value_of(hit, name);
        let [id, digest, sent] =
            ["message_id", "body_digest", "sent"].map(|name| self.fields.attribute_of(name));
        let mut compared = self
            .compared_attributes()
            .filter(|&name| ![digest, sent].contains(&name) || held(name).is_some());
        let own = |name| message.document.attributes.get(name).cloned().and_then(comparable);
        (held(id).is_some() || held(digest).is_some())
            && compared.all(|name| held(name).and_then(comparable) == own(name))
    }

    /// The Message-ID, or else the subject.
    fn key(&self, value: impl Fn(&str) -> Option<Value>) -> Option<String> {
        let value = CONTENT[..2].iter().find_map(|name| value(self.fields.attribute_of(name)))?;
        serde_json::to_string(&Attribute::from(value)).ok()
    }

    fn source_of(&self, hit: &HitBody) -> Option<String> {
        match self.value_of(hit, self.fields.attribute_of("source"))? {
            Value::Keyword(source) => Some(source.to_string()),
            _ => None,
        }
    }

    fn value_of(&self, hit: &HitBody, name: &str) -> Option<Value> {
        hit.attributes.as_ref()?.get(name).cloned().map(Into::into)
    }
}

/// The conditions and the scope that find the documents with this record's values of `--set`. It is `None` if the
/// collection lacks one of those attributes.
pub fn same_constants(
    remote: &Remote,
    fields: &Fields,
    record: &Record,
) -> Option<(Vec<serde_json::Value>, Option<Attribute>)> {
    let (schema, attributes) = (&remote.schema, &record.document.attributes);
    let constants = attributes.iter().filter(|it| fields.constants.contains_key(it.0));
    let constants = constants.filter(|it| !matches!(it.1, Value::Keywords(_) | Value::Text(_)));
    let conditions = constants.map(|(name, it)| {
        schema.attributes.contains_key(name).then(|| json!({"eq": {name: Attribute::from(it.clone())}}))
    });
    let scope = schema.cluster_by.as_ref().and_then(|name| attributes.get(name)).cloned().map(Into::into);
    Some((conditions.collect::<Option<_>>()?, scope))
}

pub fn names_custodian(attribute: &str) -> bool {
    attribute.to_lowercase().contains("custodian")
}

/// A value in a form that is the same before and after it has been stored.
fn comparable(value: Value) -> Option<BTreeSet<String>> {
    match value {
        Value::Keywords(words) => Some(BTreeSet::from_iter(words)).filter(|words| !words.is_empty()),
        other => serde_json::to_string(&Attribute::from(other)).ok().map(|it| [it].into()),
    }
}

pub fn identity_of(message: &Record) -> &Identity {
    &message.mail_origin.as_ref().expect("only mail is recognized").identity
}

/// The ids that a message may have without having moved, for each name of its file. A numbered one comes with its `source`.
fn ids_in_place(identity: &Identity) -> Vec<Vec<(DocId, String)>> {
    let by_name = |name: &String| {
        let ids = identity.ids_by(name).map(|id| (id, String::new()));
        Vec::from_iter(ids.chain(numbered_ids(identity, identity.sources_by(name))))
    };
    identity.file.names.iter().map(by_name).collect()
}

fn numbered_ids(identity: &Identity, sources: impl IntoIterator<Item = String>) -> Vec<(DocId, String)> {
    let with_source =
        |source: String| identity.numbered_ids(&source).into_iter().map(move |id| (id, source.clone()));
    sources.into_iter().flat_map(with_source).collect()
}

pub fn name_and_number(source: &str) -> Option<(&str, u64)> {
    let (name, number) = source.rsplit_once('#')?;
    Some((name, number.parse().ok()?))
}

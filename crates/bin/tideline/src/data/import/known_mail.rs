//! Keeps an import from replacing mail that the collection has, and from taking two people's copies for one.
//!
//! A message's id depends on its bytes, on the end of its path and on `--set`. So `lay/Inbox` and
//! `skilling/Inbox` can give the same id, and only the user knows whether that is the same copy.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use tideline_api::{After, FilterBody, ScoreBits, SearchRequest};
use tideline_files::{MAIL_ID_PREFIX, MailOrigin, Reader};
use tideline_model::{DocId, Document, Score, Value};
use tokio::sync::OnceCell;

use super::batches::Record;
use super::removed_mail::{Novelty, Removal, has_purges, may_have_deleted, removed};
use super::totals::Totals;
use super::{Arguments, LOOKUPS_AT_ONCE};
use crate::data::Remote;

/// How many documents of one `source` are searched for a mailbox that was taken for one message.
const MAX_FORMER_DOCUMENTS: u32 = 100_000;
const HINT: &str = "import each custodian's mail with its own --set custodian=NAME, \
                    or give the folder that holds all custodians";
const LEFT_ALONE: &str = "and was left as it is to keep its tags; to read it anew, note the tags of its family, \
                          delete that and import it again with --bring-back deleted";
const MAY_BE_PURGED: &str = "an older version took a mailbox of this name for one message, and the collection has \
                             had a purge. If that was not of this mailbox, give --bring-back purged";
const MAY_BE_DELETED: &str = "a mailbox of this name was in the collection as one message, which was deleted. \
                              To add its messages in any case, give --bring-back deleted";

/// Reads all the mail before anything is written, and refuses it if one id may stand for two copies. Returns
/// `None` if there is no mail.
pub async fn check(arguments: &Arguments, remote: &Remote, is_resumed: bool) -> Result<Option<KnownMail>> {
    let sources: Vec<_> = arguments.input.sources()?.into_iter().filter(|source| source.is_mail()).collect();
    let has_mail = !sources.is_empty() && may_have_mail(remote).await;
    let names_custodian =
        arguments.input.set.iter().any(|(name, _)| name.to_lowercase().contains("custodian"));
    let may_repeat = is_resumed || arguments.repeat || names_custodian;
    let may_be_held = arguments.repeat || (has_mail && may_repeat);
    let novelty = match (arguments.repeat, names_custodian) {
        (true, _) => Novelty::Repeat,
        (false, true) => Novelty::Unknown,
        (false, false) => Novelty::GivenAsNew,
    };
    let known = KnownMail::new(arguments, novelty, may_be_held);
    let must_be_new = has_mail && !may_repeat;
    if sources.len() > 1 || must_be_new {
        let mut places = BTreeMap::new();
        for source in &sources {
            let mut reader = Reader::open(source, &arguments.input.options(), remote.schema.clone())?;
            let messages = messages(&mut reader, must_be_new.then_some((&known, remote))).await?;
            if must_be_new {
                refuse_known(remote, &messages)
                    .await
                    .map_err(|it| it.context(source.path.display().to_string()))?;
            }
            let Some(other) = messages.iter().find_map(|it| places.insert(it.ids[0].clone(), &source.path))
            else {
                continue;
            };
            bail!(
                "{} and {} have the same message under the same name, and it would become one document; {HINT}",
                other.display(),
                source.path.display()
            );
        }
    }
    Ok((!sources.is_empty()).then_some(known))
}

/// The first valid document of each family. Bad records are left for the import itself to report.
async fn messages(reader: &mut Reader, lookup: Option<(&KnownMail, &Remote)>) -> Result<Vec<MailOrigin>> {
    let mut messages: Vec<MailOrigin> = Vec::new();
    while let Some(record) = reader.next_document()? {
        let Ok(document) = record else { continue };
        if messages.last().is_none_or(|message| family_of(&message.ids[0]) != family_of(&document.id))
            && let Some(mut origin) = reader.mail_origin(&document.id)
        {
            if let Some((known, remote)) = lookup {
                known.add_former_ids(remote, &mut origin, &document).await?;
            }
            messages.push(origin);
        }
    }
    Ok(messages)
}

/// The id of the message that a document is, or is attached to.
fn family_of(id: &DocId) -> &str {
    id.as_str().split('.').next().unwrap_or_default()
}

/// What the collection has in the place of a message or an attachment.
async fn held(remote: &Remote, origin: &MailOrigin) -> Result<Option<Document>> {
    for id in &origin.ids {
        if let Some(document) = remote.document(id, None).await? {
            return Ok(Some(document));
        }
    }
    Ok(None)
}

async fn refuse_known(remote: &Remote, messages: &[MailOrigin]) -> Result<()> {
    let mut found = stream::iter(messages).map(|origin| held(remote, origin)).buffered(LOOKUPS_AT_ONCE);
    while let Some(document) = found.try_next().await? {
        let Some(Document { id, .. }) = document else { continue };
        bail!(
            "{} already has {id}, which is the same message from a file of the same name. Nothing was written.\n\
             If this is another custodian's copy, {HINT}.\n\
             If it is the same mail again, give --repeat, which adds only what is missing",
            remote.name
        );
    }
    Ok(())
}

/// One listing spares a first import from looking up every message. A key that may not list has to look.
async fn may_have_mail(remote: &Remote) -> bool {
    let after = After { score_bits: Some(ScoreBits(Score::ZERO)), sort: None, id: MAIL_ID_PREFIX.into() };
    let request = SearchRequest { k: Some(1), after: Some(after), ..Default::default() };
    let Ok(answer) = remote.search(&request).await else { return true };
    answer.hits.iter().any(|hit| hit.id.as_str().starts_with(MAIL_ID_PREFIX))
}

/// Compares mail that is imported again with what the collection has, or has had.
pub struct KnownMail {
    /// The attributes that `--set` names.
    constants: Vec<String>,
    /// Whether the collection may have some of this mail now. If not, it may still have had some.
    may_be_held: bool,
    novelty: Novelty,
    brings_back: Vec<Removal>,
    /// The last family of which the collection has an attachment that differs from the one read.
    doubtful_family: String,
    /// The last mailbox that may have been one document, by the id that it would have had, and the doubt about it.
    last_host: Option<(DocId, Option<&'static str>)>,
    /// It is asked only once, since the node goes through every deletion for it.
    has_hidden_deletions: OnceCell<bool>,
}

impl KnownMail {
    fn new(arguments: &Arguments, novelty: Novelty, may_be_held: bool) -> Self {
        Self {
            constants: arguments.input.set.iter().map(|(name, _)| name.clone()).collect(),
            may_be_held,
            novelty,
            brings_back: arguments.bring_back.clone(),
            doubtful_family: String::new(),
            last_host: None,
            has_hidden_deletions: OnceCell::new(),
        }
    }

    /// Leaves out the mail that the collection has, since an upsert would remove its tags, and the mail that was
    /// removed from it on purpose.
    pub async fn leave_out(
        &mut self,
        remote: &Remote,
        records: Vec<Record>,
        totals: &mut Totals,
    ) -> Result<Vec<Record>> {
        let lookups = stream::iter(records).map(|record| self.look_up(remote, record));
        let found: Vec<_> = lookups.buffered(LOOKUPS_AT_ONCE).try_collect().await?;
        if self.novelty == Novelty::Unknown && found.iter().any(|(_, held)| held.is_some()) {
            self.novelty = Novelty::Repeat;
        }
        let missing = found.iter().filter(|(_, held)| held.is_none());
        let origins = missing.filter_map(|(record, _)| record.mail_origin.as_ref());
        let ids = origins.flat_map(ids_with_family).collect();
        let removed =
            removed(remote, ids, &self.brings_back, self.novelty, &self.has_hidden_deletions).await?;
        let mut new = Vec::new();
        for (record, held) in found {
            let id = &record.document.id;
            let Some(mut origin) = record.mail_origin.clone() else {
                new.push(record);
                continue;
            };
            let is_removed = ids_with_family(&origin).any(|id| removed.contains(&id));
            // The mailbox may have been one document at several times, and only one of those may be left.
            let is_held = held.as_ref().is_some_and(|held| !is_from_other_bytes(held, &origin));
            let doubt =
                self.doubt_about_mailbox(remote, &origin, &record.document, is_held, is_removed).await?;
            origin.record.reason = match held {
                Some(held) if origin.former_hosts.contains(id) && !covers(&record.document, &held) => {
                    format!("{id} is in the collection with the text of the next message, {LEFT_ALONE}")
                }
                Some(held) if covers(&held, &record.document) => {
                    totals.known += 1;
                    continue;
                }
                Some(held) => {
                    if family_of(&held.id) != held.id.as_str() {
                        self.doubtful_family = family_of(id).to_owned();
                    }
                    format!("{} is in the collection with less of its content, {LEFT_ALONE}", held.id)
                }
                None if is_removed => {
                    "it or its message was deleted or purged from the collection; see --bring-back".into()
                }
                None if doubt.is_some() => doubt.unwrap_or_default().into(),
                None if family_of(id) == self.doubtful_family => {
                    format!("it may be in the collection under another number, {LEFT_ALONE}")
                }
                None => {
                    new.push(record);
                    continue;
                }
            };
            totals.reject_accepted(id, &origin.record)?;
        }
        Ok(new)
    }

    /// Why a message is left out, if its mailbox may have been removed as one document. That had its id from the
    /// bytes that the file had then. Its `source` and the values of `--set` lead to a deleted one, but nothing leads
    /// to a purged one. The first message that is read decides for all.
    async fn doubt_about_mailbox(
        &mut self,
        remote: &Remote,
        origin: &MailOrigin,
        read: &Document,
        is_held: bool,
        is_removed: bool,
    ) -> Result<Option<&'static str>> {
        let Some((source, host)) = origin.former_source.as_ref().zip(origin.former_hosts.first()) else {
            return Ok(None);
        };
        if let Some((_, doubt)) = self.last_host.as_ref().filter(|(last, _)| last == host) {
            return Ok(*doubt);
        }
        let is_unwanted = |removal| !is_held && !self.brings_back.contains(&removal);
        let doubt = if is_unwanted(Removal::Deleted)
            && may_have_deleted(remote, self.former_document(source, read)?).await?
        {
            Some(MAY_BE_DELETED)
        } else {
            (is_unwanted(Removal::Purged) && !is_removed && has_purges(remote).await?)
                .then_some(MAY_BE_PURGED)
        };
        self.last_host = Some((host.clone(), doubt));
        Ok(doubt)
    }

    /// A filter for the one document that a mailbox was. Its `source` may have been renamed or left out.
    fn former_document(&self, source: &str, read: &Document) -> Result<FilterBody> {
        let conditions = read.attributes.iter().filter_map(|(name, value)| match value {
            Value::Keyword(value) if self.constants.contains(name) => Some(json!({"eq": {name: value}})),
            Value::Keyword(value) if value.rsplit_once('#').is_some_and(|(file, _)| file == source) => {
                Some(json!({"eq": {name: source}}))
            }
            _ => None,
        });
        Ok(serde_json::from_value(json!({"and": Vec::from_iter(conditions)}))?)
    }

    async fn look_up(&self, remote: &Remote, mut record: Record) -> Result<(Record, Option<Document>)> {
        let origin = record.mail_origin.as_mut().filter(|_| self.may_be_held);
        let Some(origin) = origin else { return Ok((record, None)) };
        if let Some(held) = held(remote, origin).await? {
            return Ok((record, Some(held)));
        }
        let has_more_ids = self.add_former_ids(remote, origin, &record.document).await?;
        let held = if has_more_ids { held(remote, origin).await? } else { None };
        Ok((record, held))
    }

    /// A mailbox that was once taken for one message got its id from the bytes that it had then. If it has
    /// changed since, only its `source` leads to that id. Returns whether one was found.
    async fn add_former_ids(
        &self,
        remote: &Remote,
        origin: &mut MailOrigin,
        read: &Document,
    ) -> Result<bool> {
        let source = origin.former_source.as_ref().filter(|_| read.attributes.contains_key("source"));
        let Some(source) = source.filter(|_| begins_former_document(origin)) else { return Ok(false) };
        let filter = Some(serde_json::from_value(json!({"eq": {"source": source}}))?);
        let scope = remote.schema.cluster_by.as_ref().and_then(|name| read.attributes.get(name));
        let scope = scope.cloned().map(Into::into);
        let request = SearchRequest { k: Some(MAX_FORMER_DOCUMENTS), filter, scope, ..Default::default() };
        let hits = remote.search(&request).await?.hits;
        for hit in hits.iter().filter(|hit| family_of(&hit.id) == hit.id.as_str()) {
            if remote.document(&hit.id, None).await?.is_some_and(|held| self.is_same_copy(&held, read)) {
                let number = &read.id.as_str()[family_of(&read.id).len()..];
                origin.ids.extend([format!("{}{number}", hit.id).as_str().into(), hit.id.clone()]);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether two documents of one `source` have the same custodian and thread. Mail without a Message-ID has
    /// its family's id for a thread.
    fn is_same_copy(&self, held: &Document, read: &Document) -> bool {
        let thread = |it: &Document| {
            it.attributes.get("thread").filter(|&thread| Some(thread) != it.attributes.get("family")).cloned()
        };
        let custodians = held.attributes.keys().filter(|name| name.to_lowercase().contains("custodian"));
        let is_same = |name: &String| held.attributes.get(name) == read.attributes.get(name);
        thread(held) == thread(read) && custodians.chain(&self.constants).all(is_same)
    }
}

/// Whether it is of the first message of a mailbox that older versions took for one.
fn begins_former_document(origin: &MailOrigin) -> bool {
    origin.ids.len() > 1
}

/// Whether it is the one document that the mailbox was before its file changed.
fn is_from_other_bytes(held: &Document, origin: &MailOrigin) -> bool {
    let mut current = origin.ids.first().into_iter().chain(&origin.former_hosts);
    !current.any(|id| family_of(id) == family_of(&held.id))
}

/// Every id that a document or its message may have had, or have been a part of.
fn ids_with_family(origin: &MailOrigin) -> impl Iterator<Item = DocId> {
    origin.ids.iter().chain(&origin.former_hosts).cloned().chain([family_of(&origin.ids[0]).into()])
}

/// An older version lost words and attachments of some messages, and that must not pass for a mere repeat.
fn covers(held: &Document, read: &Document) -> bool {
    let is_same = |name: &str| held.attributes.get(name) == read.attributes.get(name);
    is_same("file_name") && (held.text == read.text || words(&read.text).is_subset(&words(&held.text)))
}

fn words(text: &str) -> BTreeSet<&str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()).collect()
}

//! Finds the mail that must not be inserted although its id is new to the collection.
//!
//! A message's id is a hash of its bytes, its file's name and `--set`, and its attachments are numbered. The same
//! content may therefore be in the collection, or have been removed from it, under another id:
//!
//! - It is known by another name of its file, or by a numbered id. [`Recognizer`] finds those.
//! - It was purged from a file that has since been renamed, or from another mailbox. [`PurgedCopies`] finds those.
//! - It was imported with other values of `--set`. [`Relabelled`] finds those.
//! - A mailbox was one document if an earlier release, or its having a single message, made it look like one.
//! - An earlier release joined two messages, or missed an attachment and so gave the later ones other numbers.
//!
//! Inserting such mail would make a copy without the original's tags, or undo a clawback.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde_json::json;
use tideline_api::{
    Attribute, DocumentBody, FilterBody, HitBody, LoadRequest, Removal, SearchRequest, Vector,
    VersionsRequest,
};
use tideline_files::{Fields, MailOrigin};
use tideline_model::{AttributeKind, DocId, Document, Snapshot, Value};

use super::purged::PurgedCopies;
use super::recognition::{Known, Recognizer, name_and_number, names_custodian};
use super::records::{BATCH_BYTES, Held, Record, family_of};
use super::relabelled::{Relabelled, home_of};
use super::standing::{RECORDS_A_LOOKUP, Standing, documents_passing, outline, standings};
use crate::data::Remote;

pub const CUSTODIANS_HINT: &str = "import each custodian's mail with its own --set custodian=NAME, \
                                   or give the folder that holds all custodians";
/// How many documents of one `source` are searched for a mailbox that is one document.
const MAX_NAMESAKES: u32 = 100_000;
const READ_ANEW: &str = "to read it anew, note the tags of its family, delete that and import it again with \
                         --bring-back deleted";
const IF_ANOTHER: &str =
    "If it is another, import it with its own --set custodian=NAME, or save it as NAME.eml";
const MAY_BE_PURGED: &str = "a mailbox of this name may once have been one document, and the collection has had a \
                             purge. If that was not of this mailbox, give --bring-back purged";
const MAY_BE_DELETED: &str = "a mailbox of this name was in the collection as one document, which was deleted. \
                              To add its messages in any case, give --bring-back deleted";
const MAY_BE_REMOVED: &str = "it may be a message that was purged or deleted from this mailbox, and whose flags or place \
                              have changed since. If no message with this reason is such a one, give --new-mail";
const MAY_BE_HIDDEN: &str = "this key can't tell whether it was purged from a file of another name; import it with \
                             a key that has no filter";

/// Why a record is not sent.
#[derive(Clone)]
pub enum Verdict {
    IsThere,
    WasRemoved,
    /// It is a bad record, for this reason.
    Doubtful(String),
}

/// What the check has found out about some records.
#[derive(Default)]
pub struct Findings {
    /// The records that are not to be sent, by their own ids.
    pub verdicts: Vec<(DocId, Record, Verdict)>,
    /// The ids that messages have in the collection, by their own.
    pub held_ids: BTreeMap<DocId, Held>,
    /// The documents that are marked `text_missing`, as their records are.
    pub kept_texts: Vec<DocId>,
}

pub struct MailCheck<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    recognizer: Recognizer<'a>,
    purged_copies: PurgedCopies<'a>,
    /// `None` if the user vouches that the mail is new.
    relabelled: Option<Relabelled<'a>>,
    bring_back: Vec<Removal>,
    /// The records that have yet to be looked up, and their size.
    waiting: (Vec<Record>, usize),
    /// The last mailbox that may have been one document, by the id that it would have had, and the verdict on its
    /// new messages.
    last_mailbox: Option<(DocId, Option<Verdict>)>,
    /// The first message that the collection has or had.
    first_known: Option<String>,
    /// For each mailbox, the records that the collection has no trace of. `None` if the user vouches for them.
    strangers: Option<BTreeMap<String, Vec<Stranger>>>,
}

struct Stranger {
    record: Record,
    home: String,
    /// That of its family's message.
    message_id: Option<Attribute>,
}

impl<'a> MailCheck<'a> {
    pub fn new(remote: &'a Remote, fields: &'a Fields, bring_back: Vec<Removal>, is_new_mail: bool) -> Self {
        Self {
            remote,
            fields,
            recognizer: Recognizer::new(remote, fields),
            purged_copies: PurgedCopies::new(remote, fields),
            relabelled: (!is_new_mail).then(|| Relabelled::new(remote, fields)),
            bring_back,
            waiting: Default::default(),
            last_mailbox: None,
            first_known: None,
            strangers: (!is_new_mail).then(BTreeMap::new),
        }
    }

    /// Takes the next record of mail. Returns what is now known of the earlier ones.
    pub async fn add(&mut self, record: Record) -> Result<Findings> {
        let is_full = self.waiting.0.len() >= RECORDS_A_LOOKUP || self.waiting.1 >= BATCH_BYTES;
        let begins_family = self.waiting.0.last().is_none_or(|last| !is_same_family(last, &record));
        let verdicts =
            if is_full && begins_family { self.judge_waiting().await? } else { Findings::default() };
        self.waiting.1 += record.document.total_bytes();
        self.waiting.0.push(record);
        Ok(verdicts)
    }

    /// Returns what is known of the last records, and what could be known only at the end.
    ///
    /// A numbered id is a hash of flags and a place that its message may no longer have, and a purge leaves nothing else.
    /// So in a mailbox with such ids, any stranger may be a message that was removed.
    pub async fn finish(&mut self) -> Result<Findings> {
        let mut findings = self.judge_waiting().await?;
        let mut strangers = self.strangers.take().unwrap_or_default();
        let doubt = |it: &Stranger| self.relabelled.as_ref()?.doubt(&it.home).map(Verdict::Doubtful);
        for it in strangers.values_mut().flat_map(|all| all.extract_if(.., |it| doubt(it).is_some())) {
            findings
                .verdicts
                .extend(doubt(&it).map(|verdict| (it.record.document.id.clone(), it.record, verdict)));
        }
        strangers.retain(|mailbox, _| self.recognizer.numbered_mailboxes.contains(mailbox));
        let may_be_purged = !strangers.is_empty()
            && !self.bring_back.contains(&Removal::Purged)
            && self.remote.describe().await?.last_purge.0 > 0;
        let mut is_doubtful = false;
        for Stranger { record, message_id, .. } in strangers.into_values().flatten() {
            if record.family() == record.document.id {
                is_doubtful = may_be_purged || self.was_deleted(message_id).await?;
            }
            if is_doubtful {
                findings.verdicts.push((
                    record.document.id.clone(),
                    record,
                    Verdict::Doubtful(MAY_BE_REMOVED.into()),
                ));
            }
        }
        Ok(findings)
    }

    async fn was_deleted(&self, message_id: Option<Attribute>) -> Result<bool> {
        let name = self.fields.attribute_of("message_id");
        let is_asked =
            !self.bring_back.contains(&Removal::Deleted) && self.remote.schema.attributes.contains_key(name);
        let filter = match message_id {
            Some(id) => json!({"eq": {name: id}}),
            None => json!({"not": {"exists": name}}),
        };
        Ok(is_asked && self.has_deleted(Some(serde_json::from_value(filter)?)).await?)
    }

    async fn judge_waiting(&mut self) -> Result<Findings> {
        let (mut records, _) = std::mem::take(&mut self.waiting);
        let own_ids = Vec::from_iter(records.iter().map(|it| it.document.id.clone()));
        let messages = Vec::from_iter(records.chunk_by(is_same_family).map(|family| &family[0]));
        let (mut held_ids, mut alike) = (BTreeMap::new(), BTreeMap::new());
        for (own, known) in self.recognizer.recognize(&messages).await? {
            match known {
                Known::As(held) => _ = held_ids.insert(own, held),
                Known::Perhaps(id) => _ = alike.insert(own, id),
            }
        }
        for record in &mut records {
            held_ids.get(&record.family()).inspect(|id| record.move_to_family(id));
        }
        let standings = self.standings(records.iter().map(|it| (it, it.document.id.clone()))).await?;
        let mut verdicts = Vec::new();
        for family in records.chunk_by(is_same_family) {
            let standings = Vec::from_iter(family.iter().map(|it| standings[&it.document.id]));
            let doubt = match alike.remove(&family[0].family()) {
                Some(id) => Some(format!(
                    "it may be the message that the collection has or had as {id}. {IF_ANOTHER}"
                )),
                None => self.split_off_document(&family[0]).await?.map(|id| {
                    format!(
                        "a message within it is or was the document {id}; {READ_ANEW}, and do so with both"
                    )
                }),
            };
            verdicts.extend(match doubt {
                Some(reason) => vec![Some(Verdict::Doubtful(reason)); family.len()],
                None => self.judge_family(family, &standings).await?,
            });
        }
        if let Some(relabelled) = &mut self.relabelled {
            let is_known = |place: usize| {
                standings[&records[place].document.id] != Standing::New
                    || matches!(verdicts[place], Some(Verdict::IsThere | Verdict::WasRemoved))
            };
            relabelled.observe(&records, is_known).await?;
        }
        let is_checked = !self.bring_back.contains(&Removal::Purged);
        let is_new = |it: &Record| is_checked && standings[&it.document.id] == Standing::New;
        let purged =
            self.purged_copies.among(&Vec::from_iter(records.chunk_by(is_same_family)), is_new).await?;
        let kept_texts = self.kept_texts(&records, &standings).await?;
        let mut findings = Findings { verdicts: Vec::new(), held_ids, kept_texts };
        let mut message_id = None;
        for ((id, record), verdict) in own_ids.into_iter().zip(records).zip(verdicts) {
            if record.family() == id {
                message_id = record.document.attributes.get(self.fields.attribute_of("message_id")).cloned();
            }
            let is_stranger = record.document.id == id && standings[&record.family()] == Standing::New;
            let verdict = verdict.or_else(|| purged.get(&record.document.id).map(|id| self.judge_purged(id)));
            match (verdict, &mut self.strangers) {
                (Some(verdict), _) => findings.verdicts.push((id, record, verdict)),
                (None, Some(strangers)) if is_stranger => {
                    let others = strangers.entry(origin_of(&record).identity.file.mailbox()).or_default();
                    let message_id = message_id.clone().map(Into::into);
                    others.push(Stranger {
                        home: home_of(&record),
                        record: record.without_content(),
                        message_id,
                    });
                }
                _ => {}
            }
        }
        Ok(findings)
    }

    async fn kept_texts(
        &self,
        records: &[Record],
        standings: &BTreeMap<DocId, Standing>,
    ) -> Result<Vec<DocId>> {
        let name = self.fields.attribute_of("text_missing");
        let is_partial = |it: &&Record| {
            it.has_text_field && it.document.attributes.get(name) == Some(&Value::Boolean(true))
        };
        let ids = records.iter().filter(is_partial).map(|it| &it.document.id);
        let ids = Vec::from_iter(ids.filter(|&id| standings[id] == Standing::Exists));
        let mut kept = Vec::new();
        if self.remote.schema.attributes.get(name) == Some(&AttributeKind::Boolean) {
            for chunk in ids.chunks(RECORDS_A_LOOKUP) {
                let filter = json!({"and": [{"in": {"_id": chunk}}, {"eq": {name: true}}]});
                let marked = documents_passing(self.remote, filter, None, vec![name.into()]).await?;
                // A document has a text to keep if it differs from a record with an empty one.
                let empty = |hit: HitBody| {
                    DocumentBody::new(Document { id: hit.id, ..Document::default() }, Vector::Packed)
                };
                let documents = marked.into_iter().map(empty).collect();
                let request = LoadRequest { documents, dry_run: true, ..Default::default() };
                kept.extend(self.remote.load(&request).await?.different.into_iter().map(|it| it.id));
            }
        }
        Ok(kept)
    }

    /// Without a custodian it may be another's copy, which is not left out unnamed.
    fn judge_purged(&self, id: &Option<DocId>) -> Verdict {
        let Some(id) = id else { return Verdict::Doubtful(MAY_BE_HIDDEN.into()) };
        match self.recognizer.has_custodian() {
            true => Verdict::WasRemoved,
            false => Verdict::Doubtful(format!(
                "it was purged as {id}, from a file of another name. If you want this copy, import it with its own \
                 --set custodian=NAME"
            )),
        }
    }

    /// `lay/Inbox` and `skilling/Inbox` can give the same id, and only the user knows whether that is the same copy.
    pub fn refuse_known(&self) -> Result<()> {
        let Some(message) = &self.first_known else { return Ok(()) };
        bail!(
            "{message}: {} has had the same message from a file of the same name. Nothing was written.\n\
             If this is another custodian's copy, {CUSTODIANS_HINT}.\n\
             If it is the same mail again, give --repeat, which adds only what is missing",
            self.remote.name
        )
    }

    /// Returns a verdict for each member, or `None` for one that may be sent.
    async fn judge_family(
        &mut self,
        family: &[Record],
        standings: &[Standing],
    ) -> Result<Vec<Option<Verdict>>> {
        let message = &family[0];
        let former = match standings[0] {
            Standing::New => self.former_document(message).await?,
            _ => None,
        };
        if standings[0] != Standing::New || former.is_some() {
            self.first_known
                .get_or_insert_with(|| format!("{}, {}", message.place.file, message.place.place));
        }
        let is_held =
            standings[0] == Standing::Exists || former.as_ref().is_some_and(|it| is_host(message, it));
        let mailbox_verdict = self.judge_mailbox(message, is_held).await?;
        if let Some(former) = former {
            return self.judge_former_family(family, &former).await;
        }
        if !standings.contains(&Standing::New) {
            return Ok(vec![None; family.len()]);
        }
        if self.is_renumbered(family, standings).await? {
            let reason =
                format!("the collection may have its family's attachments under other numbers; {READ_ANEW}");
            return Ok(Vec::from_iter(
                (0..family.len()).map(|it| (it > 0).then(|| Verdict::Doubtful(reason.clone()))),
            ));
        }
        let verdict = match standings[0] {
            Standing::Removed => Some(Verdict::WasRemoved),
            _ if self.is_joint_removed(message).await? => Some(Verdict::WasRemoved),
            _ => mailbox_verdict,
        };
        Ok(standings.iter().map(|&standing| verdict.clone().filter(|_| standing == Standing::New)).collect())
    }

    /// A document that was split off from this message. Its text must not come back, or be copied without its tags.
    async fn split_off_document(&self, message: &Record) -> Result<Option<DocId>> {
        let identity = &origin_of(message).identity;
        let Some(own) = identity.place else { return Ok(None) };
        let held = match message.document.attributes.get(self.fields.attribute_of("source")) {
            Some(Value::Keyword(source)) => name_and_number(source),
            _ => None,
        };
        let (name, number) = held.unwrap_or((&identity.file.names[0], own.number));
        let ids = identity.split_off.iter().filter_map(|piece| {
            Some(piece.numbered_ids(&format!("{name}#{}", number + piece.place?.number - own.number)))
        });
        let standings = self.standings(ids.flatten().map(|id| (message, id))).await?;
        Ok(standings.into_iter().find(|it| it.1 != Standing::New).map(|it| it.0))
    }

    /// Whether a family that has new members also has an attachment that is in the collection with other content.
    async fn is_renumbered(&self, family: &[Record], standings: &[Standing]) -> Result<bool> {
        let attachments = family.iter().zip(standings).skip(1);
        for (record, _) in attachments.filter(|(_, standing)| **standing == Standing::Exists) {
            let body =
                DocumentBody { text: Some(record.document.text.clone()), ..outline(self.remote, record) };
            let request = LoadRequest { documents: vec![body], dry_run: true, ..Default::default() };
            let different = self.remote.load(&request).await?.different;
            let mut fields = different.iter().flat_map(|it| &it.fields);
            if fields.any(|field| field == "text" || field == "attributes.file_name") {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the message was once joined to the one before it, in a document that has been removed.
    async fn is_joint_removed(&self, message: &Record) -> Result<bool> {
        let origin = origin_of(message);
        let joints = origin.former_hosts.iter().skip(usize::from(origin.former_source.is_some()));
        let standings = self.standings(joints.map(|id| (message, id.clone()))).await?;
        Ok(standings.values().any(|&standing| standing == Standing::Removed))
    }

    /// The document that the message's whole mailbox is in the collection, if this is its first message. It has its
    /// id from the bytes that the file had then. If the file has changed since, only its `source` leads to it.
    async fn former_document(&self, message: &Record) -> Result<Option<DocId>> {
        let origin = origin_of(message);
        let Some((whole, source)) = origin.former_file.as_ref().zip(origin.former_source.as_ref()) else {
            return Ok(None);
        };
        if self.remote.document(whole, None).await?.is_some() {
            return Ok(Some(whole.clone()));
        }
        let Some(filter) = self.mailbox_filter(message, source)?.filter(|_| has_source(message, source))
        else {
            return Ok(None);
        };
        let attributes = &message.document.attributes;
        let scope = self.remote.schema.cluster_by.as_ref().and_then(|name| attributes.get(name));
        let scope = scope.cloned().map(Into::into);
        let request =
            SearchRequest { k: Some(MAX_NAMESAKES), filter: Some(filter), scope, ..Default::default() };
        for hit in self.remote.search(&request).await?.hits {
            let held = self
                .remote
                .document(&hit.id, None)
                .await?
                .filter(|held| family_of(&held.id) == held.id.as_str());
            let names =
                held.iter().flat_map(|held| held.attributes.keys()).filter(|name| names_custodian(name));
            let mut names = names.map(String::as_str).chain(["message_id"]);
            if held
                .as_ref()
                .is_some_and(|held| names.all(|name| held.attributes.get(name) == attributes.get(name)))
            {
                return Ok(Some(hit.id));
            }
        }
        Ok(None)
    }

    /// The message is there as `former`, and its attachments under that id too.
    async fn judge_former_family(&self, family: &[Record], former: &DocId) -> Result<Vec<Option<Verdict>>> {
        let mut verdicts = Vec::new();
        for member in family {
            let id = &member.document.id;
            let id = DocId::from(format!("{former}{}", &id.as_str()[family_of(id).len()..]).as_str());
            verdicts.push(Some(match self.standings([(member, id.clone())]).await?[&id] {
                Standing::Exists => Verdict::IsThere,
                Standing::Removed => Verdict::WasRemoved,
                Standing::New => Verdict::Doubtful(format!(
                    "its message is in the collection as {former}, without it; {READ_ANEW}"
                )),
            }));
        }
        Ok(verdicts)
    }

    /// The verdict on the new messages of a mailbox that may have been removed as one document. If the file has
    /// changed since, its `source` leads to a deleted one, but nothing leads to a purged one. The first message that
    /// is read decides for all.
    async fn judge_mailbox(&mut self, message: &Record, is_held: bool) -> Result<Option<Verdict>> {
        let origin = origin_of(message);
        let Some((source, whole)) = origin.former_source.as_ref().zip(origin.former_hosts.first()) else {
            return Ok(None);
        };
        if let Some((_, verdict)) = self.last_mailbox.as_ref().filter(|(last, _)| last == whole) {
            return Ok(verdict.clone());
        }
        let is_unwanted = |removal| !is_held && !self.bring_back.contains(&removal);
        let verdict = if self.standings([(message, whole.clone())]).await?[whole] == Standing::Removed {
            Some(Verdict::WasRemoved)
        } else if is_unwanted(Removal::Deleted)
            && self.has_deleted(self.mailbox_filter(message, source)?).await?
        {
            Some(Verdict::Doubtful(MAY_BE_DELETED.into()))
        } else if is_unwanted(Removal::Purged) && self.remote.describe().await?.last_purge.0 > 0 {
            Some(Verdict::Doubtful(MAY_BE_PURGED.into()))
        } else {
            None
        };
        self.last_mailbox = Some((whole.clone(), verdict.clone()));
        Ok(verdict)
    }

    /// A filter for the one document that a mailbox was. Its `source` may have been renamed or left out. It is
    /// `None` if the collection lacks one of the attributes, so that no document passes.
    fn mailbox_filter(&self, message: &Record, source: &str) -> Result<Option<FilterBody>> {
        let wanted = message.document.attributes.iter().filter_map(|(name, value)| match value {
            _ if self.fields.constants.contains_key(name) && matches!(value, Value::Keyword(_)) => {
                Some((name, value.clone()))
            }
            _ if is_place_in(value, source) => Some((name, Value::Keyword(source.into()))),
            _ => None,
        });
        let condition = |(name, value): (&String, Value)| {
            self.remote
                .schema
                .attributes
                .contains_key(name)
                .then(|| json!({"eq": {name: Attribute::from(value)}}))
        };
        let conditions: Option<Vec<_>> = wanted.map(condition).collect();
        Ok(conditions.map(|all| serde_json::from_value(json!({"and": all}))).transpose()?)
    }

    async fn has_deleted(&self, filter: Option<FilterBody>) -> Result<bool> {
        let Remote { nodes, name, .. } = self.remote;
        let request = &VersionsRequest { ids: Vec::new(), since: Snapshot(0), deleted: filter };
        let answer = nodes.with_retries(|node| async move { node.versions(name, request).await }).await?;
        Ok(answer.deleted == Some(true))
    }

    async fn standings(
        &self,
        records: impl IntoIterator<Item = (&Record, DocId)>,
    ) -> Result<BTreeMap<DocId, Standing>> {
        standings(self.remote, records.into_iter().collect(), &self.bring_back).await
    }
}

fn origin_of(record: &Record) -> &MailOrigin {
    record.mail_origin.as_ref().expect("only mail is checked")
}

fn is_same_family(one: &Record, other: &Record) -> bool {
    family_of(&one.document.id) == family_of(&other.document.id)
}

/// Whether this is the id that the message's mailbox would have as one document, with the bytes that it has now.
fn is_host(message: &Record, id: &DocId) -> bool {
    origin_of(message).former_hosts.contains(id)
}

fn has_source(message: &Record, file: &str) -> bool {
    message.document.attributes.values().any(|value| is_place_in(value, file))
}

/// Whether the value is the `source` of a message in this mailbox.
fn is_place_in(value: &Value, mailbox: &str) -> bool {
    matches!(value, Value::Keyword(place) if place.rsplit_once('#').is_some_and(|(file, _)| file == mailbox))
}

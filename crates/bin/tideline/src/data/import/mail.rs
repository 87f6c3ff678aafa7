//! Finds the mail that must not be inserted although its id is new to the collection.
//!
//! An id is of a message, its file's name and `--set`, so the collection may have or have had the same mail under
//! another. Inserting that would make a copy without the original's tags, or undo a clawback. A message keeps an older
//! id that follows from its bytes. In any other such case it is a bad record, so the collection never decides what a
//! new document holds.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail};
use serde_json::json;
use tideline_api::{DocumentBody, LoadRequest, Removal};
use tideline_files::{Fields, Identity};
use tideline_model::{AttributeKind, DocId, Value};

use super::copies::{copies_of, names_custodian};
use super::older_mail::{self, OlderId, READ_ANEW, ids_in_place, numbered_ids};
use super::purged::PurgedMail;
use super::records::{BATCH_BYTES, Held, Record, family_of};
use super::renamed::{FormerNames, RENAMED};
use super::standing::{RECORDS_A_LOOKUP, Standing, documents_passing, outline, standings};
use crate::data::Remote;

pub const CUSTODIANS_HINT: &str = "import each custodian's mail with its own --set custodian=NAME, \
                                   or give the folder that holds all custodians";
const MAY_BE_PURGED: &str = "its mailbox may have been purged as one message of a maildir. If not, give \
                             --bring-back-untraceable";
const MAY_BE_DELETED: &str = "it may be in a document that was deleted from a mailbox of this name. To add it in any \
                              case, give --bring-back deleted or --new-mail";

/// Why a record is not sent.
#[derive(Clone)]
pub enum Omission {
    IsThere,
    WasRemoved,
    /// It is a bad record, for this reason.
    Doubtful(String),
}

/// What the check has found out about some records.
#[derive(Default)]
pub struct Findings {
    /// The records that are not to be sent, by their own ids.
    pub verdicts: Vec<(DocId, Record, Omission)>,
    /// The ids that messages have in the collection, by their own.
    pub held_ids: BTreeMap<DocId, Held>,
    /// The documents that have a text and are marked `text_missing`, as their records are.
    pub kept_texts: Vec<DocId>,
}

pub struct MailCheck<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    bring_back: Vec<Removal>,
    /// Whether the user vouches for the mail that can't be shown to be new.
    is_new_mail: bool,
    /// Whether the user wants the mail that can't be shown not to have been purged.
    takes_untraceable: bool,
    /// It is listed when the first records are judged.
    purged: Option<PurgedMail>,
    former_names: FormerNames,
    /// The records that have yet to be looked up, and their size.
    waiting: (Vec<Record>, usize),
    /// The first message that the collection has or had.
    first_known: Option<String>,
    /// The ids of the input's messages, and the older ones that they keep. Each stands for one message only.
    claimed: HashSet<DocId>,
    /// The new families that may be copies. Only the whole input shows whether they are in doubt.
    strangers: Vec<Stranger>,
    /// The last mailbox with a new message, and its [`older_mail::untraceable`] if one of those was deleted.
    last_mailbox: Option<(String, Option<serde_json::Value>)>,
}

struct Stranger {
    family: Vec<Record>,
    /// The documents that it may be, unless they are other messages of the input.
    copies: Vec<DocId>,
}

/// How the collection knows a message other than by its own id.
#[derive(Default)]
struct Traces {
    /// The older id that it keeps.
    held: Option<OlderId>,
    /// The document that its whole mailbox is or was, if it is the first message there.
    whole_file: Option<DocId>,
    copies: Vec<DocId>,
}

impl<'a> MailCheck<'a> {
    pub fn new(
        remote: &'a Remote,
        fields: &'a Fields,
        bring_back: Vec<Removal>,
        is_new_mail: bool,
        takes_untraceable: bool,
    ) -> Self {
        let (purged, waiting, first_known, claimed, strangers, last_mailbox) = Default::default();
        Self {
            remote,
            fields,
            bring_back,
            is_new_mail,
            takes_untraceable,
            purged,
            former_names: FormerNames::default(),
            waiting,
            first_known,
            claimed,
            strangers,
            last_mailbox,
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
    pub async fn finish(&mut self) -> Result<Findings> {
        let mut findings = self.judge_waiting().await?;
        for Stranger { family, copies } in self.strangers.drain(..) {
            let Some(id) = copies.iter().find(|id| !self.claimed.contains(id)) else { continue };
            let reason = format!(
                "it may be the message that the collection has or had as {id}. If so, give the folder and the --set of \
                 that import. If it is another custodian's, give --set custodian=NAME. --new-mail adds it in any \
                 case, without tags"
            );
            let doubtful = |it: Record| (it.document.id.clone(), it, Omission::Doubtful(reason.clone()));
            findings.verdicts.extend(family.into_iter().map(doubtful));
        }
        Ok(findings)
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

    async fn judge_waiting(&mut self) -> Result<Findings> {
        let (mut records, _) = std::mem::take(&mut self.waiting);
        let mut findings = Findings::default();
        let Some(first) = records.first() else { return Ok(findings) };
        self.list_purged(first).await?;
        let messages = Vec::from_iter(records.chunk_by(is_same_family).map(|family| &family[0]));
        let traces = self.trace(&messages).await?;
        let mut families = Vec::new();
        for (family, mut traces) in records.chunk_by_mut(is_same_family).zip(traces) {
            let own_ids = Vec::from_iter(family.iter().map(|it| it.document.id.clone()));
            let whole = traces.whole_file.clone().map(|id| OlderId { id, source: None });
            if let Some(held) = traces.held.take().or(whole).map(|it| it.into_held(self.fields)) {
                family.iter_mut().for_each(|record| record.move_to_family(&held));
                findings.held_ids.insert(own_ids[0].clone(), held);
            }
            families.push((own_ids, traces));
        }
        let asked = records.iter().map(|it| (it, it.document.id.clone())).collect();
        let standings = standings(self.remote, asked, &self.bring_back).await?;
        findings.kept_texts = self.kept_texts(&records, &standings).await?;
        let renamed = self.purged_by_former_names(&records, &standings).await?;
        let mut records = records.into_iter();
        for (own_ids, Traces { whole_file, copies, .. }) in families {
            let family = Vec::from_iter(records.by_ref().take(own_ids.len()));
            let standings = Vec::from_iter(family.iter().map(|it| standings[&it.document.id]));
            let mut verdicts = self.judge_family(&family, &own_ids, &standings, whole_file.is_some()).await?;
            for (record, verdict) in family.iter().zip(&mut verdicts) {
                if renamed.contains(&record.document.id) || renamed.contains(&family[0].document.id) {
                    verdict.get_or_insert_with(|| Omission::Doubtful(RENAMED.into()));
                }
            }
            let is_stranger =
                standings[0] == Standing::New && family[0].document.id == own_ids[0] && !self.is_new_mail;
            if is_stranger && verdicts[0].is_none() && self.may_have_been_deleted(&family[0]).await? {
                verdicts.fill(Some(Omission::Doubtful(MAY_BE_DELETED.into())));
            }
            let mut strangers = Vec::new();
            for ((id, record), verdict) in own_ids.into_iter().zip(family).zip(verdicts) {
                match verdict {
                    Some(verdict) => findings.verdicts.push((id, record, verdict)),
                    None if is_stranger && !copies.is_empty() => strangers.push(record.without_content()),
                    None => {}
                }
            }
            self.strangers.extend((!strangers.is_empty()).then_some(Stranger { family: strangers, copies }));
        }
        Ok(findings)
    }

    /// `--bring-back-untraceable` settles a doubt about purges, but not for mail whose purge can still be shown.
    async fn purged_by_former_names(
        &mut self,
        records: &[Record],
        standings: &BTreeMap<DocId, Standing>,
    ) -> Result<BTreeSet<DocId>> {
        if !self.takes_untraceable || self.purged.as_ref().is_none_or(|it| it.doubt.is_none() || it.is_hidden)
        {
            return Ok(BTreeSet::new());
        }
        let messages = Vec::from_iter(records.chunk_by(is_same_family).map(|family| &family[0]));
        self.former_names.learn(self.remote, self.fields, &messages).await?;
        let new = Vec::from_iter(records.iter().filter(|it| standings[&it.document.id] == Standing::New));
        self.former_names.purged_of(self.remote, new).await
    }

    async fn may_have_been_deleted(&mut self, message: &Record) -> Result<bool> {
        let identity = &message.origin().identity;
        if self.bring_back.contains(&Removal::Deleted)
            || (identity.place.is_none() && !identity.file.is_in_maildir)
        {
            return Ok(false);
        }
        if self.last_mailbox.as_ref().is_none_or(|last| last.0 != identity.mailbox()) {
            let deleted = match older_mail::untraceable(self.remote, self.fields, message) {
                Some(filter) if older_mail::has_deleted(self.remote, filter.clone()).await? => Some(filter),
                _ => None,
            };
            self.last_mailbox = Some((identity.mailbox(), deleted));
        }
        let Some((_, Some(filter))) = &self.last_mailbox else { return Ok(false) };
        match older_mail::sameness(self.remote, self.fields, message) {
            Some(same) => older_mail::has_deleted(self.remote, json!({"and": [filter, same]})).await,
            None => Ok(true),
        }
    }

    /// A purge counts for all custodians, but only for its own matter.
    async fn list_purged(&mut self, record: &Record) -> Result<()> {
        if self.purged.is_none() && !self.bring_back.contains(&Removal::Purged) {
            let is_matter =
                |name: &&String| self.fields.constants.contains_key(*name) && !names_custodian(name);
            let matter = self.remote.schema.cluster_by.as_ref().filter(is_matter);
            let scope = matter.and_then(|name| record.document.attributes.get(name)).cloned();
            self.purged = Some(PurgedMail::list(self.remote, scope.map(Into::into)).await?);
        }
        Ok(())
    }

    /// Those of the ids that the collection has or had.
    async fn taken(&self, ids: Vec<(&Record, DocId)>) -> Result<BTreeSet<DocId>> {
        let all = standings(self.remote, ids, &[]).await?;
        Ok(all.into_iter().filter(|it| it.1 != Standing::New).map(|it| it.0).collect())
    }

    async fn trace(&mut self, messages: &[&Record]) -> Result<Vec<Traces>> {
        self.claimed.extend(messages.iter().map(|it| it.document.id.clone()));
        let own = self.taken(messages.iter().map(|&it| (it, it.document.id.clone())).collect()).await?;
        let new = Vec::from_iter(messages.iter().copied().filter(|it| !own.contains(&it.document.id)));
        let candidates = Vec::from_iter(new.iter().map(|it| Candidates::of(it)));
        let asked =
            new.iter().zip(&candidates).flat_map(|(&it, all)| all.ids().map(move |id| (it, id.clone())));
        let mut taken = self.taken(asked.collect()).await?;
        let mut copies = copies_of(self.remote, self.fields, new.clone()).await?;
        let mut traces = BTreeMap::new();
        for (message, mut candidates) in new.into_iter().zip(candidates) {
            if !candidates.whole_file.is_empty() {
                let changed = older_mail::whole_documents(self.remote, self.fields, message).await?;
                taken.extend(changed.iter().cloned());
                candidates.whole_file.extend(changed);
            }
            let copies = copies.remove(&message.document.id).unwrap_or_default();
            traces.insert(&message.document.id, self.choose(message, candidates, &taken, copies));
        }
        Ok(messages.iter().map(|it| traces.remove(&it.document.id).unwrap_or_default()).collect())
    }

    fn choose(
        &mut self,
        message: &Record,
        Candidates { in_place, whole_file, by_other_folders }: Candidates,
        taken: &BTreeSet<DocId>,
        copies: Vec<(DocId, String)>,
    ) -> Traces {
        let moved = copies.iter().flat_map(|(id, source)| {
            numbered_ids(&message.origin().identity, source.clone()).filter(move |it| it.id == *id)
        });
        let mut known = in_place.into_iter().filter(|it| taken.contains(&it.id)).chain(moved);
        let held = known.find(|it| self.claimed.insert(it.id.clone()));
        let mut whole = whole_file.iter().filter(|id| taken.contains(id));
        let whole_file = whole.find(|&id| held.is_none() && self.claimed.insert(id.clone())).cloned();
        let others = by_other_folders.into_iter().filter(|id| taken.contains(id));
        Traces { held, whole_file, copies: others.chain(copies.into_iter().map(|it| it.0)).collect() }
    }

    /// Returns a verdict for each member, or `None` for one that may be sent.
    async fn judge_family(
        &mut self,
        family: &[Record],
        own_ids: &[DocId],
        standings: &[Standing],
        is_whole_file: bool,
    ) -> Result<Vec<Option<Omission>>> {
        let message = &family[0];
        if standings[0] != Standing::New {
            self.first_known
                .get_or_insert_with(|| format!("{}, {}", message.place.file, message.place.place));
        }
        if let Some(id) =
            older_mail::split_off_document(self.remote, self.fields, message, &self.bring_back).await?
        {
            let reason =
                format!("a message within it is or was the document {id}; {READ_ANEW}, and do so with both");
            return Ok(vec![Some(Omission::Doubtful(reason)); family.len()]);
        }
        let there =
            family.iter().zip(standings).skip(1).filter(|it| *it.1 == Standing::Exists).map(|it| it.0);
        let is_renumbered = standings.contains(&Standing::New)
            && older_mail::is_renumbered(self.remote, there.collect()).await?;
        let judge = |(place, (own_id, standing)): (usize, (&DocId, &Standing))| match standing {
            _ if is_renumbered && place > 0 => Some(Omission::Doubtful(format!(
                "the collection may have its family's attachments under other numbers; {READ_ANEW}"
            ))),
            Standing::Exists if is_whole_file => Some(Omission::IsThere),
            Standing::New if standings[0] == Standing::Removed => Some(Omission::WasRemoved),
            Standing::New => self.judge_by_purges(message, own_id),
            _ => None,
        };
        Ok(own_ids.iter().zip(standings).enumerate().map(judge).collect())
    }

    /// The verdict on a new record of this message's family, if it may be purged mail. Another custodian's copy, or
    /// one that may be, is not left out unnamed.
    fn judge_by_purges(&self, message: &Record, own_id: &DocId) -> Option<Omission> {
        let (purged, origin) = (self.purged.as_ref()?, message.origin());
        let has_custodian = self.fields.constants.keys().any(|it| names_custodian(it));
        if has_custodian && purged.copies_of(own_id).any(|it| Identity::have_same_set(it, own_id)) {
            return Some(Omission::WasRemoved);
        }
        if let Some(id) = purged.copies_of(own_id).next() {
            return Some(Omission::Doubtful(format!(
                "it was purged as {id}, from another file or with another --set. If you want this copy, give \
                 --bring-back purged"
            )));
        }
        let may_have_been_one =
            origin.whole_file.is_some() && origin.identity.file.is_in_maildir && !purged.is_empty();
        let doubt = purged.doubt.or(may_have_been_one.then_some(MAY_BE_PURGED));
        doubt
            .filter(|_| purged.is_hidden || !self.takes_untraceable)
            .map(|reason| Omission::Doubtful(reason.into()))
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
        let there =
            records.iter().filter(is_partial).filter(|it| standings[&it.document.id] == Standing::Exists);
        let there = BTreeMap::from_iter(there.map(|it| (&it.document.id, it)));
        let mut kept = Vec::new();
        if self.remote.schema.attributes.get(name) == Some(&AttributeKind::Boolean) {
            for ids in Vec::from_iter(there.keys()).chunks(RECORDS_A_LOOKUP) {
                let filter = json!({"and": [{"in": {"_id": ids}}, {"eq": {name: true}}]});
                let marked = documents_passing(self.remote, filter, None, vec![name.into()]).await?;
                // A document has a text to keep if that differs from an empty one.
                let emptied = |it| DocumentBody { text: Some(String::new()), ..outline(self.remote, it) };
                let documents =
                    marked.iter().filter_map(|hit| there.get(&hit.id).copied()).map(emptied).collect();
                let request = LoadRequest { documents, dry_run: true, ..Default::default() };
                let different = self.remote.load(&request).await?.different.into_iter();
                kept.extend(
                    different.filter(|it| it.fields.iter().any(|field| field == "text")).map(|it| it.id),
                );
            }
        }
        Ok(kept)
    }
}

/// The other ids that follow from a message's bytes and place.
struct Candidates {
    in_place: Vec<OlderId>,
    /// Those of its whole mailbox, if it is the first message of one that may have been one document.
    whole_file: Vec<DocId>,
    /// Those that it has if another of its file's folders is given. They may as well be of another file.
    by_other_folders: Vec<DocId>,
}

impl Candidates {
    fn of(message: &Record) -> Self {
        let (identity, whole) = (&message.origin().identity, &message.origin().whole_file);
        let (name, other_names) = identity.file.names.split_first().expect("a file has a name");
        let all_by = |identity: &Identity, name: &String| {
            Vec::from_iter(
                ids_in_place(identity, name).into_iter().map(|it| it.id).chain([identity.id_by(name)]),
            )
        };
        let is_first = identity.place.is_some_and(|place| place.number == 1 && place.piece == 1);
        Self {
            in_place: ids_in_place(identity, name),
            whole_file: whole.iter().filter(|_| is_first).flat_map(|it| all_by(it, name)).collect(),
            by_other_folders: other_names.iter().flat_map(|name| all_by(identity, name)).collect(),
        }
    }

    fn ids(&self) -> impl Iterator<Item = &DocId> {
        self.in_place.iter().map(|it| &it.id).chain(&self.whole_file).chain(&self.by_other_folders)
    }
}

fn is_same_family(one: &Record, other: &Record) -> bool {
    family_of(&one.document.id) == family_of(&other.document.id)
}

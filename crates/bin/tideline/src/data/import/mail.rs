//! Finds the mail that must not be inserted although its id is new to the collection.
//!
//! An id is of a message, its file's name and `--set`, so the collection may have or have had the same mail under
//! another. Inserting that would make a copy without the original's tags, or undo a clawback. A message keeps an older
//! id that follows from its bytes. In any other such case it is a bad record, so the collection never decides what a
//! new document holds.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use anyhow::{Result, bail};
use serde_json::json;
use tideline_api::{PurgedCopy, Removal};
use tideline_files::{Fields, Identity};
use tideline_model::{DocId, MailId, MailObjection, names_custodian};

use super::copies::{StoredCopy, copies_of};
use super::deleted::{deleted_among, has_deleted};
use super::older_mail::{self, OlderId, READ_ANEW, ids_in_place, numbered_ids};
use super::purged::{complaint, objections};
use super::records::{BATCH_BYTES, Held, Record, family_of};
use super::renamed::{FormerNames, RENAMED};
use super::standing::{RECORDS_A_LOOKUP, Standing, standings};
use super::strangers::{Stranger, Strangers};
use crate::data::Remote;

pub const CUSTODIANS_HINT: &str = "import each custodian's mail with its own --set custodian=NAME, \
                                   or give the folder that holds all custodians";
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
}

pub struct MailCheck<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    bring_back: Vec<Removal>,
    /// Whether the user vouches for the mail that can't be shown to be new.
    is_new_mail: bool,
    /// Whether the user wants the mail that can't be shown not to have been purged.
    takes_untraceable: bool,
    former_names: FormerNames,
    /// The records that have yet to be looked up, and their size.
    waiting: (Vec<Record>, usize),
    /// The first message that the collection has or had.
    first_known: Option<String>,
    /// The ids of the input's messages, and the older ones that they keep. Each stands for one message only.
    claimed: HashSet<DocId>,
    strangers: Strangers,
    /// The last mailbox with a new message, and its [`older_mail::untraceable`] if one of those was deleted.
    last_mailbox: Option<(String, Option<serde_json::Value>)>,
}

/// How the collection knows a message other than by its own id.
#[derive(Default)]
struct Traces {
    /// The older id that it keeps.
    held: Option<OlderId>,
    /// The document that its whole mailbox is or was, if it is the first message there.
    whole_file: Option<DocId>,
    /// The documents that it may be, unless they are other messages of the input.
    copies: Vec<DocId>,
    /// Anybody's messages that have its Message-ID and another stem.
    other_forms: Vec<DocId>,
}

impl<'a> MailCheck<'a> {
    pub fn new(
        remote: &'a Remote,
        fields: &'a Fields,
        bring_back: Vec<Removal>,
        is_new_mail: bool,
        takes_untraceable: bool,
    ) -> Self {
        let (waiting, first_known, claimed, strangers, last_mailbox) = Default::default();
        Self {
            remote,
            fields,
            bring_back,
            is_new_mail,
            takes_untraceable,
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
        let doubts = std::mem::take(&mut self.strangers).doubts(&self.claimed, self.is_new_mail);
        findings
            .verdicts
            .extend(doubts.map(|(it, reason)| (it.document.id.clone(), it, Omission::Doubtful(reason))));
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
        let Some(last_batch) = records.last().map(|it| it.origin().identity.batch()) else {
            return Ok(findings);
        };
        let messages = Vec::from_iter(records.chunk_by(is_same_family).map(|family| &family[0]));
        let traces = self.trace(&messages).await?;
        let (mut families, mut other_forms) = (Vec::new(), BTreeMap::new());
        for (family, mut traces) in records.chunk_by_mut(is_same_family).zip(traces) {
            let own_ids = Vec::from_iter(family.iter().map(|it| it.document.id.clone()));
            let whole = traces.whole_file.clone().map(|id| OlderId { id, source: None });
            if let Some(held) = traces.held.take().or(whole).map(|it| it.into_held(self.fields)) {
                family.iter_mut().for_each(|record| record.move_to_family(&held));
                findings.held_ids.insert(own_ids[0].clone(), held);
            }
            other_forms.insert(family[0].document.id.clone(), std::mem::take(&mut traces.other_forms));
            families.push((own_ids, traces));
        }
        let asked = records.iter().map(|it| (it, it.document.id.clone())).collect();
        let standings = standings(self.remote, asked, &self.bring_back).await?;
        let new = Vec::from_iter(records.iter().filter(|it| standings[&it.document.id] == Standing::New));
        let objections =
            objections(self.remote, self.fields, new.clone(), &other_forms, &self.bring_back).await?;
        let sought = new.iter().filter(|it| self.minds_deleted() && it.family() == it.document.id);
        let deleted = deleted_among(self.remote, self.fields, sought.copied().collect()).await?;
        let renamed = self.purged_by_former_names(&records, new, &objections).await?;
        let mut records = records.into_iter();
        for (own_ids, Traces { whole_file, copies, .. }) in families {
            let family = Vec::from_iter(records.by_ref().take(own_ids.len()));
            let standings = Vec::from_iter(family.iter().map(|it| standings[&it.document.id]));
            let mut verdicts = self.judge_family(&family, &standings, whole_file.is_some()).await?;
            for (record, verdict) in family.iter().zip(&mut verdicts).filter(|it| it.1.is_none()) {
                let is_renamed = [record, &family[0]].iter().any(|it| renamed.contains(&it.document.id));
                *verdict = objections.get(&record.document.id).and_then(|it| self.verdict_on(it, record));
                *verdict = verdict.take().or(is_renamed.then(|| Omission::Doubtful(RENAMED.into())));
            }
            let is_stranger = standings[0] == Standing::New && family[0].document.id == own_ids[0];
            if is_stranger
                && verdicts[0].is_none()
                && (deleted.contains(&own_ids[0]) || self.may_have_been_deleted(&family[0]).await?)
            {
                verdicts.fill(Some(Omission::Doubtful(MAY_BE_DELETED.into())));
            }
            let (id, batch) = (own_ids[0].clone(), family[0].origin().identity.batch());
            let if_changed = objections.get(&id).filter(|_| !self.takes_untraceable);
            let if_changed = if_changed.and_then(|it| complaint(it, false));
            let mut stranger = Stranger { id, family: Vec::new(), copies, if_changed };
            for ((id, record), verdict) in own_ids.into_iter().zip(family).zip(verdicts) {
                match verdict {
                    Some(verdict) => findings.verdicts.push((id, record, verdict)),
                    None => stranger.family.push(record.without_content()),
                }
            }
            if is_stranger {
                self.strangers.add(batch, stranger);
            }
        }
        self.strangers.forget_before(&last_batch);
        Ok(findings)
    }

    /// The node has assumed that the record may have had other bytes. Here that counts only if its form says so.
    fn verdict_on(&self, objection: &PurgedCopy, record: &Record) -> Option<Omission> {
        let origin = record.origin();
        match objection.reason {
            MailObjection::OlderId | MailObjection::Changed | MailObjection::Forwarded
                if self.takes_untraceable =>
            {
                None
            }
            MailObjection::Changed if !origin.is_wrapped && !origin.has_uncertain_ends => None,
            _ => {
                let has_custodian = self.fields.constants.keys().any(|it| names_custodian(it));
                Some(complaint(objection, has_custodian).map_or(Omission::WasRemoved, Omission::Doubtful))
            }
        }
    }

    /// `--bring-back-untraceable` settles a doubt about purges, but not for mail whose purge can still be shown.
    async fn purged_by_former_names(
        &mut self,
        records: &[Record],
        new: Vec<&Record>,
        objections: &BTreeMap<DocId, PurgedCopy>,
    ) -> Result<BTreeSet<DocId>> {
        if !self.takes_untraceable || !objections.values().any(|it| it.reason == MailObjection::OlderId) {
            return Ok(BTreeSet::new());
        }
        let messages = Vec::from_iter(records.chunk_by(is_same_family).map(|family| &family[0]));
        self.former_names.learn(self.remote, self.fields, &messages).await?;
        self.former_names.purged_of(self.remote, new).await
    }

    fn minds_deleted(&self) -> bool {
        !self.is_new_mail && !self.bring_back.contains(&Removal::Deleted)
    }

    async fn may_have_been_deleted(&mut self, message: &Record) -> Result<bool> {
        let identity = &message.origin().identity;
        if !self.minds_deleted() || (identity.place.is_none() && !identity.file.is_in_maildir) {
            return Ok(false);
        }
        if self.last_mailbox.as_ref().is_none_or(|last| last.0 != identity.mailbox()) {
            let deleted = match older_mail::untraceable(self.remote, self.fields, message) {
                Some(filter) if has_deleted(self.remote, filter.clone()).await? => Some(filter),
                _ => None,
            };
            self.last_mailbox = Some((identity.mailbox(), deleted));
        }
        let Some((_, Some(filter))) = &self.last_mailbox else { return Ok(false) };
        match older_mail::sameness(self.remote, self.fields, message) {
            Some(same) => has_deleted(self.remote, json!({"and": [filter, same]})).await,
            None => Ok(true),
        }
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
        mut copies: Vec<StoredCopy>,
    ) -> Traces {
        let beginning = |id: &DocId| MailId::parse(id.as_str()).map(|it| it.beginning().to_owned());
        let (own, has_message_id) = (beginning(&message.document.id), message.origin().message_id.is_some());
        let forms = BTreeMap::from_iter(copies.iter().map(|it| (beginning(&it.id), it.id.clone())));
        let other_forms =
            forms.into_iter().filter(|it| has_message_id && it.0 != own).map(|it| it.1).collect();
        copies.retain(|it| it.may_be(message));
        let moved = copies.iter().flat_map(|StoredCopy { id, source, .. }| {
            numbered_ids(&message.origin().identity, source.clone()).filter(move |it| it.id == *id)
        });
        let mut known = in_place.into_iter().filter(|it| taken.contains(&it.id)).chain(moved);
        let held = known.find(|it| self.claimed.insert(it.id.clone()));
        let mut whole = whole_file.iter().filter(|id| taken.contains(id));
        let whole_file = whole.find(|&id| held.is_none() && self.claimed.insert(id.clone())).cloned();
        let others = by_other_folders.into_iter().filter(|id| taken.contains(id));
        Traces {
            held,
            whole_file,
            copies: others.chain(copies.into_iter().map(|it| it.id)).collect(),
            other_forms,
        }
    }

    /// Returns a verdict for each member, or `None` for one that may be sent.
    async fn judge_family(
        &mut self,
        family: &[Record],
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
        let judge = |(place, standing): (usize, &Standing)| match standing {
            _ if is_renumbered && place > 0 => Some(Omission::Doubtful(format!(
                "the collection may have its family's attachments under other numbers; {READ_ANEW}"
            ))),
            Standing::Exists if is_whole_file => Some(Omission::IsThere),
            Standing::New if standings[0] == Standing::Removed => Some(Omission::WasRemoved),
            _ => None,
        };
        Ok(standings.iter().enumerate().map(judge).collect())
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

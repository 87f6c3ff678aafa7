//! Loads a batch of records without overwriting what the collection has.
//!
//! A load has two steps. [`Loader::plan`] compares each record with the last version of its id, at one snapshot.
//! [`Loader::commit`] writes the documents that the plan chose, on condition that none of them has changed since
//! that snapshot. If one has, the load is planned again. So a document that is replaced keeps every tag that was
//! acknowledged before its new version.
//!
//! A record is older than the patches that came after it was first loaded. So where a patch has decided an attribute, a
//! value with which any version of the document was upserted is *outdated*: it is neither compared nor written.
//! Nothing tells that from an overlay which is meant to restore the value, so a load that replaces names such fields.
//!
//! A text that an earlier version had may undo a redaction, or take a wrong one back. Only the caller knows which, so such a
//! record is left out as different unless the load overrides the text. An id that was purged takes no other content unasked.
//!
//! An id belongs to the scope of its last version, even one that was removed. A record of another scope is most likely
//! another document under the same id, so it is left out as different unless the load is told to move documents.
//! A record that names no scope may be such a one too, so it changes no document that has a scope.
//!
//! Imported mail has further rules, since the same message can come under many ids. See [`mail`] and [`purged_mail`].

mod from_version_6;
mod from_version_7;
mod holders;
mod kept;
mod load_files;
mod mail;
mod purged_mail;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::OptionFuture;
use serde::{Deserialize, Serialize};
use tideline_model::{
    Change, Dated, Digest, DocId, Document, ErasedScope, Error, ErrorCode, Held, KeptVersion, LastVersion,
    MailMessage, MailObjection, Pacer, PastQuery, Result, Schema, Snapshot, Superseded,
    ValidatedAccessFilter, Value, Version, Write,
};
use tideline_replication::{IdempotencyKey, ReservedIds};
use tideline_runtime::{Charge, Purpose};
use tideline_state::{ClusterState, Collection, IdHashes, KeptAnswer};

use self::kept::Outcomes;
use crate::preconditions::{Demands, outside, pacer, require_few_ids, require_same, shows_purged};
use crate::writes::as_write_error;
use crate::{Node, WriteTarget};

/// How often a load is planned at most. From the third plan on, each writes fewer documents than the last.
const MAX_PLANS: u32 = 32;
/// A load reserves its ids once so many of its plans have been overtaken, the last of them a smaller one.
const PLANS_WITHOUT_RESERVATION: u32 = 3;
/// The field of the text, as answers and `override` name it.
const TEXT: &str = "text";

/// A batch of records, and what to do with those whose ids are taken.
#[derive(Default)]
pub struct Load {
    pub records: Vec<Record>,
    /// The attributes that count as a record's own even if it has no value for them.
    pub columns: BTreeSet<String>,
    pub replaces: bool,
    /// The attributes in which a load that replaces may undo a patch, by a value that is not outdated.
    pub overrides: BTreeSet<String>,
    /// Whether a load that replaces may change a document of a scope that its record doesn't name.
    pub moves: bool,
    /// Whether the key is confined to one scope, which its records then need not name.
    pub has_one_scope: bool,
    pub brings_back_deleted: bool,
    pub brings_back_purged: bool,
    /// Whether it inserts the mail that may have been purged, if nothing shows that it was.
    pub brings_back_untraceable: bool,
    /// It is there if the records have been read from mail, and has what is known of their messages, by their ids.
    pub mail: Option<BTreeMap<String, MailMessage>>,
    /// Whether the caller gives the documents of each plan the vectors that they lack, if there is a model.
    pub embeds: bool,
    /// Whether a document with a text loses the vectors that its record doesn't give, so that it is embedded again.
    pub reembeds: bool,
    /// Whether the endpoint's present model is to become the collection's.
    pub takes_new_model: bool,
}

/// One document of a load, as far as the input describes it.
#[derive(Clone)]
pub struct Record {
    document: Document,
    /// A record without a text says nothing about it, unlike one whose text is empty.
    has_text: bool,
    /// The attributes that it gives as empty lists, which validation removes.
    emptied: Vec<String>,
}

/// How a record stands to the last version of its document.
struct Comparison {
    /// That version after its patches.
    stored: Document,
    /// The fields in which the record differs from the version as it was upserted.
    differences: Vec<String>,
    /// The attributes that a patch has decided, and for which the record has the value of some upsert.
    outdated: BTreeSet<String>,
    /// The fields in which it would undo a patch or a later version's content, and may not: either the load doesn't override them, or the record may be
    /// outdated by a version that is hidden from the key.
    doubtful: Vec<String>,
    /// Whether the record is mail, and a later version has another text.
    keeps_text: bool,
    /// Whether the id has been purged in a scope that counts for the record, unless the shard can't tell.
    follows_purge: Option<bool>,
}

/// What a plan does with one record.
struct Judgement {
    verdict: LoadOutcome,
    /// What is to be written.
    document: Option<Document>,
    /// The outdated fields in which the document still differs from the record after a load that replaces.
    overruled: Vec<String>,
    /// Whether it replaces what a document says, and its shard couldn't tell whether that id was ever purged.
    refills: bool,
}

/// What a load does with one record. The log keeps these, so their names are fixed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LoadOutcome {
    Inserted,
    Replaced,
    Unchanged,
    /// It is skipped by a load that replaces, because its document differs from it only in outdated fields.
    Overruled,
    /// It is skipped, and these of its fields differ from those with which its document was upserted. In a
    /// load that writes such records, they are those in which it would undo a patch, if the load doesn't override
    /// them or the key can't see whether the record is outdated there. If its id is in a scope that it doesn't name, they include that field.
    Different(Vec<String>),
    Deleted,
    Purged,
    /// It is skipped as a copy of purged mail, or as what may be one. The id is that of the original.
    PurgedMail(MailObjection, Option<DocId>),
    /// It is still to be written, and the client must send it again.
    Pending,
    /// It is not written, because the collection's model has no vector for it, for this reason.
    Unembedded(String),
}

/// The answer to a load. The verdicts are in the order of the records.
#[derive(Debug)]
pub struct Loaded {
    pub snapshot: Snapshot,
    pub verdicts: Vec<(DocId, LoadOutcome)>,
    /// The fields that have kept a patch's value against their record's, whether or not the rest was written.
    pub overruled: Vec<(DocId, Vec<String>)>,
}

/// Carries out one load.
pub struct Loader<'a> {
    node: &'a Node,
    target: WriteTarget<'a>,
    /// The collection for whose schema the records were validated.
    collection: Arc<Collection>,
    load: Load,
    /// The places of the records, in the order of their ids. A resend may have them in another order.
    by_id: Vec<usize>,
    /// The digest of the request, which is the same for every try although what they write may differ.
    request: Digest,
    plans: u32,
    contention: Option<Contention>,
    reserved: ReservedIds,
    /// The places of the records whose protections it has affirmed.
    affirmed: BTreeSet<usize>,
}

/// What the last plan ran into, once a load has been overtaken twice. Reviewers who keep tagging would overtake a
/// large write every time, but not a small one.
struct Contention {
    /// How many documents the plan was to write.
    planned: usize,
    /// Those of them that changed before it could.
    changed: BTreeSet<DocId>,
}

/// What a load would do at one snapshot.
pub struct LoadPlan {
    snapshot: Snapshot,
    /// For each record its verdict, or why the key may not load it.
    verdicts: Vec<(DocId, Result<LoadOutcome>)>,
    /// The documents to write, by the places of their records.
    documents: BTreeMap<usize, Document>,
    overruled: BTreeMap<usize, Vec<String>>,
    /// The collection's last purge, if a later one could be of mail that the plan inserts.
    last_purge: Option<Snapshot>,
    memory: Vec<Charge>,
    /// For the names of fields in the verdicts, which can be far larger than the records.
    for_fields: Held,
}

impl Record {
    pub fn document(&self) -> &Document {
        &self.document
    }

    pub fn new(document: Document, has_text: bool) -> Self {
        let is_empty = |value: &Value| matches!(value, Value::Keywords(words) if words.is_empty());
        let emptied = document.attributes.iter().filter(|(_, value)| is_empty(value));
        Self { emptied: emptied.map(|(name, _)| name.clone()).collect(), document, has_text }
    }
}

impl LoadOutcome {
    /// For a record that would be written over what stands in for a purged document, such as a slip sheet.
    fn refill_of(id: &DocId) -> Self {
        Self::PurgedMail(MailObjection::Copy, Some(id.clone()))
    }

    fn is_written(&self) -> bool {
        matches!(self, Self::Inserted | Self::Replaced)
    }
}

impl Judgement {
    fn plain(verdict: LoadOutcome, document: Option<Document>) -> Self {
        Self { verdict, document, overruled: Vec::new(), refills: false }
    }

    /// What the fields that it names take, in the plan and then in the answer's JSON.
    fn field_bytes(&self) -> usize {
        let different = if let LoadOutcome::Different(fields) = &self.verdict { &fields[..] } else { &[] };
        different.iter().chain(&self.overruled).map(|name| size_of::<String>() + 2 * name.capacity()).sum()
    }
}

impl Load {
    /// Also returns the places of the records, in the order of their ids.
    fn validated(mut self, schema: &Schema) -> Result<(Self, Vec<usize>)> {
        for (field, names) in [("columns", &self.columns), ("override", &self.overrides)] {
            let is_text = |name: &String| name == TEXT && field == "override";
            if let Some(name) = names.iter().find(|&it| !schema.attributes.contains_key(it) && !is_text(it)) {
                return Err(Error::invalid(format!("{field}: the collection has no attribute {name:?}")));
            }
        }
        if !(self.overrides.is_empty() || self.replaces) {
            return Err(Error::invalid("override: it needs `replace`"));
        }
        if self.moves && !(self.replaces && schema.scoped_by().is_some()) {
            return Err(Error::invalid("move: it needs `replace` and a collection with scopes"));
        }
        if self.moves && self.mail.is_some() {
            return Err(Error::invalid("move: the ids of mail depend on its scope, so move it by its ids"));
        }
        if self.reembeds && !(self.replaces && self.embeds && schema.model.is_some()) {
            return Err(Error::invalid("reembed: it needs `replace`, `embed` and a collection with a model"));
        }
        let mut places = BTreeMap::new();
        for (place, Record { document, .. }) in self.records.iter_mut().enumerate() {
            let located = |error| Error::invalid(format!("documents[{place}].{error}"));
            *document = schema.validate_document(std::mem::take(document)).map_err(located)?;
            if places.insert(document.id.clone(), place).is_some() {
                return Err(located(Error::invalid(format!("id: {:?} appears twice", document.id.as_str()))));
            }
        }
        Ok((self, places.into_values().collect()))
    }

    fn digest(&self) -> Digest {
        let flags =
            [self.replaces, self.brings_back_deleted, self.brings_back_purged, self.embeds, self.reembeds]
                .map(u8::from);
        let columns = Digest::of_fields(self.columns.iter().map(String::as_bytes));
        let records = Digest::of_set(self.records.iter().map(|record| {
            let fields = [&record.document.digest().0[..], &[record.has_text.into()]];
            Digest::of_fields(fields.into_iter().chain(record.emptied.iter().map(String::as_bytes)))
        }));
        let fields = [if self.moves { &b"moving load"[..] } else { b"load" }, &flags, &columns.0, &records.0];
        let plain = Digest::of_fields(fields.into_iter().chain(self.overrides.iter().map(String::as_bytes)));
        let Some(mail) = &self.mail else { return plain };
        Digest::of_fields([
            &plain.0[..],
            &[self.brings_back_untraceable.into()],
            &tideline_codec::encode(mail),
        ])
    }

    fn renews(&self, document: &Document) -> bool {
        self.reembeds && !document.text.trim().is_empty()
    }

    /// Whether the record says what the attribute's value is, or that it has none.
    fn owns(&self, record: &Record, name: &String) -> bool {
        record.document.attributes.contains_key(name)
            || self.columns.contains(name)
            || record.emptied.contains(name)
    }

    /// The names of the record's own fields in which it differs from `stored`, but for the `outdated` attributes.
    fn differences(&self, record: &Record, stored: &Document, outdated: &BTreeSet<String>) -> Vec<String> {
        let Document { text, vector, passages, attributes, .. } = &record.document;
        let mut fields = Vec::new();
        fields.extend((record.has_text && *text != stored.text).then(|| TEXT.to_owned()));
        fields.extend((vector.is_some() && *vector != stored.vector).then(|| "vector".to_owned()));
        fields.extend((!passages.is_empty() && *passages != stored.passages).then(|| "passages".to_owned()));
        let names =
            attributes.keys().chain(stored.attributes.keys().filter(|&it| !attributes.contains_key(it)));
        let differing = names.filter(|&name| attributes.get(name) != stored.attributes.get(name));
        fields.extend(
            differing
                .filter(|&name| self.owns(record, name) && !outdated.contains(name))
                .map(|name| format!("attributes.{name}")),
        );
        fields
    }

    /// The field of the scope, if the record may be of another than the one `held` by its id. One that names none is
    /// left out only if it `would_change` the document.
    fn foreign_field(
        &self,
        record: &Record,
        held: Option<&Value>,
        would_change: bool,
        schema: &Schema,
    ) -> Option<Vec<String>> {
        let name = schema.scoped_by()?.0.to_owned();
        let may_be_other = record.document.attributes.get(&name) != held
            && (self.owns(record, &name) || would_change && !self.has_one_scope);
        (may_be_other && !self.moves).then(|| vec![format!("attributes.{name}")])
    }

    /// The record's own fields but for the `outdated` attributes, and the others of `stored`. Neither passages nor
    /// a model's vector outlast the text that they are of. A vector and passages replace each other.
    fn merged(
        &self,
        record: &Record,
        mut stored: Document,
        outdated: &BTreeSet<String>,
        schema: &Schema,
    ) -> Document {
        let Document { text, vector, passages, attributes, .. } = &record.document;
        if record.has_text && *text != stored.text {
            stored.text.clone_from(text);
            stored.passages.clear();
            stored.vector.take_if(|_| schema.model.is_some());
        }
        if vector.is_some() || !passages.is_empty() || self.renews(&stored) {
            (stored.vector, stored.passages) = (vector.clone(), passages.clone());
        }
        stored.attributes.retain(|name, _| !self.owns(record, name) || outdated.contains(name));
        stored.attributes.extend(attributes.clone().into_iter().filter(|(name, _)| !outdated.contains(name)));
        stored
    }
}

impl LoadPlan {
    /// The documents that would be written.
    pub fn documents(&self) -> impl Iterator<Item = &Document> {
        self.documents.values()
    }

    /// Lets the caller add validated vectors to each of those, or take it out by giving it another verdict.
    pub fn revise(&mut self, mut revise: impl FnMut(&mut Document) -> Option<LoadOutcome>) {
        let verdicts = self.documents.iter_mut().filter_map(|(&place, it)| Some((place, revise(it)?)));
        Vec::from_iter(verdicts).into_iter().for_each(|(place, verdict)| self.withdraw(place, Ok(verdict)));
    }

    /// The ids that this plan or a later one would write.
    fn wanted_ids(&self) -> Vec<DocId> {
        let is_wanted = |it: &LoadOutcome| it.is_written() || *it == LoadOutcome::Pending;
        self.verdicts.iter().filter(|it| it.1.as_ref().is_ok_and(is_wanted)).map(|it| it.0.clone()).collect()
    }

    /// Takes a record's document out.
    fn withdraw(&mut self, place: usize, verdict: Result<LoadOutcome>) {
        self.verdicts[place].1 = verdict;
        self.documents.remove(&place);
        self.overruled.remove(&place);
    }

    fn note(&mut self, place: usize, judged: Result<Judgement>) -> Result<()> {
        self.for_fields.add(judged.as_ref().map_or(0, Judgement::field_bytes))?;
        self.verdicts[place].1 = judged.map(|Judgement { verdict, document, overruled, .. }| {
            self.overruled.extend((!overruled.is_empty()).then_some((place, overruled)));
            self.documents.extend(document.map(|document| (place, document)));
            verdict
        });
        Ok(())
    }

    /// Leaves some of those documents for a later request.
    fn postpone(&mut self, mut is_postponed: impl FnMut(&Document) -> bool) {
        self.revise(|document| is_postponed(document).then_some(LoadOutcome::Pending));
    }

    /// Keeps about as many documents as lay between two that changed, and if possible none of those, which are the
    /// likeliest to change again.
    fn avoid(&mut self, Contention { planned, changed }: &Contention) {
        if self.documents().any(|document| !changed.contains(&document.id)) {
            self.postpone(|document| changed.contains(&document.id));
        }
        let (mut places, most) = (0.., planned.div_ceil(changed.len() + 1));
        self.postpone(|_| places.next() >= Some(most));
    }

    /// The answer to a dry run.
    pub fn into_answer(self) -> Result<Loaded> {
        let overruled = self.overruled.into_iter().map(|(place, it)| (self.verdicts[place].0.clone(), it));
        let overruled = overruled.collect();
        let verdicts = self.verdicts.into_iter().map(|(id, verdict)| Ok((id, verdict?)));
        Ok(Loaded { snapshot: self.snapshot, verdicts: verdicts.collect::<Result<_>>()?, overruled })
    }

    /// The first reason for which the key may not load a record.
    fn refusal(&self) -> Option<Error> {
        self.verdicts.iter().find_map(|(_, verdict)| verdict.as_ref().err().cloned())
    }
}

impl<'a> Loader<'a> {
    /// Validates the records.
    pub async fn new(node: &'a Node, target: WriteTarget<'a>, load: Load) -> Result<Self> {
        require_few_ids("documents", load.records.len())?;
        let collection = node.collection(target.collection).await?;
        let bytes = load.records.iter().map(|record| record.document.total_bytes() as u64).sum();
        let (schema, has_key) = (collection.schema.clone(), target.idempotency_key.is_some());
        let validate = move || {
            load.validated(&schema)
                .map(|(load, by_id)| (if has_key { load.digest() } else { Digest::default() }, load, by_id))
        };
        let (request, load, by_id) = node.env.compute(bytes, validate).await?;
        Ok(Self {
            node,
            target,
            collection,
            load,
            by_id,
            request,
            plans: 0,
            contention: None,
            reserved: ReservedIds::default(),
            affirmed: BTreeSet::new(),
        })
    }

    pub fn schema(&self) -> &Schema {
        &self.collection.schema
    }

    pub fn collection(&self) -> &Collection {
        &self.collection
    }

    pub fn reembeds(&self) -> bool {
        self.load.reembeds
    }

    /// Whether the documents of a plan need vectors from the model before it is committed.
    pub fn embeds(&self) -> bool {
        self.load.embeds && self.schema().model.is_some()
    }

    /// Decides what to do with each record, at a snapshot that holds every acknowledged write.
    pub async fn plan(&mut self) -> Result<LoadPlan> {
        self.plans += 1;
        if self.plans > MAX_PLANS {
            return Err(Error::new(
                ErrorCode::Overloaded,
                "other writes keep changing the documents of this load",
            ));
        }
        let cluster_state = self.node.log.read_index().await?;
        let mut plan = self.plan_in(&cluster_state).await.map_err(as_write_error)?;
        if plan.refusal().is_some() {
            plan.postpone(|_| true);
        }
        if let Some(contention) = &self.contention {
            plan.avoid(contention);
        }
        Ok(plan)
    }

    /// Writes the plan's documents. Returns `None` if one of them has changed meanwhile, so that nothing was written
    /// and another plan is needed.
    pub async fn commit(&mut self, mut plan: LoadPlan) -> Result<Option<Loaded>> {
        if !Box::pin(self.affirm(&mut plan)).await? {
            return Ok(None);
        }
        let (planned, last_purge) = (plan.documents.len(), plan.last_purge);
        let wanted = (self.plans >= PLANS_WITHOUT_RESERVATION).then(|| plan.wanted_ids());
        let loaded = match self.target.key() {
            Some(name) => Box::pin(self.commit_once(plan, &name)).await,
            None => self.commit_without_key(plan).await,
        };
        match loaded {
            Err(conflict) if !conflict.ids.is_empty() => {
                let changed = conflict.ids.into_iter().collect();
                self.contention = (self.plans > 1).then_some(Contention { planned, changed });
                if let Some(ids) = wanted {
                    let ids = self.node.env.compute(0, move || IdHashes::of_all(ids.iter())).await;
                    self.reserved.renew(&self.node.log, self.collection.id, ids).await;
                }
                Ok(None)
            }
            Err(error) if error.code == ErrorCode::Conflict && self.has_had_purge_after(last_purge) => {
                Ok(None)
            }
            loaded => loaded.map(Some),
        }
    }

    fn has_had_purge_after(&self, last_purge: Option<Snapshot>) -> bool {
        let cluster_state = self.node.log.cluster_state();
        let collection = cluster_state.collection_by_id(self.collection.id).ok();
        last_purge.zip(collection).is_some_and(|(known, it)| it.last_purge() > known)
    }

    /// A load that replaces may be sent to take a wrong one back, and then finds nothing to write. Returns whether the plan stands.
    async fn affirm(&mut self, plan: &mut LoadPlan) -> Result<bool> {
        if !self.load.replaces || plan.refusal().is_some() {
            return Ok(true);
        }
        let names = self.node.affirmable(&self.node.log.cluster_state(), &self.collection);
        let is_due = |&place: &usize| {
            matches!(plan.verdicts[place].1, Ok(LoadOutcome::Unchanged | LoadOutcome::Overruled))
                && names.iter().any(|name| self.load.owns(&self.load.records[place], name))
        };
        let places = (0..plan.verdicts.len()).filter(is_due).filter(|&it| self.affirmed.insert(it));
        let ids = Vec::from_iter(places.map(|place| plan.verdicts[place].0.clone()));
        if ids.is_empty() {
            return Ok(true);
        }
        if let Some(name) = self.target.key() {
            let key = IdempotencyKey::for_request(&name, self.request);
            // A copy of a load that has taken effect has none itself.
            if let Some(first) = self.node.replication.writer.first_answer(self.target.collection, key).await
            {
                return first.map(|_| true);
            }
        }
        let scope = self.collection.schema.scoped_by().map(|it| it.0.to_owned());
        let outline = |document: &Document| {
            let value = |name: &String| Some((name.clone(), document.attributes.get(name)?.clone()));
            let attributes = names.iter().chain(&scope).filter_map(value).collect();
            Change::Upsert(Document { id: document.id.clone(), attributes, ..Document::default() })
        };
        let name = Dated(self.target.collection, self.target.sent);
        self.node.require_timely(name, plan.documents.values().map(outline).collect()).await?;
        let planned = Vec::from_iter(plan.verdicts.iter().map(|it| it.0.clone()));
        let later = self.node.affirm(self.collection.id, [ids, planned], plan.snapshot).await?;
        plan.snapshot = later.unwrap_or(plan.snapshot);
        Ok(later.is_some())
    }

    async fn commit_without_key(&self, mut plan: LoadPlan) -> Result<Loaded> {
        if !plan.documents.is_empty() {
            plan.snapshot = self.write(&mut plan, None).await?;
        }
        plan.into_answer()
    }

    /// The try that takes the key leaves its answer in the log, even if it writes nothing. No try knows whether it was
    /// that one, so each reads its answer from there.
    async fn commit_once(&self, mut plan: LoadPlan, name: &str) -> Result<Loaded> {
        if let Some(refusal) = plan.refusal() {
            return self.first_answer_or(refusal).await;
        }
        let key = IdempotencyKey::for_request(name, self.request);
        let number = if self.keeps_answers() {
            let answer = self.answer_to_keep(&mut plan, name).await;
            self.write(&mut plan, Some(key.with_answer(&answer))).await?
        } else {
            let Some(number) = self.commit_without_answer(&mut plan, key).await? else {
                return plan.into_answer();
            };
            number
        };
        self.first_answer(plan, name, number).await
    }

    /// The answer of the try that has taken the key, or `error` if none has.
    pub async fn first_answer_or(&self, error: Error) -> Result<Loaded> {
        let number = self.node.first_answer_or(error, self.target, self.request).await?;
        let name = self.target.key().expect("only a key has an earlier try");
        self.first_answer(self.blank_plan(number), &name, number).await
    }

    fn keeps_answers(&self) -> bool {
        self.node.log.cluster_state().version() >= Version::V7
    }

    /// Unlike the key's fingerprint, this is stored nowhere.
    fn secret(&self, name: &str) -> Digest {
        Digest::of_fields([&b"answer"[..], name.as_bytes(), &self.request.0])
    }

    /// The records for which the answer has no room are pending, so their documents are taken out of the plan.
    async fn answer_to_keep(&self, plan: &mut LoadPlan, name: &str) -> KeptAnswer {
        let is_mixed = self.node.log.cluster_state().version() < Version::V8;
        let outcome = |place: &usize| {
            let verdict = plan.verdicts[*place].1.clone().expect("the plan has no refusal");
            let verdict = if is_mixed { from_version_7::keepable(verdict) } else { verdict };
            (verdict, plan.overruled.get(place).cloned().unwrap_or_default())
        };
        let outcomes = Outcomes::new(plan.snapshot, self.by_id.iter().map(outcome));
        let (secret, nonce) = (self.secret(name), self.node.replication.writer.salt().to_le_bytes());
        let pack = move || outcomes.into_kept(secret, nonce);
        let (answer, count) = self.node.env.compute(self.by_id.len() as u64, pack).await;
        self.by_id[count..].iter().for_each(|place| _ = plan.documents.remove(place));
        answer
    }

    /// The answer that goes with the key, whose commit had the outcome `number`.
    async fn first_answer(&self, own: LoadPlan, name: &str, number: Snapshot) -> Result<Loaded> {
        let kept = OptionFuture::from(
            self.keeps_answers().then(|| self.node.log.answer(self.collection.id, name, number)),
        );
        let Some(kept) = kept.await.transpose().map_err(|error| unlisted(number, &error))?.flatten() else {
            return self.answer_from_shards(own, number).await;
        };
        drop(own);
        let secret = self.secret(name);
        let unpack = move || Outcomes::from_kept(&kept, secret);
        let outcomes = self.node.env.compute(self.by_id.len() as u64, unpack).await?;
        let mut plan = self.blank_plan(outcomes.planned_at);
        for (rank, &place) in self.by_id.iter().enumerate() {
            tokio::task::coop::consume_budget().await;
            let Some((verdict, overruled)) = outcomes.get(rank).cloned() else { break };
            if verdict.is_written() {
                // A client may take it for the snapshot since which its documents must be unchanged.
                plan.snapshot = number;
            }
            let judgement = Judgement { overruled, ..Judgement::plain(verdict, None) };
            plan.note(place, Ok(judgement)).map_err(|error| unlisted(number, &error))?;
        }
        plan.into_answer()
    }

    fn blank_plan(&self, snapshot: Snapshot) -> LoadPlan {
        let pending = |record: &Record| (record.document.id.clone(), Ok(LoadOutcome::Pending));
        let (documents, overruled, last_purge, memory) = Default::default();
        let verdicts = self.load.records.iter().map(pending).collect();
        let for_fields = self.node.env.memory.room_for_searches().held();
        LoadPlan { snapshot, verdicts, documents, overruled, last_purge, memory, for_fields }
    }

    async fn plan_in(&self, cluster_state: &ClusterState) -> Result<LoadPlan> {
        let Collection { name, schema, id, .. } = &*self.collection;
        let presumed = self.target.filter_made_for.into_iter().chain([*id]);
        let snapshot = require_same(cluster_state, name, presumed)?.last_write;
        let access_filter = self.target.access_filter.map(|it| it.validate(schema)).transpose()?;
        let ids = Vec::from_iter(self.load.records.iter().map(|record| record.document.id.clone()));
        let mut plan = self.blank_plan(snapshot);
        let past = PastQuery {
            access_filter: self.target.access_filter.map(|it| (it.clone(), schema.clone())),
            compares_first: self.load.mail.is_some(),
            lists_superseded: self.load.replaces || self.load.brings_back_deleted,
        };
        let mut pages = self.node.searcher.last_versions(cluster_state, name, &ids)?.with_past(past);
        let (pace, mut refilled) = (&mut pacer(self.node), Vec::new());
        while let Some(page) = pages.next().await? {
            let mut bytes = 0;
            for (place, last) in page {
                tokio::task::coop::consume_budget().await;
                let judged = self.judge(&self.load.records[place], last, access_filter.as_ref(), pace).await;
                refilled.extend(judged.as_ref().is_ok_and(|it| it.refills).then_some(place));
                plan.note(place, judged)?;
                bytes += plan.documents.get(&place).map_or(0, Document::total_bytes);
            }
            if bytes > 0 {
                plan.memory.push(self.node.env.memory.reserve(bytes as u64, Purpose::Growth)?);
            }
        }
        for place in from_version_7::purged_among(self, cluster_state, refilled).await? {
            plan.withdraw(place, Ok(LoadOutcome::refill_of(&ids[place])));
        }
        self.keep_out_purged_mail(cluster_state, &mut plan, access_filter.as_ref()).await?;
        Ok(plan)
    }

    async fn judge(
        &self,
        record: &Record,
        last: LastVersion,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
        pace: &mut Pacer,
    ) -> Result<Judgement> {
        let (id, schema) = (&record.document.id, &self.collection.schema);
        let judgement = match last {
            LastVersion::Purged(scope)
                if !shows_purged(access_filter, schema, id, scope.clone(), pace).await? =>
            {
                return Err(outside("the last version of", id));
            }
            LastVersion::Purged(scope) => self.judge_purged(record, scope),
            LastVersion::Missing => Judgement::plain(LoadOutcome::Inserted, Some(record.document.clone())),
            LastVersion::Kept(version) => self.judge_beside(record, *version, access_filter, pace).await?,
        };
        match &judgement.document {
            Some(new) if !allows(access_filter, new, pace).await? => Err(outside("the new version of", id)),
            _ => Ok(judgement),
        }
    }

    /// The scope is all that is left of a purged version, and a record that may leave it out gets it back.
    fn judge_purged(&self, record: &Record, scope: ErasedScope) -> Judgement {
        let (load, schema) = (&self.load, self.schema());
        let mut remains = Document { id: record.document.id.clone(), ..Document::default() };
        if let (ErasedScope::Known(held), Some((name, _))) = (scope, schema.scoped_by()) {
            if let Some(field) = load.foreign_field(record, held.as_ref(), load.brings_back_purged, schema) {
                return Judgement::plain(LoadOutcome::Different(field), None);
            }
            remains.attributes.extend(held.map(|value| (name.to_owned(), value)));
        }
        match load.brings_back_purged {
            true => Judgement::plain(
                LoadOutcome::Inserted,
                Some(load.merged(record, remains, &BTreeSet::new(), schema)),
            ),
            false => Judgement::plain(LoadOutcome::Purged, None),
        }
    }

    async fn judge_beside(
        &self,
        record: &Record,
        version: KeptVersion,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
        pace: &mut Pacer,
    ) -> Result<Judgement> {
        let (load, is_deleted) = (&self.load, version.is_deleted);
        let Comparison { mut stored, differences, outdated, doubtful, keeps_text, follows_purge } =
            self.compare(record, version, access_filter, pace).await?;
        let record = &*match keeps_text {
            true => Cow::Owned(Record { has_text: false, ..record.clone() }),
            false => Cow::Borrowed(record),
        };
        let says =
            |field: &String| Superseded::is_content(field) || ["vector", "passages"].contains(&&**field);
        let (is_same, has_other_content) = (differences.is_empty(), differences.iter().any(says));
        let differs = |name: &&String| record.document.attributes.get(*name) != stored.attributes.get(*name);
        let overruled = outdated.iter().filter(|name| load.replaces && differs(name));
        let mut overruled = Vec::from_iter(overruled.map(|name| format!("attributes.{name}")));
        overruled.splice(..0, (keeps_text && (load.replaces || is_deleted)).then(|| TEXT.to_owned()));
        let scope = self.schema().scoped_by().and_then(|(name, _)| stored.attributes.get(name));
        let would_change = !is_same && (!is_deleted || load.brings_back_deleted);
        let foreign = load.foreign_field(record, scope, would_change, self.schema());
        let refills = has_other_content && !load.brings_back_purged;
        let verdict = match is_deleted {
            false if !is_same && !load.replaces => LoadOutcome::Different(differences),
            _ if foreign.is_some() => LoadOutcome::Different(foreign.unwrap_or_default()),
            true if !load.brings_back_deleted => LoadOutcome::Deleted,
            _ if refills && follows_purge == Some(true) => LoadOutcome::refill_of(&stored.id),
            _ if !doubtful.is_empty() => LoadOutcome::Different(doubtful),
            true => LoadOutcome::Inserted,
            false if !is_same || load.renews(&stored) => LoadOutcome::Replaced,
            false if load.replaces && self.embeds() && lacks_vector(&stored) => LoadOutcome::Replaced,
            false if !overruled.is_empty() => LoadOutcome::Overruled,
            false => LoadOutcome::Unchanged,
        };
        let is_written = verdict.is_written();
        overruled.retain(|_| is_written || verdict == LoadOutcome::Overruled);
        if is_written && is_deleted && self.has_changed_its_model()? {
            // Only live documents have been embedded anew, so these may be of the model before.
            (stored.vector, stored.passages) = Default::default();
        }
        let keeps_vector = stored.vectors().next().is_some()
            && record.document.vectors().next().is_none()
            && stored.text.trim().is_empty()
            && (!record.has_text || record.document.text == stored.text);
        if is_written
            && load.reembeds
            && keeps_vector
            && (load.takes_new_model || self.has_changed_its_model()?)
        {
            // In a new version, the old model's vector would pass for the new one's.
            let reason = "it has no text to embed anew, so its record must give a vector".to_owned();
            return Ok(Judgement::plain(LoadOutcome::Unembedded(reason), None));
        }
        let document = is_written.then(|| load.merged(record, stored, &outdated, self.schema()));
        let refills = refills && is_written && follows_purge.is_none();
        Ok(Judgement { verdict, document, overruled, refills })
    }

    fn has_changed_its_model(&self) -> Result<bool> {
        let cluster_state = self.node.log.cluster_state();
        let model = cluster_state.collection_by_id(self.collection.id)?.known_model();
        Ok(model.is_some_and(|it| it.change().is_some()))
    }

    /// A key must not be able to test guesses at what a document held while it was hidden, so no such values are compared.
    async fn compare(
        &self,
        record: &Record,
        mut version: KeptVersion,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
        pace: &mut Pacer,
    ) -> Result<Comparison> {
        let (load, given) = (&self.load, &record.document.attributes);
        let shows_upserted = allows(access_filter, &version.upserted, pace).await?;
        let shows_all = shows_upserted && !version.past.was_hidden;
        let was_upserted = |name: &String| {
            shows_upserted && version.upserted.attributes.get(name) == given.get(name)
                || shows_all && version.had_earlier(name, given.get(name))
        };
        // Which attributes were patched while it was hidden is a secret too, so any of them may have been.
        let decided =
            if shows_all { version.decided_by_patches() } else { self.schema().attributes.keys().collect() };
        let decided = decided.into_iter().filter(|name| load.owns(record, name));
        let (mut outdated, mut new): (BTreeSet<_>, BTreeSet<_>) = decided.cloned().partition(was_upserted);
        let rewritten = version.past.rewritten.take().filter(|_| shows_all);
        let as_upserted = shows_upserted.then(|| load.differences(record, &version.upserted, &outdated));

        version.upserted.attributes = version.patched.applied_to(&version.upserted.attributes);
        let stored = version.upserted;
        if !allows(access_filter, &stored, pace).await? {
            return Err(outside("the last version of", &stored.id));
        }
        let mut differences = as_upserted.unwrap_or_else(|| load.differences(record, &stored, &outdated));
        let mut later = load.later_fields(
            &record.document,
            (&stored, version.is_deleted),
            &differences,
            rewritten.as_ref(),
        );
        // A document that has been moved is still named as one of another scope.
        self.schema().scoped_by().inspect(|(name, _)| _ = later.remove(&format!("attributes.{name}")));
        differences.retain(|field| !later.contains(field));
        outdated.extend(later.iter().filter_map(|it| it.strip_prefix("attributes.")).map(str::to_owned));
        new.retain(|name| !outdated.contains(name));
        let may_undo = |name| load.overrides.contains(name) && shows_all;
        let doubtful =
            new.iter().filter(|&name| !may_undo(name) && given.get(name) != stored.attributes.get(name));
        let mut doubtful = Vec::from_iter(doubtful.map(|name| format!("attributes.{name}")));
        let superseded = version.past.superseded;
        let may_return = |field: &&String| {
            Superseded::is_content(field)
                && !load.overrides.contains(field.trim_start_matches("attributes."))
                && !doubtful.contains(field)
                && superseded.as_ref().is_some_and(|it| !shows_all || it.has(&record.document, field))
        };
        // Mail has its own rule for those, by which it keeps them.
        let returning = differences.iter().filter(|_| load.mail.is_none()).filter(may_return);
        let returning = Vec::from_iter(returning.cloned());
        doubtful.splice(..0, returning);
        let scoped = if self.schema().cluster_by.iter().any(|it| load.owns(record, it)) {
            &record.document
        } else {
            &stored
        };
        let follows_purge =
            superseded.map(|it| it.may_be_purged(mail::counting_scope(self.schema(), scoped)));
        Ok(Comparison {
            stored,
            differences,
            outdated,
            doubtful,
            keeps_text: later.contains(TEXT),
            follows_purge,
        })
    }

    /// Takes the documents out of the plan, and writes them unless one has changed since.
    async fn write(&self, plan: &mut LoadPlan, key: Option<IdempotencyKey<'_>>) -> Result<Snapshot> {
        let write =
            Write::new(std::mem::take(&mut plan.documents).into_values().map(Change::Upsert).collect());
        let validated_for = Some(self.collection.id);
        let (unchanged_since, last_purge) =
            (Some(plan.snapshot), plan.last_purge.filter(|_| !write.changes.is_empty()));
        let demands = Demands {
            unchanged_since,
            validated_for,
            last_purge,
            has_reserved: self.reserved.is_in_force(),
            ..Demands::default()
        };
        self.node.commit_write(self.target, write, key, demands).await
    }
}

fn unlisted(number: Snapshot, error: &Error) -> Error {
    let message =
        format!("the load has taken effect by snapshot {number}, but its ids could not be listed: {error}");
    Error::new(ErrorCode::OutcomeUnknown, message)
}

/// Whether a model could give the document a vector, and it has none.
pub fn lacks_vector(document: &Document) -> bool {
    document.vectors().next().is_none() && !document.text.trim().is_empty()
}

async fn allows(
    filter: Option<&ValidatedAccessFilter<'_>>,
    document: &Document,
    pace: &mut Pacer,
) -> Result<bool> {
    match filter {
        Some(filter) => filter.allows(document, pace).await,
        None => Ok(true),
    }
}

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

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_model::{
    Change, Digest, DocId, Document, Error, ErrorCode, Held, KeptVersion, LastVersion, Pacer, PastQuery,
    Result, Schema, Snapshot, ValidatedAccessFilter, Value, Version, Write,
};
use tideline_replication::IdempotencyKey;
use tideline_runtime::{Charge, Purpose};
use tideline_search::Arrival;
use tideline_state::{ClusterState, Collection};

use crate::preconditions::{Demands, outside, pacer, require_few_ids, require_same, shows_purged};
use crate::writes::as_write_error;
use crate::{Node, WriteTarget};

/// How often a load is planned at most. From the third plan on, each writes fewer documents than the last.
const MAX_PLANS: u32 = 32;

/// A batch of records, and what to do with those whose ids are taken.
#[derive(Default)]
pub struct Load {
    pub records: Vec<Record>,
    /// The attributes that count as a record's own even if it has no value for them.
    pub columns: BTreeSet<String>,
    pub replaces: bool,
    /// The attributes in which a load that replaces may undo a patch, by a value that is not outdated.
    pub overrides: BTreeSet<String>,
    pub brings_back_deleted: bool,
    pub brings_back_purged: bool,
    /// Whether the caller gives the documents of each plan the vectors that they lack, if there is a model.
    pub embeds: bool,
    /// Whether a document with a text loses the vectors that its record doesn't give, so that it is embedded again.
    pub reembeds: bool,
}

/// One document of a load, as far as the input describes it.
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
    /// The fields in which it would undo a patch, and may not: either the load doesn't override them, or the record may be
    /// outdated by a version that is hidden from the key.
    doubtful: Vec<String>,
}

/// What a plan does with one record.
struct Judgement {
    verdict: Verdict,
    /// What is to be written.
    document: Option<Document>,
    /// The outdated fields in which the document still differs from the record after a load that replaces.
    overruled: Vec<String>,
}

/// What a load does with one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Inserted,
    Replaced,
    Unchanged,
    /// It is skipped by a load that replaces, because its document differs from it only in outdated fields.
    Overruled,
    /// It is skipped, and these of its fields differ from those with which its document was upserted. In a
    /// load that writes such records, they are those in which it would undo a patch, if the load doesn't override
    /// them or the key can't see whether the record is outdated there.
    Different(Vec<String>),
    Deleted,
    Purged,
    /// It is still to be written, and the client must send it again.
    Pending,
    /// It is not written, because the collection's model has no vector for it, for this reason.
    Unembedded(String),
}

/// The answer to a load. The verdicts are in the order of the records.
#[derive(Debug)]
pub struct Loaded {
    pub snapshot: Snapshot,
    pub verdicts: Vec<(DocId, Verdict)>,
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
    /// The digest of the request, which is the same for every try although what they write may differ.
    request: Digest,
    plans: u32,
    contention: Option<Contention>,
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
    verdicts: Vec<(DocId, Result<Verdict>)>,
    /// The documents to write, by the places of their records.
    documents: BTreeMap<usize, Document>,
    overruled: BTreeMap<usize, Vec<String>>,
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

impl Judgement {
    /// What the fields that it names take, in the plan and then in the answer's JSON.
    fn field_bytes(&self) -> usize {
        let different = if let Verdict::Different(fields) = &self.verdict { &fields[..] } else { &[] };
        different.iter().chain(&self.overruled).map(|name| size_of::<String>() + 2 * name.capacity()).sum()
    }
}

impl Load {
    fn validated(mut self, schema: &Schema) -> Result<Self> {
        for (field, names) in [("columns", &self.columns), ("override", &self.overrides)] {
            if let Some(name) = names.iter().find(|&name| !schema.attributes.contains_key(name)) {
                return Err(Error::invalid(format!("{field}: the collection has no attribute {name:?}")));
            }
        }
        if !(self.overrides.is_empty() || self.replaces) {
            return Err(Error::invalid("override: it needs `replace`"));
        }
        if self.reembeds && !(self.replaces && self.embeds && schema.model.is_some()) {
            return Err(Error::invalid("reembed: it needs `replace`, `embed` and a collection with a model"));
        }
        let mut ids = BTreeSet::new();
        for (place, Record { document, .. }) in self.records.iter_mut().enumerate() {
            let located = |error| Error::invalid(format!("documents[{place}].{error}"));
            *document = schema.validate_document(std::mem::take(document)).map_err(located)?;
            if !ids.insert(document.id.clone()) {
                return Err(located(Error::invalid(format!("id: {:?} appears twice", document.id.as_str()))));
            }
        }
        Ok(self)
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
        let fields = [&b"load"[..], &flags, &columns.0, &records.0];
        Digest::of_fields(fields.into_iter().chain(self.overrides.iter().map(String::as_bytes)))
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
        fields.extend((record.has_text && *text != stored.text).then(|| "text".to_owned()));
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

    fn may_overwrite(&self) -> bool {
        self.replaces || self.brings_back_deleted || self.brings_back_purged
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
    pub fn revise(&mut self, mut revise: impl FnMut(&mut Document) -> Option<Verdict>) {
        self.documents.retain(|&place, document| {
            let Some(verdict) = revise(document) else { return true };
            self.verdicts[place].1 = Ok(verdict);
            self.overruled.remove(&place);
            false
        });
    }

    /// Leaves some of those documents for a later request.
    fn postpone(&mut self, mut is_postponed: impl FnMut(&Document) -> bool) {
        self.revise(|document| is_postponed(document).then_some(Verdict::Pending));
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

    /// Corrects the verdicts by what a write has really done. That may be the write of an earlier try, and then no
    /// record may make the load read as refused.
    fn settle(&mut self, arrivals: Vec<Option<Arrival>>) {
        for (place, ((_, verdict), arrival)) in self.verdicts.iter_mut().zip(arrivals).enumerate() {
            *verdict = match (arrival, &verdict) {
                (Some(Arrival::Inserted), _) => Ok(Verdict::Inserted),
                (Some(Arrival::Replaced), _) => Ok(Verdict::Replaced),
                (None, Ok(Verdict::Inserted | Verdict::Replaced) | Err(_)) => {
                    self.overruled.remove(&place);
                    Ok(Verdict::Pending)
                }
                (None, _) => continue,
            }
        }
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
                .map(|load| (if has_key { load.digest() } else { Digest::default() }, load))
        };
        let (request, load) = node.env.compute(bytes, validate).await?;
        node.log.require_version(Version::V5, "a load").await?;
        Ok(Self { node, target, collection, load, request, plans: 0, contention: None })
    }

    pub fn schema(&self) -> &Schema {
        &self.collection.schema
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
        let mut plan = self.plan_in(&cluster_state, None).await.map_err(as_write_error)?;
        if plan.verdicts.iter().any(|(_, verdict)| verdict.is_err()) {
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
        let name = self.target.key();
        let key = name.as_deref().map(|name| IdempotencyKey::for_request(name, self.request));
        let documents = std::mem::take(&mut plan.documents);
        let count = documents.len();
        let number = match key {
            _ if count > 0 => Some(self.write(documents.into_values(), plan.snapshot, key).await),
            // An empty write takes the key, or a late copy of this load could overwrite what is written next.
            Some(_) if self.load.may_overwrite() && plan.verdicts.iter().all(|(_, it)| it.is_ok()) => {
                Some(self.write(std::iter::empty(), plan.snapshot, key).await)
            }
            Some(key) => self.node.replication.first_answer(self.target.collection, key).await,
            None => None,
        };
        match number {
            Some(Err(conflict)) if !conflict.ids.is_empty() => {
                let changed = conflict.ids.into_iter().collect();
                self.contention = (self.plans > 1).then_some(Contention { planned: count, changed });
                return Ok(None);
            }
            Some(number) => {
                let number = number?;
                let is_of_earlier_try = number <= plan.snapshot;
                self.note_write(&mut plan, number).await?;
                if is_of_earlier_try {
                    self.recall_skipped(&mut plan, number).await?;
                }
            }
            None => {}
        }
        plan.into_answer().map(Some)
    }

    /// The answer of an earlier try that has written something, or else `error`.
    pub async fn first_answer_or(&self, error: Error) -> Result<Loaded> {
        let number = self.node.first_answer_or(error, self.target, self.request).await?;
        let mut plan = self.blank_plan(number);
        self.note_write(&mut plan, number).await?;
        self.recall_skipped(&mut plan, number).await?;
        plan.into_answer()
    }

    fn blank_plan(&self, snapshot: Snapshot) -> LoadPlan {
        let pending = |record: &Record| (record.document.id.clone(), Ok(Verdict::Pending));
        let (documents, overruled, memory) = Default::default();
        let verdicts = self.load.records.iter().map(pending).collect();
        let for_fields = self.node.env.memory.room_for_searches().held();
        LoadPlan { snapshot, verdicts, documents, overruled, memory, for_fields }
    }

    async fn plan_in(&self, cluster_state: &ClusterState, earlier: Option<Snapshot>) -> Result<LoadPlan> {
        let Collection { name, schema, id, .. } = &*self.collection;
        let presumed = self.target.filter_made_for.into_iter().chain([*id]);
        let snapshot = earlier.unwrap_or(require_same(cluster_state, name, presumed)?.last_write);
        let access_filter = self.target.access_filter.map(|it| it.validate(schema)).transpose()?;
        let ids = Vec::from_iter(self.load.records.iter().map(|record| record.document.id.clone()));
        let mut plan = self.blank_plan(snapshot);
        let past =
            PastQuery { access_filter: self.target.access_filter.map(|it| (it.clone(), schema.clone())) };
        let mut pages =
            self.node.searcher.last_versions(cluster_state, name, &ids)?.with_past(past).up_to(earlier);
        let pace = &mut pacer(self.node);
        while let Some(page) = pages.next().await? {
            let mut bytes = 0;
            for (place, last) in page {
                tokio::task::coop::consume_budget().await;
                let judged = self.judge(&self.load.records[place], last, access_filter.as_ref(), pace).await;
                plan.for_fields.add(judged.as_ref().map_or(0, Judgement::field_bytes))?;
                plan.verdicts[place].1 = judged.map(|Judgement { verdict, document, overruled }| {
                    plan.overruled.extend((!overruled.is_empty()).then_some((place, overruled)));
                    bytes += document.as_ref().map_or(0, Document::total_bytes);
                    plan.documents.extend(document.map(|document| (place, document)));
                    verdict
                });
            }
            if bytes > 0 {
                plan.memory.push(self.node.env.memory.reserve(bytes as u64, Purpose::Growth)?);
            }
        }
        Ok(plan)
    }

    async fn judge(
        &self,
        record: &Record,
        last: LastVersion,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
        pace: &mut Pacer,
    ) -> Result<Judgement> {
        let plain = |verdict, document| Judgement { verdict, document, overruled: Vec::new() };
        let (id, schema) = (&record.document.id, &self.collection.schema);
        let judgement = match last {
            LastVersion::Purged(scope)
                if !shows_purged(access_filter, schema, id, scope.clone(), pace).await? =>
            {
                return Err(outside("the last version of", id));
            }
            LastVersion::Purged(_) if !self.load.brings_back_purged => plain(Verdict::Purged, None),
            LastVersion::Missing | LastVersion::Purged(_) => {
                plain(Verdict::Inserted, Some(record.document.clone()))
            }
            LastVersion::Kept(version) => self.judge_beside(record, *version, access_filter, pace).await?,
        };
        match &judgement.document {
            Some(new) if !allows(access_filter, new, pace).await? => Err(outside("the new version of", id)),
            _ => Ok(judgement),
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
        let Comparison { stored, differences, outdated, doubtful } =
            self.compare(record, version, access_filter, pace).await?;
        let is_same = differences.is_empty();
        let differs = |name: &&String| record.document.attributes.get(*name) != stored.attributes.get(*name);
        let overruled = outdated.iter().filter(|name| load.replaces && differs(name));
        let mut overruled = Vec::from_iter(overruled.map(|name| format!("attributes.{name}")));
        let verdict = match is_deleted {
            true if !load.brings_back_deleted => Verdict::Deleted,
            false if !is_same && !load.replaces => Verdict::Different(differences),
            _ if !doubtful.is_empty() => Verdict::Different(doubtful),
            true => Verdict::Inserted,
            false if !is_same || load.renews(&stored) => Verdict::Replaced,
            false if load.replaces && self.embeds() && lacks_vector(&stored) => Verdict::Replaced,
            false if !overruled.is_empty() => Verdict::Overruled,
            false => Verdict::Unchanged,
        };
        let is_written = matches!(verdict, Verdict::Inserted | Verdict::Replaced);
        overruled.retain(|_| is_written || verdict == Verdict::Overruled);
        let document = is_written.then(|| load.merged(record, stored, &outdated, self.schema()));
        Ok(Judgement { verdict, document, overruled })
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
        let (outdated, new): (BTreeSet<_>, BTreeSet<_>) = decided.cloned().partition(was_upserted);
        let as_upserted = shows_upserted.then(|| load.differences(record, &version.upserted, &outdated));

        version.upserted.attributes = version.patched.applied_to(&version.upserted.attributes);
        let stored = version.upserted;
        if !allows(access_filter, &stored, pace).await? {
            return Err(outside("the last version of", &stored.id));
        }
        let differences = as_upserted.unwrap_or_else(|| load.differences(record, &stored, &outdated));
        let may_undo = |name| load.overrides.contains(name) && shows_all;
        let doubtful =
            new.iter().filter(|&name| !may_undo(name) && given.get(name) != stored.attributes.get(name));
        let doubtful = doubtful.map(|name| format!("attributes.{name}")).collect();
        Ok(Comparison { stored, differences, outdated, doubtful })
    }

    async fn write(
        &self,
        documents: impl Iterator<Item = Document>,
        planned_at: Snapshot,
        key: Option<IdempotencyKey<'_>>,
    ) -> Result<Snapshot> {
        let write = Write::new(documents.map(Change::Upsert).collect());
        let validated_for = Some(self.collection.id);
        let demands = Demands { unchanged_since: Some(planned_at), validated_for, ..Demands::default() };
        self.node.commit_write(self.target, write, key, demands).await
    }

    /// With an idempotency key, `number` may be that of another try, which may have had another plan. So the shards
    /// are asked what it wrote.
    async fn note_write(&self, plan: &mut LoadPlan, number: Snapshot) -> Result<()> {
        // A client may take it for the snapshot since which its documents must be unchanged.
        let planned_at = std::mem::replace(&mut plan.snapshot, number);
        if self.target.idempotency_key.is_some() {
            let ids = Vec::from_iter(plan.verdicts.iter().map(|(id, _)| id.clone()));
            let arrivals = self.node.searcher.arrivals(self.target.collection, &ids, number).await;
            plan.settle(arrivals.map_err(|error| {
                let message = format!("the load is write {number}, but its ids could not be listed: {error}");
                Error::new(ErrorCode::OutcomeUnknown, message)
            })?);
            if !plan.verdicts.iter().any(|(_, it)| matches!(it, Ok(Verdict::Inserted | Verdict::Replaced))) {
                plan.snapshot = planned_at;
            }
        }
        Ok(())
    }

    /// A record that an earlier try skipped must not be pending because its document has changed since. So the pending
    /// ones are judged as of that try's write.
    async fn recall_skipped(&self, plan: &mut LoadPlan, number: Snapshot) -> Result<()> {
        let is_pending = |verdict: &Result<Verdict>| matches!(verdict, Ok(Verdict::Pending));
        if !plan.verdicts.iter().any(|(_, it)| is_pending(it)) {
            return Ok(());
        }
        plan.memory.clear();
        let cluster_state = self.node.log.cluster_state();
        let look_back = async {
            let collection = cluster_state.collection_by_id(self.collection.id)?;
            let purged = self.node.replication.purged_after(collection, number).await?;
            let now = match self.target.access_filter {
                Some(_) => self.plan_in(&cluster_state, None).await?.verdicts,
                None => Vec::new(),
            };
            let mut then = self.plan_in(&cluster_state, Some(number)).await?;
            // The verdict on a document that is hidden now would show whether it has been purged.
            for (old, new) in then.verdicts.iter_mut().zip(now).filter(|(_, new)| new.1.is_err()) {
                *old = new;
            }
            Ok((then, purged))
        };
        let (mut then, purged) = Box::pin(look_back).await.map_err(|error: Error| {
            let message =
                format!("the load is write {number}, but what it skipped could not be listed: {error}");
            Error::new(ErrorCode::OutcomeUnknown, message)
        })?;
        for (place, (id, verdict)) in then.verdicts.into_iter().enumerate() {
            // A later purge has left nothing to compare with.
            let verdict = verdict.map(|verdict| if purged.contains(&id) { Verdict::Purged } else { verdict });
            let was_skipped = !matches!(verdict, Ok(Verdict::Inserted | Verdict::Replaced) | Err(_));
            if was_skipped && is_pending(&plan.verdicts[place].1) {
                (plan.verdicts[place].1, plan.snapshot) = (verdict, number);
                plan.overruled.extend(then.overruled.remove_entry(&place));
            }
        }
        Ok(())
    }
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

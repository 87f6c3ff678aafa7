//! Makes a package from the histories of a scope's ids.
//!
//! Only what a receipt needs is shown: a version that one of their snapshots has, of a document that is not withheld.
//! Earlier drafts and deleted documents travel as digests, like privileged ones.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tideline_api::Receipt;
use tideline_model::scope_chain::{
    ChainId, Event, EventKind, ScopeId, ScopeKeys, Tracer, events_of_document, operation_bytes, salted,
    sha256,
};
use tideline_model::{Change, DocId, Query, Schema, Scope, Snapshot, Value};

use super::contents::Contents;
use super::fusion;
use super::history::{Histories, History, changes_by_version, versions_of};
use super::ledger::{Chains, Ledger};
use super::manifest::{Entry, ListedAttribute, ListedChain, Manifest, Settings, VERSION};
use super::policy::{Policy, Screen, States};
use super::record::{Content, Field, Record, RecordedEvent};
use crate::hidden::HidingRule;
use crate::rerun::Task;

const HIDDEN_RECORDS_PER_FILE: usize = 1 << 14;

/// Turns histories into files. Many threads can use it at once.
pub struct Packer {
    keys: ScopeKeys,
    schema: Schema,
    scope: Scope,
    screen: Screen,
    contents: Contents,
    receipts: Vec<Receipt>,
    seal: Option<Receipt>,
    /// The last write that any root covers.
    through: Snapshot,
    /// The attributes that some search collapses by.
    grouping: BTreeSet<String>,
    /// What a receipt's second snapshot has left out is withheld. Its answer then follows from the first snapshot alone.
    hidings: Vec<HidingRule>,
    found: Mutex<Found>,
}

/// What has been learned from the histories so far.
struct Found {
    ledger: Ledger,
    /// The attributes that a shown version or patch has.
    used: BTreeSet<ChainId>,
    /// For each of the snapshots, how many of its documents are not shown.
    withheld: Vec<u64>,
    /// The ids that are not shown at all, and those with a version that a snapshot has and that is not shown.
    hidden: BTreeMap<DocId, Hidden>,
}

#[derive(Default)]
struct Hidden {
    /// It came after all receipts, so the package has nothing of it.
    is_later: bool,
    /// Its record, unless that is in a file already.
    record: Option<Record>,
    /// The indexes of the snapshots that have it, each stretch with its values of the attributes in `grouping`.
    stretches: Vec<(Range<usize>, BTreeMap<String, Value>)>,
}

impl Packer {
    /// The receipts and the `seal` must all have roots of this scope.
    pub fn new(
        (keys, schema, scope): (ScopeKeys, Schema, Scope),
        policy: Policy,
        receipts: Vec<Receipt>,
        seal: Option<Receipt>,
        histories: &dyn Histories,
    ) -> Result<Self> {
        let hidings = receipts.iter().map(|receipt| HidingRule::all_of(receipt, &schema));
        let hidings = hidings.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect();
        let snapshots = Vec::from_iter(BTreeSet::from_iter(receipts.iter().map(|receipt| receipt.snapshot)));
        let roots = receipts.iter().chain(&seal).flat_map(|receipt| &receipt.scope_root);
        let through = roots.map(|root| root.as_of).max().unwrap_or_default();
        let grouping = receipts.iter().filter_map(|receipt| receipt.search().ok()?.collapse).collect();
        let found = Mutex::new(Found::new(keys.since, snapshots.len()));
        let screen = Screen::new(policy, States { snapshots, rule: schema.token_rule }, histories)?;
        let contents = Contents::of(&receipts, schema.token_rule);
        Ok(Self { keys, schema, scope, screen, contents, receipts, seal, through, grouping, hidings, found })
    }

    /// Whether any document may be withheld only for its family's sake.
    pub fn withholds_relatives(&self) -> bool {
        self.screen.has_withheld_families() || !self.screen.policy.filter.all_related().is_empty()
    }

    /// These documents are not withheld for the sake of [`Policy::families`].
    pub fn spare(&mut self, ids: impl IntoIterator<Item = DocId>) {
        self.screen.spared.extend(ids);
    }

    fn snapshots(&self) -> &[Snapshot] {
        &self.screen.states.snapshots
    }

    /// Returns a file with the records of those ids that are shown, unless there is none. The others come last, in
    /// [`Packed::finish`], where their order says nothing about their ids.
    pub fn add(&self, histories: &[Vec<(Snapshot, Change)>]) -> Result<Option<Vec<u8>>> {
        let (mut tracer, mut found) =
            (Tracer::new(&self.keys), Found::new(self.keys.since, self.snapshots().len()));
        let records =
            Vec::from_iter(histories.iter().filter_map(|it| self.record(&mut tracer, it, &mut found)));
        self.found.lock().merge(found);
        (!records.is_empty()).then(|| Record::encode_all(&records)).transpose()
    }

    fn record(&self, tracer: &mut Tracer, history: &History, found: &mut Found) -> Option<Record> {
        let (id, scope) = (history.first()?.1.id(), ScopeId::of(&self.scope.value));
        let (shown, mut events, mut tag) = (self.shown_changes(history, found), Vec::new(), None);
        for (index, chain, event) in events_of_document(tracer, (&self.scope.attribute, scope), history) {
            let (number, change) = &history[index];
            if *number > self.through {
                break;
            }
            found.ledger.add(*number, chain, event);
            if self.discloses(chain) {
                let content =
                    self.content(tracer, (chain, event), shown[index].then_some((*number, change)), found);
                events.push(RecordedEvent { number: *number, content });
                tag = Some(event.tag);
            }
        }
        events.sort_by_key(|event| (event.number, event.content.chain()));
        for ((_, change), &is_shown) in history.iter().zip(&shown) {
            change.document().into_iter().for_each(|version| self.contents.note_version(version, is_shown));
        }
        let is_unrelated = || self.screen.policy.unrelated.has(id);
        if history.iter().any(|it| matches!(it.1, Change::Erased { .. })) && !is_unrelated() {
            self.contents.note_purged(id);
        }
        if self.screen.states.is_purged(history) && !is_unrelated() {
            self.contents.note_later_purge();
        }
        if shown.contains(&true) {
            self.screen.note_shown(history, &self.contents);
            return Some(Record { id: self.shown_id(id), events });
        }
        let hidden = found.hidden.entry(id.clone()).or_default();
        hidden.record = tag.map(|tag| Record { id: Field::Withheld(tag.0), events });
        hidden.is_later = tag.is_none();
        None
    }

    fn shown_id(&self, id: &DocId) -> Field {
        Field::Shown(self.keys.id_salt(ScopeId::of(&self.scope.value), id).0, id.as_str().into())
    }

    fn discloses(&self, chain: ChainId) -> bool {
        chain.place().is_none_or(|place| {
            self.keys.name_at(place).is_some_and(|it| self.screen.policy.attributes.contains(it))
        })
    }

    /// For each change, whether its content is shown. It notes the versions that a snapshot has and that are not.
    fn shown_changes(&self, history: &History, found: &mut Found) -> Vec<bool> {
        let (is_withheld, mut shown) =
            (self.is_left_out(history) || self.screen.withholds(history), vec![false; history.len()]);
        for (changes, snapshots) in self.versions(history).filter(|(_, snapshots)| !snapshots.is_empty()) {
            let last = self.snapshots()[snapshots.end - 1];
            match &history[changes.start].1 {
                Change::Upsert(document) if !self.scope.contains(document) => {}
                Change::Upsert(_) if !is_withheld => {
                    changes.for_each(|index| shown[index] = history[index].0 <= last)
                }
                Change::Erased { scope, .. } if !scope.may_be(&self.scope) => {}
                Change::Upsert(_) | Change::Erased { .. } => {
                    found.withheld[snapshots.clone()].iter_mut().for_each(|count| *count += 1);
                    let hidden = found.hidden.entry(history[0].1.id().clone()).or_default();
                    hidden.stretches.extend(self.groups(&history[changes], snapshots));
                }
                _ => {}
            }
        }
        shown
    }

    /// Each upsert or removal with the patches that follow it, and the indexes of the snapshots before the next.
    fn versions(&self, history: &History) -> impl Iterator<Item = (Range<usize>, Range<usize>)> {
        let first_at = |index: usize| {
            history
                .get(index)
                .map_or(self.snapshots().len(), |it| self.snapshots().partition_point(|&at| at < it.0))
        };
        changes_by_version(history).scan(0, move |end, (changes, _)| {
            let start = std::mem::replace(end, *end + changes.len());
            Some((start..*end, first_at(start)..first_at(*end)))
        })
    }

    fn is_left_out(&self, history: &History) -> bool {
        let mut rules = self.hidings.iter().filter(|rule| history.iter().any(|it| rule.is_between(it.0)));
        rules.any(|rule| rule.leaves_out(&versions_of(history)))
    }

    /// A version's values of the attributes in `grouping`, for each stretch of the snapshots that have it.
    fn groups(
        &self,
        version: &History,
        snapshots: Range<usize>,
    ) -> Vec<(Range<usize>, BTreeMap<String, Value>)> {
        let mut values = version[0].1.document().map(|it| it.attributes.clone()).unwrap_or_default();
        let (mut stretches, mut start) = (Vec::new(), snapshots.start);
        for patch in version[1..].iter().map(Some).chain([None]) {
            let end =
                patch.map_or(snapshots.end, |(number, _)| self.snapshots().partition_point(|at| at < number));
            values.retain(|name, _| self.grouping.contains(name));
            stretches.extend((start < end).then(|| (start..end, values.clone())));
            patch
                .and_then(|(_, change)| change.patch())
                .into_iter()
                .for_each(|it| it.edit.apply(&mut values));
            start = end;
        }
        stretches
    }

    /// An event as it is recorded. `shown` is its change, if the content of that is shown.
    fn content(
        &self,
        tracer: &mut Tracer,
        (chain, event): (ChainId, Event),
        shown: Option<(Snapshot, &Change)>,
        found: &mut Found,
    ) -> Content {
        let place = chain.place().unwrap_or_default();
        match (event.kind, shown) {
            (EventKind::Leave, _) => Content::Leave,
            (EventKind::Purge, _) => Content::Purge,
            (_, Some((number, Change::Upsert(document)))) => {
                let mut fields = Vec::<Field>::new();
                tracer.visit_fields(number, document, document.digest(), |salt, bytes| {
                    let chain = fields.len().checked_sub(2).map_or(ChainId::DOCUMENTS, ChainId::of_attribute);
                    if !self.discloses(chain) {
                        return fields.push(Field::Withheld(salted(salt, bytes).0));
                    }
                    found.used.extend((!bytes.is_empty()).then_some(chain));
                    fields.push(Field::Shown(salt.0, bytes.to_vec()));
                });
                Content::Version(fields)
            }
            (EventKind::Enter, _) => Content::WithheldVersion(event.content.0),
            (EventKind::Edit, shown) => {
                found.used.insert(chain);
                let field = shown.and_then(|(_, change)| change.patch()).and_then(|patch| {
                    let (_, operation) =
                        patch.edit.operations().find(|(name, _)| Some(*name) == self.keys.name_at(place))?;
                    Some(Field::Shown(patch.salt.for_chain(chain).0, operation_bytes(operation)))
                });
                Content::Edit(place as u8, field.unwrap_or(Field::Withheld(event.content.0)))
            }
        }
    }

    /// Call this once all histories have been added.
    pub fn into_packed(mut self) -> Result<Packed> {
        let Found { ledger, used, withheld, hidden } =
            std::mem::replace(self.found.get_mut(), Found::new(Snapshot(0), 0));
        let roots = self.receipts.iter().chain(&self.seal).flat_map(|receipt| &receipt.scope_root);
        let chains = ledger.chains_as_of(roots.map(|root| root.as_of).collect());
        let Schema { dimensions, metric, cluster_by, model, token_rule, .. } = self.schema.clone();
        let manifest = Manifest {
            version: VERSION,
            scope: self.scope.value.clone().into(),
            settings: Settings { since: self.keys.since, dimensions, metric, cluster_by, model, token_rule },
            attributes: self.listed_attributes(&used),
            receipts: self
                .receipts
                .iter()
                .map(|receipt| self.entry(receipt, &chains))
                .collect::<Result<_>>()?,
            seal: self.seal.as_ref().map(|seal| self.entry(seal, &chains)).transpose()?,
            files: Vec::new(),
        };
        Ok(Packed { packer: self, manifest, withheld, hidden })
    }

    /// An attribute that neither the documents nor the requests have stays unnamed, since it may be another scope's.
    fn listed_attributes(&self, used: &BTreeSet<ChainId>) -> Vec<ListedAttribute> {
        let is_asked_for = |name: &str| {
            let mut without = self.schema.clone();
            without.attributes.remove(name);
            self.receipts.iter().any(|receipt| Task::of(receipt, &without).is_err())
        };
        let listed = |(place, name): (usize, &str)| {
            let (kind, salt) = (self.schema.attributes[name], self.keys.name_salt(name).0);
            let (named, chain) = (
                ListedAttribute::Disclosed { name: name.to_owned(), kind, salt },
                ChainId::of_attribute(place),
            );
            match self.discloses(chain) && (used.contains(&chain) || is_asked_for(name)) {
                true => named,
                false => ListedAttribute::Withheld(named.digest().0),
            }
        };
        self.keys.attributes_at(self.through).enumerate().map(listed).collect()
    }

    fn entry(&self, receipt: &Receipt, chains: &BTreeMap<Snapshot, Chains>) -> Result<Entry> {
        let as_of = receipt.scope_root.as_ref().context("a receipt has no root")?.as_of;
        let (_, salts) = self.keys.root_salts(ScopeId::of(&self.scope.value), as_of, chains[&as_of].len());
        let listed = chains[&as_of].iter().zip(salts).map(|((&id, chain), salt)| match self.discloses(id) {
            true => (id, ListedChain::Salt(salt.0)),
            false => (id, ListedChain::Withheld(chain.salted(salt).0)),
        });
        let (receipt, attributes) = (receipt.clone().without_chain(), self.keys.attributes_at(as_of).count());
        Ok(Entry { receipt, attributes, chains: listed.collect(), withheld: None })
    }
}

impl Found {
    fn new(since: Snapshot, snapshots: usize) -> Self {
        Self {
            ledger: Ledger::new(since),
            used: BTreeSet::new(),
            withheld: vec![0; snapshots],
            hidden: BTreeMap::new(),
        }
    }

    fn merge(&mut self, other: Self) {
        self.ledger.merge(other.ledger);
        self.used.extend(other.used);
        self.withheld.iter_mut().zip(other.withheld).for_each(|(own, other)| *own += other);
        self.hidden.extend(other.hidden);
    }
}

/// A package that lacks only the [`WithheldPart`](super::WithheldPart)s of its answers, and its last files.
pub struct Packed {
    packer: Packer,
    pub manifest: Manifest,
    withheld: Vec<u64>,
    hidden: BTreeMap<DocId, Hidden>,
}

impl Packed {
    fn index_of(&self, snapshot: Snapshot) -> usize {
        self.packer.snapshots().binary_search(&snapshot).expect("it is a receipt's snapshot")
    }

    /// Whether the receipt at this place has documents withheld, and can be checked all the same.
    pub fn needs_withheld_part(&self, place: usize) -> bool {
        let Entry { receipt, attributes, .. } = &self.manifest.receipts[place];
        self.withheld_at(receipt.snapshot) > 0
            && Task::of(receipt, &self.manifest.schema(*attributes)).is_ok()
    }

    /// How many documents of a receipt's snapshot are withheld.
    pub fn withheld_at(&self, snapshot: Snapshot) -> u64 {
        self.withheld[self.index_of(snapshot)]
    }

    /// If the document is withheld at a receipt's snapshot, its values of the attributes that searches collapse by.
    pub fn withheld_groups(&self, id: &DocId, snapshot: Snapshot) -> Option<&BTreeMap<String, Value>> {
        let mut stretches = self.hidden.get(id)?.stretches.iter();
        stretches.find(|(stretch, _)| stretch.contains(&self.index_of(snapshot))).map(|(_, values)| values)
    }

    /// Whether it shows any version of this document of the scope.
    pub fn shows(&self, id: &DocId) -> bool {
        self.hidden.get(id).is_none_or(|hidden| hidden.record.is_none() && !hidden.is_later)
    }

    pub(super) fn contents(&self) -> &Contents {
        &self.packer.contents
    }

    /// Completes the [`WithheldPart`](super::WithheldPart)s of the searches that fuse by rank.
    pub fn add_withheld_ranks(&mut self, histories: &dyn Histories) -> Result<()> {
        let fuses = |it: &Entry| {
            it.withheld.is_some() && it.receipt.search().is_ok_and(|it| matches!(it.query, Query::Rrf(_)))
        };
        let places = Vec::from_iter(
            (0..self.manifest.receipts.len()).filter(|&it| fuses(&self.manifest.receipts[it])),
        );
        if places.is_empty() {
            return Ok(());
        }
        let receipts = Vec::from_iter(places.iter().map(|&place| &self.packer.receipts[place]));
        for (place, sides) in
            places.into_iter().zip(fusion::windows(histories, &self.packer.schema, &receipts)?)
        {
            let is_withheld = |id| self.withheld_groups(id, self.packer.receipts[place].snapshot).is_some();
            let ranks = sides
                .each_ref()
                .map(|ids| ids.iter().zip(1..).filter(|it| is_withheld(it.0)).map(|it| it.1).collect());
            self.manifest.receipts[place].withheld.get_or_insert_default().ranks = ranks;
        }
        Ok(())
    }

    /// Has `store` keep the last files under their names. `files` are the digests of those from [`Packer::add`].
    pub fn finish(
        mut self,
        files: Vec<String>,
        store: impl Fn(&str, Vec<u8>) -> Result<()>,
    ) -> Result<Manifest> {
        let parts = self.manifest.receipts.iter().flat_map(|entry| &entry.withheld);
        let hits = BTreeSet::from_iter(parts.flat_map(|part| &part.hits).map(|hit| &hit.id));
        let mut records = Vec::new();
        for (id, hidden) in self.hidden {
            let shown = hits.contains(&id).then(|| self.packer.shown_id(&id));
            records.extend(hidden.record.map(|record| Record { id: shown.unwrap_or(record.id), ..record }));
        }
        records.sort_by_cached_key(|record| record.id.digest());
        self.manifest.files = files;
        for records in records.chunks(HIDDEN_RECORDS_PER_FILE) {
            let file = Record::encode_all(records)?;
            self.manifest.files.push(sha256([&file[..]]).to_string());
            store(&Manifest::file_name(self.manifest.files.len() - 1), file)?;
        }
        Ok(self.manifest)
    }
}

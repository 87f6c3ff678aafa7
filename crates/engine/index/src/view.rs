//! A read-only view of a shard as it was at one snapshot. All searches, fetches and backups read
//! through one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use itertools::Itertools;
use parking_lot::Mutex;
use tideline_kernels::Isa;
use tideline_model::{
    Change, Digest, DocId, Document, Filter, Held, HistoryPage, Pacer, Presence, Result, Schema, Scope,
    Snapshot, Statistics, TextQuery, Write,
};
use tideline_postings::{DocSet, Postings, Term, TermLocation, look_up, look_up_some_for_lists, run_steps};
use tideline_vectors::Codes;

use crate::Settings;
use crate::past_patches::{Logs, PastPatches};
use crate::purge::{self, ChangeRef};
use crate::segment::patched::PatchLog;
use crate::segment::removals::Visible;
use crate::segment::{Clusters, Readers, Segment};
use crate::sweep::Sweep;

/// A shard at one snapshot. It keeps the segments that it was made from alive, so later writes and
/// merges never change it. Cloning it is cheap.
#[derive(Clone)]
pub struct View(Arc<ViewState>);

#[derive(Clone)]
struct ViewState {
    schema: Arc<Schema>,
    settings: Settings,
    snapshot: Snapshot,
    scope: Option<Scope>,
    segments: Arc<[Arc<Segment>]>,
    searchable: Arc<Searchable>,
    found_terms: OnceLock<FoundTerms>,
    past_patches: Arc<PastPatches>,
    past_logs: OnceLock<Arc<PastLogs>>,
}

/// The logs of patches for those snapshots that have turned out to be older than a segment's own.
type PastLogs = Mutex<BTreeMap<Snapshot, (Logs, Held)>>;

/// Where the terms of the first query whose statistics were taken are. A search takes a shard's statistics
/// and then scans it with the same view, and a second look-up would cost it as many cache misses as the first.
#[derive(Clone)]
struct FoundTerms {
    query: Arc<TextQuery>,
    /// For each of the view's [segments](View::segments) in turn, one for each term.
    locations: Vec<TermLocation>,
}

/// The locations of more terms than this are not kept, since they would take much memory.
const MAX_KEPT_TERMS: usize = 32;

/// The cached result of [`View::segments`].
pub(crate) type Searchable = OnceLock<Result<Vec<SegmentView>>>;

/// One segment at a view's snapshot. Its documents have ordinals from 0, in the order of
/// `cluster_by` and then id. Several ordinals can be versions of the same id, but at most one of
/// them is visible.
#[derive(Clone)]
pub struct SegmentView {
    pub(crate) segment: Arc<Segment>,
    readers: Arc<Readers>,
    visible: Visible,
    pub(crate) patch_log: Arc<PatchLog>,
    pub(crate) snapshot: Snapshot,
    pub(crate) max_unfolded_patches: usize,
}

impl View {
    pub(crate) fn new(
        schema: Arc<Schema>,
        settings: &Settings,
        snapshot: Snapshot,
        segments: Arc<[Arc<Segment>]>,
        searchable: Arc<Searchable>,
        past_patches: Arc<PastPatches>,
    ) -> Self {
        Self(Arc::new(ViewState {
            schema,
            settings: *settings,
            snapshot,
            scope: None,
            segments,
            searchable,
            found_terms: OnceLock::new(),
            past_patches,
            past_logs: OnceLock::new(),
        }))
    }

    /// A view of the shard as if it had only ever held the versions in a scope, which must be
    /// validated. This affects its segments and statistics. Fetches by id, hash chains and history
    /// still cover the whole shard.
    pub fn within(&self, scope: Option<&Scope>) -> View {
        match scope {
            None => self.clone(),
            Some(scope) => Self(Arc::new(ViewState {
                scope: Some(scope.clone()),
                searchable: Arc::default(),
                found_terms: OnceLock::new(),
                ..(*self.0).clone()
            })),
        }
    }

    /// A view of the same files at an earlier snapshot.
    pub fn earlier(&self, snapshot: Snapshot) -> View {
        assert!(snapshot <= self.0.snapshot, "a view can't look ahead");
        let ViewState { schema, settings, segments, past_patches, .. } = &*self.0;
        Self::new(schema.clone(), settings, snapshot, segments.clone(), Arc::default(), past_patches.clone())
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.snapshot
    }

    pub fn schema(&self) -> &Schema {
        &self.0.schema
    }

    /// A number that is the same for all views of one open shard, and differs from every other
    /// shard's for as long as this view lives.
    pub fn shard_identity(&self) -> usize {
        Arc::as_ptr(&self.0.schema).addr()
    }

    /// The segments that have at least one visible document. For an old snapshot, the first call
    /// may read files. It fails with `snapshot_purged` if the snapshot had a document that has
    /// since been purged.
    #[inline]
    pub fn segments(&self) -> Result<&[SegmentView]> {
        self.0.searchable.get_or_init(|| self.searchable(&[])).as_deref().map_err(Clone::clone)
    }

    /// A view of the documents that purges have left of this snapshot, and the number that they
    /// removed. A search of it may differ from the original answer, so only reruns use it, and they
    /// check the result against their receipt.
    pub fn remains(&self) -> (View, u64) {
        let missing = purge::missing_at(&self.0.segments, self.0.snapshot, self.0.scope.as_ref());
        let count = missing.as_ref().map_or(0, Vec::len) as u64;
        // Any error is kept, and returned when the view is searched.
        let searchable = Arc::new(missing.and_then(|missing| self.searchable(&missing)).into());
        (Self(Arc::new(ViewState { searchable, found_terms: OnceLock::new(), ..(*self.0).clone() })), count)
    }

    fn searchable(&self, withheld: &[ChangeRef]) -> Result<Vec<SegmentView>> {
        let ViewState { segments, snapshot, scope, settings, .. } = &*self.0;
        if purge::missing_at(segments, *snapshot, scope.as_ref())? != withheld {
            return Err(purge::refusal(*snapshot));
        }
        let scope = scope.as_ref().map(|scope| (&scope.attribute, scope.value.key()));
        let mut views = Vec::new();
        for (place, segment) in (0..).zip(&**segments) {
            let Segment { rows, removals, .. } = &**segment;
            let run = scope.as_ref().map_or(Ok(0..rows.documents()), |(name, key)| rows.run_of(name, key))?;
            if run.is_empty() {
                continue;
            }
            let Some(mut visible) = removals.visible(rows, *snapshot) else { continue };
            let unerased = withheld.iter().filter(|it| it.1 == place && rows.is_upsert(it.2));
            unerased.for_each(|it| visible.withhold(rows, it.2));
            let visible = removals.narrowed(rows, visible, run, settings.common_term_documents)?;
            if visible.documents > 0 {
                segment.clusters.get_or_init(|| Clusters::new(rows, self.0.schema.cluster_by.as_ref()?));
                views.push(SegmentView {
                    segment: segment.clone(),
                    readers: segment.readers()?,
                    visible,
                    patch_log: self.patch_log(place, *snapshot)?,
                    snapshot: *snapshot,
                    max_unfolded_patches: settings.max_unfolded_patches,
                });
            }
        }
        Ok(views)
    }

    /// A log of the patches of one of [`Self::all_segments`] that is right for `snapshot`, which must not be
    /// after the view's. If nobody has called [`Self::replay_patches`] for an old one, that is done here, without a pause.
    pub(crate) fn patch_log(&self, place: u32, snapshot: Snapshot) -> Result<Arc<PatchLog>> {
        if let Some(own) = self.0.segments[place as usize].patch_log_for(snapshot) {
            return Ok(own);
        }
        run_steps(self.replay_patches(snapshot, &mut Pacer::default()), &|| false)?;
        Ok(self.past_logs().lock()[&snapshot].0[place as usize].clone())
    }

    /// Whether reading attributes as of `snapshot`, which must not be after the view's, needs
    /// [`Self::replay_patches`] first.
    pub fn must_replay_patches(&self, snapshot: Snapshot) -> bool {
        let ViewState { segments, past_patches, .. } = &*self.0;
        if segments.iter().all(|segment| segment.patch_log_for(snapshot).is_some()) {
            return false;
        }
        let mut own = self.past_logs().lock();
        if !own.contains_key(&snapshot) {
            own.extend(
                past_patches.known(segments, snapshot).map(|logs| (snapshot, (logs, Held::default()))),
            );
        }
        !own.contains_key(&snapshot)
    }

    /// Reads the shard's patches up to `snapshot` from their files, in steps. The longest step reads one file or
    /// thins one log. If this is stopped, the next call for that snapshot goes on from there, with any view.
    pub async fn replay_patches(&self, snapshot: Snapshot, pace: &mut Pacer) -> Result<()> {
        let ViewState { segments, settings, past_patches, .. } = &*self.0;
        if self.must_replay_patches(snapshot) {
            let made = past_patches.make(segments, snapshot, settings, pace).await?;
            self.past_logs().lock().insert(snapshot, made);
        }
        Ok(())
    }

    fn past_logs(&self) -> &PastLogs {
        self.0.past_logs.get_or_init(Arc::default)
    }

    /// Every segment of the shard, whatever the snapshot and the scope see of it.
    pub(crate) fn all_segments(&self) -> &[Arc<Segment>] {
        &self.0.segments
    }

    /// A view that shows just these versions of one of [`Self::all_segments`], with their patches up
    /// to `snapshot`. Use it only for filtering.
    pub(crate) fn showing(&self, place: u32, versions: DocSet, snapshot: Snapshot) -> Result<SegmentView> {
        let segment = self.0.segments[place as usize].clone();
        Ok(SegmentView {
            readers: segment.readers()?,
            visible: Visible::for_filtering(versions),
            patch_log: self.patch_log(place, snapshot)?,
            segment,
            snapshot,
            max_unfolded_patches: self.0.settings.max_unfolded_patches,
        })
    }

    /// The number of documents in all segments, visible or not. It is an upper bound on the work of
    /// scanning the view.
    pub fn rows(&self) -> u64 {
        self.0.segments.iter().map(|segment| u64::from(segment.rows.documents())).sum()
    }

    /// Whether [`Self::segments`] can answer without reading a file, provided that the shard
    /// doesn't change first.
    pub fn is_in_memory(&self) -> bool {
        let ViewState { segments, snapshot, searchable, .. } = &*self.0;
        let is_ready =
            |segment: &Segment| segment.is_resident() && segment.patch_log_for(*snapshot).is_some();
        searchable.get().is_some()
            || segments.iter().all(|it| it.removals.hides_all_at(*snapshot) || is_ready(it))
    }

    /// This shard's share of the corpus statistics.
    pub fn statistics(&self, query: &TextQuery) -> Result<Statistics> {
        Self::statistics_of_each(&[self], query).pop().expect("one for each view")
    }

    /// Like [`Self::statistics`], for several shards. This is quicker than asking each in turn,
    /// because their cache misses overlap.
    pub fn statistics_of_each(views: &[&View], query: &TextQuery) -> Vec<Result<Statistics>> {
        let segments = Vec::from_iter(views.iter().map(|view| view.segments()));
        let all_segments = segments.iter().flatten().copied().flatten();
        all_segments.clone().for_each(|segment| segment.postings().prefetch());
        let wanted = all_segments.flat_map(|segment| {
            // If all documents are visible, the dictionary has the document frequency, and the
            // posting list is not needed.
            let reads_lists = segment.visible.documents < segment.postings().documents();
            query.terms.iter().map(move |term| (segment.postings(), &*term.term, reads_lists))
        });
        let mut terms = look_up_some_for_lists(wanted);
        let kept_query = (query.terms.len() <= MAX_KEPT_TERMS).then(|| Arc::new(query.clone()));
        let share = |(view, segments): (&&View, &Result<&[SegmentView]>)| {
            let segments = segments.clone()?;
            let count = segments.len() * query.terms.len();
            let mut found =
                kept_query.clone().map(|query| FoundTerms { query, locations: Vec::with_capacity(count) });
            let keep = |term: &Term| found.iter_mut().for_each(|found| found.locations.push(term.location()));
            let mut own_terms = terms.by_ref().take(count).inspect(keep);
            let share = view.sum_statistics(segments, query, &mut own_terms);
            // After a failure, skip this view's remaining terms, so that the next view begins at
            // its own.
            own_terms.for_each(drop);
            if let Some(found) = found {
                _ = view.0.found_terms.set(found);
            }
            share
        };
        views.iter().zip(&segments).map(share).collect()
    }

    /// The query's terms in the segment at this place of [`Self::segments`], if they are known from
    /// taking its statistics.
    pub fn known_terms(&self, place: usize, query: &TextQuery) -> Option<impl Iterator<Item = Term<'_>>> {
        let found = self.0.found_terms.get().filter(|found| *found.query == *query)?;
        let postings = self.segments().ok()?[place].postings();
        let locations = &found.locations[place * query.terms.len()..][..query.terms.len()];
        Some(locations.iter().map(move |location| location.term_in(postings)))
    }

    /// Sums the statistics of some segments. `terms` yields the query's terms for each segment in
    /// turn.
    fn sum_statistics<'a>(
        &self,
        segments: &[SegmentView],
        query: &TextQuery,
        terms: &mut impl Iterator<Item = Term<'a>>,
    ) -> Result<Statistics> {
        let mut sum = Statistics { holding: vec![0; query.terms.len()], ..Statistics::default() };
        let common = self.0.settings.common_term_documents;
        for SegmentView { segment, visible, .. } in segments {
            sum.documents += u64::from(visible.documents);
            sum.tokens += visible.tokens;
            for (sum, term) in sum.holding.iter_mut().zip(&mut *terms) {
                *sum += u64::from(segment.removals.holding(&segment.rows, visible, &term, common)?);
            }
        }
        Ok(sum)
    }

    /// For each of the query's terms, whether a document that passes `filter` holds it.
    pub async fn terms_within(
        &self,
        query: &TextQuery,
        filter: &Filter,
        pace: &mut Pacer,
    ) -> Result<Vec<bool>> {
        let mut held = vec![false; query.terms.len()];
        for segment in self.segments()? {
            if !held.contains(&false) {
                break;
            }
            let passing = segment.passing_in_steps(Some(filter), pace).await?;
            if passing.is_empty() {
                continue;
            }
            let terms = look_up(query.terms.iter().map(|term| (segment.postings(), &*term.term)));
            for (is_held, term) in held.iter_mut().zip(terms) {
                *is_held = *is_held || term.is_held_in(&passing)?;
            }
        }
        Ok(held)
    }

    /// How many changes have begun or ended a version of `id`, also beyond the view's snapshot.
    pub fn supersessions(&self, id: &DocId) -> usize {
        purge::supersessions(&self.0.segments, id.as_str()).count()
    }

    /// The ranges of snapshots, up to the view's, that showed some version of `id`. Each range
    /// begins at the version's own number, and ends before the number of the next change if there
    /// is one.
    pub fn lifetimes(&self, id: &DocId) -> Vec<(Snapshot, Option<Snapshot>)> {
        let ViewState { segments, snapshot, .. } = &*self.0;
        let mut changes: Vec<ChangeRef> =
            purge::supersessions(segments, id.as_str()).filter(|change| change.0 <= *snapshot).collect();
        changes.sort_unstable();
        let ends = changes.iter().skip(1).map(|next| Some(next.0)).chain([None]);
        let is_version = |&(_, place, ordinal): &ChangeRef| segments[place as usize].rows.is_version(ordinal);
        let versions = changes.iter().zip(ends).filter(|(change, _)| is_version(change));
        versions.map(|(change, end)| (change.0, end)).collect()
    }

    /// The document with this id at the view's snapshot. It fails with `snapshot_purged` if that
    /// version has been purged.
    pub fn document(&self, id: &DocId) -> Result<Option<Document>> {
        let ViewState { segments, snapshot, .. } = &*self.0;
        let Some((first, place, ordinal)) = purge::version_at(segments, id.as_str(), *snapshot) else {
            return Ok(None);
        };
        if purge::is_purged_after(segments, id.as_str(), *snapshot)
            || purge::is_erased(segments, id.as_str(), first, *snapshot)
        {
            return Err(purge::refusal(*snapshot));
        }
        let segment = &segments[place as usize];
        let mut document = segment.document(ordinal)?;
        self.patch_log(place, *snapshot)?.apply(ordinal, *snapshot, &mut document.attributes);
        Ok(Some(document))
    }

    /// Whether the snapshot has a document with this id, or had one until it was purged. This reads
    /// no file.
    pub fn has(&self, id: &DocId) -> bool {
        purge::version_at(&self.0.segments, id.as_str(), self.0.snapshot).is_some()
    }

    /// Whether the change is a delete of a document that the snapshot has, or a purge of one that was
    /// written up to then and has not been purged since.
    pub fn would_remove(&self, change: &Change) -> bool {
        let segments = &self.0.segments;
        let id = change.id().as_str();
        match change {
            Change::Delete(id) => self.has(id),
            Change::Purge(_) => purge::changes_to(segments, id)
                .filter(|&(_, place, ordinal)| segments[place as usize].rows.is_upsert(ordinal))
                .max()
                .is_some_and(|(number, ..)| !purge::is_purged_after(segments, id, number)),
            _ => false,
        }
    }

    /// For each id, whether it has a document.
    pub fn presence(&self, ids: &[DocId]) -> Vec<Presence> {
        ids.iter().map(|id| if self.has(id) { Presence::Passes } else { Presence::Absent }).collect()
    }

    /// For each id, whether it has a document, and if so whether that passes `filter`. This reads
    /// no text or vector.
    pub async fn presence_within(
        &self,
        ids: &[DocId],
        filter: &Filter,
        pace: &mut Pacer,
    ) -> Result<Vec<Presence>> {
        let mut presence = vec![Presence::Absent; ids.len()];
        for view in self.segments()? {
            let locate =
                |id: &DocId| view.segment.versions_of(id.as_str()).find(|&it| view.visible.set.contains(it));
            let ordinals: Vec<Option<u32>> = ids.iter().map(locate).collect();
            let here: DocSet = ordinals.iter().flatten().copied().collect();
            let passing = view.narrowed_to(here).passing_in_steps(Some(filter), pace).await?;
            for (presence, ordinal) in presence.iter_mut().zip(ordinals) {
                if let Some(ordinal) = ordinal {
                    *presence = if passing.contains(ordinal) { Presence::Passes } else { Presence::Fails };
                }
            }
        }
        Ok(presence)
    }

    /// The ids that writes after `after` have purged, even beyond the view's snapshot. Purges that found
    /// nothing to erase may be left out.
    pub fn purged_after(&self, after: Snapshot) -> impl Iterator<Item = DocId> {
        purge::purges_after(&self.0.segments, after).map(|(id, _)| id.into())
    }

    /// The id and the number of every purge after `after`, even beyond the view's snapshot, and even if it found
    /// nothing to erase.
    pub fn all_purges_after(&self, after: Snapshot) -> Result<Vec<(DocId, Snapshot)>> {
        let listed = purge::purges_after(&self.0.segments, after).map(|(id, number)| Ok((id.into(), number)));
        listed.chain(self.0.segments.iter().flat_map(|segment| segment.idle_purges_after(after))).collect()
    }

    /// The name of the part that brought each of these writes. Those that programs up to 0.6.0 applied have none.
    pub fn part_names(&self, writes: RangeInclusive<Snapshot>) -> Result<BTreeMap<Snapshot, Digest>> {
        let mut names = BTreeMap::new();
        let overlaps = |it: &&Arc<Segment>| {
            it.rows.first_number <= *writes.end() && *writes.start() <= it.rows.last_number
        };
        for segment in self.0.segments.iter().filter(overlaps) {
            segment.each_part_name(|named| names.extend(writes.contains(&named.0).then_some(named)))?;
        }
        Ok(names)
    }

    /// The ids whose content is erased in some write, although no later write purges them.
    pub fn unexplained_erasures(&self) -> impl Iterator<Item = DocId> {
        let segments = &*self.0.segments;
        let all_rows = segments.iter().map(|segment| &segment.rows);
        all_rows.flat_map(|rows| purge::unexplained(segments, rows).map(|ordinal| rows.id(ordinal).into()))
    }

    /// How many changes the write with the snapshot's own number made to this shard.
    pub fn changes_in_last_write(&self) -> Result<u64> {
        let mut sweep = self.changes_after(Snapshot(self.0.snapshot.0.saturating_sub(1)));
        let mut count = 0;
        while let Some(batch) = sweep.next_batch()? {
            count += batch.len() as u64;
        }
        Ok(count)
    }

    /// The number of the last write to this shard up to the snapshot, and the collection's hash
    /// chain after that write.
    pub fn chain(&self) -> Result<Option<(Snapshot, Digest)>> {
        let mut latest = None;
        for segment in &*self.0.segments {
            latest = latest.max(segment.rows.chain_at(self.0.snapshot));
            if self.is_amid_shelf(segment) {
                segment.each_stored_chain(|link| {
                    latest = latest.max((link.0 <= self.0.snapshot).then_some(link))
                })?;
            }
        }
        Ok(latest)
    }

    /// Whether [`Self::chain`] can answer without reading a file.
    pub fn is_chain_in_memory(&self) -> bool {
        !self.0.segments.iter().any(|segment| self.is_amid_shelf(segment))
    }

    /// About how much memory [`Self::chain`] and [`Self::changes_in_last_write`] need for the files that they read.
    pub fn memory_to_read_last_write(&self) -> u64 {
        let may_hold_it = |it: &&Arc<Segment>| {
            it.shelf.as_ref().is_some_and(|shelf| (shelf.first..=shelf.last).contains(&self.0.snapshot))
        };
        self.0.segments.iter().filter(may_hold_it).map(|segment| segment.memory_to_unshelve()).sum()
    }

    fn is_amid_shelf(&self, segment: &Segment) -> bool {
        segment.shelf.as_ref().is_some_and(|shelf| (shelf.first..shelf.last).contains(&self.0.snapshot))
    }

    /// Like [`Self::chain`], for each of the first `count` writes after `after`.
    pub fn chains(&self, after: Snapshot, count: usize) -> Result<Vec<(Snapshot, Digest)>> {
        let mut links = Vec::new();
        for segment in self.0.segments.iter().sorted_by_key(|segment| segment.rows.first_number) {
            let through = links.get(count.saturating_sub(1)).map_or(self.0.snapshot, |&(last, _)| last);
            let shelf = segment.shelf.as_ref().filter(|shelf| after < shelf.last && shelf.first <= through);
            let mut stored = Vec::new();
            if shelf.is_some() {
                segment.each_stored_chain(|link| {
                    stored.extend((link.0 > after && stored.len() < count).then_some(link))
                })?;
            }
            let chains = if shelf.is_some() { &stored } else { &segment.rows.chains };
            let later = chains[chains.partition_point(|link| link.0 <= after)..].iter().copied();
            links = later.take_while(|link| link.0 <= through).merge(links).dedup().take(count).collect();
        }
        Ok(links)
    }

    /// The hash chain of this shard's part of every write up to the snapshot, computed from the
    /// segments' rows. It should be the same on every replica, and equal to the one in the cluster
    /// state.
    pub fn digest(&self) -> Digest {
        const MOST_SWEEPS: usize = 8;
        let changes: usize = self.0.segments.iter().map(|segment| segment.numbers().count()).sum();
        let count =
            (self.0.settings.shelf_piece_bytes / size_of::<ChangeRef>()).max(changes / MOST_SWEEPS + 1);
        let (mut after, mut chain) = Default::default();
        while after < self.0.snapshot {
            let through = self.write_after_changes(after, count);
            chain = self.extend_chain(chain, after, through);
            after = through;
        }
        chain
    }

    fn extend_chain(&self, mut chain: Digest, after: Snapshot, through: Snapshot) -> Digest {
        // A damaged file gives a wrong chain, which is how the caller learns of it.
        let mut sweep = Sweep::of_changes(&self.0.segments, after, through);
        while let Some(mut changes) = sweep.next_batch().unwrap_or_default() {
            changes.sort_unstable();
            let digest =
                |&(_, place, ordinal): &ChangeRef| sweep.segment(place).digest(ordinal).unwrap_or_default();
            for write in changes.chunk_by(|a, b| a.0 == b.0) {
                chain = chain.then(write[0].0, Digest::of_set(write.iter().map(digest)));
            }
        }
        chain
    }

    /// One page of the writes numbered above `after` and up to the snapshot, of about `bytes` in
    /// size. Each write's changes are sorted by id and verified against their digests. Content that
    /// has been purged is returned as erased, even if the purge came after the snapshot.
    pub fn history(&self, after: Snapshot, bytes: usize) -> Result<HistoryPage> {
        let mut page = self.writes_after(after, bytes)?;
        page.writes.iter_mut().for_each(|(_, write)| write.changes.sort_by(|a, b| a.id().cmp(b.id())));
        let purges = page.writes.iter().flat_map(|(number, write)| {
            let purges = write.changes.iter().filter(|change| matches!(change, Change::Purge(_)));
            purges.map(|purge| (purge.id().as_str(), *number))
        });
        let purges = Vec::from_iter(purges);
        for segment in &*self.0.segments {
            page.purged.extend(segment.unerased_before(&purges)?.into_iter().map(|(_, _, number)| number));
            for &(id, purge) in &purges {
                let numbers = segment.versions_of(id).map(|ordinal| segment.rows.number(ordinal));
                page.purged.extend(numbers.filter(|&earlier| earlier < purge));
            }
        }
        Ok(page)
    }

    /// About the most memory that [`Self::history`] and [`Self::chains`] need for the files that they read.
    pub fn memory_to_read_history(&self, after: Snapshot) -> u64 {
        let ViewState { segments, snapshot, .. } = &*self.0;
        // The ids of purges that found nothing to erase are not in memory, so any write may be a purge.
        let purged = segments.iter().filter(|segment| segment.may_shelve_any_of(&[("", *snapshot)]));
        let purged_bytes = purged.map(|segment| segment.memory_to_unshelve());
        purged_bytes.fold(Sweep::most_memory(segments, after, *snapshot), u64::max)
    }

    fn writes_after(&self, after: Snapshot, bytes: usize) -> Result<HistoryPage> {
        let through = self.write_after_changes(after, bytes / PER_FIELD + 1);
        let mut sweep = Sweep::of_changes(&self.0.segments, after, through);
        let mut page = HistoryPage { through, ..HistoryPage::default() };
        let mut size = 0;
        while let Some(batch) = sweep.next_batch()? {
            let mut rest: BinaryHeap<_> = batch.into_iter().map(Reverse).collect();
            while let Some(Reverse((number, place, ordinal))) = rest.pop() {
                match page.writes.last() {
                    Some(&(last, _)) if last == number => {}
                    Some(_) if size >= bytes => {
                        return Ok(HistoryPage { through: Snapshot(number.0 - 1), ..page });
                    }
                    _ => page.writes.push((number, Write::default())),
                }
                let change = self.erased_if_purged(sweep.segment(place).change(ordinal)?, number);
                size += rough_bytes(&change);
                page.writes.last_mut().expect("a write was begun").1.changes.push(change);
            }
        }
        Ok(page)
    }

    /// The first write that follows `count` of the changes after `after`, or else the snapshot. Shelved patches
    /// don't count. A sweep lists all of its other changes at once, so on a full node it must end early.
    fn write_after_changes(&self, after: Snapshot, count: usize) -> Snapshot {
        let later = || {
            let segments = self.0.segments.iter().filter(|segment| segment.rows.last_number > after);
            segments.flat_map(|segment| segment.numbers()).filter(|&number| number > after)
        };
        let last = later().nth(count).and_then(|_| later().k_smallest_relaxed(count).next_back());
        let next = last.and_then(|last| later().filter(|&number| number > last).min());
        next.map_or(self.0.snapshot, |next| self.0.snapshot.min(next))
    }

    fn erased_if_purged(&self, change: Change, number: Snapshot) -> Change {
        let is_purged = purge::is_purged_after(&self.0.segments, change.id().as_str(), number);
        if is_purged { change.erased(self.0.schema.cluster_by.as_deref()) } else { change }
    }

    fn changes_after(&self, after: Snapshot) -> Sweep<'_> {
        Sweep::of_changes(&self.0.segments, after, self.0.snapshot)
    }
}

/// Every change counts as at least this in a page of history.
const PER_FIELD: usize = 64;

fn rough_bytes(change: &Change) -> usize {
    let content = |document: &Document| document.total_bytes() + PER_FIELD * document.attributes.len();
    let edit = change.patch().map_or(0, |patch| patch.edit.bytes());
    PER_FIELD + edit + change.document().map_or(change.id().as_str().len(), content)
}

impl SegmentView {
    /// A copy in which only `documents` are visible. Use it only for filtering, because its
    /// statistics are still those of the whole view.
    fn narrowed_to(&self, documents: DocSet) -> Self {
        let mut narrowed = self.clone();
        narrowed.visible.set = documents;
        narrowed
    }

    /// The number of documents in the segment, visible or not. Every ordinal is below this.
    pub fn rows(&self) -> u32 {
        self.segment.rows.documents()
    }

    /// A number that is the same for all views of one segment, and differs from every other
    /// segment's for as long as this view lives.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.segment).addr()
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        self.segment.rows.id(ordinal)
    }

    /// The ids of many documents. For up to a few hundred, this is quicker than calling
    /// [`Self::id`] for each.
    #[inline]
    pub fn ids(&self, ordinals: impl Iterator<Item = u32> + Clone) -> impl Iterator<Item = &str> {
        self.segment.rows.ids(ordinals)
    }

    /// The ordinals whose ids are above `after`, in the order of their ids. Invisible documents are
    /// included.
    pub fn by_id(&self, after: &str) -> impl Iterator<Item = u32> + use<'_> {
        let rows = &self.segment.rows;
        let start = rows.by_id.partition_point(|&ordinal| rows.id(ordinal) <= after);
        rows.by_id[start..].iter().copied().filter(|&ordinal| rows.is_upsert(ordinal))
    }

    /// The end of the run of ascending ids that `ordinal` is in: the next ordinal whose id is less
    /// than the one before it, or else the end of the segment.
    pub fn end_of_ascending_ids(&self, ordinal: u32) -> u32 {
        let descents = &self.segment.id_descents;
        descents.get(descents.partition_point(|&it| it <= ordinal)).copied().unwrap_or(self.rows())
    }

    /// The documents that exist at the snapshot.
    pub fn visible(&self) -> &DocSet {
        &self.visible.set
    }

    pub fn postings(&self) -> &Postings {
        &self.readers.postings
    }

    /// The compressed vectors, or `None` in a collection without vectors.
    pub fn codes(&self) -> Option<&Codes> {
        self.readers.codes.as_ref()
    }

    /// The exact dot product of `query` with each document's f32 vector, or 0 for a document
    /// without one. Each vector is verified as it is read. This is fastest for many ordinals in
    /// ascending order.
    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        self.segment.dots(isa, query, ordinals)
    }
}

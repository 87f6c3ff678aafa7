//! A read-only view of a shard as it was at one snapshot. All searches, fetches and backups read
//! through one.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tideline_kernels::Isa;
use tideline_model::{
    Change, DocId, Filter, Pacer, Presence, Qualifier, Result, Room, Schema, Scope, Snapshot, Statistics,
    TextQuery, Tracing,
};
use tideline_postings::{DocSet, Postings, Term, TermLocation, look_up_some_for_lists, run_steps};
use tideline_runtime::{read_many_here, with_neighbours};
use tideline_vectors::Codes;

use crate::Settings;
use crate::missing::Missing;
use crate::purge::{self, ChangeRef};
use crate::segment::patched::{DocumentPatches, PatchLog};
use crate::segment::removals::Visible;
use crate::segment::{CopySets, HashedId, Kind, Readers, Segment, Upserts};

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
    qualifier: Qualifier,
    segments: Arc<[Arc<Segment>]>,
    searchable: Arc<Searchable>,
    found_terms: OnceLock<FoundTerms>,
    key_source: Option<KeySource>,
    /// The segments have no content that a purge up to this write covers.
    erased_through: Snapshot,
}

/// Gives the collection's newest keys, and what else its erasures leave.
pub type KeySource = Arc<dyn Fn() -> Tracing + Send + Sync>;

/// Where the terms of the first query whose statistics were taken are. A search takes a shard's statistics
/// and then scans it with the same view, and a second look-up would cost it as many cache misses as the first.
#[derive(Clone)]
struct FoundTerms {
    query: Arc<TextQuery>,
    /// For each of the view's [segments](View::segments) in turn, one for each term.
    locations: Vec<TermLocation>,
}

/// The locations of more terms than this are not kept, since they would take much memory. A search of several
/// collections may have thousands of views.
const MAX_KEPT_TERMS: usize = 128;
const MAX_KEPT_TERMS_OF_SEVERAL: usize = 32;

/// Statistics bring up to so many posting lists into the page cache in one batch, and so don't wait for each in turn.
const LISTS_AT_ONCE: usize = 64;

/// The cached result of [`View::segments`].
pub(crate) type Searchable = OnceLock<Result<Vec<SegmentView>>>;

/// One segment at a view's snapshot. Its documents have ordinals from 0, in the order of
/// `cluster_by` and then id. Several ordinals can be versions of the same id, but at most one of
/// them is visible.
#[derive(Clone)]
pub struct SegmentView {
    pub(crate) segment: Arc<Segment>,
    pub(crate) upserts: Arc<Upserts>,
    readers: Arc<Readers>,
    pub(crate) visible: Visible,
    pub(crate) patch_log: Arc<PatchLog>,
    /// All segments of the shard, if the snapshot needs patches that the log has forgotten.
    pub(crate) shard: Option<Arc<[Arc<Segment>]>>,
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
        key_source: Option<KeySource>,
        erased_through: Snapshot,
    ) -> Self {
        Self(Arc::new(ViewState {
            schema,
            settings: *settings,
            snapshot,
            scope: None,
            qualifier: Qualifier::default(),
            segments,
            searchable,
            found_terms: OnceLock::new(),
            key_source,
            erased_through,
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

    /// The same view, for a search of several collections that gives its ids this qualifier.
    pub fn qualified(mut self, qualifier: Qualifier) -> View {
        Arc::make_mut(&mut self.0).qualifier = qualifier;
        self
    }

    #[inline]
    pub fn qualifier(&self) -> Qualifier {
        self.0.qualifier
    }

    /// A view of the same files at an earlier snapshot.
    pub fn earlier(&self, snapshot: Snapshot) -> View {
        assert!(snapshot <= self.0.snapshot, "a view can't look ahead");
        let ViewState { schema, settings, segments, key_source, erased_through, .. } = &*self.0;
        Self::new(
            schema.clone(),
            settings,
            snapshot,
            segments.clone(),
            Arc::default(),
            key_source.clone(),
            *erased_through,
        )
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
        let whole = || self.missing().require_none().and_then(|()| self.searchable(&[]));
        self.0.searchable.get_or_init(whole).as_deref().map_err(Clone::clone)
    }

    fn missing(&self) -> Missing<'_> {
        let ViewState { segments, snapshot, scope, erased_through, .. } = &*self.0;
        Missing { segments, snapshot: *snapshot, scope: scope.as_ref(), erased_through: *erased_through }
    }

    /// A view of the documents that purges have left of this snapshot, and the number that they
    /// removed. A search of it may differ from the original answer, so only reruns use it, and they
    /// check the result against their receipt.
    pub fn remains(&self) -> (View, u64) {
        let missing = self.missing().all();
        let count = missing.as_ref().map_or(0, |missing| missing.0);
        // Any error is kept, and returned when the view is searched.
        let searchable = Arc::new(missing.and_then(|missing| self.searchable(&missing.1)).into());
        (Self(Arc::new(ViewState { searchable, found_terms: OnceLock::new(), ..(*self.0).clone() })), count)
    }

    fn searchable(&self, withheld: &[ChangeRef]) -> Result<Vec<SegmentView>> {
        let ViewState { segments, snapshot, settings, .. } = &*self.0;
        let mut views = Vec::new();
        for (place, segment) in (0..).zip(&**segments) {
            let Segment { rows, removals, .. } = &**segment;
            let run = self.run_in(segment)?;
            if run.is_empty() {
                continue;
            }
            let upserts = segment.upserts()?;
            let Some(mut visible) = removals.visible(rows, &upserts, *snapshot)? else { continue };
            let unerased = withheld.iter().filter(|it| it.1 == place);
            unerased.for_each(|it| visible.withhold(&upserts, it.2));
            let visible = removals.narrowed(&upserts, visible, run, settings.common_term_documents)?;
            if visible.documents > 0 {
                segment.find_clusters(self.0.schema.cluster_by.as_deref())?;
                views.push(self.segment_view(segment, upserts, visible, *snapshot)?);
            }
        }
        Ok(views)
    }

    /// If not, the snapshot sees none of the segment's documents.
    pub(crate) fn is_in_time_of(&self, segment: &Segment) -> bool {
        self.0.snapshot >= segment.rows.first_number && !segment.removals.hides_all_at(self.0.snapshot)
    }

    /// The ordinals of the segment among which the view may see some.
    pub(crate) fn run_in(&self, segment: &Segment) -> Result<Range<u32>> {
        match &self.0.scope {
            _ if !self.is_in_time_of(segment) => Ok(0..0),
            Some(scope) => segment.run_of(&scope.attribute, &scope.value.key()),
            None => Ok(0..segment.rows.documents()),
        }
    }

    /// The patches of one version in one of [`Self::all_segments`], up to the view's snapshot.
    pub(crate) fn patches_of(&self, place: u32, ordinal: u32) -> Result<DocumentPatches<'_>> {
        DocumentPatches::new(&self.0.segments[place as usize], ordinal, self.0.snapshot, &self.0.segments)
    }

    fn segment_view(
        &self,
        segment: &Arc<Segment>,
        upserts: Arc<Upserts>,
        visible: Visible,
        snapshot: Snapshot,
    ) -> Result<SegmentView> {
        let patch_log = segment.patch_log();
        Ok(SegmentView {
            segment: segment.clone(),
            upserts,
            readers: segment.readers()?,
            visible,
            shard: (snapshot < patch_log.floor).then(|| self.0.segments.clone()),
            patch_log,
            snapshot,
            max_unfolded_patches: self.0.settings.max_unfolded_patches,
        })
    }

    /// Whether a purged version may still have its content.
    pub(crate) fn may_have_unerased(&self) -> bool {
        purge::any_after(&self.0.segments, self.0.erased_through)
    }

    pub(crate) fn tracing(&self) -> Tracing {
        self.0.key_source.as_ref().map(|source| source()).unwrap_or_default()
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.0.settings
    }

    /// Every segment of the shard, whatever the snapshot and the scope see of it.
    pub(crate) fn all_segments(&self) -> &[Arc<Segment>] {
        &self.0.segments
    }

    /// A view that shows just these versions of one of [`Self::all_segments`], with their patches up
    /// to `snapshot`. Use it only for filtering.
    pub(crate) fn showing(&self, place: u32, versions: DocSet, snapshot: Snapshot) -> Result<SegmentView> {
        let segment = &self.0.segments[place as usize];
        self.segment_view(segment, segment.upserts()?, Visible::for_filtering(versions), snapshot)
    }

    /// The number of documents in all segments, visible or not. It is an upper bound on the work of
    /// scanning the view.
    pub fn rows(&self) -> u64 {
        self.0.segments.iter().map(|segment| u64::from(segment.rows.documents())).sum()
    }

    /// How many of [`Self::rows`] the segments' tables place in the cluster. It reads no file, and so leaves out the
    /// segments that have yet to be searched by `cluster_by`.
    pub fn known_rows_in(&self, cluster: &crate::Cluster) -> u64 {
        self.0.segments.iter().filter_map(|it| it.known_run_of(cluster)).map(|run| run.len() as u64).sum()
    }

    /// Whether [`Self::segments`] can answer without reading a file, provided that the shard
    /// doesn't change first.
    pub fn is_in_memory(&self) -> bool {
        let ViewState { segments, snapshot, searchable, .. } = &*self.0;
        searchable.get().is_some()
            || !purge::any_after(segments, *snapshot)
                && segments.iter().all(|it| it.removals.hides_all_at(*snapshot) || it.is_resident())
    }

    /// This shard's share of the corpus statistics.
    pub fn statistics(&self, query: &TextQuery, room: &Room) -> Result<Statistics> {
        Self::statistics_of_each(&[self], query, room).pop().expect("one for each view")
    }

    /// Like [`Self::statistics`], for several shards. This is quicker than asking each in turn,
    /// because their cache misses overlap.
    pub fn statistics_of_each(views: &[&View], query: &TextQuery, room: &Room) -> Vec<Result<Statistics>> {
        if let Some(among) = &query.among {
            let share = |view: &&View| {
                run_steps(view.statistics_among(query, among, &mut Pacer::within(room)), &|| false)
            };
            return views.iter().map(share).collect();
        }
        let segments = Vec::from_iter(views.iter().map(|view| view.segments()));
        let all_segments = segments.iter().flatten().copied().flatten();
        all_segments.clone().for_each(|segment| segment.postings().prefetch());
        let wanted = all_segments.flat_map(|segment| {
            // If all documents are visible, the dictionary has the document frequency, and the
            // posting list is not needed.
            let reads_lists = segment.hides_any();
            query.terms.iter().map(move |term| (segment.postings(), &*term.term, reads_lists))
        });
        let mut terms = look_up_some_for_lists(wanted);
        let is_of_several = views.iter().any(|view| !view.qualifier().is_empty());
        let most_kept = if is_of_several { MAX_KEPT_TERMS_OF_SEVERAL } else { MAX_KEPT_TERMS };
        let kept_query = (query.terms.len() <= most_kept).then(|| Arc::new(query.clone()));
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
        let each = query.terms.len();
        for segments in segments.chunks((LISTS_AT_ONCE / each.max(1)).max(1)) {
            let terms = Vec::from_iter(terms.take(segments.len() * each));
            let with_terms =
                (0..).zip(segments).map(|(place, segment)| (segment, &terms[place * each..][..each]));
            let counted = with_terms.clone().filter(|(segment, _)| segment.hides_any()).flat_map(|it| it.1);
            let uncached = Vec::from_iter(counted.filter_map(Term::uncached_list).take(LISTS_AT_ONCE));
            if !uncached.is_empty() {
                read_many_here(with_neighbours(uncached));
            }
            for (SegmentView { segment, visible, .. }, terms) in with_terms {
                sum.documents += u64::from(visible.documents);
                sum.tokens += visible.tokens;
                for (sum, term) in sum.holding.iter_mut().zip(terms) {
                    *sum += u64::from(segment.removals.holding(&segment.rows, visible, term, common)?);
                }
            }
        }
        Ok(sum)
    }

    /// How many changes have begun or ended a version of `id`, also beyond the view's snapshot.
    pub fn supersessions(&self, id: &DocId) -> Result<usize> {
        Ok(purge::supersessions(&self.0.segments, id.as_str())?.len())
    }

    /// The ranges of snapshots, up to the view's, that showed some version of `id`. Each range
    /// begins at the version's own number, and ends before the number of the next change if there
    /// is one.
    pub fn lifetimes(&self, id: &DocId) -> Result<Vec<(Snapshot, Option<Snapshot>)>> {
        let ViewState { segments, snapshot, .. } = &*self.0;
        let mut changes = purge::supersessions(segments, id.as_str())?;
        changes.retain(|change| change.0 <= *snapshot);
        changes.sort_unstable();
        let ends = changes.iter().skip(1).map(|next| Some(next.0)).chain([None]);
        let is_version = |&(_, place, ordinal): &ChangeRef| segments[place as usize].rows.is_version(ordinal);
        let versions = changes.iter().zip(ends).filter(|(change, _)| is_version(change));
        Ok(versions.map(|(change, end)| (change.0, end)).collect())
    }

    /// Whether the snapshot has a document with this id that no later write has replaced or removed. This
    /// reads no file.
    pub fn has(&self, id: &DocId) -> bool {
        purge::live_version(&self.0.segments, id.as_str(), self.0.snapshot).is_some()
    }

    /// Whether the change is a delete of a document that the snapshot has, or a purge of one that was
    /// written up to then and has not been purged since. It is false if that can't be read.
    pub fn would_remove(&self, change: &Change) -> bool {
        let segments = &self.0.segments;
        let is_upsert = |(_, place, ordinal): ChangeRef| segments[place as usize].rows.is_upsert(ordinal);
        match change {
            Change::Delete(id) => self.has(id),
            Change::Purge(id) => {
                purge::changes_to(segments, id.as_str(), &[Kind::Upsert, Kind::Purge], Snapshot(0))
                    .is_ok_and(|changes| changes.into_iter().max().is_some_and(is_upsert))
            }
            _ => false,
        }
    }

    /// For each id, whether it has a document, or had one until it was purged.
    pub fn presence(&self, ids: &[DocId]) -> Result<Vec<Presence>> {
        let version = |id: &DocId| purge::version_at(&self.0.segments, id.as_str(), self.0.snapshot);
        ids.iter().map(|id| Ok(version(id)?.map_or(Presence::Absent, |_| Presence::Passes))).collect()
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
            let ordinals = Vec::from_iter(ids.iter().map(|id| view.ordinal_of(id.as_str())));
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
    pub fn purged_after(&self, after: Snapshot) -> Result<Vec<DocId>> {
        Ok(purge::purges_after(&self.0.segments, after)?.into_iter().map(|(id, _)| id).collect())
    }

    /// The id and the number of every purge after `after`, even beyond the view's snapshot, and even if it found
    /// nothing to erase.
    pub fn all_purges_after(&self, after: Snapshot) -> Result<Vec<(DocId, Snapshot)>> {
        let later = self.0.segments.iter().filter(|segment| segment.rows.last_number > after);
        let purges = later.flat_map(|segment| segment.ids_and_numbers(Kind::Purge));
        purges.filter(|purge| !purge.as_ref().is_ok_and(|purge| purge.1 <= after)).collect()
    }

    /// Whether any write has upserted or patched one of these ids, even beyond the view's snapshot.
    pub fn has_written_any<'a>(&self, ids: impl IntoIterator<Item = &'a DocId>) -> Result<bool> {
        let mut is_found = false;
        for id in ids {
            for segment in &*self.0.segments {
                segment
                    .find(HashedId::new(id.as_str()), &[Kind::Upsert, Kind::Patch], |_, _| is_found = true)?;
            }
        }
        Ok(is_found)
    }

    /// The ids whose content is erased in some write, although no later write purges them.
    pub fn unexplained_erasures(&self) -> Result<Vec<DocId>> {
        let segments = &*self.0.segments;
        segments
            .iter()
            .map(|segment| purge::unexplained(segments, segment))
            .collect::<Result<Vec<_>>>()
            .map(|ids| ids.concat())
    }
}

impl SegmentView {
    fn hides_any(&self) -> bool {
        self.visible.documents < self.postings().documents()
    }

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
        self.upserts.id(ordinal)
    }

    /// The ids of many documents. For up to a few hundred, this is quicker than calling
    /// [`Self::id`] for each.
    #[inline]
    pub fn ids(&self, ordinals: impl Iterator<Item = u32> + Clone) -> impl Iterator<Item = &str> {
        self.upserts.ids(ordinals)
    }

    /// The ordinals whose ids are above `after`, in the order of their ids. Invisible documents are
    /// included.
    pub fn by_id(&self, after: &str) -> impl Iterator<Item = u32> + use<'_> {
        self.upserts.by_id(self.upserts.ids_while(|id| id <= after)..self.rows())
    }

    /// The ordinal of the visible document with this id.
    pub fn ordinal_of(&self, id: &str) -> Option<u32> {
        self.upserts
            .version_at(HashedId::new(id), self.snapshot)
            .filter(|&ordinal| self.visible.set.contains(ordinal))
    }

    /// The number of the write that upserted a document.
    #[inline]
    pub fn number(&self, ordinal: u32) -> Snapshot {
        self.upserts.number(ordinal)
    }

    /// The end of the run of ascending ids that `ordinal` is in: the next ordinal whose id is less
    /// than the one before it, or else the end of the segment.
    pub fn end_of_ascending_ids(&self, ordinal: u32) -> u32 {
        let descents = &self.upserts.id_descents;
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

    /// Its sets of copies, if it has any and they have been found.
    pub fn copy_sets(&self) -> Option<Arc<CopySets>> {
        self.segment.copy_sets()
    }

    /// Takes note that a search has scored so many more of its documents than its hits explain.
    pub fn note_needless_reads(&self, reads: f64) {
        self.segment.note_needless_reads(reads);
    }

    /// The exact dot product of `query` with each document's f32 vector, or 0 for a document
    /// without one. Each vector is verified as it is read. This is fastest for many ordinals in
    /// ascending order.
    pub fn dots(&self, isa: Isa, query: &[f32], ordinals: &[u32]) -> Result<Vec<f64>> {
        self.segment.dots(isa, query, ordinals)
    }

    /// Like [`Self::dots`], but it leaves the reading of what isn't cached to the caller, and so never waits. It
    /// reads only the passages that are `contenders`.
    pub fn begin_dots(
        &self,
        isa: Isa,
        query: &[f32],
        ordinals: &[u32],
        contenders: &tideline_vectors::Contenders,
    ) -> Result<crate::Dots> {
        self.segment.begin_dots(isa, query, ordinals, contenders)
    }

    /// Calls `visit` with each of these documents whose vectors are few, cached and intact, checked copies of them all
    /// in a row, and the unchecked bytes of a later one to prefetch. It never waits, and leaves it to [`Self::dots`] to
    /// report damage.
    pub fn visit_cached_vectors(&self, isa: Isa, ordinals: &[u32], visit: impl FnMut(u32, &[f32], &[u8])) {
        self.segment.visit_cached_vectors(isa, ordinals, visit);
    }
}

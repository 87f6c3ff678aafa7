//! A shard as it was at one snapshot.

use std::sync::{Arc, OnceLock};

use tideline_model::{
    Change, Digest, DocId, Document, Filter, Result, Schema, Snapshot, Statistics, TextQuery,
};
use tideline_postings::{DocSet, Postings};
use tideline_vectors::Codes;

use crate::Settings;
use crate::filter::Sieve;
use crate::history::Visible;
use crate::segment::{Readers, Segment};

/// Pins the segments that it was made from, so writes and merges never change it. Cheap to clone.
#[derive(Clone)]
pub struct View(Arc<Pinned>);

struct Pinned {
    schema: Arc<Schema>,
    common_term_documents: u32,
    snapshot: Snapshot,
    segments: Arc<[Arc<Segment>]>,
    searchable: OnceLock<Result<Vec<SegmentView>>>,
}

/// One segment at a view's snapshot. Its documents are ordinals from 0, in the order of `cluster_by`
/// and then id. Several may share an id, but at most one of those is visible.
#[derive(Clone)]
pub struct SegmentView {
    segment: Arc<Segment>,
    readers: Arc<Readers>,
    visible: Visible,
}

/// A change's number, the place of its segment, and its ordinal.
type Numbered = (Snapshot, u32, u32);

impl View {
    pub(crate) fn new(
        schema: Arc<Schema>,
        settings: &Settings,
        snapshot: Snapshot,
        segments: Arc<[Arc<Segment>]>,
    ) -> Self {
        let (common_term_documents, searchable) = (settings.common_term_documents, OnceLock::new());
        Self(Arc::new(Pinned { schema, common_term_documents, snapshot, segments, searchable }))
    }

    pub fn snapshot(&self) -> Snapshot {
        self.0.snapshot
    }

    pub fn schema(&self) -> &Schema {
        &self.0.schema
    }

    /// The same for all views of one open shard, and for no other shard while this view lives.
    pub fn shard_identity(&self) -> usize {
        Arc::as_ptr(&self.0.schema).addr()
    }

    /// The segments that have a visible document. For an old snapshot the first call may read files.
    pub fn segments(&self) -> Result<&[SegmentView]> {
        let at_snapshot = |segment: &Arc<Segment>| {
            let visible = segment.removals.visible(&segment.rows, self.0.snapshot)?;
            Some(segment.readers().map(|readers| SegmentView { segment: segment.clone(), readers, visible }))
        };
        let segments =
            self.0.searchable.get_or_init(|| self.0.segments.iter().filter_map(at_snapshot).collect());
        segments.as_deref().map_err(Clone::clone)
    }

    /// This shard's share of the corpus statistics.
    pub fn statistics(&self, query: &TextQuery) -> Result<Statistics> {
        let mut sum = Statistics { documents: 0, tokens: 0, holding: vec![0; query.terms.len()] };
        for SegmentView { segment, readers, visible } in self.segments()? {
            sum.documents += u64::from(visible.documents);
            sum.tokens += visible.tokens;
            for (sum, term) in sum.holding.iter_mut().zip(&query.terms) {
                let common = self.0.common_term_documents;
                *sum += u64::from(segment.removals.holding(&readers.postings, visible, &term.term, common));
            }
        }
        Ok(sum)
    }

    pub fn document(&self, id: &DocId) -> Result<Option<Document>> {
        let versions = self.0.segments.iter().flat_map(|segment| {
            segment
                .versions_of(id.as_str())
                .map(move |ordinal| (segment.rows.number(ordinal), segment, ordinal))
        });
        let latest = versions.filter(|version| version.0 <= self.0.snapshot).max_by_key(|version| version.0);
        let upsert = latest.filter(|(_, segment, ordinal)| segment.rows.is_upsert(*ordinal));
        upsert.map(|(_, segment, ordinal)| segment.document(ordinal)).transpose()
    }

    /// The hash chain of this shard's part of each write up to the snapshot, worked out afresh from
    /// the segments' rows. It is the same on every replica, and the same as the log's.
    pub fn digest(&self) -> Digest {
        let changes = self.numbered_after(Snapshot::default());
        changes.chunk_by(|a, b| a.0 == b.0).fold(Digest::default(), |chain, write| {
            let digest = |&(_, place, ordinal): &Numbered| {
                self.0.segments[place as usize].rows.digests[ordinal as usize]
            };
            chain.then(write[0].0, Digest::of_set(write.iter().map(digest)))
        })
    }

    /// The writes numbered above `after` and up to the snapshot, oldest first, each with its changes
    /// in the order of their ids. Every change is checked against its digest.
    pub fn changes(&self, after: Snapshot) -> impl Iterator<Item = Result<(Snapshot, Vec<Change>)>> + use<> {
        let (segments, mut rest) =
            (self.0.segments.clone(), self.numbered_after(after).into_iter().peekable());
        std::iter::from_fn(move || {
            let number = rest.peek()?.0;
            let write: Vec<Numbered> = std::iter::from_fn(|| rest.next_if(|next| next.0 == number)).collect();
            let changes = write.iter().map(|&(_, place, ordinal)| segments[place as usize].change(ordinal));
            Some(changes.collect::<Result<Vec<_>>>().map(|mut changes| {
                changes.sort_by(|a, b| a.id().cmp(b.id()));
                (number, changes)
            }))
        })
    }

    fn numbered_after(&self, after: Snapshot) -> Vec<Numbered> {
        let mut changes = Vec::new();
        for (place, segment) in (0..).zip(&*self.0.segments).filter(|(_, it)| it.rows.last_number > after) {
            let all = segment.rows.numbers.iter().zip(0..).map(|(&number, ordinal)| (number, place, ordinal));
            changes.extend(all.filter(|change| after < change.0 && change.0 <= self.0.snapshot));
        }
        changes.sort_unstable();
        changes
    }
}

impl SegmentView {
    /// Ordinals are below this. Invisible documents count too.
    pub fn rows(&self) -> u32 {
        self.segment.rows.documents()
    }

    /// The same for all views of one segment, and for no other segment while this view lives.
    pub fn identity(&self) -> usize {
        Arc::as_ptr(&self.segment).addr()
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        self.segment.rows.id(ordinal)
    }

    /// The ordinals, visible or not, whose ids are above `after`, in the order of their ids.
    pub fn by_id(&self, after: &str) -> impl Iterator<Item = u32> + use<'_> {
        let rows = &self.segment.rows;
        let start = rows.by_id.partition_point(|&ordinal| rows.id(ordinal) <= after);
        rows.by_id[start..].iter().copied().filter(|&ordinal| rows.is_upsert(ordinal))
    }

    /// The visible documents that pass. A `match` gives up with `incomplete` once `is_cancelled`.
    pub fn passing(&self, filter: Option<&Filter>, is_cancelled: &dyn Fn() -> bool) -> Result<DocSet> {
        let Some(filter) = filter else { return Ok(self.visible.set.clone()) };
        let sieve = Sieve { rows: &self.segment.rows, postings: self.postings(), is_cancelled };
        sieve.passing(filter, &self.visible.set)
    }

    pub fn postings(&self) -> &Postings {
        &self.readers.postings
    }

    /// `None` in a collection without vectors.
    pub fn codes(&self) -> Option<Codes<'_>> {
        self.readers.codes(&self.segment.rows)
    }

    /// Where [`Self::vector`] will read, for hints to the processor and the disk.
    pub fn vector_place(&self, ordinal: u32) -> &[u8] {
        self.segment.unchecked_vector(ordinal)
    }

    /// Puts the document's checked f32 vector in `out`. False if it has none.
    pub fn vector(&self, ordinal: u32, out: &mut Vec<f32>) -> Result<bool> {
        self.segment.vector(ordinal, out)
    }
}

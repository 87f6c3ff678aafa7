//! Counts one segment's part of a term report.
//!
//! Hits and unique hits can be decided here. A family's members can be on any shards, so for
//! families the segment only reports which ones it has, how many members of each, and which of them
//! each term hits. The coordinator does the rest.
//!
//! The terms may be counted in any order, and on several threads at once.

mod families;
mod groups;

use parking_lot::Mutex;
use tideline_model::{
    FamilySet, Filter, GroupCounts, Match, Partition, Result, SegmentFamilies, TermReport, TermTable,
};
use tideline_postings::{Condition, DocSet, Matcher, Pacer};

use self::families::Families;
use self::groups::Groups;
use crate::SegmentView;

/// The effort of counting one document, in the units of [`Pacer::spend`].
const DOCUMENT_EFFORT: usize = 5;

/// Counts a term report in one segment. Call [`Self::count`] for each term, and then
/// [`Self::finish`].
pub struct TermCounter {
    view: SegmentView,
    /// The documents that can be hits.
    searched: DocSet,
    groups: Groups,
    families: Families,
    overlap: Mutex<Overlap>,
}

/// Tracks which documents have been hit by one term so far and which by several, to find the unique
/// hits.
struct Overlap {
    hit: DocSet,
    hit_again: DocSet,
    /// The first term that hit each document, indexed from the first searched ordinal.
    first_terms: Vec<u32>,
}

/// What one term hits in a segment.
pub struct TermHits {
    /// For each group, the number of hits, and the number of hits that have no family.
    counts: Vec<(u32, u32)>,
    families: FamilySet,
}

impl TermHits {
    /// How many bytes this adds to the shard's answer.
    pub fn bytes(&self) -> usize {
        self.families.bytes()
    }
}

impl TermCounter {
    /// Prepares to count. Only the documents that pass `within` and whose family is in `partition`
    /// take part.
    pub async fn new(
        view: SegmentView,
        report: &TermReport,
        within: Option<&Filter>,
        partition: Partition,
        pace: &mut Pacer,
    ) -> Result<Self> {
        let visible = view.passing_in_steps(within, pace).await?.trimmed();
        let passing = view.passing_in_steps(report.filter.as_ref(), pace).await?.and(&visible);
        let counted = if report.family.is_some() { &visible } else { &passing };
        let groups = Groups::new(&view, report, counted, pace).await?;
        let families =
            Families::new(&view, report.family.as_deref(), counted, partition, &groups, pace).await?;
        let searched = passing.and(&families.documents);
        let first_terms = vec![0; searched.bounds().len()];
        let overlap =
            Mutex::new(Overlap { hit: DocSet::default(), hit_again: DocSet::default(), first_terms });
        Ok(Self { view, searched, groups, families, overlap })
    }

    /// The segment's list of families, still without the terms' hits.
    pub fn families(&self) -> &SegmentFamilies {
        &self.families.table
    }

    /// Counts one term, whose index in the report is `term`. Each term must be counted exactly
    /// once.
    pub async fn count(&self, term: usize, expression: &Match, pace: &mut Pacer) -> Result<TermHits> {
        let mut hits = DocSet::default();
        if !self.searched.is_empty() {
            let (postings, condition) = (self.view.postings(), Condition::Match(expression));
            let matcher =
                Matcher::within(postings, condition, &self.searched, pace.room.held(), pace).await?;
            hits = matcher.matching(postings, self.searched.clone(), pace).await?;
        }
        if !hits.is_empty() {
            self.overlap.lock().add(term as u32, &hits, self.searched.bounds().start);
        }
        Ok(self.tally(&hits, pace).await)
    }

    /// Combines the hits of all terms, which must be in the report's order. The table does not
    /// count members of families yet; the coordinator adds those.
    pub async fn finish(&self, mut rows: Vec<TermHits>, pace: &mut Pacer) -> (TermTable, SegmentFamilies) {
        let terms = rows.len();
        let (hit, unique, first_terms) = {
            let mut overlap = self.overlap.lock();
            (
                overlap.hit.clone(),
                overlap.hit.and_not(&overlap.hit_again),
                std::mem::take(&mut overlap.first_terms),
            )
        };
        rows.push(self.tally(&hit, pace).await);
        let mut groups = vec![GroupCounts::new(terms); self.groups.len()];
        for (row, TermHits { counts, .. }) in rows.iter().enumerate() {
            for (group, &(hits, without_family)) in groups.iter_mut().zip(counts) {
                group.rows[row].hits = hits.into();
                group.rows[row].with_families = without_family.into();
            }
        }
        for ordinal in self.searched.iter() {
            let term = first_terms[(ordinal - self.searched.bounds().start) as usize] as usize;
            let is_unique = u64::from(unique.contains(ordinal));
            for group in self.groups.of(ordinal) {
                groups[group].documents += 1;
                groups[group].rows[term].unique_hits += is_unique;
                groups[group].rows[terms].unique_hits += is_unique;
            }
            pace.spend(2 * DOCUMENT_EFFORT).await;
        }
        let whole = groups.remove(Groups::WHOLE);
        let split = self.groups.values().iter().cloned().zip(groups).collect();
        let hit = rows.into_iter().map(|row| row.families).collect();
        (TermTable { whole, split }, SegmentFamilies { hit, ..self.families.table.clone() })
    }

    async fn tally(&self, hits: &DocSet, pace: &mut Pacer) -> TermHits {
        let mut counts = vec![(0, 0); self.groups.len()];
        let mut families = Vec::new();
        for ordinal in hits.iter() {
            let family = self.families.of(ordinal);
            families.extend(family);
            for group in self.groups.of(ordinal) {
                counts[group].0 += 1;
                counts[group].1 += u32::from(family.is_none());
            }
            pace.spend(DOCUMENT_EFFORT).await;
        }
        // Going through a bitset is the quickest way to sort the families and remove duplicates.
        TermHits { counts, families: FamilySet::of(DocSet::from_iter(families).iter()) }
    }
}

impl Overlap {
    fn add(&mut self, term: u32, hits: &DocSet, first_ordinal: u32) {
        for ordinal in hits.and_not(&self.hit).iter() {
            self.first_terms[(ordinal - first_ordinal) as usize] = term;
        }
        self.hit_again = self.hit_again.or(&hits.and(&self.hit));
        self.hit = self.hit.or(hits);
    }
}

//! A shard's part in checking the values of a `related`, and in dealing them out.

use tideline_model::{Counts, Digest, Filter, Matching, Result};
use tideline_postings::{DocSet, Pacer};

use super::{COPIES, Counted, SEGMENT_EFFORT, VALUE_EFFORT, counted};
use crate::segment::recent::Found;
use crate::{SegmentView, View};

/// What a segment adds up for the values of some documents.
#[derive(Clone, Copy)]
enum Summand {
    Fingerprint,
    ShortHash,
}

impl Summand {
    fn of(self, (key, count): Counted) -> u64 {
        match self {
            Self::Fingerprint => Counts::fingerprint_of((key, count)),
            Self::ShortHash => count.wrapping_mul(Counts::short_hash(key).into()),
        }
    }

    /// What a segment remembers the sum by.
    fn question(self, attribute: &str, filter: Digest) -> Digest {
        Digest::of_fields([&filter.0[..], attribute.as_bytes(), &[self as u8]])
    }
}

impl View {
    /// This shard's share of [`Filter::related_fingerprint`], computed from its own documents. The
    /// proof compares the sum of all shares with the values that the coordinator collected.
    pub async fn related_share(&self, filter: &Filter, pace: &mut Pacer) -> Result<u64> {
        let (mut share, filter) = (0u64, filter.for_collection(self.qualifier()));
        for related in filter.all_related() {
            share = share.wrapping_add(self.sum(Summand::Fingerprint, &related.by, &related.to, pace).await?);
            if related.named.as_ref().is_some_and(|summary| summary.is_dealt) {
                let reach = filter.reach(self.schema().cluster_by.as_deref());
                share = share.wrapping_add(self.sum(Summand::ShortHash, &related.by, &reach, pace).await?);
            }
        }
        Ok(share)
    }

    /// The [short hash](Counts::short_hash) of the attribute's value in each document that passes the filter, as
    /// little-endian bytes in no particular order. It is `None` if more than `most` documents pass.
    pub async fn short_hashes(
        &self,
        attribute: &str,
        filter: &Filter,
        most: u64,
        pace: &mut Pacer,
    ) -> Result<Option<Vec<u8>>> {
        let counted = counted(std::slice::from_ref(self), Some(filter), &Matching::default(), pace).await;
        let counted = counted.map_err(|it| it.1)?;
        let count: usize = counted.iter().map(|it| it.documents.len() as usize).sum();
        if count as u64 > most {
            return Ok(None);
        }
        let _held = pace.room.hold(COPIES * size_of::<u32>() * count)?;
        let question = Summand::ShortHash.question(attribute, filter.local_digest());
        let mut hashes = Vec::with_capacity(count);
        for super::Found { segment, documents, .. } in counted {
            let first = hashes.len();
            let list = |(key, count): Counted| {
                hashes.extend(std::iter::repeat_n(Counts::short_hash(key).to_le_bytes(), count as usize));
            };
            segment.visit_values(attribute, &documents, list, pace).await?;
            let sum = hashes[first..].iter().map(|&hash| u64::from(u32::from_le_bytes(hash))).sum();
            segment.remember(question, Found::Share(sum));
        }
        Ok(Some(hashes.into_flattened()))
    }

    /// The sum over the attribute's values in the documents that pass the filter.
    async fn sum(&self, summand: Summand, attribute: &str, filter: &Filter, pace: &mut Pacer) -> Result<u64> {
        let (digest, mut sum) = (filter.local_digest(), 0u64);
        let question = summand.question(attribute, digest);
        for segment in self.segments()? {
            let mut own = 0u64;
            if let Some(Found::Share(known)) = segment.recall(question) {
                own = known;
            } else {
                let documents = segment.passing_once(Some(filter), Some(digest), pace).await?;
                let add = |entry: Counted| own = own.wrapping_add(summand.of(entry));
                segment.visit_values(attribute, &documents, add, pace).await?;
                segment.remember(question, Found::Share(own));
            }
            sum = sum.wrapping_add(own);
            pace.spend(SEGMENT_EFFORT).await;
        }
        Ok(sum)
    }
}

impl SegmentView {
    /// Visits the values that the documents have, with their counts. A value may come twice.
    async fn visit_values(
        &self,
        attribute: &str,
        documents: &DocSet,
        mut visit: impl FnMut(Counted) + Send,
        pace: &mut Pacer,
    ) -> Result<()> {
        if documents.is_empty() {
            return Ok(());
        }
        let mut held = pace.room.held();
        for counter in self.counters(attribute, documents, &mut held, pace).await? {
            for entry in counter.counts_from(0) {
                pace.spend(VALUE_EFFORT + entry.0.len() / 8).await;
                visit(entry);
            }
        }
        Ok(())
    }
}

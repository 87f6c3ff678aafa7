//! A shard's share of the statistics of only those documents that pass a filter, such as an API key's.

use std::sync::Arc;

use tideline_model::{Digest, Filter, Pacer, Result, Snapshot, Statistics, TextQuery};
use tideline_postings::{Term, look_up};
use tideline_runtime::{read_many_here, with_neighbours};

use crate::segment::census::{Census, Counted};
use crate::segment::recent::{Found, Key};
use crate::{SegmentView, View};

/// So many terms are looked up, and their lists read, in one batch.
const TERMS_AT_ONCE: usize = 64;

impl View {
    /// Like [`Self::statistics`] for a query that is `among` some documents, for a caller that does its own pausing.
    pub async fn statistics_among(
        &self,
        query: &TextQuery,
        among: &Filter,
        pace: &mut Pacer,
    ) -> Result<Statistics> {
        let mut sum = Statistics { holding: vec![0; query.terms.len()], ..Statistics::default() };
        let (digest, common) = (among.local_digest(), self.settings().common_term_documents);
        for view in self.segments()? {
            let (census, counted) = view.counted(among, digest, pace).await?;
            sum.documents += u64::from(counted.documents);
            sum.tokens += counted.tokens;
            if counted.documents == 0 {
                continue;
            }
            let (segment, visible, bytes) = (&view.segment, &view.visible, census.heap_bytes());
            for (terms, sums) in query.terms.chunks(TERMS_AT_ONCE).zip(sum.holding.chunks_mut(TERMS_AT_ONCE))
            {
                let terms = Vec::from_iter(look_up(terms.iter().map(|term| (view.postings(), &*term.term))));
                let uncached = Vec::from_iter(terms.iter().filter_map(Term::uncached_list));
                if !uncached.is_empty() {
                    read_many_here(with_neighbours(uncached));
                }
                for (sum, term) in sums.iter_mut().zip(&terms) {
                    pace.spend(term.holding() as usize).await;
                    *sum += u64::from(match counted.documents == visible.documents {
                        true => segment.removals.holding(&segment.rows, visible, term, common)?,
                        false => census.holding(&counted, term, common)?,
                    });
                }
            }
            if census.heap_bytes() > bytes {
                view.keep_census(digest, census);
            }
        }
        Ok(sum)
    }
}

impl SegmentView {
    async fn counted(
        &self,
        among: &Filter,
        digest: Digest,
        pace: &mut Pacer,
    ) -> Result<(Arc<Census>, Arc<Counted>)> {
        let seen = (self.snapshot, self.visible.documents);
        let found = self.segment.recent.lock().get(self.census_key(digest));
        let census = if let Some(Found::Census(census)) = found { Some(census) } else { None };
        if let Some(census) = &census
            && let Some(counted) = census.recall(seen)
        {
            return Ok((census.clone(), counted));
        }
        let passing = self.passing_in_steps(Some(among), pace).await?.unshared();
        if let Some(census) = census
            && let Some(counted) = census.count(seen, &passing, &self.upserts)
        {
            return Ok((census, counted));
        }
        let (census, counted) = Census::take(seen, passing, &self.visible, &self.upserts);
        self.keep_census(digest, census.clone());
        Ok((census, counted))
    }

    fn keep_census(&self, digest: Digest, census: Arc<Census>) {
        let bytes = census.heap_bytes();
        self.segment.recent.lock().insert(self.census_key(digest), Found::Census(census), bytes);
    }

    fn census_key(&self, question: Digest) -> Key {
        Key { question, snapshot: Snapshot(0), run: self.visible.ordinals.clone(), visible: 0 }
    }
}

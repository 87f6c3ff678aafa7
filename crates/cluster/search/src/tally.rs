//! The rounds in which shards count documents by value, at both ends: facets, and the values of `related`.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_index::View;
use tideline_model::{
    Bucket, Counts, DocId, Error, ErrorCode, Facet, Filter, Held, Query, Related, Result, Room, Search,
    ShardId, Tally, TallyColumn, TallyQuery, TallySelection, TallySource, Value,
};
use tideline_postings::Pacer;
use tideline_protocol::{FacetCount, TallySizes, Task, add_page, first_page};
use tideline_runtime::Env;

use crate::coordinator::Coordinator;
use crate::fetch::Reservation;
use crate::turns::in_turns;

/// Adding up no more values than this takes less time than a change of threads.
const QUICK_VALUES: usize = 2048;
/// What a collected value takes beside its key, and how often it is held: in the filter, and encoded for the shards.
const ENTRY_BYTES: usize = 16;
const COPIES: usize = 2;
/// What a value of a facet takes beside its key: while the commonest are chosen, and in the answer.
const SUM_BYTES: usize = 48;
const BUCKET_BYTES: usize = 64;

impl Coordinator<'_> {
    /// Puts its values into each `related` of the filter, the innermost first.
    ///
    /// Nothing is proven here. Each shard that later scans with the filter works out its own share of
    /// the values again, and the ranking is served only if those shares add up to what was collected.
    ///
    /// The values count against this node's memory until the reservation is dropped.
    pub async fn collect_related(&self, filter: Option<&mut Filter>) -> Result<Option<(Reservation, Held)>> {
        let Some(filter) = filter.filter(|filter| !filter.all_related().is_empty()) else { return Ok(None) };
        let mut reservation = self.searcher.content_memory.reserve();
        let mut held = self.room.held();
        let mut room = RelatedBudget { values: Related::MAX_VALUES, bytes: Related::MAX_BYTES };
        while let Some(related) = filter.next_uncollected() {
            if self.several.is_some() {
                let values = Box::pin(self.values_by_collection(related, &mut room, &mut held)).await?;
                related.by_collection = Some(values.into());
            } else {
                let shards = Vec::from_iter(self.every_shard());
                let values = Box::pin(self.values_of(related, &shards, room, &mut held)).await?;
                room = room.after(&values)?;
                related.values = Some(Arc::new(values));
            }
            reservation.take(COPIES * related.value_bytes())?;
        }
        Ok(Some((reservation, held)))
    }

    pub async fn values_of(
        &self,
        related: &Related,
        shards: &[(ShardId, Vec<DocId>)],
        room: RelatedBudget,
        held: &mut Held,
    ) -> Result<Counts> {
        let mut values = Counts::default();
        let mut next = Some(first_page(self.tally_sizes().page));
        while let Some(selection) = next {
            let query = query_for_values(related, &selection);
            let (mut columns, page) = self.tallies(query, shards.iter().cloned()).await?;
            let tallies = columns.swap_remove(0);
            let bytes_before = values.bytes();
            // The values are copied when they outgrow their buffers.
            let _moved = self.room.hold(bytes_before)?;
            let add = move |tallies: &[Tally]| {
                let next = add_page(&mut values, tallies, Some(selection));
                (values, next)
            };
            (values, next) = self.add_up(tallies, add).await;
            room.after(&values)?;
            // Until now, what was added has been part of the page's memory.
            drop(page);
            held.add(values.bytes() - bytes_before)?;
        }
        Ok(values)
    }

    pub async fn facets(&self, search: &Search) -> Result<BTreeMap<String, Vec<Bucket>>> {
        let (Query::Ranked(ranking), false) = (&search.query, search.facets.is_empty()) else {
            return Ok(BTreeMap::new());
        };
        let query =
            TallyQuery { filter: search.filter.clone(), matching: ranking.into(), ..TallyQuery::default() };
        let facets = search.facets.iter().map(|(name, &facet)| (TallySource::Attribute(name.clone()), facet));
        let buckets = Box::pin(self.buckets(&query, facets.collect())).await?;
        Ok(search.facets.keys().cloned().zip(buckets).collect())
    }

    /// The buckets of each facet, among the documents that `query` counts. All facets share each round, and
    /// most need only one.
    pub async fn buckets(
        &self,
        query: &TallyQuery,
        facets: Vec<(TallySource, Facet)>,
    ) -> Result<Vec<Vec<Bucket>>> {
        let mut finished = vec![Vec::new(); facets.len()];
        let begin = |place: usize| (place, FacetCount::new(facets[place].1, self.tally_sizes()));
        let mut open: Vec<(usize, FacetCount)> = (0..facets.len()).map(begin).collect();
        let mut held = self.room.held();
        while !open.is_empty() {
            let columns = open.iter().map(|(place, count)| column(&facets[*place], count)).collect();
            let (answers, _held) =
                self.tallies(TallyQuery { columns, ..query.clone() }, self.every_group()).await?;
            for ((place, mut count), tallies) in std::mem::take(&mut open).into_iter().zip(answers) {
                let bytes_before = count.key_bytes();
                let take = move |tallies: &[Tally]| {
                    count.take(tallies);
                    count
                };
                let _sums =
                    self.room.hold(SUM_BYTES * tallies.iter().map(|it| it.counts.len()).sum::<usize>())?;
                let count = self.add_up(tallies, take).await;
                held.add(count.key_bytes().saturating_sub(bytes_before))?;
                if count.key_bytes() > Value::MAX_RETURNED_BYTES {
                    return Err(Error::too_many_values("top"));
                }
                match count.next() {
                    Some(_) => open.push((place, count)),
                    None => finished[place] = count.buckets().ok_or_else(unreadable)?,
                }
            }
        }
        held.add(BUCKET_BYTES * finished.iter().map(Vec::len).sum::<usize>())?;
        self.keep(held);
        Ok(finished)
    }

    /// For each of the query's columns, the tally of every shard in order. A group may give several. Their memory is
    /// reserved twice over, so that they can be added up.
    pub async fn tallies(
        &self,
        query: TallyQuery,
        shards: impl Iterator<Item = (ShardId, Vec<DocId>)>,
    ) -> Result<(Vec<Vec<Tally>>, Held)> {
        let mut columns = vec![Vec::new(); query.columns.len()];
        let task = Task::Tally(TallyQuery { is_salvage: self.salvage.is_some(), ..query.clone() });
        let (answers, mut held) = self.gather_held::<Vec<Tally>>(&task, shards).await?;
        for (shard, tallies) in answers {
            held.add(COPIES * ENTRY_BYTES * tallies.iter().map(|tally| tally.counts.len()).sum::<usize>())?;
            let fits = |(tally, column): (&Tally, &TallyColumn)| tally.makes_progress(&column.selection);
            let is_whole = match &self.several {
                Some(layout) if layout.is_group(shard) => tallies.len().is_multiple_of(columns.len()),
                _ => tallies.len() == columns.len(),
            };
            if !is_whole || tallies.is_empty() || !tallies.iter().zip(query.columns.iter().cycle()).all(fits)
            {
                return Err(unreadable());
            }
            (0..columns.len()).cycle().zip(tallies).for_each(|(place, tally)| columns[place].push(tally));
        }
        Ok((columns, held))
    }

    pub async fn add_up<T: Send + 'static>(
        &self,
        tallies: Vec<Tally>,
        add: impl FnOnce(&[Tally]) -> T + Send + 'static,
    ) -> T {
        match tallies.iter().map(|tally| tally.counts.len()).sum::<usize>() <= QUICK_VALUES {
            true => add(&tallies),
            false => self.searcher.env.compute(0, move || add(&tallies)).await,
        }
    }

    /// The shards divide a page's size among them, so a round's answers are bounded however many shards there are.
    pub fn tally_sizes(&self) -> TallySizes {
        let TallySizes { commonest, page } = self.searcher.tally_sizes;
        TallySizes { commonest, page: commonest.max(page / self.shard_count()) }
    }
}

/// What is left for the values of a filter's `related`.
#[derive(Clone, Copy)]
pub(crate) struct RelatedBudget {
    values: usize,
    bytes: usize,
}

impl RelatedBudget {
    pub fn after(self, values: &Counts) -> Result<Self> {
        match (self.values.checked_sub(values.len()), self.bytes.checked_sub(values.key_bytes())) {
            (Some(values), Some(bytes)) => Ok(Self { values, bytes }),
            _ => {
                let values = Related::MAX_VALUES;
                let mib = Related::MAX_BYTES >> 20;
                let message = format!(
                    "filter: `related` finds more than {values} distinct values, or {mib} MiB of them; narrow its `to`"
                );
                Err(Error::new(ErrorCode::TooLarge, message))
            }
        }
    }
}

pub(crate) fn query_for_values(related: &Related, selection: &TallySelection) -> TallyQuery {
    let source = TallySource::Attribute(related.by.clone());
    let columns = vec![TallyColumn { source, period: None, selection: selection.clone() }];
    TallyQuery { filter: Some(related.to.clone()), columns, ..TallyQuery::default() }
}

fn column((source, facet): &(TallySource, Facet), count: &FacetCount) -> TallyColumn {
    let selection = count.next().expect("only open facets are asked for").clone();
    TallyColumn { source: source.clone(), period: facet.period(), selection }
}

pub(crate) fn unreadable() -> Error {
    Error::new(ErrorCode::ShardUnavailable, "a shard gave an unreadable tally")
}

/// Does a shard's part of a tally. The memory that it returns is enough to send the tallies too.
pub(crate) async fn tally(
    env: &Env,
    room: &Room,
    view: View,
    query: Arc<TallyQuery>,
) -> Result<(Vec<Tally>, Held)> {
    let (mut held, mut pace) = (room.held(), Pacer::within(room));
    let count = async move {
        let view = if query.is_salvage { view.remains().0 } else { view };
        Ok((view.tally(&query, &mut held, &mut pace).await?, held))
    };
    in_turns(env, count).await
}

/// A shard's share of the fingerprint of a filter's `related` values. It is 0 if there is no such filter.
pub(crate) async fn related_share(
    env: &Env,
    room: &Room,
    view: &View,
    filter: Option<&Arc<Filter>>,
) -> Result<u64> {
    let Some(filter) = filter else { return Ok(0) };
    let view = view.clone();
    let filter = filter.clone();
    let mut pace = Pacer::within(room);
    in_turns(env, async move { view.related_share(&filter, &mut pace).await }).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_values_of_related_are_limited_by_number_and_by_bytes() {
        let values = Counts::from_iter([("ab", 1), ("cde", 1)]);
        let after = |budget: RelatedBudget| budget.after(&values).ok().map(|left| (left.values, left.bytes));
        assert_eq!(after(RelatedBudget { values: 3, bytes: 5 }), Some((1, 0)));
        assert_eq!(after(RelatedBudget { values: 1, bytes: 5 }), None);
        assert_eq!(after(RelatedBudget { values: 3, bytes: 4 }), None);
        let error = RelatedBudget { values: 0, bytes: 0 }.after(&values).err().unwrap();
        assert!(error.message.contains("4000000 distinct values, or 256 MiB"), "{error}");
    }
}

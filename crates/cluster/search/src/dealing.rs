//! Gives each shard only those values of a `related` that its documents may hold.
//!
//! A matter's families lie on all shards, and each shard has members of few of them. Sending every value to every node
//! costs the values times the nodes. So if that is much, each shard first sends a short hash of the value of each
//! document that the search can reach, and gets back the values with those hashes. That costs only what the matter holds.
//!
//! A hash that fits by chance does no harm. One that is missing would lose a hit, so the sum of all hashes joins the
//! fingerprint that the proof checks. See `journal/dealing-out-families.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tideline_model::{Answer, Counts, CountsSummary, Held, Pacer, Related, Result, Search, ShardId};
use tideline_protocol::{ShardRequest, Task};
use tideline_transport::{decode, encode};

use crate::coordinator::{Coordinator, Dealt};
use crate::turns::in_turns;

/// Fewer nodes have too large a share of the values each.
const LEAST_NODES: usize = 4;
/// Hashing so many documents' values costs a node about as much as it does to get one value for a scan and for facets.
const HASHES_PER_VALUE: usize = 4;
/// The effort of looking one hash up, and of copying one value, in the units of [`Pacer::spend`].
const HASH_EFFORT: usize = 10;
const VALUE_EFFORT: usize = 40;
/// What the table of hashes takes for each value.
const TABLE_BYTES: usize = 24;

impl Coordinator<'_> {
    /// The outcome of a search whose `related` has its values, if those were worth dealing out.
    pub async fn answer_by_dealing(&mut self, search: &Search) -> Option<Result<Answer>> {
        let (named, dealt, _held) = match Box::pin(self.deal(search)).await.transpose()? {
            Ok(all) => all,
            Err(failure) => return self.follow_split(failure).await.err().map(Err),
        };
        self.dealt = dealt;
        // Shards that a split has made meanwhile lack their values.
        let outcome = self.answer_unless_lacking(named).await;
        self.dealt.clear();
        outcome
    }

    /// The search with a name in place of its values, and what the shards get for it.
    async fn deal(&self, search: &Search) -> Result<Option<(Search, Dealt, Held)>> {
        let Some((values, task)) = self.hashes_to_ask_for(search) else { return Ok(None) };
        let (lists, _lists) = self.gather_held::<Option<Bytes>>(&task, self.every_shard()).await?;
        let lists = lists.into_iter().map(|(shard, hashes)| Some((shard, hashes?)));
        let Some(lists) = lists.collect() else { return Ok(None) };
        let work = deal(values, lists, Pacer::within(&self.room));
        let (dealt, summary, held) = in_turns(&self.searcher.env, work).await?;
        let mut named = search.clone();
        named.filter.iter_mut().for_each(|filter| filter.name_related(&mut [summary].into_iter()));
        Ok(Some((named, dealt, held)))
    }

    fn hashes_to_ask_for(&self, search: &Search) -> Option<(Arc<Counts>, Task)> {
        let (filter, cluster_by) = (search.filter.as_ref()?, self.collection.schema.cluster_by.as_deref());
        let [Related { by, values: Some(values), .. }] = filter.all_related()[..] else { return None };
        let (log, shards) = (&self.searcher.log, self.collection.shard_count() as usize);
        let nodes = log.cluster_state().nodes().take(shards).count();
        // The later rounds of such a `collapse` reach fewer documents, which have another sum of hashes.
        let narrows_reach = search.collapse.is_some() && search.collapse.as_deref() == cluster_by;
        let is_worth_it = nodes >= LEAST_NODES && nodes * values.len() >= self.searcher.least_dealt_values;
        let is_possible = !narrows_reach && self.salvage.is_none();
        let most = (HASHES_PER_VALUE * values.len() * nodes / shards) as u64;
        let task = || Task::Hashes { by: by.clone(), within: filter.reach(cluster_by), most };
        (is_worth_it && is_possible).then(|| (values.clone(), task()))
    }
}

async fn deal(
    values: Arc<Counts>,
    lists: BTreeMap<ShardId, Bytes>,
    mut pace: Pacer,
) -> Result<(Dealt, CountsSummary, Held)> {
    let _table = pace.room.hold(TABLE_BYTES * values.len())?;
    let (by_hash, mut held) = (values.by_short_hash(&mut pace).await, pace.room.held());
    let (mut dealt, mut sum) = (Dealt::new(), 0u64);
    for (shard, hashes) in lists {
        let mut places = Vec::new();
        for &hash in hashes.as_chunks().0 {
            let hash = u32::from_le_bytes(hash);
            sum = sum.wrapping_add(hash.into());
            places.extend(by_hash.places(hash));
            pace.spend(HASH_EFFORT).await;
        }
        places.sort_unstable();
        places.dedup();
        let key_bytes: usize = places.iter().map(|&place| values.key(place).len()).sum();
        let _unencoded = pace.room.hold(key_bytes + Counts::ENTRY_BYTES * places.len())?;
        // They are held here, and in their frame.
        held.add(2 * (key_bytes + size_of::<u32>() * places.len()))?;
        dealt.insert(shard, encode(&Counts::from_iter(places.iter().map(|&place| (values.key(place), 1)))));
        pace.spend(VALUE_EFFORT * places.len()).await;
    }
    Ok((dealt, values.summary().dealt_by(sum), held))
}

/// Puts the values that a node's shards were dealt into their task. If any shard has none, the task keeps just the name.
pub(crate) fn take_dealt(task: &mut Task, parts: &[ShardRequest], held: &mut Held) -> Result<()> {
    let filter = match task {
        Task::Scan(query) | Task::ScanWhole(query) => query.filter.as_mut(),
        Task::Tally(query) => query.filter.as_mut(),
        _ => None,
    };
    let Some(filter) = filter.filter(|_| parts.iter().all(|part| part.values.is_some())) else {
        return Ok(());
    };
    let mut each = Vec::new();
    for part in parts {
        let Some(values) = part.values.as_deref().and_then(decode::<Counts>) else { return Ok(()) };
        held.add(2 * values.bytes())?;
        each.push(values);
    }
    if let Some(related) = filter.next_uncollected().filter(|related| related.named.is_some()) {
        related.values = Some(Arc::new(Counts::sum(each.iter().map(Counts::iter)).collect()));
    }
    Ok(())
}

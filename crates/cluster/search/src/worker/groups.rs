//! Works on [groups](tideline_protocol::ShardGroup) of shards, for a search of several collections. All of a
//! request's shards share one scan, and each group gets one reply.

use std::sync::Arc;

use futures::future::join_all;
use tideline_index::View;
use tideline_model::{
    Error, ErrorCode, Filter, NoAdvice, Pacer, RankKey, Result, ShardHits, ShardQuery, Statistics, TextQuery,
};
use tideline_protocol::{GroupedShard, Reply, ScoringBasis, ShardRequest};
use tideline_state::ShardRef;
use tideline_transport::encode;

use super::{HIT_BYTES, LeafTask, is_quick};
use crate::turns::in_turns;

/// The statistics of so many small shards make a short turn, and those of fewer if they take over so many look-ups.
const SHARDS_A_TURN: usize = 512;
const LOOK_UPS_A_TURN: usize = 32 * SHARDS_A_TURN;

/// A group whose shards are all ready, with the sum of their shares.
struct Group<'a> {
    part: &'a ShardRequest,
    views: Vec<View>,
    share: Statistics,
}

/// A failure, and the shard that caused it.
pub(super) type Refusal = (GroupedShard, Error);

/// For a failure that comes with the place of its shard in the group.
pub(super) fn blame(part: &ShardRequest, (place, error): (usize, Error)) -> Refusal {
    (part.group.iter().nth(place).expect("each view has its shard"), error)
}

pub(super) fn key_of(shard: GroupedShard) -> ShardRef {
    ShardRef { collection: shard.collection, shard: shard.shard }
}

impl LeafTask {
    pub(super) fn has_groups(&self) -> bool {
        self.ask.shard_requests.first().is_some_and(|part| !part.group.is_empty())
    }

    pub(super) async fn sum_groups(&self, text: &TextQuery) {
        let groups = self.groups(Some(text), None).await;
        self.report_times();
        let answers = groups.iter().map(|it| Reply::Answer(it.part.shard, encode(&it.share)));
        self.channel.send_all(answers.collect(), self.worker.settings.page_hits);
    }

    /// If this node has been asked for the `whole`, it sums the statistics itself.
    pub(super) async fn scan_groups(&self, mut query: ShardQuery, is_whole: bool) {
        let with_related =
            query.filter.as_ref().filter(|it| !it.all_related().is_empty()).cloned().map(Arc::new);
        let mut groups = self.groups(query.ranking.text(), with_related.as_ref()).await;
        groups.iter().filter(|_| is_whole).for_each(|group| query.statistics.add(&group.share));
        query.statistics.related = query.filter.as_ref().map_or(0, Filter::related_fingerprint);
        query.limit = self.channel.scan.lock().limit();
        let mut outcome = self.scan_as_one(&groups, &query).await;
        if outcome.as_ref().is_err_and(|error| error.code == ErrorCode::CorruptData) {
            groups = self.intact(groups, &query).await;
            outcome = self.scan_as_one(&groups, &query).await;
        }
        if let Err(error) = outcome {
            let refusal = |group: &Group| Reply::Refused(group.part.shard, error.clone().for_coordinator());
            groups.iter().for_each(|group| self.channel.send(refusal(group)));
        }
    }

    async fn scan_as_one(&self, groups: &[Group<'_>], query: &ShardQuery) -> Result<()> {
        let views = Vec::from_iter(groups.iter().flat_map(|group| &group.views).cloned());
        let rows = views.iter().map(View::rows).sum::<u64>();
        let _hits = self.room.hold(HIT_BYTES * rows.min(query.limit.into()) as usize)?;
        let engine = self.engine();
        let mut results = engine.search_together(views, query.clone(), self.advisor(rows)).await?.into_iter();
        self.report_times();
        let (page, mut replies) = (self.worker.settings.page_hits, Vec::new());
        for Group { part, views, share } in groups {
            let (snapshot, result) = (views[0].snapshot(), joined(results.by_ref().take(views.len())));
            assert!(views.iter().all(|view| view.snapshot() == snapshot), "a group has one basis");
            let basis = ScoringBasis::new(snapshot, &query.statistics);
            replies.extend(self.channel.scan.lock().end(part.shard, result, basis, share.clone(), page));
        }
        self.channel.send_all(replies, page);
        Ok(())
    }

    /// A scan's error doesn't say whose the damage is. This tries each shard alone, and refuses the groups of those that fail.
    async fn intact<'a>(&self, groups: Vec<Group<'a>>, query: &ShardQuery) -> Vec<Group<'a>> {
        let (engine, mut intact) = (self.engine(), Vec::new());
        'groups: for group in groups {
            for (shard, view) in group.part.group.iter().zip(&group.views) {
                if let Err(error) = engine.search(view.clone(), query.clone(), Arc::new(NoAdvice)).await {
                    self.refuse_group(group.part, (shard, error));
                    continue 'groups;
                }
            }
            intact.push(group);
        }
        intact
    }

    /// The groups that can be scanned. The others are refused at once.
    async fn groups(&self, text: Option<&TextQuery>, related: Option<&Arc<Filter>>) -> Vec<Group<'_>> {
        let text = text.cloned().map(Arc::new);
        let group = async |part| {
            self.group(part, text.as_ref(), related).await.map_err(|it| self.refuse_group(part, it)).ok()
        };
        let mut parts = Vec::from_iter(&self.ask.shard_requests);
        let _futures = self.hold_or_refuse(&mut parts);
        join_all(parts.into_iter().map(group)).await.into_iter().flatten().collect()
    }

    async fn group<'a>(
        &self,
        part: &'a ShardRequest,
        text: Option<&Arc<TextQuery>>,
        related: Option<&Arc<Filter>>,
    ) -> Result<Group<'a>, Refusal> {
        let views = self.views_of(part).await?;
        let mut share = Statistics::default();
        let terms = text.map_or(0, |text| text.terms.len());
        let shards_a_turn = (LOOK_UPS_A_TURN / terms.max(1)).clamp(1, SHARDS_A_TURN);
        for (turn, views) in views.chunks(shards_a_turn).enumerate() {
            let shares = self.shares_of(views, text).await;
            share.add(&shares.map_err(|(place, error)| blame(part, (turn * shards_a_turn + place, error)))?);
        }
        if let Some(filter) = related {
            share.related = self.related_share_of(&views, filter).await.map_err(|it| blame(part, it))?;
        }
        Ok(Group { part, views, share })
    }

    /// The sum of the views' shares, or the place of one that can't be searched.
    async fn shares_of(
        &self,
        views: &[View],
        text: Option<&Arc<TextQuery>>,
    ) -> Result<Statistics, (usize, Error)> {
        let is_quick = matches!(views, [view] if is_quick(view, text.map_or(&TextQuery::default(), |it| it)));
        let (views, text, room) = (views.to_vec(), text.cloned(), self.room.clone());
        if let Some(text) = &text
            && let Some(among) = &text.among
        {
            let (text, among, mut pace) = (text.clone(), among.clone(), Pacer::within(&room));
            let count = async move {
                let mut sum = Statistics::default();
                for (place, view) in views.iter().enumerate() {
                    let share = view.statistics_among(&text, &among, &mut pace).await;
                    sum.add(&share.map_err(|error| (place, error))?);
                }
                Ok::<_, (usize, Error)>(sum)
            };
            return in_turns(&self.worker.env, Box::pin(count)).await;
        }
        let sum = move || {
            let mut sum = Statistics::default();
            let Some(text) = text else {
                let open =
                    |(place, view): (usize, &View)| view.segments().map(drop).map_err(|error| (place, error));
                return views.iter().enumerate().try_for_each(open).map(|()| sum);
            };
            for (place, share) in
                View::statistics_of_each(&Vec::from_iter(&views), &text, &room).into_iter().enumerate()
            {
                sum.add(&share.map_err(|error| (place, error))?);
            }
            Ok(sum)
        };
        if is_quick { tideline_scheduler::charged(sum) } else { self.worker.env.compute(0, sum).await }
    }

    pub(super) async fn views_of(&self, part: &ShardRequest) -> Result<Vec<View>, Refusal> {
        let wanted = part.group.iter().map(|shard| (key_of(shard), shard.needs));
        let mut views = self.ready_views(wanted).await;
        let is_usable = self.check_lineage().is_ok();
        views.iter_mut().for_each(|view| {
            _ = view.take_if(|it| !is_usable || !it.is_in_memory() && it.may_load_history())
        });
        self.history.lock().extend(views.iter().flatten().flat_map(View::keep_history));
        let futures = views.iter().filter(|view| view.is_none()).count();
        let _futures = self.hold_for_futures(futures).map_err(|error| blame(part, (0, error)))?;
        let lacking = part.group.iter().zip(&mut views).filter(|(_, view)| view.is_none());
        let wait = async |(shard, view): (GroupedShard, &mut Option<View>)| {
            let ready = async { self.with_history(self.view_of(key_of(shard), shard.needs).await?).await };
            ready.await.map(|ready| *view = Some(ready)).map_err(|error| (shard, error))
        };
        futures::future::try_join_all(Vec::from_iter(lacking.map(wait))).await?;
        Ok(views
            .into_iter()
            .flatten()
            .zip(part.group.iter())
            .map(|(view, it)| view.qualified(it.qualifier()))
            .collect())
    }

    pub(super) fn refuse_group(&self, part: &ShardRequest, (shard, error): Refusal) {
        let error = match self.worker.log.cluster_state().collection_by_id(shard.collection) {
            Ok(collection) => error.within(&collection.name),
            Err(_) => error,
        };
        // The coordinator would take the shard's own number for one of the search's.
        self.refuse_as(part.shard, key_of(shard), Error { shards: Vec::new(), ..error });
    }
}

/// The results of shards that were scanned together, as those of one.
fn joined(results: impl Iterator<Item = ShardHits>) -> ShardHits {
    let mut all = ShardHits::default();
    for ShardHits { hits, floor, count } in results {
        all.hits.extend(hits);
        all.floor = all.floor.into_iter().chain(floor).min();
        all.count = count.map(|count| count + all.count.unwrap_or(0));
    }
    ShardHits { hits: RankKey::sorted(all.hits), ..all }
}

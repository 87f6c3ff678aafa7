//! Counts the documents of [groups](tideline_protocol::ShardGroup) of shards by value.
//!
//! A group's shards are cut into *runs*, which are counted side by side. A run is one large shard, or many small ones.
//! Facets need no more than that each document is in one tally of a round, so a run answers as if it were a shard.

use std::ops::Range;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use tideline_index::View;
use tideline_model::{Error, ErrorCode, Filter, Held, Pacer, Tally, TallyQuery, TallySelection};
use tideline_protocol::{Reply, ShardRequest};
use tideline_transport::encode;

use super::LeafTask;
use super::groups::{Refusal, blame};
use crate::turns::in_turns;

/// A run has at most so many shards, since each has a fixed cost.
const SHARDS_A_RUN: u64 = 512;
/// A group's answer is one message. If its keys take more than this, its shards must be asked one by one.
const MOST_KEY_BYTES: usize = 128 << 20;

impl LeafTask {
    pub(super) async fn tally_groups(&self, query: TallyQuery) {
        let query = Arc::new(query);
        let tally =
            async |part| self.tally_group(part, &query).await.map_err(|it| self.refuse_group(part, it));
        let mut parts = Vec::from_iter(&self.ask.shard_requests);
        let _futures = self.hold_or_refuse(&mut parts);
        let answers = join_all(parts.into_iter().map(tally)).await;
        self.report_times();
        for (part, answer) in self.ask.shard_requests.iter().zip(answers) {
            if let Ok((tallies, _held)) = answer {
                self.channel.send(Reply::Answer(part.shard, encode(&tallies)));
            }
        }
    }

    /// The query's columns for each run in turn, or for each shard if it is [`TallyQuery::by_shard`].
    async fn tally_group(
        &self,
        part: &ShardRequest,
        query: &Arc<TallyQuery>,
    ) -> Result<(Vec<Tally>, Vec<Held>), Refusal> {
        let views = self.views_of(part).await?;
        let count = |run: Vec<View>| {
            let (query, mut held, mut pace) = (query.clone(), self.room.held(), Pacer::within(&self.room));
            async move {
                let remains = |view: View| if query.is_salvage { view.remains().0 } else { view };
                let run = Vec::from_iter(run.into_iter().map(remains));
                let shards = if query.by_shard { 1 } else { run.len() as u32 };
                let query = with_pages_of(shards, (*query).clone());
                Ok((View::tally_together(&run, &query, &mut held, &mut pace).await?, held))
            }
        };
        let (tallies, held): (Vec<_>, Vec<_>) =
            self.in_runs(&views, count).await.map_err(|it| blame(part, it))?.into_iter().unzip();
        let tallies = Vec::from_iter(tallies.into_iter().flatten());
        if views.len() > 1 && tallies.iter().map(|it| it.counts.key_bytes()).sum::<usize>() > MOST_KEY_BYTES {
            let error =
                Error::new(ErrorCode::ShardUnavailable, "the values of its group don't fit one message");
            return Err(blame(part, (0, error)));
        }
        Ok((tallies, held))
    }

    /// The sum of the views' shares of the fingerprint of the filter's `related` values.
    pub(super) async fn related_share_of(
        &self,
        views: &[View],
        filter: &Arc<Filter>,
    ) -> Result<u64, (usize, Error)> {
        let sum = |run: Vec<View>| {
            let (filter, mut pace) = (filter.clone(), Pacer::within(&self.room));
            async move {
                let mut sum = 0u64;
                for (place, view) in run.iter().enumerate() {
                    let share = view.related_share(&filter, &mut pace).await;
                    sum = sum.wrapping_add(share.map_err(|error| (place, error))?);
                }
                Ok(sum)
            }
        };
        Ok(self.in_runs(views, sum).await?.into_iter().fold(0, u64::wrapping_add))
    }

    /// A failure comes with the place of its view, in the run and then among all.
    async fn in_runs<T: Send + 'static, W: Future<Output = Result<T, (usize, Error)>> + Send + 'static>(
        &self,
        views: &[View],
        work: impl Fn(Vec<View>) -> W,
    ) -> Result<Vec<T>, (usize, Error)> {
        let run = |run: Range<usize>| {
            let (first, outcome) = (run.start, in_turns(&self.worker.env, work(views[run].to_vec())));
            async move { outcome.await.map_err(|(place, error)| (first + place, error)) }
        };
        try_join_all(Vec::from_iter(
            runs(views.iter().map(View::rows), self.worker.settings.rows_a_run).into_iter().map(run),
        ))
        .await
    }
}

/// Cuts shards with so many rows into runs. Only a run of one shard has more than `most`.
fn runs(rows: impl Iterator<Item = u64>, most: u64) -> Vec<Range<usize>> {
    let (mut runs, mut in_last) = (Vec::<Range<usize>>::new(), 0);
    for (place, rows) in rows.map(|rows| rows + most / SHARDS_A_RUN).enumerate() {
        match runs.last_mut().filter(|_| in_last + rows <= most) {
            Some(last) => (last.end, in_last) = (place + 1, in_last + rows),
            None => {
                runs.push(place..place + 1);
                in_last = rows;
            }
        }
    }
    runs
}

/// The coordinator has divided a page among all shards, so a run may send the shares of its own.
fn with_pages_of(shards: u32, mut query: TallyQuery) -> TallyQuery {
    for column in &mut query.columns {
        if let TallySelection::After { limit, .. } = &mut column.selection {
            *limit = limit.saturating_mul(shards);
        }
    }
    query
}

#[cfg(test)]
#[test]
fn a_large_shard_is_a_run_of_its_own_and_small_ones_share_one() {
    assert_eq!(runs([0, 10, 100, 5, 50, 50].into_iter(), 100), [0..2, 2..3, 3..5, 5..6]);
    assert_eq!(runs([0; 600].into_iter(), 1 << 18), [0..512, 512..600]);
}

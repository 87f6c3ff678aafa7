//! Tells the log which checkpoints this node's replicas have.

use std::sync::Arc;

use tideline_state::{CheckpointProgress, Command, ShardState};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::followed::Start;
use crate::replica::Replica;
use crate::{Replicas, Settings};

/// The handle through which other tasks reach the one that reports checkpoints.
#[derive(Default)]
pub(crate) struct Reporter {
    has_news: Notify,
}

impl Reporter {
    /// Says that some replica may have something new to report.
    pub fn wake(&self) {
        self.has_news.notify_one();
    }
}

impl Replicas {
    /// Reports to the log every checkpoint that the cluster state doesn't know of yet.
    pub(crate) async fn report_progress(self: Arc<Self>, start @ Start { incarnation, .. }: Start) {
        loop {
            self.reporter.has_news.notified().await;
            sleep(self.settings.maintenance_interval).await;
            let cluster_state = self.log.cluster_state();
            let node = self.peers.me();
            let is_verified = |each: &Arc<Replica>| each.index().is_some_and(|index| index.is_verified());
            let progress = self.replicas().into_iter().filter(is_verified).filter_map(|each| each.progress());
            let mut news = Vec::from_iter(progress.filter_map(|it| cluster_state.news_in(node, it)));
            self.hold_back_unrecorded(start, &mut news).await;
            let (awaited, others): (Vec<_>, Vec<_>) = news.into_iter().partition(|progress| {
                let collection = cluster_state.collection_by_id(progress.shard.collection);
                collection.is_ok_and(|it| it.splitting_into().is_some())
                    || cluster_state.shard(progress.shard).is_some_and(|it| self.awaits_copy(it))
            });
            let Settings { keep_for_copies, keep_for_stragglers, .. } = self.settings;
            let awaited = awaited
                .chunks(self.settings.replicas_per_report)
                .map(|progress| (progress.to_vec(), keep_for_copies));
            let others = others
                .chunks(self.settings.replicas_per_report)
                .map(|progress| (progress.to_vec(), keep_for_stragglers));
            for (progress, keep) in awaited.chain(others) {
                if let Err(error) =
                    self.log.commit(Command::Report { node, incarnation, progress, keep }).await
                {
                    self.env.failures.report("report_progress", &error);
                    self.reporter.wake();
                }
            }
        }
    }

    /// A report lets the log trim writes, and end a move. Their notes and the old replica then go, so this disk must
    /// be able to show that its checkpoint is wanted, even to a log that has lost those writes or that move.
    async fn hold_back_unrecorded(&self, start: Start, news: &mut Vec<CheckpointProgress>) {
        if news.is_empty() {
            return;
        }
        self.part_log.record_history(start).await;
        let is_unrecorded = |it: &mut CheckpointProgress| {
            it.since.max(it.durable) > self.part_log.followed.explained_through()
        };
        let state = self.log.cluster_state();
        let is_unerased = |it: &mut CheckpointProgress| {
            let after = self.divisions.may_write_purges_after(it.shard);
            let Some((after, shard)) = after.zip(state.shard(it.shard)) else { return false };
            after < shard.last_purge && shard.last_purge <= it.durable
        };
        if news.extract_if(.., |it| is_unrecorded(it) || is_unerased(it)).count() > 0 {
            self.reporter.wake();
        }
    }

    /// Whether some peer may be copying this shard, so that more of its queue should be kept. That is so if
    /// the peer has not reported since it started, or is alive and lacks writes that have been trimmed.
    fn awaits_copy(&self, shard: &ShardState) -> bool {
        let mut peers = shard.holders().filter(|holder| holder.node != self.peers.me());
        peers.any(|peer| {
            peer.durable.is_none_or(|it| it < shard.trimmed.number && self.log.seems_alive(peer.node))
        })
    }
}

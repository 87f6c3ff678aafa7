//! A replica confirms a part only if some replica of the shard is known to serve. Otherwise the shard may turn out to
//! be lost, and the write could never be read.
//!
//! A replica that is rejoining asks its peers once, and then takes writes like any other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Error, ErrorCode, NodeId, Result, Version};
use tideline_state::ShardRef;
use tokio::time::{sleep, timeout};

use crate::Replicas;
use crate::messages::Request;
use crate::parts::Part;
use crate::replica::Replica;

const ASK_INTERVAL: Duration = Duration::from_millis(100);

impl Replicas {
    /// Waits briefly until each part's shard is known to serve. Fails with `corrupt_data` if one is lost.
    pub(crate) async fn await_readable(&self, parts: &[Part]) -> Result<()> {
        let mut replicas = Vec::from_iter(parts.iter().filter_map(|part| self.replica(part.shard)));
        replicas.iter().try_for_each(|replica| replica.require_not_lost())?;
        replicas.retain(|replica| !replica.is_known_readable());
        if replicas.is_empty() || self.log.cluster_state().version() < Version::V6 {
            return Ok(());
        }
        Box::pin(self.await_verdicts(&replicas)).await;
        replicas.iter().try_for_each(|replica| replica.require_not_lost())?;
        replicas.iter().find(|replica| !replica.is_known_readable()).map_or(Ok(()), |replica| {
            let message = format!("no replica of {} is known to serve yet", replica.shard_ref);
            Err(Error::new(ErrorCode::ShardUnavailable, message))
        })
    }

    async fn await_verdicts(&self, replicas: &[Arc<Replica>]) {
        let (state, mut questions) = (self.log.cluster_state(), BTreeMap::<NodeId, Vec<ShardRef>>::new());
        for shard_ref in replicas.iter().map(|replica| replica.shard_ref) {
            let holders = state.shard(shard_ref).into_iter().flat_map(|shard| shard.holders());
            for peer in holders.map(|holder| holder.node).filter(|&node| node != self.peers.me()) {
                questions.entry(peer).or_default().push(shard_ref);
            }
        }
        let asking =
            join_all(questions.into_iter().map(|(peer, shards)| self.ask_until_serving(peer, shards)));
        let decided = join_all(replicas.iter().map(|replica| replica.await_known_readable_or_lost()));
        tokio::select! {
            biased;
            _ = timeout(self.settings.readiness_timeout, decided) => {}
            () = async { asking.await; std::future::pending().await } => {}
        }
    }

    async fn ask_until_serving(&self, peer: NodeId, mut shards: Vec<ShardRef>) {
        while !shards.is_empty() {
            let serving = self.peers.ask::<Vec<ShardRef>>(peer, Request::Serving(shards.clone()), 0).await;
            serving
                .into_iter()
                .flatten()
                .filter_map(|it| self.replica(it))
                .for_each(|it| it.note_serving_peer());
            sleep(ASK_INTERVAL).await;
            shards.retain(|&shard| self.replica(shard).is_some_and(|it| !it.is_known_readable()));
        }
    }
}

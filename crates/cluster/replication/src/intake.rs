//! The replica's side of a write: it stores the parts that coordinators send, and then the notes of their commits.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all, try_join_all};
use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, Result};
use tideline_runtime::BULK_BYTES;
use tideline_scheduler::RequestContext;
use tideline_state::{Incarnation, ShardRef};
use tokio::time::{Instant, sleep, timeout};

use crate::in_flight::{BySize, DecodingLimit, InFlightLimit, OVERHEAD_BYTES, Turns};
use crate::indexing::{DecodedPart, Source};
use crate::messages::{Notes, Store, bytes_of_notes};
use crate::parts::{Lease, Note, Part};
use crate::{PartLog, Replicas, Settings};

/// How long a write waits for replicas that lag before it is refused. A burst or a late thread is over by then.
const LAG_PATIENCE: Duration = Duration::from_millis(250);
/// A part that comes after its note is usually just late. Fetching it at once would cost the replica its batching.
const FETCH_AFTER: Duration = Duration::from_millis(100);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Intake {
    log: Arc<Log>,
    settings: Settings,
    part_log: Arc<PartLog>,
    replicas: Arc<Replicas>,
    /// Limits the bytes of the parts that this node is storing for coordinators.
    storing: BySize<InFlightLimit>,
    /// Large writes wait here while they are still encoded, if the node is slower than its peers.
    decoding: BySize<DecodingLimit>,
    /// Limits the bytes of the commit notes likewise.
    noting: Turns,
}

impl Intake {
    pub fn new(replicas: Arc<Replicas>) -> Self {
        let settings = replicas.settings.clone();
        Self {
            log: replicas.log.clone(),
            part_log: replicas.part_log.clone(),
            replicas,
            storing: BySize::new(OVERHEAD_BYTES, || InFlightLimit::new(settings.memory_bytes)),
            decoding: BySize::new(BULK_BYTES, || DecodingLimit::new(settings.memory_bytes)),
            noting: Turns::new(settings.memory_bytes / 4),
            settings,
        }
    }

    /// Stores the parts of several writes. Each write succeeds or fails alone, but they reach the disk
    /// together and so share a sync.
    pub async fn store_all(&self, stores: Vec<Store>) -> Vec<Result<Incarnation>> {
        let store_parts = |store: Store| RequestContext::new(store.account).scope(self.store_parts(store));
        join_all(stores.into_iter().map(store_parts)).await
    }

    /// Syncs one write's parts, and at the same time indexes them if the write is large. A bulk load thus
    /// waits for its own indexing, and searches don't have to.
    async fn store_parts(
        &self,
        Store { schema, expires, parts, is_small, .. }: Store,
    ) -> Result<Incarnation> {
        let all_bytes = parts.iter().map(Part::size).sum();
        let _permit = self.storing.of(all_bytes).try_acquire(all_bytes)?;
        let incarnation = self.replicas.await_incarnation().await?;
        self.part_log.reopen_regained_shards(&parts).await?;
        self.replicas.await_readable(&parts).await?;
        let deadline = Instant::now() + LAG_PATIENCE;
        for replica in parts.iter().filter_map(|part| self.replicas.replica(part.shard)) {
            replica.await_end_of_pause(deadline).await?;
            replica.await_lag_within(self.settings.max_lag, deadline).await?;
        }
        let mut turn =
            OptionFuture::from((!is_small).then(|| self.decoding.of(all_bytes).acquire(all_bytes))).await;
        let decode_part = |part: &Part| {
            self.replicas.decode_part(schema.clone(), part.clone(), Source::Coordinator, all_bytes)
        };
        let decoded = try_join_all(parts.iter().map(decode_part)).await?;
        turn.iter_mut().for_each(|turn| turn.resize(decoded.iter().map(DecodedPart::reserved_bytes).sum()));
        if let Some(part) = parts.first().filter(|_| decoded.iter().any(DecodedPart::has_content)) {
            self.replicas.require_room_to_erase(part.shard.collection, all_bytes).await?;
        }
        let bulk = parts.iter().zip(&decoded).filter(|(_, decoded)| decoded.is_bulk());
        try_join_all(bulk.map(|(part, _)| self.replicas.await_space_to_checkpoint(part, all_bytes))).await?;
        // `erasing` waits only for the parts that came before a purge. A coordinator that still wants this sends it anew.
        let state = self.log.cluster_state();
        let sent_at = tideline_model::Snapshot(expires.0.saturating_sub(self.settings.part_lifetime));
        for (part, decoded) in parts.iter().zip(&decoded) {
            if state.shard(part.shard).is_some_and(|shard| shard.last_purge > sent_at)
                && let Ok(collection) = state.collection_by_id(part.shard.collection)
                && state.recalls_purge(collection, Some(&decoded.ids_with_content()), sent_at)
            {
                let code = tideline_model::ErrorCode::ShardUnavailable;
                return Err(tideline_model::Error::new(code, "a purge has overtaken this part"));
            }
        }
        let index = |(part, decoded): (&Part, DecodedPart)| {
            self.replicas.prepared.fill(
                part.name,
                decoded.cached_bytes(),
                self.replicas.make_ready(decoded, is_small),
            )
        };
        // A slow node often gets here only after the commit. The replica may then have fetched the part and indexed it.
        let is_committed = |part: &Part| {
            state.shard(part.shard).is_some_and(|it| it.pending_after(sent_at).any(|it| it.part == part.name))
        };
        let early = parts.iter().zip(decoded).filter(|(part, _)| is_small || !is_committed(part));
        let indexed = try_join_all(early.map(index)).inspect(|_| drop(turn));
        let (stored, indexed) =
            join(self.part_log.parts().put(parts.clone(), Lease::Until(expires)), indexed).await;
        stored.and(indexed).map(|_| incarnation)
    }

    /// Stores the notes of several writes with one sync. A write whose notes would leave a gap fails with `conflict`.
    pub async fn store_notes(&self, writes: Vec<Notes>) -> Vec<Result<Incarnation>> {
        let incarnation = match self.replicas.await_incarnation().await {
            Ok(incarnation) => incarnation,
            Err(error) => return vec![Err(error); writes.len()],
        };
        // Without this, the calls of coordinators that have given up would pile up behind a disk that hangs.
        let bytes = writes.iter().map(|notes| bytes_of_notes(notes)).sum();
        let Ok(turn) =
            timeout(self.settings.timeout_for(bytes), self.noting.acquire(bytes + OVERHEAD_BYTES)).await
        else {
            return vec![Err(Error::new(ErrorCode::Overloaded, "its disk doesn't keep up")); writes.len()];
        };
        let (records, mut outcomes) = self.part_log.notes_to_add(&writes);
        if let Err(error) = self.part_log.parts().put_notes(records).await {
            outcomes.fill(Err(error));
        }
        drop(turn);
        let confirm = |(runs, outcome): (Notes, Result<()>)| async move {
            outcome?;
            for run in &runs {
                self.await_part(run.shard, run.notes.last().expect("a run ends with its write")).await?;
            }
            Ok(incarnation)
        };
        join_all(writes.into_iter().zip(outcomes).map(confirm)).await
    }

    /// Returns once the noted write is on this node's disk. A replica that has missed the part is made to fetch it.
    async fn await_part(&self, shard: ShardRef, note: &Note) -> Result<()> {
        let (number, replica) = (note.write.number, self.replicas.replica(shard));
        let is_saved = || {
            replica
                .as_ref()
                .and_then(|it| it.index())
                .is_some_and(|it| it.is_verified() && it.durable() >= number)
        };
        let is_trimmed =
            || self.log.cluster_state().shard(shard).is_some_and(|it| it.trimmed.number >= number);
        let is_here = || self.part_log.has_intact(note.part) || is_saved() || is_trimmed();
        let began = Instant::now();
        while !is_here() {
            if began.elapsed() > self.settings.call_timeout / 2 {
                return Err(Error::new(ErrorCode::ShardUnavailable, "it lacks the part"));
            }
            replica.iter().filter(|_| began.elapsed() > FETCH_AFTER).for_each(|replica| replica.want(number));
            sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }
}

//! Replaces a replica's files with a copy of a peer's checkpoint. That is needed when the files are damaged,
//! or when the writes that they lack have been trimmed.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tideline_index::{CheckpointImport, FileListing, ShardStore as Index};
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::note_sent_bytes;
use tideline_state::ShardRef;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use super::driver::{FAILURES_BEFORE_DISCARDING, Files, ReplicaDriver};
use super::{Goal, Replica, ReplicaPhase};
use crate::Replicas;
use crate::messages::{Request, Supply};
use crate::peers::first_to_supply;
use crate::space::require_free_space;

/// How often a chunk is asked for before the copy fails. The next attempt keeps the bytes that were already fetched.
const CHUNK_ATTEMPTS: usize = 3;
/// This many chunks are requested at once, so that the peer's disk, the network and this disk all work at the
/// same time.
const CHUNKS_AHEAD: usize = 3;

impl ReplicaDriver {
    /// Installs a peer's checkpoint that includes the write `through`. It fails with `corrupt_data` only if
    /// no peer has one, and the replica can't be rebuilt from quarantined files either.
    ///
    /// The old files stay until all the new ones are here and checked, unless [`Self::reserve_space`] finds
    /// no other way to make room.
    pub(super) async fn copy(&mut self, goal: &Goal, through: Snapshot) -> Result<Arc<Index>> {
        let node = self.node.clone();
        *self.supplier.get_mut() = None;
        // If the last copy proved wrong, another peer is asked. If it is merely behind, the same peer is
        // asked, since most of its files are already here. A replica that started over each time might never catch up.
        let is_damaged = self.replica.state.borrow().is_damaged;
        self.rotation += usize::from(std::mem::take(&mut self.holds_copy) && is_damaged);
        let limits = &node.work_limits;
        let limit = if goal.shard.role.is_child() { &limits.copies_of_children } else { &limits.copies };
        let _permit = limit.acquire().await.expect("the semaphore is never closed");
        let began = Instant::now();
        // How much memory the peer's files will need is not known until they are here, so this only checks
        // that the node has some to spare.
        drop(
            node.env
                .memory
                .reserve(0, Purpose::Maintenance)
                .map_err(|error| error.within("waiting to copy"))?,
        );
        let (peer, listing) = match self.find_checkpoint(goal, through).await {
            Ok(found) => found,
            Err(error) => return self.rebuild(goal, through, error).await,
        };
        if node.quarantine.holds(self.replica.shard_ref) {
            self.close().await;
            node.quarantine.set_aside(self.replica.shard_ref).await?;
        }
        let space = self
            .reserve_space(goal, peer, &listing)
            .await
            .map_err(|error| error.within("waiting to copy"))?;
        tracing::info!(shard = %self.replica.shard_ref, %peer, write = %listing.durable, "copying");
        self.close().await;
        self.replica.state.send_modify(|state| (state.loss, state.lack_of_room) = (None, None));
        let held_up = |error: Error| {
            let is_shortage = matches!(error.code, ErrorCode::DiskFull | ErrorCode::MemoryFull);
            let code = if is_shortage { error.code } else { ErrorCode::ShardRejoining };
            Error::new(code, format!("copying node {peer}: {error}"))
        };
        let durable = listing.durable;
        let imported = tokio::select! {
            biased;
            imported = self.import(peer, listing, space) => imported,
            never = self.prefetch(goal, durable) => match never {},
        };
        let memory = imported.map_err(|error| {
            let got_nothing = matches!(self.replica.phase(), ReplicaPhase::Copying { copied_bytes: 0, .. });
            self.rotation += usize::from(got_nothing || error.code == ErrorCode::CorruptData);
            held_up(error)
        })?;
        // Under a lowered limit, opening reserves for itself.
        let _memory = memory.filter(|_| !node.lowered_limit.applies());
        self.replica.state.send_modify(|state| {
            state.phase = ReplicaPhase::Rejoining;
            state.is_damaged = false;
        });
        self.holds_copy = true;
        self.rounds.note_copy(began);
        self.open(goal, Files::JustChecked)
            .await?
            .ok_or_else(|| held_up(Error::corrupt("the copy is damaged")))
    }

    /// Has the peer pin a checkpoint that includes the write `through`.
    pub(super) async fn ask_for_checkpoint(&self, peer: NodeId, through: Snapshot) -> Supply<FileListing> {
        // The timeout is that of a large call, because the peer may have to write a checkpoint first.
        let bytes = self.node.settings.checkpoint_after.bytes / 8;
        let request = Request::Export { shard: self.replica.shard_ref, through };
        self.node.peers.ask(peer, request, bytes).await.unwrap_or(Supply::Unknown)
    }

    async fn find_checkpoint(&self, goal: &Goal, through: Snapshot) -> Result<(NodeId, FileListing)> {
        let shard = self.replica.shard_ref;
        let ask = |peer| async move {
            let erased_through = goal.shard.holder(peer).and_then(|it| it.durable).unwrap_or_default();
            match self.ask_for_checkpoint(peer, through).await {
                // It could bring back the documents that this replica was emptied of.
                Supply::Here(_) if erased_through < self.emptied_through => Supply::Unknown,
                supply => supply,
            }
        };
        let mut supply = first_to_supply(&self.peers(goal), ask).await;
        if goal.shard.role.is_child() && !matches!(supply, Supply::Here(_)) {
            supply = self.node.ask_parent(shard, through).await;
        }
        match supply {
            Supply::Here(found) => Ok(found),
            Supply::Unknown => Err(Error::new(ErrorCode::ShardRejoining, "no peer in reach has a copy")),
            Supply::Absent => {
                Err(Error::corrupt(format!("no replica has an intact copy of its writes up to {through}")))
            }
        }
    }

    /// Reserves disk space for the whole copy. If there is not enough, any half-copied files are deleted, so
    /// that they don't block the other copies while this one waits.
    async fn reserve_space(&mut self, goal: &Goal, peer: NodeId, listing: &FileListing) -> Result<Charge> {
        let env = self.node.env.clone();
        let is_damaged = self.replica.state.borrow().is_damaged;
        let space = self.node.space.clone();
        let disk = env.disk.clone();
        let folder = self.replica.folder();
        let wanted = listing.clone();
        let reserve = move || {
            let bytes = CheckpointImport::bytes_to_fetch(disk.clone(), &folder, &wanted, is_damaged);
            space.reserve_disk(bytes).inspect_err(|_| CheckpointImport::abandon(disk, &folder))
        };
        let reserved = env.blocking(reserve).await;
        if reserved.is_err() && self.must_discard_old_files(goal, listing).await? {
            if let Err(error) = self.prove_sound(goal, peer, listing).await {
                self.rotation += 1;
                return Err(Error::new(ErrorCode::ShardRejoining, format!("checking node {peer}: {error}")));
            }
            tracing::warn!(shard = %self.replica.shard_ref, "deleting damaged or outdated files, to make room for a copy");
            self.close().await;
            let disk = env.disk.clone();
            let folder = self.replica.folder();
            env.blocking(move || CheckpointImport::discard_old_files(disk, &folder)).await?;
        }
        reserved
    }

    /// Whether the copy fits only if the old files are deleted first, and those are damaged or of no use to anyone.
    ///
    /// A write is trimmed only when a majority have it in their checkpoints. Files that end before a trimmed
    /// write are not part of that majority, so nothing depends on them.
    async fn must_discard_old_files(&self, goal: &Goal, listing: &FileListing) -> Result<bool> {
        let is_outdated = self.replica.index().is_some_and(|it| it.applied() < goal.shard.trimmed.number);
        let is_damaged = self.replica.state.borrow().is_damaged;
        // It waits first, since another job that ends, or a garbage collection of parts, may yet free enough.
        let has_waited = self.failures >= FAILURES_BEFORE_DISCARDING && !self.node.space.is_in_use();
        if !(has_waited && (is_outdated || is_damaged)) {
            return Ok(false);
        }
        let (space, disk, folder) =
            (self.node.space.clone(), self.node.env.disk.clone(), self.replica.folder());
        let measure = move || (space.usable_bytes(), CheckpointImport::old_bytes(disk, &folder));
        let (usable_bytes, old_bytes) = self.node.env.blocking(measure).await;
        Ok(old_bytes > 0 && listing.bytes() <= usable_bytes? + old_bytes)
    }

    /// Proves that the peer's checkpoint is sound, by reading all of it without storing any. Until then the
    /// old files may be all that is left of the shard.
    pub(super) async fn prove_sound(&self, goal: &Goal, peer: NodeId, listing: &FileListing) -> Result<()> {
        // Only a replica whose content has matched the hash chain reports to the log.
        if goal.shard.holder(peer).is_none_or(|holder| holder.durable.is_none()) {
            return Err(Error::new(ErrorCode::ShardRejoining, "it is rejoining too"));
        }
        for file in &listing.files {
            let mut hasher = blake3::Hasher::new();
            while hasher.count() < file.length {
                let place = (file.digest, hasher.count());
                let chunk = self.node.clone().fetch_chunk(peer, self.replica.shard_ref, place).await?;
                hasher = self.node.env.blocking(move || hasher.update(&chunk).clone()).await;
            }
            if Digest(hasher.finalize().into()) != file.digest {
                return Err(Error::corrupt(format!("its file {} is damaged", file.digest)));
            }
        }
        Ok(())
    }

    /// Fetches the listed files chunk by chunk, and installs them once all have passed their checks. Returns the memory
    /// to open them with, if there is enough.
    async fn import(&self, from: NodeId, listing: FileListing, mut space: Charge) -> Result<Option<Charge>> {
        let env = &self.node.env;
        let folder = self.replica.folder();
        let disk = env.disk.clone();
        let (total_bytes, durable) = (listing.bytes(), listing.durable);
        let mut import = env.blocking(move || CheckpointImport::begin(disk, &folder, listing)).await?;
        let mut copied_bytes = 0;
        let mut ahead = VecDeque::new();
        while let Some((file, offset)) = import.wanted() {
            if self.replica.goal().is_none() {
                return Err(Error::new(ErrorCode::NotFound, "the replica is no longer wanted"));
            }
            self.replica.set_phase(ReplicaPhase::Copying { from, copied_bytes, total_bytes });
            // The chunks that were requested ahead are useless if the peer's chunks have another size, or if
            // a file failed its check and starts again.
            if ahead.front().is_some_and(|(place, _)| *place != (file, offset)) {
                ahead.clear();
            }
            for place in import.upcoming(self.node.settings.chunk_bytes).take(CHUNKS_AHEAD).skip(ahead.len())
            {
                let chunk = self.node.clone().fetch_chunk(from, self.replica.shard_ref, place);
                ahead.push_back((place, AbortOnDropHandle::new(tokio::spawn(chunk))));
            }
            let (_, chunk) = ahead.pop_front().expect("what is wanted comes first");
            let chunk = chunk
                .await
                .map_err(|_| Error::new(ErrorCode::ShardUnavailable, "the node is stopping"))??;
            let chunk_bytes = chunk.len() as u64;
            copied_bytes += chunk_bytes;
            // Writes ignore reservations, so they may have taken the space in the meantime.
            let disk = env.disk.clone();
            let needed_bytes = self.node.settings.reserve_bytes + chunk_bytes;
            let append = move || {
                note_sent_bytes(chunk.len());
                require_free_space(&*disk, needed_bytes).and_then(|()| import.append(&chunk)).map(|()| import)
            };
            import = self.node.for_copy_of(self.replica.shard_ref, durable, append).await?;
            space.resize(space.bytes().saturating_sub(chunk_bytes));
        }
        let size = self.replica.goal().and_then(|goal| goal.shard.size).unwrap_or_default();
        let memory = self.node.reserve_for_copy(self.replica.shard_ref, total_bytes, size).await;
        env.blocking(move || import.install()).await.map(|()| memory)
    }
}

impl Replica {
    /// Whether it is closed, and will be opened from the files that it has.
    pub(crate) fn is_yet_to_open(&self) -> bool {
        let is_wanted = self.goal().is_some_and(|goal| !goal.shard.role.is_unchained());
        let state = self.state.borrow();
        let is_on_its_way = matches!(state.phase, ReplicaPhase::Starting | ReplicaPhase::Rejoining);
        is_wanted && is_on_its_way && state.index.is_none() && !state.is_damaged
    }
}

impl Replicas {
    async fn fetch_chunk(
        self: Arc<Self>,
        from: NodeId,
        shard: ShardRef,
        (file, offset): (Digest, u64),
    ) -> Result<Bytes> {
        // The chunks share a connection, so the timeout of each allows for all that are requested at once.
        let bytes = self.settings.chunk_bytes * CHUNKS_AHEAD as u64;
        for _ in 0..CHUNK_ATTEMPTS {
            let request = Request::Chunk { shard, file, offset };
            match self.peers.ask::<Result<Bytes>>(from, request, bytes).await {
                Some(Ok(chunk)) if chunk.is_empty() => return Err(Error::corrupt("its file is cut short")),
                Some(reply) => return reply,
                None => {}
            }
        }
        Err(Error::new(ErrorCode::ShardUnavailable, "no reply"))
    }
}

//! The coordinator's side of a write. It splits the write into parts, stores each on a majority of its
//! shard's replicas, commits a record of that to the log, and has the replicas note the commit.

mod calls;
pub(crate) mod conditions;
mod group;
mod laggards;
mod notes;
pub(crate) mod quorum;
pub(crate) mod restore;

use std::borrow::Cow;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use tideline_consensus::Log;
use tideline_model::{
    CollectionId, Digest, Error, ErrorCode, Late, Result, Schema, Snapshot, Version, Write,
};
use tideline_runtime::{BULK_BYTES, ByteAccount, Charge, Env, Purpose};
use tideline_scheduler::{RequestContext, charged};
use tideline_state::{
    ClusterState, Command, Commit, IdHashes, IdempotencyHash, KeptAnswer, PartCopies, Refusal, ShardRef,
};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};

use self::calls::Call;
use self::conditions::{Checker, Conditions};
use self::group::{Group, WaitingWrite};
use self::laggards::Laggards;
use self::quorum::QuorumTracker;
use crate::in_flight::{BySize, InFlightLimit, OVERHEAD_BYTES, PeerLimits, PeerTurns};
use crate::intake::Intake;
use crate::messages::Store;
use crate::parts::{Split, memory_to_split};
use crate::{History, Peers, Replicas, Settings};

/// How often a write is stored at most. It has to be stored again if a node restarted, a replica moved, a split
/// began, or its parts expired before the commit.
const MAX_ROUNDS: usize = 4;
/// This many permits stand for [`ClusterState::ids_under_way_per_node`].
const COMMIT_PERMITS: usize = 1024;

/// The name under which a client may safely send a write again.
#[derive(Clone, Copy)]
pub struct IdempotencyKey<'a> {
    name: &'a str,
    /// See [`Commit::fingerprint`].
    fingerprint: Option<Digest>,
    /// See [`Commit::answer`].
    answer: Option<&'a KeptAnswer>,
}

impl<'a> IdempotencyKey<'a> {
    /// The key of a write that is the same on every try.
    pub fn new(name: &'a str) -> Self {
        Self { name, fingerprint: None, answer: None }
    }

    /// The key of a write that differs from try to try, although the `request` that it is made from doesn't.
    ///
    /// The name is hashed into the fingerprint. Otherwise anyone who could read the log could confirm a guess
    /// at the request's content.
    pub fn for_request(name: &'a str, request: Digest) -> Self {
        Self { name, fingerprint: Some(Digest::of_fields([name.as_bytes(), &request.0])), answer: None }
    }

    /// If this try takes the key, the log keeps `answer` with it. That needs version 7.
    pub fn with_answer(self, answer: &'a KeptAnswer) -> Self {
        Self { answer: Some(answer), ..self }
    }
}

/// Coordinates the writes that reach this node.
pub struct Writer {
    env: Env,
    log: Arc<Log>,
    settings: Settings,
    peers: Arc<Peers>,
    history: Arc<History>,
    intake: Arc<Intake>,
    /// The small writes that wait for the next group.
    joining: mpsc::Sender<WaitingWrite>,
    /// Limits the bytes of all writes that are under way.
    coordinating: BySize<InFlightLimit>,
    /// Limits the bytes on their way to each peer, so that a paused peer can't fill this node's memory.
    sending: BySize<PeerLimits>,
    /// The bytes of all calls of the large writes that are waiting for a majority. They share this node's link.
    awaited: ByteAccount,
    /// Limits the long runs of notes that are on their way to replicas that lack earlier ones.
    closing_gaps: PeerTurns,
    /// Limits the ids of the large writes that are between their look-ups and their commits.
    committing: Semaphore,
    laggards: Laggards,
}

impl Writer {
    /// Also returns the queue that [`Self::keep_grouping`] reads.
    pub(crate) fn new(
        replicas: &Replicas,
        history: Arc<History>,
        intake: Arc<Intake>,
    ) -> (Self, mpsc::Receiver<WaitingWrite>) {
        let memory_bytes = replicas.settings.memory_bytes;
        let (joining, waiting_writes) = mpsc::channel(group::MAX_WRITES);
        let writer = Self {
            env: replicas.env.clone(),
            log: replicas.log.clone(),
            settings: replicas.settings.clone(),
            peers: replicas.peers.clone(),
            history,
            intake,
            joining,
            coordinating: BySize::new(OVERHEAD_BYTES, || InFlightLimit::new(memory_bytes)),
            // All peers together may have four times what is being coordinated. Each write goes to about
            // three replicas, and the slowest may still be receiving it after the commit.
            sending: BySize::new(OVERHEAD_BYTES, || PeerLimits::new(memory_bytes / 2, 4 * memory_bytes)),
            awaited: ByteAccount::default(),
            closing_gaps: PeerTurns::new(memory_bytes / 8),
            committing: Semaphore::new(COMMIT_PERMITS),
            laggards: Laggards::default(),
        };
        (writer, waiting_writes)
    }

    /// Every write that commits between a look-up and its commit is a rival of it. So large writes queue here, before
    /// their look-ups, and not at the log. However large a write is, it leaves room for another.
    async fn turn_to_commit(&self, cluster_state: &ClusterState, split: &Split) -> SemaphorePermit<'_> {
        let ids = split.ids.as_ref().map_or(IdHashes::MAX_IDS, IdHashes::count);
        let permits =
            (ids * COMMIT_PERMITS / cluster_state.ids_under_way_per_node()).clamp(1, COMMIT_PERMITS / 2);
        self.committing.acquire_many(permits as u32).await.expect("the semaphore is never closed")
    }

    /// Validates a client's write against the collection's schema, commits it, and returns its number.
    pub async fn write(
        self: &Arc<Self>,
        collection: &str,
        write: Write,
        key: Option<&str>,
    ) -> Result<Snapshot> {
        self.write_if(collection, write, key.map(IdempotencyKey::new), &Conditions::default()).await
    }

    /// Like [`Self::write`], but commits only if the conditions hold.
    pub async fn write_if(
        self: &Arc<Self>,
        collection: &str,
        write: Write,
        key: Option<IdempotencyKey<'_>>,
        conditions: &Conditions<'_>,
    ) -> Result<Snapshot> {
        self.validate_and_write(collection, write, Schema::validate_write, key, conditions).await
    }

    /// Like [`Self::write_if`], for a write whose vectors have been scaled already. The check must make sure that the
    /// collection is still the one for which that was done.
    pub async fn write_validated_if(
        self: &Arc<Self>,
        collection: &str,
        write: Write,
        key: Option<IdempotencyKey<'_>>,
        conditions: &Conditions<'_>,
    ) -> Result<Snapshot> {
        self.validate_and_write(collection, write, Schema::revalidate_write, key, conditions).await
    }

    async fn validate_and_write(
        self: &Arc<Self>,
        name: &str,
        write: Write,
        validate: fn(&Schema, Write) -> Result<Write>,
        key: Option<IdempotencyKey<'_>>,
        conditions: &Conditions<'_>,
    ) -> Result<Snapshot> {
        let bytes = write.total_bytes() as u64;
        let is_small = bytes < self.settings.small_write_bytes;
        // An erasure waits for nobody.
        if !is_small && !write.purges() {
            self.await_laggards(name, bytes).await;
        }
        // The state must be up to date. Otherwise the write could be validated against the schema of a
        // collection that has since been dropped and made again.
        let (cluster_state, mut group) = match is_small {
            true => self.join_group().await?,
            false => (self.log.read_index().await?, Group::none()),
        };
        conditions.sender_check.iter().try_for_each(|check| check(&cluster_state))?;
        let collection = cluster_state.collection(name)?.clone();
        collection.require_writable()?;
        let id = collection.id;
        let inherited_keys =
            key.map_or_else(Vec::new, |key| cluster_state.inherited_keys(&collection, key.name));
        let _memory = match self.reserve_to_split(memory_to_split(&collection, &write)) {
            Ok(memory) => memory,
            Err(error) => {
                // The key of a patch has a fingerprint, so a retry is recognised without splitting it.
                let Some(key) = key.filter(|key| key.fingerprint.is_some()) else { return Err(error) };
                return self.first_answer(&collection.name, key).await.unwrap_or(Err(error));
            }
        };
        let (salt, version) = (self.salt(), cluster_state.version());
        let guard = conditions.guard.clone();
        let has_upserts = write.changes.iter().any(|change| change.document().is_some());
        // Unlike `salt`, it is stored nowhere.
        let seed = (conditions.salts_upserts && has_upserts && version >= Version::V7).then(|| self.salt());
        let lacks_fingerprint = seed.is_some() && key.is_some_and(|key| key.fingerprint.is_none());
        let split = move || {
            let mut write = validate(&collection.schema, write)?;
            let unsalted = lacks_fingerprint.then(|| write.digest());
            seed.into_iter().for_each(|seed| write.salt_upserts(seed));
            let flags = guard.map(|guard| guard.study(&cluster_state, &collection, &write));
            let split = Split::new(&collection, write, salt);
            let patched = split.patched.map(|it| it | flags.unwrap_or_default());
            Ok::<_, Error>((Split { patched, ..split }, unsalted))
        };
        let (split, unsalted) = if is_small { charged(split) } else { self.env.compute(bytes, split).await }?;
        let key =
            key.map(|key| unsalted.map_or(key, |request| IdempotencyKey::for_request(key.name, request)));
        let (fingerprint, answer) = key.map_or((None, None), |key| (key.fingerprint, key.answer.cloned()));
        let split = Split { fingerprint, answer, inherited_keys, ..split };
        let _permit = self.coordinating.of(split.bytes()).try_acquire(split.bytes())?;
        let number = match key.map(|key| (key.name, IdempotencyHash::chosen(id, key.name))) {
            Some((key_name, key)) => match self.commit_once(id, &split, key, conditions, &mut group).await {
                Err(late) if late.late == Some(Late::Dropped) => {
                    Box::pin(self.require_new_to_namesakes(name, &split, key_name, conditions.date()))
                        .await?;
                    return Err(late);
                }
                Err(error) => Box::pin(self.unsalted_try_or(error, id, &split, key, unsalted)).await?,
                Ok(number) => number,
            },
            None => {
                let key = IdempotencyHash::drawn(salt);
                self.store_and_commit(id, &split, key, Command::commit, conditions, &mut group).await?
            }
        };
        self.note_commit(id, number, &mut group).await
    }

    /// Commits a write that has a client's key, or returns the outcome of an earlier try.
    async fn commit_once(
        self: &Arc<Self>,
        id: CollectionId,
        split: &Split,
        key: IdempotencyHash,
        conditions: &Conditions<'_>,
        group: &mut Group,
    ) -> Result<Snapshot> {
        // A large write first asks whether its key is known. One more entry in the log costs far less than
        // storing and indexing the write a second time.
        if split.bytes() >= BULK_BYTES
            && let Some(outcome) = self.look_up_outcome(id, split, key).await
        {
            return outcome;
        }
        // If this try fails before its commit, an earlier try may still have succeeded, and the client must
        // then get that outcome.
        match self.store_and_commit(id, split, key, Command::commit, conditions, group).await {
            Err(error) if error.late.is_some() || may_follow_a_successful_try(error.code) => {
                self.look_up_outcome(id, split, key).await.unwrap_or(Err(error))
            }
            outcome => outcome,
        }
    }

    /// A client sends a write again if it is refused as older than a drop. So that is only the answer if no copy of it, such
    /// as a gateway makes, has taken effect before the drop.
    async fn require_new_to_namesakes(
        &self,
        name: &str,
        split: &Split,
        key: &str,
        date: Option<Snapshot>,
    ) -> Result<()> {
        let Some(date) = date else { return Ok(()) };
        for id in self.log.cluster_state().namesakes_dropped_after(name, date) {
            match self.look_up_outcome(id, split, IdempotencyHash::chosen(id, key)).await {
                Some(Ok(number)) if number > date => {
                    let message = format!(
                        "a copy of this request was write {number}, and {name} has been dropped since"
                    );
                    return Err(Error {
                        late: Some(Late::Dropped),
                        ..Error::new(ErrorCode::OutcomeUnknown, message)
                    });
                }
                Some(Err(error)) if error.code.is_retryable() => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    /// A key from before version 7, which a restore can bring too, goes with its write's `unsalted` digest and no
    /// fingerprint. So if the key has been taken, this returns the number of such a try, or else `error`.
    async fn unsalted_try_or(
        &self,
        error: Error,
        id: CollectionId,
        split: &Split,
        key: IdempotencyHash,
        unsalted: Option<Digest>,
    ) -> Result<Snapshot> {
        if unsalted.is_none() || error.code != ErrorCode::Conflict || error.late.is_some() {
            return Err(error);
        }
        let earlier =
            Split { fingerprint: unsalted, inherited_keys: split.inherited_keys.clone(), ..Split::default() };
        self.look_up_outcome(id, &earlier, key).await.unwrap_or(Err(error))
    }

    /// Returns the outcome of an earlier write with this key and fingerprint, or `None` if none was committed.
    pub async fn first_answer(
        self: &Arc<Self>,
        collection: &str,
        key: IdempotencyKey<'_>,
    ) -> Option<Result<Snapshot>> {
        let cluster_state = self.log.cluster_state();
        let collection = cluster_state.collection(collection).ok()?;
        let id = collection.id;
        let inherited_keys = cluster_state.inherited_keys(collection, key.name);
        let nothing = Split { fingerprint: key.fingerprint, inherited_keys, ..Split::default() };
        Some(match self.look_up_outcome(id, &nothing, IdempotencyHash::chosen(id, key.name)).await? {
            Ok(number) => self.note_commit(id, number, &mut Group::none()).await,
            failure => failure,
        })
    }

    /// Reserves the memory for the copies of a write's edits. If that is little, it is left to the replicas to
    /// say whether they have room.
    pub(crate) fn reserve_to_split(&self, bytes: u64) -> Result<Charge> {
        if bytes < BULK_BYTES {
            return Ok(self.env.memory.charge(bytes));
        }
        let reserved = self.env.memory.reserve(bytes, Purpose::Growth);
        reserved.map_err(|error| error.within("copying the patch for each shard"))
    }

    /// Draws 128 random bits.
    pub fn salt(&self) -> u128 {
        u128::from(self.env.random()) << 64 | u128::from(self.env.random())
    }

    /// Stores the parts and commits them. If the commit is refused because too few copies still count, or
    /// because the parts have expired, it stores them again. The write must be noted before it is acknowledged.
    pub(crate) async fn store_and_commit(
        self: &Arc<Self>,
        id: CollectionId,
        split: &Split,
        key: IdempotencyHash,
        command: impl Fn(Commit) -> Command,
        conditions: &Conditions<'_>,
        group: &mut Group,
    ) -> Result<Snapshot> {
        let mut round = 1;
        let mut margin = 0;
        let mut checker = Checker::new(conditions);
        let mut fitting = Cow::Borrowed(split);
        loop {
            let cluster_state = self.log.cluster_state();
            let collection = cluster_state.collection_by_id(id)?;
            if !fitting.fits(collection) {
                let (old, collection, salt) = (fitting.into_owned(), collection.clone(), self.salt());
                fitting = Cow::Owned(
                    self.peers.transcode(old.bytes(), move || old.cut_again(&collection, salt)).await?,
                );
            }
            let split = &*fitting;
            conditions.allow_storing(&cluster_state, split).await?;
            let expires = Snapshot(cluster_state.expiry_after(self.settings.part_lifetime).0 + margin);
            let store = self.store(&cluster_state, id, split, key, expires, group);
            let has_rivals = conditions.check.is_some() || split.steps.is_some();
            let stored = async {
                if split.bytes() < self.settings.small_write_bytes {
                    // The replicas' reasons for refusing a part say more than a failed look-up does.
                    let (commit, linked) =
                        futures::try_join!(store, self.history.scope_links(id, split, false).map(Ok))?;
                    return Ok((commit, None, linked));
                }
                // Storing may take seconds, and every write in that time would be a rival of an earlier look-up.
                let commit = store.await?;
                let turn = OptionFuture::from(has_rivals.then(|| self.turn_to_commit(&cluster_state, split)));
                Ok::<_, Error>((commit, turn.await, self.history.scope_links(id, split, false).await))
            };
            let (commit, _turn, linked) = match stored.await {
                // A node refuses the part of a shard that it has lost since, or one that a purge has overtaken.
                Err(error)
                    if error.code == ErrorCode::ShardUnavailable
                        && round < MAX_ROUNDS
                        && self.has_moved(split, &cluster_state) =>
                {
                    round += 1;
                    continue;
                }
                stored => stored?,
            };
            match self
                .commit_linked(
                    split,
                    (commit, linked?),
                    &command,
                    checker.as_mut(),
                    round == MAX_ROUNDS,
                    group,
                )
                .await?
            {
                Err(Refusal::TooFewCopies(_) | Refusal::Outdated) if round < MAX_ROUNDS => {}
                // Otherwise a steady stream of abandoned parts would expire a slow write every time.
                Err(Refusal::Expired) if round < MAX_ROUNDS => margin += self.settings.part_lifetime,
                outcome => return Ok(outcome?),
            }
            round += 1;
        }
    }

    /// Whether one of the write's shards has changed its nodes, had a purge, or been removed, since the state `before`.
    fn has_moved(&self, split: &Split, before: &ClusterState) -> bool {
        let now = self.log.cluster_state();
        let placed_at =
            |state: &ClusterState, shard| state.shard(shard).map(|it| (it.placed_at, it.last_purge));
        split.parts.iter().any(|(part, _)| placed_at(before, part.shard) != placed_at(&now, part.shard))
    }

    /// Returns the outcome that the log remembers for `key`, or `None` if it doesn't know the key.
    ///
    /// Only voters hold the keys, so this asks by sending a commit. That commit has already expired, so it
    /// can't take effect.
    async fn look_up_outcome(
        &self,
        collection: CollectionId,
        split: &Split,
        key: IdempotencyHash,
    ) -> Option<Result<Snapshot>> {
        let Split { digest, purges, fingerprint, .. } = *split;
        let inherited_keys = split.inherited_keys.clone();
        let commit =
            Commit { collection, key, inherited_keys, digest, purges, fingerprint, ..Commit::default() };
        match self.log.commit(Command::commit(commit)).await {
            Ok(Err(Refusal::Expired)) => None,
            Ok(outcome) => Some(outcome.map_err(Error::from)),
            // The expired commit is harmless whatever became of it, but it is still unknown whether an
            // earlier try took effect.
            Err(error) => Some(Err(error)),
        }
    }

    /// Sends the parts to all their replicas, and returns the commit as soon as each part is on a majority.
    pub(crate) async fn store(
        self: &Arc<Self>,
        cluster_state: &ClusterState,
        id: CollectionId,
        split: &Split,
        key: IdempotencyHash,
        expires: Snapshot,
        group: &mut Group,
    ) -> Result<Commit> {
        let collection = cluster_state.collection_by_id(id)?;
        let mut quorum = QuorumTracker::new(collection, split.parts.iter().map(|(part, _)| part.shard.shard));
        let is_small = split.bytes() < self.settings.small_write_bytes;
        let account = RequestContext::current().account;
        let replies = FuturesUnordered::new();
        let (mut calls, mut all_bytes) = (Vec::new(), 0);
        for (&node, shards) in quorum.shares() {
            let parts = split.parts.iter().map(|(part, _)| part);
            let parts = parts.filter(|part| shards.contains(&part.shard.shard)).cloned().collect();
            if !is_small {
                let shards = shards.iter().map(|&shard| ShardRef { collection: id, shard });
                self.watch_for_lag(cluster_state, node, shards);
            }
            let store = Store { schema: collection.schema.clone(), expires, parts, is_small, account };
            all_bytes += calls::Errand::bytes(&store);
            let (call, reply) = Call::new(node, store);
            calls.push(call);
            replies.push(reply.map(move |reply| (node, reply)));
        }
        let _awaited = (all_bytes >= BULK_BYTES).then(|| self.awaited.charge(all_bytes));
        group.store(self, calls);
        quorum.gather(replies).await?;
        let parts = split.parts.iter().map(|&(ref part, changes)| {
            let shard = part.shard.shard;
            let name = part.name;
            let bytes = part.size();
            PartCopies { shard, name, bytes, changes, ids: None, holders: quorum.holders(shard) }
        });
        Ok(Commit {
            collection: id,
            key,
            inherited_keys: split.inherited_keys.clone(),
            digest: split.digest,
            expires,
            max_pending: self.settings.max_pending,
            parts: parts.collect(),
            ids: split.ids.clone(),
            purges: split.purges,
            patched: split.patched,
            fingerprint: split.fingerprint,
            answer: split.answer.clone(),
            ..Commit::default()
        })
    }
}

/// Whether a retry can fail with this code before it reaches the log, although an earlier try took effect.
fn may_follow_a_successful_try(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        ShardUnavailable
            | DiskFull
            | MemoryFull
            | Forbidden
            | NotFound
            | CorruptData
            | Conflict
            | SnapshotPurged
    )
}

//! Remembers the outcomes of recent writes, so that a write that is sent again takes effect only once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::iter::once;
use std::num::NonZero;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use serde_bytes::ByteArray;
use tideline_model::{CollectionId, Error, ErrorCode, Snapshot, Version};

use crate::commit::shorten;
use crate::origin::is_among;
use crate::tickets::TicketTable;
use crate::{
    ClusterState, Command, Commit, IdempotencyHash, KeptAnswer, KeptKey, LifeStep, Outcome, Refusal, Ticket,
};

/// The least time between two ticks. If the leader's timer is slow or starts again, keys only last longer.
pub const TICK_INTERVAL: Duration = Duration::from_secs(10 * 60);
pub(crate) const TICKS_IN_GENERATION: u64 = 6;
/// Keys are promised to last 24 hours. They are kept for 25, in case timers run fast.
pub(crate) const TICKS_KEPT: u64 = 25 * TICKS_IN_GENERATION;

/// The idempotency keys of recent writes. Only voters hold this table.
///
/// The keys are grouped in generations of one hour. A clone shares all generations but the newest, and a
/// whole generation expires at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdempotencyTable {
    /// The keys that came from archives, by the tick at which they end.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    restored: BTreeMap<u64, Arc<KeysByCollection>>,
    generations: VecDeque<Arc<Generation>>,
    #[serde(default, skip_serializing_if = "TicketTable::is_empty")]
    tickets: TicketTable,
    /// The commands whose [`Command::Intend`] has been applied, and which have no outcome yet.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    intents: Vec<(Ticket, Arc<Command>)>,
    /// The memory that the keys' answers take, by the tick at which they end.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    answer_bytes: BTreeMap<u64, u64>,
}

type Keys = BTreeMap<IdempotencyHash, KeyedWrite>;
type KeysByCollection = BTreeMap<CollectionId, Keys>;

/// The first half of a write's fingerprint or digest, its number, [`KeptKey::chain`] and [`Commit::answer`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
struct KeyedWrite(
    ByteArray<16>,
    Snapshot,
    #[serde(default)] Option<NonZero<u64>>,
    #[serde(default)] Option<KeptAnswer>,
);

/// It is a tuple, to save the bytes of tags, and ends with the last field that it has, as earlier releases expect.
impl Serialize for KeyedWrite {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self(digest, number, None, None) => (digest, number).serialize(serializer),
            Self(digest, number, chain, None) => (digest, number, chain).serialize(serializer),
            Self(digest, number, chain, answer) => (digest, number, chain, answer).serialize(serializer),
        }
    }
}

impl KeyedWrite {
    /// The chains don't count, since a restore drops those of an unsigned file.
    fn is(&self, key: &KeptKey) -> bool {
        (*self.0, self.1, &self.3) == (key.digest, key.number, &key.answer)
    }
}

fn bytes_in_memory(answer: &Option<KeptAnswer>) -> u64 {
    const BYTES_AROUND_AN_ANSWER: u64 = 64;
    answer.as_ref().map_or(0, |answer| BYTES_AROUND_AN_ANSWER + answer.0.len() as u64)
}

/// It stands for the dropped collections whose keys a restore has taken over and given up again. No real one has this id.
const DISOWNED: CollectionId = CollectionId(0);

/// The digest of a restored key whose write the history may or may not hold.
const IN_DOUBT: [u8; 16] = [u8::MAX; 16];

/// The keys that were first used within one hour.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Generation {
    /// All the keys of this generation were committed before this tick.
    ends_at_tick: u64,
    /// The latest expiry of its commits. Before this position a duplicate of one of them would be accepted if
    /// its key were forgotten, so the generation is kept at least until then.
    expires: Snapshot,
    /// The keys from before version 4, whose collections are unknown.
    writes: Keys,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    by_collection: KeysByCollection,
}

impl Generation {
    fn is_old(&self, state: &ClusterState) -> bool {
        self.ends_at_tick + TICKS_KEPT <= state.ticks()
    }
}

/// The collection whose restore the command would have go on to other writes. It must then take its keys from the new
/// archive alone, since that may be of a fork.
fn redirected_restore(state: &ClusterState, command: &Command) -> Option<CollectionId> {
    let (Command::BeginRestore { spec, origin, .. } | Command::BeginRestoreInGroups { spec, origin, .. }) =
        command
    else {
        return None;
    };
    let collection = state.collection(&spec.name).ok().filter(|_| state.version() >= Version::V6)?;
    (collection.can_go_on_to(origin) && collection.origin.as_ref()?.chain != origin.chain)
        .then_some(collection.id)
}

/// The collection that the command would drop before its restore has ended. No request can have relied on its keys.
fn abandoned_restore(state: &ClusterState, command: &Command) -> Option<CollectionId> {
    let (Command::DropCollection(id) | Command::DropUnlessKept { collection: id, .. }) = command else {
        return None;
    };
    (state.version() >= Version::V8 && state.collections.get(id)?.is_restoring).then_some(*id)
}

impl IdempotencyTable {
    /// Like [`ClusterState::apply`], except that a command with a known ticket, or a commit with a known key,
    /// changes nothing and gets its first outcome again.
    pub fn apply(&mut self, state: &mut ClusterState, at: Snapshot, command: &Command) -> Outcome {
        if let Command::Once { ticket, command, by } = command {
            self.intents.retain(|(intended, _)| intended != ticket);
            return self.tickets.recall(ticket).unwrap_or_else(|| {
                let allowed = by.iter().try_for_each(|it| state.require_unrevoked(it)).map_err(Refusal::from);
                let outcome = allowed
                    .and_then(|()| self.apply(state, at, command))
                    .inspect(|_| state.extend_trail(at, ticket));
                self.tickets.remember(ticket, outcome.clone());
                outcome
            });
        }
        if let Command::Commit(commit) | Command::Purge(commit) = command {
            match self.recall(state, commit) {
                Some(outcome) => return outcome,
                None if commit.answer.is_some() && commit.parts.is_empty() => {
                    return self.take_key(state, commit);
                }
                None => state.check_scope_links(commit)?,
            }
        }
        let redirected = redirected_restore(state, command);
        let abandoned = abandoned_restore(state, command);
        let effective = state.apply(at, command)?;
        abandoned.into_iter().for_each(|id| self.free_restored(id));
        if let Some(id) = redirected {
            let groups = self.restored.values_mut().filter(|group| group.contains_key(&id));
            groups.for_each(|group| _ = Arc::make_mut(group).remove(&id));
            self.disown(id, |_| true);
        }
        match command {
            Command::Commit(commit) | Command::Purge(commit) => self.remember(state, commit, at),
            Command::RestoreKeys { collection, keys, .. } if effective == at => {
                self.restore(state, *collection, keys)
            }
            Command::Life { collection, step: LifeStep::Promote | LifeStep::PromoteForDrill, .. }
                if effective == at =>
            {
                self.forget_unrestored(state, *collection)
            }
            Command::Intend(command) => self.intend(command),
            Command::BeginLineage(..) if effective == at => self.intents.clear(),
            Command::Tick(_) => {
                self.restored.retain(|&end, _| state.ticks() < end);
                self.generations.retain(|generation| {
                    let has_expired = match state.version() >= Version::V6 {
                        true => state.has_expired(generation.expires),
                        false => generation.expires <= at,
                    };
                    !(generation.is_old(state) && has_expired)
                });
                let ends = Vec::from_iter(self.groups().map(|(end, _)| end));
                self.answer_bytes.retain(|end, _| ends.contains(end));
            }
            _ => {}
        }
        Ok(effective)
    }

    /// A request that has written nothing leaves the collection's snapshot where it is.
    fn take_key(&mut self, state: &ClusterState, commit: &Commit) -> Outcome {
        let collection = state.collection_by_id(commit.collection)?;
        collection.require_writable()?;
        state.check_commit(commit)?;
        self.remember(state, commit, collection.last_write);
        Ok(collection.last_write)
    }

    fn intend(&mut self, command: &Arc<Command>) {
        if let Command::Once { ticket, .. } = **command
            && self.tickets.recall(&ticket).is_none()
            && self.intents.iter().all(|(intended, _)| *intended != ticket)
        {
            self.intents.push((ticket, command.clone()));
        }
    }

    /// The commands that the leader has yet to propose, because of a [`Command::Intend`].
    pub fn intended(&self) -> Vec<Arc<Command>> {
        self.intents.iter().map(|(_, command)| command.clone()).collect()
    }

    /// The command that lets the next tick forget the old keys which wait only for the log to grow.
    pub fn expiry_of_old_keys(&self, state: &ClusterState) -> Option<Command> {
        let last = self.generations.iter().filter(|it| it.is_old(state)).map(|it| it.expires).max()?;
        (state.version() >= Version::V6 && !state.has_expired(last)).then_some(Command::Expire(last))
    }

    /// About how much memory the table takes.
    pub fn rough_bytes(&self) -> u64 {
        const BYTES_PER_KEY: u64 = 100;
        let older = self.generations.iter().map(|generation| &generation.writes);
        let all = self.groups().flat_map(|(_, group)| group.values()).chain(older);
        all.map(|keys| BYTES_PER_KEY * keys.len() as u64).chain(self.answer_bytes.values().copied()).sum()
    }

    fn count_answer(&mut self, end: u64, answer: &Option<KeptAnswer>) {
        if answer.is_some() {
            *self.answer_bytes.entry(end).or_default() += bytes_in_memory(answer);
        }
    }

    /// The answer that is kept with the key of `commit`, if it has one. It is `None` unless that key's write is `number`.
    pub fn answer(
        &self,
        state: &ClusterState,
        commit: &Commit,
        number: Snapshot,
    ) -> Option<Option<KeptAnswer>> {
        self.find(state, commit).filter(|write| write.1 == number).map(|write| write.3.clone())
    }

    /// The first `count` keys of the collection's writes whose hashes come after `after`, for an archive. They are fewer
    /// if their answers are large.
    pub fn page(
        &self,
        state: &ClusterState,
        collection: CollectionId,
        after: Option<IdempotencyHash>,
        count: usize,
    ) -> Vec<KeptKey> {
        let mut page = BTreeMap::new();
        for (end, keys, through) in self.keys_of(state, collection) {
            let later = keys.range((after.map_or(Unbounded, Excluded), Unbounded));
            for (&hash, KeyedWrite(digest, number, chain, answer)) in
                later.filter(|(_, write)| write.1 <= through)
            {
                if page.len() == count && page.last_key_value().is_some_and(|(last, _)| *last < hash) {
                    break;
                }
                let ticks_left = end.saturating_sub(state.ticks());
                page.insert(
                    hash,
                    KeptKey {
                        hash,
                        digest: **digest,
                        number: *number,
                        ticks_left,
                        chain: *chain,
                        answer: answer.clone(),
                    },
                );
                if page.len() > count {
                    page.pop_last();
                }
            }
        }
        let mut bytes = 0;
        let has_room = |key: &KeptKey| {
            bytes += KeptAnswer::bytes_of(&key.answer);
            bytes <= KeptAnswer::MAX_BYTES
        };
        page.into_values().take_while(has_room).collect()
    }

    /// Each group of keys that end together, with the tick at which they do.
    fn groups(&self) -> impl Iterator<Item = (u64, &KeysByCollection)> {
        let own = self.generations.iter().map(|it| (it.ends_at_tick + TICKS_KEPT, &it.by_collection));
        own.chain(self.restored.iter().map(|(&end, group)| (end, &**group)))
    }

    /// The keys of a collection and of its ancestors. Each lot comes after the tick at which it ends, and
    /// before the last write for which it counts.
    fn keys_of<'a>(
        &'a self,
        state: &'a ClusterState,
        id: CollectionId,
    ) -> impl Iterator<Item = (u64, &'a Keys, Snapshot)> {
        let ancestors = state.collections.get(&id).into_iter().flat_map(|it| &it.ancestors);
        let owners = once((id, Snapshot(u64::MAX))).chain(ancestors.map(|it| (it.id, it.through)));
        owners.flat_map(|(id, through)| {
            self.groups().filter_map(move |(end, group)| Some((end, group.get(&id)?, through)))
        })
    }

    fn find<'a>(&'a self, state: &'a ClusterState, commit: &Commit) -> Option<&'a KeyedWrite> {
        let mut hashes = once((commit.key, Snapshot(u64::MAX))).chain(commit.inherited_keys.iter().copied());
        let own = hashes.find_map(|(hash, through)| {
            let older = self.generations.iter().map(|generation| (&generation.writes, through));
            let newer = self.keys_of(state, commit.collection).map(|(_, keys, through)| (keys, through));
            older.chain(newer).find_map(|(keys, through)| keys.get(&hash).filter(|it| it.1 <= through))
        });
        // A restore may have taken over the key of a dropped collection, which must still refuse a late copy of its request.
        let is_gone = state.version() >= Version::V8 && !state.collections.contains_key(&commit.collection);
        let mut all = self.generations.iter().flat_map(|it| it.by_collection.values());
        own.or_else(|| is_gone.then(|| all.find_map(|keys| keys.get(&commit.key)))?)
    }

    fn restore(&mut self, state: &ClusterState, collection: CollectionId, keys: &[KeptKey]) {
        // A drop frees no keys, so from version 8 on a restore takes over what it can of them.
        let restored = state.collections.get(&collection).filter(|_| state.version() >= Version::V8);
        let strangers = restored.map(|restored| {
            let mut namesakes = state.namesakes_dropped_after(&restored.name, Snapshot(0));
            namesakes.retain(|&id| id != collection && restored.ancestors.iter().all(|it| it.id != id));
            namesakes
        });
        for key in keys {
            if let Some(strangers) = &strangers {
                self.forget_restored_copies(key, strangers);
                self.take_over(key, strangers, collection);
                let has_it = |(_, keys, through): (_, &Keys, _)| {
                    key.number <= through && keys.get(&key.hash).is_some_and(|it| it.is(key))
                };
                if self.keys_of(state, collection).any(has_it) {
                    continue;
                }
            }
            // Rounding up to whole generations keeps the groups few.
            let ticks_left = key.ticks_left.min(TICKS_KEPT + TICKS_IN_GENERATION);
            let end = (state.ticks() + ticks_left).next_multiple_of(TICKS_IN_GENERATION);
            let answer = key.answer.clone().filter(|_| state.version() >= Version::V7);
            self.count_answer(end, &answer);
            let group = Arc::make_mut(self.restored.entry(end).or_default());
            let chain = key.chain.filter(|_| state.version() >= Version::V5);
            group
                .entry(collection)
                .or_default()
                .insert(key.hash, KeyedWrite(key.digest.into(), key.number, chain, answer));
        }
    }

    /// Moves the key to `heir` from the dropped collection that made it.
    fn take_over(&mut self, key: &KeptKey, dropped: &BTreeSet<CollectionId>, heir: CollectionId) {
        for generation in &mut self.generations {
            let has_it = |id: &&CollectionId| {
                generation.by_collection.get(id).and_then(|it| it.get(&key.hash)).is_some_and(|it| it.is(key))
            };
            let Some(owner) = dropped.iter().find(has_it) else { continue };
            let groups = &mut Arc::make_mut(generation).by_collection;
            let taken = groups.entry(*owner).or_default().remove_entry(&key.hash);
            groups.entry(heir).or_default().extend(taken);
        }
    }

    /// Makes some keys that a restore has taken over no longer count for it.
    fn disown(&mut self, id: CollectionId, is_lost: impl Fn(&KeyedWrite) -> bool) {
        let has_lost =
            |it: &Generation| it.by_collection.get(&id).is_some_and(|it| it.values().any(&is_lost));
        for generation in self.generations.iter_mut().filter(|it| has_lost(it)) {
            let groups = &mut Arc::make_mut(generation).by_collection;
            let lost = Vec::from_iter(groups.entry(id).or_default().extract_if(.., |_, it| is_lost(it)));
            groups.entry(DISOWNED).or_default().extend(lost);
        }
    }

    fn free_restored(&mut self, id: CollectionId) {
        for (end, group) in self.restored.iter_mut().filter(|it| it.1.contains_key(&id)) {
            let keys = Arc::make_mut(group).remove(&id).unwrap_or_default();
            let freed: u64 = keys.values().map(|write| bytes_in_memory(&write.3)).sum();
            self.answer_bytes.entry(*end).and_modify(|bytes| *bytes -= freed);
        }
    }

    /// Takes the key from dropped collections that had it from an archive too.
    fn forget_restored_copies(&mut self, key: &KeptKey, dropped: &BTreeSet<CollectionId>) {
        for (end, group) in &mut self.restored {
            for id in dropped {
                if group.get(id).and_then(|keys| keys.get(&key.hash)).is_some_and(|it| it.is(key)) {
                    Arc::make_mut(group).entry(*id).or_default().remove(&key.hash);
                    self.answer_bytes.entry(*end).and_modify(|bytes| *bytes -= bytes_in_memory(&key.answer));
                }
            }
        }
    }

    /// A backup's keys come before its writes, so one that a promotion has given up or cut short may have left some.
    fn forget_unrestored(&mut self, state: &ClusterState, id: CollectionId) {
        let Ok(collection) = state.collection_by_id(id) else { return };
        let lost = state.lost_snapshots(collection);
        let is_restored = |&KeyedWrite(_, number, ..): &KeyedWrite| {
            number <= collection.last_write && !is_among(number, &lost)
        };
        for id in once(id).chain(collection.ancestors.iter().map(|it| it.id)) {
            if state.version() >= Version::V8 {
                self.disown(id, |write| !is_restored(write));
            }
            for group in self.restored.values_mut() {
                if group.get(&id).is_some_and(|keys| !keys.values().all(is_restored)) {
                    Arc::make_mut(group).entry(id).or_default().retain(|_, write| is_restored(write));
                }
            }
        }
    }

    /// The outcome for a commit whose key is known. It is a conflict if the key was used for a different write.
    fn recall(&self, state: &ClusterState, commit: &Commit) -> Option<Outcome> {
        let &KeyedWrite(digest, number, ..) = self.find(state, commit)?;
        if *digest == shorten(commit.fingerprint.unwrap_or(commit.digest)) {
            return Some(Ok(number));
        }
        // Outcomes are kept with tickets, so all voters must word them alike.
        let message = match *digest == IN_DOUBT && state.version() >= Version::V5 {
            true => format!(
                "the restored archive has this idempotency key, but can't show that its write {number} is that \
                 key's: see whether the documents have the change, and if not, send it with a new key"
            ),
            false => format!("write {number} had this idempotency key and another body"),
        };
        Some(Err(Error::new(ErrorCode::Conflict, message).into()))
    }

    fn remember(&mut self, state: &ClusterState, commit: &Commit, number: Snapshot) {
        let ticks = state.ticks();
        if self.generations.back().is_none_or(|newest| newest.ends_at_tick <= ticks) {
            let ends_at_tick = ticks + TICKS_IN_GENERATION;
            self.generations.push_back(Arc::new(Generation { ends_at_tick, ..Generation::default() }));
        }
        let newest = Arc::make_mut(self.generations.back_mut().expect("there is a generation"));
        newest.expires = newest.expires.max(commit.expires);
        let keys = match state.version() >= Version::V4 {
            true => newest.by_collection.entry(commit.collection).or_default(),
            false => &mut newest.writes,
        };
        let collection = state.collections.get(&commit.collection).filter(|_| state.version() >= Version::V5);
        let chain = collection.and_then(|it| NonZero::new(u64::from_be_bytes(*it.chain.0.first_chunk()?)));
        let digest = shorten(commit.fingerprint.unwrap_or(commit.digest));
        keys.insert(commit.key, KeyedWrite(digest.into(), number, chain, commit.answer.clone()));
        let end = newest.ends_at_tick + TICKS_KEPT;
        self.count_answer(end, &commit.answer);
    }
}

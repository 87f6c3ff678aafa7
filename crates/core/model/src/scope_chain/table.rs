//! All the chains of one collection, by scope.

use std::sync::Arc;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Chain, ChainId, ScopeId};
use crate::Digest;

/// Every command copies the cluster state. A copy shares all the buckets that the command leaves alone.
const BUCKETS: usize = 128;
pub(super) const MAX_CHAINS_OF_VERSION_6: usize = 1 << 17;

type Entry = (ScopeId, ChainId, Chain);
/// A scope's id, and each of its chains with its base, unless that is zero, and its head.
type PackedScope = ([u8; 32], Vec<(u16, Option<[u8; 32]>, [u8; 32])>);

/// The chains, in buckets by their scopes' ids. Each bucket is sorted.
///
/// It is stored as a list of entries. One that is too large for version 6 is stored as bytes, which hold a list of
/// [`PackedScope`] in postcard. Even a full one then fits into the body of a restore.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Table {
    buckets: Vec<Arc<Vec<Entry>>>,
    count: usize,
}

fn bucket_of(scope: ScopeId) -> usize {
    usize::from(scope.0.0[0]) % BUCKETS
}

impl Table {
    pub fn new(mut entries: Vec<Entry>) -> Self {
        entries.sort_by_key(|entry| (entry.0, entry.1));
        let mut buckets = Vec::from_iter(std::iter::repeat_n(Arc::<Vec<Entry>>::default(), BUCKETS));
        entries.iter().for_each(|entry| Arc::make_mut(&mut buckets[bucket_of(entry.0)]).push(*entry));
        Self { buckets, count: entries.len() }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn of_scope(&self, scope: ScopeId) -> impl Iterator<Item = (ChainId, Chain)> + Clone {
        let bucket = &self.buckets[bucket_of(scope)];
        let entries = bucket[bucket.partition_point(|entry| entry.0 < scope)..].iter();
        entries.take_while(move |entry| entry.0 == scope).map(|&(_, id, chain)| (id, chain))
    }

    pub fn has(&self, scope: ScopeId, id: ChainId) -> bool {
        self.find(scope, id).is_ok()
    }

    /// The chain is made if it is new.
    pub fn chain_mut(&mut self, scope: ScopeId, id: ChainId) -> &mut Chain {
        let found = self.find(scope, id);
        let bucket = Arc::make_mut(&mut self.buckets[bucket_of(scope)]);
        let index = found.unwrap_or_else(|index| {
            bucket.insert(index, (scope, id, Chain::default()));
            self.count += 1;
            index
        });
        &mut bucket[index].2
    }

    pub fn remove(&mut self, scope: ScopeId) {
        self.count -= self.of_scope(scope).count();
        Arc::make_mut(&mut self.buckets[bucket_of(scope)]).retain(|entry| entry.0 != scope);
    }

    fn find(&self, scope: ScopeId, id: ChainId) -> Result<usize, usize> {
        self.buckets[bucket_of(scope)].binary_search_by(|entry| (&entry.0, entry.1).cmp(&(&scope, id)))
    }
}

impl Serialize for Table {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.count <= MAX_CHAINS_OF_VERSION_6 {
            return Vec::from_iter(self.buckets.iter().flat_map(|bucket| bucket.iter()))
                .serialize(serializer);
        }
        let pack = |&(_, id, Chain { base, head }): &Entry| {
            (id.0, (base != Digest::default()).then_some(base.0), head.0)
        };
        let scopes = self.buckets.iter().flat_map(|bucket| bucket.chunk_by(|a, b| a.0 == b.0));
        let packed: Vec<PackedScope> =
            scopes.map(|it| (it[0].0.0.0, it.iter().map(pack).collect())).collect();
        serializer.serialize_bytes(&postcard::to_stdvec(&packed).expect("lists and arrays can be encoded"))
    }
}

impl<'de> Deserialize<'de> for Table {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Table;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a list of chains")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Table, A::Error> {
        std::iter::from_fn(|| entries.next_element().transpose()).collect::<Result<_, _>>().map(Table::new)
    }

    fn visit_bytes<E: serde::de::Error>(self, bytes: &[u8]) -> Result<Table, E> {
        let packed: Vec<PackedScope> = postcard::from_bytes(bytes).map_err(E::custom)?;
        let entries = packed.into_iter().flat_map(|(scope, chains)| {
            chains.into_iter().map(move |(id, base, head)| {
                let chain = Chain { base: Digest(base.unwrap_or_default()), head: Digest(head) };
                (ScopeId(Digest(scope)), ChainId(id), chain)
            })
        });
        Ok(Table::new(entries.collect()))
    }
}

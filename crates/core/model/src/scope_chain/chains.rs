//! The newest state of all the chains of one collection, as the cluster state and a seal hold it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::keys::ScopeKeys;
use super::{Chain, ChainId, ScopeId, attribute_digest, root, settings_digest};
use crate::{Digest, Error, Result, Salt, Schema, Snapshot, Value};

/// Every command copies the cluster state. A copy shares all the buckets that the command leaves alone.
const BUCKETS: usize = 128;

/// A digest for one chain: that of a write's events, or of the chain's base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link(pub ScopeId, pub ChainId, pub Digest);

/// What a scoped receipt says of its scope's chains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScopeRoot {
    pub root: Digest,
    /// The root covers every write up to this snapshot, and so also every earlier snapshot.
    pub as_of: Snapshot,
    /// It hides the collection's own chain in the copy of the receipt that a package holds.
    pub salt: Salt,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScopeChains {
    pub keys: Arc<ScopeKeys>,
    /// The [`settings_digest`], which every root needs.
    settings: Digest,
    /// Whether all chains have their bases. There are no roots before that.
    pub has_bases: bool,
    /// Whether a chain has been refused for lack of room. From then on, a scope that has no chains may have had writes.
    has_overflowed: bool,
    table: Table,
}

type Entry = (ScopeId, ChainId, Chain);

/// The chains, in buckets by their scopes' ids. Each bucket is sorted.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Entry>", into = "Vec<Entry>")]
struct Table {
    buckets: Vec<Arc<Vec<Entry>>>,
    count: usize,
}

fn bucket_of(scope: ScopeId) -> usize {
    usize::from(scope.0.0[0]) % BUCKETS
}

impl From<Vec<Entry>> for Table {
    fn from(mut entries: Vec<Entry>) -> Self {
        entries.sort_by_key(|entry| (entry.0, entry.1));
        let mut buckets = Vec::from_iter(std::iter::repeat_n(Arc::<Vec<Entry>>::default(), BUCKETS));
        entries.iter().for_each(|entry| Arc::make_mut(&mut buckets[bucket_of(entry.0)]).push(*entry));
        Self { buckets, count: entries.len() }
    }
}

impl From<Table> for Vec<Entry> {
    fn from(table: Table) -> Self {
        table.buckets.iter().flat_map(|bucket| bucket.iter().copied()).collect()
    }
}

impl ScopeChains {
    /// The most chains that a collection has, which take 13 MB.
    pub const MAX_CHAINS: usize = 1 << 17;

    /// Chains that begin after the write `since`, and have no bases yet.
    pub fn new(secret: Digest, since: Snapshot, schema: &Schema) -> Self {
        let keys = Arc::new(ScopeKeys { secret, since, attributes: Vec::new() });
        let (settings, table) = (Digest::default(), Table::from(Vec::new()));
        let mut chains = Self { keys, settings, has_bases: false, has_overflowed: false, table };
        chains.add_attributes(Snapshot(0), schema);
        chains
    }

    /// Gives places to the attributes that the schema has gained at this position.
    pub fn add_attributes(&mut self, at: Snapshot, schema: &Schema) {
        let keys = Arc::make_mut(&mut self.keys);
        let new = Vec::from_iter(schema.attributes.keys().filter(|name| keys.chain_of(name).is_none()));
        keys.attributes.extend(new.into_iter().map(|name| (name.clone(), at)));
        let digest = |name| Some(attribute_digest(keys.name_salt(name), name, *schema.attributes.get(name)?));
        let digests = Vec::from_iter(keys.attributes_at(at).filter_map(digest));
        self.settings = settings_digest(schema, keys.since, &digests);
    }

    pub fn count(&self) -> usize {
        self.table.count
    }

    /// The scope's chains, in ascending order.
    pub fn of_scope(&self, scope: ScopeId) -> impl Iterator<Item = (ChainId, Chain)> + Clone {
        let bucket = &self.table.buckets[bucket_of(scope)];
        let entries = bucket[bucket.partition_point(|entry| entry.0 < scope)..].iter();
        entries.take_while(move |entry| entry.0 == scope).map(|&(_, id, chain)| (id, chain))
    }

    /// Whether the scope's chains have had room for all its writes.
    pub fn covers(&self, scope: ScopeId) -> bool {
        !self.has_overflowed || self.of_scope(scope).next().is_some()
    }

    pub fn extend(&mut self, number: Snapshot, links: &[Link]) {
        links.iter().for_each(|link| self.update(link, |chain| chain.extend(number, link.2)));
    }

    pub fn set_bases(&mut self, bases: &[Link]) {
        bases.iter().for_each(|link| self.update(link, |chain| chain.base = link.2));
    }

    /// Changes a chain, which is made if it is new. If there is no room for it, its scope loses all its chains.
    fn update(&mut self, &Link(scope, id, _): &Link, change: impl FnOnce(&mut Chain)) {
        if !self.covers(scope) {
            return;
        }
        let bucket = Arc::make_mut(&mut self.table.buckets[bucket_of(scope)]);
        let others = self.table.count - bucket.len();
        match bucket.binary_search_by(|entry| (&entry.0, entry.1).cmp(&(&scope, id))) {
            Ok(index) => change(&mut bucket[index].2),
            Err(index) if self.table.count < Self::MAX_CHAINS => {
                bucket.insert(index, (scope, id, Chain::default()));
                change(&mut bucket[index].2);
            }
            Err(_) => {
                bucket.retain(|entry| entry.0 != scope);
                self.has_overflowed = true;
            }
        }
        self.table.count = others + bucket.len();
    }

    /// The root for a receipt at `snapshot`, unless the chains don't cover that. `last_write` is the collection's.
    ///
    /// The root is that of the present even for an old snapshot, so no past state of a chain has to be kept. It changes
    /// with every write to the collection, and so doesn't tell which scopes exist, or which one was written to.
    pub fn root(&self, scope: &Value, snapshot: Snapshot, last_write: Snapshot) -> Option<ScopeRoot> {
        let scope = ScopeId::of(scope);
        (self.has_bases && self.keys.since <= snapshot && self.covers(scope)).then_some(())?;
        let last_added = self.keys.attributes.last().map(|(_, added)| *added).unwrap_or_default();
        let (as_of, chains) = (snapshot.max(last_write).max(last_added), self.of_scope(scope));
        let (salt, salts) = self.keys.root_salts(scope, as_of, chains.clone().count());
        let salted = chains.zip(salts).map(|((id, chain), salt)| (id, chain.salted(salt)));
        Some(ScopeRoot { root: root(self.settings, scope, as_of, salted), as_of, salt })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        tideline_codec::encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let chains: Option<Self> = tideline_codec::decode(bytes).ok();
        let is_bounded = |it: &Self| {
            it.table.count <= Self::MAX_CHAINS && it.keys.attribute_count() <= Schema::MAX_ATTRIBUTES
        };
        chains.filter(is_bounded).ok_or_else(|| Error::invalid("the scopes' chains are malformed"))
    }
}

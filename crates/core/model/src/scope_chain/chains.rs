//! The newest state of all the chains of one collection, as the cluster state and a seal hold it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::keys::ScopeKeys;
use super::table::{self, Table};
use super::{Chain, ChainId, ScopeId, attribute_digest, root, settings_digest};
use crate::{Digest, Error, ErrorCode, Result, Salt, Schema, Snapshot, Value, Version};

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
    /// Whether a scope has been given up for lack of room. Until all such are mended, a scope that has no chains may have
    /// had writes. From version 7 on only a base can cause this, since a write is refused instead.
    pub has_overflowed: bool,
    /// The last write to each such scope since version 7 began.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    missed: Arc<BTreeMap<ScopeId, Snapshot>>,
    table: Table,
}

impl ScopeChains {
    /// A write that would give a collection more chains is refused. They take 49 MB.
    pub const MAX_CHAINS: usize = 500_000;
    pub const MAX_CHAINS_OF_VERSION_6: usize = table::MAX_CHAINS_OF_VERSION_6;
    /// The most chains that one write may extend.
    pub const MAX_LINKS: usize = 1 << 17;

    /// Chains that begin after the write `since`, and have no bases yet.
    pub fn new(secret: Digest, since: Snapshot, schema: &Schema, version: Version) -> Self {
        let own_salts_from = (version >= Version::V8).then_some(Snapshot(0));
        let keys = Arc::new(ScopeKeys { secret, since, attributes: Vec::new(), own_salts_from });
        let (settings, missed, table) = (Digest::default(), Arc::default(), Table::new(Vec::new()));
        let mut chains = Self { keys, settings, has_bases: false, has_overflowed: false, missed, table };
        chains.add_attributes(Snapshot(0), schema, version);
        chains
    }

    /// Gives places to the attributes that the schema has gained at this position. From cluster version 7 on their order
    /// is secret, since a package shows it, and the order of names would hint at a withheld one.
    pub fn add_attributes(&mut self, at: Snapshot, schema: &Schema, version: Version) {
        let keys = Arc::make_mut(&mut self.keys);
        let mut new = Vec::from_iter(schema.attributes.keys().filter(|name| keys.chain_of(name).is_none()));
        if version >= Version::V7 {
            new.sort_by_cached_key(|name| keys.name_salt(name).0);
        }
        keys.attributes.extend(new.into_iter().map(|name| (name.clone(), at)));
        let digest = |name| Some(attribute_digest(keys.name_salt(name), name, *schema.attributes.get(name)?));
        let digests = Vec::from_iter(keys.attributes_at(at).filter_map(digest));
        self.settings = settings_digest(schema, keys.since, &digests);
    }

    /// See [`ScopeKeys::own_salts_from`].
    pub fn begin_own_salts(&mut self, number: Snapshot) {
        if self.keys.own_salts_from.is_none() {
            Arc::make_mut(&mut self.keys).own_salts_from = Some(number);
        }
    }

    pub fn count(&self) -> usize {
        self.table.count()
    }

    /// The scope's chains, in ascending order.
    pub fn of_scope(&self, scope: ScopeId) -> impl Iterator<Item = (ChainId, Chain)> + Clone {
        self.table.of_scope(scope)
    }

    /// Whether the scope's chains have had room for all its writes.
    pub fn covers(&self, scope: ScopeId) -> bool {
        !self.has_overflowed || self.of_scope(scope).next().is_some()
    }

    /// Fails if a write with these links needs a new chain for which there is no room.
    pub fn require_room(&self, links: &[Link]) -> Result<()> {
        let room = Self::MAX_CHAINS.saturating_sub(self.count() + self.missed.len());
        let is_new =
            |&&Link(scope, id, _): &&Link| !self.table.has(scope, id) && !self.missed.contains_key(&scope);
        if links.len() > room && links.iter().filter(is_new).count() > room {
            Err(Self::full())
        } else {
            Ok(())
        }
    }

    fn full() -> Error {
        let message = format!(
            "the collection has no room for more than {} hash chains, of which each scope takes one, and one for each \
             attribute that is patched in it. Put further scopes into another collection",
            Self::MAX_CHAINS
        );
        Error::new(ErrorCode::TooLarge, message)
    }

    /// From version 7 on, the write must have passed [`Self::require_room`], or be a purge.
    pub fn extend(&mut self, number: Snapshot, links: &[Link], version: Version) {
        let most = if version >= Version::V7 { usize::MAX } else { Self::MAX_CHAINS_OF_VERSION_6 };
        for link in links {
            match self.chain_within(most, link) {
                Some(chain) => chain.extend(number, link.2),
                None if version >= Version::V7 => _ = Arc::make_mut(&mut self.missed).insert(link.0, number),
                None => {}
            }
        }
    }

    pub fn set_bases(&mut self, bases: &[Link], version: Version) {
        let most = if version >= Version::V7 { Self::MAX_CHAINS } else { Self::MAX_CHAINS_OF_VERSION_6 };
        for link in bases {
            self.chain_within(most, link).into_iter().for_each(|chain| chain.base = link.2);
        }
    }

    /// The link's chain, which is made if it is new. If there are `most` already, its scope is given up instead.
    fn chain_within(&mut self, most: usize, &Link(scope, id, _): &Link) -> Option<&mut Chain> {
        if self.count() >= most && self.covers(scope) && !self.table.has(scope, id) {
            self.table.remove(scope);
            self.has_overflowed = true;
        }
        self.covers(scope).then(|| self.table.chain_mut(scope, id))
    }

    /// The same keys, with every scope given up.
    pub fn given_up(&self) -> Self {
        let (missed, table) = (Arc::default(), Table::new(Vec::new()));
        Self { keys: self.keys.clone(), has_bases: true, has_overflowed: true, missed, table, ..*self }
    }

    /// Gives a scope that was given up the chains that its history has as of a snapshot. It returns false, and changes
    /// nothing, if the scope has had a write since.
    pub fn mend(&mut self, scope: ScopeId, as_of: Snapshot, chains: &[(ChainId, Chain)]) -> Result<bool> {
        if self.missed.get(&scope).is_some_and(|&last| last > as_of) {
            return Ok(false);
        }
        if !self.covers(scope) {
            (self.count() + chains.len() <= Self::MAX_CHAINS).then_some(()).ok_or_else(Self::full)?;
            chains.iter().for_each(|&(id, chain)| *self.table.chain_mut(scope, id) = chain);
            Arc::make_mut(&mut self.missed).remove(&scope);
        }
        Ok(true)
    }

    /// To be called once every scope of some snapshot from version 7 on has been mended. It returns false, and changes
    /// nothing, if a newer scope is still to be.
    pub fn finish_mending(&mut self) -> bool {
        self.has_overflowed &= !self.missed.is_empty();
        !self.has_overflowed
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
        // A purge is never refused for lack of room, so there may be a few more than the limit.
        let is_bounded = |it: &Self| {
            it.count() + it.missed.len() <= 2 * Self::MAX_CHAINS
                && it.keys.attribute_count() <= Schema::MAX_ATTRIBUTES
        };
        chains.filter(is_bounded).ok_or_else(|| Error::invalid("the scopes' chains are malformed"))
    }
}

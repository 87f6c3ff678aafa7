//! While a collection's shards are being split, each change is in two parts: its parent's and its child's.

use std::collections::BTreeMap;

use tideline_model::{Digest, Result, ShardId, Write};
use tideline_state::Collection;

use super::{Part, ShardChanges, Split};

/// The parts for the children of one parent, if it has any. `digests` are those of the parent's changes.
pub(super) fn parts(
    collection: &Collection,
    salt: u128,
    parent: &ShardChanges,
    digests: &[Digest],
) -> Vec<(Part, Digest)> {
    let Some(shards) = collection.splitting_into() else { return Vec::new() };
    let mut children = BTreeMap::<u32, (Vec<_>, Vec<_>)>::new();
    for (change, &digest) in parent.changes.iter().zip(digests) {
        let index = ShardId::index_of(change.id().as_str(), shards);
        children.entry(index).or_default().extend([(change.clone(), digest)]);
    }
    // A child may have all of its parent's changes, and their parts must still have different names.
    let salt = salt.wrapping_add(1);
    let part = |(index, (changes, digests))| {
        let share = ShardChanges { restores: None, author: parent.author.clone(), changes };
        let part = Part::new(collection, ShardId::after_split(index, shards), salt, vec![share]);
        (part, Digest::of_set(digests))
    };
    children.into_iter().map(part).collect()
}

impl Split {
    /// Whether the parts are for the shards that the collection writes to now.
    pub fn fits(&self, collection: &Collection) -> bool {
        let shards = self.parts.iter().map(|(part, _)| part.shard.shard);
        shards.clone().all(|shard| collection.writes_to(shard)) && collection.is_reached_by(shards)
    }

    /// The same write with parts that fit, after a split has begun or ended.
    pub fn cut_again(self, collection: &Collection, salt: u128) -> Result<Self> {
        let mut write = Write::default();
        let mut generations =
            self.parts.chunk_by(|a, b| a.0.shard.shard.split_into() == b.0.shard.shard.split_into());
        for (part, _) in generations.next().unwrap_or_default() {
            for share in part.decode()?.shares {
                write.author = share.author;
                write.changes.extend(share.changes);
            }
        }
        let Self { parts, steps, digest, .. } = Self::new(collection, write, salt);
        assert_eq!(digest, self.digest, "the parts of one generation hold the whole write");
        Ok(Self { parts, steps, ..self })
    }
}

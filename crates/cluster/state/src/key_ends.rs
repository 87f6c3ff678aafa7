//! How far each signing key may have signed for a collection. No rule reads any of this: it goes into archives
//! and the list of signers, so that a stolen key can't sign for the time after its retirement.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::Snapshot;
use tideline_signature::PublicKey;

use crate::{ClusterState, Collection, KeyEnd, KeyEnds, Origin, SignerRecord};

impl Origin {
    /// The end of one of the archive's keys, of which nothing more is known.
    pub fn unknown_end(&self) -> KeyEnd {
        let &Self { last_write, chain, .. } = self;
        KeyEnd { last_write, chain, in_use_through: Snapshot(0), retired_at: None }
    }
}

impl Collection {
    /// The keys that came with the collection's archive, and their ends.
    pub fn inherited_ends(&self) -> impl Iterator<Item = (&PublicKey, KeyEnd)> {
        self.origin.iter().flat_map(move |origin| {
            // A seal always names the key that made it.
            let in_use_through = if origin.signers.len() == 1 { origin.through } else { Snapshot(0) };
            let unstated = KeyEnd { in_use_through, ..origin.unknown_end() };
            origin.signers.iter().map(move |key| (key, self.key_ends.get(key).copied().unwrap_or(unstated)))
        })
    }
}

impl ClusterState {
    /// The ends of all keys that an archive of the collection would name.
    pub fn key_ends_for(&self, collection: &Collection) -> KeyEnds {
        let mut ends: BTreeMap<_, _> = collection.inherited_ends().map(|(key, end)| (*key, end)).collect();
        let through = collection.origin.as_ref().map_or(self.position, |it| it.through.max(self.position));
        for (key, signer) in self.signers() {
            let retired_at = self.retired_at(signer);
            let in_use_through = match self.was_retired_before(collection, key) {
                true => Snapshot(0),
                false => self.doubted_after(signer).or(retired_at).unwrap_or(through),
            };
            let end = match ends.get(key).filter(|end| self.is_of_lost_log(collection, signer, end)) {
                Some(end) => KeyEnd {
                    in_use_through: in_use_through.max(end.in_use_through),
                    retired_at: end.retired_at.and(end.retired_at.max(retired_at)),
                    ..*end
                },
                None => {
                    let &Collection { last_write, chain, .. } = collection;
                    KeyEnd { last_write, chain, in_use_through, retired_at }
                }
            };
            ends.insert(*key, end);
        }
        ends
    }

    /// Whether an archive says of a key in use here that it was retired, by a rotation that this log has lost.
    pub fn has_lost_a_rotation(&self, ends: &KeyEnds) -> bool {
        let retired = ends.iter().filter(|(_, end)| end.retired_at.is_some());
        retired.filter_map(|(key, _)| self.signer(key)).any(|signer| !self.is_retired(signer))
    }

    /// Whether a retired key of this cluster has another end in a restored collection, because the cluster
    /// kept the key when it lost the log that the archive is from.
    pub fn is_of_lost_log(&self, collection: &Collection, signer: &SignerRecord, end: &KeyEnd) -> bool {
        let (Some(retired_at), Some(origin)) = (self.retired_at(signer), &collection.origin) else {
            return false;
        };
        // A key that was still in use at the restore has outlasted the archive.
        if retired_at > collection.made_at() {
            return false;
        }
        let is_stated = end.in_use_through > Snapshot(0);
        if let Some(ends_at) = end.retired_at {
            return ends_at != retired_at || (is_stated && end.in_use_through != retired_at);
        }
        // This log would have given the key an end if it had been retired by then.
        if is_stated {
            return end.in_use_through.max(end.last_write) >= retired_at;
        }
        // An archive that this log made after the rotation would name the newer key that sealed it.
        let mut known = origin.signers.iter().filter_map(|key| self.signer(key));
        let is_ahead = origin.through > collection.made_at();
        origin.through > retired_at && (is_ahead || !known.any(|it| it.since > retired_at))
    }

    /// Whether a key of this cluster was retired before the collection came from another log. The collection's
    /// old snapshots then have another log's numbers, which can't be compared with the key's rotation.
    pub fn was_retired_before(&self, collection: &Collection, key: &PublicKey) -> bool {
        let retired_at = self.signer(key).and_then(|signer| self.retired_at(signer));
        let (Some(retired_at), Some(origin)) = (retired_at, &collection.origin) else { return false };
        let is_disowned = |end: &KeyEnd| end.in_use_through < retired_at && end.retired_at.is_some();
        retired_at < collection.made_at()
            && (!origin.signers.contains(key) || collection.key_ends.get(key).is_some_and(is_disowned))
    }

    /// The snapshot after which the key may have been retired by a rotation that an older program forgot.
    pub fn doubted_after(&self, signer: &SignerRecord) -> Option<Snapshot> {
        let first_known = self.earlier_rotations.first().copied().unwrap_or(self.rotated_at);
        // Before version 4 a node made its next key only when it had something to sign, so that a rotation
        // could leave no trace. Leader epochs come with that version.
        let was_at_4 =
            self.leader_epochs.iter().filter_map(|it| it.latest.front()).any(|(at, _)| *at < first_known);
        let is_doubted =
            signer.since < first_known && (!was_at_4 || self.has_new_key(signer.since, first_known));
        is_doubted.then_some(signer.since)
    }

    /// Whether some node replaced its key between these two positions, as all do after a rotation.
    fn has_new_key(&self, after: Snapshot, before: Snapshot) -> bool {
        let keys = || self.signers.values().filter(|it| it.since < before);
        let mut nodes: BTreeSet<_> = keys().filter(|it| it.since <= after).map(|it| &it.node).collect();
        keys().filter(|it| it.since > after).any(|it| !nodes.insert(&it.node))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tideline_model::Version;
    use tideline_signature::SecretKey;

    use super::*;
    use crate::LeaderEpoch;

    /// Whether the first key is doubted. A letter is a new key of that node, `4` the raise to that version, and
    /// `|` a rotation. At `-`, a program up to 0.3.0 forgets all rotations but the last.
    fn is_doubted(steps: &str) -> bool {
        let mut state = ClusterState::default();
        for (place, step) in (1..).zip(steps.chars()) {
            let at = Snapshot(place.into());
            match step {
                '4' => {
                    state.version = Version::V4;
                    state.begin_leader_epoch(at, LeaderEpoch(1));
                }
                '|' => _ = state.rotate_signers(at, at),
                '-' => state.earlier_rotations = Arc::default(),
                node => {
                    let key = SecretKey::from_seed(&[place; 32]).public();
                    Arc::make_mut(&mut state.signers)
                        .insert(key, SignerRecord { node: node.into(), since: at });
                }
            }
        }
        state.doubted_after(state.signers.values().min_by_key(|it| it.since).unwrap()).is_some()
    }

    #[test]
    fn a_key_is_doubted_only_if_its_rotation_may_have_been_forgotten() {
        for steps in ["a4|a|-a", "ab4|b|-b", "a||4a", "a|4a|a"] {
            assert!(is_doubted(steps), "{steps}");
        }
        for steps in ["aa", "ab4|-ab", "a4|-a|a", "a4|a|a", "a4a|a"] {
            assert!(!is_doubted(steps), "{steps}");
        }
    }
}

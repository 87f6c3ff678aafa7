//! The list of a cluster's signing keys, and what a verifier may trust each of them for.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::ChainMask;
use tideline_model::{Digest, Error, Result, Snapshot};
use utoipa::ToSchema;

use crate::known_history::{Doubt, GONE, is_among, name_digest};
use crate::{ArchivedPast, KnownHistory, ProductionPage, Receipt, Seal};

/// The public keys that sign this cluster's receipts, or that once did.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SignerList {
    pub signers: Vec<SignerBody>,
    /// The snapshot of the last rotation. No retired key has signed for a later one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub rotated_at: Option<Snapshot>,
    /// The collections that have not changed since the last rotation. Only lists up to 0.6.0 have this.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unchanged: Vec<HistoryEnd>,
    /// The nodes that have no key in use yet, because they are down. A later list will have theirs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub awaited: Vec<String>,
    /// The past of each collection for which a retired key may have signed. Lists up to 0.3.0 lack this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub histories: Option<Vec<KnownHistory>>,
}

/// A public key that receipts can be verified with.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SignerBody {
    pub key: String,
    /// The node that owns the key. Absent for a key that came with a restored collection.
    pub node: Option<String>,
    /// Whether the key no longer signs in this cluster. What it has signed stays valid.
    pub retired: bool,
    /// The snapshot of the rotation that retired the key. Where this is absent, `rotated_at` counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub retired_at: Option<Snapshot>,
    /// The retired key is known not to have been retired before this snapshot. That is `retired_at`, unless
    /// an earlier rotation may have been forgotten. Lists up to 0.4.0 lack this.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub in_use_through: Option<Snapshot>,
    /// The collections, each as a digest of its name, that came from elsewhere after the key was retired.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub retired_before: Vec<String>,
    /// For a key with a node, the archives from a lost log, in which it may have signed beyond `retired_at`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub in_lost_logs: Vec<HistoryEnd>,
    /// For a key without a node, the archives that it came with. It is valid for no other collection.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub came_with: Vec<HistoryEnd>,
}

/// Says that from some snapshot on, a collection had this hash chain.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HistoryEnd {
    /// A digest of the collection's name. The list goes to the other side of one case, who should
    /// not read the names of the other cases in it.
    pub collection: String,
    #[schema(value_type = u64)]
    pub since: Snapshot,
    /// It is masked, except in lists up to 0.6.0.
    pub chain: String,
    /// For a key's archive: the key is known not to have been retired before this snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub in_use_through: Option<Snapshot>,
    /// For a key's archive: the key is known to have been retired by this snapshot.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub retired_at: Option<Snapshot>,
}

/// What a list shows of a key at some snapshot, from the worst to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyUse {
    RetiredBy(Snapshot),
    Unknown,
    InUse,
}

impl KeyUse {
    fn at(at: Snapshot, in_use_through: Option<Snapshot>, retired_at: Option<Snapshot>) -> Self {
        match retired_at {
            Some(retired_at) if at > retired_at => Self::RetiredBy(retired_at),
            _ if Some(at) <= in_use_through => Self::InUse,
            _ => Self::Unknown,
        }
    }
}

impl HistoryEnd {
    pub fn new(collection: &str, since: Snapshot, chain: Digest, mask: ChainMask) -> Self {
        let (collection, chain) = (name_digest(collection), mask.apply(since, chain).to_string());
        Self { collection, since, chain, in_use_through: None, retired_at: None }
    }

    fn key_use(&self, at: Snapshot) -> KeyUse {
        KeyUse::at(at, self.in_use_through, self.retired_at)
    }

    fn is_of(&self, collection: &str) -> bool {
        self.collection == name_digest(collection)
    }

    /// A chain that is unknown can only be this one at the very snapshot of its write.
    fn contradicts(&self, collection: &str, at: Snapshot, chain: ArchivedChain) -> bool {
        let is_same = || chain.map_or(at == self.since, |(chain, mask)| mask.recognises(&self.chain, chain));
        self.is_of(collection) && at >= self.since && !is_same()
    }
}

/// A hash chain, and the mask by which to recognise it in a list. Without an archive, neither is known.
type ArchivedChain = Option<(Digest, ChainMask)>;

/// What a list says of the part of a receipt and a seal that rests on a retired key alone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Confirmation {
    /// The cluster had those writes and settings, or nothing rests on such a key.
    Confirmed,
    /// The list is from a version that confirmed no histories.
    ListTooOld,
    /// The list can neither confirm nor refute it, for this reason.
    Undecided(&'static str),
}

impl SignerList {
    /// Fails unless the receipt's key could sign for its collection and snapshot, and says whether the key
    /// is known to have been in use then.
    pub fn check_receipt(&self, receipt: &Receipt, past: Option<ArchivedPast>) -> Result<KeyUse> {
        let Receipt { signer, collection, snapshot, .. } = receipt;
        let chain = past.map(|past| (past.chains[snapshot], self.mask_for(past)));
        Ok(self.signer("receipt", signer, collection, *snapshot, chain)?.1)
    }

    /// The numbers of the writes that the list has a digest for, in any collection of this name.
    pub fn listed_writes(&self, collection: &str) -> impl Iterator<Item = Snapshot> {
        self.histories_of(collection).flat_map(|history| &history.writes).map(|(number, _)| *number)
    }

    /// The histories of the collections that have had this name, newest first.
    fn histories_of(&self, collection: &str) -> impl Iterator<Item = &KnownHistory> {
        self.histories.iter().flatten().filter(move |history| history.is_of(collection))
    }

    fn mask_for(&self, past: ArchivedPast) -> ChainMask {
        self.histories_of(&past.seal.collection).next().map_or(past.mask, |it| it.anchored(past).mask)
    }

    pub fn is_in_use(&self, key: &str) -> bool {
        self.signers.iter().any(|signer| signer.key == key && !signer.retired)
    }

    /// Whether the key is one of this list's own cluster, and that has taken the sealed collection from the seal's.
    pub fn is_of_a_taker(&self, key: &str, seal: &Seal) -> bool {
        let entry = |key| self.signers.iter().find(|it| it.key == key);
        entry(key).is_some_and(|it| it.node.is_some())
            && entry(&seal.signer)
                .is_some_and(|it| it.came_with.iter().any(|end| end.is_of(&seal.collection)))
    }

    /// Fails unless the page's key could have signed it, and returns that key's entry.
    pub fn check_production(&self, page: &ProductionPage) -> Result<&SignerBody> {
        Ok(self.signer("list", &page.signer, &page.collection, page.snapshot, None)?.0)
    }

    /// Fails unless the seal's key could have made it, and returns that key's entry.
    pub fn check_seal(&self, seal: &Seal) -> Result<&SignerBody> {
        Ok(self.signer("archive", &seal.signer, &seal.collection, seal.through, None)?.0)
    }

    /// Like [`Self::check_seal`], but it also fails if the archive has writes that its key can't have seen.
    pub fn check_archive(&self, past @ ArchivedPast { seal, .. }: ArchivedPast) -> Result<&SignerBody> {
        let chain = Some((seal.chain.parse()?, self.mask_for(past)));
        let (signer, _) = self.signer("archive", &seal.signer, &seal.collection, seal.through, chain)?;
        let ends = match signer {
            SignerBody { node: None, came_with, .. } => &came_with[..],
            SignerBody { retired: true, .. } => &self.unchanged,
            SignerBody { retired: false, .. } => &[],
        };
        if ends.iter().any(|end| end.contradicts(&seal.collection, seal.through, chain)) {
            return Err(untrusted("archive", &seal.signer, "it sealed writes that the cluster doesn't have"));
        }
        Ok(signer)
    }

    /// Compares all that rests on a retired key alone with the cluster's past, since the key may have been
    /// stolen. It fails if the two contradict each other. The receipt must have the archive's hash chain.
    pub fn check_history(&self, receipt: &Receipt, past: ArchivedPast) -> Result<Confirmation> {
        let seal = past.seal;
        let inherited = self.check_inherited(receipt, ArchivedPast { mask: self.mask_for(past), ..past })?;
        let is_retired = |key: &str| self.signers.iter().any(|signer| signer.key == key && signer.retired);
        let doubts_seal = is_retired(&seal.signer);
        let is_sealed = receipt.snapshot <= seal.through && !is_among(receipt.snapshot, &seal.lost);
        let doubts_receipt = is_retired(&receipt.signer) && (doubts_seal || !is_sealed);
        if !doubts_seal && !doubts_receipt {
            return Ok(inherited);
        }
        if self.histories.is_none() {
            return Ok(Confirmation::ListTooOld);
        }
        let checks = |history: Option<&KnownHistory>| {
            let history = history.ok_or(Doubt::Unknown(GONE));
            let of_seal = || history.and_then(|it| it.confirm_seal(it.anchored(past)));
            let of_receipt =
                || history.and_then(|it| it.confirm_snapshot(receipt.snapshot, it.anchored(past)));
            let of_seal = doubts_seal.then(|| ("archive", &seal.signer, of_seal()));
            of_seal.into_iter().chain(doubts_receipt.then(|| ("receipt", &receipt.signer, of_receipt())))
        };
        if self.histories_of(&seal.collection).any(|it| checks(Some(it)).all(|check| check.2.is_ok())) {
            return Ok(inherited);
        }
        let mut confirmation = inherited;
        // A dropped collection refutes nothing, since a restored one may have had its name and numbers, and left no history.
        let live = self.histories_of(&seal.collection).find(|history| !history.is_dropped());
        for (what, key, outcome) in checks(live) {
            match outcome {
                Ok(()) => {}
                Err(Doubt::Contradicted(reason)) => return Err(untrusted(what, key, reason)),
                Err(Doubt::Unknown(reason)) => confirmation = Confirmation::Undecided(reason),
            }
        }
        Ok(confirmation)
    }

    /// Fails if the receipt's key came with an archive, and the receipt is for writes after its restore.
    fn check_inherited(
        &self,
        Receipt { signer: key, collection, snapshot, .. }: &Receipt,
        past: ArchivedPast,
    ) -> Result<Confirmation> {
        let chain = Some((past.chains[snapshot], past.mask));
        let mut ends = self.signers.iter().filter(|signer| signer.key == *key).flat_map(|it| &it.came_with);
        if !ends.any(|end| end.contradicts(collection, *snapshot, chain)) {
            return Ok(Confirmation::Confirmed);
        }
        // A later archive of the same key may have been restored before, and then dropped.
        if self.histories_of(collection).next().is_some_and(|history| is_among(*snapshot, &history.lost)) {
            return Ok(Confirmation::Undecided(GONE));
        }
        Err(untrusted("receipt", key, "it came with an archive, and signed for writes after that archive"))
    }

    fn signer(
        &self,
        what: &str,
        key: &str,
        collection: &str,
        at: Snapshot,
        chain: ArchivedChain,
    ) -> Result<(&SignerBody, KeyUse)> {
        let refuse = |reason: &str| Err(untrusted(what, key, reason));
        let Some(signer) = self.signers.iter().find(|signer| signer.key == key) else {
            return refuse("it is not in the list");
        };
        let key_use = match signer.node {
            Some(_) => self.use_of_own(signer, collection, at, chain),
            None if signer.came_with.is_empty() => {
                return refuse(
                    "it came with an archive, and the list doesn't say which. Ask for a newer list",
                );
            }
            None => match signer.came_with.iter().find(|end| end.is_of(collection)) {
                Some(end) => end.key_use(at),
                None => return refuse("it came with the archive of another collection"),
            },
        };
        match key_use {
            KeyUse::RetiredBy(end) => {
                refuse(&format!("it signed for snapshot {at}, but was retired by {end}"))
            }
            _ => Ok((signer, key_use)),
        }
    }

    fn use_of_own(
        &self,
        signer: &SignerBody,
        collection: &str,
        at: Snapshot,
        chain: ArchivedChain,
    ) -> KeyUse {
        let Some(retired_at) = signer.retired_at.or(self.rotated_at).filter(|_| signer.retired) else {
            return if signer.retired { KeyUse::Unknown } else { KeyUse::InUse };
        };
        let came_later = signer.retired_before.contains(&name_digest(collection));
        let unstated = || (!self.may_lack_rotation_before(retired_at)).then_some(retired_at);
        let in_use_through = signer.in_use_through.or_else(unstated).filter(|_| !came_later);
        let in_this_log = KeyUse::at(at, in_use_through, Some(retired_at));
        let covers = |end: &&HistoryEnd| end.is_of(collection) && !end.contradicts(collection, at, chain);
        signer.in_lost_logs.iter().filter(covers).map(|end| end.key_use(at)).fold(in_this_log, KeyUse::max)
    }

    /// Whether one node has two keys that end at this rotation, so that another may have come between them.
    fn may_lack_rotation_before(&self, rotation: Snapshot) -> bool {
        let ends_there = |it: &&SignerBody| it.retired && it.retired_at.or(self.rotated_at) == Some(rotation);
        let mut nodes = BTreeSet::new();
        !self
            .signers
            .iter()
            .filter(ends_there)
            .filter_map(|it| it.node.as_ref())
            .all(|node| nodes.insert(node))
    }
}

fn untrusted(what: &str, key: &str, reason: &str) -> Error {
    Error::invalid(format!("the {what}'s key, {key}, is not a trusted one: {reason}"))
}

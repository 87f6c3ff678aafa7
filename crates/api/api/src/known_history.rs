//! What a cluster says of a collection's past, so that an old backup need not be taken on the word
//! of a retired key.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::scope_chain::{ChainMask, ScopeKeys};
use tideline_model::{Digest, Schema, Snapshot};
use utoipa::ToSchema;

use crate::Seal;

/// A collection's settings, and its hash chain at each snapshot from `since` up to `through`. All of
/// it is in digests, because the list goes to the other side of one case. Those of attributes and chains are masked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KnownHistory {
    pub collection: String,
    /// One digest for the settings that never change, and one for each attribute.
    pub settings: Vec<String>,
    /// It is 0, unless the cluster could not list the earlier writes.
    #[schema(value_type = u64)]
    pub since: Snapshot,
    #[schema(value_type = u64)]
    pub through: Snapshot,
    /// The first and last of each run of snapshots that may have shown writes which the collection lacks.
    #[schema(value_type = Vec<Vec<u64>>)]
    pub lost: Vec<(Snapshot, Snapshot)>,
    /// Each write's number and a digest of the chain after it, in ascending order.
    #[schema(value_type = Vec<(u64, String)>)]
    pub writes: Vec<(Snapshot, String)>,
    /// The first and last of the snapshots for which `writes` has only those at which a backup was sealed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u64>>)]
    pub gap: Option<(Snapshot, Snapshot)>,
}

/// What an archive shows of a collection's past, once its writes have been found to lead to its seal.
#[derive(Clone, Copy)]
pub struct ArchivedPast<'a> {
    pub seal: &'a Seal,
    pub mask: ChainMask,
    /// The hash chain at the receipts' snapshots, and at the [`crate::SignerList::listed_writes`].
    pub chains: &'a BTreeMap<Snapshot, Digest>,
}

impl KnownHistory {
    /// A history with the `listed` writes, on which `mask` must be anchored.
    pub fn new(
        (name, schema, keys): (&str, &Schema, Option<&ScopeKeys>),
        through: Snapshot,
        listed: BTreeMap<Snapshot, Digest>,
        mask: ChainMask,
    ) -> Self {
        let attributes = schema.attributes.iter().filter_map(|attribute| {
            let added = keys.and_then(|keys| keys.added_at(attribute.0)).unwrap_or_default();
            Some(mask.apply(mask.anchor()?.max(added), setting_digest(name, attribute)))
        });
        let settings = [fixed_settings_digest(name, schema)].into_iter().chain(attributes);
        let writes =
            listed.into_iter().map(|(number, chain)| (number, chain_digest(mask.apply(number, chain))));
        Self {
            collection: name_digest(name),
            settings: settings.map(|digest| digest.to_string()).collect(),
            since: Snapshot(0),
            through,
            lost: Vec::new(),
            writes: writes.collect(),
            gap: None,
        }
    }

    pub(crate) fn is_of(&self, collection: &str) -> bool {
        self.collection == name_digest(collection)
    }

    /// Whether the collection has been dropped. A live one's gap begins after snapshot 0.
    pub(crate) fn is_dropped(&self) -> bool {
        self.gap.is_some_and(|(first, _)| first == Snapshot(0))
    }

    /// The same past, with the mask that this history's digests have.
    pub(crate) fn anchored<'a>(&self, past: ArchivedPast<'a>) -> ArchivedPast<'a> {
        let listed = self.writes.iter().map(|&(number, _)| (number, past.chains[&number]));
        ArchivedPast { mask: past.mask.anchored(listed), ..past }
    }

    /// Fails unless the seal has the collection's settings and ends at one of its writes. The end counts
    /// even for an earlier receipt, since an invented purge could take a hit away.
    pub(crate) fn confirm_seal(&self, ArchivedPast { seal, mask, .. }: ArchivedPast) -> Result<(), Doubt> {
        let chain = seal.chain.parse().map_err(|_| Doubt::Contradicted("it sealed no hash chain"))?;
        self.confirm(seal.last_write, chain, mask)?;
        let schema = seal.settings.clone().into_schema();
        // Without a write there is no key to mask attributes with, and no answer that depends on them.
        let attributes = schema.attributes.iter().filter(|_| chain != Digest::default());
        let mut settings = attributes
            .map(|attribute| setting_digest(&seal.collection, attribute))
            .chain([fixed_settings_digest(&seal.collection, &schema)]);
        if !settings.all(|digest| mask.forms(digest).any(|form| self.settings.contains(&form.to_string()))) {
            self.require_kept(seal.through)?;
            return Err(Doubt::Contradicted("it sealed settings that the cluster doesn't have"));
        }
        Ok(())
    }

    /// Fails unless the archive has the chain that a receipt's snapshot had.
    pub(crate) fn confirm_snapshot(&self, snapshot: Snapshot, past: ArchivedPast) -> Result<(), Doubt> {
        self.require_kept(snapshot)?;
        // The archive leads from that chain to the seal's, so it is enough that the seal is confirmed.
        if self.leaves_out(snapshot) && snapshot <= past.seal.last_write {
            return Ok(());
        }
        self.confirm(snapshot, past.chains[&snapshot], past.mask)
    }

    fn leaves_out(&self, at: Snapshot) -> bool {
        is_among(at, self.gap.as_slice()) && self.writes.iter().all(|(number, _)| *number != at)
    }

    fn confirm(&self, at: Snapshot, chain: Digest, mask: ChainMask) -> Result<(), Doubt> {
        if self.leaves_out(at) {
            return Err(Doubt::Unknown(
                "the cluster has no record of a backup at that snapshot. Ask for a new backup",
            ));
        }
        if at < self.since {
            return Err(Doubt::Unknown(
                "the list doesn't reach back that far. Ask for a newer list, or for a new backup",
            ));
        }
        let is_listed = match self.writes.iter().rfind(|(number, _)| *number <= at) {
            Some((_, listed)) => mask.forms(chain).any(|form| chain_digest(form) == *listed),
            None => chain == Digest::default(),
        };
        if at > self.through || !is_listed {
            self.require_kept(at)?;
            return Err(Doubt::Contradicted("it vouches for a history that the cluster doesn't have"));
        }
        Ok(())
    }

    /// Fails if the collection may have had other writes at that snapshot than the cluster now knows of.
    fn require_kept(&self, at: Snapshot) -> Result<(), Doubt> {
        if at > self.through || is_among(at, &self.lost) { Err(Doubt::Unknown(GONE)) } else { Ok(()) }
    }
}

/// Why a list doesn't confirm what a retired key has signed.
#[derive(Clone, Copy)]
pub(crate) enum Doubt {
    Contradicted(&'static str),
    /// An honest backup and an invented one look the same to this list.
    Unknown(&'static str),
}

pub(crate) const GONE: &str = "the list has no such collection at that snapshot, as happens after a drop. Use the \
    last list from before the drop, or ask the operator to restore a backup that they trust and then take a \
    new list";

pub(crate) fn is_among(at: Snapshot, ranges: &[(Snapshot, Snapshot)]) -> bool {
    ranges.iter().any(|&(first, last)| (first..=last).contains(&at))
}

/// What stands for a collection's name in the list of signers.
pub fn name_digest(collection: &str) -> String {
    Digest::of_fields(["tideline collection", collection].map(str::as_bytes)).to_string()
}

/// A forger would have to match a given digest, so 128 bits are enough.
fn chain_digest(chain: Digest) -> String {
    format!(
        "{:.32}",
        Digest::of_fields(["tideline chain", &chain.to_string()].map(str::as_bytes)).to_string()
    )
}

fn fixed_settings_digest(collection: &str, schema: &Schema) -> Digest {
    let Schema { dimensions, metric, attributes: _, cluster_by, model, token_rule } = schema;
    match token_rule.unless_first() {
        None => setting_digest(collection, (dimensions, metric, cluster_by, model)),
        Some(rule) => setting_digest(collection, (dimensions, metric, cluster_by, model, rule)),
    }
}

fn setting_digest(collection: &str, setting: impl Serialize) -> Digest {
    let json = serde_json::json!(setting).to_string();
    Digest::of_fields(["tideline setting", collection, &json].map(str::as_bytes))
}

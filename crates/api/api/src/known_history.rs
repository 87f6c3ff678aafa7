//! What a cluster says of a collection's past, so that an old backup need not be taken on the word
//! of a retired key.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Schema, Snapshot};
use utoipa::ToSchema;

use crate::{Receipt, Seal};

/// A collection's settings, and its hash chain at each snapshot from `since` up to `through`. All of
/// it is in digests, because the list goes to the other side of one case.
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

impl KnownHistory {
    /// A history without any write.
    pub fn new(
        collection: &str,
        schema: &Schema,
        through: Snapshot,
        lost: Vec<(Snapshot, Snapshot)>,
    ) -> Self {
        let (settings, collection) = (settings_digests(collection, schema), name_digest(collection));
        Self { collection, settings, since: Snapshot(0), through, lost, writes: Vec::new(), gap: None }
    }

    pub fn add_write(&mut self, number: Snapshot, chain: Digest) {
        self.writes.push((number, chain_digest(&chain.to_string())));
    }

    pub(crate) fn is_of(&self, collection: &str) -> bool {
        self.collection == name_digest(collection)
    }

    /// Fails unless the seal has the collection's settings and ends at one of its writes. The end counts
    /// even for an earlier receipt, since an invented purge could take a hit away.
    pub(crate) fn confirm_seal(&self, seal: &Seal) -> Result<(), Doubt> {
        self.confirm(seal.last_write, &seal.chain)?;
        let settings = settings_digests(&seal.collection, &seal.settings.clone().into_schema());
        if !settings.iter().all(|digest| self.settings.contains(digest)) {
            self.require_kept(seal.through)?;
            return Err(Doubt::Contradicted("it sealed settings that the cluster doesn't have"));
        }
        Ok(())
    }

    /// Fails unless the receipt has the chain that its snapshot had.
    pub(crate) fn confirm_receipt(&self, receipt: &Receipt, seal: &Seal) -> Result<(), Doubt> {
        self.require_kept(receipt.snapshot)?;
        // The archive leads from the receipt's chain to the seal's, so it is enough that the seal is confirmed.
        if self.leaves_out(receipt.snapshot) && receipt.snapshot <= seal.last_write {
            return Ok(());
        }
        self.confirm(receipt.snapshot, &receipt.chain)
    }

    fn leaves_out(&self, at: Snapshot) -> bool {
        is_among(at, self.gap.as_slice()) && self.writes.iter().all(|(number, _)| *number != at)
    }

    fn confirm(&self, at: Snapshot, chain: &str) -> Result<(), Doubt> {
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
        let before_any = chain_digest(&Digest::default().to_string());
        let last = self.writes.iter().rfind(|(number, _)| *number <= at);
        if at > self.through || chain_digest(chain) != *last.map_or(&before_any, |(_, digest)| digest) {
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
fn chain_digest(chain: &str) -> String {
    format!("{:.32}", Digest::of_fields(["tideline chain", chain].map(str::as_bytes)).to_string())
}

/// Attributes can be added, so an old seal may have only some of these.
fn settings_digests(collection: &str, schema: &Schema) -> Vec<String> {
    let Schema { dimensions, metric, attributes, cluster_by, model, token_rule } = schema;
    let fixed = match token_rule.unless_first() {
        None => serde_json::json!([dimensions, metric, cluster_by, model]),
        Some(rule) => serde_json::json!([dimensions, metric, cluster_by, model, rule]),
    };
    let all = [fixed].into_iter().chain(attributes.iter().map(|attribute| serde_json::json!(attribute)));
    let digest = |json: &str| Digest::of_fields(["tideline setting", collection, json].map(str::as_bytes));
    all.map(|setting| digest(&setting.to_string()).to_string()).collect()
}

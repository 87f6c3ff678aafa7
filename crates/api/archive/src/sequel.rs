//! Decides whether a cluster's collection continues the history in an archive. Nothing of another history may be
//! stored there, even for a moment.

use anyhow::{Result, bail, ensure};
use tideline_api::{KeyEndBody, Seal};
use tideline_model::Snapshot;

use crate::block::Block;
use crate::copier::Copier;
use crate::reader::Reader;
use crate::wire::Stretch;

/// Fails unless the sealed collection has the archive's hash chain at the archive's last write, and its signing keys
/// and attributes. Positions jump at a force, so a higher one shows none of that. The module `ownership` sees to the holds.
pub async fn require_sequel(old: &Reader, seal: &Seal, copier: &Copier<'_>) -> Result<()> {
    let (location, collection) = (old.location(), &seal.collection);
    let refusal =
        format!("{location} holds another history of {collection} than the cluster, and was left as it was");
    let is_later = old.seal().through <= seal.through;
    ensure!(old.seal().created == seal.created && is_later, refusal);
    if let Some(record) = record_missing_from(seal, old) {
        bail!("{refusal}: only the archive has {record}. Back up into a new one");
    }
    // The new seal vouches for the old files without reading them.
    ensure!(
        seal.signers.contains(&old.seal().signer),
        "{refusal}: a key that the cluster doesn't know has signed it"
    );
    ensure!(old.seal().chain == seal.chain || has_history_of(old, seal, copier).await?, refusal);
    Ok(())
}

/// Whether the cluster's collection now has the archive's hash chain at the archive's last write.
pub async fn has_history_of(archived: &Reader, seal: &Seal, copier: &Copier<'_>) -> Result<bool> {
    let Some(last) = archived.runs().iter().max_by_key(|run| run.last_write) else { return Ok(true) };
    let (after, through) = (Snapshot(last.last_write.0.saturating_sub(1)), last.last_write);
    let mut request =
        copier.first_page(Stretch { partition: last.partition, after, through }, seal.last_write);
    // A large write comes in pieces. If the shards have changed, some of those may have no id of the partition.
    loop {
        let page = copier.page(request.clone()).await?;
        if let Some(block) = Block::list(&page.attachments[0])?.pop() {
            let chain = block.heads(&seal.settings.clone().into_schema())?[0].at.chain;
            return Ok(chain.to_string() == archived.seal().chain);
        }
        if page.header.through_id <= request.after_id {
            return Ok(false);
        }
        (request.stretch.after, request.after_id) = (page.header.through, page.header.through_id);
    }
}

/// Describes something that an archive records beside the writes, and that would be lost with its manifest.
fn record_missing_from(seal: &Seal, old: &Reader) -> Option<String> {
    if let Some(key) = old.seal().signers.iter().find(|key| !seal.signers.contains(key)) {
        return Some(format!("the signing key {key}"));
    }
    if seal.settings.token_rule != old.seal().settings.token_rule {
        return Some(format!("the token rule {}", u32::from(old.schema().token_rule)));
    }
    let attributes = seal.settings.clone().into_schema().attributes;
    if let Some((name, _)) =
        old.schema().attributes.iter().find(|(name, kind)| attributes.get(*name) != Some(kind))
    {
        return Some(format!("the attribute {name}"));
    }
    let (old_ends, ends) = (old.seal().ends_of_keys()?, seal.ends_of_keys()?);
    let mut retired = old_ends.iter().filter(|(_, end)| end.retired_at.is_some());
    // After the restore of an archive without ends, a key is unknown, and not in use again.
    let is_in_use = |end: &KeyEndBody| end.retired_at.is_none() && end.in_use_through > Snapshot(0);
    let (key, _) = retired.find(|(key, _)| ends.get(*key).is_some_and(is_in_use))?;
    Some(format!("the retirement of the signing key {key}"))
}

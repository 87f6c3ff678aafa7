//! Decides whether an archive's signature is one to restore from.
//!
//! Whoever can write to an archive can put another in its place, and sign that with a key of their own. A restored
//! cluster would then vouch for the forgery with every receipt. So something outside the archive must know its signer.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tideline_api::{Ending, Seal, SignerList};
use tideline_client::Failover;

use crate::plan::repeat;

/// What is trusted, besides the keys that the cluster itself signs with.
#[derive(Clone, Debug, Default)]
pub struct Trust {
    pub keys: Vec<String>,
    /// The list of the cluster that made the archive. Its keys in use are trusted.
    pub list: Option<SignerList>,
    /// The signatures of the seals and endings that this user's own backups have stored.
    pub own_backups: BTreeSet<String>,
}

impl Trust {
    /// Fails unless the ending of the backup with this seal is signed by a known key. A retired one will do, since an ending
    /// only keeps a collection from being restored unasked.
    pub async fn require_of_ending(&self, nodes: &Failover, ending: &Ending, seal: &Seal) -> Result<()> {
        let Ending { signer, signature, .. } = ending;
        if seal.signers.contains(signer) || self.keys.contains(signer) || self.own_backups.contains(signature)
        {
            return Ok(());
        }
        let own = repeat(nodes, |node| async move { node.signers().await }).await?;
        ensure!(
            self.list.iter().chain([&own]).flat_map(|list| &list.signers).any(|it| it.key == *signer),
            "its drop is recorded by a key that nothing here knows. Give its cluster's list of keys with --signers FILE, or \
             add --signer {signer}"
        );
        Ok(())
    }

    pub(crate) async fn require(&self, nodes: &Failover, seal: &Seal) -> Result<()> {
        let Seal { signer, signature, sealed_at, .. } = seal;
        if self.keys.contains(signer) || self.own_backups.contains(signature) {
            return Ok(());
        }
        let own = repeat(nodes, |node| async move { node.signers().await }).await?;
        let entries =
            Vec::from_iter(self.list.iter().chain([&own]).filter_map(|list| list.check_seal(seal).ok()));
        // A key may have been retired because it was stolen, so that outweighs an older list.
        let is_retired = own.signers.iter().any(|it| it.key == *signer && it.node.is_some() && it.retired);
        if !is_retired && entries.iter().any(|entry| !entry.retired) {
            return Ok(());
        }
        let doubt =
            if is_retired || !entries.is_empty() { "is no longer in use" } else { "nothing here knows" };
        bail!(
            "the archive of {sealed_at} is signed by a key that {doubt}, so anybody who could write to it may have made it. \
             Give its cluster's list of keys with --signers FILE. Or, if the backup printed this key or you trust the \
             archive's storage, add --signer {signer}"
        )
    }
}

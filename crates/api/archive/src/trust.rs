//! Decides whether an archive's signature is one to restore from.
//!
//! Whoever can write to an archive can put another in its place, and sign that with a key of their own. A restored
//! cluster would then vouch for the forgery with every receipt. So something outside the archive must know its signer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tideline_api::{AccessRecord, Ending, Seal, SignerList};
use tideline_client::Failover;
use tokio::sync::OnceCell;

use crate::plan::repeat;
use crate::reader::Reader;

/// What is trusted, besides the keys that the cluster itself signs with.
#[derive(Clone, Debug, Default)]
pub struct Trust {
    pub keys: Vec<String>,
    /// The list of the cluster that made the archive. Its keys in use are trusted.
    pub list: Option<Arc<SignerList>>,
    /// The signatures of the seals and endings that this user's own backups have stored.
    pub own_backups: Arc<BTreeSet<String>>,
    /// The cluster's own list, once it has been needed.
    pub own_list: Arc<OnceCell<SignerList>>,
}

impl Trust {
    /// The given list, if any, and then the cluster's.
    async fn lists(&self, nodes: &Failover) -> Result<(Vec<&SignerList>, &SignerList)> {
        let fetch = || repeat(nodes, |node| async move { node.signers().await });
        let own = self.own_list.get_or_try_init(fetch).await?;
        Ok((self.list.as_deref().into_iter().chain([own]).collect(), own))
    }

    /// Whether a record is the user's own, or is signed by a key that is named or in use.
    pub(crate) async fn is_in_use(&self, nodes: &Failover, signer: &String, signature: &str) -> Result<bool> {
        if self.keys.contains(signer) || self.own_backups.contains(signature) {
            return Ok(true);
        }
        let (lists, _) = self.lists(nodes).await?;
        let entries =
            lists.iter().flat_map(|list| &list.signers).filter(|it| it.key == *signer && it.node.is_some());
        let entries = Vec::from_iter(entries);
        Ok(!entries.is_empty() && entries.iter().all(|entry| !entry.retired))
    }

    pub(crate) async fn require_of_access(&self, nodes: &Failover, record: &AccessRecord) -> Result<()> {
        let AccessRecord { signer, signature, .. } = record;
        ensure!(
            self.is_in_use(nodes, signer, signature).await?,
            "the keys and grants are signed by a key that is not known to be in use. Give their cluster's list of keys \
             with --signers FILE, or add --signer {signer}"
        );
        Ok(())
    }

    /// Fails unless the ending of the backup with this seal is signed by a known key. A retired one will do, since an ending
    /// only keeps a collection from being restored unasked.
    pub async fn require_of_ending(&self, nodes: &Failover, ending: &Ending, seal: &Seal) -> Result<()> {
        let Ending { signer, signature, .. } = ending;
        if seal.signers.contains(signer) || self.keys.contains(signer) || self.own_backups.contains(signature)
        {
            return Ok(());
        }
        ensure!(
            self.lists(nodes).await?.0.iter().flat_map(|list| &list.signers).any(|it| it.key == *signer),
            "its drop is recorded by a key that nothing here knows. Give its cluster's list of keys with --signers FILE, or \
             add --signer {signer}"
        );
        Ok(())
    }

    /// A renewal's key is one that the stored seal has in use, so that seal vouches for it.
    pub(crate) async fn require(&self, nodes: &Failover, reader: &Reader) -> Result<()> {
        let seal @ Seal { signer, signature, sealed_at, .. } = reader.stored_seal();
        if self.keys.contains(signer) || self.own_backups.contains(signature) {
            return Ok(());
        }
        let (lists, own) = self.lists(nodes).await?;
        let entries = Vec::from_iter(lists.iter().filter_map(|list| list.check_seal(seal).ok()));
        // A key may have been retired because it was stolen, so that outweighs an older list.
        let is_retired = own.signers.iter().any(|it| it.key == *signer && it.node.is_some() && it.retired);
        if !is_retired && entries.iter().any(|entry| !entry.retired) {
            return Ok(());
        }
        // A closed collection gets no new seal after a rotation, only a new ending.
        if let Some(Ending { closure: Some(closure), signer, signature, .. }) = reader.sound_ending().await?
            && closure.vouches
            && self.is_in_use(nodes, &signer, &signature).await?
        {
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

//! Decides whether an archive's signature is one to restore from.
//!
//! Whoever can write to an archive can put another in its place, and sign that with a key of their own. A restored
//! cluster would then vouch for the forgery with every receipt. So something outside the archive must know its signer.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use tideline_api::{AccessRecord, Ending, KeyEndBody, Seal, SignerList};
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

/// The error for an ending that this key has signed.
#[derive(Debug)]
pub struct UnknownEnder(String);

impl std::fmt::Display for UnknownEnder {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "its drop is recorded by a key that nothing here knows. Give its cluster's list of keys with --signers FILE, or \
             add --signer {}",
            self.0
        )
    }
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

    /// Fails unless the ending of the backup with this seal is signed by a known key. One that has been retired since
    /// will do.
    pub async fn require_of_ending(&self, nodes: &Failover, ending: &Ending, seal: &Seal) -> Result<()> {
        let Ending { signer, signature, .. } = ending;
        // An ending is later than its seal.
        let was_retired = seal.ends.iter().flat_map(|it| it.get(signer)).any(|it| it.retired_at.is_some());
        ensure!(
            !was_retired || self.is_in_use(nodes, signer, signature).await?,
            "its ending is signed by a key that had been retired before its backup, and may be forged. To take it, add \
             --signer {signer}"
        );
        if seal.signers.contains(signer) || self.keys.contains(signer) || self.own_backups.contains(signature)
        {
            return Ok(());
        }
        ensure!(
            self.lists(nodes).await?.0.iter().flat_map(|list| &list.signers).any(|it| it.key == *signer),
            UnknownEnder(signer.clone())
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

/// Whether an earlier seal says nothing that the cluster's `own` contradicts, so that it is true whoever has signed it. Its holds
/// give way to those of an ending, and its documents are checked against its hash chain.
pub fn agrees_with(earlier: &Seal, own: &Seal) -> bool {
    let lost_by_then = |seal: &Seal| {
        let begun = seal.lost.iter().filter(|it| it.0 <= earlier.through);
        Vec::from_iter(begun.map(|it| (it.0, it.1.min(earlier.through))))
    };
    let is_true = |(key, end): (&String, &KeyEndBody)| {
        own.ends.as_ref().and_then(|ends| ends.get(key)).is_some_and(|known| {
            (end.last_write, &end.chain) == (known.last_write, &known.chain)
                && end.in_use_through <= known.in_use_through
        })
    };
    (
        earlier.version,
        earlier.created,
        earlier.last_write,
        &earlier.chain,
        &earlier.scopes,
        earlier.vague_through,
    ) == (own.version, own.created, own.last_write, &own.chain, &own.scopes, own.vague_through)
        && (earlier.model_sketch.is_empty() || earlier.model_sketch == own.model_sketch)
        && earlier.added_at.iter().all(|(name, at)| own.added_at.get(name) == Some(at))
        && earlier.through <= own.through
        && earlier.settings.clone().into_schema() == own.settings.clone().into_schema()
        && lost_by_then(earlier) == lost_by_then(own)
        && earlier.signers.iter().all(|key| own.signers.contains(key))
        && earlier.ends.as_ref().is_some_and(|ends| ends.iter().all(is_true))
}

#[cfg(test)]
mod tests {
    use tideline_model::Snapshot;

    use super::*;

    fn seal(through: u64, keys: &[&str]) -> Seal {
        let (last_write, through) = (Snapshot(5), Snapshot(through));
        let end = KeyEndBody { last_write, chain: "chain".into(), in_use_through: through, retired_at: None };
        Seal {
            last_write,
            through,
            chain: end.chain.clone(),
            lost: vec![(Snapshot(1), Snapshot(2))],
            signers: keys.iter().map(ToString::to_string).collect(),
            ends: Some(keys.iter().map(|it| (it.to_string(), end.clone())).collect()),
            ..Seal::default()
        }
    }

    #[test]
    fn a_stolen_key_can_add_nothing_to_a_seal_that_the_log_confirms() {
        fn end(seal: &mut Seal) -> &mut KeyEndBody {
            seal.ends.as_mut().unwrap().get_mut("old").unwrap()
        }
        let (honest, own) = (seal(7, &["old"]), seal(9, &["new", "old"]));
        assert!(agrees_with(&honest, &own));
        let forgeries: [fn(&mut Seal); 14] = [
            |it| it.created = Snapshot(1),
            |it| it.last_write = Snapshot(6),
            |it| it.through = Snapshot(10),
            |it| it.chain = "another".into(),
            |it| it.scopes = Some("invented".into()),
            |it| it.lost.clear(),
            |it| it.lost.push((Snapshot(3), Snapshot(4))),
            |it| it.settings.dimensions = Some(8),
            |it| it.model_sketch = vec![1],
            |it| it.signers.push("thief".into()),
            |it| it.ends = None,
            |it| it.ends = seal(7, &["old", "thief"]).ends,
            |it| end(it).in_use_through = Snapshot(10),
            |it| end(it).chain = "another".into(),
        ];
        for (index, forge) in forgeries.into_iter().enumerate() {
            let mut forged = honest.clone();
            forge(&mut forged);
            assert!(!agrees_with(&forged, &own), "forgery {index}");
        }
    }
}

//! Checks an archive's hash chain, and then has `tideline-verify` do receipts' searches again over its documents.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use tideline_api::{Seal, SignerList};
use tideline_model::{Digest, Snapshot};
use tideline_verify::{CheckedArchive, SavedAnswer, Verdict};

use crate::reader::BadKeys;
use crate::versions::Versions;
use crate::{Archive, Reader};

/// Gives each answer its verdict, which is an error unless the archive proves it right. The answers of one collection
/// share each reading of it. At most about `ids_in_memory` changes are held at once, and the rest wait in a temporary file.
pub async fn verify(
    answers: Vec<SavedAnswer>,
    archive: &Archive,
    trusted: Option<&SignerList>,
    ids_in_memory: NonZero<u64>,
) -> Vec<Result<Verdict>> {
    let (mut by_collection, mut verdicts) = (BTreeMap::<String, (Vec<_>, Vec<_>)>::new(), BTreeMap::new());
    for (place, answer) in answers.into_iter().enumerate() {
        match answer.receipt.check() {
            Ok(_) => {
                by_collection.entry(answer.receipt.collection.clone()).or_default().extend([(place, answer)])
            }
            Err(error) => _ = verdicts.insert(place, Err(error.into())),
        }
    }
    for (collection, (places, answers)) in by_collection {
        let verify = async {
            let (mut reader, answers) = (archive.reader(&collection).await?, Arc::<[_]>::from(answers));
            loop {
                match verify_collection(reader.clone(), answers.clone(), trusted, ids_in_memory).await {
                    Err(error) => reader = reader.successor(error).await?,
                    verified => return verified,
                }
            }
        };
        match verify.await {
            Ok(own) => verdicts.extend(places.into_iter().zip(own)),
            Err(error) => verdicts.extend(places.into_iter().map(|place| (place, Err(anyhow!("{error:#}"))))),
        }
    }
    verdicts.into_values().collect()
}

async fn verify_collection(
    reader: Reader,
    answers: Arc<[SavedAnswer]>,
    trusted: Option<&SignerList>,
    ids_in_memory: NonZero<u64>,
) -> Result<Vec<Result<Verdict>>> {
    reader.require_identity().await?;
    let has_keys = reader.idempotency_keys().await.context(BadKeys)?.is_some();
    let has_unsigned_keys = has_keys && !reader.signs_files();
    reader.require_files().await?;
    let scope_chains = reader.scope_chains().await?.map(String::from_utf8).transpose()?;
    let scope_chains = Seal { scope_chains, ..reader.seal().clone() }.decode_scope_chains()?;
    let second = answers.iter().filter_map(|answer| Some(answer.receipt.hidden.as_ref()?.as_of));
    let mut snapshots =
        BTreeSet::from_iter(answers.iter().map(|answer| answer.receipt.snapshot).chain(second));
    let through = snapshots.last().copied().unwrap_or_default();
    snapshots.extend(trusted.iter().flat_map(|list| list.listed_writes(&reader.seal().collection)));
    let (chains, trusted) = (chains_at(&reader, snapshots).await?, trusted.cloned());
    let verify = move || {
        let versions = &Versions::new(&reader, through, ids_in_memory)?;
        let archive = CheckedArchive {
            seal: reader.seal(),
            location: reader.location(),
            has_unsigned_keys,
            scope_chains,
            chains,
            versions,
        };
        archive.verify(&Vec::from_iter(&*answers), trusted.as_ref())
    };
    tokio::task::spawn_blocking(verify).await?
}

/// Checks the whole hash chain, and returns what it was at each of these snapshots.
async fn chains_at(reader: &Reader, snapshots: BTreeSet<Snapshot>) -> Result<BTreeMap<Snapshot, Digest>> {
    let (mut writes, mut snapshots) = (pin!(reader.writes()), snapshots.into_iter().peekable());
    let (mut chains, mut chain) = (BTreeMap::new(), Digest::default());
    while let Some(write) = writes.try_next().await? {
        while let Some(snapshot) = snapshots.next_if(|&snapshot| snapshot < write.at.number) {
            chains.insert(snapshot, chain);
        }
        chain = write.at.chain;
    }
    chains.extend(snapshots.map(|snapshot| (snapshot, chain)));
    Ok(chains)
}

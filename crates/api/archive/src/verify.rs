//! Checks an archive's hash chain, and then has `tideline-verify` do receipts' searches again over its documents.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use futures::TryStreamExt;
use tideline_api::{Seal, SignerList};
use tideline_model::scope_chain::ScopeChains;
use tideline_model::{Digest, Snapshot};
use tideline_verify::{CheckedArchive, SavedAnswer, Source, Verdict, Version, verify_several};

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
    let (mut by_collections, mut verdicts) = (BTreeMap::<_, (Vec<_>, Vec<_>)>::new(), BTreeMap::new());
    for (place, answer) in answers.into_iter().enumerate() {
        let names = (answer.receipt.collection.clone(), answer.receipt.collections.clone());
        match answer.receipt.check() {
            Ok(_) => by_collections.entry(names).or_default().extend([(place, answer)]),
            Err(error) => _ = verdicts.insert(place, Err(error.into())),
        }
    }
    for ((collection, several), (places, answers)) in by_collections {
        let verify = async {
            if !several.is_empty() {
                return verify_collections(archive, &several, answers, trusted, ids_in_memory).await;
            }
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
    let (checked, trusted) =
        (Checked::new(reader, &answers, trusted, ids_in_memory).await?, trusted.cloned());
    let verify =
        move || checked.with(&checked.versions()?).verify(&Vec::from_iter(&*answers), trusted.as_ref());
    tokio::task::spawn_blocking(verify).await?
}

/// For answers that are each of all these collections.
async fn verify_collections(
    archive: &Archive,
    names: &[String],
    answers: Vec<SavedAnswer>,
    trusted: Option<&SignerList>,
    ids_in_memory: NonZero<u64>,
) -> Result<Vec<Result<Verdict>>> {
    let mut all = Vec::new();
    for name in names {
        let check =
            async { Checked::new(archive.reader(name).await?, &answers, trusted, ids_in_memory).await };
        all.push(check.await.with_context(|| name.clone())?);
    }
    let trusted = trusted.cloned();
    let verify = move || {
        let archives = Vec::from_iter(all.iter().map(|checked| checked.with(checked)));
        verify_several(&archives, &Vec::from_iter(&answers), trusted.as_ref())
    };
    tokio::task::spawn_blocking(verify).await?
}

/// A collection's archive whose files and hash chain have been checked, with what some receipts need of it.
struct Checked {
    reader: Reader,
    has_unsigned_keys: bool,
    scope_chains: Option<ScopeChains>,
    chains: BTreeMap<Snapshot, Digest>,
    through: Snapshot,
    ids_in_memory: NonZero<u64>,
}

impl Checked {
    async fn new(
        reader: Reader,
        answers: &[SavedAnswer],
        trusted: Option<&SignerList>,
        ids_in_memory: NonZero<u64>,
    ) -> Result<Self> {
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
        let chains = chains_at(&reader, snapshots).await?;
        Ok(Self { reader, has_unsigned_keys, scope_chains, chains, through, ids_in_memory })
    }

    fn versions(&self) -> Result<Versions<'_>> {
        Versions::new(&self.reader, self.through, self.ids_in_memory)
    }

    fn with<'a>(&'a self, versions: &'a dyn Source) -> CheckedArchive<'a> {
        CheckedArchive {
            seal: self.reader.seal(),
            location: self.reader.location(),
            has_unsigned_keys: self.has_unsigned_keys,
            scope_chains: self.scope_chains.clone(),
            chains: self.chains.clone(),
            versions,
        }
    }
}

/// It works out the versions anew for each reading, so that only one of several collections takes memory at a time.
impl Source for Checked {
    fn read(&self, visit: &(dyn Fn(Vec<Version>) + Sync)) -> Result<()> {
        self.versions()?.read(visit)
    }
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

//! Verifies a package: that its records hash to each receipt's root, and that they give each receipt's answer.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use tideline_api::SignerList;
use tideline_model::scope_chain::{ScopeId, root, settings_digest, sha256};
use tideline_model::{Digest, Salt, Snapshot};

use super::ledger::{Chains, Ledger};
use super::manifest::{Entry, ListedAttribute, ListedChain, MANIFEST, Manifest};
use super::record::Record;
use super::unpack::Unpacker;
use super::withheld::compare;
use crate::passes::{Corpus, Selection, Source, Version};
use crate::rerun::{Job, Recomputed, Task, rerun_all};
use crate::trust::{KeyTrust, trust_in_package};
use crate::verdict::{Evidence, Undecided, Verdict};

type ReadFile<'a> = &'a (dyn Fn(&str) -> Result<Vec<u8>> + Sync);

/// Gives each of the package's receipts its verdict. `read` returns the file of a name, decrypted. The outer error is
/// for a package that can't be read at all.
pub fn verify(location: &str, read: ReadFile, trusted: Option<&SignerList>) -> Result<Vec<Result<Verdict>>> {
    let manifest = &read(MANIFEST).and_then(|json| Manifest::decode(&json)).context(MANIFEST)?;
    let files = Files { manifest, read, unpacker: Unpacker::new(manifest)?, chains: Mutex::default() };
    let mut corpus = Corpus { source: &files, rule: manifest.settings.token_rule, selections: Vec::new() };
    let (mut jobs, mut entries, mut admitted) = (Vec::new(), Vec::new(), Vec::new());
    for entry @ Entry { receipt, withheld, .. } in &manifest.receipts {
        admitted.push(files.task_of(entry).map(|task| {
            let unseen_hits = withheld.iter().flat_map(|part| &part.hits).map(|hit| &hit.id).collect();
            corpus.selections.push(Selection { snapshot: receipt.snapshot, scope: None, unseen_hits });
            jobs.push(Job { receipt, task, saved: HashMap::new() });
            entries.push(entry);
        }));
    }
    let judge = |place: usize, recomputed: Recomputed, counts| {
        (compare(entries[place], &manifest.schema(entries[place].attributes), recomputed, counts), counts)
    };
    let mut outcomes = rerun_all(&corpus, jobs, judge)?.into_iter();
    files.check_seal(trusted).context("the package's seal")?;
    let verdict = |(entry, admitted): (&Entry, Result<()>)| {
        let outcome = admitted.map(|()| outcomes.next().expect("each job has an outcome"));
        // A package that doesn't hash to the root is false, even if its answer would only be undecided.
        files.check_root(entry)?;
        let seal = manifest.seal.as_ref().filter(|seal| covers(seal, entry)).map(|seal| &seal.receipt);
        let keys =
            trusted.map_or(Ok(KeyTrust::Unchecked), |list| trust_in_package(list, &entry.receipt, seal))?;
        let (outcome, counts) = outcome?;
        let (outcome, own_figures) = outcome?;
        let withheld_hits =
            entry.withheld.iter().flat_map(|part| &part.hits).map(|hit| hit.id.clone()).collect();
        let (receipt, evidence) = (entry.receipt.clone(), Evidence::Package { withheld_hits, own_figures });
        Ok(Verdict { receipt, evidence, location: location.to_owned(), counts, outcome, keys })
    };
    Ok(manifest.receipts.iter().zip(admitted).map(verdict).collect())
}

/// Whether the seal's root covers all that the entry's does. Whatever lies beyond it rests on the entry's key alone.
fn covers(seal: &Entry, entry: &Entry) -> bool {
    let as_of = |it: &Entry| it.receipt.scope_root.as_ref().map(|root| root.as_of);
    seal.receipt.collection == entry.receipt.collection
        && seal.receipt.snapshot >= entry.receipt.snapshot
        && as_of(seal) >= as_of(entry)
        && seal.attributes >= entry.attributes
}

/// The files of records.
struct Files<'a> {
    manifest: &'a Manifest,
    read: ReadFile<'a>,
    unpacker: Unpacker<'a>,
    /// The chains as of each root, which the first reading computes.
    chains: Mutex<Option<BTreeMap<Snapshot, Chains>>>,
}

/// The events of some records, and their tags.
type Hashed = (Ledger, Vec<Digest>);

impl Source for Files<'_> {
    fn read(&self, visit: &(dyn Fn(Vec<Version>) + Sync)) -> Result<()> {
        let blank = || (Ledger::new(self.manifest.settings.since), Vec::new());
        let all = self.chains.lock().is_none().then(|| Mutex::new(blank()));
        (0..self.manifest.files.len()).into_par_iter().try_for_each(|index| {
            let mut hashed = all.is_some().then(blank);
            visit(self.read_file(index, hashed.as_mut()).with_context(|| Manifest::file_name(index))?);
            if let Some((mut all, (ledger, tags))) = all.as_ref().map(Mutex::lock).zip(hashed) {
                all.0.merge(ledger);
                all.1.extend(tags);
            }
            anyhow::Ok(())
        })?;
        let Some((ledger, mut tags)) = all.map(Mutex::into_inner) else { return Ok(()) };
        // If one id's events could be spread over two records, a deleted document would seem to live on.
        tags.par_sort_unstable();
        ensure!(tags.is_sorted_by(|a, b| a < b), "the package has two records for one document");
        *self.chains.lock() = Some(ledger.chains_as_of(self.as_ofs().collect()));
        Ok(())
    }
}

impl Files<'_> {
    fn as_ofs(&self) -> impl Iterator<Item = Snapshot> {
        let entries = self.manifest.receipts.iter().chain(&self.manifest.seal);
        entries.flat_map(|entry| &entry.receipt.scope_root).map(|root| root.as_of)
    }

    fn read_file(&self, index: usize, mut hashed: Option<&mut Hashed>) -> Result<Vec<Version>> {
        let file = (self.read)(&Manifest::file_name(index))?;
        ensure!(
            sha256([&file[..]]).to_string() == self.manifest.files[index],
            "its checksum is not the one in {MANIFEST}"
        );
        let (mut versions, through) = (Vec::new(), self.as_ofs().max());
        for record in Record::decode_all(&file)? {
            let order = record.events.iter().map(|event| (event.number, event.content.chain()));
            ensure!(
                order.is_sorted_by(|a, b| a < b) && !record.events.is_empty(),
                "a record is empty or out of order"
            );
            ensure!(
                record.events.last().map(|it| it.number) <= through,
                "a record has a write that no root covers"
            );
            if let Some((ledger, tags)) = &mut hashed {
                let tag = record.id.digest();
                record
                    .events
                    .iter()
                    .for_each(|it| ledger.add(it.number, it.content.chain(), it.content.event(tag)));
                tags.push(tag);
            }
            self.unpacker.add_versions(record, &mut versions)?;
        }
        Ok(versions)
    }

    /// The receipt's search may use only attributes that its own root names. A second snapshot excuses no disclosed
    /// document, so whatever that has left out must be among the withheld ones.
    fn task_of(&self, entry: &Entry) -> Result<Task> {
        entry.receipt.check()?;
        let schema = self.manifest.schema(entry.attributes);
        entry.receipt.check_token_rule(schema.token_rule)?;
        let mut task = match Task::of(&entry.receipt, &schema) {
            Err(error) if schema.attributes.len() < entry.attributes => {
                let cause = error.message.split(';').next().unwrap_or_default();
                bail!(Undecided(format!(
                    "the package has the whole scope, but withholds an attribute that the request uses: {cause}"
                )))
            }
            task => task?,
        };
        ensure!(
            task.scope() == Some(&self.unpacker.scope),
            "the receipt is for another scope than the package"
        );
        if entry.withheld.is_some() {
            task.count_all_values();
        }
        Ok(task)
    }

    fn check_seal(&self, trusted: Option<&SignerList>) -> Result<()> {
        let Some(seal) = &self.manifest.seal else { return Ok(()) };
        self.check_root(seal)?;
        let Some(list) = trusted else { return Ok(()) };
        list.check_receipt(&seal.receipt, None)?;
        // Otherwise the thief of a retired key could seal records of their own, and no verdict would mention that key.
        let is_in_use = |entry: &Entry| list.is_in_use(&entry.receipt.signer);
        ensure!(
            is_in_use(seal) || !self.manifest.receipts.iter().all(is_in_use),
            "its key is retired, although those of the receipts are in use"
        );
        Ok(())
    }

    /// Fails unless the receipt is signed, and the package's events up to its snapshot are those that its root covers.
    fn check_root(&self, entry: &Entry) -> Result<()> {
        let (Entry { receipt, .. }, Manifest { settings, attributes, .. }) = (entry, self.manifest);
        receipt.check()?;
        let stated = receipt.scope_root.as_ref().context("the receipt has no scope_root")?;
        ensure!(
            [settings.since, receipt.snapshot, stated.as_of].is_sorted(),
            "the receipt's root doesn't cover its snapshot"
        );
        let all = self.chains.lock();
        let computed = &all.as_ref().expect("the files have been read")[&stated.as_of];
        let is_withheld =
            |place: Option<usize>| place.is_some_and(|place| self.manifest.name_at(place).is_none());
        let salted = entry.chains.iter().map(|(&id, &listed)| match listed {
            ListedChain::Salt(salt) => Some((id, computed.get(&id)?.salted(Salt(salt)))),
            ListedChain::Withheld(digest) => is_withheld(id.place()).then_some((id, Digest(digest))),
        });
        let found = salted.collect::<Option<Vec<_>>>().zip(attributes.get(..entry.attributes)).map(
            |(chains, attributes)| {
                let attributes = Vec::from_iter(attributes.iter().map(ListedAttribute::digest));
                let settings = settings_digest(&self.manifest.schema(0), settings.since, &attributes);
                root(settings, ScopeId::of(&self.unpacker.scope.value), stated.as_of, chains).to_string()
            },
        );
        ensure!(
            found.as_ref() == Some(&stated.root) && computed.keys().all(|id| entry.chains.contains_key(id)),
            "the package does not give the root of the scope's hash chains that is in the receipt: something was \
             changed, added or left out"
        );
        Ok(())
    }
}

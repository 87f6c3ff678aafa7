//! Verifies a receipt against an archive, without a cluster, by running its search again with
//! `tideline-reference`.
//!
//! The archive is read newest first, as `replay.rs` explains. If it has too many ids to keep in
//! memory, they are divided by hash, and the archive is read once for each part.

use std::collections::{HashMap, HashSet};
use std::num::NonZero;
use std::pin::pin;

use anyhow::{Context, Result, ensure};
use futures::TryStreamExt;
use tideline_api::{Confirmation, HitBody, KeyUse, Receipt, Seal, SignerList};
use tideline_model::{Change, DocId, Scope, Search, Snapshot, StatedStatistics, Statistics};
use tideline_reference::{
    Analyzed, HitCollector, HitFamilies, RelatedCollector, ReportCounter, StatisticsCollector,
};

use crate::format::ArchiveManifest;
use crate::replay::{Replay, ReplayedVersion};
use crate::saved::{SavedAnswer, check_content};
use crate::verdict::{DocumentCounts, KeyTrust, VerifiedAnswer};
use crate::{Archive, Verdict};

/// Reads the documents of a receipt's snapshot and scope from an archive.
struct SnapshotReader<'a> {
    archive: &'a Archive,
    manifest: &'a ArchiveManifest,
    receipt: &'a Receipt,
    scope: Option<Scope>,
    readings: u32,
}

/// Fails unless the archive proves the answer right. If `trusted` is given, both the receipt and
/// the archive must be signed by keys that it vouches for.
pub async fn verify(
    SavedAnswer { receipt, hits }: &SavedAnswer,
    archive: &Archive,
    trusted: Option<&SignerList>,
    ids_in_memory: NonZero<u64>,
) -> Result<Verdict> {
    receipt.check()?;
    let (manifest, idempotency_keys) = archive.manifest_and_keys(&receipt.collection).await?;
    let has_unsigned_keys = idempotency_keys.is_some_and(|_| !manifest.signs_files());
    let seal = &manifest.seal;
    ensure!(
        seal.signers.contains(&receipt.signer),
        "the archive does not know the receipt's key, which may be newer"
    );
    let keys = trusted.map_or(Ok(Ok(KeyTrust::Unchecked)), |list| trust_in(list, receipt, seal))?;
    receipt.check_token_rule(manifest.schema().token_rule)?;
    let changes = manifest.runs.iter().fold(1u64, |sum, run| sum.saturating_add(run.changes));
    let readings = changes.div_ceil(ids_in_memory.get()).try_into()?;
    let corpus = SnapshotReader { archive, manifest: &manifest, receipt, scope: None, readings };
    let (counts, outcome) = match receipt.kind {
        None => corpus.search_again(hits.as_deref().unwrap_or_default()).await?,
        Some(_) => corpus.report_again().await?,
    };
    let Some(outcome) = outcome else {
        ensure!(counts.purged == 0, purged(receipt, counts));
        anyhow::bail!("the archive gives another answer than the one that the receipt was issued for");
    };
    let keys = keys.map_err(|reason| anyhow::anyhow!(undecided(reason)))?;
    let receipt = receipt.clone();
    let seal = manifest.seal.clone();
    let location = archive.location.clone();
    Ok(Verdict {
        receipt,
        seal,
        location,
        counts,
        outcome,
        keys,
        had_hits: hits.is_some(),
        has_unsigned_keys,
    })
}

/// Fails if the list refutes a signature. The inner error says why the list can't decide, which counts only
/// once all other checks have passed.
fn trust_in(list: &SignerList, receipt: &Receipt, seal: &Seal) -> Result<Result<KeyTrust, &'static str>> {
    let key_use = list.check_receipt(receipt)?;
    let is_retired = list.check_seal(seal)?.retired;
    Ok(match list.check_history(receipt, seal)? {
        Confirmation::Undecided(reason) => Err(reason),
        Confirmation::ListTooOld => Ok(KeyTrust::Unconfirmed),
        Confirmation::Confirmed if key_use != KeyUse::InUse => Ok(KeyTrust::PerhapsRetired),
        Confirmation::Confirmed if is_retired => Ok(KeyTrust::RetiredSeal),
        Confirmation::Confirmed => Ok(KeyTrust::Listed),
    })
}

fn undecided(reason: &str) -> String {
    format!(
        "undecided: the archive gives the receipt's answer, both keys are in the list, and nothing was found \
         to be false. But a key is no longer in use, and this list can't tell an honest backup from one that \
         a thief of that key made up: {reason}"
    )
}

impl SnapshotReader<'_> {
    /// Runs the receipt's search. The answer is `None` if it differs from the one that the receipt
    /// was issued for. It fails if one of the `saved` hits has another content than its document.
    async fn search_again(mut self, saved: &[HitBody]) -> Result<(DocumentCounts, Option<VerifiedAnswer>)> {
        let mut search = self.manifest.schema().validate_search(self.receipt.search()?)?;
        self.scope.clone_from(&search.scope);
        while let Some(mut relatives) = RelatedCollector::next_in(&mut search) {
            self.read(|document| relatives.add(document)).await?;
            relatives.finish();
        }
        let mut hit_collector = HitCollector::new(&search, &self.statistics(&search).await?);
        let saved: HashMap<&DocId, &HitBody> = saved.iter().map(|hit| (&hit.id, hit)).collect();
        let mut forgery = None;
        let visit = |analyzed: &Analyzed| {
            hit_collector.add(analyzed);
            if let Some(hit) = saved.get(&analyzed.document.id).filter(|_| forgery.is_none()) {
                forgery = check_content(hit, &analyzed.document, &search, analyzed.rule).err();
            }
        };
        let counts = self.read(visit).await?;
        forgery.map_or(Ok(()), Err)?;
        let expected = hit_collector.finish();
        let count = search.count.then_some(expected.count);
        let is_same = self.receipt.is_for(expected.hits.iter(), count, &expected.details);
        Ok((counts, is_same.then_some(VerifiedAnswer::Hits(expected.hits))))
    }

    /// Like [`Self::search_again`], for a report.
    async fn report_again(mut self) -> Result<(DocumentCounts, Option<VerifiedAnswer>)> {
        let (request, report) = self.receipt.report()?;
        let mut report = self.manifest.schema().validate_report(report)?;
        self.scope.clone_from(&report.scope);
        while let Some(mut relatives) = RelatedCollector::next_in_report(&mut report) {
            self.read(|document| relatives.add(document)).await?;
            relatives.finish();
        }
        let mut families = HitFamilies::default();
        self.read(|document| families.add(&report, document)).await?;
        let mut counter = ReportCounter::new(&report, families);
        let counts = self.read(|document| counter.add(document)).await?;
        let findings = request.findings(&report, counter.finish());
        Ok((counts, self.receipt.is_for_findings(&findings).then_some(VerifiedAnswer::Findings(findings))))
    }

    /// The statistics to score with, counted from the archive. If documents have been purged, their
    /// contribution can't be counted, and the receipt's statistics are used provided that they are
    /// consistent with the rest.
    async fn statistics(&self, search: &Search) -> Result<Statistics> {
        let mut statistics_collector = StatisticsCollector::new(search);
        if search.query.text().is_none() {
            return Ok(statistics_collector.statistics);
        }
        let counts = self.read(|document| statistics_collector.add(document)).await?;
        let counted = statistics_collector.statistics;
        let stated = self.receipt.statistics.clone().map(StatedStatistics::from);
        let fits = |stated: &StatedStatistics| stated.is_consistent_with(&counted, counts.purged);
        if counts.purged == 0 {
            ensure!(stated.as_ref().is_none_or(fits), "the receipt's statistics are not the archive's");
            return Ok(counted);
        }
        Ok(stated.filter(fits).context(purged(self.receipt, counts))?.for_scoring())
    }

    async fn read(&self, mut visit: impl FnMut(&Analyzed)) -> Result<DocumentCounts> {
        let mut counts = DocumentCounts::default();
        let rule = self.manifest.schema().token_rule;
        for reading in 0..self.readings {
            let mut replay = Replay::new(self.scope.as_ref());
            let sort = |written: Snapshot, change: Change| {
                if change.id().shard(self.readings).0 != reading {
                    return;
                }
                match replay.take(change) {
                    Some(ReplayedVersion::Present(document)) => {
                        visit(&Analyzed { written, ..Analyzed::new(document, rule) });
                        counts.present += 1;
                    }
                    Some(ReplayedVersion::Purged) => counts.purged += 1,
                    Some(ReplayedVersion::PurgedElsewhere) => counts.purged_elsewhere += 1,
                    None => {}
                }
            };
            self.read_changes(sort).await?;
        }
        Ok(counts)
    }

    /// Verifies the whole archive, and calls `visit` with each change up to the receipt's snapshot
    /// and the number of its write, newest first.
    async fn read_changes(&self, mut visit: impl FnMut(Snapshot, Change)) -> Result<()> {
        let mut runs = pin!(self.archive.runs(self.manifest, (0..self.manifest.runs.len()).rev()));
        let mut purges = HashSet::<DocId>::new();
        let mut chain = None;
        while let Some(writes) = runs.try_next().await? {
            for (head, write) in writes.into_iter().rev() {
                write.changes.iter().try_for_each(|change| explain(change, &mut purges))?;
                if head.number <= self.receipt.snapshot {
                    chain.get_or_insert(head.chain);
                    write.changes.into_iter().for_each(|change| visit(head.number, change));
                }
            }
        }
        let snapshot = self.receipt.snapshot;
        let through = self.manifest.seal.through;
        let is_same = chain.unwrap_or_default().to_string() == self.receipt.chain;
        ensure!(
            is_same || snapshot <= through,
            "the archive ends at snapshot {through}, before the receipt's {snapshot}"
        );
        ensure!(is_same, "the archive's hash chain at snapshot {snapshot} is not the receipt's");
        Ok(())
    }
}

/// Fails if a change's content is missing and no later write purged it. `purges` collects the
/// purges seen so far.
fn explain(change: &Change, purges: &mut HashSet<DocId>) -> Result<()> {
    match change {
        Change::Purge(id) => _ = purges.insert(id.clone()),
        Change::Erased { id, .. } | Change::ErasedPatch { id, .. } => {
            ensure!(
                purges.contains(id),
                "the content of {id} is missing from the archive, and no purge explains it"
            )
        }
        Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => {}
    }
    Ok(())
}

fn purged(receipt: &Receipt, counts: DocumentCounts) -> String {
    let purged = counts.purged;
    let snapshot = receipt.snapshot;
    format!(
        "snapshot_purged: snapshot {snapshot} has lost {purged} of its documents to purges, and the answer depended on them"
    )
}

//! Verifies receipts against a whole archive.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail, ensure};
use tideline_api::{ArchivedPast, Receipt, Seal, SignerList};
use tideline_model::scope_chain::{ChainMask, ScopeChains};
use tideline_model::{Digest, Schema, Snapshot};

use crate::hidden::HiddenCollector;
use crate::passes::{Corpus, DocumentCounts, Selection, Source};
use crate::rerun::{Job, Recomputed, Task, rerun_all};
use crate::saved::SavedAnswer;
use crate::trust::{KeyTrust, trust_in};
use crate::verdict::{Evidence, Undecided, Verdict, VerifiedAnswer};

/// One collection's archive, whose writes have been found to lead to the hash chain in its seal.
pub struct CheckedArchive<'a> {
    pub seal: &'a Seal,
    pub location: &'a str,
    /// Whether it is an older one, with idempotency keys that no signature covers.
    pub has_unsigned_keys: bool,
    pub scope_chains: Option<ScopeChains>,
    /// The hash chain at each of the receipts' snapshots, the second ones too, and at the [`SignerList::listed_writes`].
    pub chains: BTreeMap<Snapshot, Digest>,
    /// It must check each document against the hash chain.
    pub versions: &'a dyn Source,
}

impl CheckedArchive<'_> {
    /// Gives each answer its verdict, which is an error unless the archive proves it right. If `trusted` is given,
    /// both the receipt and the archive must be signed by keys that it vouches for.
    pub fn verify(
        &self,
        answers: &[&SavedAnswer],
        trusted: Option<&SignerList>,
    ) -> Result<Vec<Result<Verdict>>> {
        let schema = self.seal.settings.clone().into_schema();
        let mut corpus = Corpus { source: self.versions, rule: schema.token_rule, selections: Vec::new() };
        let (mut jobs, mut admitted, mut hidden) = (Vec::new(), Vec::new(), Vec::new());
        for SavedAnswer { receipt, hits } in answers {
            let checked = self
                .admit(receipt, &schema, trusted)
                .and_then(|it| Ok((it, self.admit_second_snapshot(receipt, &schema)?)));
            admitted.push(checked.map(|((task, keys), collector)| {
                hidden.push(collector);
                let (snapshot, scope) = (receipt.snapshot, task.scope().cloned());
                corpus.selections.push(Selection { snapshot, scope, unseen_hits: Default::default() });
                jobs.push(Job {
                    receipt,
                    task,
                    saved: hits.iter().flatten().map(|hit| (&hit.id, hit)).collect(),
                });
                keys
            }));
        }
        self.leave_out(hidden, &mut jobs)?;
        let receipts = Vec::from_iter(jobs.iter().map(|job| job.receipt));
        let compare = |place: usize, recomputed: Recomputed, counts| {
            (compare(receipts[place], recomputed, counts), counts)
        };
        let mut outcomes =
            if jobs.is_empty() { Vec::new() } else { rerun_all(&corpus, jobs, compare)? }.into_iter();
        let verdict = |(answer, keys): (&&SavedAnswer, Result<Result<_, _>>)| {
            let (keys, (outcome, counts)) = (keys?, outcomes.next().expect("each job has an outcome"));
            let (outcome, keys) = (outcome?, keys.map_err(undecided)?);
            let evidence = Evidence::Archive {
                sealed_at: self.seal.sealed_at.clone(),
                signer: self.seal.signer.clone(),
                had_hits: answer.hits.is_some(),
                has_unsigned_keys: self.has_unsigned_keys,
            };
            let (receipt, location) = (answer.receipt.clone(), self.location.to_owned());
            Ok(Verdict { receipt, evidence, location, counts, outcome, keys })
        };
        Ok(answers.iter().zip(admitted).map(verdict).collect())
    }

    fn past(&self) -> ArchivedPast<'_> {
        ArchivedPast {
            seal: self.seal,
            mask: ChainMask::new(self.scope_chains.as_ref().map(|chains| chains.keys.mask_key())),
            chains: &self.chains,
        }
    }

    fn admit_second_snapshot(&self, receipt: &Receipt, schema: &Schema) -> Result<Vec<HiddenCollector>> {
        let Some(hidden) = &receipt.hidden else { return Ok(Vec::new()) };
        let (as_of, through) = (hidden.as_of, self.seal.through);
        ensure!(
            as_of <= through,
            "the archive ends at snapshot {through}, before the receipt's second one, {as_of}"
        );
        ensure!(
            self.past().mask.recognises(&hidden.history, self.chains[&as_of]),
            "the archive's hash chain at snapshot {as_of} is not the receipt's"
        );
        HiddenCollector::all_of(receipt, schema)
    }

    /// Has each job's search leave out what its second snapshot hides, if it has one.
    fn leave_out(&self, hidden: Vec<Vec<HiddenCollector>>, jobs: &mut [Job]) -> Result<()> {
        HiddenCollector::read(self.versions, &Vec::from_iter(hidden.iter().flatten()))?;
        for (job, collectors) in jobs.iter_mut().zip(hidden) {
            if let Task::Search(search) = &mut job.task {
                collectors.into_iter().for_each(|collector| collector.narrow(search));
            }
        }
        Ok(())
    }

    /// Checks all that needs no document.
    fn admit(
        &self,
        receipt: &Receipt,
        schema: &Schema,
        trusted: Option<&SignerList>,
    ) -> Result<(Task, Result<KeyTrust, String>)> {
        receipt.check()?;
        receipt.require_chain()?;
        let task = Task::of(receipt, schema)?;
        Ok((task, self.admit_history(receipt, trusted)?))
    }

    /// Checks the receipt's key and hash chain.
    pub(crate) fn admit_history(
        &self,
        receipt: &Receipt,
        trusted: Option<&SignerList>,
    ) -> Result<Result<KeyTrust, String>> {
        let (snapshot, through) = (receipt.snapshot, self.seal.through);
        // No archive names the keys of a second site that follows it. That site's list has both its own and the archive's.
        let is_of_a_follower =
            snapshot <= through && trusted.is_some_and(|list| list.is_of_a_taker(&receipt.signer, self.seal));
        ensure!(
            self.seal.signers.contains(&receipt.signer) || is_of_a_follower,
            "the archive does not know the receipt's key, which may be newer, or a second site's. For one of those, give that \
             site's list of signers"
        );
        let is_same = self.past().mask.recognises(&receipt.chain, self.chains[&snapshot]);
        ensure!(
            is_same || snapshot <= through,
            "the archive ends at snapshot {through}, before the receipt's {snapshot}"
        );
        ensure!(is_same, "the archive's hash chain at snapshot {snapshot} is not the receipt's");
        trusted.map_or(Ok(Ok(KeyTrust::Unchecked)), |list| trust_in(list, receipt, self.past()))
    }
}

/// Fails unless what was recomputed is the answer that the receipt was issued for.
pub(crate) fn compare(
    receipt: &Receipt,
    recomputed: Recomputed,
    counts: DocumentCounts,
) -> Result<VerifiedAnswer> {
    let (purged, snapshot) = (counts.missing, receipt.snapshot);
    let answer = match recomputed {
        Recomputed::Search { has_true_statistics: false, .. } => {
            ensure!(purged > 0, "the receipt's statistics are not the archive's");
            None
        }
        Recomputed::Search { forgery: Some(forgery), .. } => bail!(forgery),
        Recomputed::Search { search, hits, .. } => {
            let expected = hits.finish();
            let is_same = receipt.is_for(
                expected.hits.iter(),
                search.count.then_some(expected.count),
                &expected.details,
            );
            is_same.then_some(VerifiedAnswer::Hits(expected.hits))
        }
        Recomputed::Report(_, findings) => {
            receipt.is_for_findings(&findings).then_some(VerifiedAnswer::Findings(findings))
        }
    };
    answer.ok_or_else(|| match purged {
        0 => anyhow!("the archive gives another answer than the one that the receipt was issued for"),
        _ => anyhow!(
            "snapshot_purged: snapshot {snapshot} has lost {purged} of its documents to purges, and the answer depended on them"
        ),
    })
}

pub(crate) fn undecided(reason: String) -> Undecided {
    Undecided(format!("the archive gives the receipt's answer, {reason}"))
}

//! Checks a record against the promises, in two passes. The first works out, from the replies to
//! writes, what each snapshot must hold. The second checks every request and reply against that.

mod changes;
mod conditions;
mod drills;
mod expected;
mod figures;
mod overlaps;
mod patches;
mod purges;
mod reads;
mod recovery;
mod refusals;
mod report;
mod writes;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::Result;
use parking_lot::Mutex;
use rayon::iter::{ParallelBridge, ParallelIterator};
use tideline_model::{ErrorCode, Search};

use self::drills::Drills;
use self::expected::ExpectedCollections;
use self::overlaps::Overlaps;
use self::recovery::RecoveryUnderLoad;
use self::writes::Writes;
use crate::record::{self, ApiCall, ArchiveOutcome, ArchiveStep, Archiving, Exchange, RecordEntry};

pub use report::{Breach, CheckReport};

/// The result of one check: either nothing, or a breach with the evidence for it.
type Verdict = std::result::Result<(), (Breach, String)>;

/// Reads the record at `path`, and checks every exchange in it against the promises.
pub fn check(path: &Path) -> Result<CheckReport> {
    let mut run = Run::default();
    let mut writes = Writes::default();
    let mut report = CheckReport::default();
    let mut overlaps = Overlaps::default();
    let mut drills = Drills::default();
    let mut recovery = RecoveryUnderLoad::default();
    for entry in record::read(path)? {
        let entry = entry?;
        overlaps.learn(&entry);
        recovery.learn(&entry);
        run.learn(&entry, &mut report);
        if let RecordEntry::Exchange(exchange) = entry {
            drills.learn(&exchange);
            writes.learn(*exchange);
        }
    }
    let truth = writes.settle(&mut report)?;
    run.check_recovery(&mut report);
    recovery.check(&run.urls, &run.collections, &mut report);
    drills.check(run.healed_us, &mut report);
    run.check_archives(&truth, &mut report);
    report.overlaps = overlaps.count();
    let report = Mutex::new(report);
    record::read(path)?.par_bridge().try_for_each(|entry| {
        if let RecordEntry::Exchange(exchange) = entry?
            && let Err((breach, evidence)) = run.judge(&exchange, &truth)
        {
            let url = &run.urls[exchange.node];
            let seconds = exchange.sent_us as f64 / 1e6;
            report.lock().breach(breach, format!("sent at {seconds:.6} s to {url}: {evidence}"));
        }
        anyhow::Ok(())
    })?;
    Ok(report.into_inner())
}

/// What the record says about the run as a whole.
#[derive(Default)]
struct Run {
    urls: Vec<String>,
    collections: Vec<String>,
    healed_us: Option<u64>,
    /// The searches whose cancellation was acknowledged.
    cancelled: BTreeSet<String>,
    /// Whether each node was ready when it was last asked.
    is_ready: BTreeMap<usize, bool>,
    /// Which of the [`duties`] each node has performed since the faults ended.
    done: BTreeSet<(usize, String)>,
    archivings: Vec<Archiving>,
    /// The collections that were restored, and whether each has been listed since.
    restored: BTreeMap<String, bool>,
}

impl Run {
    fn learn(&mut self, entry: &RecordEntry, report: &mut CheckReport) {
        match entry {
            RecordEntry::Began { urls, collections, .. } => {
                self.urls = urls.clone();
                self.collections = collections.clone();
            }
            RecordEntry::Healed { at_us } => self.healed_us = Some(*at_us),
            RecordEntry::Seen(_) | RecordEntry::FaultsEnded { .. } => {}
            RecordEntry::Archiving(archiving) => {
                report.count_archiving(archiving);
                if let (ArchiveStep::Restore, ArchiveOutcome::Reached(_)) =
                    (archiving.step, &archiving.outcome)
                {
                    self.restored.insert(archiving.collection.clone(), false);
                }
                self.archivings.push(archiving.clone());
            }
            RecordEntry::Exchange(exchange) => {
                report.count(exchange, self.is_ready.get(&exchange.node) == Some(&false));
                if let ApiCall::Ready = exchange.request {
                    self.is_ready.insert(exchange.node, exchange.reply.is_success());
                }
                if exchange.reply.is_success() {
                    self.learn_from_success(exchange, report);
                }
            }
        }
    }

    fn learn_from_success(&mut self, exchange: &Exchange, report: &mut CheckReport) {
        let duty = match (&exchange.request, self.healed_us) {
            (ApiCall::Cancel { request_id }, _) => {
                self.cancelled.insert(request_id.clone());
                return;
            }
            (ApiCall::Ready, Some(healed_us)) => {
                report.recovery_us = report.recovery_us.max(exchange.ended_us - healed_us);
                "become ready".to_owned()
            }
            (ApiCall::Write { collection, .. }, Some(_)) => format!("write to {collection}"),
            (ApiCall::Search { collection, body }, Some(_))
                if body.snapshot.is_none() && body.k == Some(Search::MAX_K) =>
            {
                if let Some(is_listed) = self.restored.get_mut(collection) {
                    *is_listed = true;
                    return;
                }
                format!("list {collection}")
            }
            _ => return,
        };
        self.done.insert((exchange.node, duty));
    }

    fn check_recovery(&self, report: &mut CheckReport) {
        if self.healed_us.is_none() {
            return report.breach(Breach::NoRecovery, "the record has no audit".to_owned());
        }
        for (node, url) in self.urls.iter().enumerate() {
            for duty in duties(&self.collections).filter(|duty| !self.done.contains(&(node, duty.clone()))) {
                report.breach(Breach::NoRecovery, format!("after the faults, {url} did not {duty}"));
            }
        }
    }

    fn check_archives(&self, truth: &ExpectedCollections, report: &mut CheckReport) {
        for archiving @ Archiving { collection, step, sent_us, outcome, .. } in &self.archivings {
            let in_audit = self.healed_us.is_some_and(|healed_us| healed_us <= *sent_us);
            let is_fine = match (*step, outcome) {
                (ArchiveStep::Verify(_), ArchiveOutcome::Reached(_)) => true,
                (ArchiveStep::Verify(snapshot), ArchiveOutcome::Failed(why)) => {
                    why.starts_with("snapshot_purged") && purges::reach(&truth[collection], snapshot)
                }
                (_, ArchiveOutcome::Reached(last)) => {
                    *last >= truth[collection].acknowledged.highest_before(*sent_us)
                }
                (_, ArchiveOutcome::GaveUp) => !in_audit,
                (_, ArchiveOutcome::Failed(_)) => false,
            };
            if !is_fine {
                report.breach(Breach::BadArchive, format!("{archiving:?}"));
            }
        }
        for name in self.collections.iter().filter(|&name| self.restored.get(name) != Some(&true)) {
            report.breach(Breach::BadArchive, format!("{name} was not restored and listed"));
        }
    }

    fn judge(&self, exchange: &Exchange, truth: &ExpectedCollections) -> Verdict {
        refusals::judge(exchange)?;
        purges::judge(exchange, truth)?;
        let in_audit = self.healed_us.is_some_and(|healed_us| healed_us <= exchange.sent_us);
        let succeeded = exchange.reply.is_success();
        let refusal = exchange.reply.refusal();
        let verdict = match &exchange.request {
            ApiCall::Search { collection, body } if succeeded => {
                reads::judge_search(exchange, body, &truth[collection]).and_then(|()| {
                    match body.request_id.as_ref().filter(|&id| self.cancelled.contains(id)) {
                        Some(id) => Err((Breach::IgnoredCancel, format!("{id} was cancelled, yet answered"))),
                        None => Ok(()),
                    }
                })
            }
            ApiCall::Rerun { receipt, original } if succeeded => {
                reads::judge_rerun(exchange, receipt, original, &truth[&receipt.collection])
            }
            ApiCall::Report { collection, body } if succeeded => {
                figures::judge(exchange, body, &truth[collection])
            }
            ApiCall::RerunReport { receipt } if succeeded => {
                figures::judge_rerun(exchange, receipt, &truth[&receipt.collection])
            }
            ApiCall::Fetch { collection, id, snapshot }
                if succeeded || refusal == Some(ErrorCode::NotFound) =>
            {
                reads::judge_fetch(exchange, id, *snapshot, &truth[collection])
            }
            ApiCall::Write { collection, body } if refusal == Some(ErrorCode::NotFound) => {
                patches::judge_not_found(exchange, body, &truth[collection])
            }
            ApiCall::Write { collection, body }
                if refusal == Some(ErrorCode::Conflict) && body.if_unchanged_since.is_some() =>
            {
                conditions::judge_conflict(exchange, body, &truth[collection])
            }
            _ => Ok(()),
        };
        // Data that is still missing after all faults have ended is not just stale, but lost.
        verdict.map_err(|(breach, evidence)| match breach {
            Breach::StaleRead | Breach::ShortAnswer if in_audit => (Breach::LostWrite, evidence),
            _ => (breach, evidence),
        })
    }
}

/// What every node must succeed in doing once the faults have ended.
fn duties(collections: &[String]) -> impl Iterator<Item = String> {
    let on_each = collections.iter().flat_map(|name| [format!("write to {name}"), format!("list {name}")]);
    on_each.chain(["become ready".to_owned()])
}

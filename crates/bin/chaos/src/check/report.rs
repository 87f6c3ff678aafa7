//! The checker's report: the kinds of broken promise, and the counts of what happened in a run.

use std::collections::BTreeMap;
use std::fmt;

use tideline_api::SearchResponse;

use crate::load::DEEP_K;
use crate::record::{ApiCall, ApiReply, ArchiveOutcome, ArchiveStep, Archiving, Exchange};

const EXAMPLES_OF_EACH: usize = 5;
const EXAMPLE_CHARS: usize = 700;

/// The ways in which a promise can be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// The documents, their order, the score bits or the count differ from the reference's.
    WrongAnswer,
    /// An answer has fewer hits than the reference's.
    ShortAnswer,
    /// An acknowledged write is missing after the faults have ended.
    LostWrite,
    /// A read missed a write that was acknowledged before it began.
    StaleRead,
    /// Two writes have the same number, or a write's number is not above those that were
    /// acknowledged before it began.
    WrongNumber,
    /// One idempotency key got two different numbers.
    RepeatedWrite,
    /// A conditional write took effect although one of its documents had changed.
    IgnoredCondition,
    /// A search was answered although its cancellation was acknowledged.
    IgnoredCancel,
    /// A document was read although its purge was acknowledged.
    IgnoredPurge,
    /// A purge or a drop was acknowledged under a legal hold.
    IgnoredHold,
    /// A purge or a drop was refused, and yet what it named is gone.
    RefusalTookEffect,
    /// An API key did what its role or its filter forbids, or was let in after its revocation.
    IgnoredAccess,
    /// A backup was incomplete or failed permanently, or its archive could not be verified or
    /// restored.
    BadArchive,
    /// An error had the wrong shape or code, or a request that should have failed did not.
    BadRefusal,
    /// The cluster did not recover by itself after the faults.
    NoRecovery,
    /// The cluster did not recover for as long as the load went on.
    NoRecoveryUnderLoad,
}

/// What a record shows. It counts outcomes as well as breaches, because a run in which nothing was
/// answered has no breaches either.
#[derive(Debug, Default)]
pub struct CheckReport {
    /// For each kind of breach, how many there were and a few examples.
    pub breaches: BTreeMap<Breach, (u64, Vec<String>)>,
    /// The number of requests, by their kind and then by their outcome.
    pub outcomes: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// The number of distinct writes that took effect.
    pub writes: usize,
    /// The number of searches that were answered by a node that was not ready, or did not answer,
    /// when it was last asked.
    pub answered_while_unready: u64,
    /// The time from the start of the audit until every node was ready.
    pub recovery_us: u64,
    /// The number of searches for the top 10,000 that returned that many hits.
    pub full_deep_answers: u64,
    pub drills: usize,
    pub overlaps: Vec<(&'static str, usize)>,
}

impl CheckReport {
    pub(super) fn breach(&mut self, breach: Breach, evidence: String) {
        let (count, examples) = self.breaches.entry(breach).or_default();
        *count += 1;
        if examples.len() < EXAMPLES_OF_EACH {
            examples.push(evidence.chars().take(EXAMPLE_CHARS).collect());
        }
    }

    pub(super) fn count(&mut self, Exchange { request, reply, .. }: &Exchange, node_is_unready: bool) {
        let outcome = match reply {
            ApiReply::Answered { status: 200, .. } => "Ok".to_owned(),
            ApiReply::Answered { status, .. } => {
                reply.refusal().map_or(status.to_string(), |code| format!("{code:?}"))
            }
            ApiReply::NotSent | ApiReply::NoAnswer => format!("{reply:?}"),
        };
        *self.outcomes.entry(request.kind()).or_default().entry(outcome).or_default() += 1;
        if node_is_unready && reply.is_success() && matches!(request, ApiCall::Search { .. }) {
            self.answered_while_unready += 1;
        }
        if matches!(request, ApiCall::Search { body, .. } if body.k == Some(DEEP_K)) {
            let hits = reply.success::<SearchResponse>().map(|answer| answer.hits.len());
            self.full_deep_answers += u64::from(hits == Some(DEEP_K as usize));
        }
    }

    pub(super) fn count_archiving(&mut self, Archiving { step, outcome, .. }: &Archiving) {
        let kind = match step {
            ArchiveStep::Backup => "backup",
            ArchiveStep::Verify(_) => "verify",
            ArchiveStep::Restore => "restore",
        };
        let outcome = match outcome {
            ArchiveOutcome::Reached(_) => "Ok",
            ArchiveOutcome::GaveUp => "GaveUp",
            ArchiveOutcome::Failed(_) => "Failed",
        };
        *self.outcomes.entry(kind).or_default().entry(outcome.to_owned()).or_default() += 1;
    }
}

impl fmt::Display for CheckReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (kind, outcomes) in &self.outcomes {
            let outcomes: Vec<_> =
                outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}")).collect();
            writeln!(f, "{kind:8} {}", outcomes.join(", "))?;
        }
        writeln!(f, "{} writes took effect", self.writes)?;
        writeln!(f, "{} searches were answered by a node last seen unready", self.answered_while_unready)?;
        writeln!(f, "the last node to be ready took {:.1} s of the audit", self.recovery_us as f64 / 1e6)?;
        writeln!(f, "{} top-10,000 searches had as many hits", self.full_deep_answers)?;
        writeln!(f, "{} drills were begun", self.drills)?;
        self.overlaps.iter().try_for_each(|(what, count)| writeln!(f, "{count} {what}"))?;
        for (breach, (count, examples)) in &self.breaches {
            writeln!(f, "BREACH: {count} x {breach:?}")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        write!(f, "{} breaches", self.breaches.values().map(|(count, _)| count).sum::<u64>())
    }
}

use std::collections::BTreeMap;
use std::fmt;

use tideline_api::SearchResponse;

use crate::load::DEEP_K;
use crate::record::{ApiCall, ApiReply, ArchiveOutcome, ArchiveStep, Archiving, Exchange};

const EXAMPLES_OF_EACH: usize = 5;
const EXAMPLE_CHARS: usize = 700;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Breach {
    /// Not the reference's documents, order, bits or count.
    WrongAnswer,
    /// Fewer hits than the reference has.
    ShortAnswer,
    /// An acknowledged write is missing after the faults have ended.
    LostWrite,
    /// A read missed a write that was acknowledged before it began.
    StaleRead,
    /// A write's number is another's too, or is not above those acknowledged before it began.
    WrongNumber,
    /// One key got two numbers.
    RepeatedWrite,
    /// A search was answered although its cancellation was acknowledged.
    IgnoredCancel,
    /// A document was read although its purge was acknowledged.
    IgnoredPurge,
    /// A backup was short or failed for good, or its archive did not verify or restore.
    BadArchive,
    /// An error of the wrong shape or name, or none where one was due.
    BadRefusal,
    /// The cluster did not come back by itself.
    NoRecovery,
}

/// What a record shows. Besides breaches it counts outcomes, since a run in which nothing was
/// answered breaches nothing either.
#[derive(Debug, Default)]
pub struct CheckReport {
    /// How many there were of each kind, and a few of them.
    pub breaches: BTreeMap<Breach, (u64, Vec<String>)>,
    /// By kind of request, then by outcome.
    pub outcomes: BTreeMap<&'static str, BTreeMap<String, u64>>,
    /// Distinct writes that took effect.
    pub writes: usize,
    /// Searches answered by a node whose last word was that it was not ready, or no word at all.
    pub answered_while_unready: u64,
    /// From the start of the audit until every node was ready.
    pub recovery_us: u64,
    /// Top-10,000 searches that had as many hits.
    pub full_deep_answers: u64,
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
            writeln!(f, "{kind:9}{}", outcomes.join(", "))?;
        }
        writeln!(f, "{} writes took effect", self.writes)?;
        writeln!(f, "{} searches were answered by a node last seen unready", self.answered_while_unready)?;
        writeln!(f, "the last node to be ready took {:.1} s of the audit", self.recovery_us as f64 / 1e6)?;
        writeln!(f, "{} top-10,000 searches had as many hits", self.full_deep_answers)?;
        self.overlaps.iter().try_for_each(|(what, count)| writeln!(f, "{count} {what}"))?;
        for (breach, (count, examples)) in &self.breaches {
            writeln!(f, "BREACH: {count} x {breach:?}")?;
            examples.iter().try_for_each(|example| writeln!(f, "  {example}"))?;
        }
        write!(f, "{} breaches", self.breaches.values().map(|(count, _)| count).sum::<u64>())
    }
}

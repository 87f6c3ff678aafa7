//! Tells the logs of two clusters apart while one of them has no name, by what the logs themselves hold.
//!
//! Every committed entry was in a majority of the logs. So a log of this cluster fits most of the others, unless
//! those have gone back further than it reaches. This module only decides. `voter::compare` sends the requests.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};
use tideline_state::{ClusterState, Command};

use crate::message::RecoveryReply;
use crate::recovery::{Era, Integrity, Tip, VoterReport};
use crate::store::Image;
use crate::types::Entry;

/// The nodes register among the first entries, with random numbers.
const FIRST_ENTRIES: u64 = 32;
/// The other entries that are compared lie at doubling distances from the end of each log.
const DOUBLINGS: u32 = 15;
const LARGEST_DECODED_BYTES: usize = 64 << 10;

/// What a log holds at some indexes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outline {
    /// The last entry that a snapshot has replaced.
    purged: Option<Tip>,
    /// The last entry that the log holds and that its node knows to be committed.
    committed: Option<Tip>,
    entries: BTreeMap<u64, (Tip, Option<Digest>)>,
}

impl Outline {
    pub fn of(image: &Image, witnessed: [Option<Tip>; 2], indexes: &BTreeSet<u64>) -> Self {
        let at = |index| image.entries(index..=index).pop();
        let purged = image.purged.map(Tip::from);
        let covered = image.snapshot.as_ref().and_then(|it| it.meta.last_log_id).map(Tip::from);
        let is_held = |tip: &Tip| at(tip.index).is_some_and(|it| *tip == it.log_id.into());
        // A node registers only after a read, so by then the first election's entry was committed.
        let has_registered = (1..=FIRST_ENTRIES).filter_map(at).any(|entry| is_registration(&entry));
        let first = at(1).filter(|_| has_registered).map(|entry| entry.log_id.into());
        let witnessed = witnessed.into_iter().flatten().filter(is_held).chain(first).max();
        let held =
            indexes.iter().filter_map(|&index| at(index)).map(|it| (it.log_id.into(), fingerprint(&it)));
        let entries = held.chain(purged.map(|tip| (tip, None))).map(|entry: (Tip, _)| (entry.0.index, entry));
        Self { purged, committed: covered.max(witnessed), entries: entries.collect() }
    }
}

fn is_registration(entry: &Entry) -> bool {
    let EntryPayload::Normal(proposal) = &entry.payload else { return false };
    matches!(proposal.command().without_ticket(), Command::Register { .. })
}

/// Covers only fields that every program keeps, since an earlier one drops those that it doesn't know.
fn fingerprint(entry: &Entry) -> Option<Digest> {
    let EntryPayload::Normal(proposal) = &entry.payload else { return Some(Digest::default()) };
    let command = (proposal.rough_bytes() <= LARGEST_DECODED_BYTES).then(|| proposal.command())?;
    Some(match command.without_ticket() {
        Command::Register { nonce: number, .. } | Command::Tick(number) => Digest::of(&number.to_le_bytes()),
        Command::Commit(commit) | Command::Purge(commit) => commit.digest,
        Command::CreateCollection { spec, .. } => Digest::of(spec.name.as_bytes()),
        _ => Digest::of(&[]),
    })
}

/// The indexes at which these logs are compared.
pub fn indexes_for(tips: impl IntoIterator<Item = Tip>) -> BTreeSet<u64> {
    let before = |tip: Tip| (0..=DOUBLINGS).filter_map(move |power| tip.index.checked_sub((1 << power) - 1));
    tips.into_iter().flat_map(before).chain(1..=FIRST_ENTRIES).filter(|&index| index > 0).collect()
}

/// Whether the log goes beyond its founding and the first election, which all logs may have in common.
pub fn has_history(report: &VoterReport) -> bool {
    report.tip.is_some_and(|tip| tip.index > 1)
}

pub fn names_as_voter(report: &VoterReport, node: NodeId) -> bool {
    report.configs.iter().any(|voters| voters.contains(&node))
}

/// Whether the node has recovered, and needed other voters for that.
pub fn is_accepted(report: &VoterReport) -> bool {
    report.integrity == Integrity::Verified && report.configs.iter().any(|voters| voters.len() > 1)
}

/// Whether the log can't be the one of which the node's marks were made. `committed` and `change` are the last
/// entry and the last change of members that they know to be committed.
pub fn belies_marks(image: &Image, me: NodeId, committed: Option<Tip>, change: Option<Tip>) -> bool {
    let Some(tip) = image.last().map(Tip::from) else { return false };
    // A log that ends earlier is merely old, and a later lineage may have abandoned the entry.
    let is_passed = |marked: &Tip| *marked <= tip && marked.lineage() == tip.lineage();
    let is_missing = |marked: Tip| match image.purged.map(Tip::from) {
        Some(purged) if purged.index >= marked.index => purged < marked,
        _ => image.entries(marked.index..=marked.index).pop().is_none_or(|it| marked != it.log_id.into()),
    };
    // Every program records a change before it writes the next. Only a lone voter is held to that, since others
    // may get changes in a snapshot, and are judged by their fellows. If the log shows only one change, that was
    // recorded before a snapshot hid the others.
    let last_but_one = image.changes_of_members().take(2).last().map(Tip::from);
    let is_unrecorded = change.is_some() && change < last_but_one && image.membership().voter_ids().eq([me]);
    committed.filter(is_passed).is_some_and(is_missing) || is_unrecorded
}

/// Whether a voter of an earlier program has just started with the best log, although a majority of the others
/// have forgotten nothing. What only it has was then never committed, and their next leader's log will be better.
pub fn is_needlessly_ahead(replies: &[(NodeId, RecoveryReply)]) -> bool {
    let running = || replies.iter().filter(|(_, it)| is_accepted(&it.report));
    let has_majority = |voters: &BTreeSet<NodeId>| {
        2 * running().filter(|(node, _)| voters.contains(node)).count() > voters.len()
    };
    let Some((_, best)) = running().max_by_key(|(_, it)| it.report.tip) else { return false };
    best.report.configs.iter().all(has_majority)
        && replies.iter().any(|(_, it)| it.outlined_by.is_none() && it.report.tip > best.report.tip)
}

/// Whether `ours` has no name, and has starts of nodes of which `theirs` remembers none.
pub fn may_be_unrelated(ours: &ClusterState, theirs: &ClusterState) -> bool {
    ours.cluster_id().is_none()
        && ours.nodes().any(|node| node.incarnation.is_some())
        && !ours.nodes().any(|node| theirs.node(node.spec.id).is_some_and(|it| it.remembers_start_of(node)))
}

/// A log with a history. A node of an earlier program gives no outline.
pub struct Candidate<'a> {
    pub node: NodeId,
    pub reply: &'a RecoveryReply,
    pub outline: Option<Outline>,
}

/// What one log says about another.
#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Fits,
    /// The reports allow for it, but the entries could not be compared.
    MayFit,
    /// The other log is so far behind that a snapshot will replace it, whosever it is.
    Nothing,
    /// Nothing shows that the other log continues this one, although it would take its place.
    Unproven,
    Contradicts,
}

impl Verdict {
    fn is_against(self) -> bool {
        matches!(self, Self::Unproven | Self::Contradicts)
    }
}

impl Candidate<'_> {
    fn tip(&self) -> Tip {
        self.reply.report.tip.unwrap_or(Tip::FIRST)
    }

    /// Whether the node knows that its cluster's log has got as far as `tip`.
    fn has_heard_of(&self, tip: Option<Tip>) -> bool {
        let VoterReport { witnessed, forgotten, .. } = self.reply.report;
        let mut known = [Some(self.tip()), witnessed, forgotten].into_iter().flatten();
        known.any(|known| tip.is_none_or(|tip| known >= tip && known.index >= tip.index))
    }

    fn judge(&self, other: &Self) -> Verdict {
        let (worse, better) = if self.tip() <= other.tip() { (self, other) } else { (other, self) };
        // Within a lineage, the better log has every entry that was committed in the worse.
        let is_bound = worse.tip().lineage() == better.tip().lineage();
        let committed = worse.outline.as_ref().and_then(|it| it.committed).filter(|_| is_bound);
        let committed = committed.map_or(0, |tip| tip.index);
        if committed > better.tip().index {
            return Verdict::Contradicts;
        }
        let (Some(ours), Some(theirs)) = (&self.outline, &other.outline) else {
            return self.judge_by_report(other);
        };
        let common = ours.entries.iter().filter_map(|(index, ours)| Some((ours, theirs.entries.get(index)?)));
        let mut shares_entry = false;
        for (&(tip, content), &(their_tip, their_content)) in common.clone() {
            let differs = content.zip(their_content).is_some_and(|(ours, theirs)| ours != theirs);
            let is_conflict = if tip == their_tip { differs } else { tip.index <= committed };
            if is_conflict {
                return Verdict::Contradicts;
            }
            shares_entry |= tip == their_tip;
        }
        let lacks_name = other.reply.cluster.is_some() && self.reply.cluster.is_none();
        match other.tip() > self.tip() {
            _ if shares_entry => Verdict::Fits,
            true if common.count() == 0 && self.has_heard_of(theirs.purged) => Verdict::Fits,
            false if !lacks_name => Verdict::Nothing,
            _ => Verdict::Unproven,
        }
    }

    /// Judges without comparing entries, because one of the two nodes runs an earlier program.
    fn judge_by_report(&self, other: &Self) -> Verdict {
        let report = &self.reply.report;
        // Voters that kept running have the name, or soon learn that it was committed.
        let lacks_name = is_accepted(report) && self.reply.cluster.is_none() && other.reply.cluster.is_some();
        let purged = other.outline.as_ref().and_then(|outline| outline.purged);
        let marked = report.witnessed.max(report.forgotten).map_or(Era(0), |tip| Era::of(tip.term));
        let is_later = Era::of(other.tip().term) > report.fenced.max(marked);
        if lacks_name || is_later || !self.has_heard_of(purged) { Verdict::Unproven } else { Verdict::MayFit }
    }
}

/// The nodes whose logs more voters speak against than for. `blank` is the number of voters without a history,
/// any of which may have had the best log. An operator's force stands in for a missing proof.
pub fn misfits(logs: &[Candidate], blank: usize, is_forced: bool) -> BTreeSet<NodeId> {
    let mut best_first = Vec::from_iter(logs);
    best_first.sort_by_key(|log| Reverse((log.tip(), is_accepted(&log.reply.report))));
    let mut kept = BTreeSet::new();
    for log in best_first {
        let verdicts = verdicts_on(log, logs);
        let count = |verdict| verdicts.values().filter(|it| **it == verdict).count();
        // A log that is behind one which counts becomes no target, so it owes no proof to those further behind.
        let is_outdone = verdicts.iter().any(|(node, verdict)| kept.contains(node) && !verdict.is_against());
        let unproven = if is_forced || is_outdone { 0 } else { count(Verdict::Unproven) };
        let against = count(Verdict::Contradicts) + unproven.saturating_sub(blank + count(Verdict::MayFit));
        if is_accepted(&log.reply.report) || against <= count(Verdict::Fits) {
            kept.insert(log.node);
        }
    }
    logs.iter().map(|log| log.node).filter(|node| !kept.contains(node)).collect()
}

/// What the nodes that take themselves for voters say about `log`. If most of its own voters vouch for it, it owes
/// no proof to the others, which may have lost their votes while they were away.
fn verdicts_on(log: &Candidate, logs: &[Candidate]) -> BTreeMap<NodeId, Verdict> {
    let report = &log.reply.report;
    let voters = logs.iter().filter(|it| it.node != log.node && names_as_voter(&it.reply.report, it.node));
    let mut verdicts: BTreeMap<_, _> = voters.map(|voter| (voter.node, voter.judge(log))).collect();
    let vouches = |node: &&NodeId| {
        **node == log.node || matches!(verdicts.get(node), Some(Verdict::Fits | Verdict::MayFit))
    };
    let has_majority = |voters: &BTreeSet<NodeId>| {
        voters.len() > 1 && 2 * voters.iter().filter(vouches).count() > voters.len()
    };
    if report.configs.iter().any(has_majority) {
        verdicts.retain(|&node, verdict| *verdict != Verdict::Unproven || names_as_voter(report, node));
    }
    verdicts
}

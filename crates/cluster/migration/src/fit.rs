//! Checks that one node's folders are from the history that a plan's log records.
//!
//! Nothing in them may contradict that log or go beyond it, and something in them must be found in it. A folder
//! that is so far behind that nothing can be found is refused. The same check serves for a node that was inspected for the plan, for one that was
//! absent, and for one that has run since.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::sync::Arc;

use tideline_consensus::recovery::Tip;
use tideline_consensus::stopped::StoppedLog;
use tideline_model::Lineage;
use tideline_state::{ChainLink, ClusterId, ClusterState, Command, ShardRef};

use crate::inspection::{Inspection, Origin};

/// A plan's log, with what is needed to look things up in it.
pub(crate) struct Reference<'a> {
    log: &'a StoppedLog,
    /// The name of the node that has this log.
    source: &'a str,
    cluster: ClusterId,
    /// The cluster state after the log's last entry.
    end: &'a ClusterState,
    origin: Origin,
    entries: BTreeMap<Tip, Option<Arc<Command>>>,
}

type Fit = Result<(), String>;

fn require(holds: bool, otherwise: impl FnOnce() -> String) -> Fit {
    if holds { Ok(()) } else { Err(otherwise()) }
}

impl<'a> Reference<'a> {
    pub fn new(log: &'a StoppedLog, source: &'a str, cluster: ClusterId, end: &'a ClusterState) -> Self {
        Self { log, source, cluster, end, origin: Origin::of(end), entries: log.entries().collect() }
    }

    /// Says why the node's folders don't fit, if they don't.
    pub fn check(&self, node: &Inspection) -> Fit {
        let checks =
            [Self::check_names, Self::check_log, Self::check_marks, Self::check_shards, Self::check_proof];
        let verdict = checks.iter().try_for_each(|check| check(self, node));
        verdict
            .map_err(|reason| format!("{}: {reason} (compared with the log of {})", node.name, self.source))
    }

    pub fn check_names(&self, node: &Inspection) -> Fit {
        let identities =
            [("data folder", node.identity), ("folder of marks", node.mark.as_ref().map(|it| it.identity))];
        for (folder, identity) in identities.into_iter().filter_map(|(folder, it)| Some((folder, it?))) {
            require(identity.node == node.id, || format!("the {folder} is that of node {}", identity.node))?;
            let is_own = identity.cluster.is_none_or(|cluster| cluster == self.cluster);
            require(is_own, || format!("the {folder} is of another cluster"))?;
        }
        let Origin { cluster, first_signer } = node.origin;
        let is_own = cluster.is_none_or(|cluster| cluster == self.cluster)
            && first_signer.is_none_or(|signer| Some(signer) == self.origin.first_signer);
        require(is_own, || "the log is of another cluster".into())
    }

    fn check_log(&self, node: &Inspection) -> Fit {
        require(node.log.tip <= self.log.tip || node.log.is_damaged, || {
            "the log goes further. If the cluster has run since it was inspected, inspect and plan again"
                .into()
        })?;
        let differs = |(tip, command): &(Tip, Option<Arc<Command>>)| {
            self.entries.get(tip).is_some_and(|own| !is_same(own.as_deref(), command.as_deref()))
        };
        let differing = node.log.entries().find(differs).map(|(tip, _)| tip);
        match differing.or(node.log.compacted.filter(|&tip| self.lacks(tip))) {
            Some(tip) => Err(format!("the log has another history, at entry {}", tip.index)),
            None => Ok(()),
        }
    }

    fn check_marks(&self, node: &Inspection) -> Fit {
        // Marks that name the cluster were made after the migration, beside a data folder that has since gone back.
        if !node.is_migrated() && node.mark.as_ref().is_some_and(|mark| mark.identity.cluster.is_some()) {
            return Ok(());
        }
        let lineage = self.log.tip.map(Tip::lineage).unwrap_or_default();
        let is_ahead = node
            .mark
            .as_ref()
            .is_some_and(|mark| (mark.lineage, mark.moment.position) > (lineage, self.end.position()));
        let committed = [node.log.founded, node.mark.as_ref().and_then(|mark| mark.committed)];
        require(!is_ahead && !committed.into_iter().flatten().any(|tip| self.lacks(tip)), || {
            "the marks record changes that are not in the log".into()
        })
    }

    /// Whether the log is without an entry that was committed. A forced recovery has given up those of earlier lineages.
    fn lacks(&self, committed: Tip) -> bool {
        let log = self.log;
        let is_held = match log.purged {
            Some(purged) if committed.index < purged.index => committed < purged,
            purged => purged == Some(committed) || self.entries.contains_key(&committed),
        };
        !is_held && Some(committed.lineage()) >= log.tip.map(Tip::lineage)
    }

    fn check_shards(&self, node: &Inspection) -> Fit {
        // A forced recovery may have given up a collection. Its parts stay for as long as others share their file.
        let was_forced = self.log.tip.is_some_and(|tip| tip.lineage() > Lineage(0));
        for at in node.inventory.shards() {
            let checkpoint = node.inventory.checkpoints.get(&at);
            let is_explained = self.end.may_have_had(at) || was_forced && checkpoint.is_none();
            require(is_explained, || format!("it has data of {at}, which never existed"))?;
            if let Some(link) = checkpoint {
                let is_own = self.is_on_chain(at, link) != Some(false);
                require(is_own, || {
                    format!("its replica of {at} has other writes, up to write {}", link.number)
                })?;
            }
        }
        Ok(())
    }

    /// Returns `None` if the log no longer says, or never said, what the shard's hash chain was after that write.
    fn is_on_chain(&self, at: ShardRef, link: &ChainLink) -> Option<bool> {
        let collection = self.end.collection_by_id(at.collection).ok()?;
        let shard = collection.shard(at.shard).filter(|shard| shard.trimmed.number <= link.number)?;
        let mut links = shard.pending.iter().map(|write| write.link).chain([shard.trimmed]);
        // A restore commits many writes at once, and the log has the chain only after the last of them.
        let is_restored = collection.origin.as_ref().is_some_and(|origin| link.number <= origin.through);
        let logged = links.find(|logged| logged.number == link.number);
        (logged.is_some() || !is_restored).then(|| logged == Some(*link))
    }

    /// Another cluster's replicas and parts may contradict nothing, because the log forgets a write once it is trimmed.
    /// So they need a fact in their favour. Without one the node would replace them, and they may be a last copy.
    fn check_proof(&self, node: &Inspection) -> Fit {
        let (shards, inventory) = (node.inventory.shards(), &node.inventory);
        let is_in_log = |&at: &ShardRef| {
            let mut pending = self.end.shard(at).into_iter().flat_map(|shard| shard.pending.iter());
            inventory.checkpoints.get(&at).is_some_and(|link| self.is_on_chain(at, link) == Some(true))
                || inventory.parts.get(&at).is_some_and(|parts| pending.any(|it| parts.contains(&it.part)))
        };
        let is_proven = node.origin.first_signer.is_some() || shards.iter().any(is_in_log);
        require(shards.is_empty() || is_proven || node.is_migrated(), || {
            "nothing in the data folder is in the log, so it is of another cluster or an old copy".into()
        })
    }
}

/// Compares only fields that every program keeps, since an earlier one drops those that it doesn't know.
fn is_same(ours: Option<&Command>, theirs: Option<&Command>) -> bool {
    match (ours.map(Command::without_ticket), theirs.map(Command::without_ticket)) {
        (Some(Command::Register { nonce: ours, .. }), Some(Command::Register { nonce: theirs, .. })) => {
            ours == theirs
        }
        (
            Some(Command::Commit(ours) | Command::Purge(ours)),
            Some(Command::Commit(theirs) | Command::Purge(theirs)),
        ) => ours.digest == theirs.digest,
        (ours, theirs) => ours.map(discriminant) == theirs.map(discriminant),
    }
}

//! Tells the operator what is in the quarantine, has purges reach it, and tells the log how far they have.
//!
//! The log lists a node as erasing until the node has said that a purge has reached its quarantine too.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Error, Result, Snapshot};
use tideline_runtime::Disk;
use tideline_state::{ClusterState, Command, Incarnation, ShardRef};
use tokio::time::sleep;

use super::damaged::DAMAGED;
use super::purges::{Contents, Erasure};
use super::{folders, marked};
use crate::parts::{KEPT, kept_files_on};
use crate::{Replicas, replica};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What the task remembers from one look at the quarantine to the next.
struct Report {
    node: Arc<Replicas>,
    incarnation: Incarnation,
    /// What was in the quarantine at the last look.
    paths: Vec<String>,
    erasure: Erasure,
}

impl Replicas {
    /// While the quarantine is not empty, this looks at it every second, since an operator may delete from it.
    pub(crate) async fn keep_reporting_quarantine(self: Arc<Self>, incarnation: Incarnation) {
        let mut changes = self.quarantine.in_place.subscribe();
        let mut report = Report { node: self, incarnation, paths: Vec::new(), erasure: Erasure::default() };
        loop {
            changes.mark_unchanged();
            match report.update().await {
                Ok(()) if report.paths.is_empty() => tokio::select! {
                    biased;
                    _ = changes.changed() => {}
                    () = report.until_suspected() => {}
                },
                Ok(()) => {}
                Err(error) => tracing::debug!(%error, "can't report quarantined data"),
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

impl Report {
    /// Returns once the log takes this node to keep something, as it does with every node after a force, or has
    /// forgotten a node that this one remembers.
    async fn until_suspected(&self) {
        let (log, me) = (&self.node.log, self.node.peers.me());
        let owes_report = |state: &Arc<ClusterState>| {
            state.node(me).is_some_and(|it| it.keeps_unexplained)
                || !log.unreported_forgotten_nodes(state).is_empty()
        };
        _ = log.changes().wait_for(owes_report).await;
    }

    async fn update(&mut self) -> Result<()> {
        let node = self.node.clone();
        // A replica that the log doesn't place here is about to be deleted or quarantined.
        let has_sorted_all = node.has_started_replicas() && node.replicas().iter().all(|it| it.is_placed());
        let (disk, in_place) = (node.env.disk.clone(), node.quarantine.in_place.borrow().clone());
        let listed = node.env.blocking(move || list(&*disk, in_place)).await;
        let (mut contents, is_unexplained) =
            listed.map_err(|error| Error::disk("listing quarantined data", &error))?;
        let paths = contents.replicas.iter().map(|(_, path)| path).chain(&contents.files_of_parts);
        let paths = Vec::from_iter(paths.cloned());
        if is_unexplained && paths != self.paths {
            tracing::error!(?paths, "keeping data that the log doesn't explain: see the runbook");
        }
        self.paths = paths;
        // A replica that is still trying to match the log is left to its own task.
        let is_in_use = |(shard, path): &mut (ShardRef, String)| {
            !path.ends_with(KEPT) && (!node.has_started_replicas() || node.replica(*shard).is_some())
        };
        let has_some_in_use = contents.replicas.extract_if(.., is_in_use).count() > 0;
        match self.paths.is_empty() {
            true if has_sorted_all => self.tell_log(false, None).await,
            true => Ok(()),
            false => self.erase(contents, has_some_in_use || !has_sorted_all).await,
        }
    }

    async fn erase(&mut self, contents: Contents, has_some_in_use: bool) -> Result<()> {
        let node = self.node.clone();
        if !node.log.cluster_state().node(node.peers.me()).is_some_and(|it| it.keeps_unexplained) {
            self.tell_log(true, None).await?;
        }
        let erased = node.erase_from_quarantine(contents, &mut self.erasure).await;
        self.tell_log(true, self.erasure.complete_through().filter(|_| !has_some_in_use)).await?;
        if let Err(error) = erased {
            node.env.failures.report("erase", &error);
            sleep(self.erasure.next_pause()).await;
        }
        Ok(())
    }

    async fn tell_log(&self, keeps: bool, erased_through: Option<Snapshot>) -> Result<()> {
        let (log, node, incarnation) = (&self.node.log, self.node.peers.me(), self.incarnation);
        // This comes first, so that those nodes are erasing by the time that this one no longer is.
        let forgotten = log.unreported_forgotten_nodes(&log.cluster_state());
        if !forgotten.is_empty() {
            log.commit(Command::NoteForgotten(forgotten)).await??;
        }
        let known = log.cluster_state().node(node).map(|it| (it.keeps_unexplained, it.kept_erased_through));
        if known.is_some_and(|known| known != (keeps, erased_through)) {
            log.commit(Command::NoteUnexplained { node, incarnation, keeps, erased_through }).await??;
        }
        Ok(())
    }
}

/// Lists what the disk still has of the quarantine. It also returns whether that is more than unconfirmed parts.
fn list(disk: &dyn Disk, in_place: BTreeSet<ShardRef>) -> io::Result<(Contents, bool)> {
    let mut replicas =
        Vec::from_iter(marked(disk, in_place)?.into_iter().map(|it| (it, replica::folder(it))));
    replicas.extend(
        folders(disk)?.into_iter().filter(|(_, path)| path.ends_with(KEPT) && !path.ends_with(DAMAGED)),
    );
    let (files_of_parts, has_unexplained_parts) = kept_files_on(disk)?;
    let is_unexplained = has_unexplained_parts || !replicas.is_empty();
    Ok((Contents { replicas, files_of_parts }, is_unexplained))
}

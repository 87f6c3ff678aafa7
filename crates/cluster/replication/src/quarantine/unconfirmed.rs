//! Keeps the parts from before cluster version 5 whose commits the log may have lost.
//!
//! Their writes were acknowledged without commit notes, so nothing tells them from writes that were in flight when
//! the node stopped. A start gathers them in one file, where a salvage finds them and lists them as unconfirmed.
//! They raise no alarm, and purges and drops reach them as they reach other kept parts.

use std::collections::BTreeMap;
use std::io;

use serde::de::IgnoredAny;
use tideline_model::{Digest, Version};

use crate::{PartLog, sealed};

/// The file in which releases 0.5.0 and 0.6.0 listed the parts that they kept for this reason.
const LIST: &str = "unclaimed";

impl PartLog {
    /// The cluster state must include this start's registration, so that it has every commit of those parts that there
    /// will ever be. This must come before the first garbage collection, and before `followed` is written.
    pub(crate) async fn keep_unconfirmed_parts(&self) -> io::Result<()> {
        let (disk, cluster_state) = (self.env.disk.clone(), self.log.cluster_state());
        let Some(followed) = self.followed.get().filter(|followed| followed.version < Version::V5) else {
            _ = self.env.blocking(move || disk.remove(LIST)).await;
            return Ok(());
        };
        let listed = self.env.blocking(move || sealed::read(&*disk, LIST)).await?;
        let listed: BTreeMap<Digest, IgnoredAny> = listed.unwrap_or_default();
        // A leader loses none of its own commits.
        let may_have_gone_back =
            followed.leader_epoch.is_none() || followed.leader_epoch != cluster_state.moment().leader_epoch;
        let is_in_doubt = move |name, place| {
            listed.contains_key(&name) || may_have_gone_back && place >= followed.settled.place
        };
        let gathered =
            self.parts().with_files(move |it| it.keep_unconfirmed(&cluster_state, is_in_doubt)).await;
        match gathered {
            Ok(()) => Ok(()),
            // Setting whole files aside takes no room, and reads nothing.
            Err(_) => self.parts().with_files(|files| files.keep_all(&[])).await,
        }
    }
}

//! The little that a voter keeps outside its data folder, so that it outlives a wiped or old disk.
//!
//! The file `founded` is one of the store's frames, holding a [`Tip`] in postcard: the last
//! committed change of members that the node has heard of. While it exists, the node founds nothing.

use std::io;

use tideline_wire::{decode, encode};
use tokio::time::sleep;

use super::Voter;
use crate::advice::BEAT;
use crate::context::Context;
use crate::recovery::Tip;
use crate::store::{DISK_RETRY, frame};

const MARK: &str = "founded";

/// A damaged mark still says that there was a founding.
pub async fn read(context: &Context) -> io::Result<Option<Tip>> {
    let marks = context.config.marks.clone();
    let file = context.host.blocking(move || marks.read(MARK)).await?;
    Ok(file.map(|file| frame::open(0, &file).and_then(|(tip, _)| decode(tip)).unwrap_or(Tip::FIRST)))
}

impl Voter {
    pub(super) async fn mark_founded(&self) {
        while let Err(error) = self.raise_mark(Tip::FIRST).await {
            self.state.lock().recovering = Some(format!("its disk: writing the founding mark: {error}"));
            sleep(DISK_RETRY).await;
        }
    }

    pub(super) async fn keep_marking(&self) {
        loop {
            let changed_at = self.context.hearsay.advice().and_then(|advice| *advice.membership.log_id());
            if let Some(changed_at) = changed_at
                && let Err(error) = self.raise_mark(changed_at.into()).await
            {
                tracing::debug!(%error, "can't write the mark");
            }
            sleep(BEAT).await;
        }
    }

    async fn raise_mark(&self, tip: Tip) -> io::Result<()> {
        if self.state.lock().mark < Some(tip) {
            let marks = self.context.config.marks.clone();
            self.context.host.blocking(move || marks.replace(MARK, &frame::seal(0, &encode(&tip)))).await?;
            let mut state = self.state.lock();
            state.mark = state.mark.max(Some(tip));
        }
        Ok(())
    }
}

//! Checks an archive's files, without a cluster.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;

use crate::manifest::{KEYS, ListedFile};
use crate::plan::Progress;
use crate::reader::Reader;

const FILES_AT_ONCE: usize = 16;

impl Reader {
    /// Reads every file, and says what is wrong with each that is not the one that the seal signs. It needs no secret key.
    pub async fn damaged_files(&self, progress: &Progress) -> BTreeMap<String, anyhow::Error> {
        let (files, mut damaged) = (self.files(), BTreeMap::new());
        let count = files.len();
        let checks = Vec::from_iter(files.into_iter().map(|(name, listed)| async move {
            let outcome = self.check_file(&name, listed).await;
            outcome.err().map(|error| (name, error))
        }));
        let mut checks = stream::iter(checks).buffer_unordered(FILES_AT_ONCE).enumerate();
        while let Some((place, damage)) = checks.next().await {
            damaged.extend(damage);
            (progress.0)((place + 1) as f64 / count as f64, 0);
        }
        damaged
    }

    async fn check_file(&self, name: &str, listed: ListedFile) -> Result<()> {
        let file = self.require(name).await?;
        spawn_blocking(move || listed.check(&file)).await?.with_context(|| self.path(name))
    }

    /// Fails unless the heads lead to the seal's hash chain, and each document is the one that its head stands for.
    pub async fn check_content(&self, progress: &Progress) -> Result<()> {
        self.writes().try_for_each(|_| async { Ok(()) }).await?;
        let runs = stream::iter(0..self.runs().len()).map(|place| self.clone().check_run(place));
        let (mut runs, mut done) = (runs.buffer_unordered(FILES_AT_ONCE), 0);
        let all = self.changes();
        while let Some(changes) = runs.try_next().await? {
            done += changes;
            (progress.0)(done as f64 / all as f64, done);
        }
        Ok(())
    }

    async fn check_run(self, place: usize) -> Result<u64> {
        let blocks = self.blocks(place).await?;
        let bodies = self.bodies(place, &blocks).await?;
        let check = move || {
            blocks
                .iter()
                .zip(bodies)
                .try_for_each(|(block, bodies)| self.writes_in(place, block, &bodies).map(drop))?;
            Ok(self.runs()[place].changes)
        };
        spawn_blocking(check).await?
    }

    pub fn changes(&self) -> u64 {
        self.runs().iter().fold(0, |sum, run| sum.saturating_add(run.changes))
    }

    /// Fails if a file other than that of the idempotency keys is missing or has the wrong length. It reads none.
    pub(crate) async fn require_files(&self) -> Result<()> {
        let lengths = self.archive.files(&self.seal().collection).await?;
        for (name, listed) in self.files().into_iter().filter(|(name, _)| !name.starts_with(KEYS)) {
            match lengths.get(&name) {
                None => bail!("{} is missing", self.path(&name)),
                Some(&bytes) if bytes != listed.bytes => {
                    bail!("{}: its length is not the one in the manifest", self.path(&name))
                }
                Some(_) => {}
            }
        }
        Ok(())
    }
}

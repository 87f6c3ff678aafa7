//! Reads the versions that shards have left in their files, for the searches of old snapshots.

use tideline_index::View;
use tideline_model::{Error, ErrorCode, Result};
use tideline_runtime::Env;
use tideline_scheduler::Lane;
use tokio::sync::Semaphore;

/// Each read holds a file's rows. Were all shards to read at once, one search could be refused the memory
/// that they can well have in turn. So a node has one reader for so many bytes of its limit.
const LIMIT_BYTES_PER_READER: u64 = 512 << 20;
/// Writes depend on the long lane too, so some of its threads must be left.
const MAX_READERS: u64 = Lane::SPARE_LONG_THREADS as u64;

pub(crate) struct Shelves {
    env: Env,
    loaders: Semaphore,
}

impl Shelves {
    pub fn new(env: Env) -> Self {
        let readers = (env.memory.limit_bytes() / LIMIT_BYTES_PER_READER).clamp(1, MAX_READERS);
        Self { env, loaders: Semaphore::new(readers as usize) }
    }

    /// Brings in the files of history that a scan of the view reads. They outlast the search, so they get nothing
    /// of the pool for searches.
    pub async fn load_history(&self, view: &View) -> Result<()> {
        if !view.may_load_history() {
            return Ok(());
        }
        let (memory, listed) = (&self.env.memory, view.clone());
        for file in self.env.compute(0, move || listed.unloaded_history()).await? {
            let _loader = self.loaders.acquire().await.expect("the semaphore is never closed");
            let reserve = || {
                memory.refresh();
                memory.reserve_for_history(file.memory_to_load())
            };
            let loading = reserve().or_else(|_| {
                view.release_other_history();
                reserve()
            });
            let loading = loading.map_err(|error| {
                Error::new(
                    ErrorCode::Overloaded,
                    format!("an old snapshot's files can't be read in: {error}"),
                )
            })?;
            self.env.compute(0, move || file.load().map(|()| drop(loading))).await?;
            memory.note_cached();
        }
        Ok(())
    }
}

//! The record that the cluster exists. It lies outside the data folder, to survive a wiped or old data disk.
//!
//! It is one file, `founded`, which is a single [`frame`] with a stored [`Tip`]: the last change of members
//! that the node knows to be committed. A node that has this file never founds a cluster. That keeps voters
//! which have all lost their data from starting a second, empty one.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_codec::stored::{Stored, decode, encode};
use tideline_codec::v1;
use tideline_runtime::{Disk, Env};

use super::frame;
use crate::recovery::Tip;

const FILE: &str = "founded";

impl Stored for Tip {
    type V1 = v1::log::Tip;
}

/// Reads the file. If it is damaged, its existence still shows that the cluster was founded.
pub fn read(disk: &dyn Disk) -> io::Result<Option<Tip>> {
    let tip_in = |file: &[u8]| frame::open(0, file).and_then(|(tip, _)| decode(tip).ok());
    Ok(disk.read(FILE)?.map(|file| tip_in(&file).unwrap_or(Tip::FIRST)))
}

/// The file `founded`, and a copy of its content in memory.
pub struct BootstrapState {
    env: Env,
    disk: Arc<dyn Disk>,
    /// The tip that is durable.
    saved: Arc<Mutex<Option<Tip>>>,
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl BootstrapState {
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let source = disk.clone();
        let tip = env.blocking(move || read(&*source)).await?;
        Ok(Self { env: env.clone(), disk, saved: Arc::new(Mutex::new(tip)), writing: Arc::default() })
    }

    pub fn get(&self) -> Option<Tip> {
        *self.saved.lock()
    }

    /// Records `tip`, and returns once it or a later one is durable.
    pub async fn raise(&self, tip: Tip) -> io::Result<()> {
        if self.get() >= Some(tip) {
            return Ok(());
        }
        // The guard moves into the blocking work. That work may go on after this call is dropped, and must
        // not overwrite the result of a later call.
        let guard = self.writing.clone().lock_owned().await;
        let disk = self.disk.clone();
        let saved = self.saved.clone();
        let write = move || {
            let _guard = guard;
            let tip = saved.lock().map_or(tip, |saved| saved.max(tip));
            disk.replace(FILE, &frame::seal(0, &encode(&tip)))?;
            *saved.lock() = Some(tip);
            Ok(())
        };
        self.env.blocking(write).await
    }
}

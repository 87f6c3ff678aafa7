//! The little that a voter keeps outside its data folder, so that it outlives a wiped or old disk.
//!
//! The file `founded` is one of the store's frames, holding a stored [`Tip`]: the last change of
//! members that the node knows to be committed. While it exists, the node founds nothing.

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

pub struct BootstrapState {
    env: Env,
    disk: Arc<dyn Disk>,
    saved: Arc<Mutex<Option<Tip>>>,
    writing: Arc<tokio::sync::Mutex<()>>,
}

impl BootstrapState {
    /// A damaged mark still says that there was a founding.
    pub async fn open(env: &Env, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let source = disk.clone();
        let file = env.blocking(move || source.read(FILE)).await?;
        let tip = file
            .map(|file| frame::open(0, &file).and_then(|(tip, _)| decode(tip).ok()).unwrap_or(Tip::FIRST));
        Ok(Self { env: env.clone(), disk, saved: Arc::new(Mutex::new(tip)), writing: Arc::default() })
    }

    pub fn get(&self) -> Option<Tip> {
        *self.saved.lock()
    }

    /// Returns once `tip` or a later one is durable.
    pub async fn raise(&self, tip: Tip) -> io::Result<()> {
        if self.get() >= Some(tip) {
            return Ok(());
        }
        // The turn goes with the work, which may outlast this call and must not undo a later one.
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

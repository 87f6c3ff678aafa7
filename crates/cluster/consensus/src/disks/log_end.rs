//! The file `held`, outside the data folder, which says where a voter's log ends.
//!
//! It gains a [`frame`] with a stored [`Tip`] after each sync of the journal, and before anyone is told of
//! that sync. So a log that ends earlier has lost entries, which neither an old disk nor a journal that was
//! cut short could tell by itself.
//!
//! Each frame is synced, since a power loss is just when a disk is likely to lose the end of the journal. The
//! two syncs can't overlap: a file that got ahead of the journal would report a loss where there was none.

use std::io;
use std::sync::Arc;

use tideline_codec::stored::{decode, encode};
use tideline_runtime::{Disk, File};

use crate::frame;
use crate::recovery::Tip;

const FILE: &str = "held";
/// The file is begun anew when it has this many frames.
const MAX_FRAMES: u64 = 512;

/// The writer of the file.
pub struct LogEndFile {
    disk: Arc<dyn Disk>,
    /// The open file, how many frames it has, and the last one's tip.
    open: Option<(Box<dyn File>, u64, Tip)>,
}

impl LogEndFile {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, open: None }
    }

    /// Returns the tip of the last frame that is intact.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Tip>> {
        let file = disk.read(FILE)?.unwrap_or_default();
        let (mut rest, mut last) = (&file[..], None);
        for sequence in 0.. {
            let Some((payload, after)) = frame::open(sequence, rest) else { break };
            (rest, last) = (after, Some(payload));
        }
        Ok(last.and_then(|payload| decode(payload).ok()))
    }

    pub fn note(&mut self, tip: Tip) -> io::Result<()> {
        self.open = Some(match self.open.take() {
            Some(open) if open.2 == tip => open,
            Some((mut file, frames, _)) if frames < MAX_FRAMES => {
                file.append(&frame::seal(frames, &encode(&tip)))?;
                file.sync()?;
                (file, frames + 1, tip)
            }
            _ => {
                let first = frame::seal(0, &encode(&tip));
                self.disk.replace(FILE, &first)?;
                (self.disk.reopen(FILE, first.len() as u64)?, 1, tip)
            }
        });
        Ok(())
    }
}

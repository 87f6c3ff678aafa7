//! Puts a large frame together from its pieces, in memory that was reserved at the first of them.

use std::mem::take;

use bytes::Bytes;
use tideline_model::Held;

use crate::proto::Batch;

/// What a stream has received of a frame that has not ended yet.
#[derive(Default)]
pub(crate) enum Assembly {
    #[default]
    BetweenFrames,
    Gathering(ReservedFrame<Vec<u8>>),
    /// The rest of the frame is thrown away.
    Skipping,
}

/// A frame that keeps its memory reserved.
pub struct ReservedFrame<B> {
    pub bytes: B,
    pub _held: Held,
}

impl<B: AsRef<[u8]>> AsRef<[u8]> for ReservedFrame<B> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

impl Assembly {
    /// Hands each frame that ends in `batch` to `deliver`. If a large one begins, `reserve` is then asked
    /// with its first piece and its length.
    pub fn take(
        &mut self,
        batch: Batch,
        mut deliver: impl FnMut(Bytes),
        reserve: impl FnOnce(&[u8], usize) -> Option<Held>,
    ) {
        for frame in batch.frames {
            match take(self) {
                Self::BetweenFrames => deliver(frame),
                Self::Gathering(mut whole) => {
                    whole.bytes.extend_from_slice(&frame);
                    deliver(Bytes::from_owner(whole));
                }
                Self::Skipping => {}
            }
        }
        if !batch.piece.is_empty() && matches!(self, Self::BetweenFrames) {
            let length = batch.frame_bytes as usize;
            let gather = |_held| Self::Gathering(ReservedFrame { bytes: Vec::with_capacity(length), _held });
            *self = reserve(&batch.piece, length).map_or(Self::Skipping, gather);
        }
        if let Self::Gathering(start) = self {
            start.bytes.extend_from_slice(&batch.piece);
        }
    }

    pub fn holds_memory(&self) -> bool {
        matches!(self, Self::Gathering(_))
    }
}

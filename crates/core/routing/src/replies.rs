//! Remembers the replies to the latest forwarded calls.
//!
//! A caller that gets no prompt reply sends the same call by a second route. If the destination handled both
//! copies, a slow disk would be given every write twice, and would fall further behind.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::Digest;
use tokio::sync::OnceCell;

const MAX_REMEMBERED_CALLS: usize = 256;
/// A longer reply is forgotten as soon as it has been given, which keeps the cache small.
const MAX_REMEMBERED_REPLY_BYTES: usize = 256;

/// Empty while the call is being handled. It then holds the reply, or `None` if there was none.
type SharedReply = Arc<OnceCell<Option<Bytes>>>;

/// The checksum of each call and its reply, oldest first.
#[derive(Default)]
pub(crate) struct RecentReplies(Mutex<VecDeque<(Digest, SharedReply)>>);

impl RecentReplies {
    /// Returns the reply to an earlier copy of the call if there was one, and otherwise runs `handle`.
    pub async fn get_or_handle(
        &self,
        checksum: Digest,
        handle: impl Future<Output = Option<Bytes>>,
    ) -> Option<Bytes> {
        let reply = self.entry(checksum).get_or_init(|| handle).await.clone()?;
        if reply.len() > MAX_REMEMBERED_REPLY_BYTES {
            self.0.lock().retain(|(known, _)| *known != checksum);
        }
        Some(reply)
    }

    fn entry(&self, checksum: Digest) -> SharedReply {
        let mut replies = self.0.lock();
        if let Some((_, reply)) = replies.iter().find(|(known, _)| *known == checksum) {
            return reply.clone();
        }
        if replies.len() == MAX_REMEMBERED_CALLS {
            replies.pop_front();
        }
        let reply = SharedReply::default();
        replies.push_back((checksum, reply.clone()));
        reply
    }
}

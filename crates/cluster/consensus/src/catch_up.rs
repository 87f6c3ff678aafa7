//! Brings a node up to date when it has missed more than one ordinary reply may carry.
//!
//! Polls, reads and commits have short timeouts, so their replies carry only one page of commands. A node
//! that is still behind after such a reply fetches the rest here, in calls of bounded size. It gets further
//! pages if its source still has the commands, and otherwise the whole cluster state piece by piece. A command
//! is never split, so a node that fails to fetch a very large one gets the state too.
//!
//! One task does this for the whole node, so the download goes on even if the request that needed it gives up.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::context::Context;
use crate::export::StateExport;
use crate::message::{CatchUpReply, CatchUpRequest, LogRequest};
use crate::tail::LogUpdate;

/// The timeout of the first call. Each later call gets twice the time that the last one took, which adapts to
/// slow links and very large states.
const SHORTEST_TIMEOUT: Duration = Duration::from_secs(2);
const LONGEST_TIMEOUT: Duration = Duration::from_secs(32);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);
/// A source keeps an export, and the commands that follow it, for this long after a node last asked for them.
const KEPT_FOR: Duration = Duration::from_secs(40);
/// Nodes share an export. But one that has finished may need a later one, and a slower one must not lose its own to that.
const MOST_EXPORTS: usize = 4;

/// Applies an update from `source`. If that was only the first page, this waits up to `limit` for the rest.
/// Returns whether this node has reached the position that `source` had.
pub async fn accept(context: &Context, source: NodeId, update: LogUpdate, limit: Duration) -> bool {
    if !context.tail.disks.is_accepted() || !context.tail.is_relevant(source, &update) {
        return false;
    }
    let Some(head) = context.tail.accept(update) else { return true };
    context.catch_up_target.send_replace(Some((source, head)));
    let mut changes = context.tail.changes();
    timeout(limit, changes.wait_for(|state| state.position() >= head)).await.is_ok()
}

/// The task that downloads whatever [`accept`] has found missing.
pub async fn keep_catching_up(context: Arc<Context>) {
    let mut wanted = context.catch_up_target.subscribe();
    let mut download = Download::new(context.clone());
    wanted.mark_changed();
    while wanted.changed().await.is_ok() {
        let Some((source, head)) = *wanted.borrow_and_update() else { continue };
        if let Err(error) = download.reach(source, head).await {
            // The next poll will name a source again. If that source has the same export, the download
            // resumes where it stopped.
            context.env.failures.report("follow_log", &error.within(format_args!("node {source}")));
            sleep(PAUSE_AFTER_FAILURE).await;
        }
    }
}

/// The state of a download, which outlives a failed call.
struct Download {
    context: Arc<Context>,
    /// Identifies the export of which `bytes` are the beginning.
    digest: Option<Digest>,
    bytes: Vec<u8>,
    /// The timeout for the next call.
    limit: Duration,
    /// Whether a call has failed since this node was last up to date, perhaps because its reply was too large.
    has_failed: bool,
}

impl Download {
    fn new(context: Arc<Context>) -> Self {
        Self { context, digest: None, bytes: Vec::new(), limit: SHORTEST_TIMEOUT, has_failed: false }
    }

    /// Fetches from `source` until this node has reached the position `head`.
    async fn reach(&mut self, source: NodeId, head: Snapshot) -> Result<()> {
        while self.context.tail.position() < head {
            let position = self.context.tail.position();
            match self.ask(source, position).await? {
                CatchUpReply::Commands(update) => _ = self.context.tail.accept(update),
                CatchUpReply::Piece { digest, total_bytes, offset, bytes } => {
                    self.digest = Some(digest);
                    self.bytes.truncate(offset);
                    self.bytes.extend_from_slice(&bytes);
                    if self.bytes.len() < total_bytes {
                        continue;
                    }
                    self.install(digest).await?;
                }
            }
            if self.context.tail.position() == position {
                return Err(Error::new(ErrorCode::NoQuorum, "it has lost the commands that it offered"));
            }
        }
        *self = Self::new(self.context.clone());
        Ok(())
    }

    async fn ask(&mut self, source: NodeId, position: Snapshot) -> Result<CatchUpReply> {
        let fetching = self.digest.map(|digest| (digest, self.bytes.len()));
        let began = Instant::now();
        let request = CatchUpRequest { position, fetching, only_pieces: self.has_failed };
        let reply = self.context.ask(source, LogRequest::CatchUp(request), self.limit).await;
        self.has_failed |= reply.is_err();
        self.limit = (began.elapsed() * 2).clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT);
        reply.map_err(|_| Error::new(ErrorCode::NoQuorum, "no reply with the commands that this node missed"))
    }

    async fn install(&mut self, digest: Digest) -> Result<()> {
        self.digest = None;
        let bytes = std::mem::take(&mut self.bytes);
        let opened = self.context.env.blocking(move || StateExport::decode(&bytes, digest)).await;
        let (lineage, cluster_state) =
            opened.ok_or_else(|| Error::corrupt("its cluster state arrived damaged"))?;
        self.context.tail.publish(lineage, &cluster_state, cluster_state.position(), Vec::new());
        Ok(())
    }
}

/// The source's side. It replies with a page of commands if it still has them, and otherwise with a piece of an export.
pub async fn answer(
    context: &Arc<Context>,
    CatchUpRequest { position, fetching, only_pieces }: CatchUpRequest,
) -> CatchUpReply {
    // The tail must keep more commands than usual for a while. Otherwise those that follow this reply could
    // be gone by the time that a slow link has carried it.
    context.tail.keep_commands_until(Instant::now() + KEPT_FOR);
    if let Some(update) = context.tail.page_from(position, only_pieces) {
        return CatchUpReply::Commands(update);
    }
    let mut exports = context.exports.lock().await;
    let is_asked_for = |export: &StateExport| fetching.is_some_and(|(digest, _)| digest == export.digest);
    let is_useful = |export: &StateExport| {
        export.position > position
            && (is_asked_for(export) || context.tail.has_commands_after(export.position))
    };
    let useful = (0..exports.len()).filter(|&place| is_useful(&exports[place]));
    let mut export =
        match useful.max_by_key(|&place| (is_asked_for(&exports[place]), exports[place].position)) {
            Some(place) => exports.remove(place),
            None => {
                let new = StateExport::new(&context.env, &context.tail).await;
                tokio::spawn(release_when_idle(context.clone(), new.digest));
                new
            }
        };
    export.used_at = Instant::now();
    let (digest, total_bytes) = (export.digest, export.bytes.len());
    let offset = fetching.filter(|_| is_asked_for(&export)).map_or(0, |(_, offset)| offset.min(total_bytes));
    let bytes = export.bytes.slice(offset..total_bytes.min(offset + context.config.settings.chunk_bytes));
    exports.insert(0, export);
    exports.truncate(MOST_EXPORTS);
    CatchUpReply::Piece { digest, total_bytes, offset, bytes }
}

/// Frees the export with this digest once nobody has asked for it for a while.
async fn release_when_idle(context: Arc<Context>, digest: Digest) {
    loop {
        let mut exports = context.exports.lock().await;
        exports.retain(|export| export.used_at.elapsed() < KEPT_FOR);
        let Some(used_at) = exports.iter().find(|it| it.digest == digest).map(|it| it.used_at) else {
            return;
        };
        drop(exports);
        sleep_until(used_at + KEPT_FOR).await;
    }
}

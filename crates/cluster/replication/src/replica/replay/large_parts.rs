//! Fetches and indexes a large committed part in pieces, so that its size doesn't decide the memory that it takes.
//!
//! A node with much memory may have accepted the write, and every other replica must then apply it too. Each piece
//! becomes a segment, and those that don't fit in memory wait in files. One step of the index makes them all
//! visible, so the write stays atomic.

use std::sync::Arc;

use bytes::Bytes;
use tideline_index::ShardStore as Index;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::Purpose;
use tideline_state::PendingWrite;

use crate::indexing::{ReadyPart, Source};
use crate::messages::{Request, Supply};
use crate::parts::{Lease, PartDraft, PartInFile};
use crate::peers::first_to_send;
use crate::replica::Goal;
use crate::replica::driver::ReplicaDriver;
use crate::space::require_free_space;

impl ReplicaDriver {
    /// Like `find`, but in pieces. Returns `None` if the part can only be fetched whole, because the peers are
    /// too old to send pieces, or the disk has no room for them.
    pub(super) async fn find_in_pieces(
        &self,
        goal: &Goal,
        index: Arc<Index>,
        write: PendingWrite,
    ) -> Result<Option<Supply<(Option<NodeId>, ReadyPart)>>> {
        let node = &self.node;
        if let Some(part) = node.part_log.parts().open_part(write.part).await?
            && !node.part_log.parts().is_damaged(write.part)
        {
            let ready = node.index_in_pieces(goal.schema.clone(), index, part, Source::Disk).await?;
            return Ok(Some(Supply::Here((None, ready))));
        }
        let (disk, bytes) = (node.env.disk.clone(), node.settings.reserve_bytes + write.bytes);
        let has_disk = node.env.blocking(move || require_free_space(&*disk, bytes)).await.is_ok();
        // A part that is intact only in the page cache may be the last copy, and is stored again from there.
        let is_cached = node.part_log.parts().is_damaged(write.part)
            && node.part_log.parts().open_part(write.part).await?.is_some();
        if !has_disk || is_cached {
            return Ok(None);
        }
        drop(node.env.memory.reserve(node.settings.piece_bytes, Purpose::Maintenance)?);
        let (peer, (draft, part)) = match self.while_sought(write, self.receive(goal, write)).await? {
            Supply::Here(received) => received,
            Supply::Unknown => return Ok(Some(Supply::Unknown)),
            Supply::Absent => return Ok(Some(Supply::Absent)),
        };
        let ready = node.index_in_pieces(goal.schema.clone(), index, part, Source::Peer).await?;
        let lease = Lease::Committed(write.link.number);
        if let Err(cause) = node.part_log.parts().with_files(move |files| files.adopt(draft, lease)).await {
            self.report_unstored(write, Error::disk("storing a part", &cause));
        }
        Ok(Some(Supply::Here((Some(peer), ready))))
    }

    /// Copies a part to a draft, from the first peer that offers its beginning.
    async fn receive(
        &self,
        goal: &Goal,
        write: PendingWrite,
    ) -> Result<Supply<(NodeId, (PartDraft, PartInFile))>> {
        let (peers, bytes) = (self.peers(goal), self.node.settings.piece_bytes);
        let (peer, mut piece) = match first_to_send(&peers, bytes, |it| self.piece(it, write, 0)).await {
            Supply::Here(first) => first,
            Supply::Unknown => return Ok(Supply::Unknown),
            Supply::Absent => return Ok(Supply::Absent),
        };
        let (env, failure) = (&self.node.env, |cause| Error::disk("receiving a part", &cause));
        let (shard, number) = (self.replica.shard_ref, env.random());
        let begun = self
            .node
            .part_log
            .parts()
            .with_files(move |it| it.begin_draft(shard, write.part, write.bytes as usize, number));
        let (mut draft, mut offset) = (begun.await.map_err(failure)?, 0);
        loop {
            offset += piece.len() as u64;
            draft = env.blocking(move || draft.append(&piece).map(|()| draft)).await.map_err(failure)?;
            if offset >= write.bytes {
                break;
            }
            piece = match self.piece(peer, write, offset).await {
                Supply::Here(next) if !next.is_empty() => next,
                _ => return Ok(Supply::Unknown),
            };
        }
        let opened = env.blocking_on(write.bytes, move || Ok(draft.open()?.map(|part| (draft, part)))).await;
        let damaged = || Error::new(ErrorCode::ShardUnavailable, format!("node {peer} sent a damaged part"));
        Ok(Supply::Here((peer, opened.map_err(failure)?.ok_or_else(damaged)?)))
    }

    async fn piece(&self, peer: NodeId, write: PendingWrite, offset: u64) -> Supply<Bytes> {
        let bytes = self.node.settings.piece_bytes;
        // For the first piece the peer reads the whole part.
        let work_bytes = if offset == 0 { bytes.max(write.bytes / 8) } else { bytes };
        let request = Request::PieceOfPart { name: write.part, offset, bytes };
        self.node.peers.ask(peer, request, work_bytes).await.unwrap_or(Supply::Unknown)
    }
}

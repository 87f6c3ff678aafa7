//! Turns a partition's history into an archive's blocks, for the command or straight into the archive.

use std::sync::Arc;
use std::task::Poll;

use axum::body::Bytes;
use futures::TryFutureExt;
use tideline_archive::wire::{
    CopiedRun, JobId, Message, PageEnd, PageRequest, RunReply, RunRequest, Stretch,
};
use tideline_archive::{ChainHead, EncodedBlocks, Partition, RunWriter};
use tideline_model::{Error, ErrorCode, HistoryPage, NodeId, Result, ShardId};
use tideline_replication::BackupPage;
use tideline_scheduler::{Demand, Lane, RequestContext};

use super::{Archiving, COPIES_OF_A_RUN, Errand, refusal};

impl Archiving {
    /// Has a replica encode a page, so that this node only passes the bytes on.
    pub async fn page(&self, name: &str, request: PageRequest) -> Result<Bytes> {
        if self.node.log.cluster_state().nodes().count() == 1 {
            return self.page_here(name, request).await;
        }
        let _relay = self.relays.acquire().await.expect("the semaphore is never closed");
        self.send(self.holders(name, request.stretch.partition).await?, name, Errand::ReadPage(request)).await
    }

    pub(super) async fn page_here(&self, name: &str, request: PageRequest) -> Result<Bytes> {
        let _stream = self.streams.acquire().await.expect("the semaphore is never closed");
        Ok(self.read_page(name, request).await?.encode().into())
    }

    /// The nodes of one of the shards that overlap the partition.
    async fn holders(&self, name: &str, partition: Partition) -> Result<Vec<NodeId>> {
        let shards = &self.node.collection(name).await?.shards;
        Ok(shards[partition.residue as usize % shards.len()].replicas.iter().map(|it| it.node).collect())
    }

    /// The partition need not be one of the collection's shards, which a split or a restore may have changed.
    async fn read_page(&self, name: &str, request: PageRequest) -> Result<Message<PageEnd>> {
        let PageRequest { history, sealed, stretch: Stretch { partition, after, through }, after_id } =
            request;
        let _permit = self.node.searcher.admission.admit(Demand::Read).await?;
        let cluster_state = self.node.log.read_index().await?;
        let collection = cluster_state.collection(name)?;
        if self.history_of(&cluster_state, collection) != history {
            return Err(Error::new(ErrorCode::Conflict, format!("{name} was replaced during the backup")));
        }
        let (modulus, schema) = (collection.shard_count(), collection.schema.clone());
        let is_wanted = |shard: ShardId| partition.overlaps(Partition { modulus, residue: shard.index() });
        let range = ((after, after_id), through);
        let page = self
            .node
            .replication
            .history
            .backup_page(&cluster_state, collection, range, sealed, &is_wanted)
            .await?;
        let BackupPage {
            page: HistoryPage { mut writes, through, through_id, purged },
            chains,
            is_overtaken,
        } = page;
        let encode = move || {
            if !modulus.is_multiple_of(partition.modulus) {
                writes
                    .iter_mut()
                    .for_each(|(_, write)| write.changes.retain(|it| partition.contains(it.id())));
            }
            let writes = writes
                .into_iter()
                .zip(chains)
                .map(|((number, write), chain)| (ChainHead { number, chain }, write));
            let EncodedBlocks { heads, bodies } = EncodedBlocks::of(writes, schema.cluster_by.as_deref());
            vec![heads.into(), bodies.into()]
        };
        let attachments = self.node.env.compute_in(Lane::Long, encode).await;
        Ok(Message { header: PageEnd { through, through_id, purged, is_overtaken }, attachments })
    }

    /// Has a replica of the partition write a run to the archive, or asks after the one that does.
    pub async fn write_run(&self, name: &str, request: RunRequest) -> Result<RunReply> {
        let candidates = match request.job {
            Some(job) => vec![job.node],
            None => self.holders(name, request.first_page.stretch.partition).await?,
        };
        self.send(candidates, name, Errand::WriteRun(request)).await
    }

    pub(super) async fn write_run_here(
        self: &Arc<Self>,
        name: &str,
        request: RunRequest,
    ) -> Result<RunReply> {
        let job = request.job.unwrap_or_else(|| {
            let (archiving, name, number) = (self.clone(), name.to_owned(), self.node.env.random());
            let work = async move { archiving.copy_run(&name, request).await };
            self.runs.start(number, RequestContext::current().scope(work));
            JobId { node: self.node.replication.node_id(), number }
        });
        let stopped = || self.on_node(Error::new(ErrorCode::ShardUnavailable, "it has given the run up"));
        match self.runs.ask_after(job.number).await.ok_or_else(stopped)? {
            Poll::Ready(copied) => Ok(RunReply::Copied(copied?.into())),
            Poll::Pending => Ok(RunReply::Unfinished(job)),
        }
    }

    async fn copy_run(&self, name: &str, request: RunRequest) -> Result<CopiedRun> {
        let RunRequest { first_page, location, draft, recipients, recipients_of_heads, .. } = request;
        let archive = self.archives.open(&location).map_err(|error| self.on_node(refusal(error)))?;
        let _stream = self.streams.acquire().await.expect("the semaphore is never closed");
        // This is never refused, so that a node which is full can still be backed up.
        let _memory = self.node.env.memory.charge(COPIES_OF_A_RUN * self.run_bytes);
        let writer = RunWriter {
            archive: &archive,
            collection: name,
            recipients: &recipients,
            recipients_of_heads: &recipients_of_heads,
            run_bytes: self.run_bytes,
            draft: Some(&draft),
        };
        let copied = writer.copy(first_page, |request| self.read_page(name, request).err_into()).await;
        copied.map_err(|error| self.on_node(refusal(error)))
    }
}

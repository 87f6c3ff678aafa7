//! Puts pages of blocks together as a run, and stores that. The command and the nodes both do so.

use anyhow::{Result, ensure};

use crate::block::{Block, EncodedBlocks};
use crate::encryption::Recipients;
use crate::manifest::{ListedFile, Run};
use crate::store::Archive;
use crate::wire::{CopiedRun, Message, PageEnd, PageRequest};

/// A run ends at so many changes even if it is small, since a reader holds the heads of one for each partition.
const RUN_CHANGES: u64 = 100_000;

/// Where runs go, and how.
pub struct RunWriter<'a> {
    pub archive: &'a Archive,
    pub collection: &'a str,
    pub recipients: &'a Recipients,
    pub run_bytes: u64,
}

impl RunWriter<'_> {
    /// Copies the first run of the request's stretch. A run ends only with a whole write.
    pub async fn copy<F>(
        &self,
        mut request: PageRequest,
        page: impl Fn(PageRequest) -> F,
    ) -> Result<CopiedRun>
    where
        F: Future<Output = Result<Message<PageEnd>>>,
    {
        let (mut files, mut end, mut changes, mut writes) =
            (EncodedBlocks::default(), PageEnd::default(), 0, None);
        loop {
            let Message { header, attachments } = page(request.clone()).await?;
            let has_advanced =
                (header.through, &header.through_id) > (request.stretch.after, &request.after_id);
            ensure!(has_advanced, "the node gave an empty page of history");
            for block in Block::list(&attachments[0])? {
                changes += block.changes;
                writes.get_or_insert((block.first_write, block.last_write)).1 = block.last_write;
            }
            files.heads.extend_from_slice(&attachments[0]);
            files.bodies.extend_from_slice(&attachments[1]);
            end.purged.extend(header.purged);
            end.is_overtaken |= header.is_overtaken;
            (end.through, request.stretch.after, request.after_id) =
                (header.through, header.through, header.through_id);
            let is_full =
                (files.heads.len() + files.bodies.len()) as u64 >= self.run_bytes || changes >= RUN_CHANGES;
            if end.through >= request.stretch.through || is_full && request.after_id.is_none() {
                break;
            }
        }
        let Some((first_write, last_write)) = writes else { return Ok(CopiedRun { run: None, end }) };
        let has_bodies = !files.bodies.is_empty();
        let (heads, bodies) = tokio::try_join!(self.finish(files.heads), self.finish(files.bodies))?;
        let run = Run {
            partition: request.stretch.partition,
            first_write,
            last_write,
            changes,
            erased_through: request.sealed,
            owes_erasure: false,
            heads: heads.0,
            bodies: has_bodies.then_some(bodies.0),
        };
        let put =
            async |((name, _), file): ((String, _), _)| self.archive.put(self.collection, &name, file).await;
        futures::future::try_join_all(Vec::from_iter(run.files().zip([heads.1, bodies.1]).map(put))).await?;
        Ok(CopiedRun { run: Some(run), end })
    }

    /// Encrypts a file, if that is wanted, and hashes it.
    pub(crate) async fn finish(&self, plain: Vec<u8>) -> Result<(ListedFile, Vec<u8>)> {
        let recipients = self.recipients.clone();
        tokio::task::spawn_blocking(move || {
            recipients.encrypt(plain).map(|file| (ListedFile::of(&file), file))
        })
        .await?
    }
}

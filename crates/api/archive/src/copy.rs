//! Puts pages of blocks together as a run, and stores that. The command and the nodes both do so.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use object_store::PutPayload;
use tokio::time::timeout;

use crate::block::Block;
use crate::draft::DRAFT;
use crate::encryption::Recipients;
use crate::manifest::{ListedFile, Run};
use crate::s3::time_to_store;
use crate::store::Archive;
use crate::wire::{CopiedRun, Message, PageEnd, PageRequest};

/// A run ends at so many changes even if it is small, since a reader holds the heads of one for each partition.
const RUN_CHANGES: u64 = 100_000;
/// A run is small if it has less than this fraction of a full one.
const SMALL_RATIO: u64 = 8;

/// Where runs go, and how.
pub struct RunWriter<'a> {
    pub archive: &'a Archive,
    pub collection: &'a str,
    pub recipients: &'a Recipients,
    /// The same, and the backup's own key.
    pub recipients_of_heads: &'a Recipients,
    pub run_bytes: u64,
    /// A node stores nothing unless it finds the command's draft. Otherwise it has another folder under the same
    /// path, or was held up until the backup had ended.
    pub draft: Option<&'a str>,
}

impl RunWriter<'_> {
    pub(crate) fn is_small(&self, run: &Run) -> bool {
        let bytes: u64 = run.files().map(|(_, file)| file.bytes).sum();
        bytes < self.run_bytes / SMALL_RATIO && run.changes < RUN_CHANGES / SMALL_RATIO
    }

    /// Copies the first run of the request's stretch. A run ends only with a whole write.
    pub async fn copy<F>(
        &self,
        mut request: PageRequest,
        page: impl Fn(PageRequest) -> F,
    ) -> Result<CopiedRun>
    where
        F: Future<Output = Result<Message<PageEnd>>>,
    {
        // The files stay in pieces, since joining them would cost as much as hashing and compressing them.
        let (mut heads, mut bodies) = (Vec::new(), Vec::new());
        let (mut end, mut bytes, mut changes, mut writes) = (PageEnd::default(), 0, 0, None);
        loop {
            let Message { header, attachments } = page(request.clone()).await?;
            let has_advanced =
                (header.through, &header.through_id) > (request.stretch.after, &request.after_id);
            ensure!(has_advanced, "the node gave an empty page of history");
            for block in Block::list(&attachments[0])? {
                changes += block.changes;
                writes.get_or_insert((block.first_write, block.last_write)).1 = block.last_write;
            }
            bytes += (attachments[0].len() + attachments[1].len()) as u64;
            heads.push(attachments[0].clone());
            bodies.push(attachments[1].clone());
            end.purged.extend(header.purged);
            end.is_overtaken |= header.is_overtaken;
            (end.through, request.stretch.after, request.after_id) =
                (header.through, header.through, header.through_id);
            let is_full = bytes >= self.run_bytes || changes >= RUN_CHANGES;
            if end.through >= request.stretch.through || is_full && request.after_id.is_none() {
                break;
            }
        }
        let Some((first_write, last_write)) = writes else { return Ok(CopiedRun { run: None, end }) };
        let has_bodies = bodies.iter().any(|piece| !piece.is_empty());
        let (heads, bodies) =
            tokio::try_join!(finish(self.recipients_of_heads, heads), finish(self.recipients, bodies))?;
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
        self.store(&run, [heads.1, bodies.1]).await?;
        Ok(CopiedRun { run: Some(run), end })
    }

    async fn store(&self, run: &Run, files: [PutPayload; 2]) -> Result<()> {
        let put = async |((name, _), file): ((String, _), _)| {
            self.archive.put_run_file(self.collection, &name, file).await
        };
        let puts = futures::future::try_join_all(Vec::from_iter(run.files().zip(files).map(put)));
        let Some(draft) = self.draft else { return puts.await.map(drop) };
        // A node whose mount hangs must say so, since another node or the command can write the run.
        let stuck = || format!("{} doesn't answer", self.archive.location);
        let look = timeout(time_to_store(0), self.archive.has(self.collection, draft));
        let is_shared = draft.starts_with(DRAFT) && look.await.with_context(stuck)??;
        ensure!(is_shared, "it sees other files at {} than the command does", self.archive.location);
        let bytes = run.files().map(|(_, file)| file.bytes).sum();
        timeout(time_to_store(bytes), puts).await.with_context(stuck)?.map(drop)
    }
}

/// Encrypts a file, if that is wanted, and hashes it.
pub(crate) async fn finish(recipients: &Recipients, plain: Vec<Bytes>) -> Result<(ListedFile, PutPayload)> {
    let (recipients, nonce) = (recipients.clone(), Some(rand::random()));
    let finish = move || {
        let pieces =
            if recipients.is_empty() { plain } else { vec![recipients.encrypt_pieces(&plain)?.into()] };
        let mut hasher = blake3::Hasher::new();
        pieces.iter().for_each(|piece| _ = hasher.update(piece));
        Ok((
            ListedFile { bytes: hasher.count(), digest: hasher.finalize().to_string(), nonce },
            PutPayload::from_iter(pieces),
        ))
    };
    tokio::task::spawn_blocking(finish).await?
}

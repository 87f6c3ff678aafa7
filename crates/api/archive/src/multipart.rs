//! Uploads a run's file so that a later backup can cancel the upload, on a store whose conditions can't.
//!
//! The file is the only part of a multipart upload. Once that is completed or aborted, a store refuses every late request
//! for it. A *note* beside the file has the upload's id for as long as it may need aborting.

use object_store::Error::NotFound;
use object_store::multipart::MultipartStore;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode, PutPayload, Result, UpdateVersion};

use crate::names::note_of;
use crate::s3::{Bucket, Uploads, download, is_not_implemented, status};

fn note_beside(file: &Path) -> Path {
    Path::from(note_of(file.as_ref()))
}

/// Whether deleting a file fails to cancel a conditional upload to it. Some stores reject conditions and some ignore them.
/// For MinIO, a missing file meets them all. This may leave an empty file at `probe`, which must be a new name.
pub async fn is_needed(bucket: &Bucket, uploads: &Uploads, probe: &Path) -> Result<bool> {
    let version = UpdateVersion { e_tag: Some(format!("\"{:032}\"", 0)), version: None };
    match uploads.put_in_mode(bucket, probe, PutPayload::new(), PutMode::Update(version)).await {
        Err(error) if is_not_implemented(&error) => Ok(true),
        // The store may have taken a try whose answer was lost.
        Err(object_store::Error::Precondition { .. }) => Ok(length_of(bucket, probe).await?.is_some()),
        put => put.map(|_| true),
    }
}

/// Returns `false` if another backup has cancelled the upload.
pub async fn put(bucket: &Bucket, uploads: &Uploads, file: &Path, bytes: PutPayload) -> Result<bool> {
    let id = match bucket.create_multipart(file).await {
        Err(error) if is_not_implemented(&error) => {
            return uploads.put(bucket, file, bytes).await.map(|()| true);
        }
        created => created?,
    };
    uploads.put(bucket, &note_beside(file), id.clone().into()).await?;
    let upload = async {
        let part = uploads.send(&bytes, |bytes| bucket.put_part(file, &id, 0, bytes)).await?;
        bucket.complete_multipart(file, &id, vec![part]).await
    };
    // The store may have taken a try whose answer was lost. The next one then finds no upload.
    if let Err(error) = upload.await
        && length_of(bucket, file).await? != Some(bytes.content_length() as u64)
    {
        return if status(&error) == Some(404) { Ok(false) } else { Err(error) };
    }
    // A note that stays is a leftover like any other.
    _ = bucket.delete(&note_beside(file)).await;
    Ok(true)
}

/// Aborts the upload that the file's note names, and says whether the file has appeared by then.
pub async fn cancel(bucket: &Bucket, file: &Path) -> Result<bool> {
    let abort = async {
        let id = download(bucket, &note_beside(file), None).await?;
        bucket.abort_multipart(file, &String::from_utf8_lossy(&id).into_owned()).await
    };
    match abort.await {
        Ok(()) | Err(NotFound { .. }) => _ = bucket.delete(&note_beside(file)).await,
        Err(error) => return Err(error),
    }
    Ok(length_of(bucket, file).await?.is_some())
}

async fn length_of(bucket: &Bucket, file: &Path) -> Result<Option<u64>> {
    match bucket.head(file).await {
        Err(NotFound { .. }) => Ok(None),
        found => found.map(|it| Some(it.size)),
    }
}

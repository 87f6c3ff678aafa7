//! Finds the keys for which an archive's collections are encrypted, so that no plain document gets in beside them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};

use crate::encryption::{MAGIC, Recipients};
use crate::store::{Archive, READS_AT_ONCE, ROOT};

/// The recipients on which all encrypted collections agree. If there is none, they are the root's.
#[derive(Default)]
pub struct Inheritance {
    pub recipients: Recipients,
    /// The keys that have signed those collections.
    pub signers: BTreeSet<String>,
}

pub fn doubt(archive: &Archive) -> String {
    format!("{} holds encrypted files: name the keys with --recipient", archive.location)
}

impl Inheritance {
    /// This reads every manifest, so a command does it once.
    pub async fn of(archive: &Archive) -> Result<Self> {
        let (complete, incomplete) = archive.contents_of(archive.folders().await?).await?;
        let read = |name: String| async move { archive.reader(&name).await };
        let (mut readers, mut found) =
            (stream::iter(complete).map(read).buffered(READS_AT_ONCE), Self::default());
        while let Some(other) =
            readers.try_next().await.context("can't tell whether the archive is encrypted")?
        {
            if other.is_encrypted() {
                ensure!(
                    found.recipients.is_empty() || found.recipients == other.recipients(),
                    doubt(archive)
                );
                found.recipients = other.recipients();
                found.signers.insert(other.stored_seal().signer.clone());
            }
        }
        for (name, file) in incomplete.into_iter().filter(|_| found.recipients.is_empty()) {
            let file = archive.get(&name, &file).await?;
            ensure!(!file.is_some_and(|file| file.starts_with(MAGIC)), doubt(archive));
        }
        if found.recipients.is_empty() {
            found.recipients = archive.vouched_recipients().with_context(|| doubt(archive))?;
        }
        // The keys' file may be all that is encrypted. Its first line is plain, unless an earlier release has written it.
        if found.recipients.is_empty() {
            let access = archive.newest(ROOT, ".access").await?.bytes;
            ensure!(
                !access.unwrap_or_default().splitn(2, |&it| it == b'\n').any(|it| it.starts_with(MAGIC)),
                doubt(archive)
            );
        }
        Ok(found)
    }
}

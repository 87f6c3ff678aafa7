//! Carries the idempotency keys of a collection's last day through its archive.
//!
//! Their file has one page on each line, in zstd. The manifest doesn't list it, so earlier programs
//! pass it over. It is replaced just before the manifest, and may thus have keys of later writes,
//! which a node skips.

use std::io::{BufRead, BufReader, Write};

use anyhow::{Context, Result, ensure};
use tideline_api::{IdempotencyKeys, Seal};
use tideline_client::{Client, Failure};
use tideline_model::ErrorCode;

use crate::format::KEYS;
use crate::{Archive, with_retries};

/// Returns the file of the sealed collection's keys, or `None` if the cluster gives none.
pub async fn fetch(client: &Client, seal: &Seal) -> Result<Option<Vec<u8>>> {
    let collection = &seal.collection;
    let mut file = zstd::Encoder::new(Vec::new(), 1)?;
    file.include_checksum(true)?;
    let mut after = None;
    loop {
        let page = match with_retries(|| client.idempotency_keys(collection, after.as_deref())).await {
            Err(failure) if after.is_none() && lacks_the_route(&failure) => {
                // A collection that has just been dropped is not found either.
                with_retries(|| client.collection(collection)).await?;
                return Ok(None);
            }
            page => page?,
        };
        // The first salt is the position at which the collection was made or restored.
        let is_later = page.salts.first().is_some_and(|&made| made > seal.through.0);
        ensure!(!is_later, "{collection} was replaced during the backup");
        let Some(last) = page.keys.last() else { return Ok(after.and(Some(file.finish()?))) };
        after = Some(last.hash.clone());
        writeln!(file, "{}", serde_json::to_string(&page)?)?;
    }
}

/// Sends the archive's keys to the collection that is being restored.
pub async fn send(client: &Client, collection: &str, archive: &Archive) -> Result<()> {
    let Some(file) = archive.get(collection, KEYS).await? else { return Ok(()) };
    let damaged = || format!("{collection}/{KEYS} is damaged: delete it to restore without those keys");
    // The checksum is at the end, and no key may be sent before it has passed.
    zstd::stream::copy_decode(&file[..], std::io::sink()).with_context(damaged)?;
    for line in BufReader::new(zstd::Decoder::new(&file[..])?).lines() {
        let page: IdempotencyKeys = serde_json::from_str(&line?).with_context(damaged)?;
        match with_retries(|| client.restore_idempotency_keys(collection, &page)).await {
            Err(failure) if lacks_the_route(&failure) => break,
            sent => sent?,
        }
    }
    Ok(())
}

/// Earlier programs don't have the routes of keys.
fn lacks_the_route(failure: &Failure) -> bool {
    failure.code() == Some(ErrorCode::NotFound)
}

//! Has the cluster sign the list of an export's ids, and of the digests of their texts.

use std::io::Write;

use anyhow::Result;
use tideline_api::ProductionRequest;
use tideline_model::{DocId, ErrorCode};

use crate::data::Remote;

/// Writes the list's pages, one on each line. `whole` has all the ids, however many.
pub async fn write(remote: &Remote, mut whole: ProductionRequest, mut output: impl Write) -> Result<()> {
    let (ids, file) = (std::mem::take(&mut whole.ids), whole.file.take());
    let (mut rest, mut most): (&[DocId], _) = (&ids, ProductionRequest::MAX_IDS);
    loop {
        let (own, later) = rest.split_at(most.min(rest.len()));
        let request = &ProductionRequest {
            ids: own.to_vec(),
            file: file.clone().filter(|_| later.is_empty()),
            ..whole.clone()
        };
        let signed = remote
            .nodes
            .with_retries(|node| async move { node.sign_production(&remote.name, request).await });
        match signed.await {
            Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && most > 1 => most /= 2,
            page => {
                let page = page?;
                writeln!(output, "{}", serde_json::to_string(&page)?)?;
                if later.is_empty() {
                    return Ok(());
                }
                (rest, whole.previous) = (later, Some(page.signature));
            }
        }
    }
}

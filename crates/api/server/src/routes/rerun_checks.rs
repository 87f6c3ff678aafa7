//! What the reruns of one collection and of several share: the second attempt after a purge, and the refusals.

use tideline_model::{Digest, Error, ErrorCode, Result, Snapshot};
use tideline_search::Options;
use tideline_state::Collection;
use tokio::time::Instant;

/// How a rerun runs, and whether it leaves out anything that is hidden from its caller now.
pub(super) type RerunOptions = (Options, bool);

/// Makes the `first` attempt, and if that meets a purge, `salvage` in the time that is left. With the
/// result comes the error to give if it isn't the receipt's.
pub(super) async fn or_salvaged<T, First, Second>(
    (options, hides_any): RerunOptions,
    first: impl FnOnce(Options) -> First,
    salvage: impl FnOnce(Options) -> Second,
) -> Result<(T, Error)>
where
    First: Future<Output = Result<T>>,
    Second: Future<Output = Result<T>>,
{
    let began = Instant::now();
    match first(options.clone()).await {
        Err(purged) if purged.code == ErrorCode::SnapshotPurged => {
            let timeout = options.timeout.saturating_sub(began.elapsed());
            Ok((salvage(Options { timeout, ..options }).await?, purged))
        }
        outcome => Ok((outcome?, if hides_any { hidden_since() } else { another_answer() })),
    }
}

pub(super) fn unknown_signer() -> Error {
    Error::invalid("receipt: it was signed by a key that this cluster does not know")
}

pub(super) fn not_under_filter() -> Error {
    Error::new(ErrorCode::Forbidden, "the receipt was not issued under this key's filter")
}

pub(super) fn hidden_since() -> Error {
    Error::new(
        ErrorCode::Forbidden,
        "the receipt's answer depends on a document that has since been hidden from this key",
    )
}

fn another_answer() -> Error {
    Error::corrupt("the answer is not the one that the receipt was issued for")
}

pub(super) fn check_chain_of(
    collection: &Collection,
    snapshot: Snapshot,
    stated: &str,
    found: Digest,
) -> Result<()> {
    if !collection.chain_mask().recognises(stated, found) {
        let name = &collection.name;
        let message = format!("snapshot {snapshot} of {name} has another history here than in the receipt");
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_rerun_that_meets_a_purge_gets_its_time_only_once() {
        let options = Options { timeout: Duration::from_secs(10), ..Options::default() };
        let first = async |_| {
            tokio::time::sleep(Duration::from_secs(7)).await;
            Err(Error::new(ErrorCode::SnapshotPurged, "purged"))
        };
        let (left, _) =
            or_salvaged((options, false), first, async |options| Ok(options.timeout)).await.unwrap();
        assert_eq!(left, Duration::from_secs(3));
    }
}

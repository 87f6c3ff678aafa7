//! Checks each error against the table in `docs/reference/api.md`. The table is deliberately
//! written out again here, so that the check doesn't depend on the server's code.

use serde::Deserialize;
use tideline_api::ErrorDetail;
use tideline_model::ErrorCode::{self, *};

use super::{Breach, Verdict};
use crate::record::{ApiCall, ApiReply, Exchange};

/// The body of an error. It may hold nothing else, and in particular no hits.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OnlyAnError {
    error: ErrorDetail,
}

/// Checks that an error has the documented form, and that an invalid request got the error that it
/// should.
pub fn judge(Exchange { request, expected_error, reply, .. }: &Exchange) -> Verdict {
    let ApiReply::Answered { status, has_retry_after, body } = reply else { return Ok(()) };
    let bad = |fault: &str| Err((Breach::BadRefusal, format!("{} {fault}: {status} {body}", request.kind())));
    if *status == 200 {
        return expected_error.map_or(Ok(()), |code| bad(&format!("deserved {code:?}")));
    }
    let Ok(OnlyAnError { error }) = serde_json::from_str(body) else { return bad("got no error's shape") };
    let retryable = [429, 503, 504, 507].contains(status);
    if *status != status_of(error.code) || error.retryable != retryable || *has_retry_after != retryable {
        return bad("got the wrong status or advice on retrying");
    }
    if error.message.is_empty() || (*expected_error != Some(error.code) && !may_get(request, error.code)) {
        return bad("can't fail that way");
    }
    Ok(())
}

/// Whether this kind of request may fail with this code. `corrupt_data` is never allowed: it means
/// that no intact copy is left, and the faults always leave one.
fn may_get(request: &ApiCall, code: ErrorCode) -> bool {
    use ApiCall::*;
    if let InDrill { call, .. } = request {
        // `drills.rs` checks whether the drill's other steps explain these.
        return matches!(code, Unauthorized | Forbidden | NotFound | Conflict | SnapshotPurged)
            || may_get(call, code);
    }
    let is_read = matches!(
        request,
        Search { .. } | Rerun { .. } | Fetch { .. } | Report { .. } | RerunReport { .. } | History { .. }
    );
    match code {
        Overloaded | NoQuorum => true,
        ShardUnavailable | ShardRejoining => {
            matches!(request, Write { .. } | Patch { .. } | Purge { .. } | Ready) || is_read
        }
        OutcomeUnknown | DiskFull => {
            matches!(
                request,
                Write { .. }
                    | Patch { .. }
                    | Purge { .. }
                    | Create { .. }
                    | AddAttributes { .. }
                    | Drop { .. }
                    | Hold { .. }
                    | Release { .. }
                    | CreateKey { .. }
                    | RevokeKey { .. }
            )
        }
        // `purges.rs` checks whether a purge explains a `snapshot_purged`.
        Incomplete | SnapshotPurged => is_read,
        // `patches.rs` checks whether a patched document really was missing.
        NotFound => match request {
            Write { body, .. } => !body.patch.is_empty(),
            _ => matches!(request, Fetch { .. } | Cancel { .. }),
        },
        // `conditions.rs` checks whether the documents really had changed.
        Conflict => matches!(request, Write { body, .. } if body.if_unchanged_since.is_some()),
        // No run is short of memory or uses an embedding model.
        MemoryFull | ModelUnavailable => false,
        InvalidRequest | Unauthorized | Forbidden | TooLarge | CorruptData | Closed | ReadOnly => false,
    }
}

fn status_of(code: ErrorCode) -> u16 {
    match code {
        InvalidRequest => 400,
        Unauthorized => 401,
        Forbidden => 403,
        NotFound => 404,
        Conflict | Closed | ReadOnly => 409,
        SnapshotPurged => 410,
        TooLarge => 413,
        Overloaded => 429,
        CorruptData => 500,
        ShardUnavailable | ShardRejoining | NoQuorum | OutcomeUnknown | ModelUnavailable => 503,
        Incomplete => 504,
        DiskFull | MemoryFull => 507,
    }
}

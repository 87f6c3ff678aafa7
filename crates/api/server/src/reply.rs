//! Builds HTTP responses. Every failure, wherever it was noticed, becomes an [`ErrorResponse`], so
//! all errors have one shape and one table of statuses.

use axum::body::Bytes;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Serialize, Serializer};
use tideline_api::ErrorBody;
use tideline_model::{Error, ErrorCode, Snapshot};

use crate::audit::AccessedSnapshot;

pub type HandlerResult = Result<Response, ErrorResponse>;

const RETRY_AFTER_SECONDS: HeaderValue = HeaderValue::from_static("1");
/// Error messages are cut to this length. They may quote the request, and no memory is reserved for
/// them.
const MAX_MESSAGE_BYTES: usize = 8 << 10;

/// A successful response with a JSON body.
pub fn json(body: &impl Serialize) -> Response {
    encoded(to_json(body).into())
}

pub fn to_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("responses have only strings for keys")
}

/// The JSON of an object whose one field is a list. An item may take far more memory than its JSON, so only one
/// exists at a time.
pub fn list_to_json(field: &str, items: impl IntoIterator<Item: Serialize>) -> Vec<u8> {
    let mut json = format!("{{{field:?}:").into_bytes();
    serde_json::Serializer::new(&mut json).collect_seq(items).expect("responses have only strings for keys");
    json.push(b'}');
    json
}

/// A successful response whose JSON has already been written.
pub fn encoded(bytes: Bytes) -> Response {
    ([(header::CONTENT_TYPE, HeaderValue::from_static("application/json"))], bytes).into_response()
}

/// Attaches the snapshot that was read or written to a response, for the audit log.
pub fn with_audited_snapshot(collection: String, snapshot: Snapshot, mut response: Response) -> Response {
    response.extensions_mut().insert(AccessedSnapshot { collection, snapshot });
    response
}

/// An [`Error`] that axum can send, with the status that belongs to its code.
#[derive(Debug)]
pub struct ErrorResponse(Error);

impl From<Error> for ErrorResponse {
    fn from(mut error: Error) -> Self {
        if error.message.len() > MAX_MESSAGE_BYTES {
            error.message =
                format!("{}...", &error.message[..error.message.floor_char_boundary(MAX_MESSAGE_BYTES)]);
        }
        Self(error)
    }
}

impl IntoResponse for ErrorResponse {
    fn into_response(self) -> Response {
        let ErrorResponse(error) = self;
        let mut response = json(&ErrorBody::from(error.clone()));
        *response.status_mut() = status_of(error.code);
        if error.code.is_retryable() {
            response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS);
        }
        if error.code == ErrorCode::Unauthorized {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        // The `observe` middleware reads the error from here, for the log and the metrics.
        response.extensions_mut().insert(Error { ids: Vec::new(), ..error });
        response
    }
}

pub(crate) fn status_of(code: ErrorCode) -> StatusCode {
    use ErrorCode::*;
    match code {
        InvalidRequest => StatusCode::BAD_REQUEST,
        Unauthorized => StatusCode::UNAUTHORIZED,
        Forbidden => StatusCode::FORBIDDEN,
        NotFound => StatusCode::NOT_FOUND,
        Conflict | Closed | ReadOnly => StatusCode::CONFLICT,
        SnapshotPurged => StatusCode::GONE,
        TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Overloaded => StatusCode::TOO_MANY_REQUESTS,
        ShardUnavailable | ShardRejoining | NoQuorum | OutcomeUnknown | ModelUnavailable => {
            StatusCode::SERVICE_UNAVAILABLE
        }
        Incomplete => StatusCode::GATEWAY_TIMEOUT,
        CorruptData => StatusCode::INTERNAL_SERVER_ERROR,
        DiskFull | MemoryFull => StatusCode::INSUFFICIENT_STORAGE,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_message_is_cut_between_characters() {
        let ErrorResponse(error) = Error::invalid("東".repeat(MAX_MESSAGE_BYTES)).into();
        assert_eq!(error.message, "東".repeat(MAX_MESSAGE_BYTES / 3) + "...");
    }
}

//! Wraps axum's extractors for paths and query strings, so that their errors have the same JSON
//! shape as all others.

use axum::extract::{self, FromRequestParts};
use axum::http::request::Parts;
use serde::de::DeserializeOwned;
use tideline_model::Error;

use crate::reply::ErrorResponse;

/// Like axum's extractor of the same name, but it fails with an error in the API's format.
pub struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ErrorResponse> {
        let path = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|fault| Error::invalid(fault.body_text()))?.0))
    }
}

/// Like axum's `Query`, but it fails with an error in the API's format.
pub struct QueryString<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for QueryString<T> {
    type Rejection = ErrorResponse;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ErrorResponse> {
        let query = extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|fault| Error::invalid(fault.body_text()))?.0))
    }
}

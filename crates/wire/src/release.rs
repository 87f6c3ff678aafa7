//! Payloads don't describe themselves, so a node of another release could misread one. Nodes talk
//! only if their versions agree up to the patch number: a changed message takes a new minor version.

use std::sync::Once;

use tonic::metadata::MetadataValue;
use tonic::{Request, Status};

const HEADER: &str = "tideline-release";
const RELEASE: &str = concat!(env!("CARGO_PKG_VERSION_MAJOR"), ".", env!("CARGO_PKG_VERSION_MINOR"));

pub(crate) fn stamp<T>(request: &mut Request<T>) {
    request.metadata_mut().insert(HEADER, MetadataValue::from_static(RELEASE));
}

pub(crate) fn check<T>(request: &Request<T>) -> Result<(), Status> {
    static WARNING: Once = Once::new();
    let theirs = request.metadata().get(HEADER).and_then(|release| release.to_str().ok());
    if theirs == Some(RELEASE) {
        return Ok(());
    }
    WARNING.call_once(|| tracing::error!(ours = RELEASE, theirs, "refusing nodes of another release"));
    Err(Status::failed_precondition("another release"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_this_release_is_let_in() {
        let mut request = Request::new(());
        assert!(check(&request).is_err());
        request.metadata_mut().insert(HEADER, MetadataValue::from_static("0.0"));
        assert!(check(&request).is_err());
        stamp(&mut request);
        assert!(check(&request).is_ok());
    }
}

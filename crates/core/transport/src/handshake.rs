//! Every call and stream begins by naming the versions that its sender supports. The receiver refuses it
//! unless they have one in common, since the two could otherwise misread each other.

use std::sync::LazyLock;

use tideline_model::VersionRange;
use tonic::metadata::AsciiMetadataValue;
use tonic::{Code, Request, Status};

const HEADER: &str = "tideline-versions";

static OUR_VERSIONS: LazyLock<AsciiMetadataValue> =
    LazyLock::new(|| VersionRange::SUPPORTED.to_string().parse().expect("a range is ASCII"));

pub(crate) fn add_versions_header<T>(request: &mut Request<T>) {
    request.metadata_mut().insert(HEADER, OUR_VERSIONS.clone());
}

pub(crate) fn check_versions<T>(request: &Request<T>, ours: VersionRange) -> Result<(), Status> {
    // Version 1 had no such header.
    let theirs = request.metadata().get(HEADER).and_then(|range| range.to_str().ok()).unwrap_or("1-1");
    if theirs.parse().is_ok_and(|theirs| ours.overlaps(theirs)) {
        return Ok(());
    }
    Err(Status::failed_precondition(format!(
        "the caller supports versions {theirs}, and the node it called {ours}"
    )))
}

/// Whether a peer has answered with the refusal of [`check_versions`].
pub(crate) fn is_refusal(status: &Status) -> bool {
    status.code() == Code::FailedPrecondition
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_is_let_in_only_if_it_shares_a_version() {
        let check = |theirs: Option<&str>| {
            let mut request = Request::new(());
            if let Some(theirs) = theirs {
                request.metadata_mut().insert(HEADER, theirs.parse().unwrap());
            }
            check_versions(&request, "3-4".parse().unwrap())
        };
        for theirs in ["2-3", "3-4", "4-5", "1-9"] {
            assert!(check(Some(theirs)).is_ok(), "{theirs}");
        }
        for theirs in [None, Some("2-2"), Some("5-6"), Some("4-3"), Some("3")] {
            assert!(check(theirs).is_err_and(|status| is_refusal(&status)), "{theirs:?}");
        }
        let refusal = check(Some("5-6")).unwrap_err();
        assert_eq!(refusal.message(), "the caller supports versions 5-6, and the node it called 3-4");
    }
}

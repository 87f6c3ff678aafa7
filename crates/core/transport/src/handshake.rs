//! Every call and stream begins by naming the versions in which its sender can work. The receiver refuses it
//! unless they have one in common, since the two could otherwise misread each other.
//!
//! A node stops offering a version once its cluster has passed it. Otherwise a program that is too old for the
//! cluster would be let in, fail to decode the newer commands, and wait for ever without saying why.

use parking_lot::RwLock;
use tideline_model::{Version, VersionRange};
use tonic::metadata::AsciiMetadataValue;
use tonic::{Code, Request, Status};

const HEADER: &str = "tideline-versions";

/// The versions that this node offers to its peers.
pub(crate) struct Handshake(RwLock<Offer>);

struct Offer {
    versions: VersionRange,
    header: AsciiMetadataValue,
}

impl Offer {
    fn new(versions: VersionRange) -> Self {
        Self { versions, header: versions.to_string().parse().expect("a range is ASCII") }
    }
}

impl Handshake {
    pub fn new(supported: VersionRange) -> Self {
        Self(RwLock::new(Offer::new(supported)))
    }

    pub fn withdraw_versions_before(&self, version: Version) {
        let mut offer = self.0.write();
        *offer = Offer::new(VersionRange { oldest: version.max(offer.versions.oldest), ..offer.versions });
    }

    pub fn add_versions_header<T>(&self, request: &mut Request<T>) {
        request.metadata_mut().insert(HEADER, self.0.read().header.clone());
    }

    pub fn check_versions<T>(&self, request: &Request<T>) -> Result<(), Status> {
        let ours = self.0.read().versions;
        // Version 1 had no such header.
        let theirs = request.metadata().get(HEADER).and_then(|range| range.to_str().ok()).unwrap_or("1-1");
        if theirs.parse().is_ok_and(|theirs| ours.overlaps(theirs)) {
            return Ok(());
        }
        Err(Status::failed_precondition(format!(
            "the caller supports versions {theirs}, and the node it called {ours}"
        )))
    }
}

/// Whether a peer has answered with the refusal of [`Handshake::check_versions`].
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
            Handshake::new("3-4".parse().unwrap()).check_versions(&request)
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

    #[test]
    fn an_older_program_is_refused_both_ways_once_the_cluster_has_passed_it() {
        let older = Handshake::new("2-2".parse().unwrap());
        let newer = Handshake::new("2-3".parse().unwrap());
        let can_call = |caller: &Handshake, called: &Handshake| {
            let mut request = Request::new(());
            caller.add_versions_header(&mut request);
            called.check_versions(&request).is_ok()
        };
        newer.withdraw_versions_before(Version(2));
        assert!(can_call(&older, &newer) && can_call(&newer, &older));
        newer.withdraw_versions_before(Version(3));
        assert!(!can_call(&older, &newer) && !can_call(&newer, &older));
        assert!(
            can_call(&newer, &Handshake::new("2-3".parse().unwrap())),
            "a peer that has yet to hear of it"
        );
    }
}

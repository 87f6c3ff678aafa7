//! Lets the pages of a ranking keep their scores while colleagues hide its documents from the caller.
//!
//! A hidden document counts in no score, so each mark would change them all. The first page therefore comes with a
//! voucher for the snapshot by which it judged what is hidden, and later pages count what it counted. The caller has been
//! told those statistics already. A voucher is good for no other words, since it would tell of hidden documents then.

use tideline_api::SearchRequest;
use tideline_model::{Digest, Snapshot};
use tideline_node::Node;

/// What a search says of its first page.
pub(super) struct FirstPage {
    /// What the statistics are of, apart from the snapshots.
    question: Digest,
    voucher: Option<String>,
}

impl FirstPage {
    /// Takes any voucher off the end of the request's `fingerprint`. It is `None` if the search has no text.
    pub fn take_from(request: &mut SearchRequest) -> Option<Self> {
        let voucher = request.fingerprint.as_mut().and_then(|it| Some(it.split_off(it.find('.')?)));
        request.fingerprint.take_if(|rest| rest.is_empty() && voucher.is_some());
        let asked = (request.text.as_ref()?, &request.scope, &request.statistics_of);
        let question = Digest::of(&serde_json::to_vec(&asked).expect("a filter has only strings for keys"));
        Some(Self { question, voucher })
    }

    /// The snapshot by which the first page judged, if the request has a voucher for that.
    pub fn as_of(&self, node: &Node, collection: &str, snapshot: Snapshot) -> Option<Snapshot> {
        let as_of = Snapshot(self.voucher.as_ref()?.split('.').nth(1)?.parse().ok()?);
        (self.voucher_for(node, collection, snapshot, as_of) == self.voucher).then_some(as_of)
    }

    pub fn voucher_for(
        &self,
        node: &Node,
        collection: &str,
        snapshot: Snapshot,
        as_of: Snapshot,
    ) -> Option<String> {
        let fields = [&self.question.0[..], &snapshot.0.to_le_bytes(), &as_of.0.to_le_bytes()];
        let mask = node.log.cluster_state().collection(collection).ok()?.chain_mask();
        Some(format!(".{as_of}.{}", mask.vouch_for(Digest::of_fields(fields))?))
    }
}

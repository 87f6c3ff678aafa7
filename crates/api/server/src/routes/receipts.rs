//! Completes a receipt with what depends on its caller and its scope, and an answer with what depends on its site.

use tideline_api::Receipt;
use tideline_model::Value;
use tideline_node::Node;

use crate::auth::Grantee;

/// Adds `following` to the JSON of an answer, if its collection follows another site.
pub(super) fn marked_if_following(node: &Node, collection: &str, json: Vec<u8>) -> Vec<u8> {
    let follows =
        node.log.cluster_state().any_collection(collection).is_ok_and(|it| it.life.follows.is_some());
    if follows { marked_as_following(json) } else { json }
}

pub(super) fn marked_as_following(mut json: Vec<u8>) -> Vec<u8> {
    assert_eq!(json.pop(), Some(b'}'), "an answer is an object");
    json.extend_from_slice(br#","following":true}"#);
    json
}

/// Names the caller. If the answer is of only a part of the collection, this also masks the hash chain, which covers the
/// other parts too, and adds the root of the scope.
pub(super) fn issued_to(caller: &Grantee, node: &Node, scope: Option<Value>, receipt: Receipt) -> Receipt {
    let receipt = Receipt { asked_by: caller.name().map(str::to_owned), ..receipt };
    let cluster_state = node.log.cluster_state();
    let is_of_a_part = scope.is_some() || caller.grant().is_confined();
    if !is_of_a_part {
        return receipt;
    }
    let Some(collection) =
        cluster_state.any_collection(&receipt.collection).ok().filter(|it| !it.is_restoring)
    else {
        return receipt.masked(Default::default(), Default::default(), None);
    };
    let chains = collection.scope_chains.as_ref().zip(scope);
    let root =
        chains.and_then(|(chains, scope)| chains.root(&scope, receipt.snapshot, collection.last_write));
    receipt.masked(
        collection.chain_mask().for_caller(caller.grant().is_confined()),
        collection.last_write,
        root,
    )
}

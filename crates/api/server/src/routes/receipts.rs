//! Completes a receipt with what depends on its caller and its scope.

use tideline_api::Receipt;
use tideline_model::Value;
use tideline_node::Node;

use crate::auth::Caller;

/// Names the caller. If the answer is of only a part of the collection, this also masks the hash chain, which covers the
/// other parts too, and adds the root of the scope.
pub(super) fn issued_to(caller: &Caller, node: &Node, scope: Option<Value>, receipt: Receipt) -> Receipt {
    let receipt = Receipt { asked_by: caller.name().map(str::to_owned), ..receipt };
    let cluster_state = node.log.cluster_state();
    let is_of_a_part = scope.is_some() || caller.grant().is_confined();
    if !is_of_a_part {
        return receipt;
    }
    let Some(collection) = cluster_state.collection(&receipt.collection).ok().filter(|it| !it.is_restoring)
    else {
        return receipt.masked(Default::default(), Default::default(), None);
    };
    let chains = collection.scope_chains.as_ref().zip(scope);
    let root =
        chains.and_then(|(chains, scope)| chains.root(&scope, receipt.snapshot, collection.last_write));
    receipt.masked(collection.chain_mask(), collection.last_write, root)
}

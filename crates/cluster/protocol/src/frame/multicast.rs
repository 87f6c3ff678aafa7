//! Sends the same order to several nodes behind one relay as a single frame.

use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use crate::{AttemptId, NodeRequest, Order, RoundId, ShardRequest};

/// Orders of one round, to several nodes, that differ only in the shards that they name. What they have in
/// common, such as a query's vector, is sent only once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Multicast {
    round: RoundId,
    /// The common order. If it is a request, its list of shards is empty.
    pub order: Order,
    /// Each node, the number of its attempt, and its shards.
    recipients: Vec<(NodeId, u32, Vec<ShardRequest>)>,
    /// For how many milliseconds the orders may wait to share their packets with others, and then the replies.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub epoch_ms: u8,
}

pub(super) fn is_zero(number: &u8) -> bool {
    *number == 0
}

impl Multicast {
    /// Adds the order to the last of `multicasts` if it matches that one's, and otherwise begins a new multicast.
    pub fn add(multicasts: &mut Vec<Multicast>, node: NodeId, attempt: AttemptId, mut order: Order) {
        let shard_requests = if let Order::Ask(ask) = &mut order {
            std::mem::take(&mut ask.shard_requests)
        } else {
            Vec::new()
        };
        let recipient = (node, attempt.number, shard_requests);
        match multicasts.last_mut().filter(|last| last.round == attempt.round && last.order == order) {
            Some(last) => last.recipients.push(recipient),
            None => multicasts.push(Multicast {
                round: attempt.round,
                order,
                recipients: vec![recipient],
                epoch_ms: 0,
            }),
        }
    }

    pub fn into_orders(self) -> impl Iterator<Item = (NodeId, AttemptId, Order)> {
        let Self { round, order, recipients, .. } = self;
        recipients.into_iter().map(move |(node, number, shard_requests)| {
            let order = match order.clone() {
                Order::Ask(ask) => Order::Ask(NodeRequest { shard_requests, ..ask }),
                other => other,
            };
            (node, AttemptId { round, number }, order)
        })
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::ShardId;

    use super::*;
    use crate::Pruning;

    #[test]
    fn each_node_gets_its_own_order_back() {
        let ask = |shard| {
            let pruning = Pruning::Advised { cutoff: None, shards: 2, is_streamed: true };
            let shard_requests = vec![ShardRequest { shard: ShardId(shard), ..ShardRequest::default() }];
            Order::Ask(NodeRequest {
                lineage: Default::default(),
                collection: Default::default(),
                snapshot: Default::default(),
                scope: None,
                task: Default::default(),
                pruning,
                is_watched: false,
                shard_requests,
                client: Default::default(),
                scoring: None,
                is_early: false,
            })
        };
        let attempt = |round, number| AttemptId { round: RoundId { boot_id: 0, number: round }, number };
        let orders = [
            (NodeId(1), attempt(0, 1), ask(1)),
            (NodeId(2), attempt(0, 2), ask(2)),
            (NodeId(1), attempt(0, 1), Order::Cancel),
            (NodeId(2), attempt(1, 1), Order::Cancel),
        ];
        let mut multicasts = Vec::new();
        for (node, attempt, order) in orders.clone() {
            Multicast::add(&mut multicasts, node, attempt, order);
        }
        assert_eq!(multicasts.len(), 3);
        assert_eq!(Vec::from_iter(multicasts.into_iter().flat_map(Multicast::into_orders)), orders);
    }
}

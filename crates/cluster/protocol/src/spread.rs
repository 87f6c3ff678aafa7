use serde::{Deserialize, Serialize};
use tideline_model::NodeId;

use crate::{Ask, AttemptId, Order, Part, RoundId};

/// Orders of one round to several nodes that differ only in their parts. What they share, such as a
/// query's vector, is in it once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spread {
    round: RoundId,
    /// Without parts.
    pub order: Order,
    /// Each node, the number of its attempt, and its parts.
    recipients: Vec<(NodeId, u32, Vec<Part>)>,
}

impl Spread {
    /// Adds the order to the last of `spreads`, or begins another if it is unlike that one's.
    pub fn add(spreads: &mut Vec<Spread>, node: NodeId, attempt: AttemptId, mut order: Order) {
        let parts =
            if let Order::Ask(ask) = &mut order { std::mem::take(&mut ask.parts) } else { Vec::new() };
        let recipient = (node, attempt.number, parts);
        match spreads.last_mut().filter(|last| last.round == attempt.round && last.order == order) {
            Some(last) => last.recipients.push(recipient),
            None => spreads.push(Spread { round: attempt.round, order, recipients: vec![recipient] }),
        }
    }

    pub fn into_orders(self) -> impl Iterator<Item = (NodeId, AttemptId, Order)> {
        let Self { round, order, recipients } = self;
        recipients.into_iter().map(move |(node, number, parts)| {
            let order = match order.clone() {
                Order::Ask(ask) => Order::Ask(Ask { parts, ..ask }),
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
            let (lineage, collection, snapshot, task) = Default::default();
            let pruning = Pruning::Advised { cutoff: None, shards: 2 };
            let parts = vec![Part { shard: ShardId(shard), ..Part::default() }];
            Order::Ask(Ask {
                lineage,
                collection,
                snapshot,
                scope: None,
                task,
                pruning,
                is_watched: false,
                parts,
                client: Default::default(),
            })
        };
        let attempt = |round, number| AttemptId { round: RoundId { life: 0, number: round }, number };
        let orders = [
            (NodeId(1), attempt(0, 1), ask(1)),
            (NodeId(2), attempt(0, 2), ask(2)),
            (NodeId(1), attempt(0, 1), Order::Cancel),
            (NodeId(2), attempt(1, 1), Order::Cancel),
        ];
        let mut spreads = Vec::new();
        for (node, attempt, order) in orders.clone() {
            Spread::add(&mut spreads, node, attempt, order);
        }
        assert_eq!(spreads.len(), 3);
        assert_eq!(Vec::from_iter(spreads.into_iter().flat_map(Spread::into_orders)), orders);
    }
}

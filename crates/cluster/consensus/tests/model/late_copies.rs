//! A client tries to drop a collection under a hold, and releases the hold once it is refused. The production
//! rules are run over every order in which copies of the two commands may reach the log.

use tideline_model::{CollectionId, NodeId, Snapshot, Version};
use tideline_state::{ClusterState, CollectionSpec, Command, IdempotencyTable, NodeSpec, Outcome, Ticket};

const COPIES: usize = 6;

#[derive(Clone, Default)]
struct Voter {
    cluster_state: ClusterState,
    keys: IdempotencyTable,
    index: u64,
}

impl Voter {
    fn apply(&mut self, command: &Command) -> Outcome {
        self.index += 1;
        self.keys.apply(&mut self.cluster_state, Snapshot(self.index), command)
    }

    /// Whether the collection outlasts every sequence of this many copies.
    fn keeps_the_collection(&self, commands: &[Command], copies: usize) -> bool {
        let survives = |command| {
            let mut next = self.clone();
            _ = next.apply(command);
            next.keeps_the_collection(commands, copies - 1)
        };
        self.cluster_state.collection("held").is_ok() && (copies == 0 || commands.iter().all(survives))
    }
}

/// `send` wraps the client's command of this number.
fn is_refusal_final(send: impl Fn(u64, Command) -> Command) -> bool {
    let (mut voter, node, label) = (Voter::default(), NodeId(1), String::from("matter"));
    voter.apply(&Command::AddNodes(vec![NodeSpec { id: node, ..NodeSpec::default() }])).unwrap();
    voter.apply(&Command::Register { node, replaces: None, nonce: 0, supports: Version::V4 }).unwrap();
    let spec =
        CollectionSpec { name: "held".into(), shards: Some(1), replicas: Some(1), ..Default::default() };
    let collection =
        CollectionId(voter.apply(&Command::CreateCollection { spec, seen: Snapshot(0) }).unwrap().0);
    let placed_at = voter.apply(&Command::PlaceHold { collection, label: label.clone() }).unwrap();
    let drop = send(0, Command::DropCollection(collection));
    voter.apply(&drop).unwrap_err();
    let release = send(1, Command::ReleaseHold { collection, label, placed_at });
    voter.keeps_the_collection(&[drop, release], COPIES)
}

#[test]
fn a_refusal_is_final_only_with_a_ticket() {
    // The sender may or may not have stopped waiting for the drop when it sends the release.
    for oldest in [0, 1] {
        assert!(is_refusal_final(|number, command| {
            let ticket =
                Ticket { sender: NodeId(1), session: 7, digest: None, number, oldest: number.min(oldest) };
            Command::Once { ticket, command: Box::new(command), by: Vec::new() }
        }));
    }
    assert!(!is_refusal_final(|_, command| command));
}

//! The frames of a coordinator of release 0.8.0, which go through a relay.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_protocol::{AttemptId, Frame, Multicast, Order, Reply};
use tideline_transport::{Handler, encode};
use tokio::time::sleep;

use crate::cluster::Cluster;

#[tokio::test(start_paused = true)]
async fn a_multicast_is_passed_on_and_answered_by_the_same_way() {
    let cluster = Cluster::start(1, 3).await;
    let seen = Arc::new(Mutex::new(Vec::new()));
    let hops = seen.clone();
    cluster.tamper(move |packet| {
        assert!(matches!(packet.frame, Frame::Relayed { .. }));
        hops.lock().push((packet.from.0, packet.to.0, packet.content()));
        packet.pass()
    });
    let (mut multicasts, attempt) = (Vec::new(), AttemptId::default());
    Multicast::add(&mut multicasts, NodeId(3), attempt, Order::Probe);
    cluster.nodes[1].frame(NodeId(1), encode(&Frame::Multicast(multicasts.remove(0))));
    sleep(Duration::from_millis(1)).await;
    let reply = Frame::Reply(attempt, Reply::Running(Vec::new()));
    assert_eq!(
        *seen.lock(),
        [(2, 3, Frame::Order(attempt, Order::Probe)), (3, 2, reply.clone()), (2, 1, reply)]
    );
}

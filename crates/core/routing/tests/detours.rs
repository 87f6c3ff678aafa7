//! Detours over real connections.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tideline_model::NodeId;
use tideline_routing::Router;
use tideline_runtime::{Env, MemoryDisk};
use tideline_transport::tls::Authority;
use tideline_transport::{Handler, Service, TlsNetwork};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

const NODES: [NodeId; 3] = [NodeId(0), NodeId(1), NodeId(2)];

/// Answers a call with its request, and passes on each frame and each caller.
struct Echo(Router, mpsc::UnboundedSender<(NodeId, Bytes)>);

#[async_trait]
impl Handler for Echo {
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes> {
        if service == Service::Detour {
            return self.0.detours().handle(self.clone(), from, request).await;
        }
        self.frame(from, Bytes::new());
        Some(request)
    }

    fn frame(&self, from: NodeId, frame: Bytes) {
        self.1.send((from, frame)).unwrap();
    }

    fn link_lost(&self, _: NodeId) {}
}

#[tokio::test]
async fn large_calls_and_frames_arrive_whole_and_from_their_sender_beside_a_link_that_stays_silent() {
    let (authority, (sender, mut heard)) = (Authority::generate().unwrap(), mpsc::unbounded_channel());
    let (mut networks, mut addresses) = (Vec::new(), Vec::new());
    for node in NODES {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        addresses.push(listener.local_addr().unwrap().to_string());
        let network = TlsNetwork::on(node, listener, authority.issue(node).unwrap());
        let router =
            Router::new(Env::simulated(Arc::new(MemoryDisk::default()), node.0.into()), network.clone(), 32);
        router.set_nodes(&NODES.map(|node| (node, "")));
        router.detours().allow();
        networks.push(router.detours().network());
        network.serve(Arc::new(Echo(router, sender.clone())), 1 << 30).unwrap();
    }
    for network in &networks {
        NODES.iter().zip(&addresses).for_each(|(&node, address)| network.introduce(node, address));
    }
    let deaf = TcpListener::bind("127.0.0.1:0").await.unwrap();
    networks[0].introduce(NODES[1], &deaf.local_addr().unwrap().to_string());

    let large = Bytes::from_iter((0..3_000_000u32).map(|it| (it % 251) as u8));
    let reply =
        networks[0].call(NODES[1], Service::Replication, large.clone(), Duration::from_secs(60)).await;
    assert!(reply == Ok(large.clone()));
    let frames = [Bytes::from("first"), large, Bytes::from("last")];
    frames.iter().for_each(|frame| networks[0].send(NODES[1], frame.clone()));
    for expected in [Bytes::new()].into_iter().chain(frames) {
        assert!(heard.recv().await == Some((NODES[0], expected)));
    }
}

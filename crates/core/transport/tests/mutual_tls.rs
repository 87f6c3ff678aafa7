//! The real network between two nodes on loopback: what arrives, and who is turned away.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tideline_model::NodeId;
use tideline_transport::tls::{Authority, Credentials};
use tideline_transport::{Handler, Network, NoReply, Service, TlsNetwork};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;

const TIMEOUT: Duration = Duration::from_secs(60);
const MEMORY_LIMIT_BYTES: u64 = 64 << 20;
const ONE: NodeId = NodeId(1);
const TWO: NodeId = NodeId(2);

#[derive(Debug, PartialEq)]
enum Heard {
    Call(NodeId, Service),
    Frame(NodeId, Bytes),
    LinkLost(NodeId),
}

struct Echo(mpsc::UnboundedSender<Heard>);

#[async_trait]
impl Handler for Echo {
    async fn call(self: Arc<Self>, from: NodeId, service: Service, request: Bytes) -> Option<Bytes> {
        _ = self.0.send(Heard::Call(from, service));
        Some(request)
    }

    fn frame(&self, from: NodeId, frame: Bytes) {
        _ = self.0.send(Heard::Frame(from, frame));
    }

    fn link_lost(&self, peer: NodeId) {
        _ = self.0.send(Heard::LinkLost(peer));
    }
}

struct End {
    network: Arc<TlsNetwork>,
    address: String,
    heard: mpsc::UnboundedReceiver<Heard>,
}

async fn start(me: NodeId, credentials: Credentials) -> End {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let network = TlsNetwork::on(me, listener, credentials);
    let (sender, heard) = mpsc::unbounded_channel();
    network.serve(Arc::new(Echo(sender)), MEMORY_LIMIT_BYTES).unwrap();
    End { network, address, heard }
}

/// Node 1 with the given credentials, introduced to an honest node 2.
async fn pair(authority: &Authority, of_one: Credentials) -> (End, End) {
    let one = start(ONE, of_one).await;
    let two = start(TWO, authority.issue(TWO).unwrap()).await;
    one.network.introduce(TWO, &two.address);
    (one, two)
}

#[tokio::test]
async fn calls_and_frames_arrive_under_the_senders_name() {
    let authority = Authority::generate().unwrap();
    let (one, mut two) = pair(&authority, authority.issue(ONE).unwrap()).await;
    let large = Bytes::from(vec![7; 70 << 20]);
    assert!(one.network.call(TWO, Service::Copy, large.clone(), TIMEOUT).await == Ok(large));
    assert_eq!(two.heard.recv().await, Some(Heard::Call(ONE, Service::Copy)));
    let frames: Vec<Bytes> = (0..5000).map(|number| number.to_string().into()).collect();
    frames.iter().for_each(|frame| one.network.send(TWO, frame.clone()));
    for frame in frames {
        assert_eq!(two.heard.recv().await, Some(Heard::Frame(ONE, frame)));
    }
}

#[tokio::test]
async fn an_authority_with_the_curve_of_earlier_versions_still_admits_nodes() {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    let authority =
        Authority { certificate: params.self_signed(&key).unwrap().pem(), key: key.serialize_pem() };
    let (one, _two) = pair(&authority, authority.issue(ONE).unwrap()).await;
    assert!(one.network.call(TWO, Service::Log, Bytes::new(), TIMEOUT).await.is_ok());
}

#[tokio::test]
async fn neither_a_stranger_nor_an_impostor_is_heard() {
    let authority = Authority::generate().unwrap();
    let foreign = Authority::generate().unwrap().issue(ONE).unwrap();
    let stranger = Credentials { authority: authority.certificate.clone(), ..foreign };
    for credentials in [stranger, authority.issue(NodeId(3)).unwrap()] {
        let (mut one, mut two) = pair(&authority, credentials).await;
        assert!(one.network.call(TWO, Service::Log, "a vote".into(), TIMEOUT).await.is_err());
        one.network.send(TWO, "a cutoff".into());
        assert_eq!(one.heard.recv().await, Some(Heard::LinkLost(TWO)));
        assert!(two.heard.try_recv().is_err());
    }
}

#[tokio::test]
async fn a_call_that_reaches_the_wrong_node_is_known_to_be_unsent() {
    let authority = Authority::generate().unwrap();
    let (one, two) = pair(&authority, authority.issue(ONE).unwrap()).await;
    one.network.introduce(NodeId(3), &two.address);
    for absent in [NodeId(3), NodeId(4)] {
        assert_eq!(
            one.network.call(absent, Service::Log, Bytes::new(), TIMEOUT).await,
            Err(NoReply::NotSent)
        );
    }
}

#[tokio::test]
async fn replies_come_back_on_the_stream_that_the_asker_opened() {
    let authority = Authority::generate().unwrap();
    let (mut one, mut two) = pair(&authority, authority.issue(ONE).unwrap()).await;
    // Node 2 has no address for node 1, so it can only reply on node 1's stream. On a slow machine it may
    // have stopped trusting that stream by then, so the exchange is tried several times.
    for _ in 0..10 {
        one.network.send(TWO, "an order".into());
        assert_eq!(two.heard.recv().await, Some(Heard::Frame(ONE, "an order".into())));
        two.network.send(ONE, "a reply".into());
        if let Ok(heard) = tokio::time::timeout(TIMEOUT / 10, one.heard.recv()).await {
            return assert_eq!(heard, Some(Heard::Frame(TWO, "a reply".into())));
        }
    }
    panic!("no reply came");
}

#[tokio::test]
async fn unfinished_handshakes_are_few_and_keep_no_peer_out() {
    let authority = Authority::generate().unwrap();
    let (one, two) = pair(&authority, authority.issue(ONE).unwrap()).await;
    let mut strangers = Vec::new();
    for _ in 0..100 {
        strangers.push(TcpStream::connect(&two.address).await.unwrap());
    }
    assert!(one.network.call(TWO, Service::Log, Bytes::new(), TIMEOUT).await.is_ok());
    // The peer came last, so every stranger has been accepted by now, and most have been closed.
    let mut closed = 0;
    for stranger in &mut strangers[..70] {
        closed += usize::from(tokio::time::timeout(TIMEOUT / 1000, stranger.read_u8()).await.is_ok());
    }
    assert!(closed > 50, "only {closed} were closed");
}

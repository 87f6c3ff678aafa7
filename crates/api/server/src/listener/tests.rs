//! Checks that slow, idle and unauthenticated clients can't use up a listener's connections or
//! streams.

use std::future::pending;

use axum::Extension;
use axum::body::Bytes;
use axum::http::Request;
use axum::routing::get;
use futures::future::select_all;
use h2::Reason;
use h2::client::{ResponseFuture, SendRequest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use super::streams::MAX_ANONYMOUS_STREAMS;
use super::*;

const SHORT: Duration = Duration::from_millis(200);
/// A timeout that only a failing test ever reaches.
const LONG: Duration = Duration::from_secs(120);

async fn start(limits: Limits) -> SocketAddr {
    let listener = Listener { limits, ..Listener::bind(([127, 0, 0, 1], 0).into()).await.unwrap() };
    let address = listener.listener.local_addr().unwrap();
    let router = Router::new()
        .route("/large", get(async || vec![0u8; 64 << 20]))
        .route("/endless", get(pending::<()>))
        .route("/login", get(async |streams: Extension<Arc<Streams>>| streams.mark_authenticated()));
    tokio::spawn(async move {
        let (tasks, stopping) = (TaskTracker::new(), CancellationToken::new());
        listener
            .serve(router, &tasks, &stopping, &Failures::default(), &Memory::default(), &Admission::new(LONG))
            .await
    });
    address
}

struct Http2Client {
    sender: SendRequest<Bytes>,
    connection: JoinHandle<Result<(), h2::Error>>,
}

impl Http2Client {
    async fn connect(address: SocketAddr) -> Self {
        let (sender, connection) =
            h2::client::handshake(TcpStream::connect(address).await.unwrap()).await.unwrap();
        Self { sender, connection: tokio::spawn(connection) }
    }

    async fn send(&self, path: &str) -> Result<ResponseFuture, h2::Error> {
        let request = Request::get(format!("http://node{path}")).body(()).unwrap();
        Ok(self.sender.clone().ready().await?.send_request(request, true)?.0)
    }

    /// Sends `room + 1` requests that never end, checks that one is refused, and returns the
    /// others.
    async fn overfill(&self, room: usize) -> Vec<ResponseFuture> {
        let mut waiting = Vec::new();
        for _ in 0..=room {
            waiting.push(self.send("/endless").await.unwrap());
        }
        let (first, _, others) = timeout(LONG, select_all(waiting)).await.unwrap();
        assert_eq!(first.unwrap_err().reason(), Some(Reason::REFUSED_STREAM));
        others
    }
}

async fn require_all_still_open(streams: Vec<ResponseFuture>) {
    assert!(timeout(SHORT, select_all(streams)).await.is_err());
}

#[tokio::test]
async fn a_client_that_stalls_at_any_point_loses_its_place_to_the_next() {
    let address = start(Limits { connections: 1, idle: SHORT, ..LIMITS }).await;
    let mut stalled = Vec::new();
    let http1 = ["", "GET / HT", "GET / HTTP/1.1\r\n\r\n", "GET /large HTTP/1.1\r\n\r\n"];
    for sent in http1.into_iter().chain(["PRI * HTTP/2", "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"]) {
        stalled.push(TcpStream::connect(address).await.unwrap());
        stalled.last_mut().unwrap().write_all(sent.as_bytes()).await.unwrap();
    }
    let began = std::time::Instant::now();
    let mut last = TcpStream::connect(address).await.unwrap();
    last.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(timeout(LONG, last.read_u8()).await.unwrap().unwrap(), b'H');
    assert!(began.elapsed() >= SHORT, "it was served while another held the only place");
}

#[tokio::test]
async fn a_stranger_gets_few_streams_and_takes_none_from_those_with_keys() {
    let streams = 3 * MAX_ANONYMOUS_STREAMS;
    let address = start(Limits { streams, ..LIMITS }).await;
    let stranger = Http2Client::connect(address).await;
    let strangers = stranger.overfill(MAX_ANONYMOUS_STREAMS).await;

    let member = Http2Client::connect(address).await;
    member.send("/login").await.unwrap().await.unwrap();
    let members = member.overfill(streams).await;
    tokio::join!(require_all_still_open(strangers), require_all_still_open(members));
}

#[tokio::test]
async fn the_streams_of_a_client_that_hangs_up_are_given_back() {
    let address = start(Limits { streams: 1, ..LIMITS }).await;
    let [first, second] = [Http2Client::connect(address).await, Http2Client::connect(address).await];
    for client in [&first, &second] {
        client.send("/login").await.unwrap().await.unwrap();
    }
    let _held = first.overfill(1).await;
    assert!(second.send("/").await.unwrap().await.is_err());
    first.connection.abort();
    timeout(LONG, async { while second.send("/").await.unwrap().await.is_err() {} }).await.unwrap();
}

#[tokio::test]
async fn an_answer_that_is_never_taken_closes_its_connection_however_busy_that_is() {
    let address = start(Limits { idle: SHORT, ..LIMITS }).await;
    let client = Http2Client::connect(address).await;
    let _untaken = client.send("/large").await.unwrap();
    let keep_busy = async {
        while let Ok(response) = client.send("/login").await {
            _ = response.await;
        }
    };
    timeout(LONG, keep_busy).await.unwrap();
}

#[tokio::test]
async fn a_slow_request_does_not_count_as_idleness() {
    let address = start(Limits { idle: SHORT, ..LIMITS }).await;
    let client = Http2Client::connect(address).await;
    assert!(timeout(10 * SHORT, client.send("/endless").await.unwrap()).await.is_err());
    _ = timeout(LONG, client.connection).await.unwrap();
}

#[tokio::test]
async fn idle_strangers_that_hold_every_place_make_way_for_a_client() {
    for sent in ["", "GET / HT"] {
        let address = start(Limits { connections: 4, idle: 2 * LONG, ..LIMITS }).await;
        let member = Http2Client::connect(address).await;
        member.send("/login").await.unwrap().await.unwrap();
        let mut idle = Vec::new();
        for _ in 0..3 {
            idle.push(TcpStream::connect(address).await.unwrap());
            idle.last_mut().unwrap().write_all(sent.as_bytes()).await.unwrap();
        }
        let client = Http2Client::connect(address).await;
        timeout(LONG, client.send("/login").await.unwrap()).await.unwrap().unwrap();
        member.send("/login").await.unwrap().await.unwrap();
    }
}

/// The hog has shown a key, its requests never end, and it has more connections waiting than the queue holds.
#[tokio::test]
async fn an_address_that_has_all_its_places_waits_and_keeps_no_other_out() {
    let address = start(Limits { connections: 2, spare: 1, idle: 2 * LONG, ..LIMITS }).await;
    let mut held = Vec::new();
    for _ in 0..2 {
        let hog = Http2Client::connect(address).await;
        hog.send("/login").await.unwrap().await.unwrap();
        held.push((hog.send("/endless").await.unwrap(), hog));
    }
    let mut asking = Vec::new();
    for host in [1, 1, 1, 2] {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, host], 0).into()).unwrap();
        asking.push(socket.connect(address).await.unwrap());
        asking.last_mut().unwrap().write_all(b"GET /login HTTP/1.1\r\n\r\n").await.unwrap();
    }
    assert_eq!(timeout(LONG, asking[3].read_u8()).await.unwrap().unwrap(), b'H');
    assert!(timeout(SHORT, asking[0].read_u8()).await.is_err());
    held[0].1.connection.abort();
    assert_eq!(timeout(LONG, asking[0].read_u8()).await.unwrap().unwrap(), b'H');
}

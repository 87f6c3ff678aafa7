//! A node's HTTP port. Handlers turn JSON into calls on the [`Node`] and back; they decide nothing.

mod body;
mod extract;
mod metrics;
mod observe;
mod reply;
mod routes;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::ListenerExt;
use tideline_node::Node;
use tokio::net::{TcpListener, TcpSocket};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::body::Budget;
use crate::metrics::Metrics;

/// Connections that may wait to be accepted. Beyond it, a client loses a second to a resent SYN.
const BACKLOG: u32 = 4096;
const DRAIN_WITHIN: Duration = Duration::from_secs(10);

/// What all handlers share.
struct App {
    name: String,
    node: Arc<Node>,
    metrics: Metrics,
    /// Apart from the others, so that a bulk load can't crowd searches out.
    write_bodies: Budget,
    other_bodies: Budget,
    /// Writes run as tasks of their own, to their end even if the client hangs up.
    writes: TaskTracker,
}

pub async fn bind(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

/// Answers until `stop` ends. Then it closes the port and lets running requests finish, for a while.
pub async fn serve(listener: TcpListener, name: String, node: Arc<Node>, stop: impl Future<Output = ()>) {
    let (write_bodies, other_bodies) = (Budget::for_writes(), Budget::for_searches_and_settings());
    let writes = TaskTracker::new();
    let app = App { name, node, metrics: Metrics::new(), write_bodies, other_bodies, writes: writes.clone() };
    let listener = listener.tap_io(|connection| drop(connection.set_nodelay(true)));
    let stopping = CancellationToken::new();
    let server = axum::serve(listener, routes::router(Arc::new(app)));
    let server =
        tokio::spawn(server.with_graceful_shutdown(stopping.clone().cancelled_owned()).into_future());

    stop.await;
    tracing::info!("stopping once the running requests have ended");
    stopping.cancel();
    writes.close();
    let drained = async {
        body::joined(server).await.expect("axum retries a failed accept");
        writes.wait().await;
    };
    if tokio::time::timeout(DRAIN_WITHIN, drained).await.is_err() {
        tracing::warn!("some requests did not end within {DRAIN_WITHIN:?}");
    }
}

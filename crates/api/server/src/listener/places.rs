//! Limits the number of connections, and keeps some for other addresses than one that has taken all of its own.
//!
//! That one may be the proxy of all clients, so its further connections wait their turn. But they can't wait in the
//! kernel, where those of others would be behind them. So they are accepted, and queue here without being read.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use tideline_transport::{Porch, Ticket};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout, timeout_at};

use crate::shares::Shares;

/// While all places are taken, an idle connection is looked for this often.
const MAKE_WAY_EVERY: Duration = Duration::from_millis(20);
/// A burst that overflows the queue may hold all others up for this long. After that, its excess is closed.
const LONGEST_JAM: Duration = Duration::from_secs(5);

pub(super) struct Places {
    all: Arc<Semaphore>,
    by_address: Shares<IpAddr>,
    queue: Arc<Semaphore>,
    /// The first in the queue holds this.
    front: Arc<Mutex<()>>,
    spare: usize,
    /// When the queue was first full, unless it has been half empty since.
    jammed_since: Option<Instant>,
    porch: Arc<Porch>,
}

/// One of its address's places, and one of all.
pub(super) type Place = [OwnedSemaphorePermit; 2];

impl Places {
    /// One address may have `each` places. There are `spare` more for others, and as many in the queue.
    pub fn new(each: usize, spare: usize, porch: Arc<Porch>) -> Self {
        let [all, queue] = [each + spare, spare].map(|permits| Arc::new(Semaphore::new(permits)));
        Self {
            all,
            by_address: Shares::new(each),
            queue,
            front: Arc::default(),
            spare,
            jammed_since: None,
            porch,
        }
    }

    /// Returns a connection's wait for the porch, which is over unless it has to queue. It is `None` if it must be closed.
    pub async fn enter(&mut self, address: IpAddr) -> Option<BoxFuture<'static, (Ticket, Place)>> {
        let (share, all, porch) = (self.by_address.of(address), self.all.clone(), self.porch.clone());
        let enter = async move |own, porch: Arc<Porch>| {
            let place = [own, take(&all, &porch).await];
            (porch.enter(address).await, place)
        };
        if let Ok(own) = share.clone().try_acquire_owned() {
            return Some(ready(enter(own, porch).await).boxed());
        }
        let (turn, front) = (self.join_queue().await?, self.front.clone());
        let queue = async move {
            let _held = (turn, front.lock().await);
            enter(take(&share, &porch).await, porch).await
        };
        Some(queue.boxed())
    }

    async fn join_queue(&mut self) -> Option<OwnedSemaphorePermit> {
        match self.queue.available_permits() {
            0 => _ = self.jammed_since.get_or_insert_with(Instant::now),
            free if 2 * free >= self.spare => self.jammed_since = None,
            _ => {}
        }
        let end = self.jammed_since.unwrap_or_else(Instant::now) + LONGEST_JAM;
        match self.queue.clone().try_acquire_owned() {
            Ok(turn) => Some(turn),
            Err(_) if end <= Instant::now() => None,
            Err(_) => timeout_at(end, self.queue.clone().acquire_owned()).await.ok()?.ok(),
        }
    }
}

/// Waits for one of these places. Connections that stay without a key have to give theirs up.
async fn take(places: &Arc<Semaphore>, porch: &Porch) -> OwnedSemaphorePermit {
    loop {
        if places.available_permits() == 0 {
            porch.make_way();
        }
        if let Ok(Ok(place)) = timeout(MAKE_WAY_EVERY, places.clone().acquire_owned()).await {
            return place;
        }
    }
}

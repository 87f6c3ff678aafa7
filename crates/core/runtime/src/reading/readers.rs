//! The threads that wait for the disk, and the queue by which users share it.
//!
//! A batch is cut into pieces, and a thread sends all the reads of one piece to the device together. Few reads
//! are in flight at once, so that a backlog stays in this queue, which is fair, and not in the device's.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Once};
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tideline_scheduler::{Length, RequestContext, WorkQueue};

use super::ring::{READS_PER_PIECE, Read, Ring};
use super::{DiskReads, RealFile};

/// This keeps a device with a latency of 1 ms at 64,000 reads a second. On one that does only 3,000, a newcomer
/// waits 21 ms behind a user who has filled the queue.
const MOST_READS_IN_FLIGHT: usize = 64;
/// A long read counts as one more for every so many bytes.
const BYTES_PER_READ: u64 = 64 << 10;
/// What a user is charged for a read. It is about what a slow device takes.
const READ_TIME: Duration = Duration::from_micros(250);
/// A request that has made more reads queues apart from its user's other requests.
const MOST_READS_OF_A_SHORT_REQUEST: u64 = 256;
const IDLE_THREAD_LIFE: Duration = Duration::from_secs(10);

static STATE: LazyLock<Mutex<State>> = LazyLock::new(Mutex::default);
static HAS_WORK: Condvar = Condvar::new();
/// Each ring that fails leaks some buffers, so no new ones are made after the first.
static HAS_A_RING_FAILED: AtomicBool = AtomicBool::new(false);

pub struct Request {
    pub file: Arc<RealFile>,
    pub range: Range<u64>,
    /// Whether it should go past the page cache.
    pub is_direct: bool,
}

#[derive(Default)]
struct State {
    queue: WorkQueue<Piece>,
    reads_in_flight: usize,
    threads: usize,
}

struct Piece {
    context: Arc<RequestContext>,
    length: Length,
    requests: Vec<Request>,
    reply: oneshot::Sender<Vec<io::Result<Bytes>>>,
}

/// Reads ranges that are within their files and not empty.
pub async fn read(context: &Arc<RequestContext>, requests: Vec<Request>) -> Vec<io::Result<Bytes>> {
    let mut results = Vec::with_capacity(requests.len());
    for reply in enqueue(context, requests) {
        results.extend(reply.await.expect("a piece is dropped only if nobody waits for it"));
    }
    results
}

fn enqueue(
    context: &Arc<RequestContext>,
    requests: Vec<Request>,
) -> Vec<oneshot::Receiver<Vec<io::Result<Bytes>>>> {
    let is_short = context.disk_reads() + weight(&requests) as u64 <= MOST_READS_OF_A_SHORT_REQUEST;
    let length = if is_short { Length::Short } else { Length::Long };
    let mut replies = Vec::new();
    let mut rest = requests.into_iter();
    while rest.len() > 0 {
        let mut requests = Vec::new();
        while weight(&requests) < READS_PER_PIECE && rest.len() > 0 {
            requests.extend(rest.next());
        }
        let (reply, receiver) = oneshot::channel();
        let piece = Piece { context: context.clone(), length, requests, reply };
        STATE.lock().queue.push(context, length, context.arrived, piece);
        replies.push(receiver);
    }
    if !replies.is_empty() {
        call_a_thread(&mut STATE.lock());
    }
    replies
}

fn weight(requests: &[Request]) -> usize {
    requests
        .iter()
        .map(|Request { range, .. }| 1 + ((range.end - range.start) / BYTES_PER_READ) as usize)
        .sum()
}

impl State {
    fn has_work(&self) -> bool {
        !self.queue.is_empty() && self.reads_in_flight < MOST_READS_IN_FLIGHT
    }
}

/// Wakes or starts one thread if a piece could begin. That thread calls the next.
fn call_a_thread(state: &mut MutexGuard<'_, State>) {
    if !state.has_work() || HAS_WORK.notify_one() || state.threads >= MOST_READS_IN_FLIGHT {
        return;
    }
    let started = std::thread::Builder::new().name("disk-reads".into()).spawn(run_thread);
    if started.is_ok() {
        state.threads += 1;
    } else if state.threads == 0 {
        // The system refuses threads, so the caller has to be one.
        state.threads += 1;
        work(state, &mut None);
        state.threads -= 1;
    }
}

fn run_thread() {
    static FIRST_THREAD: Once = Once::new();
    let mut ring = if HAS_A_RING_FAILED.load(Relaxed) { None } else { Ring::new() };
    FIRST_THREAD.call_once(|| tracing::info!(uses_io_uring = ring.is_some(), "reading from the disk"));
    let mut state = STATE.lock();
    loop {
        work(&mut state, &mut ring);
        if HAS_WORK.wait_for(&mut state, IDLE_THREAD_LIFE).timed_out() && !state.has_work() {
            state.threads -= 1;
            return;
        }
    }
}

fn work(state: &mut MutexGuard<'_, State>, ring: &mut Option<Ring>) {
    while state.has_work() {
        let (Piece { context, length, requests, reply }, claim) = state.queue.pop().expect("there is work");
        if reply.is_canceled() {
            continue;
        }
        let weight = weight(&requests);
        let cost = READ_TIME * weight as u32;
        state.queue.charge(context.account, length, claim, cost, cost);
        state.reads_in_flight += weight;
        call_a_thread(state);
        MutexGuard::unlocked(state, || {
            requests.iter().for_each(|request| DiskReads::note(&context, &request.range));
            _ = reply.send(read_together(requests, ring));
        });
        state.reads_in_flight -= weight;
    }
}

/// Has all the reads in flight at once. Whatever the ring has not read whole is read by an ordinary call, which
/// also finds the error, if there is one.
pub(super) fn read_together(requests: Vec<Request>, ring: &mut Option<Ring>) -> Vec<io::Result<Bytes>> {
    // Without a ring, direct reads could only be made one after another.
    let with_memory = |Request { file, range, is_direct }| {
        Read::new(file, range.start as usize..range.end as usize, is_direct && ring.is_some())
    };
    let mut reads: Vec<Read> = requests.into_iter().map(with_memory).collect();
    if let Some(Err(error)) = ring.as_mut().map(|ring| ring.read(&mut reads)) {
        tracing::warn!(%error, "io_uring keeps failing, so the disk is read without it");
        HAS_A_RING_FAILED.store(true, Relaxed);
        *ring = None;
    }
    reads.iter().filter(|read| !read.is_done).for_each(|read| read.file.begin_read(read.range.clone()));
    reads.into_iter().map(Read::finish).collect()
}

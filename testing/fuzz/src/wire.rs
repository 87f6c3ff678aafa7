//! Every kind of message is decoded. A live node also acts on frames and on calls, except the log's:
//! Raft trusts its peers, so a forged vote or entry may rightly stop a node.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tideline_consensus::message::{Appended, Followed, LeaderReply, LogRequest, RecoveryReply};
use tideline_index::FileListing;
use tideline_model::{Answer, Digest, HistoryPage, Include, Report, ReportResult, Result, Search};
use tideline_protocol::{Frame, Order};
use tideline_search::Options;
use tideline_transport::{Handler, Service, decode, encode};

use crate::live::{COLLECTION, LiveNode, ME, with_node};
use crate::sample;

/// This is long enough for a scan to end.
const SCAN_TIME: Duration = Duration::from_millis(20);
const FRAME: u8 = 0;

/// The first byte says whether the rest is a frame, a call to one of two services, or a message that is only decoded.
pub fn wire(input: &[u8]) {
    let Some((kind, message)) = input.split_first() else { return };
    let service = match kind % 4 {
        FRAME => return frame(message),
        1 => Service::Replication,
        2 => Service::Search,
        _ => return decode_only(message),
    };
    with_node(async |live| _ = live.node.clone().call(ME, service, Bytes::copy_from_slice(message)).await);
}

fn frame(message: &[u8]) {
    match decode(message) {
        Some(Frame::Order(attempt, order)) => with_node(async |live| {
            live.node.frame(ME, encode(&Frame::Order(attempt, order)));
            tokio::time::sleep(SCAN_TIME).await;
            live.node.frame(ME, encode(&Frame::Order(attempt, Order::Cancel)));
        }),
        // A coordinator drops replies to attempts that it didn't make, so the forged reply takes the id of a real attempt.
        Some(Frame::Reply(attempt, reply)) => with_node(async |live| {
            *live.interceptor.forged_reply() = Some(reply);
            let searches = sample::searches();
            let reports = sample::reports();
            match attempt.number as usize % (searches.len() + reports.len()) {
                choice if choice < searches.len() => _ = search(live, searches[choice].clone()).await,
                choice => _ = report(live, reports[choice - searches.len()].clone()).await,
            }
            *live.interceptor.forged_reply() = None;
        }),
        Some(_) => with_node(async |live| live.node.frame(ME, Bytes::copy_from_slice(message))),
        None => {}
    }
}

async fn search(live: &LiveNode, search: Search) -> Result<Answer> {
    let search = Search { include: Include { text: true, ..Include::default() }, ..search };
    live.node.searcher.search(COLLECTION, search, Options::default()).await
}

async fn report(live: &LiveNode, report: Report) -> Result<ReportResult> {
    live.node.searcher.report(COLLECTION, report, Options::default()).await
}

fn decode_only(message: &[u8]) {
    decode::<LogRequest>(message);
    decode::<Followed>(message);
    decode::<LeaderReply>(message);
    decode::<RecoveryReply>(message);
    decode::<Appended>(message);
    decode::<FileListing>(message);
    decode::<Result<HistoryPage>>(message);
    decode::<Result<Bytes>>(message);
}

/// Inputs made of what a node really sends, so that they follow every change to a format.
pub fn wire_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    with_node(async |live| {
        for each in sample::reports() {
            report(live, each).await.expect("nothing fails here");
        }
        for each in sample::searches() {
            search(live, each).await.expect("nothing fails here");
        }
        let frames = live.interceptor.take_frames().into_iter().map(|frame| (FRAME, frame));
        let cluster_state = live.node.log.cluster_state();
        let (shard, _) = cluster_state.shards().next().expect("there is a shard");
        // Replication's requests are private, so they are spelled out. A struct may be given as a tuple.
        let share = (None::<()>, &sample::writes()[1].changes);
        let content = Bytes::from(tideline_codec::stored::encode(&(0u128, [share].as_slice())));
        let calls = [
            variant("Store", (sample::schema(), u64::MAX, vec![(shard, Digest::of(&content), content)])),
            variant("Part", Digest::default()),
            variant("Export", (shard, 0)),
            variant("Chunk", (shard, Digest::default(), 0)),
            encode(&"Status"),
            variant("History", (shard, 0, 9, 9, 9)),
        ];
        let others = [(2, variant("Cancel", ["request"])), (3, variant("Whole", cluster_state))];
        let all = frames.chain(calls.map(|call| (1, call))).chain(others);
        seeds = all.map(|(kind, message)| [&[kind], &message[..]].concat()).collect();
    });
    seeds
}

fn variant(name: &str, content: impl Serialize) -> Bytes {
    encode(&BTreeMap::from([(name, content)]))
}

//! A cluster of three zones, one of which is cut off from the others without warning.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{NodeId, Ranking, Search, TextQuery};
use tokio::time::{Instant, sleep};

use crate::cluster::{Cluster, Delivery, ZoneOf};

const NODES: u32 = 48;
const ZONES: [&str; 3] = ["a", "b", "c"];
/// Every search that begins later than this after the cut must be in time.
const SETTLES_IN: Duration = Duration::from_secs(3);
const GOAL: Duration = Duration::from_secs(1);

/// Has each remaining node coordinate two searches. Nobody has searched before, so each must find out by itself.
async fn assert_loss_is_hidden(zone_of: ZoneOf, lost: &'static str) {
    let mut cluster = Cluster::in_zones(zone_of, NODES, NODES, 1, 3).await;
    let searches = [Search::top(10, Ranking::Text(TextQuery::new("bid"))), cluster.vector_search()];
    let is_cut = move |from, to| (zone_of(from) == lost) != (zone_of(to) == lost);
    cluster.tamper(move |packet| if is_cut(packet.from, packet.to) { Vec::new() } else { packet.pass() });
    cluster.decide_calls(
        move |call| if is_cut(call.from, call.to) { Delivery::IsLost } else { Delivery::Arrives },
    );
    sleep(SETTLES_IN).await;

    let coordinators = (0..NODES).filter(|place| zone_of(NodeId(place + 1)) != lost);
    let time = async |(turn, place): (u32, u32)| {
        sleep(Duration::from_millis(100) * turn).await;
        let began = Instant::now();
        cluster.check(place as usize, &searches[usize::from(turn % 3 == 0)]).await;
        began.elapsed()
    };
    let times = join_all((0..).zip(coordinators.clone().chain(coordinators)).map(time)).await;
    assert!(times.iter().all(|&took| took < GOAL), "without zone {lost}: {times:?}");
}

#[tokio::test(start_paused = true)]
async fn searches_are_in_time_without_any_one_zone_of_nodes_that_were_listed_in_turn() {
    for lost in ZONES {
        assert_loss_is_hidden(|node| ZONES[node.0 as usize % 3], lost).await;
    }
}

#[tokio::test(start_paused = true)]
async fn searches_are_in_time_without_any_one_zone_of_nodes_that_were_listed_zone_by_zone() {
    // The first three are the voters.
    let zone_of = |NodeId(id)| ZONES[if id <= 3 { id - 1 } else { (id - 4) * 3 / (NODES - 3) } as usize];
    for lost in ZONES {
        assert_loss_is_hidden(zone_of, lost).await;
    }
}

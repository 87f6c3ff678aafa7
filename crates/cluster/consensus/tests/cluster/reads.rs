//! When a voter's own word may take the place of the leader's heartbeats.

use std::time::Duration;

use tideline_consensus::message::LeaderReply;
use tideline_model::{NodeId, Snapshot};
use tideline_transport::decode;
use tokio::time::{Instant, sleep};

use crate::harness::Cluster;
use crate::{SEEDS, others};

/// A cluster whose leader has led for long enough to be challenged, the leader, and the other voters.
async fn settled(voters: u32, seed: u64) -> (Cluster, u32, Vec<u32>) {
    let cluster = Cluster::ready(voters, voters, seed).await;
    sleep(Duration::from_millis(3000 + 30 * seed)).await;
    let leader = cluster.leader();
    (cluster, leader, others(voters, leader))
}

/// A late read has the leader replaced long before its lease ends.
async fn commit_under_another_leader(cluster: &Cluster, node: u32) -> Snapshot {
    cluster.log(node).read_index().await.unwrap();
    cluster.create(node, "new").await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_followers_read_takes_one_round_trip_among_three_voters_and_two_among_five() {
    for (voters, round_trips) in [(3, 1), (5, 2)] {
        let (cluster, leader, followers) = settled(voters, 0).await;
        let created = cluster.create(leader, "new").await.unwrap();
        let began = Instant::now();
        assert!(cluster.log(followers[0]).read_index().await.unwrap().position() >= created);
        assert_eq!(began.elapsed(), round_trips * Duration::from_millis(2));
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_and_one_follower_of_five_read_nothing_by_themselves() {
    for seed in 0..SEEDS {
        let (cluster, leader, followers) = settled(5, seed).await;
        cluster.cut_off(&[leader, followers[0]]);
        commit_under_another_leader(&cluster, followers[1]).await;
        assert!(cluster.log(followers[0]).read_index().await.is_err(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_deposed_leader_does_not_take_the_word_of_its_successors_follower() {
    for seed in 0..SEEDS {
        let (cluster, deposed, followers) = settled(3, seed).await;
        cluster.cut_off(&[deposed]);
        commit_under_another_leader(&cluster, followers[0]).await;
        cluster.record_calls();
        for &node in &followers {
            cluster.log(node).read_index().await.unwrap();
        }
        let read = cluster.recorded_call_with("follower");
        let reply = cluster.log(deposed).handle(NodeId(followers[0]), read).await;
        let reply = reply.map(|it| decode::<(LeaderReply, serde::de::IgnoredAny)>(&it).unwrap().0);
        assert!(reply.is_none_or(|it| it.is_err()), "seed {seed}");
    }
}

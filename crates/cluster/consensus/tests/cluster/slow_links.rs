//! A node returns over a link so slow that fetching what it missed takes far longer than any single call may.

use std::time::Duration;

use tideline_consensus::Settings;
use tideline_model::{Digest, NodeId, Snapshot};
use tideline_state::{Command, NodeSpec};
use tokio::time::{Instant, sleep};

use crate::harness::Cluster;

const BYTES_PER_SECOND: u32 = 1 << 20;

/// A command that gives new descriptions to 200 nodes that never run. Each takes about 120 bytes, and 64 more
/// for each of `digests`.
fn large_command(number: u32, digests: u32) -> Command {
    let spec = |id: u32| {
        let digest = |place| Digest::of(&[number, id, place].map(u32::to_le_bytes).concat()).to_string();
        NodeSpec { id: NodeId(id), url: (0..=digests).map(digest).collect(), ..NodeSpec::default() }
    };
    Command::AddNodes((100..300).map(spec).collect())
}

async fn returns_after(absent: u32, settings: Settings, commands: impl IntoIterator<Item = Command>) {
    let mut cluster = Cluster::new(3, 1);
    cluster.settings = Settings { direct_nodes: usize::MAX, ..settings };
    (1..=4).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    cluster.crash(absent);
    sleep(Duration::from_secs(5)).await;
    for command in commands {
        cluster.log(1).commit(command).await.unwrap().unwrap();
    }
    cluster.slow_down(absent, BYTES_PER_SECOND);
    cluster.start(absent);
    // The log keeps growing meanwhile, by more commands than a tail usually keeps.
    let began = Instant::now();
    for tick in 1.. {
        // If the returning voter's election overtakes a tick, it is sent again, and that copy is refused.
        _ = cluster.log(1).commit(Command::Tick(tick)).await.unwrap();
        assert_eq!(cluster.log(1).cluster_state().ticks(), tick);
        sleep(Duration::from_millis(100)).await;
        if cluster.log(absent).is_ready() {
            break;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "{:?}", cluster.log(absent).status());
    }
    assert_eq!(cluster.log(absent).read_index().await.unwrap(), cluster.log(1).cluster_state());
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_state_arrives_in_pieces() {
    let commands =
        [large_command(0, 800)].into_iter().chain((0..10).map(|id| Command::Expire(Snapshot(1000 + id))));
    returns_after(4, Settings { tail_commands: 8, ..Settings::default() }, commands).await;
}

/// The command would take over twice the longest time that a call may.
#[tokio::test(start_paused = true)]
async fn a_follower_is_not_stranded_by_a_command_that_its_link_cannot_carry_in_one_call() {
    let mut cluster = Cluster::new(3, 1);
    cluster.settings = Settings { direct_nodes: usize::MAX, chunk_bytes: 16 << 10, ..Settings::default() };
    (1..=5).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    cluster.slow_down(4, 16 << 10);
    cluster.slow_down(5, 24 << 10);
    for number in 0..2 {
        cluster.log(1).commit(large_command(number, 160)).await.unwrap().unwrap();
        let head = cluster.log(1).cluster_state().position();
        sleep(Duration::from_secs(60)).await;
        cluster.wait_for("the command", |log| log.cluster_state().position() >= head && log.is_ready()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_commands_arrives_in_pages() {
    returns_after(4, Settings::default(), (0..200).map(|number| large_command(number, 1))).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_gets_its_entries_in_pages() {
    returns_after(3, Settings::default(), (0..200).map(|number| large_command(number, 1))).await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_gets_entries_with_long_descriptions_in_pages() {
    returns_after(3, Settings::default(), (0..16).map(|number| large_command(number, 60))).await;
}

#[tokio::test(start_paused = true)]
async fn a_command_that_takes_seconds_on_each_link_is_committed_through_any_node() {
    let mut cluster = Cluster::new(3, 1);
    cluster.settings = Settings { direct_nodes: usize::MAX, ..Settings::default() };
    (1..=4).for_each(|node| cluster.start(node));
    cluster.wait_ready().await;
    (1..=4).for_each(|node| cluster.slow_down(node, BYTES_PER_SECOND));
    let leader = cluster.leader();
    for node in 1..=4 {
        cluster.log(node).commit(large_command(node, 400)).await.unwrap().unwrap();
        sleep(Duration::from_secs(20)).await;
    }
    assert_eq!(cluster.leader(), leader);
}

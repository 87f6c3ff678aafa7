//! A log that has gone back may commit the first try of a write, where the lost history had the second.

use std::time::Duration;

use tideline_model::Write;
use tideline_replication::Doubt;
use tideline_runtime::Disk;
use tideline_transport::Service;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, VOTER};
use crate::kept::settings;
use crate::salvage::{disks, doubts, salvage, upsert, write};
use crate::unexplained::go_on_with_log;

/// The cluster serves a first try of `a` with this text. The lost history has `first` and then `second`.
async fn with_a_revived_try(text: &str) -> Cluster {
    let mut cluster = Cluster::with(settings(), 3).await;
    sleep(Duration::from_secs(5)).await;
    let before = [SPARE, VOTER].map(|node| (node, cluster.node(node).disk.copy()));
    // The replicas store the part, and never hear of its commit.
    cluster.lose_notes_for(1..=3);
    cluster.hold(VOTER, 1..=3, Service::Log);
    (1..=3).for_each(|node| cluster.hold(node, [SPARE, VOTER], Service::Log));
    cluster.try_write(Write::new(vec![upsert("a", text)]), None).await.unwrap_err();
    let with_first_try = cluster.node(VOTER).disk.copy();
    let replicas = [1, 2, 3].map(|node| (node, cluster.node(node).disk.copy()));
    (1..=VOTER).for_each(|node| _ = cluster.kill(node));
    cluster.lose_notes_for([]);
    cluster.release(VOTER, 1..=3, Service::Log);
    (1..=3).for_each(|node| cluster.release(node, [SPARE, VOTER], Service::Log));
    let first_parts = replicas.each_ref().map(|(_, disk)| disk.copy());
    replicas.into_iter().chain(before).for_each(|(node, disk)| cluster.start(node, disk));
    cluster.await_ready().await;
    write(&mut cluster, [upsert("a", "first"), upsert("a", "second")]).await;
    // A restart has collected the first try's part. Nodes that keep running, as after an election, still have it.
    for (node, earlier) in (1..).zip(first_parts) {
        let [name] = &earlier.list("parts").unwrap()[..] else { panic!("the part is in one file") };
        let content = earlier.read(&format!("parts/{name}")).unwrap().unwrap();
        cluster.node(node).disk.replace(&format!("parts/{name}"), &content).unwrap();
    }
    go_on_with_log(&cluster, with_first_try).await;
    cluster.await_ready().await;
    cluster
}

fn text_and_forks(cluster: &Cluster) -> (String, usize) {
    let forks = doubts(&disks(cluster)).iter().filter(|(_, it)| matches!(it, Doubt::Forked(_))).count();
    (salvage(&disks(cluster)).0[&"a".into()].text.clone(), forks)
}

#[tokio::test(start_paused = true)]
async fn a_revived_first_try_hides_no_later_write_from_a_salvage() {
    assert_eq!(text_and_forks(&with_a_revived_try("first").await), ("second".into(), 0));
}

#[tokio::test(start_paused = true)]
async fn a_revived_write_with_other_content_is_a_fork() {
    assert_eq!(text_and_forks(&with_a_revived_try("other").await), ("other".into(), 1));
}

#[tokio::test(start_paused = true)]
async fn the_same_text_that_is_written_on_purpose_after_the_force_is_a_fork() {
    let mut cluster = Cluster::with(settings(), 3).await;
    let old_log = cluster.node(VOTER).disk.copy();
    write(&mut cluster, [upsert("a", "first"), upsert("a", "second")]).await;
    go_on_with_log(&cluster, old_log).await;
    write(&mut cluster, [upsert("a", "first")]).await;
    assert_eq!(text_and_forks(&cluster), ("first".into(), 1));
}

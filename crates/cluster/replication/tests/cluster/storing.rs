//! What replicas put on their disks, and when.

use std::time::Duration;

use tideline_model::{Change, ErrorCode, Write};
use tideline_replication::Settings;
use tideline_state::Backlog;
use tokio::time::sleep;

use crate::harness::{Cluster, SPARE, sample};

fn segment_files(cluster: &Cluster, node: u32) -> Vec<String> {
    let paths = cluster.node(node).disk.files().into_iter().map(|(path, _)| path);
    paths.filter(|path| path.ends_with(".segment")).collect()
}

#[tokio::test(start_paused = true)]
async fn one_broken_connection_gets_no_write_refused() {
    let mut cluster = Cluster::new().await;
    cluster.kill(3);
    cluster.lose_replies(SPARE, 2, 1);
    cluster.write(1).await;
    cluster.check().await;
    cluster.lose_replies(SPARE, 2, u64::MAX);
    assert_eq!(cluster.try_write(sample(1), None).await.unwrap_err().code, ErrorCode::ShardUnavailable);
}

/// After a cut has healed, a connection stays stuck for seconds, until its ping has gone unanswered.
#[tokio::test(start_paused = true)]
async fn a_connection_that_is_found_dead_late_gets_no_write_refused() {
    let mut cluster = Cluster::new().await;
    cluster.kill(3);
    cluster.notice_losses_after(Settings::small().call_timeout * 4 / 5);
    cluster.lose_replies(SPARE, 2, 1);
    cluster.write(1).await;
    cluster.check().await;
}

/// The writes take a little more memory than the usual size of a checkpoint, which is too little for one to be due.
#[tokio::test(start_paused = true)]
async fn a_replay_saves_sooner_if_memory_is_short() {
    let checkpoint_after = Backlog { writes: 1000, bytes: 128 << 10 };
    let checkpoint_age = Duration::from_secs(3600);
    let settings =
        Settings { checkpoint_after, checkpoint_age, index: Default::default(), ..Settings::small() };
    let mut cluster = Cluster::with(settings, 3).await;
    for _ in 0..20 {
        let changes = (0..250).map(|id| Change::Delete(id.to_string().into())).collect();
        cluster.try_write(Write::new(changes), None).await.unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    for (limit_bytes, saves) in [(u64::MAX, false), (1, true)] {
        cluster.memory_limit_bytes = limit_bytes;
        cluster.start(1, cluster.kill(1));
        cluster.check().await;
        assert_eq!(!segment_files(&cluster, 1).is_empty(), saves);
    }
}

//! Searches that ask a few nodes first.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tideline_corpus::SeededRng;
use tideline_model::Score;
use tideline_protocol::{Frame, NodeRequest, Order, Pruning, Reply, Scoring};
use tideline_search::{PilotSettings, Settings};

use crate::cluster::{Cluster, Packet};

const SEARCHES: usize = 120;
const ALWAYS: PilotSettings =
    PilotSettings { is_on: true, least_nodes: 2, least_bytes_a_node: 1, percent_when_idle: 100 };

/// It waits for the shards to be stored, and their sizes reported.
async fn start(pilots: PilotSettings) -> Cluster {
    let cluster = Cluster::with_settings(Settings { pilots, ..Settings::small() }, |_| "", 18, 9, 1, 2).await;
    tokio::time::sleep(Duration::from_secs(60)).await;
    cluster
}

fn request_with_cutoff(packet: &mut Packet) -> Option<&mut NodeRequest> {
    let Frame::Order(_, Order::Ask(ask)) = &mut packet.frame else { return None };
    matches!(ask.pruning, Pruning::Advised { cutoff: Some(_), is_streamed: false, .. }).then_some(ask)
}

/// Counts the requests that come with a cutoff: those with the true statistics, and those with the pilots' guess.
async fn requests_with_cutoffs(pilots: PilotSettings) -> [u32; 2] {
    let (mut cluster, counts) = (start(pilots).await, Arc::<[AtomicU32; 2]>::default());
    let seen = counts.clone();
    cluster.tamper(move |mut packet| {
        if let Some(ask) = request_with_cutoff(&mut packet) {
            assert!(!matches!(ask.scoring, Some(Scoring::Guessed(_))), "a cutoff is in one guess's scores");
            seen[usize::from(ask.scoring.is_some())].fetch_add(1, Relaxed);
        }
        packet.pass()
    });
    assert!(cluster.check_many(SEARCHES).await.iter().all(|it| it.repairs + it.failovers == 0));
    counts.each_ref().map(|count| count.load(Relaxed))
}

#[tokio::test(start_paused = true)]
async fn vectors_sums_and_guessed_texts_follow_pilots_but_not_by_default_or_on_idle_or_small_nodes() {
    assert!(requests_with_cutoffs(ALWAYS).await.iter().all(|&count| count > 20));
    let PilotSettings { is_on, least_bytes_a_node, .. } = Settings::default().pilots;
    for pilots in [
        PilotSettings { is_on, ..ALWAYS },
        PilotSettings { percent_when_idle: 0, ..ALWAYS },
        PilotSettings { least_bytes_a_node, ..ALWAYS },
    ] {
        assert_eq!(requests_with_cutoffs(pilots).await, [0, 0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_cutoff_or_guess_of_the_pilots_is_repaired() {
    let (mut cluster, mut rng) = (start(ALWAYS).await, SeededRng::new(&[1]));
    cluster.tamper(move |mut packet| {
        if let Some(NodeRequest { pruning: Pruning::Advised { cutoff: Some(cutoff), .. }, scoring, .. }) =
            request_with_cutoff(&mut packet)
        {
            cutoff.score =
                Score::new(*rng.pick(&[f32::INFINITY, 2.0 * cutoff.score.value(), cutoff.score.value()]));
            if let Some(Scoring::Shared(guess)) = scoring {
                guess.holding.iter_mut().for_each(|it| *it = rng.below(guess.documents + 1));
            }
        }
        packet.pass()
    });
    let profiles = cluster.check_many(SEARCHES).await;
    assert!(profiles.iter().any(|it| it.repairs > 0) && profiles.iter().any(|it| it.rescans > 0));
}

#[tokio::test(start_paused = true)]
async fn pilots_that_are_lost_late_or_repeated_change_no_answer() {
    let (mut cluster, mut rng) = (start(ALWAYS).await, SeededRng::new(&[2]));
    cluster.tamper(move |packet| match packet.frame {
        Frame::Order(attempt, Order::Ask(_)) | Frame::Reply(attempt, Reply::Ended(..))
            if attempt.number < 3 =>
        {
            (0..rng.below(3)).flat_map(|_| packet.after(Duration::from_millis(rng.below(900)))).collect()
        }
        _ => packet.pass(),
    });
    assert!(cluster.check_many(SEARCHES).await.iter().any(|it| it.failovers > 0));
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(cluster.running_scans(), 0);
}

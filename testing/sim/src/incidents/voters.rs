//! Changes of the voters, after which the cluster must recover by itself, with every write.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tideline_corpus::SeededRng;
use tideline_model::{ErrorCode, NodeId};
use tideline_node::Node;

use super::run::{Folders, MARKING_MS, Outcome, Run, Shape};
use crate::Summary;

/// The seeds hold neither a vote nor a replica when they forget, so all of them may do so at once.
pub fn former_voters(seed: u64) -> Outcome<Summary> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(6, 3), (6, 3), (4, 1)]);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: 3 })?;
    let old = run.all_folders();
    let seeds = run.shuffled((1..=seeds).map(NodeId));
    run.stir(8_000);
    for &id in &seeds {
        drain(&mut run, id)?;
    }
    run.until("a drained seed still votes", |run| {
        let voters = run.voters();
        !voters.is_empty() && seeds.iter().all(|id| !voters.contains(id))
    })?;
    run.settle()?;
    let keep_marks = run.rng.percent(30);
    for &id in &seeds {
        if keep_marks || run.rng.percent(30) {
            lose_disks(&mut run, id, &Folders::default());
            run.settle()?;
        }
    }
    run.pass(MARKING_MS)?;
    run.cluster.ids().into_iter().for_each(|id| run.take_away(id));
    let (new, all_are_new) = (Folders::default(), run.rng.percent(20));
    for &id in &seeds {
        let own = run.folders(id);
        let source = if all_are_new { &new } else { *run.rng.pick(&[&old[&id], &old[&id], &own, &new]) };
        let marks =
            if keep_marks || !all_are_new && run.rng.percent(30) { &own.marks } else { &source.marks };
        run.put(id, &source.data, marks);
        run.bring_back(id);
    }
    run.stir(10_000);
    run.pass_up_to(10_000)?;
    old.keys().for_each(|&id| run.bring_back(id));
    run.end()
}

/// Any nodes may be removed, the seeds included, and each is switched off as soon as its removal has ended.
pub fn shrinking(seed: u64) -> Outcome<Summary> {
    let shapes =
        [(5, 5, 3), (5, 5, 3), (6, 5, 3), (6, 3, 3), (5, 5, 2), (4, 3, 2), (3, 3, 2), (3, 1, 2), (2, 1, 2)];
    let (nodes, seeds, left) = *SeededRng::new(&[seed, 0]).pick(&shapes);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: left })?;
    let old = run.all_folders();
    run.stir(15_000);
    for id in run.shuffled(run.cluster.ids()).into_iter().skip(left as usize) {
        drain(&mut run, id)?;
        remove(&mut run, id)?;
        run.take_away(id);
    }
    if run.rng.percent(50) {
        run.restart_all();
    }
    for _ in 0..2 {
        run.settle()?;
        let (id, new) = (*run.rng.pick(&run.cluster.ids()), Folders::default());
        let source = *run.rng.pick(&[&old[&id], &new]);
        lose_disks(&mut run, id, source);
        if run.rng.percent(50) {
            run.restart_all();
        }
        run.stir(4_000);
    }
    run.end()
}

/// Returns once the node holds no replica.
fn drain(run: &mut Run, id: NodeId) -> Outcome {
    let drain = |node: Arc<Node>| async move { node.drain_node(&format!("n{id}"), true).await };
    run.command("a node is not drained", drain, |node| {
        let cluster_state = node.log.cluster_state();
        cluster_state.node(id).is_some_and(|node| node.draining)
            && cluster_state.shards_on(id).next().is_none()
    })
}

/// Returns as soon as the command lets an operator stop the node. A repeat does so by not finding it.
fn remove(run: &mut Run, id: NodeId) -> Outcome {
    let has_ended = Arc::new(AtomicBool::new(false));
    let remove = |node: Arc<Node>| {
        let has_ended = has_ended.clone();
        async move {
            let outcome = node.remove_node(&format!("n{id}")).await.map_err(|error| error.code);
            has_ended.fetch_or(matches!(outcome, Ok(()) | Err(ErrorCode::NotFound)), Relaxed);
        }
    };
    run.command("a node is not removed, or still votes", remove, |_| has_ended.load(Relaxed))
}

fn lose_disks(run: &mut Run, id: NodeId, instead: &Folders) {
    run.put(id, &instead.data, &instead.marks);
    run.cluster.start(id);
}

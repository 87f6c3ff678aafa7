//! A cluster's first moments, and a seed that later comes back as it was before them.

use std::collections::BTreeSet;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;

use super::run::{ASKS_TO_FOUND, Folders, MARKING_MS, Outcome, Run, Shape};
use crate::Summary;

/// Without faults, seeds have agreed on an id and elected a leader after about this long.
const FOUNDING_MS: u64 = 200;

pub fn founding(seed: u64) -> Outcome<Summary> {
    let shapes = [(3, 3), (3, 3), (4, 3), (5, 5), (2, 2), (3, 1), (4, 1)];
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&shapes);
    let shape = Shape { nodes, seeds, replicas: nodes.min(3) };
    let mut run = Run::before_founding(seed, shape);
    run.stir(4_000);
    let victim = NodeId(if run.rng.percent(60) { 1 } else { 1 + run.rng.below(seeds.into()) as u32 });
    for _ in 0..3 {
        run.pass_up_to(FOUNDING_MS)?;
        if run.rng.percent(30) {
            run.restart_all();
        } else {
            start_from_first_copy(&mut run, victim);
        }
    }
    run.finish_founding(shape)?;
    require_one_id(&run)?;

    // The seed still has its permission, and no node is there to tell it that the cluster exists.
    run.pass(MARKING_MS)?;
    let all = run.cluster.ids();
    all.iter().for_each(|&id| run.take_away(id));
    start_from_first_copy(&mut run, victim);
    run.pass(4 * MARKING_MS)?;
    require_nothing_founded(&run, victim, seeds == 1)?;
    all.iter().for_each(|&id| run.bring_back(id));
    run.settle()?;
    require_one_id(&run)?;
    run.end()
}

fn start_from_first_copy(run: &mut Run, id: NodeId) {
    let new = Folders::default();
    run.put(id, &new.data, &new.marks);
    run.bring_back(id);
}

/// A late packet from before the others went away may have told a lone seed that it has a cluster.
fn require_nothing_founded(run: &Run, seed: NodeId, is_alone: bool) -> Outcome {
    let reasons: &[_] =
        if is_alone { &[ASKS_TO_FOUND, "takes it for a voter"] } else { &["no cluster is founded until"] };
    let state = run.cluster.machines[&seed].inspect(|node| (node.log.last_entry(), node.log.waiting_for()));
    tracing::info!(?state, "the seed's last entry, and what it waits for");
    let is_waiting = matches!(state, Some((None, _))) && reasons.iter().any(|words| run.says(seed, words));
    is_waiting.then_some(()).ok_or(format!("node {seed} doesn't wait for its cluster: {state:?}"))
}

fn require_one_id(run: &Run) -> Outcome {
    let ids: BTreeSet<_> = run.ask_ready(|node| node.log.cluster_state().cluster_id()).collect();
    (ids.len() == 1 && !ids.contains(&None)).then_some(()).ok_or(format!("the nodes have the ids {ids:?}"))
}

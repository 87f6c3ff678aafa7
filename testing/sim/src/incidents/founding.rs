//! A cluster's first moments, and seeds that later come back as they were before them.

use std::collections::{BTreeMap, BTreeSet};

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
        // A lone seed that is asked again after it has gone back would found a second cluster, as it was told to.
        if seeds > 1 {
            run.ask_to_found();
        }
        run.pass_up_to(FOUNDING_MS)?;
        if run.rng.percent(30) {
            run.restart_all();
        } else {
            start_from_first_copy(&mut run, victim);
        }
    }
    run.finish_founding(shape)?;
    require_one_id(&run)?;

    // No node is there to tell the seeds that the cluster exists. If all of them go back, they later get their folders again.
    run.pass(MARKING_MS)?;
    let all = run.cluster.ids();
    all.iter().for_each(|&id| run.take_away(id));
    let newest = BTreeMap::from_iter(all.iter().map(|&id| (id, run.folders(id))));
    let gone_back = if run.rng.percent(50) { Vec::from_iter((1..=seeds).map(NodeId)) } else { vec![victim] };
    gone_back.iter().for_each(|&id| start_from_first_copy(&mut run, id));
    run.pass(4 * MARKING_MS)?;
    gone_back.iter().try_for_each(|&id| require_nothing_founded(&run, id))?;
    for &id in gone_back.iter().filter(|_| gone_back.len() > 1) {
        run.put(id, &newest[&id].data, &newest[&id].marks);
    }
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
fn require_nothing_founded(run: &Run, seed: NodeId) -> Outcome {
    let reasons = [ASKS_TO_FOUND, "takes it for a voter"];
    let state = run.cluster.machines[&seed].inspect(|node| (node.log.last_entry(), node.log.waiting_for()));
    tracing::info!(?state, "the seed's last entry, and what it waits for");
    let is_waiting = matches!(state, Some((None, _))) && reasons.iter().any(|words| run.says(seed, words));
    is_waiting.then_some(()).ok_or(format!("node {seed} doesn't wait for its cluster: {state:?}"))
}

fn require_one_id(run: &Run) -> Outcome {
    let ids: BTreeSet<_> = run.ask_ready(|node| node.log.cluster_state().cluster_id()).collect();
    (ids.len() == 1 && !ids.contains(&None)).then_some(()).ok_or(format!("the nodes have the ids {ids:?}"))
}

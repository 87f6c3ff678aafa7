//! Wrong disks, on which nodes must refuse until they get the right ones.

use std::collections::BTreeMap;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_runtime::{Disk, MemoryDisk};

use super::run::{Folders, MARKING_MS, Outcome, Run, Shape};
use crate::Summary;

/// One or two nodes get the data of an earlier cluster, with their own marks, those of that cluster, or none.
pub fn foreign_disks(seed: u64) -> Outcome<Summary> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(3, 3), (3, 3), (4, 3), (5, 5), (3, 1)]);
    let shape = Shape { nodes, seeds, replicas: 3 };
    let earlier = earlier_cluster(!seed, shape)?;
    let mut run = Run::begin(seed, shape)?;
    let new = Folders::default();
    for _ in 0..2 {
        let own = run.all_folders();
        let mut victims = run.shuffled(run.cluster.ids());
        victims.truncate(if run.rng.percent(25) { 2 } else { 1 });
        for id in &victims {
            let marks = *run.rng.pick(&[&own[id].marks, &earlier[id].marks, &new.marks]);
            run.put(*id, &earlier[id].data, marks);
            run.cluster.start(*id);
        }
        if run.rng.percent(40) {
            run.restart_all();
        }
        run.stir(6_000);
        run.pass_up_to(8_000)?;
        run.heal();
        run.until("no node says that a disk is foreign", |run| {
            earlier.keys().any(|&id| run.says(id, "another cluster"))
        })?;
        for id in &victims {
            require_replicas_kept(&earlier[id].data, &run.folders(*id).data)?;
            let right = if victims.len() == 1 && run.rng.percent(50) { &new } else { &own[id] };
            run.put(*id, &right.data, &right.marks);
            run.cluster.start(*id);
        }
        run.settle()?;
    }
    lend_a_disk_without_identity(&mut run, &earlier)?;
    run.end()
}

/// A voter's log still says whose the disk is. Any other disk may be taken into use, but nothing on it may be served.
fn lend_a_disk_without_identity(run: &mut Run, earlier: &BTreeMap<NodeId, Folders>) -> Outcome {
    let id = *run.rng.pick(&run.cluster.ids());
    let (data, marks) = (earlier[&id].data.copy(), run.folders(id).marks);
    data.remove("identity").expect("a copy has no faults");
    run.put(id, &data, &marks);
    run.cluster.start(id);
    run.pass(2 * MARKING_MS)?;
    if run.says(id, "its own disk") {
        run.put(id, &MemoryDisk::default(), &marks);
        run.cluster.start(id);
    }
    Ok(())
}

/// The folders of a cluster whose restarts have given its log high terms.
fn earlier_cluster(seed: u64, shape: Shape) -> Outcome<BTreeMap<NodeId, Folders>> {
    let mut run = Run::begin(seed, shape)?;
    for _ in 0..run.rng.below(4) {
        run.restart_all();
        run.settle()?;
        run.pass_up_to(2_000)?;
    }
    Ok(run.all_folders())
}

fn require_replicas_kept(before: &MemoryDisk, after: &MemoryDisk) -> Outcome {
    let kept = after.files();
    let is_gone = |file: &(String, u64)| file.0.starts_with("shards/") && !kept.contains(file);
    before
        .files()
        .into_iter()
        .find(is_gone)
        .map_or(Ok(()), |(path, _)| Err(format!("the foreign {path} is gone")))
}

/// The voters must serve nothing, whether the witness is away or back, until they have their newest disks again.
pub fn absent_witness(seed: u64) -> Outcome<Summary> {
    let (mut run, witness) = with_a_witness(seed)?;
    let mut old = run.all_folders();
    if run.rng.percent(30) {
        old.insert(*run.rng.pick(&run.cluster.ids()), Folders::default());
    }
    run.pass(2 * MARKING_MS)?;
    run.take_away(witness);
    run.pass_up_to(1_000)?;
    let newest = run.all_folders();
    put_all(&mut run, &old);
    run.stir(8_000);
    run.pass_up_to(12_000)?;
    if run.rng.percent(70) {
        run.bring_back(witness);
        run.pass_up_to(6_000)?;
    }
    put_all(&mut run, &newest);
    run.bring_back(witness);
    run.end()
}

/// A cluster that has been through some faults, and one of its nodes that doesn't vote.
pub fn with_a_witness(seed: u64) -> Outcome<(Run, NodeId)> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(4, 3), (4, 3), (5, 3), (6, 5), (4, 1)]);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: 3 })?;
    run.stir(6_000);
    run.settle()?;
    run.pass(MARKING_MS)?;
    let voters = run.voters();
    let witness = run.shuffled(run.cluster.ids()).into_iter().find(|id| !voters.contains(id));
    Ok((run, witness.ok_or("every node votes")?))
}

/// Restarts, on these folders, the nodes that are not away.
pub fn put_all(run: &mut Run, folders: &BTreeMap<NodeId, Folders>) {
    for (&id, Folders { data, marks }) in folders {
        if !run.cluster.machines[&id].is_away {
            run.put(id, data, marks);
            run.cluster.start(id);
        }
    }
}

//! Failures of many machines at once: power cuts after which some stay down, and the loss of whole zones.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_corpus::SeededRng;
use tideline_model::NodeId;
use tideline_node::Node;
use tideline_runtime::DiskFault;
use tideline_state::{ZoneLoss, zone_losses};

use super::disks::put_all;
use super::lost_log::put_log_back;
use super::run::{Folders, MARKING_MS, Outcome, Run, Shape};
use crate::Summary;
use crate::clients::COLLECTION;
use crate::cluster::STEP_MS;

/// Many times as long as a recovery takes.
const REFUSAL_MS: u64 = 12_000;

/// Longer than a split takes, so that an outage can come at any of its steps.
const SPLIT_MS: u64 = 6_000;

/// What happens just before each outage.
pub type Prelude = fn(&mut Run) -> Outcome;

pub fn nothing(_: &mut Run) -> Outcome {
    Ok(())
}

/// Begins to double the shards, and lets that go on for a while. Every node then knows where the children are.
pub fn begin_split(run: &mut Run) -> Outcome {
    run.await_end_of_split()?;
    run.has_split = true;
    let aim = |node: &Node| {
        let collection = node.log.cluster_state().collection(COLLECTION).ok()?.clone();
        collection.splitting_into().or(Some(collection.shard_count()))
    };
    let shards = 2 * run.ask_ready(aim).max().flatten().ok_or("no node is ready")?;
    let has_begun = |node: &Node| aim(node) == Some(shards);
    let split = |node: Arc<Node>| async move { node.split(COLLECTION, shards).await };
    run.command("the split doesn't begin", split, has_begun)?;
    run.until("a node doesn't learn of the split", |run| run.ask_ready(has_begun).all(|it| it))?;
    let longest_ms = *run.rng.pick(&[SPLIT_MS / 30, SPLIT_MS / 5, SPLIT_MS]);
    run.pass_up_to(longest_ms)
}

/// The cluster goes on without the absent nodes after one command, but never with a log that lacks a write.
pub fn power_cut(seed: u64, prelude: Prelude) -> Outcome<Summary> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(12, 5), (12, 3), (13, 5), (6, 5), (7, 5)]);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: 3 })?;
    go_on_without_some(&mut run, prelude)?;
    refuse_old_logs(&mut run, prelude)?;
    run.end()
}

/// A voter stays down, and so may another node. A third may have gone back whole, or be a new machine.
fn go_on_without_some(run: &mut Run, prelude: Prelude) -> Outcome {
    let old = run.all_folders();
    run.stir(8_000);
    await_spread(run)?;
    prelude(run)?;
    let victims = victims_without_a_common_shard(run)?;
    let (absent, others) = victims.split_at(victims.len().min(1 + run.rng.below(2) as usize));
    old.keys().for_each(|&id| run.take_away(id));
    if let Some(id) = others.first().filter(|_| run.rng.percent(70)) {
        let new = Folders::default();
        let Folders { data, marks } = *run.rng.pick(&[&old[id], &new]);
        run.put(*id, data, marks);
    }
    for id in run.shuffled(old.keys().copied().filter(|id| !absent.contains(id))) {
        run.bring_back(id);
        run.pass_up_to(600)?;
    }
    if run.rng.percent(25) {
        // The voter answers the roll call, but can't store what the later rounds ask of it.
        run.bring_back(absent[0]);
        run.pass(STEP_MS)?;
        run.cluster.machine(absent[0]).disk.set_fault(DiskFault::FailingSync);
        run.cluster.machine(absent[0]).is_away = true;
    }
    let go_on = |node| go_on_without(node, absent.to_vec());
    run.command("the operator's command has no effect", go_on, |_| true)?;
    run.audit()?;
    run.clients.resume();
    for &id in absent {
        run.take_away(id);
        run.bring_back(id);
    }
    await_spread(run)
}

/// All logs and marks go back, so that only the replicas know better. No node may have a leader, even for a moment.
fn refuse_old_logs(run: &mut Run, prelude: Prelude) -> Outcome {
    let old = run.all_folders();
    prelude(run)?;
    let victims = victims_without_a_common_shard(run)?;
    let log_end = run.ask_ready(|node| node.log.last_entry()).max().flatten();
    // A patch that matches no document touches no shard, and so leaves no note.
    run.until("nothing is written", |run| {
        run.clients.record.writes.iter().any(|it| Some(it.number) > log_end && !it.write.changes.is_empty())
    })?;
    old.keys().for_each(|&id| run.take_away(id));
    let newest = old.keys().map(|&id| (id, run.folders(id))).collect();
    old.iter().for_each(|(&id, folders)| put_log_back(run, id, folders));
    let absent = &victims[..run.rng.below(2) as usize];
    old.keys().filter(|id| !absent.contains(id)).for_each(|&id| run.bring_back(id));
    for step in 0..REFUSAL_MS / STEP_MS {
        run.pass(STEP_MS)?;
        for (id, machine) in &run.cluster.machines {
            if machine.inspect(|node| node.log.status().leader).flatten().is_some() {
                return Err(format!("node {id} follows a log that lacks an acknowledged write"));
            }
            if let Some(process) = machine.process.as_ref().filter(|_| step * STEP_MS == REFUSAL_MS / 2) {
                process.runtime.spawn(go_on_without(process.node.clone(), absent.to_vec()));
            }
        }
    }
    absent.iter().for_each(|&id| run.bring_back(id));
    put_all(run, &newest);
    Ok(())
}

async fn go_on_without(node: Arc<Node>, absent: Vec<NodeId>) {
    _ = node.log.go_on_without(BTreeSet::from_iter(absent)).await;
}

/// A voter, a node that doesn't vote, and any third one, as far as no two of them share a shard.
fn victims_without_a_common_shard(run: &mut Run) -> Outcome<Vec<NodeId>> {
    let state = run.ask_ready(|node| node.log.cluster_state()).next().ok_or("no node is ready")?;
    let (voters, mut victims) = (run.voters(), Vec::new());
    for votes in [true, false, run.rng.percent(60)] {
        let shares_a_shard =
            |id| state.shards_on(id).any(|it| it.1.holders().any(|it| victims.contains(&it.node)));
        let fits =
            |&id: &NodeId| voters.contains(&id) == votes && !victims.contains(&id) && !shares_a_shard(id);
        let Some(victim) = run.shuffled(run.cluster.ids()).into_iter().find(fits) else { break };
        victims.push(victim);
    }
    Ok(victims)
}

/// One zone after another is away, perhaps until it has been rebuilt in the others. Each loss must stop nothing.
pub fn lost_zones(seed: u64, prelude: Prelude) -> Outcome<Summary> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(6, 3), (7, 5), (9, 5), (10, 3)]);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: 3 })?;
    for member in run.shuffled((1..=3).map(NodeId)).into_iter().take(2) {
        run.stir(6_000);
        await_spread(&mut run)?;
        prelude(&mut run)?;
        let zone_of = |id: &NodeId| &run.cluster.machines[id].spec.zone;
        let zone = Vec::from_iter(run.cluster.ids().into_iter().filter(|id| zone_of(id) == zone_of(&member)));
        zone.iter().for_each(|&id| run.take_away(id));
        run.pass_up_to(35_000)?;
        run.audit()?;
        run.clients.resume();
        zone.iter().for_each(|&id| run.bring_back(id));
    }
    await_spread(&mut run)?;
    run.end()
}

/// Goes on until the nodes say that any zone can be lost, and no vote or replica has moved for a while.
fn await_spread(run: &mut Run) -> Outcome {
    let layout = |node: &Node| {
        let (state, log) = (node.log.cluster_state(), node.log.status());
        let is_spread =
            zone_losses(&state, &log.voters, &log.silent, &[].into()).iter().all(ZoneLoss::is_tolerated);
        is_spread.then(|| (state.placed_at(), log.voters))
    };
    run.settle()?;
    let (mut last, mut since_ms) = (None, 0);
    run.until("votes and replicas don't spread over the zones", |run| {
        let now = run.ask_ready(layout).next().flatten().filter(|_| run.cluster.unsettled().is_none());
        if now.is_none() || now != last {
            (last, since_ms) = (now, run.cluster.now_ms);
        }
        run.cluster.now_ms > since_ms + 2 * MARKING_MS
    })
}

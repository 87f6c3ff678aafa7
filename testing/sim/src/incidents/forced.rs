//! Forced recoveries. Each script knows exactly which writes are given up: all others must stay, and those must
//! never be seen again.

use tideline_corpus::SeededRng;
use tideline_model::{NodeId, Snapshot};
use tideline_runtime::MemoryDisk;

use super::disks::{put_all, with_a_witness};
use super::run::{MARKING_MS, Outcome, Run, Shape};
use crate::Summary;

/// Every node has every shard, so that the one voter which keeps its disk has all the writes of its log.
pub fn found_disks(seed: u64) -> Outcome<Summary> {
    let (nodes, seeds) = *SeededRng::new(&[seed, 0]).pick(&[(3, 3), (3, 3), (4, 3), (5, 5)]);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas: nodes })?;
    let old = run.all_folders();
    run.stir(6_000);
    let kept = last_writes_to_keep(&mut run)?;
    let voters = run.shuffled(run.voters());
    let (&survivor, victims) = voters.split_first().ok_or("no node is ready")?;
    let log_end = log_end_of(&run, survivor).ok_or("the survivor has no log")?;
    require_majority_with_all_writes(&run, &voters)?;
    run.take_away(survivor);
    write_in_vain(&mut run)?;
    let found = run.all_folders();
    give_up_writes(&mut run, kept)?;
    // A voter that is ready may have applied writes that its own log lacks, as while a lost call times out.
    run.clients.record.writes.retain(|write| write.number <= log_end);
    for &id in victims {
        let marks = if run.rng.percent(50) { found[&id].marks.copy() } else { MemoryDisk::default() };
        run.put(id, &MemoryDisk::default(), &marks);
    }
    // Of five voters, a second may have a log, though a worse one.
    if let Some(id) = victims.get(3).filter(|_| run.rng.percent(60)) {
        run.put(*id, &old[id].data, &old[id].marks);
    }
    let voters = run.shuffled(voters.iter().copied());
    force(&mut run, &voters)?;
    (1..=nodes).for_each(|id| run.bring_back(NodeId(id)));
    for &id in victims.iter().take(2) {
        run.settle()?;
        run.pass_up_to(3_000)?;
        let marks = if run.rng.percent(50) { found[&id].marks.copy() } else { run.folders(id).marks };
        run.put(id, &found[&id].data, &marks);
        run.cluster.start(id);
        if run.rng.percent(30) {
            run.restart_all();
        }
        run.stir(4_000);
    }
    run.end()
}

/// The witness must stop the cluster, and serve nothing of its own history, before or after a second force.
pub fn late_witness(seed: u64) -> Outcome<Summary> {
    let (mut run, witness) = with_a_witness(seed)?;
    let kept = last_writes_to_keep(&mut run)?;
    let (old, voters) = (run.all_folders(), run.shuffled(run.voters()));
    write_in_vain(&mut run)?;
    run.pass(MARKING_MS)?;
    give_up_writes(&mut run, kept)?;
    old.keys().filter(|&&id| id != witness).for_each(|&id| run.bring_back(id));
    put_all(&mut run, &old);
    force(&mut run, &voters)?;
    // There are no other faults now, since voters that restarted together would wait for the witness again.
    run.pass_up_to(8_000)?;
    run.settle()?;
    let voters = run.shuffled(run.voters());
    run.bring_back(witness);
    run.until("the late witness doesn't stop every node", |run| {
        old.keys().all(|&id| run.says(id, "has seen changes that the log has lost"))
    })?;
    run.pass(MARKING_MS)?;
    old.keys().for_each(|&id| run.take_away(id));
    force(&mut run, &voters)?;
    old.keys().for_each(|&id| run.bring_back(id));
    run.stir(4_000);
    run.end()
}

/// Waits until every replica has every write, and returns how many writes the clients have recorded.
pub(super) fn last_writes_to_keep(run: &mut Run) -> Outcome<usize> {
    run.audit()?;
    run.pass(MARKING_MS)?;
    Ok(run.clients.record.writes.len())
}

fn log_end_of(run: &Run, voter: NodeId) -> Option<Snapshot> {
    run.cluster.machines[&voter].inspect(|node| node.log.last_entry()).flatten()
}

/// Only a minority of the voters may excuse a write by saying that their logs lack it.
fn require_majority_with_all_writes(run: &Run, voters: &[NodeId]) -> Outcome {
    let last_write = run.clients.record.writes.iter().map(|write| write.number).max();
    let whole = voters.iter().filter(|&&voter| log_end_of(run, voter) >= last_write).count();
    if 2 * whole > voters.len() { Ok(()) } else { Err(format!("only {whole} logs have every write")) }
}

/// The clients would go on using any attributes that were added now, so they add none.
pub(super) fn write_in_vain(run: &mut Run) -> Outcome {
    let before = run.clients.record.writes.len();
    run.clients.may_add_attributes = false;
    run.clients.resume();
    run.until("nothing is written", |run| run.clients.record.writes.len() > before + 5)?;
    run.pass_up_to(3_000)?;
    run.audit()
}

/// Switches every node off, and has the clients go on as if only the first `kept` writes had been made.
pub(super) fn give_up_writes(run: &mut Run, kept: usize) -> Outcome {
    run.clients.hang_up();
    run.cluster.ids().into_iter().for_each(|id| run.take_away(id));
    let record = &mut run.clients.record;
    record.check()?;
    record.writes.truncate(kept);
    record.searches.clear();
    record.reports.clear();
    run.clients.may_add_attributes = true;
    run.clients.resume();
    Ok(())
}

/// Starts the voters, and forces each in turn once it is clear that they are waiting.
pub(super) fn force(run: &mut Run, voters: &[NodeId]) -> Outcome {
    run.cluster.network.conditions.jitter_ms = *run.rng.pick(&[0, 0, 40, 150]);
    voters.iter().for_each(|&id| run.bring_back(id));
    run.pass(MARKING_MS)?;
    let longest_gap_ms = *run.rng.pick(&[10, 1_000, 5_000]);
    for &id in voters {
        tracing::warn!(ms = run.cluster.now_ms, node = id.0, "forcing");
        run.cluster.machines[&id].inspect(|node| node.log.force_recovery());
        run.pass_up_to(longest_gap_ms)?;
    }
    run.until("the forced voters don't go on", |run| {
        voters.iter().all(|id| run.cluster.machines[id].inspect(|node| node.log.is_ready()) == Some(true))
    })?;
    run.cluster.network.conditions.jitter_ms = 0;
    Ok(())
}

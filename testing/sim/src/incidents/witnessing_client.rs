//! Every machine goes back whole, which no node can tell from a power cut. Only a client has seen the lost writes.
//!
//! The rule: no node ever accepts that client's place, however far the log gets by other commands. None refuses a
//! place that its log has, however far the node lags. And no refusal stops the other clients.

use tideline_corpus::SeededRng;
use tideline_model::{ErrorCode, NodeId, Place, Result, Snapshot};
use tokio::sync::oneshot::{self, error::TryRecvError};

use super::disks::put_all;
use super::forced::{give_up_writes, last_writes_to_keep, write_in_vain};
use super::run::{Outcome, Run, Shape};
use crate::Summary;

const ROUNDS: usize = 12;

pub fn witnessing_client(seed: u64) -> Outcome<Summary> {
    let shapes = [(1, 1, 1), (3, 3, 3), (4, 3, 3), (6, 3, 3), (5, 5, 3)];
    let (nodes, seeds, replicas) = *SeededRng::new(&[seed, 0]).pick(&shapes);
    let mut run = Run::begin(seed, Shape { nodes, seeds, replicas })?;
    run.stir(6_000);
    (0..ROUNDS).try_for_each(|_| ask_about(&mut run, None))?;
    let kept = last_writes_to_keep(&mut run)?;
    let old = run.all_folders();
    write_in_vain(&mut run)?;
    let lost = newest_place(&run).ok_or("no node is ready")?;
    give_up_writes(&mut run, kept)?;
    old.keys().for_each(|&id| run.bring_back(id));
    put_all(&mut run, &old);

    run.stir(8_000);
    (0..ROUNDS).try_for_each(|_| ask_about(&mut run, Some(lost)))?;
    run.settle()?;
    let has_passed = |run: &mut Run| newest_place(run).is_some_and(|it| it.position > lost.position);
    run.until("the log doesn't pass the lost place", has_passed)?;
    for id in run.cluster.ids() {
        let code = ask(&mut run, id, lost)?.and_then(Result::err).map(|error| error.code);
        if code != Some(ErrorCode::Conflict) {
            return Err(format!("node {id} answers the lost place with {code:?}"));
        }
    }
    run.end()
}

fn newest_place(run: &Run) -> Option<Place> {
    run.ask_ready(|node| node.place()).max_by_key(|place| place.position)
}

/// Shows one node the newest place that any other has, and then the `lost` one.
fn ask_about(run: &mut Run, lost: Option<Place>) -> Outcome {
    run.pass_up_to(600)?;
    let id = *run.rng.pick(&run.cluster.ids());
    if let Some(place) = newest_place(run)
        && let Some(Err(error)) = ask(run, id, place)?
        && !error.code.is_retryable()
    {
        return Err(format!("node {id} refuses {place}, which the log has: {error}"));
    }
    match lost.map(|place| ask(run, id, place)).transpose()?.flatten() {
        Some(Ok(_)) => Err(format!("node {id} serves a client that has seen a lost write")),
        _ => Ok(()),
    }
}

/// Returns `None` if the node is down, or dies before it answers.
fn ask(run: &mut Run, id: NodeId, place: Place) -> Outcome<Option<Result<Snapshot>>> {
    let Some(process) = &run.cluster.machines[&id].process else { return Ok(None) };
    let (node, (sender, mut reply), mut answer) = (process.node.clone(), oneshot::channel(), None);
    process.runtime.spawn(async move { sender.send(node.require_place(place).await) });
    run.until("a place gets no answer", |_| match reply.try_recv() {
        Err(TryRecvError::Empty) => false,
        ending => {
            answer = ending.ok();
            true
        }
    })?;
    Ok(answer)
}

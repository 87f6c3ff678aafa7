//! Runs pausable work on the scheduler, in turns short enough to share the cores with searches.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use tideline_model::{Error, ErrorCode, Result, Schema, Search, ShardId};
use tideline_postings::Steps;
use tideline_runtime::Env;
use tideline_scheduler::Lane;
use tideline_transport::decode;

/// About 2 ms.
const STEPS_A_TURN: usize = 10;
/// Decoding this much takes about as long.
const BYTES_A_TURN: usize = 1 << 20;
/// Decoding no more than this takes little more time than a change of threads.
const QUICK_BYTES: usize = 128 << 10;

/// Runs work that waits for nothing but its [`Pace`](tideline_postings::Pace).
pub(crate) async fn in_turns<T: Send + 'static>(
    env: &Env,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    in_turns_of(env, Lane::Short, work).await
}

/// Likewise, in a lane of the caller's choice.
pub(crate) async fn in_turns_of<T: Send + 'static>(
    env: &Env,
    lane: Lane,
    work: impl Future<Output = T> + Send + 'static,
) -> T {
    let mut steps = Steps::new(work);
    loop {
        let turn = move || (0..STEPS_A_TURN).find_map(|_| steps.step()).ok_or(steps);
        match env.compute_in(lane, turn).await {
            Ok(result) => return result,
            Err(unfinished) => steps = unfinished,
        }
    }
}

/// Validates a search. A long one takes a turn, since on an async thread it would hold up every other request.
pub(crate) async fn validate(env: &Env, schema: &Arc<Schema>, search: Search) -> Result<Search> {
    if search.is_quick_to_validate() {
        return schema.validate_search(search);
    }
    let schema = schema.clone();
    Box::pin(env.compute_in(Lane::Long, move || schema.validate_search(search))).await
}

/// Decodes the shards' answers. Many bytes are decoded in turns, since on an async thread they would hold up the
/// frames of every other search.
pub(crate) async fn decode_answers<T: DeserializeOwned + Send + 'static>(
    env: &Env,
    mut answers: BTreeMap<ShardId, Bytes>,
) -> Result<BTreeMap<ShardId, T>> {
    let is_quick = answers.values().map(Bytes::len).sum::<usize>() <= QUICK_BYTES;
    let mut decoded = BTreeMap::new();
    while !answers.is_empty() {
        let (mut some, mut bytes) = (Vec::new(), 0);
        while bytes < BYTES_A_TURN
            && let Some((shard, answer)) = answers.pop_first()
        {
            bytes += answer.len();
            some.push((shard, answer));
        }
        let turn = move || some.into_iter().map(decode_answer).collect::<Result<Vec<_>>>();
        decoded.extend(if is_quick { turn() } else { env.compute(0, turn).await }?);
    }
    Ok(decoded)
}

fn decode_answer<T: DeserializeOwned>((shard, answer): (ShardId, Bytes)) -> Result<(ShardId, T)> {
    let garbled =
        || Error::new(ErrorCode::ShardUnavailable, format!("shard {shard} gave an unreadable answer"));
    Ok((shard, decode(&answer).ok_or_else(|| garbled().at([shard]))?))
}

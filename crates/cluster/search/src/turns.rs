//! Runs pausable work on the scheduler, in turns short enough to share the cores with searches.

use tideline_postings::Steps;
use tideline_runtime::Env;
use tideline_scheduler::Lane;

/// About 2 ms.
const STEPS_A_TURN: usize = 10;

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

//! The leader's last look before it lets go of a move's target, which then deletes its copy.
//!
//! The planner goes by reports. Those still stand for a replica that has been found damaged since, or whose node
//! has come back with an empty disk and has yet to register.

use std::time::Duration;

use futures::future::join_all;
use tideline_model::{NodeId, Snapshot};
use tideline_state::{ClusterState, Command};

use crate::context::Context;
use crate::message::LogRequest;

const ASK_TIMEOUT: Duration = Duration::from_secs(1);

/// Leaves out the commands that would let go of a target although the serving replicas may lack a write.
pub async fn keep_last_copies(
    context: &Context,
    cluster_state: &ClusterState,
    commands: Vec<Command>,
) -> Vec<Command> {
    let check = |command| async move { is_safe(context, cluster_state, &command).await.then_some(command) };
    join_all(commands.into_iter().map(check)).await.into_iter().flatten().collect()
}

async fn is_safe(context: &Context, cluster_state: &ClusterState, command: &Command) -> bool {
    let (shard_ref, next_target) = match *command {
        Command::CancelMove { shard, .. } => (shard, None),
        Command::MoveReplica { shard, to, .. } => (shard, Some(to)),
        _ => return true,
    };
    let Some(shard) = cluster_state.shard(shard_ref) else { return true };
    if shard.moving.is_none_or(|moving| Some(moving.to.node) == next_target)
        || shard.last_write() == Snapshot(0)
    {
        return true;
    }
    let if_serving = |node: NodeId| async move {
        let serves = context.liveness.seems_alive(node)
            && context.ask(node, LogRequest::Serves(shard_ref), ASK_TIMEOUT).await.unwrap_or(false);
        serves.then_some(node)
    };
    let serving = join_all(shard.replicas.iter().map(|replica| if_serving(replica.node))).await;
    shard.has_every_write_on(|node| serving.contains(&Some(node)))
}

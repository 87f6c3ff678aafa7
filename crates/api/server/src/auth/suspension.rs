//! Refuses what a forced recovery has made unsafe, until an admin has confirmed that it is safe again.

use tideline_model::{Error, ErrorCode, Result};
use tideline_node::Node;
use tideline_state::Safeguard;

use super::caller::Caller;

const RUNBOOK: &str = "see \"After a forced recovery\" in the runbook";

/// Whether the route destroys documents, which a legal hold would forbid.
pub(super) fn destroys(method: &str, route: &str) -> bool {
    matches!((method, route), ("DELETE", "/v1/collections/{name}") | ("POST", "/v1/collections/{name}/purge"))
}

/// Reads the log where this node's own state may be too old to decide by.
pub(super) async fn admit(node: &Node, caller: &Caller, destroys: bool) -> Result<()> {
    if destroys || require_access(node, caller).is_err() {
        node.log.read_index().await?;
        require_access(node, caller)?;
    }
    if destroys && node.log.awaits_confirmation(Safeguard::Holds) {
        let message = format!(
            "a forced recovery may have lost legal holds. Place them again, and run `tideline cluster confirm holds` with its --folder: \
             {RUNBOOK}"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

pub(super) fn require_access(node: &Node, caller: &Caller) -> Result<()> {
    if matches!(caller, Caller::Key(_) | Caller::Person(_)) && node.log.awaits_confirmation(Safeguard::Access)
    {
        let message = format!(
            "a forced recovery may have lost revocations, so only the root key is let in until it has run \
             `tideline cluster confirm access`: {RUNBOOK}"
        );
        return Err(Error::new(ErrorCode::NoQuorum, message));
    }
    Ok(())
}

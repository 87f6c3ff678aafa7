//! Legal holds, and the check that a purge erases nothing from a scope that one covers.

use std::sync::Arc;

use tideline_model::{Dated, DocId, Error, ErrorCode, Result, Scope};
use tideline_replication::Checked;
use tideline_state::{ClusterState, Command};

use crate::Node;
use crate::late::{any_addressee, require_first_life};
use crate::preconditions::require_few_ids;

/// Every node keeps every hold in memory.
const MAX_SCOPE_BYTES: usize = 1024;

impl Node {
    /// Places a hold on the whole collection.
    pub async fn place_hold(&self, collection: &str, label: String) -> Result<()> {
        self.place_hold_on(collection, None, label).await
    }

    /// Places a hold on one scope, or without one on the whole collection.
    pub async fn place_hold_on(
        &self,
        collection: impl Into<Dated<&str>>,
        scope: Option<Scope>,
        label: String,
    ) -> Result<()> {
        let found = any_addressee(&*self.log.read_index().await?, collection.into())?.clone();
        found.require_own()?;
        let command = match found.schema.validate_scope(scope)? {
            Some(scope) if scope.value.bytes() > MAX_SCOPE_BYTES => {
                return Err(Error::invalid(format!(
                    "scope: that of a hold has at most {MAX_SCOPE_BYTES} bytes"
                )));
            }
            Some(scope) => Command::PlaceHoldOnScope { collection: found.id, label, scope: scope.value },
            None => Command::PlaceHold { collection: found.id, label },
        };
        self.commit(command).await.map(drop)
    }

    /// Releases a legal hold. It also succeeds if there is no such hold.
    pub async fn release_hold(&self, collection: impl Into<Dated<&str>>, label: String) -> Result<()> {
        let (name @ Dated(_, sent), cluster_state) = (collection.into(), self.log.read_index().await?);
        let collection = any_addressee(&cluster_state, name)?;
        collection.require_own()?;
        let Some(&placed_at) = collection.holds.get(&label) else { return Ok(()) };
        require_first_life(&cluster_state, name)?;
        let has_earlier_life = collection.earlier_holds.contains(&label);
        sent.require_current(Some(placed_at), has_earlier_life, "the last placing of this hold")?;
        self.commit(Command::ReleaseHold { collection: collection.id, label, placed_at }).await.map(drop)
    }

    /// Fails with `conflict` if any version of the documents is in a held scope. The log refuses the purge if a hold
    /// is placed after this check, or if one of the documents is written.
    pub(crate) async fn require_unheld(
        &self,
        cluster_state: Arc<ClusterState>,
        name: &str,
        ids: &[DocId],
    ) -> Result<Option<Checked>> {
        let held = &cluster_state.collection(name)?.hold_scopes;
        if held.is_empty() {
            return Ok(None);
        }
        require_few_ids("ids, beside a hold on a scope", ids.len())?;
        for (id, scopes) in ids.iter().zip(self.searcher.scopes_to_erase(&cluster_state, name, ids).await?) {
            if let Some((label, _)) = held.iter().find(|(_, scope)| scopes.contains(scope)) {
                let message = format!("a version of {:?} is under the legal hold {label:?}", id.as_str());
                return Err(Error::new(ErrorCode::Conflict, message));
            }
        }
        // No patch can change a document's scope.
        Ok(Some(Checked { at: cluster_state.position(), attributes: Some([].into()) }))
    }
}

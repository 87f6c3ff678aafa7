//! Legal holds, and the check that a purge erases nothing from a scope that one covers.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::scope_chain::ScopeId;
use tideline_model::{
    Dated, DocId, Error, ErrorCode, Facet, Filter, Like, Ranking, Result, Scope, Search, Sent, Value, Version,
};
use tideline_replication::Checked;
use tideline_search::Options;
use tideline_state::{ClusterState, Collection, Command, Stage};

use crate::Node;
use crate::late::{any_addressee, require_first_life};
use crate::preconditions::require_few_ids;

/// Every node keeps every hold in memory.
const MAX_SCOPE_BYTES: usize = 1024;
/// How many spellings of a scope are compared with a hold's.
const SPELLINGS: u32 = 100;
const SPELLING_TIMEOUT: Duration = Duration::from_secs(5);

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
        let name @ Dated(_, sent) = collection.into();
        let found = any_addressee(&*self.log.read_index().await?, name)?.clone();
        found.require_own()?;
        // A request from before the placing that was released may be a copy of that. A later one is wanted.
        let require_current = |found: &Collection| {
            sent.require_current(found.released_placing(&label), false, "the release of this hold")
        };
        require_current(&found)?;
        let scope = found.schema.validate_scope(scope)?;
        if let Some(scope) = scope.as_ref().filter(|it| found.hold_scopes.get(&label) != Some(&it.value)) {
            if scope.value.bytes() > MAX_SCOPE_BYTES {
                return Err(Error::invalid(format!(
                    "scope: that of a hold has at most {MAX_SCOPE_BYTES} bytes"
                )));
            }
            Box::pin(self.require_well_spelt(&found, scope)).await?;
        }
        self.commit_planned(|now| {
            let (collection, label, scope) = (found.id, label.clone(), scope.clone().map(|it| it.value));
            now.any_collection(name.0).into_iter().try_for_each(|it| require_current(it))?;
            Ok(match (sent, scope) {
                (Sent::After(date), scope) if now.version() >= Version::V8 => {
                    Command::PlaceDatedHold { collection, label, scope, date }
                }
                (_, Some(scope)) => Command::PlaceHoldOnScope { collection, label, scope },
                (_, None) => Command::PlaceHold { collection, label },
            })
        })
        .await
    }

    /// A hold may come before its scope's first document. But one on a scope that can get none, or beside a scope that
    /// differs only in case or in outer blanks, would be confirmed and protect nothing.
    async fn require_well_spelt(&self, collection: &Collection, scope: &Scope) -> Result<()> {
        let id = ScopeId::of(&scope.value);
        let chains = collection.scope_chains.as_ref().filter(|it| it.has_bases && it.covers(id));
        let has_had_documents = chains.map(|it| it.of_scope(id).next().is_some());
        if collection.life.stage == Stage::Closed && has_had_documents == Some(false) {
            return Err(Error::invalid("scope: this collection is closed, and has no document in it"));
        }
        let is_searchable = collection.life.stage == Stage::Open && !collection.is_restoring;
        let Value::Keyword(word) = &scope.value else { return Ok(()) };
        if has_had_documents == Some(true) || !is_searchable || word.contains(['*', '?']) {
            return Ok(());
        }
        let (attribute, trimmed) = (&scope.attribute, word.trim());
        let patterns = [trimmed.to_owned(), format!("{trimmed} "), format!(" {trimmed}")];
        let alike = patterns.into_iter().filter(|it| it.len() <= Like::MAX_BYTES);
        let alike = alike.map(|pattern| Filter::LikeAsWritten { attribute: attribute.clone(), pattern });
        let search = Search {
            filter: Some(Filter::Or(alike.collect())),
            facets: [(attribute.clone(), Facet::Top(SPELLINGS))].into(),
            ..Search::top(1, Ranking::Listing)
        };
        // A hold is urgent, so neither a lost shard nor a purge that cuts the search off may keep it out.
        let options = Options { timeout: SPELLING_TIMEOUT, ..Options::default() };
        let Ok(answer) = self.searcher.search(&collection.name, search, options).await else { return Ok(()) };
        let spellings =
            Vec::from_iter(answer.details.facets.into_values().flatten().map(|bucket| bucket.value));
        match spellings.first() {
            Some(Value::Keyword(other)) if !spellings.contains(&scope.value) => {
                Err(Error::invalid(format!("scope: no document is in {word:?}; did you mean {other:?}?")))
            }
            _ => Ok(()),
        }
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

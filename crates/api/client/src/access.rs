//! The calls for groups' grants, for holds on scopes, and for a document's history.

use reqwest::Method;
use tideline_api::{Attribute, DocumentHistory, GrantList, HoldSettings, KeyBody, KeySettings};
use tideline_model::Snapshot;

use crate::{Client, Result, perform, read};

impl Client {
    pub async fn grants(&self) -> Result<Vec<KeyBody>> {
        Ok(read::<GrantList>(self.request(Method::GET, &["v1", "grants"])).await?.grants)
    }

    pub async fn set_grant(&self, group: &str, settings: &KeySettings) -> Result<()> {
        perform(self.request(Method::PUT, &["v1", "grants", group]).json(settings)).await
    }

    pub async fn revoke_grant(&self, group: &str) -> Result<()> {
        perform(self.request(Method::DELETE, &["v1", "grants", group])).await
    }

    /// Places a legal hold on one scope.
    pub async fn hold_scope(&self, collection: &str, label: &str, scope: Attribute) -> Result<()> {
        let request = self.request(Method::PUT, &["v1", "collections", collection, "holds", label]);
        perform(request.json(&HoldSettings { scope: Some(scope) })).await
    }

    /// One page of a document's history, newest first.
    pub async fn document_history(
        &self,
        collection: &str,
        id: &str,
        before: Option<Snapshot>,
    ) -> Result<DocumentHistory> {
        let request = self.request(Method::GET, &["v1", "collections", collection, "document-history"]);
        read(request.query(&[("id", id), ("limit", "1000")]).query(&[("before", before)])).await
    }
}

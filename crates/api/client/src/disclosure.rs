//! The calls from which packages, and the signed lists of exports, are made.

use reqwest::Method;
use tideline_api::{
    ObjectionsRequest, ObjectionsResponse, ProductionPage, ProductionRequest, ScopeHistoryRequest,
};

use crate::{Client, Result, read, send};

impl Client {
    /// Returns an encoded [`ScopePage`](tideline_model::scope_chain::ScopePage).
    pub async fn scope_history(&self, collection: &str, request: &ScopeHistoryRequest) -> Result<Vec<u8>> {
        let post = self.request(Method::POST, &["v1", "collections", collection, "history", "scope"]);
        Ok(send(post.json(request)).await?.bytes().await?.into())
    }

    pub async fn sign_production(
        &self,
        collection: &str,
        request: &ProductionRequest,
    ) -> Result<ProductionPage> {
        read(self.request(Method::POST, &["v1", "collections", collection, "production"]).json(request)).await
    }

    pub async fn find_objections(
        &self,
        collection: &str,
        request: &ObjectionsRequest,
    ) -> Result<ObjectionsResponse> {
        read(self.request(Method::POST, &["v1", "collections", collection, "objections"]).json(request)).await
    }
}

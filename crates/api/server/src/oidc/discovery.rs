//! Fetches what the identity provider publishes: its endpoints and its keys.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tideline_model::{Error, Result};

use super::settings::{OidcSettings, secure_url};

const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_BODY_BYTES: usize = 1 << 20;

/// It holds no secret, and is kept on the node's disk as JSON.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Publication {
    pub metadata: Metadata,
    pub keys: Vec<Value>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Metadata {
    pub issuer: String,
    jwks_uri: String,
    pub authorization_endpoint: Option<String>,
    pub token_endpoint: Option<String>,
}

pub(super) fn client(settings: &OidcSettings) -> Result<reqwest::Client> {
    let authorities = reqwest::Certificate::from_pem_bundle(&settings.authorities).map_err(failure)?;
    let builder = reqwest::Client::builder()
        .no_proxy()
        // A fetch must not share the connection of one that hangs.
        .pool_max_idle_per_host(0)
        .redirect(reqwest::redirect::Policy::none())
        .timeout(FETCH_TIMEOUT);
    authorities
        .into_iter()
        .fold(builder, reqwest::ClientBuilder::add_root_certificate)
        .build()
        .map_err(failure)
}

pub(super) async fn fetch(http: &reqwest::Client, issuer: &str) -> Result<Publication> {
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<Value>,
    }
    let url = format!("{}/.well-known/openid-configuration", issuer.trim_end_matches('/'));
    let metadata: Metadata = get(http, &url).await?;
    if metadata.issuer != issuer {
        return Err(Error::invalid(format!(
            "the provider calls itself {:?}, not {issuer:?}",
            metadata.issuer
        )));
    }
    let KeySet { keys } = get(http, &metadata.jwks_uri).await?;
    Ok(Publication { metadata, keys })
}

async fn get<T: DeserializeOwned>(http: &reqwest::Client, url: &str) -> Result<T> {
    let response = http.get(secure_url(url)?).send().await;
    let (mut response, mut body) =
        (response.and_then(reqwest::Response::error_for_status).map_err(failure)?, Vec::new());
    while let Some(chunk) = response.chunk().await.map_err(failure)?
        && body.len() < MAX_BODY_BYTES
    {
        body.extend(chunk);
    }
    serde_json::from_slice(&body).map_err(|error| Error::invalid(format!("{url}: {error}")))
}

fn failure(error: reqwest::Error) -> Error {
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |cause| cause.source());
    Error::invalid(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

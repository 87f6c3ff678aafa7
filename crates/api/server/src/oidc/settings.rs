//! What a node's configuration says about its identity provider.

use std::net::IpAddr;

use reqwest::Url;
use tideline_model::{Error, Result};

/// Whose tokens a node accepts, and how the console gets one.
#[derive(Clone, Debug)]
pub struct OidcSettings {
    /// The provider's URL, exactly as its tokens have it in `iss`.
    pub issuer: String,
    /// A token must be for one of these, or for `client_id`.
    pub audiences: Vec<String>,
    /// The public client under which the console signs people in.
    pub client_id: Option<String>,
    /// What the console asks for, separated by spaces.
    pub scope: String,
    pub groups_claim: String,
    /// Certificate authorities to trust for the provider besides the public ones, in PEM.
    pub authorities: Vec<u8>,
}

/// Whoever could change the provider's answers on their way could sign in as anyone.
pub(super) fn secure_url(text: &str) -> Result<Url> {
    let is_loopback = |host: &str| {
        host == "localhost" || host.trim_matches(['[', ']']).parse().is_ok_and(|it: IpAddr| it.is_loopback())
    };
    let is_secure = |url: &Url| {
        url.scheme() == "https" || url.scheme() == "http" && url.host_str().is_some_and(is_loopback)
    };
    let url = Url::parse(text).ok().filter(is_secure);
    url.ok_or_else(|| Error::invalid(format!("{text:?} must be a URL with https://, or one on loopback")))
}

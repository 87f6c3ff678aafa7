//! Keeps web pages away from a node that requires no key.
//!
//! A page can make the user's browser send requests to loopback, in two ways. It can name the node's address,
//! and then the browser says where the request comes from. Or it can point its own name at that address, which
//! is called DNS rebinding, and then the request has that name as its host. A node with keys needs no such
//! defence, because a browser never adds a key by itself.

use std::net::IpAddr;

use axum::http::uri::Authority;
use axum::http::{HeaderMap, Uri, header};
use tideline_model::{Error, ErrorCode, Result};

/// The names under which a node without keys may be reached, besides IP addresses and `localhost`.
#[derive(Clone, Debug, Default)]
pub struct AllowedHosts {
    /// The node's own addresses, as its configuration has them.
    pub own: Vec<String>,
    /// The names that the operator has allowed, each with or without a port. A page under one of them may use
    /// the node too, since a proxy may have replaced the host of the console's requests.
    pub configured: Vec<String>,
}

impl AllowedHosts {
    /// Fails with `forbidden` if a foreign page may have sent the request.
    pub(super) fn check(&self, uri: &Uri, headers: &HeaderMap) -> Result<()> {
        let text = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
        let host = uri.authority().map(Authority::as_str).or(text(header::HOST.as_str()));
        if let Some(host) = host.filter(|host| !self.allows_host(host)) {
            return Err(refusal(&format!("requests for the host {host:?}")));
        }
        match (text(header::ORIGIN.as_str()), text("sec-fetch-site")) {
            (Some(origin), _) if !self.allows_origin(origin, host) => {
                Err(refusal(&format!("requests from the page at {origin:?}")))
            }
            // An image or a script is loaded without an origin, and its page learns whether that succeeded.
            (None, Some("cross-site" | "same-site")) => Err(refusal("requests from other sites")),
            _ => Ok(()),
        }
    }

    fn allows_host(&self, host: &str) -> bool {
        let Ok(host) = host.parse::<Authority>() else { return false };
        let name = host.host().trim_matches(['[', ']']).to_ascii_lowercase();
        let is_own = |own: &String| {
            own.parse::<Uri>().is_ok_and(|own| own.host().is_some_and(|own| own.eq_ignore_ascii_case(&name)))
        };
        name.parse::<IpAddr>().is_ok()
            || name == "localhost"
            || name.ends_with(".localhost")
            || self.own.iter().any(is_own)
            || self.is_configured(&host)
    }

    /// Another port of the same machine is another site, and may show pages that anyone wrote.
    fn allows_origin(&self, origin: &str, host: Option<&str>) -> bool {
        let Some(Ok(origin)) = origin.split_once("://").map(|(_, rest)| rest.parse::<Authority>()) else {
            return false;
        };
        host.is_some_and(|host| origin == host) || self.is_configured(&origin)
    }

    fn is_configured(&self, given: &Authority) -> bool {
        self.configured.iter().any(|name| given == name || given.host().eq_ignore_ascii_case(name))
    }
}

fn refusal(what: &str) -> Error {
    let message = format!(
        "a node without API keys refuses {what}, since any web page could send them; \
         if that is your own name or proxy, start the node with --allowed-hosts NAME"
    );
    Error::new(ErrorCode::Forbidden, message)
}

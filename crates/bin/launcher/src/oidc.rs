//! The settings for single sign-on.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Whose tokens a node accepts: the `[access.oidc]` table of `node.toml`, and flags that override it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct Oidc {
    // Gains: people sign in as themselves, and need no key each. Off because it needs an identity provider. Set it
    // if you have one. journal/single-sign-on.md has what a token costs.
    /// Accept OpenID Connect tokens from the provider with this URL, beside API keys
    #[arg(long = "oidc-issuer", env = "TIDELINE_OIDC_ISSUER", value_name = "URL")]
    pub issuer: Option<String>,
    /// The public client under which the console signs people in. Tokens for it are accepted
    #[arg(long = "oidc-client-id", env = "TIDELINE_OIDC_CLIENT_ID", value_name = "ID")]
    pub client_id: Option<String>,
    /// Other audiences whose tokens are accepted, separated by commas
    #[arg(
        long = "oidc-audiences",
        env = "TIDELINE_OIDC_AUDIENCES",
        value_name = "NAMES",
        value_delimiter = ','
    )]
    pub audiences: Option<Vec<String>>,
    /// The claim that lists a person's groups, or a JSON pointer to it [default: groups]
    #[arg(long = "oidc-groups-claim", env = "TIDELINE_OIDC_GROUPS_CLAIM", value_name = "CLAIM")]
    pub groups_claim: Option<String>,
    /// What the console asks the provider for [default: "openid profile email"]
    #[arg(id = "oidc_scope", long = "oidc-scope", env = "TIDELINE_OIDC_SCOPE", value_name = "WORDS")]
    pub scope: Option<String>,
    /// A certificate authority to trust for the provider besides the public ones, in PEM
    #[arg(id = "oidc_ca", long = "oidc-ca", env = "TIDELINE_OIDC_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

impl Oidc {
    pub fn is_unset(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn or(self, other: Self) -> Self {
        Self {
            issuer: self.issuer.or(other.issuer),
            client_id: self.client_id.or(other.client_id),
            audiences: self.audiences.or(other.audiences),
            groups_claim: self.groups_claim.or(other.groups_claim),
            scope: self.scope.or(other.scope),
            ca: self.ca.or(other.ca),
        }
    }
}

//! The JSON of single sign-on, and of the grants that groups are given.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::KeyBody;

/// The header by which a person acts as just one of their groups.
pub const GROUP_HEADER: &str = "Tideline-Group";

/// Who the caller is, and what they may do.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Identity {
    /// For a person, `name` is `sso:` and their subject, and the rest is the first of `grants`.
    #[serde(flatten)]
    pub key: KeyBody,
    /// The person's name in their token.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// What each of a person's groups may do, under the group's name. Each request runs under one of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub grants: Vec<KeyBody>,
}

/// What the identity provider's groups may do. Each `name` is that of a group.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct GrantList {
    pub grants: Vec<KeyBody>,
}

/// How the console signs people in.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SignIn {
    /// Absent if the node has no client id for the console, or has never reached the provider.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub provider: Option<ProviderBody>,
}

/// What a public client needs for OpenID Connect's code flow.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProviderBody {
    pub authorization_endpoint: String,
    pub token_endpoint: String,
    pub client_id: String,
    pub scope: String,
}

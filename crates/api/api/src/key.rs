//! The JSON with which API keys are created and described.

use std::collections::BTreeSet;
use std::num::NonZeroU16;

use serde::{Deserialize, Serialize};
use tideline_model::{AccessFilter, AccessRole, Date, Error, Grant, Result, Syntax, Value};
use utoipa::ToSchema;

use crate::json::{object, present};
use crate::{Attribute, FilterBody};

/// What a new key may do. None of this can be changed later.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct KeySettings {
    #[schema(value_type = String, pattern = "^(read|review|write|admin)$")]
    pub role: AccessRole,
    /// The collections that the key may use. Leave it out for all collections, including those that
    /// are created later.
    #[schema(value_type = Option<Vec<String>>, nullable = false)]
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub collections: Option<BTreeSet<String>>,
    /// The key can see and change only the documents that pass this filter. It may test only
    /// attributes.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub filter: Option<FilterBody>,
    /// Values of `cluster_by` that the key is confined to. Each search must name one of them as its
    /// `scope`, and the key can see and change only documents that have one of them.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub scopes: Option<Vec<Attribute>>,
    /// The key's share of a busy cluster's time, relative to other keys. Defaults to 1.
    #[schema(value_type = Option<u16>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<NonZeroU16>,
    /// The attributes that the role `review` may patch, even so that a document then fails `filter`.
    #[schema(value_type = Option<Vec<String>>)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub may_patch: Option<BTreeSet<String>>,
    /// When it stops working, in RFC 3339. By default it never does.
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub expires_at: Option<String>,
    /// For a group: the groups whose patches are meant to bring documents into `filter`, even ones that those groups
    /// then can't see. `*` stands for all.
    #[schema(value_type = Vec<String>)]
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub receives_from: BTreeSet<String>,
}
object!(KeySettings);

impl KeySettings {
    pub fn into_grant(self) -> Result<Grant> {
        self.check_role()?;
        let Self { role, collections, filter, scopes, weight, may_patch, expires_at, receives_from } = self;
        let scopes: Option<BTreeSet<Value>> =
            scopes.map(|scopes| scopes.into_iter().map(Value::from).collect());
        if scopes
            .as_ref()
            .is_some_and(|it| it.is_empty() || it.iter().any(|it| matches!(it, Value::Keywords(_))))
        {
            return Err(Error::invalid("scopes: name one or more keywords, integers or booleans"));
        }
        filter.iter().try_for_each(|filter| filter.check_bounds("filter"))?;
        let access_filter = filter
            .map(|filter| AccessFilter::new(filter.into_filter("filter", Syntax::Tideline)?))
            .transpose()?;
        let expires_at = expires_at.as_deref().map(Date::parse).transpose();
        let expires_at = expires_at.map_err(|error| error.within("expires_at"))?;
        let may_patch = may_patch.unwrap_or_default();
        Ok(Grant { role, collections, access_filter, scopes, weight, may_patch, expires_at, receives_from })
    }

    fn check_role(&self) -> Result<()> {
        Err(Error::invalid(match self.role {
            AccessRole::Admin if self.filter.is_some() => {
                "filter: an admin key can drop a collection, so no filter binds it"
            }
            AccessRole::Admin if self.scopes.is_some() => {
                "scopes: an admin key can drop a collection, so no scope binds it"
            }
            AccessRole::Review if self.may_patch.as_ref().is_none_or(BTreeSet::is_empty) => {
                "may_patch: name the attributes that the reviewer may patch"
            }
            role if role != AccessRole::Review && self.may_patch.is_some() => {
                "may_patch: it binds only the role review"
            }
            _ => return Ok(()),
        }))
    }
}

/// What an API key may do. It never includes the secret.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyBody {
    /// The key's name, or null on a node that requires no key.
    pub name: Option<String>,
    #[schema(value_type = String)]
    pub role: AccessRole,
    pub collections: Option<BTreeSet<String>>,
    pub filter: Option<FilterBody>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scopes: Option<Vec<Attribute>>,
    #[schema(value_type = Option<u16>, minimum = 1)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<NonZeroU16>,
    #[schema(value_type = Vec<String>)]
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub may_patch: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    #[schema(value_type = Vec<String>)]
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub receives_from: BTreeSet<String>,
}

impl KeyBody {
    pub fn new(name: Option<&str>, grant: &Grant) -> Self {
        let name = name.map(str::to_owned);
        let filter = grant.access_filter.as_ref().map(|access_filter| access_filter.filter().into());
        let scopes =
            grant.scopes.as_ref().map(|scopes| scopes.iter().cloned().map(Attribute::from).collect());
        Self {
            name,
            role: grant.role,
            collections: grant.collections.clone(),
            filter,
            scopes,
            weight: grant.weight,
            may_patch: grant.may_patch.clone(),
            expires_at: grant.expires_at.map(|end| end.to_string()),
            receives_from: grant.receives_from.clone(),
        }
    }
}

/// The cluster's API keys.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyList {
    pub keys: Vec<KeyBody>,
}

/// An API key that has just been created.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewKey {
    pub name: String,
    /// The secret, to be sent as `Authorization: Bearer SECRET`. It is never shown again.
    #[schema(value_type = String)]
    pub secret: crate::Secret,
}

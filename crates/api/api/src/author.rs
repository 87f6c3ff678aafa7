//! The JSON of a write's author.

use serde::{Deserialize, Serialize};
use tideline_model::{Author, Date, Result};
use utoipa::ToSchema;

/// Who made a write, and when.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AuthorBody {
    /// In RFC 3339, by the clock of the node that took the write.
    pub at: String,
    /// The name of the API key, or `sso:` and the subject of a token. Absent on a cluster without keys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// With a key, the header `Tideline-User`, for which nothing vouches. With a token, the person's name in it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
}

impl From<Author> for AuthorBody {
    fn from(Author { at, by, user }: Author) -> Self {
        let [by, user] = [by, user].map(|name| name.as_deref().map(str::to_owned));
        Self { at: at.to_string(), by, user }
    }
}

impl AuthorBody {
    pub fn into_author(self) -> Result<Author> {
        let [by, user] = [self.by, self.user].map(|name| name.map(Into::into));
        Ok(Author { at: Date::parse(&self.at)?, by, user })
    }
}

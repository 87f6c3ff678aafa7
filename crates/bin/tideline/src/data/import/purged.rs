//! Finds the copies of purged mail, whatever their files are called and whatever `--set` they come with.
//!
//! A purge leaves an id, whose stem is a hash of the message alone.

use std::collections::HashMap;

use anyhow::Result;
use tideline_api::{Attribute, VersionsRequest};
use tideline_files::Identity;
use tideline_model::{DocId, ErrorCode};

use super::records::family_of;
use crate::data::Remote;

const OLDER: &str = "it may be mail that was purged under an id of release 0.8.0 or earlier, which is known only by \
                     its first file and --set. If no message with this reason was purged, give --bring-back-untraceable";
const HIDDEN: &str = "the collection has had a purge, and this key may not ask whether that was of this mail. Use a key \
                      without a filter";

/// The mail that has been purged from one scope, or from a whole collection.
#[derive(Default)]
pub struct PurgedMail {
    /// The purged ids by their [`content_of`].
    by_content: HashMap<String, Vec<DocId>>,
    /// Why other mail may have been purged too.
    pub doubt: Option<&'static str>,
    /// Whether the key may not list it. Another key can, so the user's word doesn't settle that doubt.
    pub is_hidden: bool,
}

impl PurgedMail {
    pub async fn list(remote: &Remote, scope: Option<Attribute>) -> Result<Self> {
        let mut purged = Self::default();
        let mut after = (remote.describe().await?.last_purge.0 > 0).then(|| Identity::PREFIX.to_owned());
        while after.is_some() {
            let request =
                VersionsRequest { purged_after: after, purged_in: scope.clone(), ..Default::default() };
            let page = match remote.versions(&request).await {
                Err(failure) if failure.code() == Some(ErrorCode::Forbidden) => {
                    return Ok(Self { doubt: Some(HIDDEN), is_hidden: true, ..purged });
                }
                answer => answer?.purged.unwrap_or_default(),
            };
            let may_go_on = |id: &&DocId| {
                page.len() == VersionsRequest::MAX_PURGED_IDS && id.as_str().starts_with(Identity::PREFIX)
            };
            after = page.last().filter(may_go_on).map(DocId::to_string);
            for id in page {
                purged.doubt = purged.doubt.or(Identity::is_older(family_of(&id)).then_some(OLDER));
                if let Some(content) = content_of(&id) {
                    purged.by_content.entry(content).or_default().push(id);
                }
            }
        }
        Ok(purged)
    }

    pub fn is_empty(&self) -> bool {
        self.by_content.is_empty()
    }

    /// The ids under which copies of this message or attachment were purged. A message's purge counts for its attachments.
    pub fn copies_of(&self, id: &DocId) -> impl Iterator<Item = &DocId> {
        let contents = [Identity::stem_of(family_of(id)).map(str::to_owned), content_of(id)];
        contents.into_iter().flatten().filter_map(|it| self.by_content.get(&it)).flatten()
    }
}

/// What the ids of all copies of a message or an attachment share: the stem, and the attachment's number.
fn content_of(id: &DocId) -> Option<String> {
    let (message, number) = id.as_str().split_at(family_of(id).len());
    Some(format!("{}{number}", Identity::stem_of(message)?))
}

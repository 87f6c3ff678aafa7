//! Keeps a person's grants from combining across requests.
//!
//! A reviewer of `tags` who is also a writer of what is tagged `junk` must not be able to tag a document and then delete
//! it. So a grant lets a person change a document only if the document would also pass its filter without the patches
//! that they made by some other right. One that passes only with those patches is *self-admitted*.
//!
//! The rule reads only the document's history and the one grant. So it holds whichever groups the person's earlier
//! tokens had.

#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Author, Change, Document, Grant, Pacer, Patch, Result, Schema, ValidatedAccessFilter};

/// Asks whether a person has brought a document into a grant's filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SelfAdmissionQuery {
    /// A replica's own copy of the schema may lack attributes that the filter tests.
    pub schema: Arc<Schema>,
    pub grant: Arc<Grant>,
    /// The person's name, as [`Author::by`] has it.
    pub person: Arc<str>,
}

impl SelfAdmissionQuery {
    /// Unless the person has patched one of these attributes, the document can't be self-admitted.
    pub fn tested_attributes(&self) -> BTreeSet<String> {
        self.grant.access_filter.as_ref().map(|it| it.filter().own_attributes()).unwrap_or_default()
    }

    pub fn is_author(&self, author: Option<&Author>) -> bool {
        author.is_some_and(|author| author.by.as_ref() == Some(&self.person))
    }
}

/// Answers a [`SelfAdmissionQuery`] from all the changes to one id, oldest first.
pub struct SelfAdmission<'a> {
    query: &'a SelfAdmissionQuery,
    filter: Option<ValidatedAccessFilter<'a>>,
    /// The last version, even if it has been deleted, since a load can bring that back with its patches.
    current: Option<Twins>,
    is_deleted: bool,
}

/// A document's id and attributes as they are, and as they would be if the person had had no other right.
struct Twins {
    real: Document,
    unaided: Document,
}

impl<'a> SelfAdmission<'a> {
    pub fn new(query: &'a SelfAdmissionQuery) -> Result<Self> {
        let filter = query.grant.access_filter_in(&query.schema)?;
        Ok(Self {
            query,
            filter: filter.map(|it| it.validate(&query.schema)).transpose()?,
            current: None,
            is_deleted: false,
        })
    }

    pub async fn add(&mut self, author: Option<&Author>, change: Change, pace: &mut Pacer) -> Result<()> {
        self.is_deleted = matches!(change, Change::Delete(_));
        self.current = match (change, self.current.take()) {
            (Change::Upsert(new), old) => Some(Twins::upserted(new, old)),
            (Change::Patch(patch), Some(mut twins)) => {
                if !self.query.is_author(author) || self.allows(&patch, &twins, pace).await? {
                    patch.edit.apply(&mut twins.unaided.attributes);
                }
                patch.edit.apply(&mut twins.real.attributes);
                pace.spend(patch.edit.bytes() + twins.real.total_bytes()).await;
                Some(twins)
            }
            (Change::Delete(_), old) => old,
            _ => None,
        };
        Ok(())
    }

    /// Whether the document is self-admitted. One that the grant hides never is, just like an absent one. Another id's
    /// changes can be added next.
    pub async fn finish(&mut self, pace: &mut Pacer) -> Result<bool> {
        let Some(Twins { real, unaided }) = self.current.take().filter(|_| !self.is_deleted) else {
            return Ok(false);
        };
        Ok(self.shows(&real, pace).await? && !self.shows(&unaided, pace).await?)
    }

    /// Whether the person could have made this patch under the grant itself.
    async fn allows(&self, patch: &Patch, twins: &Twins, pace: &mut Pacer) -> Result<bool> {
        Ok(self.query.grant.check_patch(patch.edit.operations().map(|(name, _)| name)).is_ok()
            && self.shows(&twins.real, pace).await?
            && self.shows(&twins.unaided, pace).await?)
    }

    async fn shows(&self, document: &Document, pace: &mut Pacer) -> Result<bool> {
        match &self.filter {
            Some(filter) => filter.allows(document, pace).await,
            None => Ok(true),
        }
    }
}

impl Twins {
    /// An upsert decides only the attributes that it changes. A load that corrects a text carries the reviewers' tags
    /// over, and that must not count as someone else having set them.
    fn upserted(Document { id, attributes, .. }: Document, old: Option<Self>) -> Self {
        let real = Document { id, attributes, ..Document::default() };
        let mut unaided = real.clone();
        if let Some(old) = old {
            let is_carried_over = |name: &String| old.real.attributes.get(name) == real.attributes.get(name);
            unaided.attributes.retain(|name, _| !is_carried_over(name));
            unaided
                .attributes
                .extend(old.unaided.attributes.into_iter().filter(|(name, _)| is_carried_over(name)));
        }
        Self { real, unaided }
    }
}

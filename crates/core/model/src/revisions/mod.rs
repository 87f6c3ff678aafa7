//! A document's history: what each write did to it, as far as a caller may be told.
//!
//! A caller with a filter learns of a state of the document only if a fetch could show it that state. The state
//! must pass the filter, and so must its version and all later ones, as each was in the end.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::{
    AccessFilter, Author, Change, Digest, Document, Operation, Pacer, Patch, Result, Schema, Snapshot,
    ValidatedAccessFilter, Value,
};

/// What a revision counts for in a page, besides its values.
const REVISION_BYTES: usize = 512;

/// Asks for a page of a document's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevisionQuery {
    /// A replica's own copy of the schema may lack attributes that the filter tests.
    pub schema: Arc<Schema>,
    pub access_filter: Option<AccessFilter>,
    /// The page has the newest `limit` revisions that are numbered below this.
    pub before: Option<Snapshot>,
    pub limit: usize,
}

impl RevisionQuery {
    pub const MAX_LIMIT: usize = 1000;
    /// A page is shorter than its limit if it would be larger than this. It has at least one revision.
    const PAGE_BYTES: usize = 4 << 20;
}

/// What one write did to a document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Revision {
    pub number: Snapshot,
    pub kind: RevisionKind,
    pub author: Option<Author>,
    /// The old and the new value of each attribute that differs from the revision before.
    pub attributes: BTreeMap<String, [Option<Value>; 2]>,
    pub has_new_text: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RevisionKind {
    Upsert,
    Patch,
    Delete,
    Purge,
    /// A patch brought the document into the caller's sight. This sums up what happened while it was hidden, and so
    /// has no author.
    Reveal,
}

/// A page of a document's history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revisions {
    pub newest_first: VecDeque<Revision>,
    pub has_older: bool,
    /// About how large the page is.
    pub bytes: usize,
}

/// Makes a page from all the changes to one id, oldest first.
pub struct RevisionCollector<'a> {
    query: &'a RevisionQuery,
    access_filter: Option<ValidatedAccessFilter<'a>>,
    /// The document as it is now, and whether it passes the filter.
    current: Option<(State, bool)>,
    /// The document as the last revision has left it.
    told: State,
    /// It is `None` while the caller may know of no revision, on any page.
    page: Option<Revisions>,
    /// The attributes that the filter tests.
    tested: BTreeSet<String>,
    /// The last patches, if they leave those alone, and their size. Each revision takes a pass over the document, so
    /// those that can't be on the page are applied together.
    waiting: Vec<(Snapshot, Option<Author>, Patch)>,
    waiting_bytes: usize,
}

/// A document's id and attributes, and the digest of its text if it has one.
#[derive(Clone, Default)]
struct State {
    document: Document,
    text: Option<Digest>,
}

impl<'a> RevisionCollector<'a> {
    pub fn new(query: &'a RevisionQuery) -> Result<Self> {
        let access_filter = query.access_filter.as_ref().map(|it| it.validate(&query.schema)).transpose()?;
        let tested = access_filter.as_ref().map(ValidatedAccessFilter::attributes).unwrap_or_default();
        let (current, told, page, waiting) = Default::default();
        Ok(Self { query, access_filter, current, told, page, tested, waiting, waiting_bytes: 0 })
    }

    pub async fn add(
        &mut self,
        number: Snapshot,
        author: Option<Author>,
        change: Change,
        pace: &mut Pacer,
    ) -> Result<()> {
        match change {
            Change::Patch(patch) if !patch.edit.operations().any(|(name, _)| self.tested.contains(name)) => {
                let is_first_unasked =
                    self.waiting.last().is_some_and(|it| self.is_asked(it.0) != self.is_asked(number));
                if is_first_unasked || self.waiting_bytes > RevisionQuery::PAGE_BYTES {
                    self.add_waiting(pace).await?;
                }
                self.waiting_bytes += size_of::<Patch>() + patch.edit.bytes();
                self.waiting.push((number, author, patch));
                pace.spend(REVISION_BYTES).await;
                Ok(())
            }
            change => {
                self.add_waiting(pace).await?;
                self.add_now(number, author, change, pace).await
            }
        }
    }

    async fn add_waiting(&mut self, pace: &mut Pacer) -> Result<()> {
        let mut waiting = std::mem::take(&mut self.waiting);
        let is_listed = waiting.first().is_some_and(|it| self.is_asked(it.0));
        let bytes = std::mem::take(&mut self.waiting_bytes);
        let Some((state, is_visible)) = &mut self.current else { return Ok(()) };
        // One more than fits is listed, which tells the page that it has older ones.
        let listed = if is_listed && *is_visible { self.query.limit + 1 } else { 0 };
        let skipped = Vec::from_iter(waiting.drain(..waiting.len().saturating_sub(listed)));
        if !skipped.is_empty() {
            let operations = skipped.iter().flat_map(|it| it.2.edit.operations()).into_group_map();
            for (name, operations) in operations.into_iter().sorted_by_key(|it| it.0) {
                let attributes = &mut state.document.attributes;
                let value =
                    Operation::apply_all(attributes.remove(name), operations.into_iter().map(Arc::as_ref));
                attributes.extend(value.map(|value| (name.to_owned(), value)));
            }
            if *is_visible {
                self.told = state.clone();
            }
            pace.spend(bytes + state.document.total_bytes()).await;
        }
        for (number, author, patch) in waiting {
            self.add_now(number, author, Change::Patch(patch), pace).await?;
        }
        Ok(())
    }

    fn is_asked(&self, number: Snapshot) -> bool {
        self.query.before.is_none_or(|before| number < before)
    }

    async fn add_now(
        &mut self,
        number: Snapshot,
        author: Option<Author>,
        change: Change,
        pace: &mut Pacer,
    ) -> Result<()> {
        let Some((kind, state)) = self.advance(change) else { return Ok(()) };
        let exists = !matches!(kind, RevisionKind::Delete | RevisionKind::Purge);
        let is_visible = match &self.access_filter {
            Some(access_filter) if exists => access_filter.allows(&state.document, pace).await?,
            Some(_) => kind == RevisionKind::Delete,
            None => true,
        };
        pace.spend(REVISION_BYTES + state.document.total_bytes()).await;
        if is_visible {
            self.tell(number, kind, author.filter(|_| kind != RevisionKind::Reveal), state.clone());
        }
        self.current = exists.then_some((state, is_visible));
        Ok(())
    }

    /// The page, or `None` if the id has had no document that the caller may know of.
    pub async fn finish(mut self, pace: &mut Pacer) -> Result<Option<Revisions>> {
        self.add_waiting(pace).await?;
        self.end_version();
        Ok(self.page)
    }

    /// What the change does, and the state after it. `None` if there is nothing to tell.
    fn advance(&mut self, change: Change) -> Option<(RevisionKind, State)> {
        match change {
            Change::Upsert(Document { id, text, attributes, .. }) => {
                self.end_version();
                let text = (!text.is_empty()).then(|| Digest::of(text.as_bytes()));
                Some((
                    RevisionKind::Upsert,
                    State { document: Document { id, attributes, ..Document::default() }, text },
                ))
            }
            Change::Patch(patch) => {
                let (mut state, was_visible) = self.current.take()?;
                patch.edit.apply(&mut state.document.attributes);
                Some((if was_visible { RevisionKind::Patch } else { RevisionKind::Reveal }, state))
            }
            Change::Delete(_) => self.end_version().then(|| (RevisionKind::Delete, State::default())),
            Change::Purge(_) => {
                self.forget();
                Some((RevisionKind::Purge, State::default()))
            }
            Change::Erased { .. } | Change::ErasedPatch { .. } => {
                self.forget();
                None
            }
        }
    }

    /// Returns whether there was a version that passed the filter in the end. One that didn't hides all before it.
    fn end_version(&mut self) -> bool {
        let is_visible = self.current.take().map(|(_, is_visible)| is_visible);
        if is_visible == Some(false) {
            self.forget();
        }
        is_visible == Some(true)
    }

    fn forget(&mut self) {
        (self.current, self.told, self.page) = Default::default();
    }

    fn tell(&mut self, number: Snapshot, kind: RevisionKind, author: Option<Author>, state: State) {
        let old = std::mem::replace(&mut self.told, state);
        let is_asked = self.is_asked(number);
        let page = self.page.get_or_insert_default();
        if !is_asked {
            return;
        }
        // A removal lists nothing, since it takes all.
        let new = if kind == RevisionKind::Delete { &old } else { &self.told };
        let attributes = differences([&old, new].map(|state| &state.document.attributes));
        page.push(
            Revision { number, kind, author, attributes, has_new_text: old.text != new.text },
            self.query.limit,
        );
    }
}

impl Revisions {
    fn push(&mut self, newest: Revision, limit: usize) {
        self.bytes += newest.bytes();
        self.newest_first.push_front(newest);
        while self.newest_first.len() > if self.bytes > RevisionQuery::PAGE_BYTES { 1 } else { limit } {
            self.bytes -= self.newest_first.pop_back().expect("the page is too long").bytes();
            self.has_older = true;
        }
    }
}

impl Revision {
    fn bytes(&self) -> usize {
        let values = self.attributes.values().flatten().flatten().map(Value::bytes);
        REVISION_BYTES + values.chain(self.attributes.keys().map(String::len)).sum::<usize>()
    }
}

fn differences(both: [&BTreeMap<String, Value>; 2]) -> BTreeMap<String, [Option<Value>; 2]> {
    let names =
        both.into_iter().flat_map(BTreeMap::keys).filter(|&name| both[0].get(name) != both[1].get(name));
    names.map(|name| (name.clone(), both.map(|values| values.get(name).cloned()))).collect()
}

//! Turns changes into the events that scopes' chains are made of.
//!
//! An id's *home* is the scope of its last upserted version, even if that has been removed since. A delete, a purge
//! or a patch is an event in the home. An upsert is one in its own scope, and a leaving of any other home.

use std::collections::BTreeMap;

use sha2::{Digest as _, Sha256};

use super::chains::Link;
use super::keys::{ScopeKeys, Tracer};
use super::{ChainId, ScopeId, salted};
use crate::{Change, Digest, DocId, ErasedScope, Snapshot, Traces};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventKind {
    Enter = 1,
    /// A delete, or a move to another scope. The two look the same.
    Leave = 2,
    Purge = 3,
    Edit = 4,
}

/// What one change does to one chain. Events are ordered by their tags.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    /// The salted digest of the id.
    pub tag: Digest,
    pub kind: EventKind,
    /// The change's trace in this chain, or zero if it has no content.
    pub content: Digest,
}

impl Event {
    pub(super) fn bytes(&self) -> [u8; 65] {
        let mut bytes = [self.kind as u8; 65];
        bytes[..32].copy_from_slice(&self.tag.0);
        bytes[33..].copy_from_slice(&self.content.0);
        bytes
    }

    /// The digest of one write's events in one chain, which must come in their order.
    pub fn digest_of_all<'a>(events: impl IntoIterator<Item = &'a Self>) -> Digest {
        let mut hasher = Sha256::new();
        events.into_iter().for_each(|event| hasher.update(event.bytes()));
        Digest(hasher.finalize().into())
    }

    /// Like [`Ord::cmp`], but it nearly always decides by one comparison of integers.
    pub fn quick_order(&self, other: &Self) -> std::cmp::Ordering {
        let start = |event: &Self| event.tag.0.first_chunk().copied().map(u64::from_be_bytes);
        start(self).cmp(&start(other)).then_with(|| self.cmp(other))
    }
}

/// All that the chains need to know of a change, apart from its id's home.
#[derive(Clone, Debug)]
pub struct Step {
    pub id: DocId,
    kind: EventKind,
    /// An upsert's scope, if it has one.
    scope: Option<ScopeId>,
    traces: Traces,
}

impl Step {
    pub fn new(change: &Change, cluster_by: &str, traces: Traces) -> Self {
        let (kind, scope) = match change {
            Change::Upsert(document) => (EventKind::Enter, document.attributes.get(cluster_by)),
            Change::Erased { scope: ErasedScope::Known(value), .. } => (EventKind::Enter, value.as_ref()),
            Change::Erased { .. } => (EventKind::Enter, None),
            Change::Delete(_) => (EventKind::Leave, None),
            Change::Purge(_) => (EventKind::Purge, None),
            Change::Patch(_) | Change::ErasedPatch { .. } => (EventKind::Edit, None),
        };
        Self { id: change.id().clone(), kind, scope: scope.map(ScopeId::of), traces }
    }

    /// The id's home after this change.
    pub fn next_home(&self, home: Option<ScopeId>) -> Option<ScopeId> {
        if self.kind == EventKind::Enter { self.scope } else { home }
    }

    fn visit_events(
        &self,
        keys: &ScopeKeys,
        home: Option<ScopeId>,
        mut visit: impl FnMut(ScopeId, ChainId, Event),
    ) {
        let tag = |scope| salted(keys.id_salt(scope, &self.id), self.id.as_str().as_bytes());
        let (next, nothing) = (self.next_home(home), Digest::default());
        if let Some(left) = home.filter(|_| home != next) {
            visit(
                left,
                ChainId::DOCUMENTS,
                Event { tag: tag(left), kind: EventKind::Leave, content: nothing },
            );
        }
        let Some(scope) = next else { return };
        let event = Event { tag: tag(scope), kind: self.kind, content: nothing };
        if matches!(self.kind, EventKind::Leave | EventKind::Purge) {
            visit(scope, ChainId::DOCUMENTS, event);
        }
        self.traces.iter().for_each(|(chain, content)| visit(scope, chain, Event { content, ..event }));
    }
}

/// The events of one write, in all the chains that it touches.
#[derive(Default)]
pub struct WriteEvents(BTreeMap<(ScopeId, ChainId), Vec<Event>>);

impl WriteEvents {
    pub fn add(&mut self, keys: &ScopeKeys, step: &Step, home: Option<ScopeId>) {
        step.visit_events(keys, home, |scope, chain, event| {
            self.0.entry((scope, chain)).or_default().push(event)
        });
    }

    pub fn into_links(self) -> impl Iterator<Item = Link> {
        self.0.into_iter().map(|((scope, chain), mut events)| {
            events.sort_unstable_by(Event::quick_order);
            Link(scope, chain, Event::digest_of_all(&events))
        })
    }
}

/// The events that one id's whole `history` has in a scope, oldest first, each with the index of its change.
///
/// Of the time before the chains began, only the version that was live then counts, with its patches.
pub fn events_of_document(
    tracer: &mut Tracer<'_>,
    (cluster_by, scope): (&str, ScopeId),
    history: &[(Snapshot, Change)],
) -> Vec<(usize, ChainId, Event)> {
    let (mut events, mut home) = (Vec::new(), None);
    for (index, (number, change)) in history.iter().enumerate() {
        let step = Step::new(change, cluster_by, tracer.traces(*number, change, None));
        let is_early = *number <= tracer.keys.since;
        if is_early && step.kind != EventKind::Edit {
            events.clear();
        }
        if !is_early || step.kind == EventKind::Enter || !events.is_empty() {
            let keep = |of, chain, event| events.extend((of == scope).then_some((index, chain, event)));
            step.visit_events(tracer.keys, home, keep);
        }
        home = step.next_home(home);
    }
    events
}

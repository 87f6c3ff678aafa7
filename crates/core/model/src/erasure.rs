//! Works out what a purge leaves of a change: its traces for the scopes' chains, and its [`Kin`].

use std::sync::Arc;

use crate::scope_chain::ScopeKeys;
use crate::{Change, Kin, MailMessage, Operation, Snapshot};

/// What erasures leave in one collection.
#[derive(Clone, Default)]
pub struct Tracing {
    /// If its scopes have hash chains.
    pub keys: Option<Arc<ScopeKeys>>,
    /// It needs version 8.
    pub keeps_kin: bool,
}

impl Tracing {
    /// The change in the write `number` as it is after a purge.
    pub fn erase(&self, change: Change, number: Snapshot, cluster_by: Option<&str>) -> Change {
        let kin = self.keeps_kin.then(|| kin_of(&change)).flatten();
        let mut erased = change.erased_in(number, cluster_by, self.keys.as_deref());
        if let (Some(kin), Change::Erased { traces, .. } | Change::ErasedPatch { traces, .. }) =
            (kin, &mut erased)
        {
            *traces = traces.with_kin(&kin);
        }
        erased
    }
}

fn kin_of(change: &Change) -> Option<Vec<Kin>> {
    if let Some(document) = change.document() {
        let mut kin = Kin::of_each(document.attributes.iter().map(|(name, value)| (name.as_str(), value)));
        kin.extend(MailMessage::of(document).envelope_kin());
        return Some(kin);
    }
    let set = change.patch()?.edit.operations().filter_map(|(name, operation)| match &**operation {
        Operation::Set(value) => Some((name, value)),
        _ => None,
    });
    Some(Kin::of_each(set)).filter(|kin| !kin.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Document, Value};

    #[test]
    fn an_erased_upsert_keeps_any_number_of_hashes_beside_its_digest() {
        let names = ["begattach", "family", "family_id", "message_id", "parent"];
        for count in 0..=names.len() {
            let attributes = names[..count].iter().chain(&["subject"]);
            let attributes = attributes.map(|name| (name.to_string(), Value::Keyword("x".into()))).collect();
            let upsert = Change::Upsert(Document { attributes, ..Document::default() });
            for keeps_kin in [false, true] {
                let erased = Tracing { keys: None, keeps_kin }.erase(upsert.clone(), Snapshot(1), None);
                let Change::Erased { traces, .. } = &erased else { panic!("{erased:?}") };
                let expected = keeps_kin.then(|| names[..count].iter().map(|it| Kin::of(it, "x")).collect());
                assert_eq!(
                    (traces.kin(), traces.iter().count(), erased.digest()),
                    (expected, 0, upsert.digest())
                );
            }
        }
    }
}

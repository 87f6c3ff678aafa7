//! Stops `export` and `disclose` at a relative's mark, until the user has withheld that relative, alone or with its family, or
//! has waived the mark. A node finds those marks, as it does for the console.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tideline_api::{Attribute, FilterBody, MarksRequest};
use tideline_model::{DocId, Snapshot};

use super::privilege::{Marks, flags_for};
use crate::data::Remote;
use crate::data::vocabulary::Verdict;

/// Documents that are about to be handed over, and what the user has decided.
pub struct Leaving<'a> {
    pub documents: &'a BTreeSet<DocId>,
    pub scope: &'a Option<Attribute>,
    /// An attribute that is not to make a family, whatever its name.
    pub not_family: Option<String>,
    /// Filters for the documents that the user has withheld.
    pub withheld: Vec<FilterBody>,
}

impl Leaving<'_> {
    /// Fails if a relative has an undecided mark at `snapshot`, or now. `outcome` says what was not done.
    pub async fn refuse_marked_relatives(
        &self,
        remote: &Remote,
        marks: &Marks,
        snapshot: Option<Snapshot>,
        outcome: &str,
    ) -> Result<()> {
        if marks.candidates_for(&[Verdict::Privileged]).is_none() {
            return Ok(());
        }
        let mut found = BTreeSet::new();
        for ids in Vec::from_iter(self.documents.iter().cloned()).chunks(MarksRequest::MAX_IDS) {
            let request = &MarksRequest {
                ids: ids.to_vec(),
                scope: self.scope.clone(),
                snapshot,
                withheld: self.withheld.clone(),
                not_families: Vec::from_iter(self.not_family.clone()),
                relatives_only: true,
            };
            let answer =
                remote.nodes.with_retries(|node| async move { node.find_marks(&remote.name, request).await });
            for body in answer.await?.marks {
                for mark in marks.in_value(&body.attribute, &body.value) {
                    let others = body.relatives.iter().filter(|id| !self.documents.contains(id));
                    found.extend(others.map(|id| (mark.clone(), id.clone())));
                }
            }
        }
        let ids = BTreeSet::from_iter(found.iter().map(|it| &it.1));
        let Some(example) = ids.first() else { return Ok(()) };
        let marks = found.iter().map(|it| &it.0).collect();
        bail!(
            "{outcome}, because some of the documents have relatives that are marked as privileged ({} in all, such as \
             {example}).\nChoose one:\n  {} leaves their whole families out of an export\n  {} lets the rest of their families go",
            ids.len(),
            flags_for("--withhold-families", &marks),
            flags_for("--withhold", &marks)
        )
    }
}

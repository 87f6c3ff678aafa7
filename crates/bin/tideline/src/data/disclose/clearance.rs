//! What `disclose` asks a node: first about every document of the scope, and at its end about those that searches returned.
//!
//! A document that the node objects to is withheld. But one that a search returned must be shown for its receipt's sake,
//! whatever its family, so an objection to that family stops the command.

use std::collections::BTreeSet;
use std::sync::Mutex;

use anyhow::Result;
use tideline_api::{FilterBody, ObjectionBody, ObjectionsRequest};
use tideline_model::objections::Cause;
use tideline_model::{DocId, Filter};
use tideline_verify::package::{Histories, Packed, Policy};
use tokio::task::block_in_place;

use super::histories::SealedScope;
use crate::data::Remote;
use crate::data::objections::{self, Command};

pub struct Clearance {
    /// It has the waivers that let a returned document go.
    question: ObjectionsRequest,
    /// The objections to the whole scope.
    found: Vec<ObjectionBody>,
    returned: Vec<DocId>,
}

impl Clearance {
    /// Adds what the node objects to to the policy.
    pub async fn new(
        scope: &SealedScope<'_>,
        question: ObjectionsRequest,
        policy: &mut Policy,
    ) -> Result<Self> {
        let mut of_all = question.clone();
        of_all.waived.alone.clear();
        if policy.filter != Filter::Or(Vec::new()) {
            let with_family = |by: &String| FilterBody::from(&Filter::related(by, policy.filter.clone()));
            of_all.withheld = policy.families.iter().map(with_family).collect();
        }
        let found = objections::ask(scope.remote, &of_all, &block_in_place(|| ids_in(scope))?).await?;
        for ObjectionBody { cause, ids, .. } in &found {
            match cause {
                Cause::Unseen | Cause::Marked | Cause::Withheld => {
                    policy.withheld.extend(ids.iter().cloned())
                }
                _ if is_for_a_relative(*cause) => policy.relatives.extend(ids.iter().cloned()),
                _ => {}
            }
        }
        Ok(Self { question, found, returned: Vec::new() })
    }

    /// Keeps the objections to what the package shows, and those for which it withholds relatives.
    pub fn narrowed(mut self, packed: &Packed, returned: BTreeSet<DocId>) -> Self {
        for ObjectionBody { cause, ids, holders, .. } in &mut self.found {
            ids.retain(|id| packed.shows(id) != is_for_a_relative(*cause));
            holders.retain(|id| *cause != Cause::MaybeMarked || packed.shows(id));
        }
        self.found.retain(|objection| !objection.ids.is_empty());
        Self { returned: returned.into_iter().filter(|id| packed.shows(id)).collect(), ..self }
    }

    /// Fails if the node objects to anything that the package shows.
    pub async fn check(&self, remote: &Remote) -> Result<()> {
        let mut all = objections::ask(remote, &self.question, &self.returned).await?;
        all.extend(self.found.iter().filter(|it| !is_for_a_relative(it.cause)).cloned());
        objections::refuse(all, &Command::Disclose)
    }

    /// A document that is gone for this reason, and for whose sake others are withheld.
    pub fn gone(&self, cause: Cause) -> Option<&DocId> {
        self.found.iter().find(|objection| objection.cause == cause)?.holders.first()
    }
}

fn is_for_a_relative(cause: Cause) -> bool {
    use Cause::{MarkedRelative, PurgedRelative, RemovedRelative, UnseenRelative, WithheldRelative};
    matches!(cause, MarkedRelative | WithheldRelative | UnseenRelative | RemovedRelative | PurgedRelative)
}

fn ids_in(scope: &SealedScope) -> Result<Vec<DocId>> {
    let ids = Mutex::new(Vec::new());
    scope.read(&|histories| {
        let with_content =
            histories.iter().filter_map(|history| history.iter().find_map(|it| it.1.document()));
        ids.lock().expect("a panic ends the process").extend(with_content.map(|version| version.id.clone()));
        Ok(())
    })?;
    let mut ids = ids.into_inner().expect("a panic ends the process");
    // Relatives mostly have neighbouring ids, and so are asked about together.
    ids.sort_unstable();
    Ok(ids)
}

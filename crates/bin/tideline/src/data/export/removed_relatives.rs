//! Asks a node which deleted and purged documents still count for their families, and acts on its answer.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tideline_api::{
    Attribute, FilterBody, RemovedBody, RemovedCause, RemovedRequest, RemovedResponse, SearchRequest,
};
use tideline_model::{DocId, Filter, Snapshot, Value};

use super::later_marks::Exported;
use super::privilege::{Mark, Marks, flags_for};
use super::{NOTHING, Options};
use crate::data::Remote;
use crate::data::condition::all_of;
use crate::data::families::family_attributes;
use crate::data::vocabulary::Verdict;

#[derive(clap::Args)]
pub struct Released {
    /// Don't keep the families of these deleted or purged documents back for their sake. '*' names them all
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    released: Vec<String>,
}

/// The removed documents that count, less those whose marks the user has waived.
#[derive(Default)]
pub struct Removed {
    members: Vec<(RemovedBody, Vec<Mark>)>,
    /// Purged documents that may have been in any family.
    untraced: Vec<DocId>,
}

/// What an export asks, before it reads its documents and again at its end.
pub(super) struct RemovedRelatives<'a> {
    remote: &'a Remote,
    options: &'a Options,
    marks: &'a Marks,
    request: RemovedRequest,
}

impl<'a> RemovedRelatives<'a> {
    pub fn new(
        remote: &'a Remote,
        options: &'a Options,
        marks: &'a Marks,
        withheld: &[FilterBody],
        not_family: &Option<String>,
    ) -> Self {
        let families = family_attributes(&remote.schema).filter(|it| Some(it) != not_family.as_ref());
        let (withheld, families) = (withheld.to_vec(), Some(families.collect()));
        Self { remote, options, marks, request: RemovedRequest { withheld, families, ..Default::default() } }
    }

    /// Takes the families that the user has told to withhold out of a search. Returns a removed member of one.
    pub async fn withhold_from(&self, search: &mut SearchRequest) -> Result<Option<DocId>> {
        let removed = self.find(&search.scope, search.snapshot).await?;
        let withheld = Vec::from_iter(removed.iter().filter(|it| {
            matches!(it.cause, RemovedCause::Withheld | RemovedCause::Purged { is_withheld: true })
                && !it.relatives.is_empty()
        }));
        let Some(first) = withheld.first() else { return Ok(None) };
        let ids = BTreeSet::from_iter(withheld.iter().flat_map(|it| &it.relatives));
        let values = ids.iter().map(|id| Value::Keyword(id.to_string())).collect();
        let others = Filter::Not(Filter::In { attribute: Filter::ID.to_owned(), values }.into());
        search.filter = all_of(search.filter.take().into_iter().chain([FilterBody::from(&others)]).collect());
        Ok(Some(first.id.clone()))
    }

    pub async fn refuse(&self, exported: &Exported) -> Result<()> {
        let removed = self.find(&exported.scope, Some(exported.snapshot)).await?;
        removed.refuse(&exported.documents, NOTHING)?;
        let Some(id) = removed.untraced.first() else { return Ok(()) };
        bail!(
            "{NOTHING}, because --withhold-families can't find the families of purged documents ({} in all, such as {id}).\n\
             If one was privileged, --withhold its relatives. Then give --released '{id}', or --released '*' for all of them",
            removed.untraced.len()
        )
    }

    async fn find(&self, scope: &Option<Attribute>, snapshot: Option<Snapshot>) -> Result<Removed> {
        let through = snapshot.filter(|_| self.options.ignore_later_marks);
        let request = RemovedRequest { scope: scope.clone(), snapshot, through, ..self.request.clone() };
        self.options.released.find_others(self.remote, &request, self.marks).await
    }
}

impl Released {
    pub async fn find_others(
        &self,
        remote: &Remote,
        request: &RemovedRequest,
        marks: &Marks,
    ) -> Result<Removed> {
        let has_marks = marks.candidates_for(&[Verdict::Privileged]).is_some();
        if self.released.iter().any(|it| it == "*") || !has_marks && request.withheld.is_empty() {
            return Ok(Removed::default());
        }
        let released = self.released.iter().map(|id| DocId::from(id.as_str())).collect();
        let request = &RemovedRequest { released, ..request.clone() };
        let answer =
            remote.nodes.with_retries(|node| async move { node.find_removed(&remote.name, request).await });
        let judged = |body: RemovedBody| match &body.cause {
            RemovedCause::Marked(held) => {
                let all = held.iter().flat_map(|(name, value)| marks.in_value(name, value));
                let own = Vec::from_iter(all.filter(|mark| mark.verdict == Verdict::Privileged));
                (!own.is_empty()).then_some((body, own))
            }
            RemovedCause::Purged { is_withheld: false } if !has_marks => None,
            _ => Some((body, Vec::new())),
        };
        let RemovedResponse { removed, untraced } = answer.await?;
        Ok(Removed { members: removed.into_iter().filter_map(judged).collect(), untraced })
    }
}

impl Removed {
    pub fn iter(&self) -> impl Iterator<Item = &RemovedBody> {
        self.members.iter().map(|it| &it.0)
    }

    /// Fails if one of them is a relative of one of `documents`. `outcome` says what was not done.
    pub fn refuse(&self, documents: &BTreeSet<DocId>, outcome: &str) -> Result<()> {
        let found = Vec::from_iter(
            self.members.iter().filter(|it| it.0.relatives.iter().any(|id| documents.contains(id))),
        );
        let Some((RemovedBody { id, by, family, .. }, _)) = found.first() else { return Ok(()) };
        let marks = BTreeSet::from_iter(found.iter().flat_map(|it| &it.1));
        let remedy = match marks.is_empty() {
            true => format!(
                "--withhold '{by}={family}' leaves its family out of an export, and --withhold-families all such"
            ),
            false => format!(
                "{} --allow-absent-values leaves their whole families out of an export",
                flags_for("--withhold-families", &marks)
            ),
        };
        bail!(
            "{outcome}, because some of the documents had relatives that were purged, or deleted with a mark ({} in all, \
             such as {id}).\nChoose one:\n  {remedy}\n  --released '{id}' lets its family go, and --released '*' all of them",
            found.len()
        )
    }
}

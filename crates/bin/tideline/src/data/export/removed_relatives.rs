//! Asks a node which deleted and purged documents still count for their families, and acts on its answer.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use tideline_api::{FilterBody, RemovedBody, RemovedCause, RemovedRequest};
use tideline_model::{DocId, Filter, Value};

use super::privilege::{Mark, Marks, flags_for};
use crate::data::Remote;
use crate::data::vocabulary::Verdict;

#[derive(clap::Args)]
pub struct Released {
    /// Don't keep the families of these deleted or purged documents back for their sake. '*' names them all
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    released: Vec<String>,
}

/// The removed documents that count, less those whose marks the user has waived.
pub struct Removed(Vec<(RemovedBody, Vec<Mark>)>);

impl Released {
    pub async fn find_others(
        &self,
        remote: &Remote,
        request: &RemovedRequest,
        marks: &Marks,
    ) -> Result<Removed> {
        let has_marks = marks.candidates_for(&[Verdict::Privileged]).is_some();
        if self.released.iter().any(|it| it == "*") || !has_marks && request.withheld.is_empty() {
            return Ok(Removed(Vec::new()));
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
        Ok(Removed(answer.await?.removed.into_iter().filter_map(judged).collect()))
    }
}

impl Removed {
    pub fn iter(&self) -> impl Iterator<Item = &RemovedBody> {
        self.0.iter().map(|it| &it.0)
    }

    /// Those whose families the user has told to withhold.
    pub fn withheld(&self) -> impl Iterator<Item = &RemovedBody> {
        self.iter().filter(|it| {
            matches!(it.cause, RemovedCause::Withheld | RemovedCause::Purged { is_withheld: true })
        })
    }

    /// A filter for the relatives of those, if they have any.
    pub fn withheld_relatives(&self) -> Option<FilterBody> {
        let ids = BTreeSet::from_iter(self.withheld().flat_map(|it| &it.relatives));
        let values = ids.iter().map(|id| Value::Keyword(id.to_string())).collect();
        (!ids.is_empty()).then(|| FilterBody::from(&Filter::In { attribute: Filter::ID.to_owned(), values }))
    }

    /// Fails if one of them is a relative of one of `documents`. `outcome` says what was not done.
    pub fn refuse(&self, documents: &BTreeSet<DocId>, outcome: &str) -> Result<()> {
        let found =
            Vec::from_iter(self.0.iter().filter(|it| it.0.relatives.iter().any(|id| documents.contains(id))));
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

//! What an export asks a node before it reads its documents, and again before its file gets its name.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tideline_api::{FilterBody, MarkWaiverBody, ObjectionBody, ObjectionsRequest, SearchRequest};
use tideline_model::objections::Cause;
use tideline_model::{DocId, Filter, Snapshot, Value};

use super::Options;
use crate::data::Remote;
use crate::data::condition::Condition;
use crate::data::families::family_attributes;
use crate::data::objections::{self, Command, asked_for, explained};
use crate::data::query::QueryArguments;

pub struct Clearance<'a> {
    remote: &'a Remote,
    question: ObjectionsRequest,
    /// The flag for each filter that withholds.
    flags: Vec<String>,
    has_families: bool,
}

/// Documents that must be left out, since their families are withheld for a member that no search finds in them.
pub struct Orphans {
    pub filter: FilterBody,
    pub member: DocId,
}

impl<'a> Clearance<'a> {
    /// `shown` are the attributes that the user has been shown to know.
    pub fn new(
        remote: &'a Remote,
        query: &QueryArguments,
        options: &Options,
        shown: &[String],
    ) -> Result<Self> {
        let (schema, by) = (&remote.schema, &query.families.by);
        let withholding = query.families.withholding(schema)?;
        let mut waived = options.waivers.waivers(&withholding, schema)?;
        for condition in query.scope.conditions(schema)? {
            waived.marks.extend(asked_for(&condition)?);
        }
        waived.marks.extend(shown.iter().chain(by).map(|name| explained(name)));
        waived.alone = query.families.alone(schema)?.iter().map(Condition::filter).collect::<Result<_>>()?;
        (waived.later_writes, waived.hidden_relatives) =
            (options.ignore_later_marks, options.ignore_hidden_relatives);
        let (flags, withheld) = query.families.withheld(schema)?.into_iter().unzip();
        let families = Vec::from_iter(by.clone());
        let not_families = if options.all_relatives { families.clone() } else { Vec::new() };
        let question = ObjectionsRequest { families, not_families, withheld, waived, ..Default::default() };
        Ok(Self {
            remote,
            question,
            flags,
            has_families: by.is_some() || family_attributes(schema).count() > 0,
        })
    }

    /// Fails if the receipts of this ranking must not lie beside the export.
    pub async fn check_receipts(&self, search: &SearchRequest) -> Result<()> {
        let question = ObjectionsRequest {
            scope: search.scope.clone(),
            ranked_within: search.filter.clone(),
            ..Default::default()
        };
        self.refuse(objections::ask(self.remote, &question, &[]).await?)
    }

    /// For receipts that hold the vector of a document which is not exported.
    pub fn refuse_receipts(&self) -> Result<()> {
        let (cause, ids, holders) = (Cause::TellingReceipts, Vec::new(), Vec::new());
        self.refuse(vec![ObjectionBody {
            cause,
            is_later: false,
            value: None,
            withheld_by: None,
            negated: None,
            ids,
            holders,
        }])
    }

    /// Fails unless these hits of the search may go, or may once some are left out. With `own_hits`, the marks of the
    /// documents that fail that filter are waived.
    pub async fn check(
        &self,
        search: &SearchRequest,
        (ids, snapshot): (&[DocId], Snapshot),
        own_hits: Option<&FilterBody>,
    ) -> Result<Option<Orphans>> {
        let mut question = ObjectionsRequest {
            scope: search.scope.clone(),
            snapshots: [snapshot].into(),
            ..self.question.clone()
        };
        let mut found = objections::ask(self.remote, &question, ids).await?;
        if let Some(orphans) = orphans_among(&found) {
            return Ok(Some(orphans));
        }
        if let Some(own_hits) = own_hits.filter(|_| !found.is_empty()) {
            let waivers = self.for_relatives(&found, own_hits, &question).await?;
            question.waived.marks.extend(waivers);
            found = objections::ask(self.remote, &question, ids).await?;
        }
        self.refuse(found).map(|()| None)
    }

    /// Waives the marks that the snapshot shows on documents which only `--families` has brought in.
    async fn for_relatives(
        &self,
        found: &[ObjectionBody],
        own_hits: &FilterBody,
        question: &ObjectionsRequest,
    ) -> Result<Vec<MarkWaiverBody>> {
        let marks =
            found.iter().filter(|it| matches!(it.cause, Cause::Marked | Cause::MaybeMarked) && !it.is_later);
        let mut relatives = BTreeSet::from_iter(marks.clone().flat_map(|it| it.ids.clone()));
        for some in Vec::from_iter(relatives.clone()).chunks(ObjectionsRequest::MAX_IDS) {
            let search = SearchRequest {
                filter: Some(FilterBody::And(vec![FilterBody::from(&among(some)), own_hits.clone()])),
                scope: question.scope.clone(),
                snapshot: question.snapshots.first().copied(),
                k: Some(some.len() as u32),
                ..SearchRequest::default()
            };
            self.remote.search(&search).await?.hits.iter().for_each(|hit| _ = relatives.remove(&hit.id));
        }
        let mut waivers = BTreeMap::<_, MarkWaiverBody>::new();
        for (mark, ids) in marks.filter_map(|it| Some((it.value.as_ref()?, &it.ids))) {
            let waiver = waivers.entry(&mark.attribute).or_default();
            waiver.attribute = Some(mark.attribute.clone());
            waiver.values.get_or_insert_default().push(mark.value.clone());
            waiver
                .holders
                .get_or_insert_default()
                .extend(ids.iter().filter(|&id| relatives.contains(id)).cloned());
        }
        Ok(waivers.into_values().collect())
    }

    fn refuse(&self, found: Vec<ObjectionBody>) -> Result<()> {
        objections::refuse(found, &Command::Export { has_families: self.has_families, withheld: &self.flags })
    }
}

fn orphans_among(found: &[ObjectionBody]) -> Option<Orphans> {
    let is_unfound = |it: &ObjectionBody| match it.cause {
        Cause::WithheldRelative => !it.is_later,
        cause => matches!(cause, Cause::RemovedRelative | Cause::PurgedRelative),
    };
    let withheld = Vec::from_iter(found.iter().filter(|it| is_unfound(it) && it.withheld_by.is_some()));
    let ids = BTreeSet::from_iter(withheld.iter().flat_map(|it| &it.ids));
    let member = withheld.first()?.holders.first()?.clone();
    Some(Orphans { filter: FilterBody::from(&Filter::Not(among(ids).into())), member })
}

fn among<'a>(ids: impl IntoIterator<Item = &'a DocId>) -> Filter {
    Filter::In {
        attribute: Filter::ID.to_owned(),
        values: ids.into_iter().map(|id| Value::Keyword(id.to_string())).collect(),
    }
}

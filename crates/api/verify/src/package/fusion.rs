//! Finds the two rankings behind rank fusion, in which withheld documents hold places.
//!
//! They are computed from the history, because after any purge a cluster only reruns the snapshot's receipts, and
//! refuses new searches of it.

use std::collections::HashMap;

use anyhow::Result;
use tideline_api::Receipt;
use tideline_model::{DocId, Schema};

use super::history::Histories;
use crate::hidden::HiddenCollector;
use crate::passes::{Corpus, Selection};
use crate::rerun::{Job, Recomputed, Task, rerun_all};

/// For each receipt of a search, its windows by text and by vector, best first.
pub(super) fn windows(
    histories: &dyn Histories,
    schema: &Schema,
    receipts: &[&Receipt],
) -> Result<Vec<[Vec<DocId>; 2]>> {
    let mut corpus = Corpus { source: &histories, rule: schema.token_rule, selections: Vec::new() };
    let mut jobs = Vec::new();
    for &receipt in receipts {
        let mut search = schema.validate_search(receipt.search()?)?;
        let collectors = HiddenCollector::all_of(receipt, schema)?;
        HiddenCollector::read(corpus.source, &Vec::from_iter(&collectors))?;
        collectors.into_iter().for_each(|collector| collector.narrow(&mut search));
        let (snapshot, scope) = (receipt.snapshot, search.scope.clone());
        corpus.selections.push(Selection { snapshot, scope, unseen_hits: Default::default() });
        jobs.push(Job { receipt, task: Task::Search(search.into()), saved: HashMap::new() });
    }
    rerun_all(&corpus, jobs, |_, recomputed, _| match recomputed {
        Recomputed::Search { hits, .. } => hits.into_windows(),
        Recomputed::Report(..) => unreachable!("all jobs are searches"),
    })
}

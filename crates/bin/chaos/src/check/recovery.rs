//! Checks that the cluster recovered while the load went on, in a run that has such a stage.

use std::collections::BTreeSet;

use super::{Breach, CheckReport};
use crate::record::{ApiCall, Exchange, RecordEntry};

/// What the nodes got done between the end of the faults and the end of the load.
#[derive(Default)]
pub struct RecoveryUnderLoad {
    faults_ended_us: Option<u64>,
    has_load_ended: bool,
    done: BTreeSet<(usize, String)>,
}

impl RecoveryUnderLoad {
    pub fn learn(&mut self, entry: &RecordEntry) {
        match entry {
            RecordEntry::FaultsEnded { at_us } => self.faults_ended_us = Some(*at_us),
            RecordEntry::Healed { .. } => self.has_load_ended = true,
            RecordEntry::Exchange(exchange) => self.learn_exchange(exchange),
            _ => {}
        }
    }

    fn learn_exchange(&mut self, Exchange { node, sent_us, request, reply, .. }: &Exchange) {
        let is_in_stage = self.faults_ended_us.is_some_and(|at_us| at_us <= *sent_us) && !self.has_load_ended;
        let duty = match request {
            _ if !is_in_stage || !reply.is_success() => return,
            ApiCall::Ready => "become ready".to_owned(),
            ApiCall::Write { collection, .. } => format!("write to {collection}"),
            ApiCall::Search { collection, body } if body.snapshot.is_none() => format!("search {collection}"),
            _ => return,
        };
        self.done.insert((*node, duty));
    }

    pub fn check(&self, urls: &[String], collections: &[String], report: &mut CheckReport) {
        if self.faults_ended_us.is_none() {
            return;
        }
        let on_each =
            collections.iter().flat_map(|name| [format!("write to {name}"), format!("search {name}")]);
        for duty in on_each.chain(["become ready".to_owned()]) {
            for (node, url) in urls.iter().enumerate() {
                if !self.done.contains(&(node, duty.clone())) {
                    report
                        .breach(Breach::NoRecoveryUnderLoad, format!("under the load, {url} did not {duty}"));
                }
            }
        }
    }
}

//! Works out what each collection must hold, from the replies to writes.
//!
//! Every write has an idempotency key, and the audit repeats each write whose outcome is unknown.
//! So by the end of the record, each write either has a number, or has had only replies that rule
//! out any effect. One exception is a patch, which may learn in the audit that it never took effect
//! and that its document has been deleted since. The other is a write whose condition no longer holds.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tideline_api::{CollectionBody, PatchResponse, WriteRequest, WriteResponse};
use tideline_model::{ErrorCode, Schema, Snapshot};
use tideline_reference::History;

use super::expected::{AcknowledgedWrites, Body, ExpectedCollections, PurgeTimes};
use super::{Breach, CheckReport, patches};
use crate::record::{ApiCall, ApiReply, Exchange};

/// Collects the record's writes, from which each collection's expected history is built.
#[derive(Default)]
pub struct Writes {
    truth: ExpectedCollections,
    /// The attempts at each write, by collection and idempotency key.
    tries: BTreeMap<(String, String), Tries>,
}

/// Those attempts at one write that may have taken effect.
struct Tries {
    body: Body,
    began_us: u64,
    acknowledged: Vec<(u64, Snapshot)>,
    /// For a patch by filter, the number of documents that each reply said it chose.
    counts: Vec<u64>,
    /// Whether the last attempt failed with `not_found`, or because its condition did not hold.
    is_too_late: bool,
}

impl Writes {
    pub fn learn(&mut self, Exchange { request, reply, sent_us, ended_us, expected_error, .. }: Exchange) {
        match request {
            ApiCall::Create { collection, settings } => {
                let truth = self.truth.entry(collection).or_default();
                // The request names no token rule, so the cluster's version decides.
                let chosen = reply.success().map(|made: CollectionBody| made.token_rule);
                let token_rule = chosen.unwrap_or(truth.schema.token_rule);
                truth.schema = Schema { token_rule, ..settings.into_schema() };
                truth.history = History::new(token_rule);
            }
            // The load uses the attributes only after this reply, so a later error that calls one
            // of them unknown is a breach.
            ApiCall::AddAttributes { collection, body } if reply.is_success() => {
                self.truth.entry(collection).or_default().schema.attributes.extend(body.attributes.0);
            }
            ApiCall::Write { collection, body } if expected_error.is_none() && !reply.rules_out_effect() => {
                let tries =
                    self.tries_of(collection, body.idempotency_key.clone(), Body::Write(body), sent_us);
                tries
                    .acknowledged
                    .extend(reply.success().map(|WriteResponse { snapshot }| (ended_us, snapshot)));
            }
            ApiCall::Write { collection, body } if is_too_late(&body, &reply) => {
                let key = (collection, body.idempotency_key.unwrap_or_default());
                self.tries.entry(key).and_modify(|tries| tries.is_too_late = true);
            }
            ApiCall::Patch { collection, body } if !reply.rules_out_effect() => {
                let tries = self.tries_of(
                    collection,
                    body.idempotency_key.clone(),
                    Body::Patch(body.into()),
                    sent_us,
                );
                if let Some(PatchResponse { snapshot, count }) = reply.success() {
                    tries.acknowledged.push((ended_us, snapshot));
                    tries.counts.push(count);
                }
            }
            // The load never retries a purge, so this is its only attempt.
            ApiCall::Purge { collection, id } if !reply.rules_out_effect() => {
                let acknowledged_us = if reply.is_success() { ended_us } else { u64::MAX };
                let purge = PurgeTimes { began_us: sent_us, acknowledged_us };
                self.truth.entry(collection).or_default().purges.insert(id, purge);
            }
            _ => {}
        }
    }

    fn tries_of(&mut self, collection: String, key: Option<String>, body: Body, sent_us: u64) -> &mut Tries {
        let first = Tries {
            body,
            began_us: sent_us,
            acknowledged: Vec::new(),
            counts: Vec::new(),
            is_too_late: false,
        };
        let tries = self.tries.entry((collection, key.unwrap_or_default())).or_insert(first);
        tries.is_too_late = false;
        tries.began_us = tries.began_us.min(sent_us);
        tries
    }

    /// Checks that the writes' numbers are consistent with each other, and builds each collection's
    /// history.
    pub fn settle(mut self, report: &mut CheckReport) -> Result<ExpectedCollections> {
        let anywhere = self.acknowledged(|_| true);
        for name in self.truth.keys().cloned().collect::<Vec<_>>() {
            let acknowledged = self.acknowledged(|collection| collection == name);
            self.truth.entry(name).or_default().acknowledged = acknowledged;
        }
        let mut owners = BTreeMap::new();
        let mut in_order: Vec<_> = self.tries.into_iter().collect();
        in_order.sort_by_key(|(_, tries)| tries.acknowledged.first().map(|&(_, number)| number));
        for ((name, key), Tries { body, began_us, acknowledged, counts, is_too_late }) in in_order {
            let mut breach =
                |breach, evidence| report.breach(breach, format!("write {key} to {name} {evidence}"));
            let Some(&(acknowledged_us, number)) = acknowledged.first() else {
                if !is_too_late {
                    breach(Breach::NoRecovery, "is still in doubt, so answers may be misjudged".to_owned());
                }
                continue;
            };
            if let Some((_, other)) = acknowledged.iter().find(|&&(_, other)| other != number) {
                breach(Breach::RepeatedWrite, format!("got both {number} and {other}"));
            }
            if let Some(owner) = owners.insert(number, key.clone()) {
                breach(Breach::WrongNumber, format!("got {number}, as did {owner}"));
            }
            let earlier = anywhere.highest_before(began_us);
            if number <= earlier {
                breach(
                    Breach::WrongNumber,
                    format!("got {number}, but began after {earlier} was acknowledged"),
                );
            }
            let collection = self.truth.get_mut(&name).context("a write to no collection")?;
            if let Body::Write(body) = &body
                && !patches::may_have_found(&patches::patched_ids(body), began_us, collection)
            {
                breach(Breach::BadRefusal, "patched a document that did not exist".to_owned());
            }
            if let Body::Write(body) = &body
                && let Some(id) = collection.changes.against(body, number).first()
            {
                breach(Breach::IgnoredCondition, format!("got {number}, although {id:?} had changed"));
            }
            let write = collection.resolve(body)?;
            if let Some(count) = counts.iter().find(|&&count| count != write.changes.len() as u64) {
                breach(
                    Breach::WrongAnswer,
                    format!("counted {count} documents, not {}", write.changes.len()),
                );
            }
            collection.changes.learn(number, &write, &collection.history);
            collection.history.apply(number, &write);
            collection.began_us.insert(number, began_us);
            collection.acknowledged_us.insert(key, acknowledged_us);
        }
        report.writes = owners.len();
        Ok(self.truth)
    }

    fn acknowledged(&self, within: impl Fn(&str) -> bool) -> AcknowledgedWrites {
        let tries = self.tries.iter().filter(|((collection, _), _)| within(collection));
        AcknowledgedWrites::new(tries.flat_map(|(_, tries)| tries.acknowledged.clone()).collect())
    }
}

/// Whether the reply says that the write has not taken effect, and that its documents keep it from doing so now.
fn is_too_late(body: &WriteRequest, reply: &ApiReply) -> bool {
    match reply.refusal() {
        Some(ErrorCode::Conflict) => body.if_unchanged_since.is_some(),
        refusal => refusal == Some(ErrorCode::NotFound),
    }
}

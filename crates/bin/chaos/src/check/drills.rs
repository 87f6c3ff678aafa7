//! Checks the [drills](crate::load::drills). Each has one document and at most one API key, so every
//! reply can be judged by two things: what was acknowledged before its request was sent, and what
//! may have taken effect before it ended.

use std::collections::BTreeMap;

use tideline_model::ErrorCode;

use super::{Breach, CheckReport, Verdict};
use crate::load::drills::{CONTENT, MARK};
use crate::record::{ApiCall, ApiReply, Exchange};

/// The steps of each drill, by its name and in the order in which they ended.
#[derive(Default)]
pub struct Drills(BTreeMap<String, Vec<Step>>);

struct Step {
    call: ApiCall,
    /// Whether it was sent with the drill's key, which may only read, and only what is not marked.
    is_confined: bool,
    sent_us: u64,
    ended_us: u64,
    reply: ApiReply,
}

impl Drills {
    pub fn learn(&mut self, exchange: &Exchange) {
        if let &Exchange {
            request: ApiCall::InDrill { ref drill, ref key, ref call },
            sent_us,
            ended_us,
            ..
        } = exchange
        {
            let (call, reply) = (ApiCall::clone(call), exchange.reply.clone());
            let step = Step { call, is_confined: key.is_some(), sent_us, ended_us, reply };
            self.0.entry(drill.clone()).or_default().push(step);
        }
    }

    pub fn check(&self, healed_us: Option<u64>, report: &mut CheckReport) {
        report.drills = self.0.len();
        for (name, steps) in &self.0 {
            for (index, step) in steps.iter().enumerate() {
                let in_audit = healed_us.is_some_and(|healed_us| healed_us <= step.sent_us);
                let is_repeated =
                    steps.get(index + 1).is_some_and(|next| next.call.kind() == step.call.kind());
                let verdict = match step.reply.is_final() {
                    true => Moment { steps, step }.judge(),
                    false if in_audit && !is_repeated => Err((Breach::NoRecovery, "was given up".to_owned())),
                    false => Ok(()),
                };
                if let Err((breach, what)) = verdict {
                    let (seconds, kind) = (step.sent_us as f64 / 1e6, step.call.kind());
                    report.breach(
                        breach,
                        format!("at {seconds:.6} s in {name}, a {kind} {what}: {:?}", step.reply),
                    );
                }
            }
        }
    }
}

/// One step that got a final answer, among all those of its drill.
struct Moment<'a> {
    steps: &'a [Step],
    step: &'a Step,
}

impl Moment<'_> {
    fn judge(&self) -> Verdict {
        let refusal = self.step.reply.refusal();
        if self.step.is_confined && self.surely(is_revocation) && refusal != Some(ErrorCode::Unauthorized) {
            return Err((Breach::IgnoredAccess, "was let in with a revoked key".to_owned()));
        }
        refusal.map_or_else(|| self.judge_success(), |code| self.judge_refusal(code))
    }

    fn judge_success(&self) -> Verdict {
        let Step { call, is_confined, reply, .. } = self.step;
        let is_read =
            matches!(call, ApiCall::Fetch { .. } | ApiCall::Search { .. } | ApiCall::History { .. });
        let shows_content = matches!(reply, ApiReply::Answered { body, .. } if body.contains(CONTENT));
        let (breach, what) = if *is_confined && !is_read {
            (Breach::IgnoredAccess, "was done with a read key")
        } else if *is_confined && shows_content && self.surely(is_mark) {
            (Breach::IgnoredAccess, "showed what the key's filter hides")
        } else if shows_content && self.surely(is_purge) {
            (Breach::IgnoredPurge, "showed purged content")
        } else if destroys(call) && self.is_surely_held() {
            (Breach::IgnoredHold, "was done under a hold")
        } else if is_read && !shows_content {
            return self.judge_absence();
        } else {
            return Ok(());
        };
        Err((breach, what.to_owned()))
    }

    fn judge_refusal(&self, code: ErrorCode) -> Verdict {
        let Step { call, is_confined, .. } = self.step;
        let is_explained = match code {
            ErrorCode::Unauthorized => *is_confined && self.perhaps(is_revocation),
            ErrorCode::Forbidden => {
                *is_confined && (matches!(call, ApiCall::Write { .. }) || self.perhaps(is_mark))
            }
            ErrorCode::Conflict => destroys(call) && self.is_perhaps_held(),
            // An earlier try may have revoked the key already.
            ErrorCode::NotFound if is_revocation(call) => self.perhaps(is_revocation),
            ErrorCode::NotFound | ErrorCode::SnapshotPurged => return self.judge_absence(),
            // `refusals.rs` judges all other errors.
            _ => true,
        };
        is_explained.then_some(()).ok_or((Breach::BadRefusal, "was refused for no reason".to_owned()))
    }

    /// Checks a reply by which the document, or its whole collection, is not there.
    fn judge_absence(&self) -> Verdict {
        if self.perhaps(destroys) || (self.step.is_confined && self.perhaps(is_mark)) {
            Ok(())
        } else if self.steps.iter().any(|other| destroys(&other.call) && other.sent_us <= self.step.ended_us)
        {
            Err((Breach::RefusalTookEffect, "missed what only refused requests were to destroy".to_owned()))
        } else {
            Err((Breach::LostWrite, "missed what nobody asked to destroy".to_owned()))
        }
    }

    /// Whether some hold was in force from the step's sending to its end.
    fn is_surely_held(&self) -> bool {
        self.holds().any(|(hold, label)| {
            hold.is_done_before(self.step) && !self.perhaps(|call| is_release(call, label))
        })
    }

    /// Whether some hold may have been in force during the step. One whose outcome is unknown may
    /// even come after its release.
    fn is_perhaps_held(&self) -> bool {
        self.holds().any(|(hold, label)| {
            let is_released = hold.reply.is_success() && self.surely(|call| is_release(call, label));
            hold.may_precede(self.step) && !is_released
        })
    }

    fn holds(&self) -> impl Iterator<Item = (&Step, &str)> {
        self.steps.iter().filter_map(|step| match &step.call {
            ApiCall::Hold { label, .. } => Some((step, label.as_str())),
            _ => None,
        })
    }

    fn surely(&self, is_such: impl Fn(&ApiCall) -> bool) -> bool {
        self.steps.iter().any(|other| is_such(&other.call) && other.is_done_before(self.step))
    }

    fn perhaps(&self, is_such: impl Fn(&ApiCall) -> bool) -> bool {
        self.steps.iter().any(|other| is_such(&other.call) && other.may_precede(self.step))
    }
}

impl Step {
    fn is_done_before(&self, other: &Step) -> bool {
        self.reply.is_success() && self.ended_us < other.sent_us
    }

    fn may_precede(&self, other: &Step) -> bool {
        !self.reply.rules_out_effect() && self.sent_us <= other.ended_us
    }
}

fn destroys(call: &ApiCall) -> bool {
    matches!(call, ApiCall::Purge { .. } | ApiCall::Drop { .. })
}

fn is_purge(call: &ApiCall) -> bool {
    matches!(call, ApiCall::Purge { .. })
}

fn is_revocation(call: &ApiCall) -> bool {
    matches!(call, ApiCall::RevokeKey { .. })
}

fn is_release(call: &ApiCall, of: &str) -> bool {
    matches!(call, ApiCall::Release { label, .. } if label == of)
}

fn is_mark(call: &ApiCall) -> bool {
    matches!(call, ApiCall::Write { body, .. } if body.patch.iter().any(|patch| patch.set.0.contains_key(MARK)))
}

//! When a request was sent, as far as it says. Nothing else tells its age: it may have waited anywhere, for any time.

use serde::{Deserialize, Serialize};

use crate::{Decision, Late, Protections, Result, Snapshot};

/// What a request says about when it was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    /// Its sender is in this process, or has set a condition of its own, so it needs no guard.
    Now,
    /// Its sender had seen the log up to this position.
    After(Snapshot),
    Undated,
}

/// What a request names, and when it was sent. A bare name is one that is sent [`Sent::Now`].
#[derive(Clone, Copy, Debug)]
pub struct Dated<T>(pub T, pub Sent);

impl<T> From<T> for Dated<T> {
    fn from(named: T) -> Self {
        Self(named, Sent::Now)
    }
}

impl<'a> From<&'a String> for Dated<&'a str> {
    fn from(name: &'a String) -> Self {
        Self(name, Sent::Now)
    }
}

impl Sent {
    /// Whether the request is dated before the command at `position`.
    pub fn is_before(self, position: Option<Snapshot>) -> bool {
        matches!(self, Self::After(seen) if Some(seen) < position)
    }

    /// Refuses a request that is dated before `renewed_at`, or that is undated and may be meant for an earlier life.
    pub fn require_current(
        self,
        renewed_at: Option<Snapshot>,
        has_earlier_life: bool,
        renewal: &str,
    ) -> Result<()> {
        let is_late = self.is_before(renewed_at) || self == Self::Undated && has_earlier_life;
        if is_late { Err(Late::Changed.refusal(renewal)) } else { Ok(()) }
    }
}

/// Asks a shard what a write must know of its ids to tell whether it is late.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LivesQuery {
    /// The decisions after this snapshot are wanted, if there are `protections`.
    pub since: Snapshot,
    pub protections: Option<Protections>,
    /// Whether a load may have found these ids' protections in place since then, so that they all count as decided.
    #[serde(default)]
    pub is_affirmed: bool,
}

/// The lives of one id. Each purge ends one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lives {
    pub last_purge: Option<Snapshot>,
    /// Whether a purge has erased a version.
    pub has_earlier: bool,
    /// Whether it has a version that no purge has erased, even a deleted one.
    pub has_version: bool,
    pub has_document: bool,
    /// What the writes after [`LivesQuery::since`] have decided about that version's protections.
    pub decisions: Vec<Decision>,
    /// The same for the versions that have been replaced since. An upsert could bring one's content back, but no patch can.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub earlier_decisions: Vec<Decision>,
}

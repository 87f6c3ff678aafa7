//! Decides who may change a collection's backup, and what a command does about it. Nothing here does IO.
//!
//! A cluster writes a record's successor only if it has the right, and lacks nothing that the record has. It has the right
//! to what it has backed up or restored. A promotion, or an operator's word, names another owner. A closed collection's
//! backup is its only copy, so restoring that gives no right, and nor does a drill.

use serde::{Deserialize, Serialize};

/// What a record says of its collection.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum State {
    #[default]
    Open,
    Closed,
    /// It is closed into another archive, which alone has its last writes.
    Elsewhere,
    Dropped,
}

/// A site, as seen from the one that asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Site {
    This,
    Other,
}

/// The newest record of a collection's folder. The default stands for a folder without a backup.
#[derive(Clone, Copy, Debug, Default)]
pub struct Record {
    pub state: State,
    /// The site that has taken this collection over, unless another has taken the whole archive over since.
    pub owner: Option<Site>,
    /// The site that has taken the whole archive over. It owns the collections that have no owner of their own.
    pub archive_owner: Option<Site>,
    /// The site that has signed the closing.
    pub closed_by: Option<Site>,
    /// Whether the cluster has closed its collection of this name into this very archive.
    pub is_home: bool,
    /// Whether the cluster's drop came before it took the record over, and so was only that of an outdated copy.
    pub outdates_the_drop: bool,
}

/// What a cluster's log has of a record's collection.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Local {
    pub tenure: Tenure,
    /// Whether it was promoted without its archive.
    pub is_drill: bool,
    /// What it knows of the record's ending, or else of its seal.
    pub newest: Knowledge,
    pub writes: Writes,
    /// A hold of the record that it doesn't have, or has more narrowly.
    pub missing_hold: Option<String>,
    /// Whether the record has its holds, and names the archive that it is closed into.
    pub is_described: bool,
    /// Whether it was restored with the writes that the record says are elsewhere, or knowingly without them.
    pub has_writes_from_elsewhere: bool,
    /// Whether the record's ending is signed by a key that it has in use.
    pub has_key_in_use: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tenure {
    /// It has never had the collection, or only as a follower or in a drill. It may have another of that name.
    #[default]
    None,
    Follower,
    Open,
    /// It is closing, closed or opening.
    Closed,
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Knowledge {
    /// This history has signed it.
    Signed,
    /// It has taken that from an archive, or something later.
    Taken,
    /// The cluster has signed it, in a history that a forced recovery or a restore has given up.
    Lost,
    #[default]
    Unseen,
}

/// The cluster's writes, beside those of the record's backup.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Writes {
    Same,
    More,
    #[default]
    Other,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// Replace the manifest. Only the replicas can tell whether they continue its writes: see the module `sequel`.
    BackUp,
    /// Record that the collection is closed or dropped.
    RecordEnd,
    Follow,
    RestoreAll,
    RestoreNamed,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    Write,
    /// Write, and name this site as the owner.
    TakeOver,
    Take,
    Leave,
    /// Leave it, and say that a drop has not been recorded.
    Yield,
    Refuse(Refusal),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Refusal {
    /// The operator's word overrides these five.
    Promoted,
    Drill,
    OnlyCopy,
    Outdated,
    /// The record is of a drop that the cluster's log has lost.
    LostDrop,
    /// The record has this hold, which the cluster has never seen.
    Hold(String),
    /// The record has writes that the cluster lacks.
    Ahead,
    /// The collection was closed into this archive, which doesn't have its writes.
    Behind,
}

impl Knowledge {
    pub fn is_seen(self) -> bool {
        matches!(self, Self::Signed | Self::Taken)
    }
}

impl Local {
    fn lacks_writes_from_elsewhere(&self) -> bool {
        self.newest != Knowledge::Signed && !self.has_writes_from_elsewhere
    }
}

impl Record {
    pub fn is_of(&self, site: Site) -> bool {
        self.owner.or(self.archive_owner) == Some(site)
    }
}

/// `has_word` says that the operator has overridden a refusal.
pub fn decide(record: &Record, local: &Local, intent: Intent, has_word: bool) -> Verdict {
    match (intent, record.state) {
        (Intent::BackUp, _) => write(record, local, has_word),
        (Intent::RecordEnd, _) => record_end(record, local, has_word),
        (Intent::Follow, _) => follow(record, local),
        (Intent::RestoreAll, State::Elsewhere | State::Dropped) => Verdict::Leave,
        (Intent::RestoreNamed, State::Elsewhere) if !has_word => Verdict::Refuse(Refusal::Outdated),
        (Intent::RestoreAll | Intent::RestoreNamed, _) => Verdict::Take,
    }
}

/// Why the cluster has no right to the record.
fn bar(record: &Record, local: &Local) -> Option<Refusal> {
    if record.is_of(Site::Other) {
        Some(Refusal::Promoted)
    } else if record.state == State::Dropped
        && local.newest == Knowledge::Lost
        && local.tenure != Tenure::Dropped
    {
        Some(Refusal::LostDrop)
    } else if record.owner == Some(Site::This) {
        // Even the owner lacks the writes elsewhere, if a force has taken it back to before them.
        let has_lost_them = local.newest == Knowledge::Lost && local.lacks_writes_from_elsewhere();
        (record.state == State::Elsewhere && has_lost_them).then_some(Refusal::Outdated)
    } else if local.is_drill && local.newest != Knowledge::Signed {
        Some(Refusal::Drill)
    } else if record.state == State::Closed && record.closed_by == Some(Site::Other) {
        // To own the archive shows that the other site is gone, but not that this one's copy is the right one.
        (!record.is_of(Site::This)).then_some(Refusal::OnlyCopy)
    } else {
        (record.state == State::Elsewhere && local.lacks_writes_from_elsewhere()).then_some(Refusal::Outdated)
    }
}

fn write(record: &Record, local: &Local, has_word: bool) -> Verdict {
    // A hold that it has seen, and no longer has, has been released.
    let lost_hold = local.missing_hold.clone().filter(|_| !local.newest.is_seen());
    match (bar(record, local), lost_hold) {
        (Some(bar), _) if !has_word => Verdict::Refuse(bar),
        (_, Some(label)) => Verdict::Refuse(Refusal::Hold(label)),
        (Some(_), None) => Verdict::TakeOver,
        (None, None) => Verdict::Write,
    }
}

fn record_end(record: &Record, local: &Local, has_word: bool) -> Verdict {
    let state = match (local.tenure, local.writes) {
        (Tenure::Closed, Writes::Other) => return Verdict::Refuse(Refusal::Ahead),
        (Tenure::Closed, Writes::More) | (Tenure::None, _) if record.is_home => {
            return Verdict::Refuse(Refusal::Behind);
        }
        (Tenure::Closed, Writes::Same) => State::Closed,
        (Tenure::Closed, Writes::More) => State::Elsewhere,
        (Tenure::Dropped, _) if record.outdates_the_drop => return Verdict::Leave,
        // Another cluster has gone on with the collection, so this one may have dropped only a copy.
        (Tenure::Dropped, _) if local.newest == Knowledge::Unseen => {
            return match (record.state, local.missing_hold.clone()) {
                (State::Dropped, _) => Verdict::Leave,
                _ if !has_word && record.is_of(Site::Other) => Verdict::Leave,
                _ if !has_word => Verdict::Yield,
                (_, Some(label)) => Verdict::Refuse(Refusal::Hold(label)),
                (_, None) => Verdict::TakeOver,
            };
        }
        (Tenure::Dropped, _) => State::Dropped,
        (Tenure::None | Tenure::Follower | Tenure::Open, _) => return Verdict::Leave,
    };
    let is_recorded = record.state == state && (state == State::Dropped || local.is_described);
    match write(record, local, has_word) {
        // A drop may have been meant for the hold that a force has lost, too.
        Verdict::Refuse(Refusal::Hold(_)) if state == State::Dropped && has_word => Verdict::TakeOver,
        Verdict::Refuse(_) if is_recorded => Verdict::Leave,
        Verdict::Write if is_recorded && local.has_key_in_use => Verdict::Leave,
        verdict => verdict,
    }
}

/// A follower takes an ending by being dropped. The log refuses to make a follower of a collection that is none.
fn follow(record: &Record, local: &Local) -> Verdict {
    let is_signed = matches!(local.newest, Knowledge::Signed | Knowledge::Lost);
    let is_own = match local.tenure {
        Tenure::Follower => is_signed && record.owner == Some(Site::This),
        _ => record.owner == Some(Site::This) || is_signed && !record.is_of(Site::Other),
    };
    let is_gone =
        matches!(record.state, State::Elsewhere | State::Dropped) && local.tenure != Tenure::Follower;
    if is_own || is_gone { Verdict::Leave } else { Verdict::Take }
}

/// Whether a site that is promoted with the whole archive has the collection, but not as a follower and not as the record has it.
pub fn is_passed_over(record: &Record, local: &Local) -> bool {
    let is_outdated = match record.state {
        State::Open | State::Closed => !local.newest.is_seen(),
        State::Elsewhere => local.tenure != Tenure::None && local.lacks_writes_from_elsewhere(),
        State::Dropped => false,
    };
    record.owner != Some(Site::This) && local.newest != Knowledge::Signed && (local.is_drill || is_outdated)
}

/// Whether a backup into the record's archive goes on to the one that the collection is closed into. A site that has been
/// replaced would release holds there, and nothing may have shut it out of that.
pub fn goes_on_to_home(record: &Record, has_word: bool) -> bool {
    has_word || !record.is_of(Site::Other)
}

/// Whether a write would release a hold in an only copy that a promotion may have been unable to reach. Only the archive that
/// was followed can then tell that this site has been replaced.
pub fn needs_other_archives(record: &Record, local: &Local) -> bool {
    record.state == State::Closed && local.missing_hold.is_some() && record.archive_owner != Some(Site::This)
}

/// What a cluster's log has of an archive's keys and grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccessKnowledge {
    /// It has signed them, or has restored them.
    Own,
    /// It takes them from a site that it follows.
    Followed,
    /// It has them from a drill, or has only earlier ones.
    Partial,
    Unseen,
}

/// Decides about the archive's keys and grants. `is_wanted` says that the operator has asked for them to be saved.
pub fn decide_on_access(
    archive_owner: Option<Site>,
    known: Option<AccessKnowledge>,
    is_wanted: bool,
    has_word: bool,
) -> Verdict {
    let refusal = match (known, archive_owner) {
        (None | Some(AccessKnowledge::Unseen), _) if !is_wanted => return Verdict::Leave,
        (Some(AccessKnowledge::Followed), _) => return Verdict::Leave,
        (_, Some(Site::Other)) => Refusal::Promoted,
        (None | Some(AccessKnowledge::Own), _) => return Verdict::Write,
        (Some(AccessKnowledge::Partial | AccessKnowledge::Unseen), _) => Refusal::Ahead,
    };
    if has_word { Verdict::TakeOver } else { Verdict::Refuse(refusal) }
}

#[cfg(test)]
mod model;

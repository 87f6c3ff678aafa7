//! The store's contents in memory, and the journal records that change them. This module does no IO.

use std::collections::VecDeque;
use std::ops::RangeBounds;

use bytes::Bytes;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::{self, Stored};
use tideline_codec::{DecodeError, v1};
use tideline_model::Lineage;
use tideline_state::{ClusterId, Command};

use super::frame;
use super::raft_snapshot::open_raft_snapshot;
use crate::recovery::{Era, Founding, Tip};
use crate::types::{Entry, LogId, Membership, Proposal, RaftSnapshot, Vote};

/// One change to the store. The journal is a list of these.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum JournalRecord {
    Vote(Vote),
    Reserve(Era),
    /// The log has reached a recovery target, so the store no longer counts as lost.
    Whole,
    /// Appends an entry, in place of any entries from its index on.
    Entry(Entry),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one, because the Raft snapshot covers them.
    Purge(LogId),
}

impl JournalRecord {
    /// About how much memory the record's command takes, if it has one.
    pub fn rough_bytes(&self) -> usize {
        if let Self::Entry(entry) = self { rough_bytes(entry) } else { 0 }
    }
}

impl Stored for JournalRecord {
    type V1 = v1::log::Record;
}

/// Everything in the store. Replaying the journal rebuilds it.
#[derive(Default)]
pub struct Image {
    pub vote: Option<Vote>,
    pub reserved: Era,
    /// False for a store that is new or was found damaged, until it has reached a recovery target.
    pub whole: bool,
    pub purged: Option<LogId>,
    entries: VecDeque<Entry>,
    /// The [`rough_bytes`] of each entry. They are summed many times a second, and finding one visits its command.
    entry_bytes: VecDeque<usize>,
    pub snapshot: Option<RaftSnapshot>,
}

impl Image {
    /// Builds the image from the journal and the Raft snapshot, and says whether both were intact. If they
    /// were not, the image holds what came before the damage, and is not `whole`.
    ///
    /// It fails if an undamaged frame holds a record that this program doesn't know.
    pub fn load(journal: &[u8], snapshot: Option<Bytes>) -> Result<(Self, bool), DecodeError> {
        Self::load_with(journal, snapshot, |_, _| ())
    }

    /// Like [`Self::load`], but `adjust` may change each record, and gets the bytes that it was read from.
    pub fn load_with(
        journal: &[u8],
        snapshot: Option<Bytes>,
        adjust: impl Fn(&mut JournalRecord, &[u8]),
    ) -> Result<(Self, bool), DecodeError> {
        let mut image = Image::default();
        let mut is_intact = image.replay(journal, adjust)?;
        if let Some(file) = snapshot {
            image.snapshot = open_raft_snapshot(file);
            is_intact &= image.snapshot.is_some();
        }
        let covered = image.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        is_intact &= covered >= image.purged;
        // A received snapshot is saved before the log is purged. A crash between the two leaves entries that
        // don't lead up to the snapshot, and they are dropped here.
        if covered != image.purged && !image.entries.iter().any(|entry| Some(entry.log_id) == covered) {
            (image.entries, image.entry_bytes) = Default::default();
            image.purged = covered;
        }
        image.whole &= is_intact;
        Ok((image, is_intact))
    }

    /// Applies the journal's records. Returns false if it ends in damage, and true if it ends cleanly or in a
    /// torn write.
    pub(super) fn replay(
        &mut self,
        mut journal: &[u8],
        adjust: impl Fn(&mut JournalRecord, &[u8]),
    ) -> Result<bool, DecodeError> {
        let mut sequence = 0;
        while let Some((payload, rest)) = frame::open(sequence, journal) {
            stored::decode_each(payload, |mut record, encoded| {
                encoded.inspect(|encoded| adjust(&mut record, encoded));
                self.apply(record);
            })?;
            sequence += 1;
            journal = rest;
        }
        Ok(frame::is_torn(sequence, journal))
    }

    pub fn apply(&mut self, record: JournalRecord) {
        match record {
            JournalRecord::Vote(vote) => self.vote = Some(vote),
            JournalRecord::Reserve(era) => self.reserved = self.reserved.max(era),
            JournalRecord::Whole => self.whole = true,
            JournalRecord::Entry(entry) => {
                self.truncate(entry.log_id.index);
                self.entry_bytes.push_back(rough_bytes(&entry));
                self.entries.push_back(entry);
            }
            JournalRecord::Truncate(index) => self.truncate(index),
            JournalRecord::Purge(last) => {
                let count = self.before(last.index + 1);
                self.entries.drain(..count);
                self.entry_bytes.drain(..count);
                self.purged = self.purged.max(Some(last));
            }
        }
        assert_eq!(self.entries.len(), self.entry_bytes.len(), "each entry has a size");
    }

    fn truncate(&mut self, index: u64) {
        let kept = self.before(index);
        self.entries.truncate(kept);
        self.entry_bytes.truncate(kept);
    }

    /// The shortest list of records that rebuilds this image. `Whole` comes last, so that a journal which has
    /// lost any of the others doesn't count as whole.
    pub fn records(&self) -> Vec<JournalRecord> {
        let head = [
            self.vote.map(JournalRecord::Vote),
            Some(JournalRecord::Reserve(self.reserved)),
            self.purged.map(JournalRecord::Purge),
        ];
        let entries = self.entries.iter().cloned().map(JournalRecord::Entry);
        head.into_iter().flatten().chain(entries).chain(self.whole.then_some(JournalRecord::Whole)).collect()
    }

    /// Replaces each mapped command by that of the same entry in `other`.
    pub fn take_mapped_commands(&mut self, other: &Image) {
        for entry in &mut self.entries {
            if let EntryPayload::Normal(Proposal::Mapped(_)) = entry.payload
                && let Some(same) = other.entries.get(other.before(entry.log_id.index))
                && same.log_id == entry.log_id
            {
                *entry = same.clone();
            }
        }
    }

    /// Whether the log has this entry, or has purged entries as far as it.
    pub fn holds(&self, id: LogId) -> bool {
        Some(id) <= self.purged || self.entries.get(self.before(id.index)).is_some_and(|it| it.log_id == id)
    }

    /// How many entries come before `index`.
    fn before(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.log_id.index < index)
    }

    pub fn entries(&self, range: impl RangeBounds<u64>) -> Vec<Entry> {
        let skipped = self.entries.partition_point(|entry| {
            !(range.start_bound().cloned(), std::ops::Bound::Unbounded).contains(&entry.log_id.index)
        });
        self.entries
            .range(skipped..)
            .take_while(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect()
    }

    /// About how much memory the entries that the snapshot doesn't cover take.
    pub fn bytes_after_snapshot(&self) -> usize {
        self.entry_bytes.range(self.covered()..).sum()
    }

    /// The index up to which entries must be purged, if any, so that at most `bytes` stay behind the snapshot.
    pub fn excess_behind_snapshot(&self, bytes: usize) -> Option<u64> {
        let mut sum = 0;
        let excess = self.entry_bytes.range(..self.covered()).rposition(|entry_bytes| {
            sum += entry_bytes;
            sum > bytes
        });
        excess.map(|place| self.entries[place].log_id.index)
    }

    /// How many of the entries the snapshot covers.
    fn covered(&self) -> usize {
        let last = self.snapshot.as_ref().and_then(|snapshot| snapshot.meta.last_log_id);
        last.map_or(0, |last| self.before(last.index + 1))
    }

    pub fn last(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// That of the last command, or else of the last entry that has been compacted.
    pub fn lineage_of_commands(&self) -> Lineage {
        let last = self.entries.iter().rfind(|entry| matches!(entry.payload, EntryPayload::Normal(_)));
        last.map(|entry| entry.log_id).or(self.purged).map(|it| Tip::from(it).lineage()).unwrap_or_default()
    }

    /// What the seeds wrote after the first entry, unless it has been compacted or the cluster began without an id.
    pub fn founding(&self) -> Option<Founding> {
        let command = |index| match self.entries.get(self.before(index))? {
            Entry { log_id, payload: EntryPayload::Normal(proposal) } if log_id.leader_id.term == 0 => {
                Some(proposal.command())
            }
            _ => None,
        };
        match (&*command(Tip::FOUNDED.index - 1)?, &*command(Tip::FOUNDED.index)?) {
            (&Command::RaiseVersion(version), Command::BeginLeaderEpoch(first)) => {
                Some(Founding { cluster: ClusterId(first.0), version })
            }
            _ => None,
        }
    }

    /// Whether Raft, when it starts on this log, takes more than the founding for committed. It does so with the
    /// snapshot, and with every set of members but the newest.
    pub fn implies_commits(&self) -> bool {
        let mut sets =
            self.entries.iter().filter(|entry| matches!(entry.payload, EntryPayload::Membership(_)));
        self.snapshot.is_some() || sets.nth(2).is_some()
    }

    /// The newest set of members in the log, whether or not it is committed.
    pub fn membership(&self) -> Membership {
        let logged = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(nodes) => Some(Membership::new(Some(entry.log_id), nodes.clone())),
            _ => None,
        });
        logged.or_else(|| Some(self.snapshot.as_ref()?.meta.last_membership.clone())).unwrap_or_default()
    }
}

pub fn rough_bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(proposal) = &entry.payload { proposal.rough_bytes() } else { 0 }
}

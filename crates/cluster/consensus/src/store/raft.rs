//! Implements openraft's storage traits for the store. They never return an error, because that would stop
//! Raft for good. They wait for the disk instead.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::time::Duration;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use tokio::time::Instant;

use super::{JournalRecord, Store};
use crate::types::{Entry, LogId, NOBODY, Types, Vote};

/// About how many bytes of entries the leader sends in one call.
const APPEND_BYTES: usize = 512 << 10;
/// After this node has synced its vote, a winning election still has to wait for about this many syncs on
/// other voters and on the new leader.
const SYNCS_IN_ELECTION: u32 = 4;
/// A sync that took longer than this says that the disk was failing, and not how slow the other disks are.
const SLOWEST_SYNC: Duration = Duration::from_secs(1);

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.read(|image| image.entries(range)))
    }

    /// Returns the entries that the leader sends in one call. They are limited in size so that they arrive
    /// within seconds even on a slow link.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes_before = 0;
        let fits = |entry: &Entry| {
            let has_room = bytes_before < APPEND_BYTES;
            if let EntryPayload::Normal(proposal) = &entry.payload {
                bytes_before += proposal.rough_bytes();
            }
            has_room
        };
        Ok(self.read(|image| image.entries(start..end)).into_iter().take_while(fits).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read(|image| image.vote))
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Store;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.read(|image| LogState { last_purged_log_id: image.purged, last_log_id: image.last() }))
    }

    async fn get_log_reader(&mut self) -> Store {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        self.0.state.lock().voted_at = Some(began);
        self.write([JournalRecord::Vote(*vote)]);
        self.flush().await;
        if vote.leader_id.node_id != NOBODY {
            let sync = began.elapsed().min(SLOWEST_SYNC);
            self.0.state.lock().voting_until = Some(Instant::now() + sync * SYNCS_IN_ELECTION);
        }
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        self.write(entries.into_iter().map(JournalRecord::Entry));
        self.when_durable(move || callback.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        if self.read(|image| image.last()) > last {
            self.keep_if_given_up(self.lineage()).await;
        }
        self.write([JournalRecord::Truncate(last.next_index())]);
        Ok(())
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.write([JournalRecord::Purge(last)]);
        self.when_durable(|| ());
        Ok(())
    }
}

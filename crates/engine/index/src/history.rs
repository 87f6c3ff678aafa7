//! Reads a shard's past writes and their hash chains, for backups, receipts and the check of a replica.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use itertools::Itertools;
use tideline_model::{Author, Change, Digest, DocId, Document, HistoryPage, Result, Snapshot, Write};

use crate::purge::ChangeRef;
use crate::segment::{AuthorReader, CHAINS, Kind, PARTS, Segment};
use crate::sweep::{Batch, Sweep};
use crate::{View, purge};

impl View {
    /// The name of the part that brought each of these writes. Those that programs up to 0.6.0 applied have none.
    pub fn part_names(&self, writes: RangeInclusive<Snapshot>) -> Result<BTreeMap<Snapshot, Digest>> {
        let mut names = BTreeMap::new();
        for segment in self.all_segments() {
            names.extend(writes_within(segment, PARTS, &writes, usize::MAX)?);
        }
        Ok(names)
    }

    /// How many changes the write with the snapshot's own number made to this shard.
    pub fn changes_in_last_write(&self) -> Result<u64> {
        let (number, mut count) = (self.snapshot(), 0);
        for segment in self
            .all_segments()
            .iter()
            .filter(|it| (it.rows.first_number..=it.rows.last_number).contains(&number))
        {
            let mut reader = segment.row_reader();
            for ordinal in 0..segment.rows.changes() {
                count += u64::from(reader.number(ordinal)? == number);
            }
        }
        Ok(count)
    }

    /// The number of the last write to this shard up to the snapshot, and the collection's hash
    /// chain after that write.
    pub fn chain(&self) -> Result<Option<(Snapshot, Digest)>> {
        let mut latest = None;
        for segment in self.all_segments() {
            let link = match self.is_amid(segment) {
                true => segment.row_reader().writes_from(CHAINS, self.snapshot())?.next().transpose()?,
                false => segment.rows.last_chain,
            };
            latest = latest.max(link.filter(|link| link.0 <= self.snapshot()));
        }
        Ok(latest)
    }

    /// Whether [`Self::chain`] can answer without reading a file.
    pub fn is_chain_in_memory(&self) -> bool {
        !self.all_segments().iter().any(|segment| segment.file.is_some() && self.is_amid(segment))
    }

    fn is_amid(&self, segment: &Segment) -> bool {
        (segment.rows.first_number..segment.rows.last_number).contains(&self.snapshot())
    }

    /// Like [`Self::chain`], for each of the first `count` writes after `after`.
    pub fn chains(&self, after: Snapshot, count: usize) -> Result<Vec<(Snapshot, Digest)>> {
        let mut links = Vec::new();
        for segment in self.all_segments().iter().sorted_by_key(|segment| segment.rows.first_number) {
            let through = links.get(count.saturating_sub(1)).map_or(self.snapshot(), |&(last, _)| last);
            let own =
                writes_within(segment, CHAINS, &(Snapshot(after.0.saturating_add(1))..=through), count)?;
            links = own.into_iter().merge(links).dedup().take(count).collect();
        }
        Ok(links)
    }

    /// The hash chain of this shard's part of every write up to the snapshot, computed from the
    /// segments' rows. It should be the same on every replica, and equal to the one in the cluster
    /// state.
    pub fn digest(&self) -> Result<Digest> {
        self.digest_after(Snapshot(0), Digest::default())
    }

    /// Goes on from the `chain` that the shard had after a write.
    pub(crate) fn digest_after(&self, after: Snapshot, mut chain: Digest) -> Result<Digest> {
        let mut sweep = self.changes_after(after);
        let bytes = sweep.batch_bytes(self.settings().sweep_bytes);
        while let Some(Batch { changes, .. }) = sweep.next_batch(bytes)? {
            let mut digests = Vec::with_capacity(changes.len());
            for of_one in changes.chunk_by(|a, b| a.1 == b.1) {
                let mut reader = self.all_segments()[of_one[0].1 as usize].row_reader();
                for &(number, _, ordinal) in of_one {
                    digests.push((number, reader.digest(ordinal)?));
                }
            }
            digests.sort_unstable_by_key(|change| change.0);
            for write in digests.chunk_by(|a, b| a.0 == b.0) {
                chain = chain.then(write[0].0, Digest::of_set(write.iter().map(|change| change.1)));
            }
        }
        Ok(chain)
    }

    /// One page of the writes numbered above `after` and up to the snapshot, of about `bytes` in
    /// size. Each write's changes are sorted by id and verified against their digests. Content that
    /// has been purged is returned as erased, even if the purge came after the snapshot.
    pub fn history(&self, after: Snapshot, bytes: usize) -> Result<HistoryPage> {
        self.history_in_pieces((after, None), bytes, usize::MAX)
    }

    /// Like [`Self::history`], but a first write that is larger than both `bytes` and `piece_bytes` is divided: see
    /// [`HistoryPage::through_id`]. The page begins after `from`, which is where the previous one ended.
    pub fn history_in_pieces(
        &self,
        from: (Snapshot, Option<DocId>),
        bytes: usize,
        piece_bytes: usize,
    ) -> Result<HistoryPage> {
        let mut page = self.writes_after(from, bytes, piece_bytes.max(bytes))?;
        for (number, write) in &mut page.writes {
            write.changes.sort_by(|a, b| a.id().cmp(b.id()));
            for purge in write.changes.iter().filter(|change| matches!(change, Change::Purge(_))) {
                let changes =
                    purge::changes_to(self.all_segments(), purge.id().as_str(), &Kind::ALL, Snapshot(0))?;
                page.purged
                    .extend(changes.into_iter().map(|change| change.0).filter(|earlier| earlier < number));
            }
        }
        Ok(page)
    }

    /// About how much memory a page of [`Self::history`] needs besides the page itself.
    pub fn memory_to_read_history(&self, after: Snapshot) -> u64 {
        self.changes_after(after).bytes_left().min(self.settings().sweep_bytes as u64)
    }

    fn writes_after(
        &self,
        (after, after_id): (Snapshot, Option<DocId>),
        bytes: usize,
        piece_bytes: usize,
    ) -> Result<HistoryPage> {
        let batch = self.changes_after(after).next_batch(bytes as u64)?;
        let Batch { mut changes, through } =
            batch.unwrap_or(Batch { changes: Vec::new(), through: self.snapshot() });
        changes.sort_unstable();
        let first_write = changes.chunk_by(|a, b| a.0 == b.0).next().unwrap_or_default();
        if after_id.is_some() && first_write.first().is_some_and(|change| change.0.0 - 1 == after.0) {
            return self.piece_of(first_write, after_id, piece_bytes);
        }
        let (mut page, mut size) = (HistoryPage { through, ..HistoryPage::default() }, 0);
        let (mut readers, mut authors) = (BTreeMap::new(), BTreeMap::new());
        for &(number, place, ordinal) in &changes {
            match page.writes.last() {
                Some(_) if number == first_write[0].0 && size >= piece_bytes => {
                    drop((page, readers));
                    return self.piece_of(first_write, None, piece_bytes);
                }
                Some(&(last, _)) if last == number => {}
                Some(_) if size >= bytes => {
                    return Ok(HistoryPage { through: Snapshot(number.0 - 1), ..page });
                }
                _ => {
                    let open = || AuthorReader::new(&self.all_segments()[place as usize].sections);
                    let author = authors.entry(place).or_insert_with(open).of_write(number)?;
                    page.writes.push((number, Write { author, ..Write::default() }));
                }
            }
            let segment = &self.all_segments()[place as usize];
            let reader = readers.entry(place).or_insert_with(|| segment.row_reader());
            let change = self.erased_if_purged(segment.change(reader, ordinal)?, number)?;
            let changes = &mut page.writes.last_mut().expect("a write was begun").1.changes;
            size += rough_bytes(&change) - change.bytes_shared_with(changes.last());
            changes.push(change);
        }
        Ok(page)
    }

    /// About `bytes` of one write's changes: those with the lowest ids above `after_id`.
    fn piece_of(&self, write: &[ChangeRef], after_id: Option<DocId>, bytes: usize) -> Result<HistoryPage> {
        let (number, segments) = (write[0].0, self.all_segments());
        let mut readers = Vec::from_iter(segments.iter().map(|segment| segment.row_reader()));
        let named = write.iter().map(|&(_, place, ordinal)| {
            readers[place as usize].id(ordinal).map(|id| (DocId::from(id), place, ordinal))
        });
        // Each change counts for something, so the piece is full before it has taken this many.
        let enough = (bytes / size_of::<Change>() + 2).min(write.len());
        let lowest = named
            .process_results(|all| all.filter(|it| Some(&it.0) > after_id.as_ref()).k_smallest(enough))?;
        let (mut page, mut piece, mut size) =
            (HistoryPage { through: number, ..HistoryPage::default() }, Write::default(), 0);
        piece.author = self.author_of(write[0])?;
        for (_, place, ordinal) in lowest {
            if let Some(last) = piece.changes.last().filter(|_| size >= bytes) {
                (page.through, page.through_id) = (Snapshot(number.0 - 1), Some(last.id().clone()));
                break;
            }
            let change = segments[place as usize].change(&mut readers[place as usize], ordinal)?;
            size += rough_bytes(&change) - change.bytes_shared_with(piece.changes.last());
            piece.changes.push(self.erased_if_purged(change, number)?);
        }
        page.writes.extend((!piece.changes.is_empty()).then_some((number, piece)));
        Ok(page)
    }

    pub(crate) fn author_of(&self, (number, place, _): ChangeRef) -> Result<Option<Author>> {
        AuthorReader::new(&self.all_segments()[place as usize].sections).of_write(number)
    }

    pub(crate) fn erased_if_purged(&self, change: Change, number: Snapshot) -> Result<Change> {
        let is_purged = purge::is_purged_after(self.all_segments(), change.id().as_str(), number)?;
        let cluster_by = self.schema().cluster_by.as_deref();
        Ok(if is_purged { self.tracing().erase(change, number, cluster_by) } else { change })
    }

    fn changes_after(&self, after: Snapshot) -> Sweep<'_> {
        Sweep::new(self.all_segments(), &Kind::ALL, after, self.snapshot())
    }
}

/// What one of a segment's sections says of the first `count` of these writes.
fn writes_within(
    segment: &Segment,
    name: &str,
    writes: &RangeInclusive<Snapshot>,
    count: usize,
) -> Result<Vec<(Snapshot, Digest)>> {
    if segment.rows.last_number < *writes.start() || *writes.end() < segment.rows.first_number {
        return Ok(Vec::new());
    }
    segment.row_reader().writes_from(name, *writes.start())?.process_results(|entries| {
        entries
            .skip_while(|it| it.0 < *writes.start())
            .take_while(|it| it.0 <= *writes.end())
            .take(count)
            .collect()
    })
}

pub(crate) fn rough_bytes(change: &Change) -> usize {
    let edit = change.patch().map_or(0, |patch| patch.edit.bytes());
    change.overhead_bytes()
        + edit
        + change.document().map_or(change.id().as_str().len(), Document::total_bytes)
}

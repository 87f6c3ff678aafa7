//! Opens the files of a checkpoint, on several threads, and works out what later files did to the documents of
//! earlier ones.

use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use tideline_model::{Error, Result, Schema, Snapshot};

use super::{patch_logs, replay};
use crate::folder::{FileListing, Folder, SEGMENT, SegmentFile};
use crate::segment::{HashedId, Kind, Segment, Upserts};
use crate::{Format, Settings, purge};

/// Reserves the bytes of memory that a shard holds so far, and the most that its next step adds, or fails.
pub(super) type Reserve<'a> = &'a (dyn Fn([u64; 2]) -> Result<()> + Sync);

/// A shard gets one thread for so many bytes of files, up to [`Settings::open_threads`].
const BYTES_PER_THREAD: u64 = 64 << 20;

/// Returns the segments, and how many patches had to be replayed.
pub(super) fn load(
    folder: &Folder,
    listing: &FileListing,
    schema: &Schema,
    settings: &Settings,
    reserve: Option<Reserve>,
) -> Result<(Arc<[Arc<Segment>]>, usize)> {
    let most_threads = if reserve.is_some() { 1 } else { settings.open_threads };
    let threads = most_threads.min((listing.bytes() / BYTES_PER_THREAD) as usize);
    let held_bytes = AtomicU64::new(0);
    let open = |&listed: &SegmentFile| {
        let path = folder.path_of(&listed.name(SEGMENT));
        if let Some(reserve) = reserve {
            reserve([held_bytes.load(Relaxed), Segment::memory_to_open(&*folder.disk, &path, listed)?])?;
        }
        let segment = Segment::open(folder, &path, listed)?;
        if segment.rows.dimensions != schema.dimensions
            || segment.rows.last_number.max(segment.rows.removals_through) > listing.durable
        {
            return Err(Error::corrupt("a segment is of another collection or a later checkpoint"));
        }
        if !segment.files().all(|file| listing.files.contains(&file.listed)) {
            return Err(Error::corrupt("the manifest lacks a file of vectors").within(path));
        }
        held_bytes.fetch_add(segment.heap_bytes(), Relaxed);
        Ok(Arc::new(segment))
    };
    // The rows of an old file are decoded whole, and a full node has room for those of only one.
    let has_old = listing.files.iter().any(|file| file.format() == Format::One);
    let segments: Arc<[_]> =
        in_parallel(&Vec::from_iter(listing.segments().copied()), if has_old { 1 } else { threads }, open)?
            .into();
    log_later_removals(&segments, threads)?;
    let load_log = |it: &Arc<Segment>| Ok(patch_logs::load(folder, &listing.saved_logs, it, listing.durable));
    let known = in_parallel(&segments, threads, load_log)?;
    let replayed = replay::replay_patches(&segments, &known, listing.durable, settings)?;
    let reserve_more = |bytes| match reserve {
        Some(reserve) => reserve([segments.iter().map(|it| it.heap_bytes()).sum(), bytes]),
        None => Ok(()),
    };
    in_parallel(&segments, threads, |segment| {
        reserve_more(segment.memory_to_make_resident())?;
        segment.make_resident()?;
        purge::once_unexplained(&segments, segment)?;
        segment.fold_patches(listing.durable)
    })?;
    reserve_more(0)?;
    Ok((segments, replayed))
}

/// A segment whose file leaves some documents live, with the first write found so far that ends each.
struct Holder<'a> {
    segment: &'a Segment,
    upserts: Arc<Upserts>,
    ends: Box<[AtomicU64]>,
}

/// Logs the removals that came after each file was written. A version ends with the next change to its id
/// that is not a patch, so every such change is looked up in the files that are older than it.
fn log_later_removals(segments: &[Arc<Segment>], threads: usize) -> Result<()> {
    let holders = Vec::from_iter(segments.iter().filter(|it| !it.removals.is_history()).map(|segment| {
        let ends = (0..segment.rows.documents()).map(|_| AtomicU64::new(u64::MAX)).collect();
        Holder { segment, upserts: segment.live_upserts(), ends }
    }));
    in_parallel(segments, threads, |segment| end_earlier_versions(segment, &holders))?;
    for Holder { segment, upserts, ends } in holders {
        let live = segment.removals.live();
        let ends = ends.into_iter().map(|end| Snapshot(end.into_inner())).zip(0..);
        let removals = ends.filter(|&(end, ordinal)| end.0 != u64::MAX && live.contains(ordinal)).collect();
        drop(live);
        segment.removals.extend(&upserts, removals);
        segment.release_if_history();
    }
    Ok(())
}

fn end_earlier_versions(segment: &Segment, holders: &[Holder]) -> Result<()> {
    let lacks = |holder: &Holder, number| {
        holder.segment.rows.removals_through.max(holder.segment.rows.first_number) < number
    };
    let holders = Vec::from_iter(holders.iter().filter(|holder| lacks(holder, segment.rows.last_number)));
    let mut reader = segment.row_reader();
    let ordinals = Kind::SUPERSEDING.into_iter().flat_map(|kind| segment.rows.ordinals(kind));
    for ordinal in ordinals.take_while(|_| !holders.is_empty()) {
        let number = reader.number(ordinal)?;
        let id = HashedId::new(reader.id(ordinal)?);
        for holder in holders.iter().filter(|holder| lacks(holder, number)) {
            if let Some(version) = holder.upserts.version_at(id, Snapshot(number.0 - 1)) {
                holder.ends[version as usize].fetch_min(number.0, Relaxed);
            }
        }
    }
    segment.release_if_history();
    Ok(())
}

/// Maps the items on up to so many threads, of which this is one. If the system refuses a thread, the others
/// do its share.
fn in_parallel<T: Sync, R: Send>(
    items: &[T],
    threads: usize,
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let next = AtomicUsize::new(0);
    let take_items = || {
        let places =
            std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&place| place < items.len());
        let done = places.map(|place| Ok((place, work(&items[place])?))).collect::<Result<Vec<_>>>();
        done.inspect_err(|_| next.store(items.len(), Relaxed))
    };
    std::thread::scope(|scope| {
        let spawn =
            |_| std::thread::Builder::new().name("opening".into()).spawn_scoped(scope, take_items).ok();
        let helpers = Vec::from_iter((1..threads.min(items.len())).filter_map(spawn));
        let mut done = take_items()?;
        for helper in helpers {
            done.extend(helper.join().unwrap_or_else(|panic| resume_unwind(panic))?);
        }
        done.sort_by_key(|result| result.0);
        Ok(done.into_iter().map(|result| result.1).collect())
    })
}

//! The merge policy, which chooses the segments to merge next. It looks only at their sizes and at how
//! often they are searched, and does no IO.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::Settings;

/// A segment is rewritten once more than one in this many of its documents has been replaced or
/// deleted. That keeps the cost of scanning the present below 8/7 of what it would be without dead
/// documents.
const DOCUMENTS_PER_DEAD: u64 = 8;
/// Merges in memory cost no IO, so they start at fewer segments than merges on disk do.
const MAX_MEMORY_FAN_IN: usize = 4;
/// Every segment costs every search some look-ups, however small it is. So the small segments that
/// small writes leave are merged eagerly, in pairs. A segment counts as small below the largest
/// merge divided by these, for files and for memory. Those of a bulk load are larger than that.
const PAIRED_FILE_SHARE: u64 = 64;
const PAIRED_MEMORY_SHARE: u64 = 8;

/// One more segment costs a search about as much as merging this many bytes does.
const MERGED_BYTES_PER_SEARCH: u64 = 256;

/// Counts a shard's searches, which pay for merges that would not be due otherwise.
///
/// Whenever the count has passed a multiple of some power of two, the segments that so many searches pay for become
/// one. A segment is then merged only once its searches have cost as much as that does, and a shard that nobody searches
/// merges no more than before. This is the rule Adaptive-Binary of Mathieu, Rajaraman, Young and Yousefi (2021).
#[derive(Default)]
pub(crate) struct Searches {
    count: AtomicU64,
    /// The count when files were last chosen, and when segments in memory were.
    for_files: AtomicU64,
    for_recent: AtomicU64,
}

impl Searches {
    pub fn count_one(&self) {
        self.count.fetch_add(1, Relaxed);
    }

    /// Like [`files_to_merge`], for the small files that the searches since the last call pay for.
    pub fn files_paid_for(&self, segments: &[Size], settings: &Settings) -> Option<Vec<usize>> {
        self.paid_for(&self.for_files, segments, settings.max_segment_bytes / PAIRED_FILE_SHARE)
    }

    /// The same for the segments that are only in memory.
    pub fn recent_paid_for(&self, segments: &[Size], settings: &Settings) -> Option<Vec<usize>> {
        self.paid_for(&self.for_recent, segments, settings.max_memory_merge_bytes / 2)
    }

    fn paid_for(&self, last: &AtomicU64, segments: &[Size], max_bytes: u64) -> Option<Vec<usize>> {
        let count = self.count.load(Relaxed);
        let searches: u64 = 1 << (count ^ last.swap(count, Relaxed)).checked_ilog2()?;
        let paid_bytes = searches.saturating_mul(MERGED_BYTES_PER_SEARCH);
        let is_paid = |&place: &usize| segments[place].bytes <= paid_bytes && !segments[place].is_history();
        let mut places = Vec::from_iter((0..segments.len()).filter(is_paid));
        places.sort_by_key(|&place| segments[place].bytes);
        places.truncate(fitting(places.iter().map(|&place| segments[place].bytes), max_bytes));
        (places.len() > 1).then_some(places)
    }
}

/// What the merge policy needs to know about a segment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Size {
    pub bytes: u64,
    /// What rewriting it takes, if it is a file with live documents. Otherwise it is more than anything allows.
    pub memory_bytes: u64,
    pub documents: u32,
    pub dead: u32,
}

impl Size {
    fn is_history(self) -> bool {
        self.dead == self.documents
    }
}

/// The indexes in `segments` of the files to merge next. It is empty if no merge is due. Files with
/// live documents are never merged with files that have none.
pub(crate) fn files_to_merge(segments: &[Size], settings: &Settings) -> Vec<usize> {
    let tier = |is_history: bool| {
        let alike = segments.iter().enumerate().filter(|(_, size)| size.is_history() == is_history);
        let is_of_a_load =
            |bytes: u64| !is_history && bytes * settings.load_fan_in as u64 >= settings.max_segment_bytes;
        let fan_in = |bytes| if is_of_a_load(bytes) { settings.load_fan_in } else { settings.fan_in };
        crowded_tier(alike, settings.fan_in, fan_in, settings.smallest_tier_bytes, settings.max_segment_bytes)
    };
    let stale = || segments.iter().position(|&size| is_stale(size, settings)).map(|place| vec![place]);
    let pair = || small_pair(segments, settings, settings.max_segment_bytes / PAIRED_FILE_SHARE);
    pair().or_else(|| tier(false)).or_else(stale).or_else(|| tier(true)).unwrap_or_default()
}

/// The files that a bulk load left over, to be merged once it has ended. While it runs, files wait
/// until they fill one of the largest size, so it can leave dozens, and each costs every search
/// some look-ups. The largest input is at most twice all the others together, which bounds how often
/// a byte can be merged again.
///
/// Nothing else needs much memory then. So they may become larger than other merges' files, as far as the memory
/// for rewriting them goes.
pub(crate) fn leftovers_to_merge(segments: &[Size], settings: &Settings) -> Vec<usize> {
    let max_bytes = settings.max_segment_bytes;
    let is_of_a_load = |size: &Size| size.bytes >= max_bytes / PAIRED_FILE_SHARE && !size.is_history();
    let mut files = Vec::from_iter((0..segments.len()).filter(|&place| is_of_a_load(&segments[place])));
    files.sort_by_key(|&place| segments[place].bytes);
    let sizes = Vec::from_iter(files.iter().map(|&place| segments[place].bytes));
    let is_even = |&count: &usize| sizes[count - 1] <= 2 * sizes[..count - 1].iter().sum::<u64>();
    let memory_bytes = files.iter().map(|&place| segments[place].memory_bytes);
    let most = fitting(memory_bytes, settings.max_settling_memory_bytes)
        .min(fitting(sizes.iter().copied(), settings.max_settled_bytes))
        .max(fitting(sizes.iter().copied(), max_bytes));
    let count = (2..=most).rev().find(is_even);
    files.truncate(count.unwrap_or(0));
    files
}

/// Like [`files_to_merge`], for the segments that are only in memory.
pub(crate) fn recent_to_merge(segments: &[Size], settings: &Settings) -> Vec<usize> {
    let fan_in = settings.fan_in.min(MAX_MEMORY_FAN_IN);
    let max_bytes = settings.max_memory_merge_bytes;
    let tier = || {
        crowded_tier(segments.iter().enumerate(), fan_in, |_| fan_in, settings.smallest_tier_bytes, max_bytes)
    };
    small_pair(segments, settings, max_bytes / PAIRED_MEMORY_SHARE).or_else(tier).unwrap_or_default()
}

fn small_pair(segments: &[Size], settings: &Settings, below_bytes: u64) -> Option<Vec<usize>> {
    let small =
        segments.iter().enumerate().filter(|(_, size)| size.bytes < below_bytes && !size.is_history());
    crowded_tier(small, 2, |_| 2, settings.smallest_tier_bytes, 4 * below_bytes)
}

/// Divides the segments that a checkpoint saves into consecutive batches that each fit in one file.
/// A single segment that is too large gets a batch of its own.
pub(crate) fn batches<T>(mut rest: &[T], bytes: impl Fn(&T) -> u64, max_bytes: u64) -> Vec<&[T]> {
    let mut batches = Vec::new();
    while !rest.is_empty() {
        let batch;
        (batch, rest) = rest.split_at(fitting(rest.iter().map(&bytes), max_bytes).max(1));
        batches.push(batch);
    }
    batches
}

/// How many of the first sizes fit in `max_bytes` together.
fn fitting(sizes: impl Iterator<Item = u64>, max_bytes: u64) -> usize {
    sizes.scan(max_bytes, |room, bytes| room.checked_sub(bytes).map(|left| *room = left)).count()
}

fn is_stale(size: Size, settings: &Settings) -> bool {
    let is_much = u64::from(size.dead) * DOCUMENTS_PER_DEAD > u64::from(size.documents);
    is_much && size.dead >= settings.min_dead_versions && !size.is_history()
}

/// Groups segments into tiers, each `ratio` times as large as the one below. Returns the segments
/// to merge from the lowest tier that has as many as `fan_in` gives for its smallest,
/// or has more than fit in one segment.
/// Segments above half of `max_bytes` are left alone, so any two always fit.
fn crowded_tier<'a>(
    segments: impl Iterator<Item = (usize, &'a Size)>,
    ratio: usize,
    fan_in: impl Fn(u64) -> usize,
    smallest_bytes: u64,
    max_bytes: u64,
) -> Option<Vec<usize>> {
    let mut tiers = BTreeMap::<Option<u32>, Vec<(u64, usize)>>::new();
    for (place, size) in segments.filter(|(_, size)| size.bytes <= max_bytes / 2) {
        let tier = (size.bytes / smallest_bytes).checked_ilog(ratio as u64);
        tiers.entry(tier).or_default().push((size.bytes, place));
    }
    tiers.into_values().find_map(|mut tier| {
        tier.sort_unstable();
        let count = fitting(tier.iter().map(|&(bytes, _)| bytes), max_bytes);
        (count >= fan_in(tier[0].0) || count < tier.len())
            .then(|| tier[..count].iter().map(|&(_, place)| place).collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn live(bytes: u64) -> Size {
        Size { bytes, memory_bytes: bytes / 2, documents: 10_000, dead: 0 }
    }

    /// Simulates a load. Returns how often each byte is merged, and how many segments there are on
    /// average.
    fn grow(checkpoint_bytes: u64, checkpoints: u64) -> (f64, f64) {
        let settings = Settings::default();
        let mut segments = Vec::new();
        let mut written = 0;
        let mut counted = 0;
        for _ in 0..checkpoints {
            segments.push(live(checkpoint_bytes));
            while let places @ [_, ..] = &mut files_to_merge(&segments, &settings)[..] {
                places.sort_unstable();
                let bytes = places.iter().rev().map(|&place| segments.remove(place).bytes).sum();
                assert!(bytes <= settings.max_segment_bytes);
                segments.push(live(bytes));
                written += bytes;
            }
            counted += segments.len();
        }
        (written as f64 / (checkpoints * checkpoint_bytes) as f64, counted as f64 / checkpoints as f64)
    }

    #[test]
    fn a_load_of_a_full_shard_is_merged_once() {
        let (merges, segments) = grow(80 << 20, 320);
        assert!(merges <= 1.0 && segments <= 19.0, "{merges} merges, {segments} segments");
    }

    #[test]
    fn a_trickle_of_writes_leaves_few_segments() {
        let (merges, segments) = grow(1 << 20, 1_000);
        assert!(merges <= 6.0 && segments <= 8.0, "{merges} merges, {segments} segments");
    }

    /// Like [`grow`], for 400 small writes in memory with so many `searches` after each.
    fn trickle(searches: u64) -> (f64, f64) {
        const WRITE_BYTES: u64 = 4 << 10;
        let (settings, counter, mut segments) = (Settings::default(), Searches::default(), Vec::new());
        let (mut written, mut counted) = (0, 0);
        for _ in 0..400 {
            segments.push(live(WRITE_BYTES));
            let choose = |it: &[Size]| {
                counter.recent_paid_for(it, &settings).unwrap_or(recent_to_merge(it, &settings))
            };
            while let places @ [_, ..] = &mut choose(&segments)[..] {
                places.sort_unstable();
                let bytes = places.iter().rev().map(|&place| segments.remove(place).bytes).sum();
                segments.push(live(bytes));
                written += bytes;
            }
            (0..searches).for_each(|_| counter.count_one());
            counted += segments.len();
        }
        (written as f64 / 400.0, counted as f64 / 400.0)
    }

    #[test]
    fn searches_buy_fewer_segments_for_less_than_those_would_have_cost_them() {
        let cost = |(bytes, segments): (f64, f64), searches| {
            bytes + segments * (searches * MERGED_BYTES_PER_SEARCH) as f64
        };
        let unsearched = trickle(0);
        assert!(unsearched.1 > 3.0 && trickle(1).0 < 1.02 * unsearched.0, "{unsearched:?}, {:?}", trickle(1));
        for (searches, most_segments) in [(600, 2.2), (3000, 1.5), (20_000, 1.0)] {
            let searched = trickle(searches);
            assert!(searched.1 <= most_segments, "{searches}: {searched:?}");
            assert!(
                cost(searched, searches) < cost(unsearched, searches),
                "{searches}: {searched:?}, {unsearched:?}"
            );
        }
    }

    #[test]
    fn searches_pay_once_and_only_for_small_files_of_the_present() {
        let segments = [
            live(20 << 20),
            live(1 << 20),
            Size { dead: 10_000, ..live(1_000) },
            live(2 << 20),
            live(12 << 20),
        ];
        let counter = Searches::default();
        let chosen_at = |count| {
            counter.count.store(count, Relaxed);
            counter.files_paid_for(&segments, &Settings::default())
        };
        let chosen = [8191, 8192, 8192, 1 << 40].map(chosen_at);
        assert_eq!(chosen, [None, Some(vec![1, 3]), None, Some(vec![1, 3, 4])]);
    }

    #[test]
    fn what_a_load_leaves_over_is_merged_unless_one_file_dwarfs_the_rest() {
        let merged = |megabytes: &[u64]| {
            let segments = Vec::from_iter(megabytes.iter().map(|size| live(size << 20)));
            leftovers_to_merge(&segments, &Settings::default())
        };
        assert_eq!(merged(&[640, 80, 80, 80, 80, 1]), [1, 2, 3, 4, 0]);
        assert_eq!(merged(&[640, 80, 80]), [1, 2]);
        assert_eq!(merged(&[1900, 640, 640]), [1, 2]);
        assert!(merged(&[640, 80, 1, 1]).is_empty());
    }

    #[test]
    fn leftovers_outgrow_other_merges_as_far_as_memory_and_the_largest_file_allow() {
        let merged = |memory_megabytes: u64| {
            let (max_segment_bytes, max_settling_memory_bytes) = (400 << 20, memory_megabytes << 20);
            let settings = Settings { max_segment_bytes, max_settling_memory_bytes, ..Settings::default() };
            leftovers_to_merge(&[live(200 << 20); 16], &settings).len()
        };
        assert_eq!([0, 599, 600, 6000].map(merged), [2, 5, 6, 10]);
    }

    #[test]
    fn history_is_merged_only_with_history() {
        let history = Size { dead: 10_000, ..live(1_000) };
        let segments = [live(1_000), history, live(1_000), history];
        assert!(files_to_merge(&segments, &Settings::small()).is_empty());
    }

    #[test]
    fn a_segment_is_rewritten_when_an_eighth_is_dead() {
        let with_dead = |dead| files_to_merge(&[Size { dead, ..live(1 << 31) }], &Settings::default());
        assert_eq!([with_dead(1_250), with_dead(1_251), with_dead(10_000)], [vec![], vec![0], vec![]]);
    }
}

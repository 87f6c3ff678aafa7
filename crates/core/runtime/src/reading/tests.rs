use std::fs;

use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use super::ring::Ring;
use super::*;
use crate::{Disk, MemoryDisk, RealDisk};

/// One is read to the heap, one is only mapped, and one also keeps a descriptor.
const SIZES: [usize; 3] = [10_000, 1_000_001, 5_000_003];

/// A file of random bytes that has been opened and is not cached, where the file system allows that.
fn cold_file(size: usize) -> (TempDir, OpenFile, Vec<u8>) {
    let root = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(root.path().into()).unwrap();
    let mut content = vec![0; size];
    ChaCha8Rng::seed_from_u64(1).fill_bytes(&mut content);
    disk.replace("file", &content).unwrap();
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(
        fs::File::open(root.path().join("file")).unwrap(),
        0,
        None,
        rustix::fs::Advice::DontNeed,
    )
    .unwrap();
    let file = disk.open("file").unwrap();
    (root, file, content)
}

fn some_ranges(size: usize, count: usize) -> Vec<Range<u64>> {
    let (mut rng, size) = (ChaCha8Rng::seed_from_u64(2), size as u64);
    let random = std::iter::repeat_with(|| {
        let start = rng.random_range(0..size);
        start..size.min(start + rng.random_range(1..9000))
    });
    [0..1, size - 1..size, size / 2..size / 4 * 3].into_iter().chain(random).take(count).collect()
}

fn part<'a>(content: &'a [u8], range: &Range<u64>) -> &'a [u8] {
    &content[range.start as usize..range.end as usize]
}

#[test]
fn a_few_reads_of_a_batch_are_widened_and_no_place_twice() {
    let (_root, file, content) = cold_file(SIZES[2]);
    let ranges = some_ranges(content.len(), 40);
    let widened = || {
        let reads = with_neighbours(ranges.iter().map(|range| (file.clone(), range.clone())).collect());
        for ((_, wide), range) in reads.iter().zip(&ranges) {
            assert!(wide.start <= range.start && range.end <= wide.end && wide.end <= file.length());
        }
        reads.iter().zip(&ranges).filter(|((_, wide), range)| wide != *range).count()
    };
    let counts = [(); 12].map(|()| widened());
    assert_eq!([counts[0].min(1), counts[11]], [1, 0]);
    assert!(counts.iter().all(|&count| count <= MOST_WIDENED_READS));
}

#[tokio::test]
async fn a_batch_has_the_right_bytes_even_of_removed_files() {
    let files = SIZES.map(cold_file).map(|(_removed, file, content)| (file, content));
    let wanted =
        files.iter().flat_map(|it| some_ranges(it.1.len(), 300).into_iter().map(move |range| (it, range)));
    let reads = wanted.clone().map(|((file, _), range)| (file.clone(), range)).collect();
    for (read, ((_, content), range)) in read_many(reads).await.into_iter().zip(wanted) {
        let read = read.unwrap();
        assert!(read == part(content, &range) && read.as_ptr().addr() % 64 == 0, "{range:?}");
    }
}

#[test]
fn what_has_been_read_is_then_lent() {
    for (_root, file, content) in SIZES.map(cold_file) {
        let ranges = some_ranges(content.len(), 100);
        let (one_by_one, together) = ranges.split_at(70);
        one_by_one.iter().for_each(|it| assert_eq!(file.read(it.clone()).unwrap(), part(&content, it)));
        file.fetch(together.iter().cloned());
        ranges.iter().for_each(|it| assert_eq!(file.cached(it.clone()), Some(part(&content, it))));
        let beyond = file.length() - 1..file.length() + 1;
        assert!(file.cached(beyond.clone()).is_none() && file.read(beyond).is_err());
    }
}

/// Touching the map where a file has been cut raises the same signal as a sector that can't be read.
#[cfg(target_os = "linux")]
#[test]
fn bytes_that_the_device_cannot_give_are_an_error_with_and_without_io_uring() {
    for (mut ring, is_direct) in [(Ring::new(), false), (Ring::new(), true), (None, true)] {
        for (root, file, content) in SIZES[1..].iter().copied().map(cold_file) {
            fs::File::options().write(true).open(root.path().join("file")).unwrap().set_len(1 << 19).unwrap();
            let Kind::Real(real) = &file.0 else { panic!("a file of this size is mapped") };
            let ranges = [5000..9000, 500_000..600_000, 900_000..900_100];
            let reads = readers::read_together(
                ranges.map(|range| Request { file: real.clone(), range, is_direct }).into(),
                &mut ring,
            );
            assert_eq!(reads[0].as_ref().unwrap(), &content[5000..9000]);
            assert!(reads[1].is_err() && reads[2].is_err());
            assert!(file.cached(900_000..900_100).is_none() && file.read(900_000..900_100).is_err());
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
#[allow(unsafe_code)]
fn a_ring_that_keeps_failing_is_given_up_and_its_reads_are_finished() {
    use std::os::fd::AsRawFd;

    for is_direct in [false, true] {
        let (mut ring, no_ring) = (Ring::new(), fs::File::open("/dev/null").unwrap());
        if let Some(Ring(ring)) = &ring {
            // SAFETY: both descriptors are open, and each is still closed once, by its owner.
            assert!(unsafe { libc::dup2(no_ring.as_raw_fd(), ring.as_raw_fd()) } >= 0);
        }
        let (_root, file, content) = cold_file(SIZES[2]);
        let Kind::Real(real) = &file.0 else { panic!("a file of this size is mapped") };
        let ranges = some_ranges(content.len(), 12);
        let requests = ranges.iter().cloned().map(|range| Request { file: real.clone(), range, is_direct });
        for (read, range) in readers::read_together(requests.collect(), &mut ring).into_iter().zip(&ranges) {
            assert!(read.unwrap() == part(&content, range), "{range:?}");
        }
        assert!(ring.is_none());
    }
}

#[tokio::test]
async fn a_simulated_file_misses_now_and_then_and_shows_later_damage() {
    let disk = MemoryDisk::default();
    disk.replace("file", &[0; 100]).unwrap();
    let file = disk.open("file").unwrap();
    assert!((1..100).contains(&(0..100).filter_map(|_| file.cached(0..10)).count()));
    disk.flip_bit("file", 0);
    disk.set_unreadable("file", Some(50));
    disk.remove("file").unwrap();
    let reads = read_many(vec![(file.clone(), 0..2), (file, 40..60)]).await;
    assert_eq!(**reads[0].as_ref().unwrap(), [1, 0]);
    assert!(reads[1].is_err());
}

#[cfg(target_os = "linux")]
#[test]
fn a_page_that_fails_after_it_was_found_cached_ends_no_process() {
    for is_lent in [false, true] {
        for (root, file, content) in SIZES[1..].iter().copied().map(cold_file) {
            let (range, (_other_root, other, other_content)) = (900_000..900_100, cold_file(SIZES[1]));
            assert_eq!(file.read(range.clone()).unwrap(), content[900_000..900_100]);
            let lent = &file.whole()[900_000..900_100];
            fs::File::options().write(true).open(root.path().join("file")).unwrap().set_len(1 << 19).unwrap();
            if is_lent {
                assert_eq!(std::hint::black_box(lent), [0; 100]);
            }
            assert!(file.read(range.clone()).is_err() && file.cached(range.clone()).is_none());
            assert!(file.read(0..100).ok().is_none_or(|start| start == content[..100]));
            assert_eq!(other.read(range).unwrap(), other_content[900_000..900_100]);
        }
    }
}

/// A file system that has no device, such as tmpfs, caches everything.
#[cfg(target_os = "linux")]
#[test]
fn a_split_of_large_files_leaves_the_cache_to_the_searches_and_a_merge_caches_only_what_it_writes() {
    use tideline_scheduler::{Chore, SpareTime};

    let other_bytes = crate::available_memory_bytes().unwrap() / 2;
    bypass::OPEN_BYTES.fetch_add(other_bytes, Relaxed);
    for chore in [Chore::Split, Chore::Merge] {
        let (root, file, content) = cold_file(SIZES[2]);
        let is_cached = |name| {
            // SAFETY: nothing changes the file.
            #[allow(unsafe_code)]
            let map =
                unsafe { memmap2::Mmap::map(&fs::File::open(root.path().join(name)).unwrap()) }.unwrap();
            residency::Residency::new(map.len()).holds(&map, 1 << 20..2 << 20)
        };
        let has_device = !is_cached("file");
        Arc::<SpareTime>::default().run(chore, || {
            let _searching = crate::bulk::tests::search_for_good();
            let bytes = file.read(7..3 << 20).unwrap();
            assert!(bytes == part(&content, &(7..3 << 20)) && file.read(9..file.length()).is_ok());
            crate::File::append(&mut fs::File::create(root.path().join("copy")).unwrap(), &bytes).unwrap();
        });
        assert!(!has_device || !is_cached("file") && is_cached("copy") == (chore == Chore::Merge));
    }
    bypass::OPEN_BYTES.fetch_sub(other_bytes, Relaxed);
}

//! Checks shards whose few documents are patched again and again, so that their patches are shelved and
//! their logs thinned.

use std::ops::Range;
use std::sync::Arc;

use tideline_corpus::Adversary;
use tideline_index::{Settings, ShardStore, View, prepare};
use tideline_model::{
    Change, Digest, Document, Edit, Filter, Operation, Patch, Schema, Snapshot, Value, Write,
};
use tideline_postings::{Pacer, run_steps};
use tideline_reference::{History, passes};
use tideline_runtime::{Disk, MemoryDisk};

use crate::world::FOLDER;

const IDS: [&str; 5] = ["a", "b", "c", "d", "e"];
const TAGS: [&str; 5] = ["hot", "cold", "wet", "dry", "odd"];

struct Review {
    disk: MemoryDisk,
    shard: ShardStore,
    adversary: Adversary,
    history: History,
    writes: Vec<(Snapshot, Write)>,
}

fn open(disk: &MemoryDisk) -> ShardStore {
    ShardStore::open(Arc::new(disk.clone()), FOLDER, Schema::default(), Settings::small()).unwrap()
}

fn patch(id: &str, operation: Operation) -> Change {
    Change::Patch(Patch::new(id.into(), Edit::new([("tags".to_owned(), operation)].into())))
}

fn tagged(id: &str, tags: Vec<String>) -> Change {
    let attributes = [("tags".to_owned(), Value::Keywords(tags))].into();
    Change::Upsert(Document { id: id.into(), attributes, ..Document::default() })
}

fn has(tag: &str) -> Filter {
    Filter::In { attribute: "tags".into(), values: [Value::Keyword(tag.into())].into() }
}

/// A stand-in for the collection's hash chain, which differs for each write.
fn chain(number: Snapshot) -> Digest {
    Digest::of(&number.0.to_le_bytes())
}

impl Review {
    fn new(seed: u64) -> Self {
        let disk = MemoryDisk::default();
        let (history, writes) = Default::default();
        Self { shard: open(&disk), disk, adversary: Adversary::new(seed), history, writes }
    }

    fn apply(&mut self, changes: Vec<Change>) {
        let number = Snapshot(self.shard.applied().0 + 1);
        self.shard.apply(number, prepare(&Schema::default(), &changes).chained(chain(number))).unwrap();
        let write = Write::new(changes);
        self.history.apply(number, &write);
        self.writes.push((number, write));
    }

    fn save(&self) {
        self.shard.checkpoint().unwrap();
        while self.shard.merge_once().unwrap() {}
    }

    fn tags(&mut self, least: u64) -> Vec<String> {
        let rng = self.adversary.rng();
        (0..least + rng.below(3)).map(|_| (*rng.pick(&TAGS)).to_owned()).collect()
    }

    fn change(&mut self, id: &str) -> Change {
        let is_absent = self.history.document(&id.into(), self.shard.applied()).is_none();
        match self.adversary.rng().below(200) {
            roll if roll == 0 || is_absent => tagged(id, self.tags(1)),
            1 => Change::Delete(id.into()),
            2..5 => patch(id, Operation::Set(Value::Keywords(self.tags(1)))),
            5..7 => patch(id, Operation::Unset),
            _ => patch(id, Operation::Amend { remove: self.tags(0), add: self.tags(0) }),
        }
    }

    fn check(&self, view: &View) {
        let at = view.snapshot();
        for id in IDS.map(Into::into) {
            assert_eq!(view.document(&id).unwrap().as_ref(), self.history.document(&id, at), "at {at}");
        }
        for filter in TAGS.map(has) {
            let segments = view.segments().unwrap().iter();
            let found: u32 = segments.map(|it| it.passing(Some(&filter), &|| false).unwrap().len()).sum();
            assert_eq!(
                found as usize,
                self.history.live(at).filter(|it| passes(&filter, it)).count(),
                "at {at}"
            );
        }
        assert_eq!(view.chain().unwrap(), Some((at, chain(at))));
        let (_, last) = &self.writes[at.0 as usize - 1];
        assert_eq!(view.changes_in_last_write().unwrap(), last.changes.len() as u64);
    }

    /// It is enough to compare those pairs of snapshots between which every change was a patch.
    fn check_hiding(&self, earlier: Snapshot, now: Snapshot) {
        let mut between = self.writes[earlier.0 as usize..now.0 as usize].iter().flat_map(|it| &it.1.changes);
        if between.any(|change| change.patch().is_none()) {
            return;
        }
        let filter = Filter::Not(Box::new(has("hot")));
        let shown = |at| self.history.live(at).map(|it| passes(&filter, it));
        let expected = shown(earlier).zip(shown(now)).any(|(then, now)| then && !now);
        let view = self.shard.view(now);
        let found = run_steps(view.hides_any_of(earlier, &filter, &mut Pacer::without_limit()), &|| false);
        assert_eq!(found, Ok(expected), "from {earlier} to {now}");
    }

    fn check_history(&self) {
        let view = self.shard.view(self.shard.applied());
        let digest = self.writes.iter().fold(Digest::default(), |all, it| all.then(it.0, it.1.digest()));
        assert_eq!(view.digest().unwrap(), digest);
        let mut exported = Vec::new();
        let mut after = Snapshot(0);
        while after < view.snapshot() {
            let page = view.history(after, 3000).unwrap();
            exported.extend(page.writes);
            after = page.through;
        }
        assert!(exported == self.writes);
        let links = Vec::from_iter(self.writes.iter().map(|write| (write.0, chain(write.0))));
        for (after, count) in [(0, usize::MAX), (0, 1), (17, 5), (100, 60), (245, 9)] {
            let expected = Vec::from_iter(links.iter().copied().skip(after).take(count));
            assert!(
                view.chains(Snapshot(after as u64), count) == Ok(expected),
                "{count} chains after {after}"
            );
        }
    }
}

#[test]
fn every_snapshot_of_a_long_review_keeps_its_tags_in_their_order() {
    for seed in 0..12 {
        let mut review = Review::new(seed);
        let mut early_views = Vec::new();
        for _ in 0..250 {
            let first = review.adversary.rng().below(5) as usize;
            let changes = IDS[first..].iter().map(|id| review.change(id)).collect();
            review.apply(changes);
            match review.adversary.rng().below(30) {
                0 => {
                    review.save();
                    review.shard = open(&review.disk);
                }
                1..3 => review.save(),
                3..5 => _ = review.shard.checkpoint().unwrap(),
                5 => early_views.push(review.shard.view(review.shard.applied())),
                _ => {}
            }
            review.check(&review.shard.view(review.shard.applied()));
        }
        early_views.iter().for_each(|view| review.check(view));
        for at in 1..=250 {
            review.check(&review.shard.view(Snapshot(at)));
            review.check_hiding(Snapshot(at), Snapshot(250.min(at + 1 + at % 17)));
        }
        review.check_history();
    }
}

#[test]
fn amendments_that_later_ones_have_undone_take_no_memory_on_a_running_shard() {
    let disk = MemoryDisk::default();
    let shard = ShardStore::open(Arc::new(disk), FOLDER, Schema::default(), Settings::default()).unwrap();
    let apply = |changes: Vec<Change>| {
        shard.apply(Snapshot(shard.applied().0 + 1), prepare(&Schema::default(), &changes)).unwrap();
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {}
        shard.heap_bytes()
    };
    apply((0..1000).map(|id| tagged(&id.to_string(), vec!["mail".into()])).collect());
    let move_to_batch = |batch: u32| {
        let amend = Operation::Amend { remove: vec![batch.to_string()], add: vec![(batch + 1).to_string()] };
        apply((0..1000).map(|id| patch(&id.to_string(), amend.clone())).collect())
    };
    let bytes = Vec::from_iter((0..100).map(move_to_batch));
    let [early, late] = [&bytes[..10], &bytes[10..]].map(|bytes| *bytes.iter().max().unwrap());
    assert!(late < 2 * early, "{late} bytes against {early}");
}

#[test]
fn a_list_that_was_full_for_a_while_keeps_the_amendments_that_filled_it() {
    let mut review = Review::new(0);
    let amend = |remove: &[&str], add: &[&str]| {
        let [remove, add] = [remove, add].map(|words| words.iter().map(|&word| word.to_owned()).collect());
        vec![patch("a", Operation::Amend { remove, add })]
    };
    review.apply(vec![tagged("a", vec!["old".into(); Value::MAX_KEYWORDS - 1])]);
    for changes in [amend(&[], &["cold"]), amend(&[], &["hot"]), amend(&["cold"], &[])] {
        review.apply(changes);
    }
    (0..10).for_each(|_| review.apply(amend(&["dry"], &[])));
    review.save();
    review.check(&review.shard.view(review.shard.applied()));
}

/// The lists have room for only some of the tags, so the order of the amendments decides which get in.
#[test]
fn every_snapshot_of_lists_that_are_often_full_keeps_its_tags_in_their_order() {
    for seed in 0..2 {
        let mut review = Review::new(seed);
        let list = |free: usize| {
            let mut list = vec![String::new(); Value::MAX_KEYWORDS - 2 - free];
            list.extend(["hot", "hot"].map(String::from));
            list
        };
        review.apply(vec![tagged("a", list(1)), tagged("b", vec!["wet".into()])]);
        review.apply(vec![patch("b", Operation::Set(Value::Keywords(list(seed as usize))))]);
        for round in 1..=24 {
            let mut amend = |id| patch(id, Operation::Amend { remove: review.tags(0), add: review.tags(1) });
            let changes = vec![amend("a"), amend("b")];
            review.apply(changes);
            if round % 4 == 0 {
                review.save();
                review.check(&review.shard.view(review.shard.applied()));
            }
        }
        review.shard = open(&review.disk);
        (2..=26).step_by(4).for_each(|at| review.check(&review.shard.view(Snapshot(at))));
    }
}

#[test]
fn amendments_of_a_nearly_full_list_take_no_memory_once_they_are_undone() {
    // The files of the small settings are so small that they are read into memory whole, whatever they hold.
    let settings = Settings { max_segment_bytes: Settings::default().max_segment_bytes, ..Settings::small() };
    let open = |disk: &MemoryDisk| {
        ShardStore::open(Arc::new(disk.clone()), FOLDER, Schema::default(), settings).unwrap()
    };
    let mut review = Review::new(0);
    review.shard = open(&review.disk);
    review.apply(vec![tagged("a", vec!["old".into(); Value::MAX_KEYWORDS - 1])]);
    let mut bytes_after = |batches: Range<u32>| {
        for batch in batches {
            let [remove, add] = [batch, batch + 1].map(|batch| vec![format!("{batch:01000}")]);
            review.apply(vec![patch("a", Operation::Amend { remove, add })]);
        }
        review.save();
        open(&review.disk).heap_bytes()
    };
    let (early, late) = (bytes_after(0..10), bytes_after(10..310));
    assert!(late < early + 300_000, "the amendments stay in memory: {late} bytes against {early}");
}

/// The second purge seems to remove nothing, unless the patches that came after the first are looked at.
#[test]
fn purges_erase_shelved_patches_and_name_their_writes() {
    let mut review = Review::new(0);
    let secret = |id| vec![patch(id, Operation::Set(Value::Keyword("secret".repeat(100))))];
    review.apply(vec![tagged("a", vec!["hot".into()]), tagged("b", vec!["hot".into()])]);
    review.apply(vec![Change::Purge("b".into())]);
    review.save();
    review.apply(secret("a"));
    review.apply(secret("b"));
    review.save();
    review.apply(vec![Change::Purge("a".into()), Change::Purge("b".into())]);
    review.shard.checkpoint().unwrap();
    let shard = open(&review.disk);
    let page = shard.view(Snapshot(5)).history(Snapshot(4), usize::MAX).unwrap();
    assert!([3, 4].iter().all(|&number| page.purged.contains(&Snapshot(number))));
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
    for (path, _) in review.disk.files() {
        let content = review.disk.read(&path).unwrap().unwrap();
        assert!(!content.windows(6).any(|bytes| bytes == b"secret"), "{path}");
    }
}

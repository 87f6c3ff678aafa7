//! What a start, an old snapshot and a search in one matter cost must not grow with other matters' patches.
//! Reading a patch's row allocates, so the allocations show whether that is done.

use std::sync::Arc;

use stats_alloc::Region;
use tideline_index::{Settings, ShardStore, View, prepare};
use tideline_model::{AttributeKind, Change, Edit, Filter, Operation, Patch, Schema, Scope, Snapshot, Value};
use tideline_runtime::{Disk, RealDisk};

use crate::{HEAP, TURN, upsert};

const DOCUMENTS: usize = 20_000;
/// The first so many documents are in a matter of their own.
const OWN: usize = 20;

struct Firm {
    shard: ShardStore,
    disk: Arc<dyn Disk>,
    _folder: tempfile::TempDir,
}

fn schema() -> Schema {
    let attributes = [("matter".to_owned(), AttributeKind::Keyword)].into();
    Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() }
}

fn open(disk: &Arc<dyn Disk>) -> ShardStore {
    ShardStore::open(disk.clone(), "shard", schema(), Settings::default()).unwrap()
}

fn matter(id: usize) -> Value {
    Value::Keyword(if id < OWN { "own" } else { "other" }.into())
}

fn is(attribute: &str, value: Value) -> Filter {
    Filter::In { attribute: attribute.into(), values: [value].into() }
}

fn count(view: &View, filter: &Filter) -> usize {
    view.segments()
        .unwrap()
        .iter()
        .map(|it| it.passing(Some(filter), &|| false).unwrap().len() as usize)
        .sum()
}

fn allocated_by(work: impl FnOnce()) -> usize {
    let region = Region::new(HEAP);
    work();
    region.change().bytes_allocated
}

impl Firm {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
        let firm = Self { shard: open(&disk), disk, _folder: folder };
        firm.apply((0..DOCUMENTS).map(|id| upsert(id, [("matter".to_owned(), matter(id))])));
        firm.save();
        firm
    }

    fn apply(&self, changes: impl Iterator<Item = Change>) -> Snapshot {
        let number = Snapshot(self.shard.applied().0 + 1);
        self.shard.apply(number, prepare(&schema(), &Vec::from_iter(changes))).unwrap();
        number
    }

    fn tag_all(&self, attribute: &str, value: i64) -> Snapshot {
        let edit =
            Arc::new(Edit::new([(attribute.to_owned(), Operation::Set(Value::Integer(value)))].into()));
        self.apply((0..DOCUMENTS).map(|id| Change::Patch(Patch::new(id.to_string().into(), edit.clone()))))
    }

    fn save(&self) {
        self.shard.checkpoint().unwrap();
        while self.shard.merge_once().unwrap() {}
    }

    fn retag(&self, rounds: std::ops::Range<i64>) {
        for round in rounds {
            self.tag_all("round", round);
            self.save();
        }
    }
}

#[test]
fn a_start_does_not_replay_patches_that_later_ones_have_replaced() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let [few, many] = [0..1, 1..10].map(|rounds| {
        firm.retag(rounds);
        allocated_by(|| drop(open(&firm.disk)))
    });
    assert!(many < few + few / 2, "{many} bytes against {few}");
    let shard = open(&firm.disk);
    assert_eq!(count(&shard.view(shard.applied()), &is("round", Value::Integer(9))), DOCUMENTS);
}

#[test]
fn a_tag_takes_a_few_bytes_of_memory() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let before = open(&firm.disk).heap_bytes();
    ["a", "b", "c", "d"].iter().for_each(|name| _ = firm.tag_all(name, 1));
    firm.save();
    for shard in [&firm.shard, &open(&firm.disk)] {
        let each = (shard.heap_bytes() - before) as usize / (4 * DOCUMENTS);
        assert!(each < 12, "{each} bytes for each");
    }
}

#[test]
fn a_matter_pays_only_for_its_own_patches() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let old = firm.tag_all("round", 0);
    firm.retag(1..4);
    let unsaved = firm.tag_all("round", 4);
    let scope = Scope { attribute: "matter".into(), value: matter(0) };
    assert_eq!(count(&firm.shard.view(old), &is("matter", matter(0))), OWN);
    for (snapshot, round) in [(old, 0), (Snapshot(old.0 + 1), 1), (unsaved, 4)] {
        let (view, tagged) = (firm.shard.view(snapshot), is("round", Value::Integer(round)));
        let bytes = allocated_by(|| {
            let in_filter = Filter::And(vec![tagged.clone(), is("matter", matter(0))]);
            assert_eq!(count(&view, &in_filter), OWN);
            assert_eq!(count(&view.within(Some(&scope)), &tagged), OWN);
            let document = view.document(&"7".into()).unwrap().unwrap();
            assert_eq!(document.attributes["round"], Value::Integer(round));
        });
        let for_all = allocated_by(|| assert_eq!(count(&view, &tagged), DOCUMENTS));
        assert!(bytes < for_all / 3, "{bytes} bytes against {for_all} at {snapshot}");
    }
}

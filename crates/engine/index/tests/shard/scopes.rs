//! Reads a large scope's history in pages.

use tideline_index::Settings;
use tideline_model::{Change, DocId, Document, Snapshot, Write};
use tideline_runtime::MemoryDisk;

use crate::world::World;

#[test]
fn the_pages_of_a_scope_have_every_id_although_a_segment_has_two_versions_of_one() {
    let mut world = (0..).map(World::new).find(|it| it.adversary.schema().scoped_by().is_some()).unwrap();
    world.settings = Settings::default();
    let cluster_by = world.adversary.schema().cluster_by.clone().unwrap();
    world.invent(20);
    let mut changes = std::mem::take(&mut world.writes).into_iter().flat_map(|(_, write)| write.changes);
    let scope = changes.find_map(|change| change.document()?.attributes.get(&cluster_by).cloned()).unwrap();
    let ids = Vec::from_iter((0..5000).map(|number| DocId::from(format!("{number:04}"))));
    let upsert = |id: &DocId| {
        let attributes = [(cluster_by.clone(), scope.clone())].into();
        Change::Upsert(Document { id: id.clone(), attributes, ..Document::default() })
    };
    let write = |ids: &[DocId]| Write::new(ids.iter().map(upsert).collect());
    world.writes = vec![(Snapshot(1), write(&ids[..1])), (Snapshot(2), write(&ids))];
    let shard = world.open(&MemoryDisk::default()).unwrap();
    world.replay(&shard);
    shard.checkpoint().unwrap();

    let (view, mut found, mut after) = (shard.view(world.last()), Vec::new(), None);
    loop {
        let page = view.scope_page(&scope, after.as_ref(), usize::MAX, |_, change| Ok(change)).unwrap();
        found.extend(page.histories.iter().map(|history| history[0].1.id().clone()));
        after = page.through_id;
        if after.is_none() {
            break;
        }
    }
    assert!(found == ids, "the pages have {} ids", found.len());
}

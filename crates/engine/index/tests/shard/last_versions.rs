//! Compares `View::standings` and `View::last_version` with a walk through every write, while merges, erasures and
//! restarts move patches to shelves and set idle deletes apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_index::View;
use tideline_model::{
    AccessFilter, Change, DocId, Document, EarlierVersion, ErasedScope, Filter, KeptVersion, LastVersion,
    Past, PastQuery, Patches, Snapshot, Standing, Write,
};
use tideline_postings::{Pacer, run_steps};
use tideline_runtime::MemoryDisk;

use crate::world::World;

/// For each id that has had a document, its last version and the number of its last change.
fn walk(world: &World) -> BTreeMap<DocId, (LastVersion, Snapshot)> {
    let cluster_by = world.adversary.schema().cluster_by.as_deref();
    let mut fates = BTreeMap::new();
    for (number, change) in
        world.writes.iter().flat_map(|it| it.1.changes.iter().map(|change| (it.0, change)))
    {
        let before = fates.get(change.id()).map(|(version, _): &(LastVersion, _)| version.clone());
        let after = match (change, before) {
            (Change::Upsert(document), before) => {
                let (mut earlier, mut past) = (Vec::new(), Past::default());
                if let Some(LastVersion::Kept(kept)) = before {
                    (earlier, past) = (kept.earlier, kept.past);
                    earlier
                        .push(EarlierVersion { upserted: kept.upserted.attributes, patched: kept.patched });
                }
                // No fetch gives the salt away.
                let (upserted, patched) = (Document { salt: None, ..document.clone() }, Patches::default());
                LastVersion::Kept(Box::new(KeptVersion {
                    upserted,
                    patched,
                    earlier,
                    past,
                    is_deleted: false,
                }))
            }
            (Change::Patch(patch), Some(LastVersion::Kept(mut kept))) if !kept.is_deleted => {
                let mut attributes = kept.patched.applied_to(&kept.upserted.attributes);
                patch.edit.apply(&mut attributes);
                let names = patch.edit.operations().map(|(name, _)| name);
                kept.patched.0.extend(names.map(|name| (name.to_owned(), attributes.remove(name))));
                // The states between patches are gone by the time that `past_of` looks.
                kept.past.was_hidden |=
                    patch.edit.operations().any(|it| it.0 == "privileged") && is_privileged(&kept);
                LastVersion::Kept(kept)
            }
            (Change::Delete(_), Some(LastVersion::Kept(kept))) if !kept.is_deleted => {
                LastVersion::Kept(Box::new(KeptVersion { is_deleted: true, ..*kept }))
            }
            (Change::Purge(_), Some(LastVersion::Kept(kept))) => {
                LastVersion::Purged(ErasedScope::of(&kept.upserted, cluster_by))
            }
            (Change::Purge(_), Some(purged)) => purged,
            _ => continue,
        };
        fates.insert(change.id().clone(), (after, number));
    }
    fates
}

fn is_privileged(kept: &KeptVersion) -> bool {
    kept.patched.applied_to(&kept.upserted.attributes).get("privileged")
        == Some(&tideline_model::Value::Boolean(true))
}

fn check_last_version(view: &View, id: &DocId, mut expected: LastVersion, query: &PastQuery) {
    if let LastVersion::Kept(kept) = &mut expected {
        let (past, pace) = (past_of(kept), &mut Pacer::without_limit());
        kept.past = Past::default();
        kept.earlier.clear();
        assert_eq!(run_steps(view.past_of(&kept.upserted, query, pace), &|| false), Ok(past), "{id}");
    }
    assert_eq!(view.last_version(id), Ok(expected), "{id}");
}

/// The past by its definition, for a key that sees nothing privileged.
fn past_of(kept: &KeptVersion) -> Past {
    let mut past = kept.past.clone();
    for (place, version) in kept.earlier.iter().enumerate() {
        let later =
            || kept.earlier[place + 1..].iter().map(|it| &it.upserted).chain([&kept.upserted.attributes]);
        let lasting = version
            .patched
            .0
            .iter()
            .filter(|(name, value)| later().all(|it| it.get(*name) == value.as_ref()));
        past.inherited.extend(lasting.map(|(name, _)| name.clone()));
        past.was_hidden |= [&version.upserted, &version.patched.applied_to(&version.upserted)]
            .iter()
            .any(|it| it.get("privileged") == Some(&tideline_model::Value::Boolean(true)));
    }
    for name in kept.earlier.iter().map(|it| &it.patched).chain([&kept.patched]).flat_map(|it| it.0.keys()) {
        let digests = BTreeSet::from_iter(kept.earlier.iter().map(|it| Past::digest(it.upserted.get(name))));
        past.upserted.insert(name.clone(), digests);
    }
    past
}

/// Returns the standings that it has checked.
fn check(world: &mut World, view: &View) -> Vec<Standing> {
    let fates = walk(world);
    let ids = Vec::from_iter(fates.keys().cloned().chain(["never written".into()]));
    let fate = |id| fates.get(id).cloned().unwrap_or((LastVersion::Missing, Snapshot(0)));
    let values = [tideline_model::Value::Boolean(true)].into();
    let unprivileged = Filter::Not(Box::new(Filter::In { attribute: "privileged".into(), values }));
    let access_filter =
        Some((AccessFilter::new(unprivileged.clone()).unwrap(), Arc::new(world.adversary.schema().clone())));
    ids.iter().for_each(|id| {
        check_last_version(
            view,
            id,
            fate(id).0,
            &PastQuery { access_filter: access_filter.clone(), ..PastQuery::default() },
        )
    });
    let mut checked = Vec::new();
    for filter in [None, Some(&unprivileged)].repeat(8) {
        let since = world.any_snapshot();
        let expected = Vec::from_iter(ids.iter().map(|id| match fate(id) {
            (LastVersion::Purged(scope), last) if filter.is_some() => {
                Standing::Purged { has_changed: last > since, scope }
            }
            (LastVersion::Kept(kept), _) if filter.is_some() && is_privileged(&kept) => Standing::Hidden,
            (_, last) if last > since => Standing::Changed,
            _ => Standing::Unchanged,
        }));
        let found =
            run_steps(view.standings(&ids, since, filter, &mut Pacer::without_limit()), &|| false).unwrap();
        assert_eq!(found, expected, "since {since}, of {ids:?}");
        checked.extend(found);
    }
    checked
}

#[test]
fn a_shard_knows_the_last_change_and_the_last_version_of_every_id() {
    let mut checked = Vec::new();
    for seed in 0..10 {
        let mut world = World::new(seed);
        let disk = MemoryDisk::default();
        let mut shard = world.open(&disk).unwrap();
        let mut purged = vec![DocId::from("never written")];
        for round in 0..6 {
            world.grow(&shard, 2);
            // Most of these have been purged before, so that the purge finds nothing to erase.
            purged.push(world.adversary.id());
            purged.sort_unstable();
            purged.dedup();
            let purge = Write::new(purged.iter().cloned().map(Change::Purge).collect());
            world.writes.push((Snapshot(world.last().0 + 1), purge));
            world.replay(&shard);
            let view = shard.view(world.last());
            checked.extend(check(&mut world, &view));
            shard.checkpoint().unwrap();
            while round % 2 == 0 && shard.erased_through() < world.last() {
                shard.erase_once().unwrap();
            }
            drop(shard);
            shard = world.open(&disk).unwrap();
            let view = shard.view(world.last());
            checked.extend(check(&mut world, &view));
        }
    }
    let kinds = checked.iter().map(std::mem::discriminant);
    assert_eq!(std::collections::HashSet::<_>::from_iter(kinds).len(), 4, "each kind of standing was met");
}

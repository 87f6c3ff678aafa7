//! Checks the scopes' hash chains in the cluster state against those that the acknowledged writes give.
//!
//! The cluster builds them write by write, from homes that replicas look up amid faults. Here they are built id by
//! id from whole histories, as a package's are.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::scope_chain::{BaseSum, Chain, ChainId, Event, ScopeId, Tracer, events_of_document};
use tideline_model::{Change, DocId, Snapshot};
use tideline_state::Collection;

use crate::check::Record;
use crate::clients::COLLECTION;
use crate::cluster::Cluster;

type Histories = BTreeMap<DocId, Vec<(Snapshot, Change)>>;

pub fn check(record: &Record, cluster: &Cluster) -> Result<(), String> {
    let states =
        cluster.machines.values().filter_map(|machine| machine.inspect(|node| node.log.cluster_state()));
    let newest = states.max_by_key(|state| state.position());
    newest
        .iter()
        .flat_map(|state| state.collection(COLLECTION))
        .try_for_each(|it| check_collection(record, it))
}

fn check_collection(record: &Record, collection: &Collection) -> Result<(), String> {
    let Some((chains, (cluster_by, _))) = collection.scope_chains.as_ref().zip(collection.schema.scoped_by())
    else {
        return Ok(());
    };
    let writes = BTreeMap::from_iter(record.writes.iter().map(|it| (it.number, &it.write)));
    let (mut histories, mut scopes) = (Histories::new(), BTreeSet::new());
    for (&number, &write) in writes.range(..=collection.last_write) {
        for change in record.schema.validate_write(write.clone()).expect("it was acknowledged").changes {
            scopes.extend(change.document().and_then(|it| it.attributes.get(cluster_by)).cloned());
            histories.entry(change.id().clone()).or_default().push((number, change));
        }
    }
    for value in scopes.iter().filter(|_| chains.has_bases) {
        let scope = ScopeId::of(value);
        if chains.of_scope(scope).ne(chains_of(
            &mut Tracer::new(&chains.keys),
            (cluster_by, scope),
            &histories,
        )) {
            return Err(format!("the hash chains of the scope {value:?} are not those of its writes"));
        }
    }
    Ok(())
}

fn chains_of(tracer: &mut Tracer, scope: (&str, ScopeId), histories: &Histories) -> BTreeMap<ChainId, Chain> {
    let mut writes = BTreeMap::<(Snapshot, ChainId), BTreeSet<Event>>::new();
    for history in histories.values() {
        for (index, chain, event) in events_of_document(tracer, scope, history) {
            writes.entry((history[index].0, chain)).or_default().insert(event);
        }
    }
    let mut chains = BTreeMap::<ChainId, (BaseSum, Chain)>::new();
    for ((number, id), events) in writes {
        let (base, chain) = chains.entry(id).or_default();
        match number <= tracer.keys.since {
            true => events.iter().for_each(|event| base.add(number, event)),
            false => chain.extend(number, Event::digest_of_all(&events)),
        }
    }
    chains.into_iter().map(|(id, (base, chain))| (id, Chain { base: base.digest(), ..chain })).collect()
}

//! Which nodes a vector search asks, if its coordinator holds every shard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_corpus::Adversary;
use tideline_model::{Scope, Search};
use tideline_protocol::{Frame, Order};
use tideline_search::Settings;

use crate::cluster::{Cluster, SHARDS};

async fn nodes_asked(cluster: &Cluster, search: &Search) -> BTreeSet<u32> {
    let asked = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = asked.clone();
    cluster.tamper(move |packet| {
        seen.lock().extend(matches!(packet.frame, Frame::Order(_, Order::Ask(_))).then_some(packet.to.0));
        packet.pass()
    });
    cluster.check(1, search).await;
    asked.lock().clone()
}

#[tokio::test(start_paused = true)]
async fn a_scan_is_spread_only_if_it_has_many_rows() {
    let has_matters = |&seed: &u64| {
        let schema = Adversary::new(seed).schema().clone();
        schema.cluster_by.as_deref() == Some("matter")
    };
    let seed = (1..).find(has_matters).unwrap();
    // There are over 800 documents, and a slice has 16.
    for (slices_scanned_alone, for_all) in [(25, &[1, 2, 3][..]), (10_000, &[2])] {
        let settings = Settings { slices_scanned_alone, ..Settings::small() };
        let mut cluster = Cluster::with_settings(settings, |_| "", SHARDS, 3, seed, 3).await;
        let search = cluster.vector_search();
        assert_eq!(Vec::from_iter(nodes_asked(&cluster, &search).await), for_all);

        let attribute = cluster.adversary.schema().cluster_by.clone().unwrap();
        let mut sizes = BTreeMap::new();
        for live in cluster.history.live(*cluster.snapshots.last().unwrap()) {
            let Some(value) = live.document.attributes.get(&attribute) else { continue };
            sizes.entry(value.key().to_vec()).or_insert((0, value.clone())).0 += 1;
        }
        let short = sizes.into_iter().filter(|(key, _)| key.len() < 32).map(|(_, matter)| matter);
        let (_, value) = short.min_by_key(|&(size, _)| size).unwrap();
        let scope = Some(Scope { attribute: String::new(), value });
        // The second time, the segments know how large the matter is.
        for _ in 0..2 {
            assert_eq!(
                nodes_asked(&cluster, &Search { scope: scope.clone(), ..search.clone() }).await,
                [2].into()
            );
        }
    }
}

//! The frames that a scan ends with. The proof repairs most mistakes here, so searches don't show them.

use tideline_model::{RankKey, ShardHits, ShardId};
use tideline_protocol::{NodeScan, Pruning, Reply};

use crate::world::{key, one_shard_request};

const PAGE: usize = 2;

fn at(score: u8) -> RankKey {
    key(score.into(), "id")
}

fn scan(pruning: Pruning, advice: &[u8]) -> NodeScan {
    let ask = one_shard_request(pruning);
    let mut scan = NodeScan::new(Default::default(), &ask, 10);
    advice.iter().for_each(|&score| scan.advise(&at(score)));
    scan
}

fn advised(advice: &[u8]) -> NodeScan {
    scan(Pruning::Advised { cutoff: None, shards: 1, is_streamed: true }, advice)
}

/// The hits in each frame, and the floor, for a shard that found the scores 8, 6, 4 and 2.
fn end(scan: &NodeScan, floor: Option<u8>) -> (Vec<usize>, Option<RankKey>) {
    let found = ShardHits { hits: [8, 6, 4, 2].map(at).into(), floor: floor.map(at), count: None };
    let replies = scan.end(ShardId(0), found, Default::default(), Default::default(), PAGE);
    let pages = Vec::from_iter(replies.iter().map(|reply| match reply {
        Reply::Hits(_, hits, _) | Reply::Ended(_, hits, _) => hits.len(),
        other => panic!("{other:?}"),
    }));
    let Some(Reply::Ended(.., ending)) = replies.last() else { panic!("{replies:?}") };
    assert_eq!(ending.hits as usize, pages.iter().sum::<usize>());
    (pages, ending.floor.clone())
}

#[test]
fn the_highest_advice_holds_but_not_for_a_repair() {
    assert_eq!(advised(&[3, 5, 4]).cutoff(), Some(&at(5)));
    assert_eq!(scan(Pruning::Proven(Some(at(1))), &[5]).cutoff(), Some(&at(1)));
}

#[test]
fn a_cutoff_becomes_the_floor_only_if_it_withholds_a_hit() {
    assert_eq!(end(&advised(&[2]), None), (vec![2, 2], None));
    assert_eq!(end(&advised(&[4]), None), (vec![2, 1], Some(at(4))));
    assert_eq!(end(&advised(&[4]), Some(1)), (vec![2, 1], Some(at(4))));
}

#[test]
fn no_hit_after_the_scans_own_floor_is_sent() {
    assert_eq!(end(&advised(&[4]), Some(7)), (vec![1], Some(at(7))));
}

#[test]
fn a_repair_is_one_frame() {
    assert_eq!(end(&scan(Pruning::Proven(None), &[]), None), (vec![4], None));
}

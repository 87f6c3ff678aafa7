use rayon::prelude::*;
use tideline_sim::run;

#[test]
fn every_promise_holds_on_300_seeds() {
    let failures: Vec<String> = (0..300).into_par_iter().filter_map(|seed| run(seed).err()).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_seed_replays_exactly() {
    (0..12).into_par_iter().for_each(|seed| assert_eq!(run(seed), run(seed), "seed {seed}"));
}

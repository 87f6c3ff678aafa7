//! Replays the fuzzers' seeds. Every input that ever found a bug is among them.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

#[test]
fn no_seed_causes_a_panic() {
    // The runtime would keep quiet about a panic in one of the node's tasks.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        HAS_PANICKED.store(true, Ordering::Relaxed);
        report(panic);
    }));
    tideline_fuzz::wire_seeds().iter().for_each(|seed| tideline_fuzz::wire(seed));
    tideline_fuzz::segment(&[]);
    tideline_fuzz::blocks(&[]);
    tideline_fuzz::disk(&[]);
    replay("archive", tideline_fuzz::archive);
    replay("blocks", tideline_fuzz::blocks);
    replay("disk", tideline_fuzz::disk);
    replay("package", tideline_fuzz::package);
    replay("production", tideline_fuzz::production);
    replay("http", tideline_fuzz::http);
    replay("expression", tideline_fuzz::expression);
    replay("wire", tideline_fuzz::wire);
    replay("segment", tideline_fuzz::segment);
    assert!(!HAS_PANICKED.load(Ordering::Relaxed));
}

fn replay(target: &str, run: fn(&[u8])) {
    for seed in
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/seeds").join(target)).unwrap()
    {
        let path = seed.unwrap().path();
        println!("{}", path.display());
        run(&fs::read(path).unwrap());
    }
}

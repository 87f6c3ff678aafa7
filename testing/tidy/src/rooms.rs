//! Checks that the crates of a node do no work without a limit on its memory.

use std::fs;
use std::path::Path;

use crate::crates_in;

/// These have the functions for tests and for offline checks, which take a closure that cancels them.
const WRAPPERS: [&str; 5] = [
    "model/src/held.rs",
    "model/src/steps.rs",
    "model/src/highlight/mod.rs",
    "postings/src/matching/mod.rs",
    "index/src/selection.rs",
];

fn check(path: &Path) {
    if path.file_stem().is_some_and(|name| name == "tests") {
        return;
    }
    if path.is_dir() {
        return fs::read_dir(path).unwrap().for_each(|entry| check(&entry.unwrap().path()));
    }
    let text = if path.extension().is_some_and(|it| it == "rs") {
        fs::read_to_string(path).unwrap()
    } else {
        return;
    };
    let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
    let is_wrapper = WRAPPERS.iter().any(|it| path.ends_with(it));
    assert!(
        is_wrapper || !code.contains("::without_limit"),
        "{path:?} must take its room from the node's memory"
    );
    for line in code.lines().filter(|line| line.contains("&|| false")) {
        assert!(line.contains("run_steps("), "{path:?} calls a function that is meant for tests: {line}");
    }
}

#[test]
fn only_tests_get_a_room_without_a_limit() {
    let below_the_api = ["crates/core", "crates/engine", "crates/cluster"].into_iter().flat_map(crates_in);
    let server = crates_in("crates/api").into_iter().filter(|folder| folder.ends_with("server"));
    below_the_api.chain(server).for_each(|folder| check(&folder.join("src")));
}

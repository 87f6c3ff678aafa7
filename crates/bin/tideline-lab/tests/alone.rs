//! `tideline-lab` without the server beside it. The tests that need both programs are in the
//! `tideline` crate, where Cargo makes sure that the server under test is up to date.

use std::path::Path;
use std::process::Command;

#[test]
fn a_local_cluster_without_the_server_says_which_program_is_missing() {
    let program = Path::new(env!("CARGO_BIN_EXE_tideline-lab"));
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let alone = folder.path().join("tideline-lab");
    std::fs::hard_link(program, &alone).unwrap();

    let output = Command::new(alone).arg("bench").env_remove("TIDELINE_PROGRAM").output().unwrap();

    let printed = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success());
    assert!(printed.contains("/tideline, which is missing"), "{printed}");
}

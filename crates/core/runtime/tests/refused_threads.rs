//! This test lowers a limit of the whole process, so it has a program of its own.

#![cfg(target_os = "linux")]

use rustix::process::{Resource, Rlimit, Uid, geteuid, setrlimit};
use tideline_runtime::{BULK_BYTES, keep_a_bulk_thread, spawn_sized};

const NOBODY: u32 = 65_534;

#[tokio::test]
async fn bulk_work_goes_on_when_the_system_refuses_threads() {
    keep_a_bulk_thread();
    setrlimit(Resource::Nproc, Rlimit { current: Some(0), maximum: Some(0) }).unwrap();
    // The limit doesn't bind root.
    if geteuid().is_root() && rustix::thread::set_thread_uid(Uid::from_raw(NOBODY)).is_err() {
        return eprintln!("skipped: this root can't become another user");
    }
    let jobs = [1, 2, 3].map(|number| spawn_sized(BULK_BYTES, move || number));
    for (job, number) in jobs.into_iter().zip(1..) {
        assert_eq!(job.await.unwrap(), number);
    }
}

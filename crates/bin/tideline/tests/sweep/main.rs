//! The sweep: whatever grows with a request or with the data must be reserved, take work in proportion, and let other
//! requests go on.
//!
//! Each case runs at some size and at eight times that, which is three doublings. Only the growth is judged, so buffers
//! of a fixed size don't count. The tests print every cost. `requests` doubles what the limits name, and `data` what a
//! node holds. `batches` crosses the second with many searches at once.

mod batches;
mod data;
mod driver;
mod measured;
mod requests;

use std::time::Duration;

use serde_json::Value;

use crate::driver::Driver;
use crate::measured::Cost;

const GROWTH: usize = 8;
/// The work may triple with each doubling. Work in proportion gives 8, and a square 64.
const MOST_WORK_GROWTH: u32 = 27;
/// A node's own timers, and the pieces of a fixed size in which work is done, stay below these.
const SPARE_BYTES: u64 = 6 << 20;
const SPARE_ALLOCATIONS: u64 = 200_000;
const SPARE_CPU: Duration = Duration::from_millis(300);

/// The ways in which a case can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Flaw {
    Unreserved,
    /// Its allocations grow too fast, or its CPU time does, which is the only count of work that allocates nothing.
    Work,
    /// Over half of its work is one stretch on the async thread.
    Stall,
}

fn flaws([small, large]: [Cost; 2], spare_bytes: u64) -> Vec<Flaw> {
    let unreserved = |cost: Cost| cost.peak_bytes.saturating_sub(cost.reserved_bytes);
    let has_too_much_work = large.allocations
        > u64::from(MOST_WORK_GROWTH) * small.allocations + SPARE_ALLOCATIONS
        || large.cpu > MOST_WORK_GROWTH * small.cpu + SPARE_CPU;
    let all = [
        (Flaw::Unreserved, unreserved(large) > unreserved(small) + spare_bytes),
        (Flaw::Work, has_too_much_work),
        (Flaw::Stall, large.stall > large.cpu / 2 + SPARE_CPU),
    ];
    all.into_iter().filter(|it| it.1).map(|it| it.0).collect()
}

/// Prints each case's costs, and fails if any has a flaw.
fn judge(cases: impl IntoIterator<Item = (String, [Cost; 2])>) {
    judge_sparing(SPARE_BYTES, cases);
}

fn judge_sparing(spare_bytes: u64, cases: impl IntoIterator<Item = (String, [Cost; 2])>) {
    let mut flawed = Vec::new();
    for (name, costs) in cases {
        let [peak, reserved] = [costs.map(|it| it.peak_bytes >> 10), costs.map(|it| it.reserved_bytes >> 10)];
        let [cpu, stall] = [costs.map(|it| it.cpu.as_millis()), costs.map(|it| it.stall.as_millis())];
        let (allocations, flaws) = (costs.map(|it| it.allocations), flaws(costs, spare_bytes));
        println!(
            "{name}: {peak:?} KiB of {reserved:?}, {allocations:?} allocations, {cpu:?} ms, stalls {stall:?} {flaws:?}"
        );
        flawed.extend((!flaws.is_empty()).then_some((name, flaws)));
    }
    assert!(flawed.is_empty(), "flaws: {flawed:?}");
}

impl Driver {
    /// The cost of one request that must get this status.
    fn measure(&mut self, key: &str, route: &str, body: &Value, expected: u16) -> Cost {
        self.cost();
        let (status, answer) = self.send(key, route, body);
        let beginning = String::from_utf8_lossy(&answer[..answer.len().min(400)]).into_owned();
        assert!(status == expected || (status, expected) == (201, 200), "{route}: {status} {beginning}");
        self.cost()
    }
}

/// The routes with a body that no case has, each with the reason.
const NOT_SWEPT: [(&str, &str); 8] = [
    ("/v1/cluster/", "its body is a number, or names nodes"),
    ("/v1/collections/{name}/replicas", "its body is a number"),
    ("/v1/collections/{name}/holds", "its body is one value"),
    ("/v1/collections/{name}/embed", "it needs a model, and the model does the work"),
    ("/v1/collections/{name}/shards", "a split is background work"),
    ("/v1/grants", "a grant is read as a key is, and needs an identity provider"),
    ("/v1/backup/", "it needs an archive"),
    ("/v1/restore/", "it needs an archive"),
];
/// These work on archives and seals, in the pieces that `tests/test_large_restores.py` checks.
const OF_ARCHIVES: [&str; 6] = ["backup/", "restore", "seal/", "idempotency", "close", "open"];

#[test]
fn every_route_with_a_body_is_swept_or_says_why_not() {
    let description = Driver::start().must("GET /openapi.json", Value::Null);
    let swept = Vec::from_iter(requests::routes().chain(data::routes()));
    for (path, methods) in description["paths"].as_object().unwrap() {
        let tail = path.strip_prefix("/v1/collections/{name}/").unwrap_or_default();
        let is_left_out = NOT_SWEPT.iter().any(|it| path.starts_with(it.0))
            || OF_ARCHIVES.iter().any(|it| tail.starts_with(it));
        for (method, _) in methods.as_object().unwrap().iter().filter(|it| it.1.get("requestBody").is_some())
        {
            let fits = |route: &&str| {
                let (verb, own) = route.split_once(' ').unwrap();
                let own =
                    if own.starts_with('/') { own.to_owned() } else { format!("/v1/collections/{own}") };
                let mut parts = path.split('/').zip(own.split('/'));
                verb.eq_ignore_ascii_case(method)
                    && path.split('/').count() == own.split('/').count()
                    && parts.all(|(pattern, part)| pattern == part || pattern.starts_with('{'))
            };
            assert!(is_left_out || swept.iter().any(fits), "no case has {method} {path}");
        }
    }
}

//! `explain` and term reports, against the reference.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tideline_model::{ErrorCode, Filter, Match, Partition, Report, Subject, TermReport};
use tideline_protocol::{Frame, Order, Task};
use tideline_search::Options;
use tideline_transport::decode;

use crate::cluster::{CASES, Cluster};

#[tokio::test(start_paused = true)]
async fn reports_equal_the_reference_at_any_snapshot_also_when_they_take_several_partitions() {
    let partitions = Arc::new(AtomicUsize::new(0));
    for seed in 0..12 {
        let mut cluster = Cluster::start(seed, 2).await;
        let seen = partitions.clone();
        cluster.tamper(move |packet| {
            if let Frame::Order(_, Order::Ask(ask)) = packet.content()
                && let Some(Task::Terms(asked)) = decode(&ask.task)
            {
                seen.fetch_add(usize::from(asked.partition != Partition::WHOLE), Ordering::Relaxed);
            }
            packet.pass()
        });
        for n in 0..60 {
            let snapshot = (n % 3 == 0).then(|| cluster.snapshots[n % cluster.snapshots.len()]);
            let report = Report { snapshot, ..cluster.adversary.report() };
            let searcher = &cluster.nodes[n % 3].searcher;
            let reported = searcher.report(CASES, report.clone(), Options::default()).await.unwrap();
            let snapshot = snapshot.unwrap_or(*cluster.snapshots.last().unwrap());
            assert_eq!(reported.snapshot, snapshot);
            assert_eq!(
                reported.figures,
                cluster.history.report(&report, snapshot),
                "seed {seed}: {report:?}"
            );
        }
    }
    assert!(partitions.load(Ordering::Relaxed) > 0, "no report was divided");
}

#[tokio::test(start_paused = true)]
async fn a_term_report_without_room_is_overloaded_and_runs_once_there_is_some() {
    let cluster = Cluster::start(0, 2).await;
    let terms =
        TermReport { terms: vec![Match::parse("bid").unwrap()], filter: None, family: None, split: None };
    let report = Report { subject: Subject::Terms(terms), within: None, scope: None, snapshot: None };
    let ask = || cluster.nodes[0].searcher.report(CASES, report.clone(), Options::default());
    cluster.nodes.iter().for_each(|node| node.env.memory.set_limit(1));
    assert_eq!(ask().await.unwrap_err().code, ErrorCode::Overloaded);
    cluster.nodes.iter().for_each(|node| node.env.memory.set_limit(u64::MAX));
    ask().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_report_with_a_filter_on_one_matter_lists_only_its_relatives_and_has_the_same_figures() {
    let narrowed = Arc::new(AtomicUsize::new(0));
    for seed in 0..3 {
        let mut cluster = Cluster::start(seed, 2).await;
        let seen = narrowed.clone();
        cluster.tamper(move |packet| {
            if let Frame::Order(_, Order::Ask(ask)) = packet.content()
                && let Some(Task::Terms(asked)) = decode(&ask.task)
            {
                seen.fetch_add(asked.within.iter().flat_map(Filter::all_related).count(), Ordering::Relaxed);
            }
            packet.pass()
        });
        for _ in 0..60 {
            let mut report = Report { scope: None, ..cluster.adversary.report() };
            let (Subject::Terms(terms), Some(scope)) = (&mut report.subject, cluster.adversary.scope())
            else {
                continue;
            };
            let own = Filter::In { attribute: scope.attribute, values: [scope.value].into() };
            terms.filter = Some(Filter::And(terms.filter.take().into_iter().chain([own]).collect()));
            let reported = cluster.nodes[0].searcher.report(CASES, report.clone(), Options::default()).await;
            let expected = cluster.history.report(&report, *cluster.snapshots.last().unwrap());
            assert_eq!(reported.unwrap().figures, expected, "seed {seed}: {report:?}");
        }
    }
    assert!(narrowed.load(Ordering::Relaxed) > 0);
}

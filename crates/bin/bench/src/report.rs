//! Prints the benchmark's report: its setup, each step, and a table by class of search.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use tideline_corpus::Mix;

use crate::Bench;
use crate::cost::CLASS_SEARCHES_AT_ONCE;
use crate::traffic::{Latency, RateStep, SearchRecord};
use crate::workload::{Class, Workload};

pub async fn print_setup(bench: &Bench, cores: f64) -> Result<()> {
    let Bench { target, workload, writes_per_second, step, .. } = bench;
    let corpus = bench.corpus.settings();
    let largest = workload.collection(&target.collection, Some(0));
    let collection = target.with_retries(0, |node| node.collection(&largest)).await?;
    println!(
        "corpus   {} documents, {} dimensions, {} words on average, {:?}, seed {}",
        corpus.documents, corpus.dimensions, corpus.words, corpus.shape, corpus.seed
    );
    println!(
        "cluster  {} nodes, {cores} cores, {} shards, {} replicas of each",
        target.node_count(),
        collection.shards,
        collection.replicas
    );
    let (searches, writes) = match workload {
        Workload::Ranked(mix) => (shares(mix), "small writes"),
        Workload::Day(firm) => (format!("a day of review in {} matters", firm.matters()), "fetches and tags"),
    };
    println!("mix      {searches}; {writes_per_second} {writes} a second; {step:?} a step\n");
    Ok(())
}

fn shares(mix: &Mix) -> String {
    let kinds: Vec<_> = mix.kinds.iter().map(|(kind, share)| format!("{}={share}", kind.name())).collect();
    let depths: Vec<_> = mix.depths.iter().map(|(k, share)| format!("{k}={share}")).collect();
    format!("{}; k {}; {}% in one matter", kinds.join(","), depths.join(","), mix.in_one_matter_percent)
}

pub fn print_step(step: &RateStep) {
    let latencies = Latencies::of(step.searches.iter().map(|search| &search.outcome));
    println!(
        "offered {:>8.1}/s  achieved {:>8.1}/s  p50 {:>6} ms  p99 {:>6} ms  missed {:>5} of {:<6} {}{}{}",
        step.rate,
        step.achieved(),
        latencies.percentile(50),
        latencies.percentile(99),
        step.misses(),
        step.searches.len(),
        if step.passed() { "pass" } else { "FAIL" },
        failures("searches", step.searches.iter().map(|search| &search.outcome)),
        failures("writes", step.writes.iter()),
    );
}

pub fn print_classes(step: &RateStep, cpu_by_class: &BTreeMap<Class, f64>) {
    let mut classes = BTreeMap::<Class, Vec<&SearchRecord>>::new();
    for search in &step.searches {
        classes.entry(search.class).or_default().push(search);
    }
    println!("\n{:<27}searches  missed   p50 ms   p99 ms   CPU ms      bytes     hits  repairs", "class");
    for (class, searches) in &classes {
        print_row(&class.to_string(), searches, cpu_by_class.get(class).copied());
    }
    let cpu = step.cpu_seconds.map(|seconds| seconds / step.searches.len() as f64);
    print_row("all", &step.searches.iter().collect::<Vec<_>>(), cpu);
    println!(
        "CPU is of all nodes, for one search: a class's alone, {CLASS_SEARCHES_AT_ONCE} at a time; `all` in the mix, with \
         the writes.\nBytes and hits are what shards sent to the coordinator for one search.\n"
    );
}

fn print_row(name: &str, searches: &[&SearchRecord], cpu_seconds: Option<f64>) {
    let latencies = Latencies::of(searches.iter().map(|search| &search.outcome));
    let answered = searches.iter().filter(|search| search.outcome.is_ok()).count().max(1) as u64;
    println!(
        "{name:<27}{:>8} {:>7} {:>8} {:>8} {:>8} {:>10} {:>8} {:>8}",
        searches.len(),
        searches.iter().filter(|search| search.is_miss()).count(),
        latencies.percentile(50),
        latencies.percentile(99),
        milliseconds(cpu_seconds),
        searches.iter().map(|search| search.bytes).sum::<u64>() / answered,
        searches.iter().map(|search| search.hits).sum::<u64>() / answered,
        searches.iter().map(|search| search.repairs).sum::<u32>(),
    );
}

/// Formats a time in milliseconds, or a dash if there is none.
pub fn milliseconds(seconds: Option<f64>) -> String {
    seconds.map_or("-".to_owned(), |seconds| format!("{:.2}", seconds * 1e3))
}

pub fn print_summary(step: &RateStep) {
    if !step.writes.is_empty() {
        let latencies = Latencies::of(step.writes.iter());
        let median = latencies.percentile(50);
        let p99 = latencies.percentile(99);
        println!("{} writes: p50 {median} ms, p99 {p99} ms", step.writes.len());
    }
    if let Some(seconds) = step.cpu_seconds {
        println!("the nodes kept {:.1} cores busy", seconds / step.elapsed.as_secs_f64());
    }
}

pub fn print_phases(step: &RateStep) {
    let mut sums = BTreeMap::<&str, f64>::new();
    for (phase, &ms) in step.searches.iter().flat_map(|search| &search.phases) {
        *sums.entry(phase).or_default() += f64::from(ms);
    }
    let answered = step.searches.iter().filter(|search| search.outcome.is_ok()).count() as f64;
    let means = Vec::from_iter(sums.iter().map(|(phase, sum)| format!("{phase} {:.2}", sum / answered)));
    if !means.is_empty() {
        println!("mean ms by phase: {}", means.join(", "));
    }
}

pub fn print_checked(checked: usize) {
    match checked {
        0 => println!("no answer was checked against the reference"),
        _ => println!("{checked} answers checked against the reference: same ids, order and score bits"),
    }
}

pub fn print_headline(step: &RateStep, cores: f64) {
    let p99 = Latencies::of(step.searches.iter().map(|search| &search.outcome)).percentile(99);
    let rate = step.achieved();
    println!(
        "{rate:.1} searches a second on {cores} cores at p99 {p99} ms: {:.2} searches/s per core",
        rate / cores
    );
}

/// Latencies in ascending order. A request without an answer counts as slower than every one that
/// had an answer.
struct Latencies(Vec<Duration>);

impl Latencies {
    fn of<'a>(outcomes: impl Iterator<Item = &'a Latency>) -> Self {
        let mut latencies: Vec<_> =
            outcomes.map(|outcome| *outcome.as_ref().unwrap_or(&Duration::MAX)).collect();
        latencies.sort_unstable();
        Self(latencies)
    }

    /// A percentile in milliseconds, by the nearest-rank method.
    fn percentile(&self, percent: usize) -> String {
        match self.0.get((self.0.len() * percent).div_ceil(100).saturating_sub(1)) {
            None => "-".to_owned(),
            Some(&Duration::MAX) => "never".to_owned(),
            Some(latency) => format!("{:.1}", latency.as_secs_f64() * 1e3),
        }
    }
}

fn failures<'a>(what: &str, outcomes: impl Iterator<Item = &'a Latency>) -> String {
    let mut counts = BTreeMap::<&str, usize>::new();
    for why in outcomes.filter_map(|outcome| outcome.as_ref().err()) {
        *counts.entry(why).or_default() += 1;
    }
    counts.iter().map(|(why, count)| format!("; {count} {what}: {why}")).collect()
}

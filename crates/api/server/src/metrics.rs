//! The metrics behind `/metrics`. Requests are counted as they end. Everything else is read from the
//! node at the moment that it is scraped, so the other crates need not know about Prometheus.

use std::sync::Mutex;
use std::time::Duration;

use num_traits::AsPrimitive;
use prometheus::core::Collector;
use prometheus::proto::MetricFamily;
use prometheus::{
    Counter, Gauge, GaugeVec, Histogram, HistogramOpts, HistogramVec, IntCounterVec, IntGauge, IntGaugeVec,
    Opts, Registry, TextEncoder,
};
use rustix::process::{Resource, getrlimit};
use rustix::time::{ClockId, clock_gettime};
use tideline_model::ErrorCode;
use tideline_node::Node;
use tideline_replication::ReplicaPhase;
use tideline_runtime::{DiskReads, Maps, Purpose};
use tideline_scheduler::{Demand, RequestContext};

use crate::audit::AuditLog;
use crate::busiest::{Busiest, Consumer};

const LATENCY_BUCKETS_SECONDS: [f64; 14] =
    [0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0, 30.0];

/// The metrics that are updated as requests are served.
pub struct Metrics {
    registry: Registry,
    latency: HistogramVec,
    /// One histogram for each phase, indexed by the phase's number.
    phases: Vec<Histogram>,
    errors: IntCounterVec,
    in_flight: IntGauge,
    /// Of collections, and of keys.
    busiest: Mutex<[Busiest; 2]>,
}

/// Counts one request as running until this is dropped, which also happens if the client hangs up.
pub struct InFlight<'a>(&'a IntGauge);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.dec();
    }
}

impl Metrics {
    pub fn new() -> Self {
        Self::register().expect("metric names are valid and distinct")
    }

    fn register() -> prometheus::Result<Self> {
        let latency =
            HistogramOpts::new("tideline_request_duration_seconds", "Time to answer or refuse a request");
        let latency =
            HistogramVec::new(latency.buckets(LATENCY_BUCKETS_SECONDS.into()), &["method", "route"])?;
        let errors = IntCounterVec::new(
            Opts::new("tideline_errors_total", "Requests that failed"),
            &["route", "code"],
        )?;
        let in_flight = IntGauge::new("tideline_requests_in_flight", "HTTP requests being handled")?;
        let by_phase = HistogramOpts::new("tideline_phase_seconds", "A request's time in one phase or queue");
        let by_phase = HistogramVec::new(by_phase.buckets(LATENCY_BUCKETS_SECONDS.into()), &["phase"])?;
        let phases =
            tideline_scheduler::Phase::ALL.map(|(_, name)| by_phase.with_label_values(&[name])).into();
        let registry = Registry::new();
        registry.register(Box::new(by_phase))?;
        registry.register(Box::new(latency.clone()))?;
        registry.register(Box::new(errors.clone()))?;
        registry.register(Box::new(in_flight.clone()))?;
        Ok(Self { registry, latency, phases, errors, in_flight, busiest: Mutex::default() })
    }

    pub fn begin_request(&self) -> InFlight<'_> {
        self.in_flight.inc();
        InFlight(&self.in_flight)
    }

    pub fn end_request(&self, method: &str, route: &str, took: Duration, error: Option<ErrorCode>) {
        self.latency.with_label_values(&[method, route]).observe(took.as_secs_f64());
        if let Some(code) = error {
            self.errors.with_label_values(&[route, &code_name(code)]).inc();
        }
    }

    pub fn count_phases(&self, context: &RequestContext, Consumer { collection, key }: &Consumer) {
        let cpu = context.time_in(tideline_scheduler::Phase::Cpu);
        if !cpu.is_zero() {
            let mut busiest = self.busiest.lock().expect("a panic ends the process");
            let named = busiest.iter_mut().zip([collection, key]).filter(|(_, name)| !name.is_empty());
            named.for_each(|(busiest, name)| busiest.add(name, cpu));
        }
        for (phase, time) in context.phases() {
            self.phases[phase as usize].observe(time.as_secs_f64());
        }
    }

    /// The busiest collections and the busiest keys, each with the cores that it has lately used.
    pub fn busiest(&self) -> [Vec<(String, f64)>; 2] {
        self.busiest.lock().expect("a panic ends the process").each_mut().map(Busiest::top)
    }

    pub fn render(&self, node: &Node, audit: Option<&AuditLog>) -> String {
        let mut scrape = Scrape(self.registry.gather());
        scrape.process(node);
        scrape.searches(node);
        scrape.busiest(self.busiest());
        scrape.cluster(node);
        scrape.replicas(node);
        scrape.splits(node);
        scrape.resources(node);
        scrape.failures(node);
        if let Some(Ok(bytes)) = audit.map(AuditLog::room_bytes) {
            scrape.put("tideline_audit_room_bytes", bytes, "How much more the audit log may grow");
        }
        TextEncoder.encode_to_string(&scrape.0).expect("every family has a name and a sample")
    }
}

/// The code as it is written in an error's JSON.
pub fn code_name(code: ErrorCode) -> String {
    serde_json::json!(code).as_str().expect("a code is a string").to_owned()
}

/// The metrics of one scrape. Those that are read from the node are added to it as plain samples.
struct Scrape(Vec<MetricFamily>);

impl Scrape {
    /// Adds a metric without labels. By Prometheus's convention, it is a counter if its name ends in
    /// `_total`, and otherwise a gauge.
    fn put(&mut self, name: &str, value: impl AsPrimitive<f64>, help: &str) {
        if name.ends_with("_total") {
            let counter = Counter::new(name, help).expect("the name is valid");
            counter.inc_by(value.as_());
            self.0.extend(counter.collect());
        } else {
            let gauge = Gauge::new(name, help).expect("the name is valid");
            gauge.set(value.as_());
            self.0.extend(gauge.collect());
        }
    }

    /// The library's own `ProcessCollector` is not used, because it counts CPU time in whole seconds,
    /// and `tideline bench` measures steps that are shorter than one.
    fn process(&mut self, node: &Node) {
        let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
        self.put("process_cpu_seconds_total", cpu.as_secs_f64(), "User and system CPU time");
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        self.put("tideline_machine_cores", cores, "Cores that this process may run on");
        self.put("tideline_cores", node.replication.cores().min(cores), "Cores that this node works on");
        let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
        if let Some(pages) = statm.split(' ').nth(1).and_then(|pages| pages.parse::<usize>().ok()) {
            self.put("process_resident_memory_bytes", pages * rustix::param::page_size(), "Resident memory");
        }
    }

    /// The resources that a node can run out of. `docs/reference/limits.md` lists them.
    fn resources(&mut self, node: &Node) {
        let memory = &node.env.memory;
        let maps = Maps::now();
        self.put("tideline_memory_used_bytes", memory.used_bytes(), "Memory in the node's account");
        self.put(
            "tideline_memory_limit_bytes",
            memory.limit_bytes(),
            "The memory limit; writes stop at 3/4 of it",
        );
        let reserved = Opts::new("tideline_memory_reserved_bytes", "Memory that running work has reserved");
        let reserved = IntGaugeVec::new(reserved, &["purpose"]).expect("the name is valid");
        for (purpose, name) in Purpose::ALL {
            reserved.with_label_values(&[name]).set(memory.reserved_bytes(purpose) as i64);
        }
        self.0.extend(reserved.collect());
        let reads = DiskReads::so_far();
        self.put("tideline_disk_reads_total", reads.count, "Reads of segments that missed the page cache");
        self.put("tideline_disk_read_bytes_total", reads.bytes, "The bytes that those reads asked for");
        self.put("tideline_maps", maps.in_use, "Files that are mapped");
        self.put("tideline_maps_limit", maps.limit, "The limit on maps; writes stop at 7/8 of it");
        if let Ok(bytes) = node.env.disk.free_bytes() {
            self.put("tideline_disk_free_bytes", bytes, "Free space on the data folder's disk");
        }
        let longest =
            node.log.cluster_state().shards().map(|(_, shard)| shard.pending.len()).max().unwrap_or(0);
        self.put(
            "tideline_longest_write_queue",
            longest,
            "The most writes of a shard that the log still holds",
        );
        if let Some(limit) = getrlimit(Resource::Nofile).current {
            self.put("process_max_fds", limit, "File descriptors that the process may open");
        }
        let count = |folder| std::fs::read_dir(folder).map(Iterator::count);
        if let Ok(descriptors) = count("/proc/self/fd") {
            self.put("process_open_fds", descriptors, "Open file descriptors");
        }
        if let Ok(threads) = count("/proc/self/task") {
            self.put("process_threads", threads, "Threads of the process");
        }
    }

    fn busiest(&mut self, tops: [Vec<(String, f64)>; 2]) {
        let families =
            [("tideline_busiest_collection_cores", "collection"), ("tideline_busiest_key_cores", "key")];
        for ((family, label), top) in families.into_iter().zip(tops).filter(|(_, top)| !top.is_empty()) {
            let help = "The cores, on all nodes together, that its recent requests to this node have used";
            let cores = GaugeVec::new(Opts::new(family, help), &[label]).expect("the names are valid");
            top.iter().for_each(|(name, used)| cores.with_label_values(&[name]).set(*used));
            self.0.extend(cores.collect());
        }
    }

    fn failures(&mut self, node: &Node) {
        let mut counts = node.env.failures.counts();
        // Prometheus sees no increase in a series that begins at 1, so those that alerts read start at 0.
        for task in ["catch_up", "checkpoint", "erase", "merge"] {
            for code in [ErrorCode::DiskFull, ErrorCode::MemoryFull] {
                counts.entry((task, code)).or_default();
            }
        }
        let options = Opts::new("tideline_background_failures_total", "Errors of background tasks");
        let failures = IntCounterVec::new(options, &["task", "code"]).expect("the names are valid");
        for ((task, code), count) in counts {
            failures.with_label_values(&[task, &code_name(code)]).inc_by(count);
        }
        self.0.extend(failures.collect());
    }

    fn searches(&mut self, node: &Node) {
        let counters = node.searcher.counters();
        self.put(
            "tideline_searches_running",
            counters.running_searches,
            "Searches that this node coordinates",
        );
        self.put("tideline_searches_waiting", counters.waiting_searches, "Searches in the admission queue");
        let admission = &node.searcher.admission;
        let waiting_writes = admission.waiting(Demand::Write { bytes: 0 });
        self.put("tideline_writes_waiting", waiting_writes, "Writes in the admission queue");
        let wait = admission.mean_wait().as_secs_f64();
        self.put("tideline_search_wait_seconds", wait, "The mean wait that admission steers by");
        self.put(
            "tideline_turns_waiting",
            node.engine.scheduler().waiting_turns(),
            "Tasks in the scheduler's queue",
        );
        self.put("tideline_scan_queue_depth", counters.running_scans, "Shard scans waiting or running here");
        self.put("tideline_repairs_total", counters.repairs, "Shards asked again because the proof failed");
        self.put(
            "tideline_rescans_total",
            counters.rescans,
            "Shards asked again for a late write or a poor guess",
        );
        self.put("tideline_failovers_total", counters.failovers, "Shards asked of another replica");
        self.put("tideline_hits_received_total", counters.hits_received, "Candidates that shards sent here");
        self.put("tideline_bytes_received_total", counters.bytes_received, "Bytes that shards sent here");
        self.put("tideline_cutoffs_sent_total", counters.cutoffs_sent, "Cutoffs sent to shards");
    }

    fn cluster(&mut self, node: &Node) {
        let cluster_state = node.log.cluster_state();
        let log = node.log.status();
        self.put("tideline_ready", u8::from(node.is_ready()), "1 if this node has caught up");
        self.put("tideline_log_has_leader", u8::from(log.leader.is_some()), "1 if a leader is known");
        self.put(
            "tideline_log_position",
            cluster_state.position().0,
            "How far this node has followed the log",
        );
        self.put("tideline_nodes_silent", log.silent.len(), "Nodes that the leader has not heard of lately");
        let zones = node.log.zone_losses();
        let needed = zones.iter().filter(|loss| !loss.is_tolerated()).count();
        self.put(
            "tideline_zones",
            zones.len(),
            "Zones that may hold replicas, or 0 unless there are several",
        );
        self.put(
            "tideline_zones_indispensable",
            needed,
            "Zones whose loss would now stop searches or writes",
        );
    }

    /// These are totals over all shards, so that the number of series doesn't grow with the shards.
    fn splits(&mut self, node: &Node) {
        let cluster_state = node.log.cluster_state();
        let splits = cluster_state.collections().filter(|it| it.splitting_into().is_some()).count();
        let awaited = cluster_state.collections().flat_map(|it| it.awaited_by_split()).count();
        self.put("tideline_splits", splits, "Collections that are being split");
        self.put("tideline_split_replicas_awaited", awaited, "Replicas that those splits are waiting for");
    }

    fn replicas(&mut self, node: &Node) {
        let (mut status, cluster_state) = (node.replication.replicas.status(), node.log.cluster_state());
        self.put("tideline_replicas", status.replicas.len(), "Replicas on this node");
        // Nothing waits for the replicas that a split is still building, so they must raise no alert.
        status
            .replicas
            .retain(|it| cluster_state.shard(it.shard).is_none_or(|shard| shard.role.is_serving()));
        let rejoining = status.replicas.iter().filter(|replica| !replica.phase.takes_searches()).count();
        let lost =
            status.replicas.iter().filter(|replica| matches!(replica.phase, ReplicaPhase::Lost(_))).count();
        let lag = status.replicas.iter().map(|replica| replica.lag.writes).max().unwrap_or(0);
        self.put("tideline_replicas_rejoining", rejoining, "Replicas here that refuse searches");
        self.put("tideline_replicas_lost", lost, "Replicas here that need data which no node has");
        self.put(
            "tideline_replication_lag_writes",
            lag,
            "The most writes that a replica here has yet to apply",
        );
        self.put("tideline_merges_total", status.merges, "Merges of replicas' files");
        self.put(
            "tideline_relayed_calls_total",
            node.log.router().calls_relayed(),
            "Calls passed on for other nodes",
        );
        let broken_links = node.log.router().detours().broken_links().len();
        self.put(
            "tideline_broken_links",
            broken_links,
            "Peers that were last reached only through another node",
        );
        self.put(
            "tideline_warmth",
            node.replication.replicas.warmth(),
            "Below 1 while the page cache warms after a start",
        );
        self.put(
            "tideline_delayed_writes_total",
            node.replication.writer.delayed_writes(),
            "Large writes that waited for a replica which was behind their load",
        );
        self.put(
            "tideline_yielded_seconds_total",
            node.env.spare_time.paused_time().as_secs_f64(),
            "For how long the jobs of splits and merges have paused for requests",
        );
        self.put("tideline_part_log_bytes", status.part_bytes, "The size of the write-ahead log");
    }
}

//! `tideline bench`: its options, and the cluster and corpus that they describe.
//! `docs/guides/bench.md` explains them.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tideline_bench::{
    Bench, Bursts, GreedyWorkload, Slice, Target, Workload, age, check_records, check_writes, create, load,
    numbers_in_shard,
};
use tideline_cli::{Login, server_program, stop_signal};
use tideline_client::{Client, Protocol};
use tideline_corpus::{Corpus, Firm, Kind, Mix, Settings, Shape};
use tideline_launcher::LocalCluster;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    #[command(flatten)]
    corpus: CorpusArguments,
    #[command(flatten)]
    traffic: TrafficArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Cluster")]
struct ClusterArguments {
    /// The nodes to send requests to, separated by commas. Without this, a local cluster is started
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["nodes", "data"])]
    url: Vec<String>,
    #[command(flatten)]
    login: Login,
    // Gains: past the highest rate, 9,262 to 10,589 searches a second were served in time, against 4,517 to
    // 6,179, before HTTP/2's overload was mended in part. Off because a stall then opens thousands of
    // connections. Turn it on to measure an overload, or to compare with a program that lacks HTTP/2. See
    // journal/http2.md.
    /// Use HTTP/1.1, with a connection for each request in flight [default: HTTP/2 if the nodes speak it]
    #[arg(long)]
    http1: bool,
    // Gains: requests that reach a paused or cut-off node are answered by another, and don't miss. Off because
    // a starved load generator takes healthy nodes for silent. Turn it on when the nodes of --url will
    // suffer faults. See journal/a-quarter-billion.md.
    /// Check the health of a node that is silent for this long, and send its requests to another if
    /// it doesn't answer in as long again [default: wait for it]
    #[arg(long, value_name = "MS")]
    health_check_ms: Option<NonZeroU64>,
    /// The number of nodes in the local cluster
    #[arg(long, default_value = "3")]
    nodes: NonZeroUsize,
    /// Where the local cluster keeps its data, so that a later run can reuse it [default: a
    /// temporary folder]
    #[arg(long)]
    data: Option<PathBuf>,
    /// The collection to load and search
    #[arg(long, default_value = "bench")]
    collection: String,
    /// The collection's number of shards [default: the cluster's choice]
    #[arg(long)]
    shards: Option<u32>,
    /// The number of replicas of each shard [default: the cluster's choice]
    #[arg(long)]
    replicas: Option<u32>,
    /// The number of cores to divide the final rate by [default: the cores of the nodes' machines]
    #[arg(long, value_parser = positive)]
    cores: Option<f64>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Corpus")]
struct CorpusArguments {
    /// Measure a law firm's day of review instead of ranked searches. Give it a collection of its own
    #[arg(long, conflicts_with_all = ["by_shard", "greedy", "kinds", "k", "in_one_matter", "record", "check", "check_writes"])]
    day: bool,
    /// The firm's number of matters
    #[arg(long, default_value = "2000", requires = "day")]
    matters: NonZeroU64,
    /// Give each matter a collection of its own, such as bench-m7. No search then covers all matters
    #[arg(long, requires = "day")]
    apart: bool,
    /// After loading, tag this many documents at random, as years of review would have. A slice gets its share of them
    #[arg(long, value_name = "TAGS", default_value_t = 0, requires = "day")]
    age: u64,
    /// The number of documents
    #[arg(long, default_value = "200000")]
    documents: NonZeroU64,
    /// The length of the vectors, or 0 for a corpus with only text
    #[arg(long, default_value_t = Settings::default().dimensions)]
    dimensions: u32,
    /// The mean number of words in a text
    #[arg(long, default_value_t = Settings::default().words)]
    words: u32,
    /// The kind of corpus: plain, embedding, hard, winners-last, winners-in-one-matter, copies, floods, plain-copies or plain-floods
    #[arg(long, default_value = "plain")]
    shape: Shape,
    /// The mean number of a document's vectors. Mail that is cut into passages has about 7
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=64))]
    passages: u32,
    /// The seed from which documents and searches are generated
    #[arg(long, default_value_t = Settings::default().seed)]
    seed: u64,
    /// Only load the I-th of N equal slices of the corpus, counted from 0, and then stop. 0/1 loads
    /// all of it
    #[arg(long, value_name = "I/N", value_parser = slice, conflicts_with = "skip_load")]
    load_only: Option<(u64, u64)>,
    // Gains: a loader's write has one part instead of one for each shard; no figure was recorded, and no
    // journal entry is about it. Off because real clients don't sort their writes so. Turn it on to fill a
    // cluster of many shards from several loaders.
    /// Slice by the hash of the id. If N is the number of shards, each write then goes to a single
    /// shard
    #[arg(long, requires = "load_only")]
    by_shard: bool,
    // Gains: a run needn't wait for the load; that time wasn't measured for it. Off because the checks need
    // exactly this corpus. Turn it on for further runs on the same collection. See journal/bench.md.
    /// Don't load the corpus, because the collection has it already
    #[arg(long)]
    skip_load: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Traffic")]
struct TrafficArguments {
    /// The searches a second to send [default: find the highest rate that passes]
    #[arg(long, value_parser = positive)]
    rate: Option<f64>,
    /// Instead of sending at a rate, keep this many searches in flight, and print only their rate
    /// and CPU cost
    #[arg(long, conflicts_with_all = ["rate", "record"])]
    clients: Option<NonZeroUsize>,
    /// Make those clients one user, who sends only one kind of request: deep, wildcards, writes or
    /// bulk
    #[arg(long, requires = "clients")]
    greedy: Option<GreedyWorkload>,
    /// Spread the searches over this many users
    #[arg(long, default_value_t = 0)]
    users: u64,
    /// Let a few of those users send most of the searches
    #[arg(long, requires = "users")]
    uneven_users: bool,
    /// Send half of the searches with the largest k in bursts of this many
    #[arg(long, value_name = "SEARCHES", default_value = "1")]
    burst: NonZeroUsize,
    /// Let one user send each of those bursts
    #[arg(long, requires_all = ["burst", "users"])]
    burst_of_one_user: bool,
    /// How many seconds each rate is kept up
    #[arg(long, default_value = "10", value_parser = positive)]
    seconds: f64,
    /// The share of each kind of ranking [default: text=50,vector=30,sum=10,rrf=10]
    #[arg(long, value_delimiter = ',', value_parser = share::<Kind>)]
    kinds: Vec<(Kind, u32)>,
    /// The share of each value of k [default: 10=80,100=15,1000=3,10000=2]
    #[arg(long, value_delimiter = ',', value_parser = share::<u32>)]
    k: Vec<(u32, u32)>,
    /// The percentage of searches that are filtered to one matter
    #[arg(long, default_value_t = Mix::default().in_one_matter_percent)]
    in_one_matter: u32,
    /// The small writes a second to send beside the searches. In a day, each fetches a document and tags it
    #[arg(long, default_value_t = 20)]
    writes: u32,
    /// Selects the sequence of requests. Give each machine that shares the work a different number
    #[arg(long, default_value_t = 0)]
    stream: u16,
    /// How many answers to check against the reference, in addition to the first of each class. 0
    /// checks none
    #[arg(long, default_value_t = 32)]
    checks: usize,
    /// Save every latency in this folder, and save the sampled answers for --check instead of
    /// checking them now
    #[arg(long, value_name = "FOLDER")]
    record: Option<PathBuf>,
    /// Only check the answers that were saved in these folders. This needs the corpus's options,
    /// but no cluster
    #[arg(long, value_name = "FOLDER", num_args = 1.., conflicts_with = "record")]
    check: Vec<PathBuf>,
    /// Only read back, from the cluster, the acknowledged writes that were saved in these folders
    #[arg(long, value_name = "FOLDER", num_args = 1.., requires = "skip_load", conflicts_with_all = ["record", "check"])]
    check_writes: Vec<PathBuf>,
    /// Check only every N-th of the saved answers
    #[arg(long, value_name = "N", default_value = "1", requires = "check")]
    check_every: NonZeroUsize,
    /// How many milliseconds each class of search then runs alone, to measure its CPU cost. 0 skips
    /// that
    #[arg(long, default_value_t = 400)]
    class_ms: u64,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let stop = stop_signal()?;
    tokio::select! {
        outcome = connect_and_measure(arguments) => outcome,
        () = stop => bail!("interrupted"),
    }
}

async fn connect_and_measure(arguments: Arguments) -> Result<()> {
    let TrafficArguments { check, check_every, .. } = &arguments.traffic;
    if !check.is_empty() {
        return check_records(arguments.corpus.corpus(), check, *check_every).await;
    }
    let ClusterArguments { url, login, nodes, data, http1, .. } = &arguments.cluster;
    let protocol = if *http1 { Protocol::Http1 } else { Protocol::Auto };
    let with_protocol = |client: Client| Ok(client.with_protocol(protocol)?);
    if !url.is_empty() {
        let entry_nodes = url.iter().map(|url| with_protocol(login.client(url)?)).collect::<Result<_>>()?;
        return measure(entry_nodes, arguments).await;
    }
    let scratch = tempfile::tempdir()?;
    let folder = data.as_deref().unwrap_or(scratch.path());
    let mut cluster = LocalCluster::start(&server_program()?, folder, nodes.get()).await?;
    let clients = cluster.clients().into_iter().map(with_protocol).collect::<Result<_>>()?;
    let outcome = measure(clients, arguments).await;
    for (node, status) in cluster.reap() {
        eprintln!("{} ended with {status}{}", node.name, node.log_tail());
    }
    cluster.stop().await;
    outcome
}

impl CorpusArguments {
    fn corpus(&self) -> Arc<Corpus> {
        let Self { documents, dimensions, words, shape, passages, seed, .. } = *self;
        Arc::new(
            Corpus::new(Settings { seed, documents: documents.get(), dimensions, words, shape })
                .with_passages(passages),
        )
    }

    fn firm(&self) -> Option<Firm> {
        self.day.then(|| Firm::new(self.corpus(), self.matters.get()).with_matters_apart(self.apart))
    }

    fn slice(&self, collection: &str) -> Slice {
        let (index, slices) = self.load_only.unwrap_or((0, 1));
        if let Some(firm) = self.firm() {
            let named = |(matter, numbers)| (firm.collection(collection, matter), numbers);
            return firm.slice(index, slices).into_iter().map(named).collect();
        }
        let documents = self.documents.get();
        let numbers = match self.by_shard {
            true => numbers_in_shard(&self.corpus(), index as u32, slices as u32),
            false => (documents * index / slices..documents * (index + 1) / slices).collect(),
        };
        vec![(collection.to_owned(), numbers)]
    }

    /// Loads and ages what the options ask for.
    async fn prepare(&self, target: &Target, cluster: &ClusterArguments) -> Result<()> {
        if self.skip_load && self.age == 0 {
            return Ok(());
        }
        let (corpus, firm, slice) = (self.corpus(), self.firm(), self.slice(&cluster.collection));
        if !self.skip_load {
            let schema = firm.as_ref().map_or_else(|| corpus.schema(), Firm::schema);
            create(target, &slice, &schema, cluster.shards, cluster.replicas).await?;
            let document =
                move |it| firm.as_ref().map_or_else(|| corpus.document(it), |firm| firm.document(it));
            let seconds = load(target, &slice, document).await?.as_secs_f64();
            let count: usize = slice.iter().map(|it| it.1.len()).sum();
            println!("loaded   {count} documents in {seconds:.1} s: {:.0} a second", count as f64 / seconds);
        }
        if let Some(firm) = self.firm().filter(|_| self.age > 0) {
            let (count, took) = age(target, &slice, firm, self.age).await?;
            println!("tagged   {count} times in {:.1} s", took.as_secs_f64());
        }
        Ok(())
    }
}

async fn measure(
    entry_nodes: Vec<Client>,
    Arguments { cluster, corpus: wanted, traffic }: Arguments,
) -> Result<()> {
    let (corpus, firm) = (wanted.corpus(), wanted.firm());
    let mut target = Target::new(entry_nodes, &cluster.collection).await?;
    target.health_check = cluster.health_check_ms.map(|ms| Duration::from_millis(ms.get()));
    if !traffic.check_writes.is_empty() {
        return check_writes(&target, &corpus, &traffic.check_writes).await;
    }
    wanted.prepare(&target, &cluster).await?;
    if wanted.load_only.is_some() {
        return Ok(());
    }
    let Mix { kinds, depths, .. } = Mix::default();
    let mix = Mix {
        kinds: if traffic.kinds.is_empty() { kinds } else { traffic.kinds },
        depths: if traffic.k.is_empty() { depths } else { traffic.k },
        in_one_matter_percent: traffic.in_one_matter,
    };
    let bench = Bench {
        target,
        corpus,
        workload: firm.map_or(Workload::Ranked(mix), Workload::Day),
        rate: traffic.rate,
        step: Duration::try_from_secs_f64(traffic.seconds)?,
        writes_per_second: traffic.writes.into(),
        users: traffic.users,
        are_users_uneven: traffic.uneven_users,
        bursts: Bursts { size: traffic.burst.get(), are_from_one_user: traffic.burst_of_one_user },
        stream: traffic.stream,
        checks: traffic.checks,
        record: traffic.record,
        class_time: Duration::from_millis(traffic.class_ms),
        cores: cluster.cores,
    };
    match (traffic.clients, traffic.greedy) {
        (Some(clients), Some(workload)) => {
            bench.run_greedy_user(workload, clients.get()).await;
            Ok(())
        }
        (Some(clients), None) => bench.saturate(clients.get()).await,
        (None, _) => bench.run().await,
    }
}

fn positive(text: &str) -> Result<f64> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .context("expected a number above 0")
}

fn slice(text: &str) -> Result<(u64, u64)> {
    let (index, slices) = text.split_once('/').context("expected I/N, such as 0/4")?;
    let index = index.parse()?;
    let slices = slices.parse()?;
    ensure!(index < slices, "slices are numbered from 0 to N - 1");
    Ok((index, slices))
}

fn share<T: FromStr<Err: std::fmt::Display>>(text: &str) -> Result<(T, u32)> {
    let (choice, share) = text.split_once('=').unwrap_or((text, "1"));
    let share = share.parse::<std::num::NonZeroU32>()?.get();
    Ok((choice.parse().map_err(|error| anyhow::anyhow!("{error}"))?, share))
}

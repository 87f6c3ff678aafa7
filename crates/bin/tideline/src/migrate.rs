//! `tideline migrate`, which brings the folders of a stopped cluster up to version 4.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use tideline_launcher::{ClusterFolder, NodeFile};
use tideline_migration::{Applied, Inspection, NodeFolders, Plan, Portable};
use tideline_runtime::{Disk, RealDisk};

use crate::output_file::require_replaceable;

const SEE_GUIDE: &str = "See \"A migration\" in the upgrade guide";

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    /// The cluster's folder, or each node's folder or node.toml. Every voter must be among them
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    #[command(subcommand)]
    step: Option<Step>,
}

/// The steps for nodes that are on separate machines.
#[derive(clap::Subcommand)]
enum Step {
    /// On each machine: write a file that describes the node's folders, and change nothing
    Inspect {
        /// The node's node.toml
        #[arg(long, env = "TIDELINE_CONFIG")]
        config: PathBuf,
        /// The file to write
        #[arg(long)]
        out: PathBuf,
    },
    /// On any machine: check that the inspected folders fit together, and write the plan
    Plan {
        /// The files that `inspect` wrote. Every voter's must be among them
        #[arg(required = true)]
        inspections: Vec<PathBuf>,
        /// The file to write
        #[arg(long)]
        out: PathBuf,
    },
    /// On each machine: check the node's folders against the plan, and migrate them
    Apply {
        /// The file that `plan` wrote
        plan: PathBuf,
        /// The node's node.toml
        #[arg(long, env = "TIDELINE_CONFIG")]
        config: PathBuf,
    },
}

pub fn run(Arguments { paths, step }: Arguments) -> Result<()> {
    match step {
        None => {
            let files = paths.iter().map(|path| nodes_at(path)).collect::<Result<Vec<_>>>()?.concat();
            match all_at_once(&files.iter().map(open).collect::<Result<Vec<_>>>()?)? {
                Some(plan) => println!("The folders are migrated.{}", about_absent(&plan)),
                None => println!("The folders need no migration."),
            }
        }
        Some(Step::Inspect { config, out }) => {
            save(&out, &Inspection::of(&open(&NodeFile::load(&config)?)?)?)?;
            println!(
                "Next, gather the files of all nodes, and run: tideline migrate plan FILES --out migration.plan"
            );
        }
        Some(Step::Plan { inspections, out }) => {
            let inspections = inspections.iter().map(|path| load(path)).collect::<Result<Vec<_>>>()?;
            let plan = Plan::new(&inspections).map_err(with_advice)?;
            save(&out, &plan)?;
            println!("The folders fit the log of {}.{}", plan.source, about_absent(&plan));
            println!("Next, on each machine: tideline migrate apply {} --config NODE_TOML", out.display());
        }
        Some(Step::Apply { plan, config }) => {
            let node = open(&NodeFile::load(&config)?)?;
            match load::<Plan>(&plan)?.apply(&node).map_err(with_advice)? {
                Applied::Migrated => println!("{} is migrated.", node.name),
                Applied::Unchanged => println!("{} was migrated already.", node.name),
            }
        }
    }
    Ok(())
}

/// Migrates the folders if they need it.
pub fn all_at_once(nodes: &[NodeFolders]) -> Result<Option<Plan>> {
    let plan = tideline_migration::migrate(nodes).map_err(with_advice)?;
    Ok(plan.inspect(|plan| tracing::info!(log = plan.source, "migrated the data to cluster version 4")))
}

/// Migrates the cluster in `folder` if there is one, and it needs that.
pub fn local_cluster(folder: &Path) -> Result<()> {
    let files = if ClusterFolder::exists(folder) { nodes_at(folder)? } else { Vec::new() };
    // A folder that can't be locked belongs to a running node. Starting the cluster says so more clearly.
    let Ok(nodes) = files.iter().map(open).collect::<Result<Vec<_>>>() else { return Ok(()) };
    all_at_once(&nodes).map(drop)
}

/// Keeps a node from starting on folders that need the migration.
pub fn require_done(node: &NodeFolders) -> Result<()> {
    ensure!(
        !node.need_migration()?,
        "the folders of {} are from before cluster version 4, or their migration was interrupted. Stop all nodes \
         and run `tideline migrate`, or apply the plan if the others are migrated. {SEE_GUIDE}",
        node.name
    );
    Ok(())
}

fn with_advice(error: io::Error) -> anyhow::Error {
    anyhow!("{error}\n{SEE_GUIDE}")
}

fn about_absent(plan: &Plan) -> String {
    match plan.absent.join(", ") {
        absent if absent.is_empty() => absent,
        absent => format!(" Left out, and still to be migrated before the cluster serves: {absent}."),
    }
}

/// The nodes of a cluster's folder, or the one node of a node's folder or file.
fn nodes_at(path: &Path) -> Result<Vec<NodeFile>> {
    if ClusterFolder::exists(path) {
        return Ok(ClusterFolder::open(path)?.nodes().to_vec());
    }
    Ok(vec![NodeFile::load(&if path.is_dir() { path.join("node.toml") } else { path.into() })?])
}

/// Locks the node's folders, which fails while it runs.
fn open(file: &NodeFile) -> Result<NodeFolders> {
    let open = |folder: &PathBuf| -> Result<Arc<dyn Disk>> {
        Ok(Arc::new(
            RealDisk::open(folder.clone()).with_context(|| format!("can't open {}", folder.display()))?,
        ))
    };
    let (data, marks) = (open(&file.data)?, open(&file.marks)?);
    Ok(NodeFolders { id: file.node.id, name: file.node.name.clone(), data, marks })
}

/// The file holds the log, with the names of collections and the hashes of API keys, so only its owner may read it.
fn save<T: Portable>(path: &Path, value: &T) -> Result<()> {
    require_replaceable(path, &format!("an earlier {}", T::KIND), || Ok(load::<T>(path).is_ok()))?;
    let file = fs::File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    let written = file.and_then(|mut file| file.write_all(&value.to_file()));
    written.with_context(|| format!("can't write {}", path.display()))
}

fn load<T: Portable>(path: &Path) -> Result<T> {
    fs::read(path)
        .and_then(|file| T::from_file(&file))
        .with_context(|| format!("can't read {}", path.display()))
}

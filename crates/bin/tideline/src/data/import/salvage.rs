//! `tideline salvage`, which gets documents out of data folders whose log is lost, as files that `import` takes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{DirBuilder, File};
use std::io::{BufWriter, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde_json::json;
use tideline_api::{DocumentBody, Vector, WriteRequest};
use tideline_files::ProposedSchema;
use tideline_model::{AttributeKind, Change, DocId, Document, ShardId};
use tideline_replication::{Doubt, Salvage, Salvaged, SalvagedCollection, SalvagedHistory};
use tideline_runtime::RealDisk;

use super::schema::described;

const LIMITS: &str = "\
Only the log knew the following, so check it by other means:
- each collection's name, metric, model, token rule, cluster_by and holds, and whether it was dropped;
- whether shards, or later writes and purges, are on disks that were not given.
An unconfirmed change was never acknowledged, unless it is from before cluster version 5, or half or more of its shard's disks are missing.";

#[derive(clap::Args)]
pub struct Arguments {
    /// The data folders of stopped nodes of one cluster, or copies of them. Give all that you have
    #[arg(required = true)]
    data: Vec<PathBuf>,
    /// A new folder for the documents
    #[arg(long, short)]
    output: PathBuf,
}

/// The two files of one collection, and what has gone into them.
struct Output {
    documents: BufWriter<File>,
    doubts: BufWriter<File>,
    written: u64,
    unconfirmed: u64,
    forked: u64,
    withheld: u64,
    dimensions: Option<usize>,
    attributes: BTreeMap<String, AttributeKind>,
}

pub fn run(Arguments { data, output }: Arguments) -> Result<()> {
    let mut salvage = Salvage::default();
    for folder in &data {
        let name = folder.display().to_string();
        let is_data = ["shards", "parts", "log", "identity"].iter().any(|it| folder.join(it).exists());
        ensure!(is_data, "{name} is not the data folder of a node");
        let disk = RealDisk::open(folder.clone()).with_context(|| format!("opening {name}"))?;
        salvage.add(&name, Arc::new(disk)).with_context(|| format!("reading {name}"))?;
    }
    let collections = salvage.collections();
    ensure!(!collections.is_empty(), "these folders hold no replica and no part");
    DirBuilder::new().mode(0o700).create(&output).with_context(|| format!("making {}", output.display()))?;
    for (&collection, shards) in &collections {
        let is_shared = collections.keys().any(|other| other.id == collection.id && *other != collection);
        let name = match collection.uid.filter(|_| is_shared) {
            Some(uid) => format!("{}-{uid}", collection.id),
            None => collection.id.to_string(),
        };
        write_collection(&mut salvage, collection, shards, &output.join(name))?;
    }
    File::open(&output)?.sync_all()?;
    println!("{LIMITS}");
    let damage = salvage.damage.join("\n");
    ensure!(
        damage.is_empty(),
        "all else is written, but what only these held is missing, even purges:\n{damage}"
    );
    Ok(())
}

/// `stem` is the path of its two files, without their extensions.
fn write_collection(
    salvage: &mut Salvage,
    collection: SalvagedCollection,
    shards: &BTreeSet<ShardId>,
    stem: &Path,
) -> Result<()> {
    let [documents, doubts] = ["jsonl", "doubts.jsonl"].map(|it| stem.with_extension(it));
    // A file that is cut short must not pass for all that could be saved.
    let partial = [&documents, &doubts].map(|it| it.with_extension("jsonl.partial"));
    let mut output = Output::create(&partial[0], &partial[1])?;
    println!(
        "Collection {}{}",
        collection.id,
        collection.uid.map_or(String::new(), |uid| format!(", uid {uid}"))
    );
    for &shard in shards {
        let histories = salvage.read(collection, shard, |found| output.add(found))?;
        println!("  shard {shard}: {}", histories.first().map_or("only unconfirmed parts".into(), reach));
        histories.iter().skip(1).for_each(|history| println!("    and another history, {}", reach(history)));
    }
    for file in [&mut output.documents, &mut output.doubts] {
        file.flush()?;
        file.get_ref().sync_all()?;
    }
    std::fs::rename(&partial[1], &doubts)?;
    std::fs::rename(&partial[0], &documents)?;
    let Output { written, unconfirmed, forked, withheld, .. } = output;
    println!("  {}: {written} documents", documents.display());
    println!(
        "  {}: {unconfirmed} ids with unconfirmed changes, {forked} that differ between histories, \
         {withheld} withheld for a purge",
        doubts.display()
    );
    println!("  they fit: tideline collection create NAME {}", output.schema_flags());
    Ok(())
}

fn reach(SalvagedHistory { checkpoint, last_write }: &SalvagedHistory) -> String {
    match checkpoint {
        Some((path, saved)) if saved == last_write => format!("up to write {saved} from {path}"),
        Some((path, saved)) => {
            format!("up to write {saved} from {path}, and up to {last_write} from noted parts")
        }
        None => format!("up to write {last_write} from noted parts"),
    }
}

impl Output {
    fn create(documents: &Path, doubts: &Path) -> Result<Self> {
        let create = |path| File::create_new(path).map(BufWriter::new);
        let (written, unconfirmed, forked, withheld, dimensions, attributes) = Default::default();
        let (documents, doubts) = (create(documents)?, create(doubts)?);
        Ok(Self { documents, doubts, written, unconfirmed, forked, withheld, dimensions, attributes })
    }

    fn add(&mut self, found: Salvaged) -> Result<()> {
        match found {
            Salvaged::Document(document) => self.write(document),
            Salvaged::Doubt(id, doubt) => self.list(id, doubt),
        }
    }

    fn list(&mut self, id: DocId, doubt: Doubt) -> Result<()> {
        let line = match doubt {
            Doubt::Unconfirmed { confirmed, changes, is_applied } => {
                self.unconfirmed += 1;
                let purges = changes.iter().any(|change| matches!(change, Change::Purge(_)));
                let writes = Vec::from_iter(changes.into_iter().filter_map(request));
                json!({"id": id, "doubt": "unconfirmed", "saved": confirmed.map(body), "writes": writes,
                    "purges": purges, "applied": is_applied})
            }
            Doubt::Forked(others) => {
                self.forked += 1;
                let others = Vec::from_iter(others.into_iter().map(|other| other.map(body)));
                json!({"id": id, "doubt": "forked", "others": others})
            }
            Doubt::Purged => {
                self.withheld += 1;
                json!({"id": id, "doubt": "purged"})
            }
        };
        write_line(&mut self.doubts, &line)
    }

    fn write(&mut self, document: Document) -> Result<()> {
        self.written += 1;
        self.dimensions = self.dimensions.or(document.vectors().next().map(<[f32]>::len));
        self.attributes.extend(document.attributes.iter().map(|(name, value)| (name.clone(), value.kind())));
        write_line(&mut self.documents, &body(document))
    }

    fn schema_flags(&self) -> String {
        let attributes = self.attributes.clone();
        described(&ProposedSchema { dimensions: self.dimensions.map(|it| it as u32), attributes })
    }
}

/// As numbers, the vectors of a document with many passages would make a longer line than `import` takes.
fn body(document: Document) -> DocumentBody {
    DocumentBody::new(document, Vector::Packed)
}

/// The write that would make this change again, if a write can.
fn request(change: Change) -> Option<WriteRequest> {
    let is_writable = matches!(change, Change::Upsert(_) | Change::Delete(_) | Change::Patch(_));
    is_writable.then(|| WriteRequest::new(tideline_model::Write::new(vec![change]), None))
}

fn write_line(file: &mut impl Write, value: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut *file, value)?;
    Ok(file.write_all(b"\n")?)
}

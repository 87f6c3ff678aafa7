//! `tideline salvage`, which gets documents out of data folders whose log is lost, as files that `import` takes.

use std::collections::BTreeMap;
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
use tideline_model::{AttributeKind, Change, Document};
use tideline_replication::{Salvage, Salvaged};
use tideline_runtime::RealDisk;
use tideline_state::ShardRef;

use super::schema::described;

const LIMITS: &str = "\
Only the log knew the following, so check it by other means:
- each collection's name, metric, model, cluster_by and holds, and whether it was dropped;
- whether shards, or later writes and purges, are on disks that were not given;
- whether the unconfirmed changes were ever acknowledged, and in which order.";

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
    withheld: u64,
    unrelated: u64,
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
    let shards = salvage.shards();
    ensure!(!shards.is_empty(), "these folders hold no replica and no part");
    DirBuilder::new().mode(0o700).create(&output).with_context(|| format!("making {}", output.display()))?;
    for shards in shards.chunk_by(|a, b| a.collection == b.collection) {
        write_collection(&mut salvage, shards, &output)?;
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

fn write_collection(salvage: &mut Salvage, shards: &[ShardRef], folder: &Path) -> Result<()> {
    let id = shards[0].collection;
    let [documents, doubts] = ["jsonl", "doubts.jsonl"].map(|it| folder.join(format!("{id}.{it}")));
    let mut output = Output::create(&documents, &doubts)?;
    println!("Collection {id}");
    for &shard in shards {
        match salvage.read(shard, |found| output.add(found))? {
            Some((path, last)) => {
                println!("  shard {}: up to write {last} from {path}, then parts", shard.shard)
            }
            None => println!("  shard {}: only parts", shard.shard),
        }
    }
    for file in [&mut output.documents, &mut output.doubts] {
        file.flush()?;
        file.get_ref().sync_all()?;
    }
    let Output { written, unconfirmed, withheld, unrelated, .. } = output;
    println!("  {}: {written} documents", documents.display());
    println!(
        "  {}: {unconfirmed} ids with unconfirmed changes, {withheld} withheld for a purge",
        doubts.display()
    );
    if unrelated > 0 {
        println!(
            "  it also lists {unrelated} documents that may be of a later collection with the same number"
        );
    }
    if let count @ 1.. = shards.iter().map(|shard| salvage.taken_for_purged[shard]).sum::<usize>() {
        println!(
            "  {count} purged or deleted ids are left out and not listed, since their parts are older than the purge; \
             if one write was sent twice at once, and one try was answered only after the purge, load it again"
        );
    }
    println!("  they fit: tideline collection create NAME {}", output.schema_flags());
    Ok(())
}

impl Output {
    fn create(documents: &Path, doubts: &Path) -> Result<Self> {
        let create = |path| File::create_new(path).map(BufWriter::new);
        let (written, unconfirmed, withheld, unrelated, dimensions, attributes) = Default::default();
        let (documents, doubts) = (create(documents)?, create(doubts)?);
        Ok(Self { documents, doubts, written, unconfirmed, withheld, unrelated, dimensions, attributes })
    }

    fn add(&mut self, found: Salvaged) -> Result<()> {
        match found {
            Salvaged::Saved(document) => self.write(document),
            Salvaged::Unrelated(document) => {
                self.unrelated += 1;
                write_line(&mut self.doubts, &json!({"id": document.id, "doubt": "unrelated"}))?;
                self.write(document)
            }
            Salvaged::Unconfirmed { id, changes, saved, latest } => {
                self.unconfirmed += 1;
                let doubt = if latest.is_some() { "written" } else { "deleted" };
                let writes = Vec::from_iter(changes.into_iter().filter_map(request));
                let line = json!({"id": id, "doubt": doubt, "saved": saved.map(body), "writes": writes});
                write_line(&mut self.doubts, &line)?;
                latest.map_or(Ok(()), |document| self.write(document))
            }
            Salvaged::Withheld(id) => {
                self.withheld += 1;
                write_line(&mut self.doubts, &json!({"id": id, "doubt": "purged"}))
            }
        }
    }

    fn write(&mut self, document: Document) -> Result<()> {
        self.written += 1;
        self.dimensions = self.dimensions.or(document.vector.as_ref().map(Vec::len));
        self.attributes.extend(document.attributes.iter().map(|(name, value)| (name.clone(), value.kind())));
        write_line(&mut self.documents, &body(document))
    }

    fn schema_flags(&self) -> String {
        let attributes = self.attributes.clone();
        described(&ProposedSchema { dimensions: self.dimensions.map(|it| it as u32), attributes })
    }
}

fn body(document: Document) -> DocumentBody {
    DocumentBody::new(document, Vector::Numbers)
}

/// The write that would make this change again, if a write can.
fn request(change: Change) -> Option<WriteRequest> {
    let is_writable = matches!(change, Change::Upsert(_) | Change::Delete(_) | Change::Patch(_));
    is_writable.then(|| WriteRequest::new(tideline_model::Write { changes: vec![change] }, None))
}

fn write_line(file: &mut impl Write, value: &impl Serialize) -> Result<()> {
    serde_json::to_writer(&mut *file, value)?;
    Ok(file.write_all(b"\n")?)
}

//! The files that a run saves in its `--record` folder, so that its answers can be checked after a
//! large cluster has been shut down.
//!
//! ```text
//! searches.csv   a line for each search of the reported step, with its time by phase
//! samples        the answers to check, encoded by `tideline-codec`
//! writes         the acknowledged writes of every step, encoded likewise
//! ```

use std::fmt::Write;
use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use tideline_corpus::Corpus;

use crate::check::{Sample, check};
use crate::traffic::{RateStep, SearchRecord};
use crate::workload::Class;
use crate::writes::{Acknowledged, read_back};
use crate::{Target, report};

const SEARCHES: &str = "searches.csv";
const SAMPLES: &str = "samples";
const WRITES: &str = "writes";
/// The columns that say where a search's milliseconds went.
const PHASES: [&str; 9] =
    ["admission", "snapshot", "statistics", "scan", "network", "catch_up", "queue", "work", "cpu"];

/// Writes a step's searches and sampled answers, and the run's writes, to `folder`.
pub fn save(folder: &Path, step: &RateStep, samples: &[Sample], writes: &[Acknowledged]) -> Result<()> {
    let table = table_of_searches(&step.searches)?;
    let samples = tideline_codec::encode(samples);
    let write = || {
        fs::create_dir_all(folder)?;
        fs::write(folder.join(SEARCHES), table)?;
        fs::write(folder.join(WRITES), tideline_codec::encode(writes))?;
        fs::write(folder.join(SAMPLES), samples)
    };
    write().with_context(|| format!("can't write to {}", folder.display()))
}

fn table_of_searches(searches: &[SearchRecord]) -> Result<String> {
    let mut table =
        format!("due_unix_ms,kind,k,in_one_matter,ms,failure,hits,repairs,{}\n", PHASES.join(","));
    for SearchRecord { class, outcome, due, took, hits, repairs, phases, .. } in searches {
        let Class::Ranked(tideline_corpus::Class { kind, k, in_one_matter }) = class else {
            bail!("only ranked searches can be recorded");
        };
        let due = (SystemTime::now() - due.elapsed()).duration_since(UNIX_EPOCH)?.as_millis();
        let ms = took.as_secs_f64() * 1e3;
        let failure = outcome.as_ref().err().map_or("", String::as_str);
        write!(table, "{due},{},{k},{in_one_matter},{ms:.1},{failure},{hits},{repairs}", kind.name())?;
        for phase in PHASES {
            write!(table, ",{:.0}", phases.get(phase).unwrap_or(&0.0))?;
        }
        table.push('\n');
    }
    Ok(table)
}

/// Checks one in `every` of the samples of runs on one corpus, all in the same two passes over it.
pub async fn check_records(corpus: Arc<Corpus>, folders: &[PathBuf], every: NonZeroUsize) -> Result<()> {
    let samples: Vec<Sample> = read_lists(folders, SAMPLES)?;
    report::print_checked(check(corpus, samples.into_iter().step_by(every.get()).collect()).await?);
    Ok(())
}

/// Checks that the cluster holds every write that those runs saw acknowledged.
pub async fn check_writes(target: &Target, corpus: &Corpus, folders: &[PathBuf]) -> Result<()> {
    let writes = read_lists(folders, WRITES)?;
    read_back(target, corpus, &writes).await?;
    println!("{} acknowledged writes read back: each document is as it was sent", writes.len());
    Ok(())
}

/// Joins the lists in each folder's file of this name.
fn read_lists<T: DeserializeOwned>(folders: &[PathBuf], name: &str) -> Result<Vec<T>> {
    let mut items = Vec::new();
    for path in folders.iter().map(|folder| folder.join(name)) {
        let bytes = fs::read(&path).with_context(|| format!("can't read {}", path.display()))?;
        items.append(&mut tideline_codec::decode(&bytes)?);
    }
    Ok(items)
}

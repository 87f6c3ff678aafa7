//! The files that one side of a case gives the other: archives, packages and signed lists.
//!
//! The input takes the place of each file of a true sample in turn. A forger can sign anything with a key of their own,
//! so signatures and checksums are made valid again. `scripts/make-fuzz-samples` made the samples, which are also the seeds.

use std::collections::BTreeMap;
use std::fs;
use std::num::NonZero;
use std::path::Path;
use std::sync::LazyLock;

use anyhow::{Context, Result};
use serde_json::Value;
use tideline_api::{ProductionPage, Receipt, SignerList};
use tideline_archive::{Archive, Manifest, Progress};
use tideline_model::scope_chain::{ScopeChains, sha256};
use tideline_model::{Digest, Snapshot};
use tideline_signature::SecretKey;
use tideline_verify::{Production, SavedAnswer, Verdict, package};

use crate::{live, sample};

type Files = BTreeMap<String, Vec<u8>>;

static KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_seed(&[7; 32]));
static ARCHIVE: LazyLock<Files> = LazyLock::new(|| seeds("archive"));
static PACKAGE: LazyLock<Files> = LazyLock::new(|| seeds("package"));

const MANIFEST: &str = "manifest.json";
const ANSWERS: &str = "answers.jsonl";
const SIGNERS: &str = "signers.json";
/// All the package's records as one file, decompressed.
const RECORDS: &str = "records";

fn seeds(target: &str) -> Files {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz/seeds").join(target);
    let read = |entry: fs::DirEntry| Ok((entry.file_name().display().to_string(), fs::read(entry.path())?));
    fs::read_dir(folder).and_then(|all| all.map(|entry| read(entry?)).collect()).expect("the seeds are there")
}

/// Runs `check` with the input in place of each of the named files. A true file must pass.
fn in_place_of<const COUNT: usize>(
    files: &Files,
    names: [&str; COUNT],
    input: &[u8],
    check: fn([&[u8]; COUNT]) -> Result<Vec<Verdict>>,
) {
    for name in names {
        let outcome = check(names.map(|each| if each == name { input } else { &files[each] }));
        let shown = outcome.map(|verdicts| Vec::from_iter(verdicts.iter().map(Verdict::to_string)));
        assert!(shown.is_ok() || input != files[name], "the true {name} is refused: {shown:?}");
    }
}

pub fn archive(input: &[u8]) {
    in_place_of(&ARCHIVE, [MANIFEST, ANSWERS, SIGNERS], input, verify_archive);
    if let Ok(mut chains) = ScopeChains::from_bytes(input) {
        chains.add_attributes(Snapshot(99), &sample::schema(), tideline_model::Version::V7);
        chains.root(&tideline_model::Value::Keyword("m1".into()), Snapshot(99), Snapshot(99));
    }
}

fn verify_archive([manifest, answers, list]: [&[u8]; 3]) -> Result<Vec<Verdict>> {
    let (mut manifest, list): (Manifest, _) = (serde_json::from_slice(manifest)?, signers(list)?);
    let values = serde_json::Deserializer::from_slice(answers).into_iter();
    let answers: Vec<_> = values.map(|value| SavedAnswer::read(signed(value?))).collect::<Result<_>>()?;
    manifest.seal.files = Some(manifest.files_digest().to_string());
    manifest.seal = manifest.seal.signed(&KEY);
    let folder = tempfile::tempdir()?;
    write_archive(&manifest, &folder.path().join(live::COLLECTION))?;
    let archive = Archive::open(&folder.path().display().to_string())?;
    live::runtime().block_on(async {
        let checked = archive.check(live::COLLECTION, &Progress::default()).await;
        // That check stops at a damaged file, before it reads any content.
        let content = archive.reader(live::COLLECTION).await?.check_content(&Progress::default()).await;
        let verdicts =
            tideline_archive::verify(answers, &archive, Some(&list), NonZero::new(1 << 20).context("zero")?);
        checked.and(content).and(verdicts.await.into_iter().collect())
    })
}

/// Stores the sample's files under the names that this manifest gives them.
fn write_archive(manifest: &Manifest, folder: &Path) -> Result<()> {
    fs::create_dir(folder)?;
    for (name, listed) in manifest.files() {
        if let Some(file) = ARCHIVE.values().find(|file| Digest::of(file).to_string() == listed.digest) {
            fs::write(folder.join(name), file)?;
        }
    }
    Ok(fs::write(folder.join(MANIFEST), serde_json::to_vec(manifest)?)?)
}

pub fn package(input: &[u8]) {
    in_place_of(&PACKAGE, [package::MANIFEST, RECORDS, SIGNERS], input, verify_package);
}

fn verify_package([manifest, records, list]: [&[u8]; 3]) -> Result<Vec<Verdict>> {
    let (list, mut manifest) = (signers(list)?, signed(serde_json::from_slice(manifest)?));
    let records = zstd::bulk::compress(records, 1)?;
    *manifest.get_mut("files").context("it has no files")? = [sha256([&records[..]]).to_string()].into();
    let manifest = serde_json::to_vec(&manifest)?;
    let read = |name: &str| Ok(if name == package::MANIFEST { &manifest } else { &records }.clone());
    package::verify("package", &read, Some(&list))?.into_iter().collect()
}

/// The input is an export's signed list, which is also compared with the hits of the package's receipts.
pub fn production(input: &[u8]) {
    static VERDICTS: LazyLock<Vec<Verdict>> = LazyLock::new(|| {
        let files = [package::MANIFEST, RECORDS, SIGNERS].map(|name| &PACKAGE[name][..]);
        verify_package(files).expect("the package is true")
    });
    static LIST: LazyLock<Files> = LazyLock::new(|| seeds("production"));
    in_place_of(&LIST, ["list.jsonl"], input, |[list]| {
        let (mut json, mut previous) = (Vec::new(), None);
        for page in serde_json::Deserializer::from_slice(list).into_iter() {
            let page = ProductionPage { previous, ..page? }.signed(&KEY);
            serde_json::to_writer(&mut json, &page)?;
            previous = Some(page.signature);
        }
        let production = Production::read(&json, Some(&signers(&PACKAGE[SIGNERS])?))?;
        production.documents().for_each(|listed| _ = Production::check_text(listed, Some("bid")));
        _ = (production.to_string(), production.check_file(Digest::default()));
        production.check_hits(&Vec::from_iter(&*VERDICTS)).map(|_| Vec::new())
    });
}

fn signers(json: &[u8]) -> Result<SignerList> {
    Ok(serde_json::from_slice(json)?)
}

/// Signs every receipt in the JSON again.
fn signed(json: Value) -> Value {
    let field = |(name, value): (String, Value)| {
        let receipt = (name == "receipt").then(|| serde_json::from_value::<Receipt>(value.clone()).ok());
        (name, receipt.flatten().map_or_else(|| signed(value), |it| serde_json::json!(it.signed(&KEY))))
    };
    match json {
        Value::Object(fields) => Value::Object(fields.into_iter().map(field).collect()),
        Value::Array(items) => items.into_iter().map(signed).collect(),
        other => other,
    }
}

//! `tideline verify`, which checks receipts against an archive, a package by itself, or an export against its signed list.

use std::collections::BTreeSet;
use std::io::{Write, stdout};
use std::num::NonZero;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tideline_api::SignerList;
use tideline_archive::{Archive, Identities};
use tideline_cli::Qualified;
use tideline_verify::{Production, Verdict, package};

use super::receipt::Failures;
use crate::receipts::{SIGNED_LIST, read, read_package_file, read_receipts, sha256_of_file};

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder of a package, the file of an export, or with --archive a file of receipts or of the whole replies
    /// that held them
    path: PathBuf,
    /// The archive to check receipts against: a folder, or s3://bucket/prefix
    #[arg(long)]
    archive: Option<String>,
    /// With a package or --archive: also check this export, and that its documents are the receipts' hits
    #[arg(long, value_name = "FILE")]
    export: Option<PathBuf>,
    /// Trust only the signing keys in this file, which holds the output of `tideline signers`.
    /// Without it, the best verdict is VERIFIED ONLY IF, whose exit code is 3
    #[arg(long)]
    signers: Option<PathBuf>,
    /// A file from age-keygen with the secret key of an encrypted archive or package. May be repeated
    #[arg(long = "identity", value_name = "FILE")]
    identities: Vec<PathBuf>,
    /// How many of an archive's changes to keep in memory, at up to 64 bytes each. The others wait in a temporary file
    #[arg(long, default_value = "30000000")]
    ids_in_memory: NonZero<u64>,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { path, archive, export, signers, identities, ids_in_memory } = arguments;
    let (trusted, identities) =
        (signers.as_deref().map(read_keys).transpose()?, Identities::read(&identities)?);
    let trusted = trusted.as_ref();
    let verdicts = match archive {
        Some(archive) => {
            against_archive(
                &path,
                &Archive::open(&archive)?.with_identities(identities),
                trusted,
                ids_in_memory,
            )
            .await
        }
        None if path.is_dir() => package::verify(
            &path.display().to_string(),
            &|name| read_package_file(&path, name, &identities),
            trusted,
        ),
        None => {
            ensure!(path.exists(), "there is no {}", path.display());
            ensure!(export.is_none(), "--export needs the folder of a package, or receipts and --archive");
            let production = check_export(&path, trusted).context("NOT VERIFIED")?;
            write!(stdout(), "{production}")?;
            return only_if(production.condition);
        }
    };
    let verdicts = verdicts.context("NOT VERIFIED")?;
    match export {
        Some(export) if verdicts.iter().all(Result::is_ok) => {
            conclude_with_export(verdicts, &export, trusted)
        }
        _ => conclude(verdicts),
    }
}

/// Like [`conclude`], but it fails first unless the export has the hits of some of the verdicts.
fn conclude_with_export(
    verdicts: Vec<Result<Verdict>>,
    export: &Path,
    trusted: Option<&SignerList>,
) -> Result<()> {
    let refusal = || format!("NOT VERIFIED: {}", export.display());
    let production = check_export(export, trusted).with_context(refusal)?;
    let hits = production.check_hits(&Vec::from_iter(verdicts.iter().flatten())).with_context(refusal)?;
    let outcome = conclude(verdicts);
    writeln!(
        stdout(),
        "The export {} has the ids and any texts of its signed list. {hits}",
        export.display()
    )?;
    only_if(production.condition).and(outcome)
}

/// Verifies each receipt in the file, and carries on after one that fails.
async fn against_archive(
    path: &Path,
    archive: &Archive,
    trusted: Option<&SignerList>,
    ids_in_memory: NonZero<u64>,
) -> Result<Vec<Result<Verdict>>> {
    let mut answers = Vec::new();
    let read = Vec::from_iter(
        read_receipts(path)?.into_iter().map(|answer| answer.map(|answer| answers.push(answer))),
    );
    let mut found = tideline_archive::verify(answers, archive, trusted, ids_in_memory).await.into_iter();
    let verdict = |read: Result<()>| read.and_then(|()| found.next().expect("each answer has a verdict"));
    Ok(read.into_iter().map(verdict).collect())
}

fn check_export(path: &Path, trusted: Option<&SignerList>) -> Result<Production> {
    let list = read(&path.with_added_extension(SIGNED_LIST))
        .context("an export needs its signed list, and receipts need --archive")?;
    let production = Production::read(&list, trusted)?;
    let mut rows = tideline_files::read_export(path).with_context(|| path.display().to_string())?;
    let mut text_files = BTreeSet::new();
    for (listed, number) in production.documents().zip(1..) {
        let row = rows
            .next()
            .transpose()
            .with_context(|| format!("row {number}"))?
            .filter(|row| row.has_id(listed.id.as_str()));
        let row = row.with_context(|| {
            format!("row {number} should be {:?}, by the signed list", listed.id.as_str())
        })?;
        row.check_text(|text| Production::check_text(listed, text))?;
        text_files.extend(row.text_file);
    }
    ensure!(rows.next().is_none(), "the export has more rows than its signed list");
    production.check_file(sha256_of_file(path)?)?;
    tideline_files::refuse_other_texts(path, &text_files)?;
    Ok(production)
}

/// Prints the verdicts, and returns the outcome of the worst.
fn conclude(verdicts: Vec<Result<Verdict>>) -> Result<()> {
    print_verdicts(&verdicts)?;
    let condition = verdicts.iter().flatten().find_map(Verdict::condition);
    let reservation = verdicts.iter().flatten().find_map(Verdict::reservation);
    let mut failures = Failures::among(verdicts.len());
    for (place, verdict) in (1..).zip(verdicts) {
        failures.note(place, verdict);
    }
    failures.into_result().context("NOT VERIFIED")?;
    only_if(condition)?;
    reservation.map_or(Ok(()), |reservation| Err(Qualified::InPart(format!("VERIFIED {reservation}")).into()))
}

fn only_if(condition: Option<&str>) -> Result<()> {
    condition
        .map_or(Ok(()), |condition| Err(Qualified::OnlyIf(format!("VERIFIED ONLY IF {condition}")).into()))
}

/// Prints the verdicts of one file. Unless all are unconditional, the first line tells of the worst.
fn print_verdicts(verdicts: &[Result<Verdict>]) -> Result<()> {
    let mut out = stdout().lock();
    if let [verdict] = verdicts {
        return Ok(verdict.iter().try_for_each(|verdict| writeln!(out, "{verdict}"))?);
    }
    let count = verdicts.len();
    let conditions: Vec<_> = verdicts.iter().flatten().filter_map(Verdict::condition).collect();
    match (verdicts.iter().filter(|verdict| verdict.is_err()).count(), &conditions[..]) {
        (0, []) => match verdicts.iter().flatten().filter_map(Verdict::reservation).count() {
            0 => {}
            partial => writeln!(
                out,
                "VERIFIED OVER THE DISCLOSED DOCUMENTS: for {partial} of {count} receipts, others are withheld.\n"
            )?,
        },
        (0, [first, ..]) => {
            writeln!(out, "VERIFIED ONLY IF {first} Of {count} receipts, {} are open.\n", conditions.len())?
        }
        (failed, _) => writeln!(out, "NOT VERIFIED: {failed} of {count} receipts failed.\n")?,
    }
    for (place, verdict) in (1..).zip(verdicts) {
        writeln!(out, "Receipt {place} of {count}")?;
        match verdict {
            Ok(verdict) => writeln!(out, "{verdict}")?,
            Err(error) => writeln!(out, "NOT VERIFIED: {error:#}\n")?,
        }
    }
    Ok(())
}

fn read_keys(path: &Path) -> Result<SignerList> {
    serde_json::from_slice(&read(path)?).context("the list of signers")
}

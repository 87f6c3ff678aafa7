//! `tideline backup`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tideline_api::{CollectionState, Ending, Seal};
use tideline_archive::{
    AccessBackup, AccessSaved, Archive, BackupOptions, BackupSummary, COLLECTIONS_AT_ONCE, Endings,
    NotErased, Recipients, Yielded,
};
use tideline_client::{CollectionBody, Failover};
use tideline_model::Snapshot;

use super::rounds::{Round, before_and_during, parse_interval, repeat_every};
use super::{backups_made, progress};
use crate::connection::ConnectionArguments;
use crate::state_folder::state_folder;

#[derive(clap::Args)]
pub struct Backup {
    /// The collections to back up [default: all]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    // Gains: a stolen archive shows no document. Off because somebody must make the key, and keep it for as long as
    // the archive. Set it whenever others can read the storage. See journal/archive-format-2.md for its cost.
    /// Encrypt for this public key from age-keygen. Later backups keep the recipients, and other ones make them write
    /// the whole archive anew
    #[arg(long = "recipient", value_name = "KEY")]
    recipients: Vec<String>,
    // Gains: a file that is damaged within is replaced. Off because it reads the whole archive. Turn it on when
    // `check-archive` has found damage. See journal/archive-format-2.md.
    /// Also read all old files, and replace those that are damaged
    #[arg(long)]
    mend: bool,
    // Gains: a restore or a second site lets the same clients in; there is nothing to measure. Off because the archive then shows
    // each key's filter. Give it once for an archive that must bring a whole cluster back. See journal/a-second-site.md.
    /// Also save the API keys, as hashes, and the groups' grants. Later backups of all collections keep them up to date
    #[arg(long, conflicts_with = "collections")]
    with_access: bool,
    // Gains: a restored cluster can go on with an archive that a lost one had to itself; there is nothing to measure. Off because
    // that one may be alive. Give it once, if an error asks for it. See journal/whose-backup-it-is.md.
    /// Go on with what another cluster has closed or promoted, and replace its keys and grants. That cluster must be gone for good
    #[arg(long, conflicts_with = "every")]
    take_over: bool,
    // Gains: a location that was emptied or has another disk takes backups; there is nothing to measure. Off because a missing
    // mount looks the same. See journal/write-once-records.md.
    /// Begin a new archive here, or take the one that is here, although the cluster has used another at this location
    #[arg(long)]
    new_archive: bool,
    // Gains: backups succeed on a disk that lacks another's closed collections; there is nothing to measure. Off because the
    // replacement of a lost archive looks the same. See journal/bugs/archives-and-purges/bug-lost-only-copy-is-not-reported.md.
    /// Record that this disk takes turns with the others at its location, which still have the closed collections that it lacks
    #[arg(long, conflicts_with = "every")]
    takes_turns: bool,
    /// Go on until stopped, and begin a backup this often, such as 30s
    #[arg(long, value_name = "TIME", value_parser = parse_interval)]
    every: Option<Duration>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub fn backup_options(recipients: Recipients) -> BackupOptions {
    let own_keys = state_folder().map(|folder| folder.join("unfinished-backups"));
    BackupOptions { recipients, own_keys, ..BackupOptions::default() }
}

pub async fn run(arguments: Backup) -> Result<()> {
    let (nodes, recipients) =
        (&arguments.connection.patient_failover()?, Recipients::parse(&arguments.recipients)?);
    let archive = Archive::create(&arguments.archive)?.called_new(arguments.new_archive);
    let once = async || {
        let (is_one_of_all, mends) = (arguments.collections.is_empty(), arguments.mend);
        let options = BackupOptions {
            is_one_of_all,
            mends,
            pass: Some(format!("{} {:?}", std::process::id(), std::time::SystemTime::now())),
            takes_over: arguments.take_over,
            merges: arguments.every.is_some(),
            ..backup_options(recipients.clone())
        };
        if arguments.takes_turns {
            tideline_archive::note_other_disks(nodes, &archive, &options).await?;
        }
        Pass { nodes, archive: archive.afresh(), options, arguments: &arguments }.run().await
    };
    match arguments.every {
        Some(time) => repeat_every(time, async || once().await.map(|()| Round::default())).await,
        None => once().await,
    }
}

/// One backup of all the collections that the command is for.
struct Pass<'a> {
    nodes: &'a Failover,
    archive: Archive,
    options: BackupOptions,
    arguments: &'a Backup,
}

impl Pass<'_> {
    /// If one collection fails, the others are still backed up.
    async fn run(&self) -> Result<()> {
        let Self { nodes, archive, options, arguments } = self;
        options.expect(nodes, archive).await?;
        if options.takes_over && options.is_one_of_all {
            tideline_archive::take_archive_over(nodes, archive).await?;
        }
        let endings = &Endings::new(nodes, options.takes_over);
        let mut access =
            options.is_one_of_all.then(|| AccessBackup::new(nodes, archive, options, arguments.with_access));
        // A revocation or a drop doesn't wait for the slowest collection. Whatever fails here is tried again below, and reported.
        let (mut signer, mut recorded) = (None, BTreeSet::new());
        let hurry = async || {
            _ = save_access(&mut access, false, &mut signer).await;
            let dropped = tideline_archive::dropped_names(nodes).await.unwrap_or_default();
            let new = dropped.iter().filter(|&name| recorded.insert(name.clone()));
            let record = |name| async move { endings.record(name, None, archive).await.map(print_any) };
            stream::iter(new.map(String::as_str)).map(record).buffered(COLLECTIONS_AT_ONCE).count().await;
        };
        let (all, failed, has_store_failed) = before_and_during(self.back_up_all(), hurry).await?;
        // The command fails anyway then, and each record would wait for the store again.
        let (mut recorded, mut saved) = (Ok(()), Ok(()));
        if !has_store_failed {
            recorded = self.record_endings(endings, &all).await;
            let outcome = save_access(&mut access, failed.is_empty() && recorded.is_ok(), &mut signer).await;
            saved = outcome.map(|is_of_another| self.print_access(signer, is_of_another));
        }
        ensure!(failed.is_empty(), "not backed up: {}", failed.join(", "));
        saved.context("the keys and grants are not backed up").and(recorded)?;
        if options.is_one_of_all {
            let known = all.iter().map(|collection| &collection.name).collect();
            require_purges_of_others(nodes, archive, &known, arguments.every.is_none()).await?;
        }
        if options.recipients.is_empty() { Ok(()) } else { self.require_encryption().await }
    }

    /// Returns the cluster's collections, and what [`Self::back_up`] does.
    async fn back_up_all(&self) -> Result<(Vec<CollectionBody>, Vec<String>, bool)> {
        let all = self.nodes.with_retries(|node| async move { node.collections().await }).await?;
        let mut names = self.arguments.collections.clone();
        if self.options.is_one_of_all {
            names = all.iter().map(|collection| collection.name.clone()).collect();
        }
        let left_out = self.left_out(&all, &names);
        names.retain(|name| !left_out.contains(name));
        let (failed, has_store_failed) = self.back_up(&names).await?;
        Ok((all, failed, has_store_failed))
    }

    /// Those of the `names` whose writes are all in some archive already. One that is closing may have others, and fails.
    fn left_out<'a>(&self, all: &'a [CollectionBody], names: &[String]) -> BTreeSet<&'a String> {
        let names = BTreeSet::from_iter(names);
        let has_nothing_new =
            |it: &&CollectionBody| !matches!(it.state, CollectionState::Open | CollectionState::Closing);
        let left_out =
            Vec::from_iter(all.iter().filter(has_nothing_new).filter(|it| names.contains(&it.name)));
        for CollectionBody { name, state, .. } in left_out.iter().filter(|_| self.arguments.every.is_none()) {
            println!("{name}: left out, since it is {state}");
        }
        left_out.into_iter().map(|it| &it.name).collect()
    }

    /// Returns the names of those that have failed, and whether the archive's store has.
    async fn back_up(&self, names: &[String]) -> Result<(Vec<String>, bool)> {
        let Self { nodes, archive, options, arguments } = self;
        let mut renewed = Default::default();
        if options.is_one_of_all {
            renewed = tideline_archive::renew(nodes, names, archive, options).await?;
        }
        let mut seen = BTreeSet::new();
        let changed =
            Vec::from_iter(names.iter().filter(|&name| !renewed.contains_key(name) && seen.insert(name)));
        for (name, summary) in renewed.into_iter().filter(|_| arguments.every.is_none()) {
            print_summary(&name, &summary);
        }
        let back_up = |name| async move {
            let options = BackupOptions { progress: progress::shown_as(name), ..options.clone() };
            (name, tideline_archive::backup(nodes, name, archive, options).await)
        };
        let changed = changed.into_iter().map(String::as_str);
        let mut outcomes = stream::iter(changed).map(back_up).buffer_unordered(COLLECTIONS_AT_ONCE);
        let (mut failed, mut has_store_failed) = (Vec::new(), false);
        while let Some((name, outcome)) = outcomes.next().await {
            let Err(error) = outcome.map(|summary| print_backed_up(name, summary)) else { continue };
            eprintln!("{name}: {error:#}");
            if let Some(NotErased(seal)) = error.downcast_ref() {
                note_seal(seal);
            }
            has_store_failed |= tideline_archive::is_of_store(&error) && !error.is::<NotErased>();
            failed.push(name.to_owned());
        }
        failed.sort();
        Ok((failed, has_store_failed))
    }

    fn print_access(&self, signer: Option<String>, is_of_another: bool) {
        match signer {
            _ if self.arguments.every.is_some() => {}
            _ if is_of_another => {
                println!("keys and grants: left out, since the archive has another cluster's")
            }
            Some(signer) => println!("keys and grants: saved, and signed by {signer}"),
            None => {}
        }
    }

    /// Records each drop and closing that the archive lacks, whichever collections the command has named.
    async fn record_endings(&self, endings: &Endings<'_>, all: &[CollectionBody]) -> Result<()> {
        let dropped =
            tideline_archive::dropped_names(self.nodes).await.context("can't tell what has been dropped")?;
        // Only an admin of the collection is told its archive.
        let closed = all.iter().filter(|it| it.archive.is_some() && it.follows.is_none());
        for CollectionBody { name, .. } in closed.clone().filter(|it| dropped.contains(&it.name)) {
            print_undone(name, tideline_archive::undone_purge(self.nodes, name, &self.archive).await?);
        }
        let mut ended = BTreeMap::from_iter(dropped.into_iter().map(|name| (name, None)));
        ended.extend(closed.map(|it| (it.name.clone(), Some(it))));
        let record = |(name, closed): (String, Option<_>)| async move {
            let mut outcome = endings.record(&name, closed, &self.archive).await.map(print_any);
            if let Some(yielded) = outcome.as_ref().err().filter(|error| error.is::<Yielded>()) {
                eprintln!("{name}: {yielded}");
                return None;
            }
            // Neither archive waits for the other, since the collection's own may be out of reach.
            if let Some(closed) = closed {
                outcome = outcome
                    .and(endings.archive_holds(closed, &self.archive, Archive::open).await.map(print_any));
            }
            outcome
                .inspect_err(|error| eprintln!("{name}: {error:#}"))
                .err()
                .map(|_| (name, closed.is_some()))
        };
        let failed: Vec<_> = stream::iter(ended).map(record).buffered(COLLECTIONS_AT_ONCE).collect().await;
        let names = |closed| {
            Vec::from_iter(failed.iter().flatten().filter(|it| it.1 == closed).map(|it| &*it.0)).join(", ")
        };
        let [dropped, closed] = [false, true].map(names);
        ensure!(dropped.is_empty(), "not recorded as dropped, so a restore may bring back: {dropped}");
        ensure!(closed.is_empty(), "the archive is out of date for these closed collections: {closed}");
        Ok(())
    }

    async fn require_encryption(&self) -> Result<()> {
        let left = not_encrypted_for(&self.archive, &self.options.recipients).await;
        let left =
            left.context("can't tell whether the archive's other collections are encrypted")?.join(", ");
        ensure!(
            left.is_empty() || !self.options.is_one_of_all,
            "not encrypted for these recipients, since the cluster doesn't have them: {left}. Keep any key that opens \
             them. To encrypt one, restore or open it, back it up with --recipient and drop or close it again. Or move its \
             folder out of the archive"
        );
        if !left.is_empty() {
            eprintln!("The archive also holds {left}, which are not encrypted for these recipients");
        }
        Ok(())
    }
}

/// Notes the key that has signed the copy. Returns whether the archive has another cluster's instead.
async fn save_access(
    access: &mut Option<AccessBackup<'_>>,
    has_all: bool,
    signer: &mut Option<String>,
) -> Result<bool> {
    let Some(access) = access else { return Ok(false) };
    let saved = access.save(has_all).await?;
    if let AccessSaved::Saved(record) = &saved {
        note_signature("keys and grants", &record.signature, &record.signed_at);
        *signer = Some(record.signer.clone());
    }
    Ok(matches!(saved, AccessSaved::OfAnother))
}

fn print_any(ending: Option<Ending>) {
    let Some(Ending { collection: name, closure, signature, signed_at, signer, .. }) = ending else { return };
    match closure.map(|closure| closure.elsewhere) {
        None => println!(
            "{name}: recorded as dropped, and signed by {signer}. Its files stay, and only a restore that names it brings it back"
        ),
        Some(None) => println!("{name}: recorded as closed, and signed by {signer}"),
        Some(Some(other)) => {
            println!("{name}: recorded as closed into {other}, which alone has its last writes")
        }
    }
    note_signature(&name, &signature, &signed_at);
}

/// Fails if one of the archive's collections, besides those that are `known` to the cluster, has missed a purge.
async fn require_purges_of_others(
    nodes: &Failover,
    archive: &Archive,
    known: &BTreeSet<&String>,
    tells_all: bool,
) -> Result<()> {
    let others = archive.folders().await?.into_iter().filter(|name| !known.contains(name));
    let (complete, incomplete) = archive.contents_of(others.collect()).await?;
    let mut unerased = Vec::new();
    for name in complete.into_iter().chain(incomplete.into_keys()) {
        match tideline_archive::require_purges_of_dropped(nodes, &name, archive).await {
            Ok(false) if tells_all => eprintln!("{name}: left as it is, since this key may not back it up"),
            Ok(_) => {}
            Err(error) => {
                eprintln!("{name}: {error:#}");
                unerased.push(name);
            }
        }
    }
    ensure!(
        unerased.is_empty(),
        "every collection is backed up, but the archive may hold purged content of dropped ones: {}",
        unerased.join(", ")
    );
    Ok(())
}

/// The archive's collections that are plain, are encrypted for other keys, or have no manifest that would tell.
async fn not_encrypted_for(archive: &Archive, recipients: &Recipients) -> Result<Vec<String>> {
    let (complete, incomplete) = archive.contents_of(archive.folders().await?).await?;
    let mut names = Vec::from_iter(incomplete.into_keys());
    for name in complete {
        if !archive.reader(&name).await.is_ok_and(|reader| reader.recipients() == *recipients) {
            names.push(name);
        }
    }
    Ok(names)
}

fn print_summary(name: &str, summary: &BackupSummary) {
    let BackupSummary { seal, files, bytes, replaced, .. } = summary;
    println!(
        "{name}: up to write {}; wrote {files} files of {bytes} bytes, replacing {replaced}",
        seal.last_write
    );
    println!(
        "{name}: {}encrypted, and signed by {}",
        if summary.is_encrypted { "" } else { "not " },
        seal.signer
    );
}

fn print_backed_up(name: &str, summary: BackupSummary) {
    print_summary(name, &summary);
    let BackupSummary { seal, unerased, undeleted, keeps_old_versions, .. } = summary;
    if summary.was_resumed {
        println!("{name}: went on from an interrupted backup");
    }
    print_by_nodes(name, summary.by_nodes);
    note_seal(&seal);
    if unerased > 0 {
        eprintln!(
            "{name}: {unerased} runs hold content that was purged while this backup ran, and the next one erases it"
        );
    }
    if summary.lacks_a_purge {
        eprintln!(
            "{name}: a purge came after write {}, so the archive may hold its content until the next backup",
            seal.last_write
        );
    }
    print_undone(name, summary.undone_purge);
    if keeps_old_versions {
        eprintln!(
            "{name}: the bucket keeps old versions of the replaced files, with any purged content, until you delete them"
        );
    }
    if undeleted > 0 {
        eprintln!("{name}: could not delete {undeleted} files that are no longer needed");
    }
}

pub fn print_undone(name: &str, purge: Option<Snapshot>) {
    if let Some(purge) = purge {
        eprintln!("{name}: its restore has undone the purge at write {purge}: purge those documents again");
    }
}

fn note_seal(seal: &Seal) {
    note_signature(&seal.collection, &seal.signature, &seal.sealed_at);
}

pub fn note_signature(name: &str, signature: &str, signed_at: &str) {
    if let Err(error) = backups_made::note(signature, signed_at) {
        eprintln!("{name}: a restore into another cluster will need --signer: {error:#}");
    }
}

pub fn print_by_nodes(name: &str, outcome: Option<Result<(), String>>) {
    match outcome {
        Some(Ok(())) => println!("{name}: the nodes used the archive directly"),
        Some(Err(cause)) => {
            eprintln!("{name}: some files went through this command, which is slower: {cause}")
        }
        None => {}
    }
}

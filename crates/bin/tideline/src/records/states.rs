//! `tideline collection close`, `open` and `promote`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use tideline_api::CollectionState;
use tideline_archive::{
    Archive, COLLECTIONS_AT_ONCE, Closed, Enlisted, Followed, Identities, Recipients, RestoreOptions,
    SecondSite,
};
use tideline_client::{CollectionBody, Failover};

use super::backup::{backup_options, note_signature, print_undone};
use super::progress;
use super::restore::{TrustArguments, print_access, print_followed};
use crate::connection::ConnectionArguments;

const PASSED_OVER: &str = "this site has another copy, which may lack the archive's writes, purges and holds. If it is only a \
                           drill's, drop it and restore it from the archive. If clients have written to it, keep it, and \
                           back it up into a new archive or with `tideline backup --take-over`";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move a collection into an archive, so that it takes no memory or disk on any node
    Close(Close),
    /// Bring a closed collection back from its archive, or give up a closing
    Open(Open),
    /// Let a second site's collections take writes. What the first site has had since its last backup is lost
    Promote(Promote),
}

#[derive(clap::Args)]
pub struct Close {
    name: String,
    /// The archive, which becomes the only copy: a folder, or s3://bucket/prefix
    #[arg(long)]
    archive: String,
    /// Encrypt for this public key from age-keygen [default: as the archive is]
    #[arg(long = "recipient", value_name = "KEY")]
    recipients: Vec<String>,
    // Gains: a location that was emptied or has another disk takes backups; there is nothing to measure. Off because a missing
    // mount looks the same. See journal/write-once-records.md.
    /// Begin a new archive here, or take the one that is here, although the cluster has used another at this location
    #[arg(long)]
    new_archive: bool,
    // Gains: a collection that was once much larger leaves its nodes; there is nothing to measure. Off because only nodes with
    // more memory can then open it. Give it if an error asks for it. See journal/bugs/archives-and-purges/bug-culled-matter-cannot-be-opened.md.
    /// Close it although the nodes lack the memory to open it again
    #[arg(long)]
    without_room: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
pub struct Open {
    name: String,
    /// The archive [default: the one that it was closed into]
    #[arg(long)]
    archive: Option<String>,
    // Gains: an archive with damaged keys can be opened; there is nothing to measure. Off because a resent write could
    // take effect twice. Give it if an error asks for it. See journal/restored-idempotency-keys.md.
    /// Leave out the archive's idempotency keys, as you must if their file is damaged
    #[arg(long)]
    without_idempotency_keys: bool,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
pub struct Promote {
    #[arg(required_unless_present = "all")]
    names: Vec<String>,
    /// Promote every follower, and keep the first site from adding anything to their archives
    #[arg(long, conflicts_with = "names")]
    all: bool,
    // Gains: a promotion needs no archive; there is nothing to measure. Off because the first site could then go on
    // backing up, and this one never could. Give it for a drill, or if the archive is lost. See journal/a-second-site.md.
    /// Leave the archive alone, as for a drill. The first site can then still add to it, and this one can't
    #[arg(long)]
    without_archive: bool,
    #[command(flatten)]
    trust: TrustArguments,
    #[command(flatten)]
    access: Access,
}

#[derive(clap::Args)]
struct Access {
    /// The file with the secret key, for an archive that is encrypted
    #[arg(long = "identity", env = "TIDELINE_IDENTITY", value_name = "FILE")]
    identities: Vec<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Access {
    fn open(&self) -> Result<(Failover, Identities)> {
        Ok((self.connection.patient_failover()?, Identities::read(&self.identities)?))
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Close(arguments) => close(arguments).await,
        Command::Open(Open { name, archive, without_idempotency_keys, access }) => {
            let (nodes, identities) = access.open()?;
            let archive = |recorded: &str| {
                Ok(Archive::open(archive.as_deref().unwrap_or(recorded))?.with_identities(identities))
            };
            let progress = progress::shown_as(&name);
            let options = RestoreOptions { without_idempotency_keys, progress, ..RestoreOptions::default() };
            let opened = tideline_archive::open(&nodes, &name, archive, options).await?;
            println!("{name} is open, with every write up to {}", opened.snapshot);
            Ok(())
        }
        Command::Promote(arguments) => promote(arguments).await,
    }
}

async fn close(Close { name, archive, recipients, new_archive, without_room, access }: Close) -> Result<()> {
    let ((nodes, identities), recipients) = (access.open()?, Recipients::parse(&recipients)?);
    let archive =
        Archive::create_lasting(&archive, &name)?.called_new(new_archive).with_identities(identities);
    let options = tideline_archive::BackupOptions {
        progress: progress::shown_as(&name),
        closes_without_room: without_room,
        ..backup_options(recipients)
    };
    let Closed { collection, reader } = tideline_archive::close(&nodes, &name, &archive, options).await?;
    let seal = reader.seal();
    note_signature(&name, &seal.signature, &seal.sealed_at);
    println!(
        "{name} is closed. {} is its only copy: up to write {}, read back whole, {}encrypted, and signed by {}",
        reader.location(),
        seal.last_write,
        if reader.is_encrypted() { "" } else { "not " },
        seal.signer
    );
    print_undone(&name, tideline_archive::undone_purge(&nodes, &name, &archive).await?);
    if !collection.erasing.is_empty() {
        eprintln!(
            "{name}: still to be deleted on {}, which do so when they are back",
            collection.erasing.join(", ")
        );
    }
    Ok(())
}

async fn promote(Promote { names, all, without_archive, trust, access }: Promote) -> Result<()> {
    let (nodes, identities) = access.open()?;
    let mut by_archive = BTreeMap::<String, Vec<String>>::new();
    let mut found = nodes.with_retries(|node| async move { node.collections().await }).await?;
    // Those that were written last are needed first.
    found.sort_by_key(|it| std::cmp::Reverse(it.snapshot));
    for name in &names {
        ensure!(found.iter().any(|it| it.name == *name), "there is no collection named {name}");
    }
    for CollectionBody { name, follows, .. } in found.into_iter().filter(|it| all || names.contains(&it.name))
    {
        match follows {
            Some(archive) => by_archive.entry(archive).or_default().push(name),
            None if all => {}
            None => println!("{name}: follows no archive"),
        }
    }
    if all && by_archive.is_empty() {
        ensure!(
            without_archive || !tideline_archive::has_no_promotion(&nodes).await?,
            "no collection follows an archive, and none is known to be promoted. If release 0.9.0 has promoted this site for \
             good, nothing is left to do. Only if that was a drill, its copies lack all later backups, and must be dropped and \
             restored from the archive"
        );
        println!("no collection follows an archive");
    }
    let mut failed = Vec::new();
    for (location, names) in by_archive {
        if without_archive {
            failed.extend(promote_each(&nodes, None, names).await);
            continue;
        }
        let options = RestoreOptions { trust: trust.read()?, ..RestoreOptions::default() };
        let promoted = async {
            let archive = Archive::open(&location)?.with_identities(identities.clone());
            promote_from(&nodes, &archive, options, names, all).await
        };
        failed.extend(promoted.await.context("--without-archive promotes what this site has")?);
    }
    if all && !without_archive {
        let mut drills = tideline_archive::left_from_drills(&nodes).await?;
        drills.retain(|name| !failed.contains(name));
        drills.iter().for_each(|name| eprintln!("{name}: {PASSED_OVER}"));
        failed.extend(drills);
    }
    ensure!(failed.is_empty(), "not promoted: {}", failed.join(", "));
    Ok(())
}

/// Returns the names of those that have failed. With an error, none has been promoted.
async fn promote_from(
    nodes: &Failover,
    archive: &Archive,
    options: RestoreOptions,
    mut names: Vec<String>,
    is_of_all: bool,
) -> Result<Vec<String>> {
    let mut site = SecondSite::new(nodes, archive, options.clone()).await?;
    let mut found = Enlisted::default();
    if is_of_all {
        // The first look knows whose the archive was, and the second finds what came before the claim took effect.
        names.extend(site.enlist_new_collections().await?.followers);
        site.claim_archive().await?;
        found = site.enlist_new_collections().await?;
        names.append(&mut found.followers);
        site = SecondSite::new(nodes, archive, options).await?;
    }
    let mut access = site.update_access().await.context("the keys and grants")?;
    let claims = stream::iter(&found.elsewhere)
        .for_each_concurrent(COLLECTIONS_AT_ONCE, |(name, location)| claim_elsewhere(&site, name, location));
    let (mut failed, ()) = futures::join!(promote_each(nodes, Some(&site), names), claims);
    for (name, error) in found.failed {
        eprintln!("{name}: {error:#}. Then restore it from the archive");
        failed.push(name);
    }
    found.passed_over.iter().for_each(|name| eprintln!("{name}: {PASSED_OVER}"));
    failed.extend(found.passed_over);
    if access.as_ref().is_some_and(|it| !it.left_out.waiting.is_empty()) {
        match site.update_access().await {
            Ok(taken) => access = taken,
            Err(error) => {
                eprintln!("keys and grants: {error:#}");
                failed.push("the newest keys and grants".into());
            }
        }
    }
    access.iter().for_each(|it| print_access(it, "Make them again, unless the next promotion brings them"));
    Ok(failed)
}

/// That archive may have been lost with the first site, which must not fail the promotion.
async fn claim_elsewhere(site: &SecondSite<'_>, name: &str, location: &str) {
    match site.claim_elsewhere(name, location).await {
        Ok(()) => println!("{name}: closed into {location}, and taken over there. Restore it from there"),
        Err(error) => {
            eprintln!("{name}: closed into {location}, where the first site can still change it: {error:#}")
        }
    }
}

/// Returns the names of those that have failed.
async fn promote_each(nodes: &Failover, site: Option<&SecondSite<'_>>, names: Vec<String>) -> Vec<String> {
    let options = &backup_options(Recipients::default());
    let promote = |name: String| async move {
        let outcome = promote_one(nodes, site.map(|site| (site, options)), &name).await;
        outcome.inspect_err(|error| eprintln!("{name}: {error:#}")).err().map(|_| name)
    };
    let outcomes: Vec<_> =
        stream::iter(names).map(promote).buffer_unordered(COLLECTIONS_AT_ONCE).collect().await;
    outcomes.into_iter().flatten().collect()
}

async fn promote_one(
    nodes: &Failover,
    site: Option<(&SecondSite<'_>, &tideline_archive::BackupOptions)>,
    name: &str,
) -> Result<()> {
    let mut until = String::new();
    if let Some((site, options)) = site {
        let taken = match site.take_over(name, options).await? {
            Ok(taken) => taken,
            Err(Followed::Elsewhere(location)) => {
                claim_elsewhere(site, name, &location).await;
                return Ok(());
            }
            Err(gone) => {
                print_followed(name, gone);
                return Ok(());
            }
        };
        taken.own_seal.inspect(|seal| note_signature(name, &seal.signature, &seal.sealed_at));
        until = taken
            .known_until
            .map(|time| format!(", which were all that the first site had at {time}"))
            .unwrap_or_default();
    }
    let promoted = tideline_archive::promote(nodes, name, site.is_none()).await?;
    let state = if promoted.state == CollectionState::Open { "takes writes" } else { "stays closed" };
    println!(
        "{name}: promoted, and {state}. It has every write up to {}{until}. Any later one is lost",
        promoted.snapshot
    );
    Ok(())
}

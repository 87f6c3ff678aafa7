//! `tideline restore`.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_archive::{
    AccessTaken, Archive, Followed, FollowedAccess, Identities, KeyCounts, RestoreOptions, RestoreSummary,
    SecondSite, Trust, UnknownEnder,
};
use tideline_client::{Failover, Failure};
use tideline_model::ErrorCode;

use super::archive::open;
use super::backup::print_by_nodes;
use super::rounds::{Round, before_and_during, parse_interval, repeat_every};
use super::{backups_made, progress};
use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Restore {
    /// The collections to restore [default: all in the archive that have not been dropped]
    collections: Vec<String>,
    /// The archive: a folder, or s3://bucket/prefix with the usual AWS_* environment variables
    #[arg(long)]
    archive: String,
    /// The number of shards [default: as in the archive]
    #[arg(long)]
    shards: Option<u32>,
    /// The number of replicas of each shard [default: as for a new collection]
    #[arg(long)]
    replicas: Option<u32>,
    // Gains: an archive with damaged keys can be restored; there is nothing to measure. Off because a resent write would
    // take effect twice. Give it if an error asks for it. See journal/restored-idempotency-keys.md.
    /// Leave out the archive's idempotency keys, as you must if their file is damaged. A write of the
    /// last day that is sent again then takes effect again
    #[arg(long)]
    without_idempotency_keys: bool,
    // Gains: what is left of a collection, or of the keys, can be restored; there is nothing to measure. Off because it would
    // pass for the whole. Give it if an error asks for it. See journal/whose-backup-it-is.md.
    /// Restore a named collection although its last writes are in another archive, and keys with filters
    /// although they are newer than the documents
    #[arg(long, conflicts_with = "follow")]
    allow_outdated: bool,
    /// Restore only this shard of a collection that exists, because all its replicas are lost
    #[arg(long, value_name = "NUMBER", requires = "collections", conflicts_with_all = ["shards", "replicas"])]
    lost_shard: Option<u32>,
    /// The file with the secret key, for an archive that is encrypted
    #[arg(long = "identity", env = "TIDELINE_IDENTITY", value_name = "FILE")]
    identities: Vec<PathBuf>,
    /// Also restore the API keys and the groups' grants, which `backup --with-access` has saved
    #[arg(long, conflicts_with = "lost_shard")]
    with_access: bool,
    /// Be a second site: keep the collections read-only, and take each new backup until stopped or promoted
    #[arg(long, conflicts_with = "lost_shard")]
    follow: bool,
    /// How often to look for a new backup
    #[arg(long, value_name = "TIME", default_value = "5s", requires = "follow", value_parser = parse_interval)]
    every: Duration,
    #[command(flatten)]
    trust: TrustArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct TrustArguments {
    /// Trust the keys in use in this output of `tideline signers`. The cluster's own are trusted anyway, and so is
    /// each backup that you made on this machine
    #[arg(long, value_name = "FILE")]
    signers: Option<PathBuf>,
    /// Trust an archive that this key has signed
    #[arg(long, value_name = "KEY")]
    signer: Vec<String>,
}

impl TrustArguments {
    pub fn read(&self) -> Result<Trust> {
        let read_list = |path: &PathBuf| {
            let read = || anyhow::Ok(Arc::new(serde_json::from_slice(&std::fs::read(path)?)?));
            read().with_context(|| format!("can't read the list of signers {}", path.display()))
        };
        let (list, own_backups) =
            (self.signers.as_ref().map(read_list).transpose()?, backups_made::signatures());
        Ok(Trust { keys: self.signer.clone(), list, own_backups: own_backups.into(), ..Trust::default() })
    }
}

impl Restore {
    fn options(&self) -> Result<RestoreOptions> {
        let &Self { shards, replicas, without_idempotency_keys, allow_outdated, .. } = self;
        Ok(RestoreOptions {
            shards,
            replicas,
            without_idempotency_keys,
            allows_outdated: allow_outdated,
            trust: self.trust.read()?,
            ..Default::default()
        })
    }
}

/// Restores each collection in turn. It goes on past one whose name is taken, since that may be one which an
/// earlier run has restored and a backup has saved again.
pub async fn run(arguments: Restore) -> Result<()> {
    let (options, nodes) = (arguments.options()?, arguments.connection.patient_failover()?);
    if arguments.follow {
        return follow(&nodes, &arguments).await;
    }
    let is_of_all = arguments.collections.is_empty();
    let (archive, collections, mut refused) =
        open(&arguments.archive, &arguments.identities, arguments.collections).await?;
    if arguments.with_access {
        let taken = tideline_archive::restore_access(&nodes, &archive, &options).await;
        if let Some(taken) = taken.context("restoring the keys and grants")? {
            print_access(&taken, "Make them again, or add --allow-outdated");
        }
    }
    let mut waiting = VecDeque::from_iter(collections.into_iter().map(|name| (name, false)));
    let later_list = Arc::default();
    while let Some((name, is_put_off)) = waiting.pop_front() {
        let mut options = RestoreOptions { progress: progress::shown_as(&name), ..options.clone() };
        if is_put_off {
            options.trust.own_list = Arc::clone(&later_list);
        }
        // A cluster that has lost only keys takes them from its own archive. Any error here comes again below.
        if is_of_all
            && arguments.with_access
            && tideline_archive::has_all_of(&nodes, &name, &archive).await.unwrap_or(false)
        {
            println!("{name}: left as it is, since this cluster has all its writes");
            continue;
        }
        let has_ended =
            if is_of_all { honour_ending(&nodes, &archive, &name, &options).await } else { Ok(false) };
        let outcome = match (has_ended, arguments.lost_shard) {
            (Ok(true), _) => Ok(()),
            // The cluster may inherit that key with another collection.
            (Err(error), _) if error.is::<UnknownEnder>() && !is_put_off => {
                waiting.push_back((name, true));
                continue;
            }
            (Err(error), _) => {
                eprintln!("{name}: {error:#}");
                refused.push(name);
                continue;
            }
            (_, Some(shard)) => {
                let restored =
                    tideline_archive::restore_lost_shard(&nodes, &name, shard, &archive, options).await;
                restored.map(|was_lost| print_lost_shard(&name, shard, was_lost))
            }
            (_, None) => tideline_archive::restore(&nodes, &name, &archive, options)
                .await
                .map(|it| print_restored(&name, it)),
        };
        match outcome {
            Ok(()) => {}
            Err(error) if error.downcast_ref().and_then(Failure::code) == Some(ErrorCode::Conflict) => {
                eprintln!("{name}: {error:#}");
                refused.push(name);
            }
            Err(error) => return Err(error).with_context(|| format!("restoring {name}")),
        }
    }
    ensure!(refused.is_empty(), "not restored: {}", refused.join(", "));
    Ok(())
}

/// Leaves a dropped collection out, and restores a closed one as closed. Returns whether that was all there is to do.
async fn honour_ending(
    nodes: &Failover,
    archive: &Archive,
    name: &str,
    options: &RestoreOptions,
) -> Result<bool> {
    let Some(ending) = tideline_archive::restore_ending(nodes, name, archive, options).await? else {
        return Ok(false);
    };
    match (&ending.closure, ending.elsewhere()) {
        (None, _) => println!(
            "{name}: left out, since it had been dropped by {}. Name it to restore it",
            ending.signed_at
        ),
        (_, Some(other)) => {
            println!("{name}: left out, since its last writes are only in {other}. Restore it from there");
        }
        (Some(_), None) => {
            println!("{name}: closed, as it was. `tideline collection open` brings its documents back")
        }
    }
    Ok(true)
}

/// `advice` says what becomes of the keys and grants that are newer than the documents.
pub fn print_access(AccessTaken { signed_at, left_out }: &AccessTaken, advice: &str) {
    println!("keys and grants: as of {signed_at}");
    if !left_out.taken.is_empty() {
        eprintln!(
            "these keys were left out, since this cluster has had others of their names: {}",
            left_out.taken.join(", ")
        );
    }
    if !left_out.waiting.is_empty() {
        eprintln!(
            "these were left out, since the documents here may lack marks that their filters or scopes must heed: {}. {advice}",
            left_out.waiting.join(", ")
        );
    }
}

/// The list of signers is read anew for each round, so that it can be replaced after a rotation.
async fn follow(nodes: &Failover, arguments: &Restore) -> Result<()> {
    let archive =
        Archive::open(&arguments.archive)?.with_identities(Identities::read(&arguments.identities)?);
    let mut access = FollowedAccess::default();
    let round = async || {
        let archive = archive.afresh();
        let site = SecondSite::new(nodes, &archive, arguments.options()?).await?;
        if site.is_promoted() {
            println!("this site has been promoted, and follows no more");
            return Ok(Round { is_last: true, ..Round::default() });
        }
        let (mut round, mut trouble_with_access) = (Round::default(), None);
        let follow_access = async || {
            if arguments.with_access {
                let taken = site.follow_access(&mut access).await;
                taken.iter().flatten().for_each(|it| print_access(it, "They come with a later backup"));
                trouble_with_access = taken.err().map(|error| format!("keys and grants: {error:#}"));
            }
        };
        let report = |name: &str, outcome| match outcome {
            Ok(followed) => print_followed(name, followed),
            Err(error) => _ = round.troubles.insert(format!("{name}: {error:#}")),
        };
        before_and_during(site.follow(&arguments.collections, report), follow_access).await?;
        round.troubles.extend(trouble_with_access);
        Ok(round)
    };
    repeat_every(arguments.every, round).await
}

pub fn print_followed(name: &str, followed: Followed) {
    match followed {
        Followed::Unchanged => {}
        Followed::Took(seal) => println!("{name}: up to write {}, as of {}", seal.last_write, seal.sealed_at),
        Followed::Closed => println!("{name}: closed, as at the first site"),
        Followed::Dropped => println!("{name}: dropped, as at the first site"),
        Followed::Elsewhere(other) => {
            println!("{name}: dropped, since it was closed into {other}, which alone has its last writes")
        }
    }
}

fn print_lost_shard(name: &str, shard: u32, was_lost: bool) {
    println!("{name}: shard {shard} {}", if was_lost { "serves again" } else { "is not lost" });
}

fn print_restored(
    name: &str,
    RestoreSummary { collection, keys, are_keys_signed, by_nodes }: RestoreSummary,
) {
    println!("{name}: up to write {}, on {} shards", collection.snapshot, collection.shards);
    print_by_nodes(name, by_nodes);
    let KeyCounts { confirmed, in_doubt, dropped } = keys;
    if !are_keys_signed && keys != KeyCounts::default() {
        eprintln!(
            "{name}: the archive's idempotency keys are not signed, so they were compared with its writes: \
             {confirmed} fit, and {dropped} were left out"
        );
    }
    if in_doubt > 0 {
        eprintln!(
            "{name}: {in_doubt} idempotency keys of patches can't be confirmed, so for the rest of their day a \
             write with one of them is refused as a conflict"
        );
    }
}

//! The commands that keep and prove records: reruns, verification, backups, restores, purges and
//! legal holds. `docs/guides/reruns.md` and `backups-and-purges.md` explain them.

mod archive;
mod backup;
mod backups_made;
mod progress;
mod receipt;
mod restore;
mod retention;
mod rounds;
pub mod states;
mod verify;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a receipt's search again, and print the same answer
    Rerun(receipt::Rerun),
    /// Check a package, an export, or receipts against an archive, with no cluster, and print a verdict
    Verify(verify::Arguments),
    /// List or rotate the keys that sign receipts
    Signers(receipt::Signers),
    /// Back collections up to an archive in a folder or on S3. Only what is new is copied
    Backup(backup::Backup),
    /// Restore collections from an archive, on any number of shards
    Restore(restore::Restore),
    /// Read all of an archive, with no cluster, and name each file that is damaged
    CheckArchive(archive::CheckArchive),
    /// Erase documents, with all their versions, from every replica
    Purge(retention::Purge),
    /// Place or release a legal hold, which blocks purging and dropping
    Hold(retention::Hold),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Rerun(arguments) => receipt::rerun(arguments).await,
        Command::Verify(arguments) => verify::run(arguments).await,
        Command::Signers(arguments) => receipt::signers(arguments).await,
        Command::Backup(arguments) => backup::run(arguments).await,
        Command::Restore(arguments) => restore::run(arguments).await,
        Command::CheckArchive(arguments) => archive::check(arguments).await,
        Command::Purge(arguments) => retention::purge(arguments).await,
        Command::Hold(arguments) => retention::hold(arguments).await,
    }
}

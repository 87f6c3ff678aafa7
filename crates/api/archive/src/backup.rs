//! Backs a live collection up to an archive, by adding the runs that the archive lacks.
//!
//! New files are written first and the record next, and only then is anything deleted. A backup that is
//! interrupted therefore leaves the previous one intact. An archive of an earlier version, or for other recipients,
//! is written anew beside its old files, since the cluster has all of its history.
//!
//! One rule allows every deletion: the file was there before a record that this command has added, and that record doesn't
//! list it. No later record can, since each lists only its predecessor's files and those that were made after that was read.

use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};
use serde_json::value::RawValue;
use tideline_api::{Seal, SealFiles};
use tideline_client::{Failover, Failure};
use tideline_model::{Digest, Error, ErrorCode, Snapshot};
use tokio::sync::{OnceCell, Semaphore};

use crate::block::ChainHead;
use crate::copier::Copier;
use crate::copy::{self, RunWriter};
use crate::draft::{DRAFT, Draft, DraftKey};
use crate::encryption::Recipients;
use crate::inheritance::{Inheritance, doubt};
use crate::keys;
use crate::manifest::{KEYS, ListedFile, MANIFEST, Manifest, Run, SCOPE_CHAINS};
use crate::names::{add_uploads, are_copies, kind_of, last_write_in};
use crate::outdated;
use crate::ownership::Intent;
use crate::plan::{Progress, note_copy, plan, repeat};
use crate::purge_pause::PurgePause;
use crate::reader::{Misplaced, Reader};
use crate::reading_key::ReadingKey;
use crate::record::{Record, Standing};
use crate::sequel::{has_history_of, require_sequel};
use crate::series::{Newest, Overtaken};
use crate::standing::Wish;
use crate::store::Archive;
use crate::wire::{CopyStage, Plan, PurgesWait};

/// How many times a backup goes on to a newer seal, because it has copied an erasure whose purge
/// came after its seal, or because the signing keys have changed since.
const MAX_SEALS: usize = 64;
/// Runs are replaced only for the purges up to this many seals. Each replacement may bring the erasure of a still newer
/// purge, so under a stream of purges there would be no end. The first seal has all that came before the backup.
const SEALS_THAT_ERASE: usize = 3;
/// A backup that has been overtaken at so many seals makes purges wait while it takes the next and copies up to it.
const SEALS_BEFORE_PURGES_WAIT: usize = 6;
/// Under a stream of purges, a backup that faster ones keep overtaking would otherwise begin anew for ever.
const MOST_BEGINNINGS: usize = 8;
/// The draft is saved no more often than this, and for no more than a twentieth of the time.
const SAVE_EVERY: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct BackupOptions {
    /// The keys to encrypt for. With none, the archive keeps those that it has.
    pub recipients: Recipients,
    /// Whether the archive's other collections are backed up too. One that is plain then takes their recipients, so
    /// that an encryption which was interrupted is carried through.
    pub is_one_of_all: bool,
    /// Reads all old files, and replaces the damaged ones. Those that are missing or cut are replaced anyway.
    pub mends: bool,
    // Gains: an archive that gets thousands of backups a day keeps a few dozen small runs for each shard. Off because it
    // deletes files, which some stores forbid. A timer turns it on. See journal/backups-of-many.md.
    /// Copies many small runs again as one.
    pub merges: bool,
    /// A private folder outside the archive, without which an encrypted backup can't be resumed.
    pub own_keys: Option<PathBuf>,
    pub progress: Progress,
    /// Whether this is a step of closing the collection. No other backup is made of one that is closing.
    pub is_for_closing: bool,
    /// Whether to close a collection that the nodes lack the memory to open again.
    pub closes_without_room: bool,
    /// Whether the operator has said that any other cluster with a right to the archive is gone for good.
    pub takes_over: bool,
    /// A name that only this command's backups have now, so that they are sealed as of one snapshot.
    pub pass: Option<String>,
    pub shared: Arc<Shared>,
}

/// What the backups of one command share, so that many of them cost no more than their sum.
#[derive(Default)]
pub struct Shared {
    inheritance: OnceCell<Result<Inheritance, String>>,
    /// Limits the runs that pass through the command.
    streams: OnceLock<Semaphore>,
}

impl BackupOptions {
    /// See [`Archive::expect`].
    pub async fn expect(&self, nodes: &Failover, archive: &Archive) -> Result<()> {
        let of_all = if self.is_one_of_all { self.recipients.clone() } else { Recipients::default() };
        archive.expect(nodes, &of_all, self.is_for_closing).await
    }

    /// The recipients for a collection's backup. If none are named, one that is new to the archive or has lost its manifest
    /// takes those of the others. So does a plain one that [is one of all](Self::is_one_of_all), if they leave no doubt.
    pub(crate) async fn recipients_for(
        &self,
        archive: &Archive,
        old: Option<&Reader>,
        seal: &Seal,
    ) -> Result<Recipients> {
        let inherited = async {
            let Inheritance { recipients, signers } = self.inheritance(archive).await?;
            // All agree on the recipients, so one that is ours is enough. A closed or dropped one is never sealed again.
            let is_ours = signers.iter().any(|key| seal.signers.contains(key))
                || archive.vouched_recipients().as_ref() == Some(recipients);
            ensure!(is_ours || signers.is_empty(), doubt(archive));
            Ok(recipients.clone())
        };
        match old {
            _ if !self.recipients.is_empty() => Ok(self.recipients.clone()),
            Some(old) if old.is_encrypted() || !self.is_one_of_all => Ok(old.recipients()),
            Some(_) => Ok(inherited.await.unwrap_or_default()),
            None => inherited.await,
        }
    }

    /// The recipients for a file that is of no collection.
    pub(crate) async fn recipients_of_all(&self, archive: &Archive) -> Result<Recipients> {
        match self.recipients.is_empty() {
            true => Ok(self.inheritance(archive).await?.recipients.clone()),
            false => Ok(self.recipients.clone()),
        }
    }

    async fn inheritance(&self, archive: &Archive) -> Result<&Inheritance> {
        let find = async || Inheritance::of(archive).await.map_err(|error| format!("{error:#}"));
        self.shared.inheritance.get_or_init(find).await.as_ref().map_err(|error| anyhow!("{error}"))
    }

    /// That of its pass, unless another command has made a backup since that began.
    async fn first_seal(&self, nodes: &Failover, name: &str, old: Option<&Reader>) -> Result<Seal> {
        let seal = self.seal(&nodes.with_header(Seal::PASS_HEADER, self.pass.as_deref()), name).await?;
        let is_outdated = self.pass.is_some() && old.is_some_and(|old| old.seal().through > seal.through);
        if is_outdated { self.seal(nodes, name).await } else { Ok(seal) }
    }

    async fn seal(&self, nodes: &Failover, name: &str) -> Result<Seal> {
        Ok(repeat(nodes, |node| async move { node.seal_for_backup(name, self.is_for_closing).await }).await?)
    }
}

/// What one backup added to its archive.
#[derive(Clone, Debug, Default)]
pub struct BackupSummary {
    pub seal: Seal,
    pub files: u64,
    pub bytes: u64,
    pub changes: u64,
    /// How many runs were written again, because of a purge, damage, or a new version or recipient.
    pub replaced: u64,
    /// How many runs still hold something that was purged while the backup ran.
    pub unerased: u64,
    /// Whether the collection has had a purge since the seal, whose content the archive may therefore hold.
    pub lacks_a_purge: bool,
    /// See [`Plan::undone_purge`].
    pub undone_purge: Option<Snapshot>,
    /// How many files that are no longer needed, and hold nothing purged, the store would not delete.
    pub undeleted: u64,
    /// Whether the store keeps old versions of runs that this backup has deleted, purged content included.
    pub keeps_old_versions: bool,
    pub was_resumed: bool,
    pub is_encrypted: bool,
    /// Whether the nodes are configured to write the archive, and if so, why one of them didn't.
    pub by_nodes: Option<Result<(), String>>,
}

struct Backup<'a> {
    copier: &'a Copier<'a>,
    /// The record that this backup's will follow, and the standing of its own.
    newest: &'a Newest,
    standing: Standing,
    options: BackupOptions,
    /// The manifest whose runs are kept.
    base: Option<&'a Manifest>,
    reading_key: &'a ReadingKey,
    draft: Draft,
    /// The last write that has been copied since the idempotency keys were read.
    copied_since_keys: Snapshot,
    save_at: Instant,
    summary: BackupSummary,
}

/// Brings the archive up to date with a collection. Of two backups of a collection that write to an
/// archive at once, one fails. It begins anew instead if there has been a purge meanwhile, since it may
/// have stored content that the other one has erased.
pub async fn backup(
    nodes: &Failover,
    collection: &str,
    archive: &Archive,
    options: BackupOptions,
) -> Result<BackupSummary> {
    // This comes first, so that a misspelt name leaves no folder in the archive. It comes before the seal,
    // and each page is compared with it, so that the seal and the pages are of one history.
    let mut planned = plan(nodes, collection, archive).await?;
    options.expect(nodes, archive).await?;
    for _ in 1..MOST_BEGINNINGS {
        let outcome = try_backup(nodes, collection, archive, &planned, options.clone()).await;
        if !outcome.as_ref().is_err_and(|error| error.is::<Overtaken>()) {
            return outcome;
        }
        match plan(nodes, collection, archive).await {
            Ok(now) if now.last_purge != planned.last_purge => planned = now,
            _ => return outcome,
        }
    }
    try_backup(nodes, collection, archive, &planned, options).await
}

async fn try_backup(
    nodes: &Failover,
    collection: &str,
    archive: &Archive,
    plan: &Plan,
    mut options: BackupOptions,
) -> Result<BackupSummary> {
    let _lock = archive.prepare(collection).await?;
    let newest = &archive.newest(collection, MANIFEST).await?;
    let old = Reader::decode(archive, collection, newest).map_err(|error| match error.is::<Misplaced>() {
        true => error,
        false => error.context(
            "back up to a new place, or delete this manifest to have the backup replace all its files",
        ),
    })?;
    let old = futures::future::OptionFuture::from(old.map(Reader::with_renewal)).await.transpose()?;
    let wish = Wish { intent: Intent::BackUp, is_home: false, takes_over: options.takes_over };
    let standing = match &old {
        Some(old) => old.next_standing(nodes, wish).await?.expect("a backup is either written or refused"),
        None => archive.first_standing(&plan.site, options.takes_over).await?,
    };
    let current = old.as_ref().and_then(Reader::manifest);
    let seal = options.first_seal(nodes, collection, old.as_ref()).await?;
    options.recipients = options.recipients_for(archive, old.as_ref(), &seal).await?;
    let recipients = &options.recipients.clone();
    let reading_key =
        &ReadingKey::new(recipients, options.own_keys.as_deref(), &archive.address()?, collection);
    let recipients_of_heads = &reading_key.recipients;
    // With the reading key in this digest, no backup is resumed whose heads can't be read back.
    // With the record's number, none is resumed whose files another command may be about to delete.
    let settings = serde_json::to_vec(&(&plan.history, recipients_of_heads, newest.number))?;
    let draft_key = DraftKey(Digest::of_fields([&settings, newest.bytes.as_deref().unwrap_or_default()]));
    let writer = RunWriter {
        archive,
        collection,
        recipients,
        recipients_of_heads,
        run_bytes: plan.run_bytes,
        draft: None,
    };
    let shared = options.shared.clone();
    let streams = shared.streams.get_or_init(|| Semaphore::new(plan.pages));
    let copier = &Copier::new(nodes, writer, plan, draft_key, streams);
    if let Some(old) = &old {
        require_sequel(old, &seal, copier).await?;
    }
    let base = current.filter(|it| it.recipients == options.recipients);
    let (draft, copied_since_keys, summary) = Default::default();
    let mut backup = Backup {
        copier,
        newest,
        standing,
        options,
        base,
        reading_key,
        draft,
        copied_since_keys,
        save_at: Instant::now() + SAVE_EVERY,
        summary,
    };
    let files_before = archive.files(collection).await?;
    backup.begin(old.as_ref(), &seal, &files_before).await?;
    let pause = &PurgePause::new(copier);
    let finished = match pause.keep_up_during(backup.write_files(seal, pause)).await {
        Ok(manifest) => backup.finish(manifest, old.as_ref()).await,
        Err(error) => Err(error),
    };
    let error = match finished {
        Err(error) if !error.is::<NotErased>() => error,
        finished => return finished,
    };
    // A backup that ends first deletes this one's files, which then fail their check or can't be stored.
    let is_overtaken = (error.is::<Unsound>() || error.is::<std::io::Error>())
        && archive.newest(collection, MANIFEST).await.is_ok_and(|now| now.number != newest.number);
    let error = if is_overtaken { anyhow!(Overtaken) } else { error };
    // If this fails too, the next backup copies more, or deletes the files.
    _ = backup.give_up(&error, &files_before).await;
    Err(error)
}

impl Backup<'_> {
    /// Finds the runs that can be kept: those of an interrupted backup, or else those of the last one.
    async fn begin(
        &mut self,
        old: Option<&Reader>,
        seal: &Seal,
        files: &BTreeMap<String, u64>,
    ) -> Result<()> {
        let Copier { nodes, writer: RunWriter { archive, collection, .. }, plan, draft_key, .. } =
            self.copier;
        let begun =
            old.map_or((CopyStage::New, plan.last_write), |it| (CopyStage::Continued, it.seal().last_write));
        note_copy(nodes, (collection, plan), archive, begun).await?;
        let saved = match files.contains_key(&draft_key.file_name()) {
            true => {
                archive.get(collection, &draft_key.file_name()).await?.and_then(|it| draft_key.decode(&it))
            }
            false => None,
        };
        self.summary.was_resumed = saved.is_some();
        if files.keys().any(|name| name.starts_with(DRAFT)) {
            self.copier.note_strays();
        }
        let end =
            |base: &Manifest| if base.seal.chain == seal.chain { seal.last_write } else { last_change(base) };
        self.draft =
            saved.or_else(|| self.base.map(|it| Draft::new(it.runs.clone(), end(it)))).unwrap_or_default();
        // A draft that is resumed may have gaps between its runs.
        if self.options.merges && !self.summary.was_resumed {
            let is_small = |run: &Run| self.copier.writer.is_small(run);
            self.summary.replaced += self.draft.merge_small_runs(self.copier.plan.shards, is_small);
        }
        let mut damaged = BTreeMap::new();
        match old {
            Some(old) if self.base.is_none() => self.summary.replaced = old.runs().len() as u64,
            Some(old) if self.options.mends => damaged = old.damaged_files().await,
            _ => {}
        }
        let is_sound = |(name, file): (String, &ListedFile)| {
            files.get(&name) == Some(&file.bytes) && !damaged.contains_key(&name)
        };
        self.summary.replaced += self.draft.reopen(|run| run.owes_erasure || !run.files().all(is_sound));
        Ok(())
    }

    /// Writes every file that the new manifest needs, and returns that manifest, signed.
    async fn write_files(&mut self, mut seal: Seal, pause: &PurgePause<'_>) -> Result<Manifest> {
        let nodes = self.copier.nodes;
        // The keys come first, so that a drop which lets the writes be copied can't take them away.
        let (mut keys, mut keys_through) = (keys::fetch(nodes, &seal).await?, seal.last_write);
        for round in 0..MAX_SEALS {
            self.draft.extend_to(seal.last_write, self.copier.plan.shards);
            let mut is_overtaken = self.fill_gaps(seal.last_write).await?;
            if round < SEALS_THAT_ERASE {
                self.summary.replaced += self.draft.reopen(|run| run.owes_erasure);
                is_overtaken |= self.fill_gaps(seal.last_write).await?;
            }
            is_overtaken |= round + 1 < SEALS_THAT_ERASE && self.has_purge_after(&seal).await;
            if round >= SEALS_BEFORE_PURGES_WAIT {
                pause.set(PurgesWait::No).await;
            }
            if !is_overtaken {
                if seal.last_write != keys_through {
                    (keys, keys_through) = (keys::fetch(nodes, &seal).await?, seal.last_write);
                    self.copied_since_keys = Snapshot(0);
                }
                if let Some(manifest) = self.signed_manifest(seal.clone(), keys.clone()).await? {
                    return Ok(manifest);
                }
            }
            if round + 1 >= SEALS_BEFORE_PURGES_WAIT {
                let is_first = round < SEALS_BEFORE_PURGES_WAIT;
                let wait = if is_first { PurgesWait::Briefly } else { PurgesWait::UntilCaughtUp };
                self.catch_up_while_purges_wait(pause, wait).await?;
            }
            seal = self.seal_after(&seal).await?;
        }
        bail!("purges or rotations of the signing keys kept overtaking the backup of {}", seal.collection)
    }

    /// Copies the newest writes before they are sealed. Meanwhile the purges that were already under way end.
    async fn catch_up_while_purges_wait(&mut self, pause: &PurgePause<'_>, wait: PurgesWait) -> Result<()> {
        let Some(Plan { last_write, .. }) = pause.set(wait).await else { return Ok(()) };
        self.draft.extend_to(last_write, self.copier.plan.shards);
        self.fill_gaps(last_write).await?;
        pause.set(wait).await;
        Ok(())
    }

    /// A collection that has been dropped or doesn't answer has none, since the backup is worth finishing all the same.
    async fn newest_plan(&self) -> Option<Plan> {
        let Copier { nodes, writer, plan: first, .. } = self.copier;
        plan(nodes, writer.collection, writer.archive).await.ok().filter(|now| now.history == first.history)
    }

    async fn has_purge_after(&self, seal: &Seal) -> bool {
        self.newest_plan().await.is_some_and(|now| now.last_purge > seal.last_write)
    }

    /// Tells the log which purges the archive now has, and returns whether there has been one since the seal.
    async fn report_erasures(&self, manifest: &Manifest) -> bool {
        let Copier { nodes, writer, plan: first, .. } = self.copier;
        let Some(now) = self.newest_plan().await else { return false };
        let owes_erasure = manifest.runs.iter().any(|run| run.owes_erasure);
        let whole =
            (CopyStage::Whole, if owes_erasure { first.last_purge } else { manifest.seal.last_write });
        // Without the note, a drop waits for the next backup.
        _ = note_copy(nodes, (writer.collection, &now), writer.archive, whole).await;
        now.last_purge > manifest.seal.last_write
    }

    /// Copies all that the draft lacks, many runs at once. Returns whether a purge after the seal has erased some of it.
    async fn fill_gaps(&mut self, sealed: Snapshot) -> Result<bool> {
        self.draft.divide_gaps(self.copier.plan.shards);
        let (copier, work) = (self.copier, self.draft.work_left());
        if copier.plan.nodes > 0 && !self.draft.gaps.is_empty() {
            self.save().await?;
        }
        let streams = (copier.plan.streams * copier.plan.nodes).max(copier.plan.pages);
        let mut waiting = VecDeque::from_iter(self.draft.gaps.iter().copied());
        let (mut running, mut is_overtaken) = (FuturesUnordered::new(), false);
        loop {
            for gap in waiting.drain(..waiting.len().min(streams - running.len())) {
                running.push(copier.first_run(gap, sealed).map_ok(move |copied| (gap, copied)));
            }
            let Some((gap, copied)) = running.try_next().await? else { break };
            is_overtaken |= copied.end.is_overtaken;
            if let Some(run) = &copied.run {
                self.summary.add(run);
                self.copied_since_keys = self.copied_since_keys.max(run.last_write);
            }
            waiting.extend(self.draft.fill(gap, copied, self.draft.gaps.len() < streams));
            (self.options.progress.0)(1.0 - self.draft.work_left() / work, self.summary.changes);
            if Instant::now() >= self.save_at {
                self.save().await?;
            }
        }
        self.draft.note_purges();
        Ok(is_overtaken)
    }

    async fn save(&mut self) -> Result<()> {
        let (Copier { writer, draft_key, .. }, began) = (self.copier, Instant::now());
        writer.archive.put(writer.collection, &draft_key.file_name(), draft_key.encode(&self.draft)).await?;
        self.save_at = Instant::now() + SAVE_EVERY.max(20 * began.elapsed());
        Ok(())
    }

    /// Stores the last files, and has a node sign the list of all. Returns `None` if that needs a newer seal.
    async fn signed_manifest(&self, mut seal: Seal, keys: Option<Vec<u8>>) -> Result<Option<Manifest>> {
        let mut runs = self.draft.runs.clone();
        runs.sort_by_key(|run| (run.first_write, run.partition));
        let mut manifest = Manifest {
            version: Manifest::VERSION,
            recipients: self.options.recipients.clone(),
            runs,
            idempotency_keys: self.put_side_file(KEYS, keys).await?,
            // They hold a secret, and the manifest is never encrypted.
            scope_chains: self
                .put_side_file(SCOPE_CHAINS, seal.scope_chains.take().map(String::into_bytes))
                .await?,
            seal,
        };
        match self.read_back(&manifest).await {
            Err(error) if error.is::<object_store::Error>() => return Err(error),
            checked => checked.context(Unsound)?,
        }
        self.require_own_keys(&manifest).await?;
        let request = &SealFiles { seal: manifest.seal.clone(), files: manifest.files_digest().to_string() };
        match repeat(self.copier.nodes, |node| async move { node.seal_files(request).await }).await {
            Err(failure) if failure.code() == Some(ErrorCode::Conflict) => return Ok(None),
            signed => manifest.seal = signed?,
        }
        Ok(Some(manifest))
    }

    /// The keys are those of the sealed history only if the cluster still had all of that after they were read. A copy of
    /// its last write shows so. Without one, the cluster is asked.
    async fn require_own_keys(&self, manifest: &Manifest) -> Result<()> {
        if self.copied_since_keys < last_change(manifest) {
            let reader = Reader::of(self.copier.writer.archive, manifest.clone());
            let message =
                format!("the cluster has lost writes of {} during the backup", manifest.seal.collection);
            let is_whole = has_history_of(&reader, &manifest.seal, self.copier).await?;
            ensure!(is_whole, Failure::Refused(Error::new(ErrorCode::Conflict, message)));
        }
        Ok(())
    }

    async fn put_side_file(&self, prefix: &str, plain: Option<Vec<u8>>) -> Result<Option<ListedFile>> {
        let (writer, Some(plain)) = (&self.copier.writer, plain) else { return Ok(None) };
        let (listed, file) = copy::finish(writer.recipients, vec![plain.into()]).await?;
        writer.archive.put(writer.collection, &listed.name(prefix, ""), file).await?;
        Ok(Some(listed))
    }

    /// Checks that the new heads lead from the last backup's hash chain to the seal's.
    async fn read_back(&self, manifest: &Manifest) -> Result<()> {
        let mut head = ChainHead::default();
        if let Some(base) = self.base {
            head = ChainHead { number: last_change(base), chain: base.seal.chain.parse()? };
            let old_changes = |runs: &[Run]| {
                runs.iter().filter(|it| it.last_write <= head.number).map(|it| it.changes).sum::<u64>()
            };
            ensure!(
                old_changes(&manifest.runs) == old_changes(&base.runs),
                "a replaced run has other changes"
            );
        }
        let archive = self.copier.writer.archive.clone().with_identities(self.reading_key.identity.clone());
        Reader::of(&archive, manifest.clone()).writes_after(head).try_for_each(|_| async { Ok(()) }).await
    }

    async fn seal_after(&self, seal: &Seal) -> Result<Seal> {
        let newer = self.options.seal(self.copier.nodes, &seal.collection).await?;
        let replaced =
            Error::new(ErrorCode::Conflict, format!("{} was replaced during the backup", seal.collection));
        ensure!(
            newer.created == seal.created && newer.last_write >= seal.last_write,
            Failure::Refused(replaced)
        );
        Ok(newer)
    }

    /// Adds the record, and deletes the files that it doesn't need.
    async fn finish(&mut self, manifest: Manifest, old: Option<&Reader>) -> Result<BackupSummary> {
        let Copier { writer: RunWriter { archive, collection, .. }, plan, failure_of_nodes, .. } =
            self.copier;
        let is_newly_encrypted = self.base.is_none() && !manifest.recipients.is_empty();
        let is_erasing = self.draft.has_met_purges || is_newly_encrypted;
        if is_erasing || plan.last_purge > Snapshot(0) {
            self.copier.outlast_strays().await;
        }
        let mut files = archive.files(collection).await?;
        let are_all_there = manifest.files().all(|(name, file)| files.remove(&name) == Some(file.bytes));
        ensure!(are_all_there, Overtaken);
        let noted = add_uploads(&mut files, manifest.files().map(|it| it.0));
        let outdated =
            outdated::note(archive, collection, &mut files, is_newly_encrypted && old.is_some()).await?;
        if old.is_none() {
            // A promotion meanwhile had no record of this collection to succeed.
            archive.first_standing(&plan.site, self.options.takes_over).await?;
        }
        let json = RawValue::from_string(serde_json::to_string_pretty(&manifest)?)?;
        let record =
            Record::new(Some(&json), self.standing.clone()).append(archive, collection, self.newest).await?;
        self.reading_key.forget();
        // Version 1 has its keys under a name without a digest.
        let has_plain_keys = old.is_some_and(|old| !old.signs_files());
        // A run that ends with the last purge, or after it, was copied without the purged content.
        let must_erase = |name: &str, last_write| {
            (is_erasing || last_write < plan.last_purge)
                && !manifest.files().any(|(it, _)| are_copies(name, &it))
        };
        let (mut not_erased, mut had_content) = (None, false);
        for name in files.keys().filter(|&name| kind_of(name).is_some() || has_plain_keys && name == KEYS) {
            // The runs come first. The list of outdated ones must stay for as long as one of them does.
            if not_erased.is_some() && last_write_in(name).is_none() {
                continue;
            }
            match (archive.delete_leftover(collection, name, noted.contains(name)).await, last_write_in(name))
            {
                (Ok(()), run) => {
                    // An upload may have filled an empty file since it was listed.
                    had_content |=
                        run.is_some_and(|it| old.is_some() && files[name] > 0 || must_erase(name, it));
                }
                (Err(error), Some(last_write))
                    if must_erase(name, last_write)
                        || outdated.contains(name)
                        || !manifest.recipients.is_empty()
                            && outdated::may_be_plain(archive, collection, name, files[name]).await =>
                {
                    not_erased.get_or_insert(error);
                }
                // The other files hold no document.
                (Err(_), run) => self.summary.undeleted += u64::from(run.is_some()),
            }
        }
        if let Some(error) = not_erased {
            return Err(error.context(NotErased(manifest.seal)));
        }
        Ok(BackupSummary {
            unerased: manifest.runs.iter().filter(|run| run.owes_erasure).count() as u64,
            lacks_a_purge: self.report_erasures(&manifest).await,
            undone_purge: plan.undone_purge,
            keeps_old_versions: had_content
                && archive.keeps_old_versions(collection, &record.file_name(MANIFEST)).await?,
            is_encrypted: !manifest.recipients.is_empty(),
            seal: manifest.seal,
            by_nodes: (plan.nodes > 0).then(|| failure_of_nodes.get().cloned().map_or(Ok(()), Err)),
            ..self.summary.clone()
        })
    }

    /// Saves the draft of a backup that has failed, unless there is no going on from it. Then the files that have come since it
    /// began are deleted, unless they can be left to a later backup.
    async fn give_up(&mut self, error: &anyhow::Error, files_before: &BTreeMap<String, u64>) -> Result<()> {
        let Copier { writer: RunWriter { archive, collection, .. }, draft_key, .. } = self.copier;
        let (code, is_overtaken) = (error.downcast_ref().and_then(Failure::code), error.is::<Overtaken>());
        if !is_overtaken
            && !error.is::<Unsound>()
            && !matches!(code, Some(ErrorCode::Conflict | ErrorCode::NotFound))
        {
            return if self.summary.files > 0 { self.save().await } else { Ok(()) };
        }
        if is_overtaken && archive.reader(collection).await?.sound_ending().await?.is_none() {
            return Ok(());
        }
        self.copier.note_strays();
        self.copier.outlast_strays().await;
        self.reading_key.forget();
        let mut files = archive.files(collection).await?;
        if files.remove(&draft_key.file_name()).is_some() {
            archive.delete(collection, &draft_key.file_name()).await?;
        }
        files.retain(|name, _| !files_before.contains_key(name) && kind_of(name).is_some());
        delete_unlisted(archive, collection, files).await
    }
}

/// Deletes those of the `files` that the newest record doesn't list. Some may be a rival's, so this first adds a copy of that
/// record, which overtakes the rival.
async fn delete_unlisted(
    archive: &Archive,
    collection: &str,
    mut files: BTreeMap<String, u64>,
) -> Result<()> {
    let newest = archive.newest(collection, MANIFEST).await?;
    let reader = Reader::decode(archive, collection, &newest)?;
    let listed = Vec::from_iter(reader.iter().flat_map(Reader::files).map(|it| it.0));
    listed.iter().for_each(|name| _ = files.remove(name));
    let noted = add_uploads(&mut files, listed.into_iter());
    match reader {
        _ if files.is_empty() => {}
        Some(reader) => _ = reader.succeed(reader.standing().await?).await?,
        None => _ = Record::decode(&newest)?.append(archive, collection, &newest).await?,
    }
    for name in files.keys() {
        archive.delete_leftover(collection, name, noted.contains(name)).await?;
    }
    Ok(())
}

/// The error of a backup that has stored its manifest, with this seal, and could not delete a file that must go.
#[derive(Debug)]
pub struct NotErased(pub Seal);

impl std::fmt::Display for NotErased {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Seal { last_write, signer, .. } = &self.0;
        write!(
            f,
            "the archive is whole up to write {last_write}, and signed by {signer}, but an old file may hold purged or \
             unencrypted content"
        )
    }
}

/// The error of a backup whose own files have failed their check.
#[derive(Debug)]
struct Unsound;

impl std::fmt::Display for Unsound {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the backup doesn't hold what was sealed")
    }
}

impl BackupSummary {
    fn add(&mut self, run: &Run) {
        self.changes += run.changes;
        for (_, file) in run.files() {
            self.files += 1;
            self.bytes += file.bytes;
        }
    }
}

/// The seal's last write may be a later one that has changed nothing, and whose number a forced recovery has reused.
fn last_change(manifest: &Manifest) -> Snapshot {
    manifest.runs.iter().map(|run| run.last_write).max().unwrap_or_default()
}

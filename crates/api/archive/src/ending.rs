//! Records in an archive that a collection has been dropped or closed, so that no restore brings it back unasked.
//!
//! The ending is signed, and goes into a new record with the same manifest. The backup itself stays as it is, whatever its
//! version, and still restores and verifies. A later backup's record has no ending.

use anyhow::{Context, Result, ensure};
use tideline_api::{Closure, Ending, Seal};
use tideline_client::{CollectionBody, Failover, Failure};
use tideline_model::{Digest, ErrorCode, Snapshot};

use crate::disks::Role;
use crate::names::ENDING;
use crate::ownership::{Intent, goes_on_to_home};
use crate::plan::{ask, note_copy, plan, repeat, site_of, take_step};
use crate::reader::Reader;
use crate::record::Standing;
use crate::standing::{TAKES_TURNS, Wish, sound_backup, unless_overtaken};
use crate::store::{Archive, is_of_store};
use crate::trust::Trust;
use crate::wire::{CopyStage, Step};

/// Releases up to 0.9.0 kept an ending in a file of this name.
fn file_name(seal: &Seal) -> String {
    format!("{ENDING}-{:.16}", Digest::of(seal.signature.as_bytes()).to_string())
}

fn is_closed_here(ending: &Ending) -> bool {
    ending.closure.is_some() && ending.elsewhere().is_none()
}

/// A drop has no snapshot. It is the last ending that a backup gets.
fn through(ending: &Ending) -> Option<Snapshot> {
    ending.closure.as_ref().map(|it| it.through)
}

impl Reader {
    /// The record that this backup's collection has ended. Its signature has been checked, but not whose that is.
    pub async fn ending(&self) -> Result<Option<Ending>> {
        let (seal, name) = (self.stored_seal(), file_name(self.stored_seal()));
        let read = async {
            let mut ending = self.standing.ending.clone();
            // After a way back, an earlier release goes on from a closing that was recorded for it too.
            let closed_through = ending.as_ref().filter(|it| is_closed_here(it)).and_then(through);
            if self.record.number == 0 || self.record.is_beside_first && closed_through.is_some() {
                let file = self.archive.get(&seal.collection, &name).await?;
                let filed: Option<Ending> = file.map(|it| serde_json::from_slice(&it)).transpose()?;
                ending = filed.filter(|it| through(it).is_none_or(|it| Some(it) > closed_through)).or(ending);
            }
            let Some(ending) = ending else { return Ok(None) };
            ending.check()?;
            ensure!(ending.seal == seal.signature, "its ending is of another backup");
            Ok(Some(ending))
        };
        read.await.with_context(|| self.ending_path())
    }

    /// The same, unless it is damaged.
    pub(crate) async fn sound_ending(&self) -> Result<Option<Ending>> {
        self.ending().await.or_else(|error| if is_of_store(&error) { Err(error) } else { Ok(None) })
    }

    /// The file in which an earlier release has ended this very backup, if the standing has its collection closed here.
    pub(crate) async fn earlier_file_for(&self, standing: &Standing) -> Result<Option<String>> {
        let (seal, name) = (self.stored_seal(), file_name(self.stored_seal()));
        let is_kept = standing.ending.as_ref().is_some_and(is_closed_here)
            && standing.owner.is_none()
            && self.archive.has(&seal.collection, &name).await?;
        Ok(is_kept.then_some(name))
    }

    fn ending_path(&self) -> String {
        if self.record.number == 0 { self.path(&file_name(self.stored_seal())) } else { self.record_path() }
    }
}

/// The names that have had a drop in the cluster, and that the key may back up.
pub async fn dropped_names(nodes: &Failover) -> Result<Vec<String>> {
    Ok(repeat(nodes, |node| async move { node.dropped_names().await }).await?)
}

/// Brings the endings of one cluster's collections to archives.
pub struct Endings<'a> {
    nodes: &'a Failover,
    takes_over: bool,
    /// It knows the keys that the cluster has in use.
    trust: Trust,
}

impl<'a> Endings<'a> {
    pub fn new(nodes: &'a Failover, takes_over: bool) -> Self {
        Self { nodes, takes_over, trust: Trust::default() }
    }

    /// Stores and returns an ending, if the cluster has dropped or closed the very collection that the archive has under this
    /// name, and the archive doesn't say so with a key in use. It fails unless the archive says so afterwards.
    pub async fn record(
        &self,
        name: &str,
        closed: Option<&CollectionBody>,
        archive: &Archive,
    ) -> Result<Option<Ending>> {
        let role = closed.map_or(Role::Other, |it| archive.role_for(it));
        let recorded =
            unless_overtaken(|| self.try_to_record(name, closed, archive, role == Role::Home)).await?;
        if let Some(closed) = closed.filter(|_| role == Role::Replacement) {
            ensure!(
                archive.has_last_write_of(closed).await?,
                "it was closed into the archive that this one replaces. If that is lost, so is its only copy: copy its folder \
                 here if you have it, or else drop it. {TAKES_TURNS}"
            );
        }
        Ok(recorded)
    }

    /// `is_home` says that the archive must have all of a closed collection's writes.
    async fn try_to_record(
        &self,
        name: &str,
        closed: Option<&CollectionBody>,
        archive: &Archive,
        is_home: bool,
    ) -> Result<Option<Ending>> {
        let Some(reader) = sound_backup(archive, name).await? else {
            ensure!(
                !is_home,
                "it was closed into this archive, but its manifest is missing or damaged. {}",
                archive.advice_on_other_disks()
            );
            return Ok(None);
        };
        let current = reader.sound_ending().await?.filter(|ending| {
            let closure = ending.closure.as_ref().filter(|it| !is_home || it.elsewhere.is_none());
            closure.zip(closed).is_some_and(|(it, closed)| describes(it, reader.seal(), closed))
        });
        // This spares a question about each of thousands of closed collections.
        let can_stay = match &current {
            Some(it) => self.trust.is_in_use(self.nodes, &it.signer, &it.signature).await?,
            None => false,
        };
        let wish = Wish { intent: Intent::RecordEnd, is_home, takes_over: self.takes_over };
        let standing = if can_stay { None } else { reader.next_standing(self.nodes, wish).await? };
        let ending = if standing.is_some() { sign_ending(self.nodes, &reader).await? } else { None };
        match standing.filter(|_| ending.is_some()) {
            Some(standing) => _ = reader.succeed(Standing { ending: ending.clone(), ..standing }).await?,
            None if can_stay => _ = reader.settled().await?,
            None => {}
        }
        let is_closed_and_ours =
            closed.is_some() && (can_stay || ending.as_ref().is_some_and(|it| it.closure.is_some()));
        if is_closed_and_ours && archive.is_unnoted_for(name) {
            let erased_through = reader.erased_through();
            let plan = &plan(self.nodes, name, archive).await?;
            note_copy(self.nodes, (name, plan), archive, (CopyStage::Continued, erased_through)).await?;
        }
        if current.is_some() || ending.as_ref().is_some_and(|it| it.closure.is_some()) {
            closed.map_or(Ok(()), |closed| require_purges(&reader, closed))?;
        }
        Ok(ending)
    }

    /// Brings a closed collection's holds to `own`, the archive that it is closed into, if they have changed since. The
    /// cluster keeps track of that, so an archive that lacks nothing can be out of reach. `named` is the command's archive.
    pub async fn archive_holds(
        &self,
        closed: &CollectionBody,
        named: &Archive,
        own: impl FnOnce(&str) -> Result<Archive>,
    ) -> Result<Option<Ending>> {
        let Some((changed_at, location)) = closed.unarchived_holds_at.zip(closed.archive.as_ref()) else {
            return Ok(None);
        };
        let stored = async {
            if !named.is_at(location) {
                self.require_right_to(&closed.name, named).await?;
            }
            let own = &own(location)?;
            unless_overtaken(|| self.try_to_record(&closed.name, Some(closed), own, true)).await
        };
        let stored = stored
            .await
            .with_context(|| format!("its holds have changed, and can't be recorded in {location}"))?;
        match take_step(self.nodes, &closed.name, &Step::NoteHoldsArchived(changed_at)).await {
            // An admin of one collection can't say so, and looks again each time.
            Err(error) if error.downcast_ref().and_then(Failure::code) != Some(ErrorCode::Forbidden) => {
                Err(error)
            }
            _ => Ok(stored),
        }
    }

    /// Fails if the archive says that another site has taken the collection over.
    async fn require_right_to(&self, name: &str, archive: &Archive) -> Result<()> {
        let (mut standing, of_all) = (Standing::default(), archive.owner().await?);
        if let Some(reader) = sound_backup(archive, name).await? {
            standing = reader.standing().await?;
        }
        let Some(owner) = standing.owner_under(of_all.as_ref()).or(of_all.as_ref()) else { return Ok(()) };
        let record = standing.seen_from(&site_of(self.nodes).await?, of_all.as_ref());
        ensure!(goes_on_to_home(&record, self.takes_over), owner.refusal(archive));
        Ok(())
    }
}

/// Whether the record beside this seal has the collection's holds, and says truly where its last write is.
fn describes(closure: &Closure, seal: &Seal, closed: &CollectionBody) -> bool {
    let holds = closed.holds.iter().map(|label| (label, closed.hold_scopes.get(label)));
    let is_placed = match &closure.elsewhere {
        None => seal.last_write == closed.snapshot,
        elsewhere => seal.last_write < closed.snapshot && *elsewhere == closed.archive,
    };
    is_placed && holds.eq(closure.holds.iter().map(|(label, scope)| (label, scope.as_ref())))
}

fn require_purges(reader: &Reader, closed: &CollectionBody) -> Result<()> {
    ensure!(
        !reader.owes_erasure() && closed.last_purge <= reader.seal().last_write,
        "it was closed before its purge at write {} had reached this archive. Open it, back it up and close it again, or \
         move its folder out of the archive",
        closed.last_purge
    );
    Ok(())
}

/// What the cluster says of the backup's collection, if it has dropped that or no longer has it open.
pub(crate) async fn sign_ending(nodes: &Failover, reader: &Reader) -> Result<Option<Ending>> {
    let request = &reader.ending_request();
    let reply = repeat(nodes, |node| ask(node, &request.seal.collection, "ending", request)).await?;
    Ok(serde_json::from_slice(&reply)?)
}

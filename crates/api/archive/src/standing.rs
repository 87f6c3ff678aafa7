//! What a record says besides its backup, and who owns a whole archive. This gathers the facts for the module `ownership`, and
//! puts its refusals into words.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, bail};
use tideline_api::Ending;
use tideline_client::Failover;
use tideline_model::{ErrorCode, Snapshot};

use crate::from_version_7;
use crate::manifest::MANIFEST;
use crate::ownership::{Intent, Local, Record, Refusal, Site, State, Verdict, decide, needs_other_archives};
use crate::plan::{ask, repeat, site_of};
use crate::reader::Reader;
use crate::record::{Owner, Standing};
use crate::series::Overtaken;
use crate::store::{Archive, ROOT};
use crate::wire::{EndingRequest, StandingReply, StandingRequest};

/// The series of the whole archive's owners. Release 0.9.0 also kept a collection's owner in a file of this name.
const PROMOTED: &str = ".promoted";
/// How often a command reads a record again, because another has added one meanwhile.
pub(crate) const MOST_TRIES: usize = 8;
/// How long the release of a hold waits for an archive that the command hasn't named.
const OTHER_ARCHIVE_WITHIN: Duration = Duration::from_secs(10);
pub(crate) const TAKE_OVER: &str = "run `tideline backup --take-over` if that cluster is gone for good";
pub(crate) const TAKES_TURNS: &str =
    "If it is on another disk that takes turns with this one, back up with --takes-turns once";

impl Owner {
    /// A collection's owner, in an archive that has this one.
    pub fn new(site: &str, archive_owner: Option<&Self>) -> Self {
        let promoted_at = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        Self {
            site: site.to_owned(),
            promoted_at,
            after: Snapshot(0),
            turn: archive_owner.map_or(0, |it| it.turn),
        }
    }

    pub fn seen_from(&self, site: &str) -> Site {
        if self.site == site { Site::This } else { Site::Other }
    }

    pub fn refusal(&self, archive: &Archive) -> anyhow::Error {
        anyhow!(
            "another site was promoted at {}, and only that one may add to {}. Back up into a new archive, or {TAKE_OVER}",
            self.promoted_at,
            archive.location
        )
    }
}

pub(crate) fn state_of(ending: Option<&Ending>) -> State {
    match ending.map(|it| it.closure.as_ref().map(|closure| &closure.elsewhere)) {
        None => State::Open,
        Some(None) => State::Dropped,
        Some(Some(None)) => State::Closed,
        Some(Some(Some(_))) => State::Elsewhere,
    }
}

impl Standing {
    /// Its owner, unless another site has taken the whole archive over since.
    pub fn owner_under(&self, archive_owner: Option<&Owner>) -> Option<&Owner> {
        let last_turn =
            |it: &Owner, of_all: &Owner| it.turn.saturating_add(u64::from(it.site == of_all.site));
        self.owner
            .as_ref()
            .filter(|it| archive_owner.is_none_or(|of_all| of_all.turn <= last_turn(it, of_all)))
    }

    pub fn seen_from(&self, site: &str, archive_owner: Option<&Owner>) -> Record {
        let closure = self.ending.as_ref().and_then(|it| it.closure.as_ref());
        Record {
            state: state_of(self.ending.as_ref()),
            owner: self.owner_under(archive_owner).map(|it| it.seen_from(site)),
            archive_owner: archive_owner.map(|it| it.seen_from(site)),
            closed_by: closure.map(|it| if it.site == site { Site::This } else { Site::Other }),
            ..Record::default()
        }
    }
}

impl Archive {
    pub(crate) async fn owner(&self) -> Result<Option<Owner>> {
        let newest = self.newest(ROOT, PROMOTED).await?;
        let owner = newest.bytes.as_ref().map(|json| serde_json::from_slice(json)).transpose();
        owner.with_context(|| newest.file_name(PROMOTED))
    }

    /// Keeps every other site from adding to the archive, unless this one does so already.
    pub(crate) async fn pass_to(&self, site: &str, after: Snapshot) -> Result<()> {
        let newest = self.newest(ROOT, PROMOTED).await?;
        let known = newest.bytes.as_ref().and_then(|json| serde_json::from_slice::<Owner>(json).ok());
        // A damaged record still has its number, which is no lower than its turn.
        let turn = known.as_ref().map_or(newest.number, |it| it.turn).saturating_add(1);
        let owner = Owner { after, turn, ..Owner::new(site, None) };
        let known = known.filter(|it| it.site == owner.site);
        if known.is_none() || !newest.is_settled() {
            self.append(ROOT, PROMOTED, &newest, serde_json::to_vec_pretty(&known.unwrap_or(owner))?).await?;
        }
        Ok(())
    }

    /// Returns the standing for a collection's first backup, unless the site may not add one.
    pub(crate) async fn first_standing(&self, site: &str, takes_over: bool) -> Result<Standing> {
        let (standing, owner) = (Standing::default(), self.owner().await?);
        let record = standing.seen_from(site, owner.as_ref());
        match (decide(&record, &Local::default(), Intent::BackUp, takes_over), owner) {
            (Verdict::TakeOver, owner) => {
                Ok(Standing { owner: Some(Owner::new(site, owner.as_ref())), ..standing })
            }
            (Verdict::Refuse(_), Some(owner)) => Err(owner.refusal(self)),
            _ => Ok(standing),
        }
    }
}

/// Takes the whole archive from another site that has been promoted, if there is one.
pub async fn take_archive_over(nodes: &Failover, archive: &Archive) -> Result<()> {
    if archive.owner().await?.is_some() {
        archive.pass_to(&site_of(nodes).await?, Snapshot(0)).await?;
    }
    Ok(())
}

/// Says that a drop has not been recorded. That is no failure, since the other cluster may well be using the collection.
#[derive(Debug)]
pub struct Yielded;

impl std::fmt::Display for Yielded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            f,
            "not recorded as dropped, since another cluster has backed it up later. To record that, {TAKE_OVER}"
        )
    }
}

/// What a command that would add a record knows besides that.
#[derive(Clone, Copy)]
pub(crate) struct Wish {
    pub intent: Intent,
    /// See [`Record::is_home`].
    pub is_home: bool,
    pub takes_over: bool,
}

impl Reader {
    /// A damaged ending counts as none.
    pub(crate) async fn standing(&self) -> Result<Standing> {
        Ok(Standing { ending: self.sound_ending().await?, owner: self.owner().await? })
    }

    /// Release 0.9.0 kept it in a file beside the manifest.
    pub(crate) async fn owner(&self) -> Result<Option<Owner>> {
        if self.record.number > 0 && (self.standing.owner.is_some() || !self.record.is_beside_first) {
            return Ok(self.standing.owner.clone());
        }
        let json = self.archive.get(&self.seal().collection, PROMOTED).await?;
        json.map(|json| serde_json::from_slice(&json)).transpose().with_context(|| self.path(PROMOTED))
    }

    pub(crate) fn ending_request(&self) -> EndingRequest {
        EndingRequest { seal: self.stored_seal().clone(), through: self.seal().through }
    }

    /// Asks what the cluster's log has of this record.
    pub(crate) async fn compare(
        &self,
        nodes: &Failover,
        standing: &Standing,
        intent: Intent,
    ) -> Result<StandingReply> {
        let request = &StandingRequest { backup: self.ending_request(), ending: standing.ending.clone() };
        match repeat(nodes, |node| ask(node, &self.seal().collection, "standing", request)).await {
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => {
                from_version_7::standing(nodes, self, standing.ending.as_ref(), intent).await
            }
            reply => Ok(serde_json::from_slice(&reply?)?),
        }
    }

    /// Returns the standing for this record's successor, which has no ending yet. There is none if the record can stay, and
    /// this fails if it must.
    pub(crate) async fn next_standing(&self, nodes: &Failover, wish: Wish) -> Result<Option<Standing>> {
        let (standing, archive_owner) = (self.standing().await?, self.archive.owner().await?);
        let StandingReply { site, local, dropped_at, archives } =
            self.compare(nodes, &standing, wish.intent).await?;
        let own_owner = standing.owner_under(archive_owner.as_ref());
        let owner = own_owner.or(archive_owner.as_ref());
        let record = Record {
            is_home: wish.is_home,
            outdates_the_drop: owner.is_some_and(|it| it.site == site && dropped_at <= Some(it.after)),
            ..standing.seen_from(&site, archive_owner.as_ref())
        };
        let owner = match decide(&record, &local, wish.intent, wish.takes_over) {
            Verdict::Write if needs_other_archives(&record, &local) => {
                match self.successor_site(&site, &archives, own_owner).await {
                    None => own_owner.cloned(),
                    // As its owner, this site needs the operator's word for no later release.
                    Some(_) if wish.takes_over => Some(Owner::new(&site, archive_owner.as_ref())),
                    Some((location, Owner { promoted_at, .. })) => bail!(
                        "another site was promoted with {location} at {promoted_at}, so no hold is released in {}. To \
                         release it, {TAKE_OVER}",
                        self.location()
                    ),
                }
            }
            Verdict::Write => own_owner.cloned(),
            Verdict::TakeOver => Some(Owner::new(&site, archive_owner.as_ref())),
            Verdict::Take | Verdict::Leave => return Ok(None),
            Verdict::Yield => bail!(Yielded),
            Verdict::Refuse(refusal) => return Err(self.refusal(refusal, owner, standing.ending.as_ref())),
        };
        Ok(Some(Standing { ending: None, owner }))
    }

    /// Another site that has been promoted with one of these archives, in which the collection is closed. It may rely on this
    /// copy's holds. An archive that can't be read in time may be lost, and stops nothing.
    /// Nor does a promotion from before this site took the copy over as `own`.
    async fn successor_site<'a>(
        &self,
        site: &str,
        archives: &'a [String],
        own: Option<&Owner>,
    ) -> Option<(&'a String, Owner)> {
        for location in archives.iter().filter(|it| !it.is_empty()) {
            let (home, name) = (self.archive.clone(), self.seal().collection.clone());
            let (site, other) = (site.to_owned(), location.clone());
            let look = async move { home.successor_in(&other, &name, &site).await };
            if let Ok(Some(owner)) = unless_stuck(look).await
                && own.is_none_or(|it| it.promoted_at < owner.promoted_at)
            {
                return Some((location, owner));
            }
        }
        None
    }

    fn refusal(&self, refusal: Refusal, owner: Option<&Owner>, ending: Option<&Ending>) -> anyhow::Error {
        let (location, name, last_write) = (self.location(), &self.seal().collection, self.seal().last_write);
        let or_else = format!("Back up into a new archive, or {TAKE_OVER}");
        match refusal {
            Refusal::Promoted => owner.expect("only an owner is promoted").refusal(&self.archive),
            Refusal::Drill => {
                anyhow!(
                    "{name} was promoted without its archive, so {location} is still the first site's. {or_else}"
                )
            }
            Refusal::OnlyCopy => anyhow!(
                "another cluster has closed {name} into {location}, which is its only copy and was left as it was. {or_else}"
            ),
            Refusal::Outdated => anyhow!(
                "{location} says that the last writes of {name} are in {}, and this cluster has not restored that. {or_else}",
                ending.and_then(Ending::elsewhere).unwrap_or_default()
            ),
            Refusal::LostDrop => anyhow!(
                "{location} says that {name} was dropped, which this cluster's log has lost, and was left as it was. Drop it \
                 again, or keep it with `tideline backup {name} --take-over`"
            ),
            Refusal::Hold(label) => anyhow!(
                "{location} was left as it was: only the archive has the legal hold {label}. Place that again, or back up \
                 into a new one"
            ),
            Refusal::Ahead => anyhow!(
                "{location} holds another history of {name} than the cluster, up to write {last_write}, and was left as it \
                 was. Keep it, since it may restore more"
            ),
            Refusal::Behind => anyhow!(
                "it was closed into this archive, which has only its writes up to {last_write}, or another collection. {}",
                self.archive.advice_on_other_disks()
            ),
        }
    }
}

impl Archive {
    /// Only the archive that a command has named can be said to take turns.
    pub(crate) fn advice_on_other_disks(&self) -> &'static str {
        if self.expected.initialized() { TAKES_TURNS } else { "If it is on another disk, mount that there" }
    }

    /// The other site that owns a collection's closing at that location, unless that points to a third archive.
    async fn successor_in(&self, location: &str, name: &str, site: &str) -> Result<Option<Owner>> {
        if self.is_at(location) {
            return Ok(None);
        }
        let other = Self::open(location)?;
        let (standing, of_all) = (other.reader(name).await?.standing().await?, other.owner().await?);
        let closure = standing.ending.as_ref().and_then(|it| it.closure.as_ref());
        // The record of a collection that was idle before its closing has all the writes, and names no archive.
        let points_here = closure.is_some_and(|it| it.elsewhere.as_ref().is_none_or(|it| self.is_at(it)));
        let is_replaced = points_here && standing.seen_from(site, of_all.as_ref()).is_of(Site::Other);
        Ok(standing.owner_under(of_all.as_ref()).or(of_all.as_ref()).filter(|_| is_replaced).cloned())
    }

    /// Names the site as the owner of a collection's newest backup, which fails any other site's backup that is under way.
    pub(crate) async fn pass_collection_to(&self, name: &str, site: &str) -> Result<Reader> {
        unless_overtaken(|| async move {
            let reader = self.reader(name).await?;
            let (standing, of_all) = (reader.standing().await?, self.owner().await?);
            match standing.owner_under(of_all.as_ref()).is_some_and(|it| it.site == site) {
                true => reader.settled().await,
                false => {
                    reader
                        .succeed(Standing { owner: Some(Owner::new(site, of_all.as_ref())), ..standing })
                        .await
                }
            }
        })
        .await
    }
}

/// No restore can bring back a collection whose manifest is unsound.
pub(crate) async fn sound_backup(archive: &Archive, collection: &str) -> Result<Option<Reader>> {
    let Ok(Some(reader)) = Reader::decode(archive, collection, &archive.newest(collection, MANIFEST).await?)
    else {
        return Ok(None);
    };
    reader.with_renewal().await.map(Some)
}

/// Gives up on a look at an archive that doesn't answer. A hung mount blocks its thread for good, so the look has one of its
/// own, for which nothing waits when the command ends.
async fn unless_stuck<T: Send + 'static>(
    look: impl Future<Output = Result<T>> + Send + 'static,
) -> Result<T> {
    let (sender, outcome) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        _ = sender.send(runtime.block_on(async { tokio::time::timeout(OTHER_ARCHIVE_WITHIN, look).await })?);
        anyhow::Ok(())
    })?;
    tokio::time::timeout(OTHER_ARCHIVE_WITHIN, outcome).await??
}

/// Repeats a change of a record for as long as other commands are faster.
pub(crate) async fn unless_overtaken<T, F: Future<Output = Result<T>>>(change: impl Fn() -> F) -> Result<T> {
    for _ in 0..MOST_TRIES {
        match change().await {
            Err(error) if error.is::<Overtaken>() => {}
            changed => return changed,
        }
    }
    bail!(Overtaken)
}

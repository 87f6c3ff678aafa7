//! Lets a second site take the place of the first.
//!
//! A command that is run again learns of an archive only from its followers. So all that could be left out, new collections and
//! revocations, is taken before the first follower is promoted.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use tideline_api::{CollectionState, Ending, Seal};
use tideline_client::{CollectionBody, Failover};

use crate::access::{self, AccessTaken};
use crate::backup::{BackupOptions, backup};
use crate::follow::{Followed, SecondSite};
use crate::ownership::{Intent, is_passed_over};
use crate::plan::{ask_cluster, describe, repeat, take_step};
use crate::reader::Reader;
use crate::store::{Archive, COLLECTIONS_AT_ONCE, is_of_store};
use crate::take::Taking;
use crate::wire::{AccessPurpose, Followers, FollowersRequest, Step, TakeAccess};

/// A first site that is still up may end a backup while a promotion takes the one before.
const TRIES: u32 = 6;
const PAUSE_AFTER_A_TRY: Duration = Duration::from_millis(250);

/// Both are unknown if an earlier try has taken the collection over.
#[derive(Default)]
pub struct TakenOver {
    /// The follower has every write that the first site had at this time.
    pub known_until: Option<String>,
    pub own_seal: Option<Seal>,
}

/// What has become of the archive's collections that had no follower.
#[derive(Default)]
pub struct Enlisted {
    pub followers: Vec<String>,
    /// These are closed into other archives, whose locations come with them.
    pub elsewhere: Vec<(String, String)>,
    /// The cluster has other copies under these names, such as a drill's.
    pub passed_over: Vec<String>,
    /// These are closed or dropped, and can't be taken. A restore can bring them later, so they keep no open one waiting.
    pub failed: Vec<(String, anyhow::Error)>,
}

enum Look {
    Enlisted,
    Elsewhere(String),
    PassedOver,
    Failed(anyhow::Error),
    Nothing,
}

impl SecondSite<'_> {
    /// Takes the archive's keys and grants, if they continue the cluster's.
    pub async fn update_access(&self) -> Result<Option<AccessTaken>> {
        let Some(record) = self.archive.access_if_any().await? else { return Ok(None) };
        let take = |is_behind| {
            let request = TakeAccess { record: record.clone(), purpose: AccessPurpose::Promote, is_behind };
            access::take(self.nodes, request, &self.options.trust)
        };
        // The followers' records are read only if something waits for them.
        let taken = take(true).await?;
        let is_waiting = taken.as_ref().is_some_and(|it| !it.left_out.waiting.is_empty());
        if is_waiting && !self.is_behind().await? { take(false).await } else { Ok(taken) }
    }

    /// Keeps every other site from adding to the archive, and has the commands that follow it here stop.
    pub async fn claim_archive(&self) -> Result<()> {
        self.archive.pass_to(&self.known.site, self.known.position).await
    }

    /// Makes followers of the archive's collections that are newer than this site's last look. They have no documents yet.
    pub async fn enlist_new_collections(&self) -> Result<Enlisted> {
        let own = repeat(self.nodes, |node| async move { node.collections().await }).await?;
        let own = BTreeMap::from_iter(own.into_iter().map(|it| (it.name, it.follows.is_some())));
        let (mut names, mut found) = (self.archive.folders().await?, Enlisted::default());
        names.retain(|name| own.get(name) != Some(&true));
        let look = |name: String| async {
            let look = self.enlist(&name, own.contains_key(&name)).await;
            (name, look)
        };
        let names = self.archive.contents_of(names).await?.0;
        let looks: Vec<_> = stream::iter(names).map(look).buffered(COLLECTIONS_AT_ONCE).collect().await;
        for (name, look) in looks {
            match look {
                Ok(Look::Enlisted) => found.followers.push(name),
                Ok(Look::Elsewhere(location)) => found.elsewhere.push((name, location)),
                Ok(Look::PassedOver) => found.passed_over.push(name),
                Ok(Look::Failed(error)) => found.failed.push((name, error)),
                Ok(Look::Nothing) => {}
                Err(error) => return Err(error.context(name)),
            }
        }
        Ok(found)
    }

    async fn enlist(&self, name: &str, is_in_cluster: bool) -> Result<Look> {
        let reader = &self.archive.reader(name).await?;
        let ending = reader.ending().await?;
        match self.enlist_record(reader, ending.as_ref(), is_in_cluster).await {
            Err(error) if ending.is_some() && !is_of_store(&error) => Ok(Look::Failed(error)),
            look => look,
        }
    }

    async fn enlist_record(
        &self,
        reader: &Reader,
        ending: Option<&Ending>,
        is_in_cluster: bool,
    ) -> Result<Look> {
        let (nodes, options) = (self.nodes, &self.options);
        self.inherit_holds(reader, ending).await?;
        if is_in_cluster {
            let standing = reader.standing().await?;
            let local = reader.compare(nodes, &standing, Intent::RecordEnd).await?.local;
            if is_passed_over(&standing.seen_from(&self.known.site, self.archive_owner.as_ref()), &local) {
                return Ok(Look::PassedOver);
            }
        }
        if is_in_cluster || !self.is_to_take(reader, ending).await? {
            return Ok(ending
                .and_then(Ending::elsewhere)
                .map_or(Look::Nothing, |it| Look::Elsewhere(it.to_owned())));
        }
        self.require_trust(reader, ending).await?;
        let taking = Taking { nodes, reader, ending, stays_closed: ending.is_some(), options };
        self.begin(&taking, None).await.map(|_| Look::Enlisted)
    }

    /// Takes a collection over in the other archive that it is closed into, where the first site could else release its holds.
    pub async fn claim_elsewhere(&self, name: &str, location: &str) -> Result<()> {
        let (pointer, home) = (self.archive.reader(name).await?, Archive::open(location)?);
        let ending = pointer.ending().await?.filter(|it| it.elsewhere() == Some(location));
        self.require_trust_in_ending(&pointer, &ending.context("the first site has gone on with it")?)
            .await?;
        let (sealed, found) = (pointer.stored_seal(), home.reader(name).await?);
        anyhow::ensure!(
            found.seal().created == sealed.created && found.seal().signers.contains(&sealed.signer),
            "it has another collection of that name"
        );
        home.pass_collection_to(name, &self.known.site).await.map(drop)
    }

    /// Takes a collection's newest backup, and replaces that with one of this site, which the first site can't continue.
    /// Returns `Err` within if that leaves no follower.
    pub async fn take_over(
        &self,
        name: &str,
        options: &BackupOptions,
    ) -> Result<Result<TakenOver, Followed>> {
        let mut outcome = self.try_to_take_over(name, options).await;
        for tries in 1..TRIES {
            if outcome.is_ok() {
                break;
            }
            tokio::time::sleep(tries * PAUSE_AFTER_A_TRY).await;
            let archive = self.archive.afresh();
            let site = SecondSite::new(self.nodes, &archive, self.options.clone()).await?;
            outcome = site.try_to_take_over(name, options).await;
        }
        outcome
    }

    async fn try_to_take_over(
        &self,
        name: &str,
        options: &BackupOptions,
    ) -> Result<Result<TakenOver, Followed>> {
        let before = self.archive.reader(name).await?;
        if !self.is_to_take(&before, before.ending().await?.as_ref()).await? {
            return Ok(Ok(TakenOver::default()));
        }
        let (followed, renewed) = self.follow_one(before.clone()).await?;
        self.follow_renewals(Vec::from_iter(renewed)).await?;
        if let Followed::Dropped | Followed::Elsewhere(_) = followed {
            return Ok(Err(followed));
        }
        let owned = self.archive.pass_collection_to(name, &self.known.site).await?;
        anyhow::ensure!(
            signatures(&owned).await? == signatures(&before).await?,
            "the first site has gone on with it"
        );
        let known_until = Some(before.seal().sealed_at.clone());
        if describe(self.nodes, name).await?.state == CollectionState::Closed {
            return Ok(Ok(TakenOver { known_until, own_seal: None }));
        }
        let own_seal = Some(backup(self.nodes, name, self.archive, options.clone()).await?.seal);
        Ok(Ok(TakenOver { known_until, own_seal }))
    }
}

/// Stands for a record's backup and ending.
async fn signatures(reader: &Reader) -> Result<(String, Option<String>)> {
    Ok((reader.stored_seal().signature.clone(), reader.ending().await?.map(|it| it.signature)))
}

/// Lets a follower take writes. This leaves its archive alone, and after a drill the collection can't add to that.
pub async fn promote(nodes: &Failover, name: &str, is_drill: bool) -> Result<CollectionBody> {
    take_step(nodes, name, if is_drill { &Step::PromoteForDrill } else { &Step::Promote }).await
}

/// The cluster's collections that are still as a drill has left them.
pub async fn left_from_drills(nodes: &Failover) -> Result<Vec<String>> {
    Ok(past_of(nodes).await?.drills)
}

/// Whether the cluster is known to have no collection from a promotion or a drill. Release 0.9.0 has recorded neither.
pub async fn has_no_promotion(nodes: &Failover) -> Result<bool> {
    Ok(past_of(nodes).await?.has_no_promotion)
}

async fn past_of(nodes: &Failover) -> Result<Followers> {
    let request = FollowersRequest { archive: String::new(), further: Vec::new(), names_changed_at: None };
    Ok(ask_cluster(nodes, ["restore", "followers"], &request).await?)
}

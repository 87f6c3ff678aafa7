//! Lets a second site take the place of the first.
//!
//! A command that is run again learns of an archive only from its followers. So all that could be left out, new collections and
//! revocations, is taken before the first follower is promoted.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use tideline_api::{CollectionState, Seal};
use tideline_client::{CollectionBody, Failover};

use crate::access::{self, AccessTaken};
use crate::backup::{BackupOptions, backup};
use crate::follow::{Followed, SecondSite};
use crate::plan::{describe, repeat, take_step};
use crate::reader::Reader;
use crate::record::Owner;
use crate::take::Taking;
use crate::wire::{AccessPurpose, Step, TakeAccess};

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
        self.archive.pass_to(Owner::new(&self.known.site, self.known.position)).await
    }

    /// Makes followers of the archive's collections that are newer than this site's last look, and returns their names. They
    /// have no documents yet.
    pub async fn enlist_new_collections(&self) -> Result<Vec<String>> {
        let own = repeat(self.nodes, |node| async move { node.collections().await }).await?;
        let (own, mut names) =
            (BTreeSet::from_iter(own.into_iter().map(|it| it.name)), self.archive.folders().await?);
        names.retain(|name| !own.contains(name) && !self.known.followers.contains_key(name));
        let mut enlisted = Vec::new();
        for name in self.archive.contents_of(names).await?.0 {
            if self.enlist(&name).await.with_context(|| name.clone())? {
                enlisted.push(name);
            }
        }
        Ok(enlisted)
    }

    async fn enlist(&self, name: &str) -> Result<bool> {
        let reader = &self.archive.reader(name).await?;
        let ending = reader.ending().await?;
        let (nodes, ending, options) = (self.nodes, ending.as_ref(), &self.options);
        if !self.is_to_take(reader, ending).await? {
            return Ok(false);
        }
        self.require_trust(reader, ending).await?;
        let taking = Taking { nodes, reader, ending, stays_closed: ending.is_some(), options };
        self.begin(&taking, None).await.map(|_| true)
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

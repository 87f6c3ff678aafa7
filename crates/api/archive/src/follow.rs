//! Keeps a second site up to date with an archive, and promotes it.
//!
//! The cluster records which backup each follower has, so the command keeps nothing, and several may run at once.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tideline_api::{CollectionState, Ending, Seal};
use tideline_client::{CollectionBody, Failover};
use tideline_model::Snapshot;

use crate::backup::{BackupOptions, backup};
use crate::plan::{ask_cluster, describe, plan, repeat, take_step};
use crate::reader::Reader;
use crate::restore::{RestoreOptions, beginning, fill, key_check};
use crate::store::{Archive, COLLECTIONS_AT_ONCE, ROOT};
use crate::wire::{Follower, Followers, FollowersRequest, Step};

/// A first site that is still up may end a backup while a promotion takes the one before.
const PROMOTION_TRIES: u32 = 6;
const PAUSE_AFTER_A_TRY: Duration = Duration::from_millis(250);

/// What one look at the archive has done to a collection.
#[derive(Debug)]
pub enum Followed {
    Unchanged,
    /// It has taken this backup.
    Took(Box<Seal>),
    Closed,
    Dropped,
    /// The first site has closed it into this other archive, which alone has its last writes.
    Elsewhere(String),
}

/// Both are unknown if an earlier try has taken the collection over.
#[derive(Default)]
pub struct TakenOver {
    /// The follower has every write that the first site had at this time.
    pub known_until: Option<String>,
    pub own_seal: Option<Seal>,
}

/// A second site, as of one look at its followers.
pub struct SecondSite<'a> {
    nodes: &'a Failover,
    archive: &'a Archive,
    options: RestoreOptions,
    known: Followers,
}

impl<'a> SecondSite<'a> {
    /// Also trusts the keys that were in use by the backups which its followers have, unless the given list retires them.
    pub async fn new(nodes: &'a Failover, archive: &'a Archive, mut options: RestoreOptions) -> Result<Self> {
        let request = FollowersRequest { archive: archive.address()?, further: Vec::new() };
        let known: Followers = ask_cluster(nodes, ["restore", "followers"], &request).await?;
        let listed = options.trust.list.iter().flat_map(|list| &list.signers);
        let retired =
            BTreeSet::from_iter(listed.filter(|it| it.retired && it.node.is_some()).map(|it| &it.key));
        options.trust.keys.extend(known.followed_keys.iter().filter(|it| !retired.contains(it)).cloned());
        Ok(Self { nodes, archive, options, known })
    }

    pub fn trust(&self) -> &crate::Trust {
        &self.options.trust
    }

    pub async fn is_promoted(&self) -> Result<bool> {
        self.archive.is_promoted(ROOT, &self.known.site).await
    }

    /// Brings the `named` collections up to date, or with no names all that the archive has or that follow it.
    pub async fn follow(
        &self,
        named: &[String],
        mut report: impl FnMut(&str, Result<Followed>),
    ) -> Result<()> {
        let mut names = BTreeSet::from_iter(named.iter().cloned());
        if named.is_empty() {
            names.extend(
                self.archive.folders().await?.into_iter().chain(self.known.followers.keys().cloned()),
            );
        }
        let follow = |name: String| async move {
            let is_expected = !named.is_empty() || self.known.followers.contains_key(&name);
            let outcome = match is_expected || self.archive.has_backup(&name).await.unwrap_or(true) {
                true => self.follow_one(&name).await,
                false => Ok((Followed::Unchanged, None)),
            };
            (name, outcome)
        };
        let (mut looks, mut renewed) =
            (stream::iter(names).map(follow).buffer_unordered(COLLECTIONS_AT_ONCE), Vec::new());
        while let Some((name, look)) = looks.next().await {
            report(&name, look.map(|(followed, seal)| (renewed.extend(seal), followed).1));
        }
        self.follow_renewals(renewed).await
    }

    async fn follow_renewals(&self, seals: Vec<Seal>) -> Result<()> {
        let further =
            Vec::from_iter(seals.into_iter().map(|seal| (seal.collection, seal.chain, seal.through)));
        if !further.is_empty() {
            let request = FollowersRequest { archive: self.archive.address()?, further };
            ask_cluster::<Followers>(self.nodes, ["restore", "followers"], &request).await?;
        }
        Ok(())
    }

    /// With the outcome comes the seal, if that is all that is new.
    async fn follow_one(&self, name: &str) -> Result<(Followed, Option<Seal>)> {
        let follower = self.known.followers.get(name);
        let reader = self.archive.reader(name).await?;
        let seal = reader.seal();
        // This site has written the backup, so it has promoted the collection.
        if self.known.own_keys.contains(&seal.signer) {
            return Ok((Followed::Unchanged, None));
        }
        if let Some(ending) = reader.ending().await? {
            return Ok((self.follow_ending(&reader, ending, follower).await?, None));
        }
        match follower {
            Some(it) if it.has(seal) && !it.is_closed => {
                Ok((Followed::Unchanged, (seal.through > it.through).then(|| seal.clone())))
            }
            _ => Ok((self.take(reader, follower).await?, None)),
        }
    }

    async fn take(&self, mut reader: Reader, follower: Option<&Follower>) -> Result<Followed> {
        let mut follower = follower;
        loop {
            let attempt = async {
                reader.require_identity().await?;
                let keys = key_check(&reader, &self.options).await?;
                self.begin(&reader, reader.seal().through, follower.take()).await?;
                fill(self.nodes, &reader, keys, self.options.progress.clone()).await
            };
            match attempt.await {
                Err(error) => reader = reader.successor(error).await?,
                Ok(_) => return Ok(Followed::Took(reader.seal().clone().into())),
            }
        }
    }

    /// Makes this backup the follower's goal. One that is closed begins anew, since a purge may have changed its old files.
    /// The archive tells of the first site up to `through`.
    async fn begin(
        &self,
        reader: &Reader,
        through: Snapshot,
        follower: Option<&Follower>,
    ) -> Result<CollectionBody> {
        let name = &reader.seal().collection;
        self.options.trust.require(self.nodes, reader).await?;
        reader.require_files().await?;
        let begin = beginning(reader, &self.options).await?.into();
        match follower {
            Some(it) if it.is_closed => {
                ensure!(
                    it.is_before(reader.seal()) && it.through <= through,
                    "the archive has an earlier backup of {name}, or another history"
                );
                take_step(self.nodes, name, &Step::Drop).await?;
            }
            Some(_) => {
                let reached = plan(self.nodes, name, self.archive).await?.intake()?.reached;
                let checked = reader.writes_after(reached).try_for_each(|_| async { Ok(()) }).await;
                checked.context("the archive doesn't continue the writes that this site has")?;
                // A damaged backup is better refused whole than cut short by a promotion.
                reader.require_sound_after(reached.number).await?;
            }
            None => {}
        }
        take_step(self.nodes, name, &Step::Follow { begin, archive: self.archive.address()? }).await
    }

    async fn follow_ending(
        &self,
        reader: &Reader,
        ending: Ending,
        follower: Option<&Follower>,
    ) -> Result<Followed> {
        let (seal, trust) = (reader.seal(), &self.options.trust);
        let name = &seal.collection;
        let is_older =
            ending.closure.as_ref().zip(follower).is_some_and(|(closure, it)| closure.through < it.through);
        ensure!(!is_older, "the archive's record of its closing is older than what this site has");
        let Some(closure) = ending.closure.as_ref().filter(|it| it.elsewhere.is_none()) else {
            let Some(follower) = follower else { return Ok(Followed::Unchanged) };
            // Anybody can sign a seal that names their own key, and an ending for it.
            trust.require(self.nodes, reader).await?;
            trust.require_of_ending(self.nodes, &ending, seal).await?;
            ensure!(
                follower.is_before(seal),
                "the archive's record is of an earlier backup, or of another history"
            );
            take_step(self.nodes, name, &Step::Drop).await?;
            return Ok(ending
                .closure
                .and_then(|it| it.elsewhere)
                .map_or(Followed::Dropped, Followed::Elsewhere));
        };
        let has_backup = follower.is_some_and(|it| it.has(seal));
        if has_backup && follower.is_some_and(|it| it.is_closed && it.through == closure.through) {
            return Ok(Followed::Unchanged);
        }
        trust.require(self.nodes, reader).await?;
        trust.require_of_ending(self.nodes, &ending, seal).await?;
        if follower.is_some_and(|it| !it.is_closed) {
            reader.read_back(&self.options.progress).await?;
        }
        if !has_backup {
            self.begin(reader, closure.through, follower).await?;
        }
        let (seal, archive) = (seal.clone().into(), self.archive.address()?);
        take_step(self.nodes, name, &Step::Close { seal, archive, ending: Some(ending.into()) }).await?;
        Ok(Followed::Closed)
    }

    /// Keeps every other site from adding to the archive, and has the commands that follow it here stop.
    pub async fn claim_archive(&self) -> Result<()> {
        self.archive.record_promotion(ROOT, &self.known.site).await
    }

    /// The archive's collections that this cluster doesn't have, since they are newer than its last look.
    pub async fn not_yet_followed(&self) -> Result<Vec<String>> {
        let own = repeat(self.nodes, |node| async move { node.collections().await }).await?;
        let (own, mut names) =
            (BTreeSet::from_iter(own.into_iter().map(|it| it.name)), self.archive.folders().await?);
        names.retain(|name| !own.contains(name) && !self.known.followers.contains_key(name));
        let (mut new, _) = self.archive.contents_of(names).await?;
        for name in std::mem::take(&mut new) {
            let reader = self.archive.reader(&name).await?;
            let has_gone = reader.ending().await?.is_some_and(|ending| !is_closed_here(&ending));
            new.extend((!has_gone && !self.known.own_keys.contains(&reader.seal().signer)).then_some(name));
        }
        Ok(new)
    }

    /// Takes a collection's newest backup, and replaces that with one of this site, which the first site can't continue.
    /// Returns `None` if that leaves no follower.
    pub async fn take_over(&self, name: &str, options: &BackupOptions) -> Result<Option<TakenOver>> {
        let mut outcome = self.try_to_take_over(name, options).await;
        for tries in 1..PROMOTION_TRIES {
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

    async fn try_to_take_over(&self, name: &str, options: &BackupOptions) -> Result<Option<TakenOver>> {
        let before = self.archive.reader(name).await?;
        if self.known.own_keys.contains(&before.seal().signer) {
            return Ok(Some(TakenOver::default()));
        }
        let (followed, renewed) = self.follow_one(name).await?;
        self.follow_renewals(Vec::from_iter(renewed)).await?;
        let known_until = Some(match followed {
            Followed::Dropped | Followed::Elsewhere(_) => return Ok(None),
            Followed::Took(seal) => seal.sealed_at,
            Followed::Unchanged | Followed::Closed => before.seal().sealed_at.clone(),
        });
        // If a backup of the first site ends before this has stopped it, the one below fails.
        self.archive.record_promotion(name, &self.known.site).await?;
        if describe(self.nodes, name).await?.state == CollectionState::Closed {
            return Ok(Some(TakenOver { known_until, own_seal: None }));
        }
        let own_seal = Some(backup(self.nodes, name, self.archive, options.clone()).await?.seal);
        Ok(Some(TakenOver { known_until, own_seal }))
    }
}

fn is_closed_here(ending: &Ending) -> bool {
    ending.closure.as_ref().is_some_and(|closure| closure.elsewhere.is_none())
}

/// Lets a follower take writes. This leaves its archive alone.
pub async fn promote(nodes: &Failover, name: &str) -> Result<CollectionBody> {
    take_step(nodes, name, &Step::Promote).await
}

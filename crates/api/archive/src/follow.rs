//! Keeps a second site up to date with an archive.
//!
//! The cluster records which backup each follower has, so the command keeps nothing, and several may run at once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tideline_api::{AccessRecord, Ending, Seal};
use tideline_client::{CollectionBody, Failover};

use crate::access::{self, AccessTaken};
use crate::ownership::{Intent, Knowledge, Local, Site, State, Tenure, Verdict, decide};
use crate::plan::{ask_cluster, describe, plan, take_step};
use crate::reader::Reader;
use crate::record::{Owner, Standing};
use crate::restore::inherit_holds;
use crate::standing::state_of;
use crate::store::{Archive, COLLECTIONS_AT_ONCE, READS_AT_ONCE};
use crate::take::{RestoreOptions, Taking};
use crate::wire::{AccessPurpose, Follower, Followers, FollowersRequest, Step, TakeAccess};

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

/// The copy of the keys and grants that a command has taken last.
#[derive(Default)]
pub struct FollowedAccess {
    record: AccessRecord,
    waiting: Vec<String>,
}

/// A second site, as of one look at its followers.
pub struct SecondSite<'a> {
    pub(crate) nodes: &'a Failover,
    pub(crate) archive: &'a Archive,
    pub(crate) options: RestoreOptions,
    pub(crate) known: Followers,
    pub(crate) archive_owner: Option<Owner>,
}

/// The followers of the archive, however its location was spelt.
async fn followers_of(nodes: &Failover, archive: &Archive) -> Result<Followers> {
    let ask = async |archive| {
        ask_cluster::<Followers>(
            nodes,
            ["restore", "followers"],
            &FollowersRequest { archive, further: Vec::new(), names_changed_at: None },
        )
        .await
    };
    let mut known = ask(archive.address()?).await?;
    let locations = BTreeSet::from_iter(known.others.values().cloned());
    for location in locations.into_iter().filter(|it| archive.is_at(it)) {
        known.others.retain(|_, other| *other != location);
        let Followers { followed_keys, followers, .. } = ask(location).await?;
        known.followed_keys.extend(followed_keys);
        known.followers.extend(followers);
    }
    Ok(known)
}

impl<'a> SecondSite<'a> {
    /// Also trusts the keys that were in use by the backups which its followers have, unless the given list retires them.
    pub async fn new(nodes: &'a Failover, archive: &'a Archive, mut options: RestoreOptions) -> Result<Self> {
        let known = followers_of(nodes, archive).await?;
        let listed = options.trust.list.iter().flat_map(|list| &list.signers);
        let retired =
            BTreeSet::from_iter(listed.filter(|it| it.retired && it.node.is_some()).map(|it| &it.key));
        options.trust.keys.extend(known.followed_keys.iter().filter(|it| !retired.contains(it)).cloned());
        Ok(Self { nodes, archive, options, known, archive_owner: archive.owner().await? })
    }

    pub fn is_promoted(&self) -> bool {
        self.archive_owner.as_ref().is_some_and(|it| it.seen_from(&self.known.site) == Site::This)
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
        // Until a new collection has a follower, a pattern that it fits is refused.
        let mut names = Vec::from_iter(names);
        names.sort_by_key(|name| self.known.followers.contains_key(name));
        let follow = |name: String| async move {
            let is_expected = !named.is_empty() || self.known.followers.contains_key(&name);
            let outcome = match is_expected || self.archive.has_backup(&name).await.unwrap_or(true) {
                true => async { self.follow_one(self.archive.reader(&name).await?).await }.await,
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

    pub(crate) async fn follow_renewals(&self, seals: Vec<Seal>) -> Result<()> {
        let names_changed_at = seals.iter().filter_map(|seal| seal.names_changed_at).max();
        let further =
            Vec::from_iter(seals.into_iter().map(|seal| (seal.collection, seal.chain, seal.through)));
        if !further.is_empty() {
            let request = FollowersRequest { archive: self.archive.address()?, further, names_changed_at };
            ask_cluster::<Followers>(self.nodes, ["restore", "followers"], &request).await?;
        }
        Ok(())
    }

    /// Whether this site is to take the record. Its ending has been checked.
    pub(crate) async fn is_to_take(&self, reader: &Reader, ending: Option<&Ending>) -> Result<bool> {
        let signer = ending.map_or(&reader.seal().signer, |it| &it.signer);
        let is_follower = self.known.followers.contains_key(&reader.seal().collection);
        let local = Local {
            tenure: if is_follower { Tenure::Follower } else { Tenure::None },
            newest: if self.known.own_keys.contains(signer) { Knowledge::Signed } else { Knowledge::Unseen },
            ..Local::default()
        };
        let standing = Standing { ending: ending.cloned(), owner: reader.owner().await? };
        let record = standing.seen_from(&self.known.site, self.archive_owner.as_ref());
        Ok(decide(&record, &local, Intent::Follow, false) == Verdict::Take)
    }

    /// With the outcome comes the seal, if that is all that is new.
    pub(crate) async fn follow_one(&self, mut reader: Reader) -> Result<(Followed, Option<Seal>)> {
        let name = reader.seal().collection.clone();
        let mut known = self.known.followers.get(&name).cloned();
        loop {
            let error = match self.follow_record(&reader, known.as_ref()).await {
                Err(error) => error,
                followed => return followed,
            };
            reader = reader.successor(error).await?;
            known = followers_of(self.nodes, self.archive).await?.followers.remove(&name);
        }
    }

    async fn follow_record(
        &self,
        reader: &Reader,
        follower: Option<&Follower>,
    ) -> Result<(Followed, Option<Seal>)> {
        let (seal, ending) = (reader.seal(), reader.ending().await?);
        let state = state_of(ending.as_ref());
        if let Some(other) = self.known.others.get(&seal.collection).filter(|_| state == State::Dropped) {
            bail!("this archive says that it was dropped, but it follows {other}");
        }
        if follower.is_some_and(|it| it.has(seal, ending.as_ref())) {
            let is_renewed = follower.is_some_and(|it| !it.is_closed && seal.through > it.through);
            return Ok((Followed::Unchanged, is_renewed.then(|| seal.clone())));
        }
        self.inherit_holds(reader, ending.as_ref()).await?;
        if !self.is_to_take(reader, ending.as_ref()).await? {
            return Ok((Followed::Unchanged, None));
        }
        let closure = ending.as_ref().and_then(|it| it.closure.as_ref());
        let is_older = closure.zip(follower).is_some_and(|(closure, it)| closure.through < it.through);
        ensure!(!is_older, "the archive's record of its closing is older than what this site has");
        let followed = match (&ending, follower) {
            (Some(ending), Some(follower)) if state != State::Closed => {
                self.drop_follower(reader, ending, follower).await?
            }
            (Some(_), None) if state != State::Closed => Followed::Unchanged,
            _ => self.take(reader, ending.as_ref(), follower).await?,
        };
        Ok((followed, None))
    }

    /// A collection that is closed elsewhere has no follower, but its own archive may lack some of its holds.
    pub(crate) async fn inherit_holds(&self, reader: &Reader, ending: Option<&Ending>) -> Result<()> {
        let Some(ending @ Ending { closure: Some(closure), .. }) =
            ending.filter(|it| it.elsewhere().is_some())
        else {
            return Ok(());
        };
        let known = self.known.inherited.get(&ending.collection).filter(|it| it.0 == reader.seal().created);
        if known.map_or(closure.holds.is_empty(), |it| closure.through <= it.1) {
            return Ok(());
        }
        self.require_trust_in_ending(reader, ending).await?;
        inherit_holds(self.nodes, reader, ending).await
    }

    async fn take(
        &self,
        reader: &Reader,
        ending: Option<&Ending>,
        follower: Option<&Follower>,
    ) -> Result<Followed> {
        let (nodes, options) = (self.nodes, &self.options);
        let taking = Taking { nodes, reader, ending, stays_closed: ending.is_some(), options };
        let has_backup = follower.is_some_and(|it| it.has_backup(reader.seal()));
        match ending.filter(|_| has_backup) {
            Some(ending) => self.require_trust_in_ending(reader, ending).await?,
            None => self.require_trust(reader, ending).await?,
        }
        if ending.is_some() && follower.is_some_and(|it| !it.is_closed && it.last_write > it.created) {
            reader.read_back(&options.progress).await?;
        }
        match ending.is_some() && has_backup {
            true => taking.run(describe(nodes, &reader.seal().collection)).await?,
            false => taking.run(self.begin(&taking, follower)).await?,
        };
        Ok(if ending.is_some() { Followed::Closed } else { Followed::Took(reader.seal().clone().into()) })
    }

    /// Anybody can sign a seal that names their own key, and an ending for it.
    pub(crate) async fn require_trust(&self, reader: &Reader, ending: Option<&Ending>) -> Result<()> {
        self.options.trust.require(self.nodes, reader).await?;
        let Some(ending) = ending else { return Ok(()) };
        self.options.trust.require_of_ending(self.nodes, ending, reader.seal()).await
    }

    /// If nothing is taken from the seal, which may be from before a rotation, an ending by a key in use is enough.
    pub(crate) async fn require_trust_in_ending(&self, reader: &Reader, ending: &Ending) -> Result<()> {
        match self.options.trust.is_in_use(self.nodes, &ending.signer, &ending.signature).await? {
            true => Ok(()),
            false => self.require_trust(reader, Some(ending)).await,
        }
    }

    /// Makes the backup the follower's goal.
    pub(crate) async fn begin(
        &self,
        taking: &Taking<'_>,
        follower: Option<&Follower>,
    ) -> Result<CollectionBody> {
        let (reader, seal) = (taking.reader, taking.reader.seal());
        let (name, begin) = (&seal.collection, taking.beginning().await?.into());
        match follower {
            Some(it) if it.is_closed => ensure!(
                it.is_before(seal) && (taking.stays_closed || it.through <= seal.through),
                "the archive has an earlier backup of {name}, or another history"
            ),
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

    async fn drop_follower(&self, reader: &Reader, ending: &Ending, follower: &Follower) -> Result<Followed> {
        self.require_trust_in_ending(reader, ending).await?;
        ensure!(
            follower.is_before(reader.seal()),
            "the archive's record is of an earlier backup, or of another history"
        );
        take_step(self.nodes, &ending.collection, &Step::Drop).await?;
        Ok(ending.elsewhere().map_or(Followed::Dropped, |other| Followed::Elsewhere(other.to_owned())))
    }

    /// Takes the archive's keys and grants. Returns them if that has changed anything.
    pub async fn follow_access(&self, last: &mut FollowedAccess) -> Result<Option<AccessTaken>> {
        let record = self.archive.access().await?;
        let has_news = record.content != last.record.content;
        // The cluster must know how new its copy is, to refuse any from in between.
        if !has_news && last.waiting.is_empty() && record.through <= last.record.through {
            return Ok(None);
        }
        let is_behind = !has_news && last.waiting.is_empty() || self.is_behind().await?;
        let request = TakeAccess { record: record.clone(), purpose: AccessPurpose::Follow, is_behind };
        let taken = access::take(self.nodes, request, &self.options.trust).await?;
        let waiting = taken.as_ref().map(|it| it.left_out.waiting.clone()).unwrap_or_default();
        let has_changed = has_news || waiting != last.waiting;
        *last = FollowedAccess { record, waiting };
        Ok(taken.filter(|_| has_changed))
    }

    /// Whether some follower may serve less than its newest record has. Ask after reading the keys and grants.
    pub(crate) async fn is_behind(&self) -> Result<bool> {
        let lacks = |(name, follower): (String, Follower)| async move {
            let has = async {
                let reader = self.archive.reader(&name).await?;
                let is_here = state_of(reader.ending().await?.as_ref()) != State::Elsewhere;
                let seal = reader.seal();
                anyhow::Ok(is_here && follower.is_before(seal) && follower.last_write == seal.last_write)
            };
            !has.await.unwrap_or(false)
        };
        let open =
            followers_of(self.nodes, self.archive).await?.followers.into_iter().filter(|it| !it.1.is_closed);
        let mut looks = stream::iter(Vec::from_iter(open)).map(lacks).buffer_unordered(READS_AT_ONCE);
        Ok(looks.by_ref().any(std::future::ready).await)
    }
}

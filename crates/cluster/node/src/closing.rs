//! The cluster's steps in closing, opening, following and promoting a collection. Whoever takes them also reads the archive.

use std::sync::Arc;

use tideline_model::{Change, Dated, Digest, Error, ErrorCode, Result, Snapshot, Version, Write};
use tideline_state::{
    Backup, ChainLink, ClusterState, Collection, CollectionSpec, Command, DatedHolds, LifeStep, Origin,
    Promotion, Stage,
};

use crate::Node;
use crate::late::{any_addressee, require_undropped, stage_to_change};

/// The collection that is to take a step, unless that is late.
fn in_time<'a>(
    cluster_state: &'a ClusterState,
    name: Dated<&str>,
    step: &LifeStep,
) -> Result<&'a Arc<Collection>> {
    match step {
        LifeStep::BeginClosing | LifeStep::Close { .. } => stage_to_change(cluster_state, name, true),
        LifeStep::Open | LifeStep::OpenFollower => stage_to_change(cluster_state, name, false),
        _ => any_addressee(cluster_state, name),
    }
}

impl Node {
    /// Like [`Self::collection`], and it may be closed.
    pub async fn any_collection(&self, name: &str) -> Result<Arc<Collection>> {
        self.log.read_index().await?.any_collection(name).cloned()
    }

    /// The same, unless it is dated before a drop of that name.
    pub async fn any_addressee(&self, name: Dated<&str>) -> Result<Arc<Collection>> {
        any_addressee(&*self.log.read_index().await?, name).cloned()
    }

    /// The collection that a request `closes` or else opens, unless that has gone the other way since the request's date.
    pub async fn state_to_change(&self, name: Dated<&str>, closes: bool) -> Result<Arc<Collection>> {
        stage_to_change(&*self.log.read_index().await?, name, closes).cloned()
    }

    /// Takes a step, or finds that it has been taken, and returns the collection as it is then.
    pub async fn take_step(&self, name: impl Into<Dated<&str>>, step: LifeStep) -> Result<Arc<Collection>> {
        let name = name.into();
        let before = in_time(&*self.log.read_index().await?, name, &step)?.clone();
        self.commit_planned(|cluster_state| {
            let found = in_time(cluster_state, name, &step)?;
            Ok(Command::Life { collection: found.id, seen: cluster_state.position(), step: step.clone() })
        })
        .await?;
        let now = self.log.cluster_state().any_collection(name.0).cloned().unwrap_or(before);
        if matches!(step, LifeStep::Open | LifeStep::OpenFollower) {
            // An opening that is resumed may have all its batches already, and the last one unnoted.
            self.replication.writer.note_restored(now.id).await?;
        }
        Ok(now)
    }

    /// See [`Command::InheritHolds`].
    pub async fn inherit_holds(&self, name: &str, holds: DatedHolds) -> Result<()> {
        self.commit(Command::InheritHolds(name.to_owned(), holds)).await.map(drop)
    }

    /// Gives up a closing, or begins to fill a closed collection from an archive that has this hash chain.
    pub async fn open_collection(
        &self,
        name: impl Into<Dated<&str>>,
        chain: Option<Digest>,
    ) -> Result<Arc<Collection>> {
        let name = name.into();
        let found = self.state_to_change(name, false).await?;
        found.require_own()?;
        if let Stage::Closed | Stage::Opening = found.life.stage {
            let lack = || Error::new(ErrorCode::Closed, format!("{} has been closed meanwhile", found.name));
            found.require_archived_chain(chain.ok_or_else(lack)?)?;
        }
        self.take_step(name, LifeStep::Open).await
    }

    /// Creates a follower of the archive, or has it go on to this backup.
    pub async fn follow(
        &self,
        spec: impl Into<Dated<CollectionSpec>>,
        archive: Arc<str>,
        backup: Backup,
    ) -> Result<Arc<Collection>> {
        let Dated(spec, sent) = spec.into();
        spec.schema.check()?;
        let cluster_state = self.log.read_index().await?;
        require_undropped(&cluster_state, Dated(&spec.name, sent))?;
        let existing = cluster_state.any_collection(&spec.name).ok();
        existing.map_or(Ok(()), |it| it.require_following_to(&backup.origin))?;
        if existing.is_some_and(|it| it.life.stage != Stage::Open) {
            self.log.require_version(Version::V8, "a newer backup for a closed follower").await?;
        }
        self.skip_apart_from(&backup.origin).await?;
        let (name, seen) = (spec.name.clone(), cluster_state.position());
        let follow = |spec| Command::Follow { spec, seen, archive: archive.clone(), backup: backup.clone() };
        match existing {
            Some(_) => {
                _ = self.commit(follow(CollectionSpec { shards: None, replicas: None, ..spec })).await?
            }
            None => _ = self.commit_creation(spec, follow).await?,
        }
        let follower = self.log.cluster_state().any_collection(&name)?.clone();
        if follower.life.stage != Stage::Closed {
            self.replication.writer.note_restored(follower.id).await?;
        }
        Ok(follower)
    }

    /// Lets a follower take writes. Of a backup that it is taking, it keeps the writes that have arrived.
    pub async fn promote(&self, name: impl Into<Dated<&str>>, how: Promotion) -> Result<Arc<Collection>> {
        let (name, cluster_state) = (name.into(), self.log.read_index().await?);
        let follower = any_addressee(&cluster_state, name)?;
        if follower.has_part_of_a_backup() {
            self.cut_short(name, follower, cluster_state.position()).await?;
        }
        // A second site must be able to take over even in the middle of its upgrade.
        let is_drill = how == Promotion::Drill && cluster_state.version() >= Version::V8;
        self.take_step(name, if is_drill { LifeStep::PromoteForDrill } else { LifeStep::Promote }).await
    }

    /// The archive has no content of a purged document, even in the writes before its purge. So a purge that has not arrived
    /// is repeated, as the write `position`, which no other site has. Snapshots would otherwise lack a document in silence.
    async fn cut_short(&self, name: Dated<&str>, follower: &Collection, position: Snapshot) -> Result<()> {
        self.replication.writer.note_restored(follower.id).await?;
        let (reached, erased) =
            (follower.reached(), self.replication.history.unexplained_erasures(follower).await?);
        let step = |end| LifeStep::CutShort { reached: reached.chain, end };
        if erased.is_empty() {
            return self.take_step(name, step(reached)).await.map(drop);
        }
        let purge = Write::new(erased.into_iter().map(Change::Purge).collect());
        let end = ChainLink { number: position, chain: reached.chain.then(position, purge.digest()) };
        self.take_step(name, step(end)).await?;
        // It fails if a batch, or another promotion, has come in between.
        let purged = self.replication.writer.restore(name.0, vec![(position, purge)], end.chain).await;
        purged.map_err(|error| match error.code {
            ErrorCode::Conflict | ErrorCode::InvalidRequest => {
                Error { code: ErrorCode::ShardRejoining, ..error }
            }
            _ => error,
        })
    }

    /// Lets followers answer at later snapshots, up to which their first site has had no write after these hash chains.
    pub async fn follow_further(
        &self,
        news: &[(String, Digest, Snapshot)],
        names_changed_at: Option<Snapshot>,
    ) -> Result<()> {
        let cluster_state = self.log.read_index().await?;
        let found = news.iter().filter_map(|(name, chain, through)| {
            let follower = cluster_state.collection(name).ok().filter(|it| it.life.follows.is_some())?;
            Some((follower, *chain, *through))
        });
        let found = Vec::from_iter(found);
        let Some(&(newest, _, through)) = found.iter().max_by_key(|it| it.2) else { return Ok(()) };
        let origin = newest.origin.as_deref().expect("a follower has an origin");
        self.skip_apart_from(&Origin { through, ..origin.clone() }).await?;
        let news = found.into_iter().map(|(follower, chain, through)| (follower.id, chain, through));
        let command = match names_changed_at.filter(|_| cluster_state.version() >= Version::V8) {
            Some(changed_at) => Command::FollowFurtherAfter(news.collect(), changed_at),
            None => Command::FollowFurther(news.collect()),
        };
        self.commit(command).await.map(drop)
    }
}

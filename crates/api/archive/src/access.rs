//! Carries a cluster's API keys and grants through its archive, in one series of records for all collections.
//!
//! A record is a line of JSON that says whose they are, and then the signed copy, encrypted as the archive is. Release 0.9.0
//! wrote only the copy.

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::AccessRecord;
use tideline_client::Failover;
use tideline_model::{Digest, ErrorCode, Snapshot};

use crate::backup::BackupOptions;
use crate::encryption::MAGIC;
use crate::ownership::{AccessKnowledge, Refusal, Site, Verdict, decide_on_access};
use crate::plan::{ask_cluster, repeat};
use crate::record::{VERSION, require_version};
use crate::series::{Newest, Overtaken};
use crate::standing::{MOST_TRIES, TAKE_OVER};
use crate::store::{Archive, ROOT};
use crate::trust::Trust;
use crate::wire::{AccessPurpose, AccessReply, AccessRequest, AccessStanding, TakeAccess};

const ACCESS: &str = ".access";

/// It can be read without the archive's secret key, which a backup doesn't have.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Header {
    version: u32,
    site: String,
    through: Snapshot,
    /// See [`AccessRequest::backed_up`].
    backed_up: Snapshot,
    /// The sites whose keys and grants that one has taken.
    copied_from: Vec<String>,
    /// That of the rest of the record.
    digest: String,
}

/// Keeps an archive's keys and grants up to date during one backup of all collections. An old copy would let revoked keys in.
pub struct AccessBackup<'a> {
    nodes: &'a Failover,
    archive: &'a Archive,
    options: &'a BackupOptions,
    /// Whether to save them even if the archive has none yet.
    is_wanted: bool,
    /// The cluster's position at the first look, which comes before every seal.
    began: Option<Snapshot>,
    looks: usize,
    /// The content that has been saved last, with its [`Header::backed_up`].
    saved: Option<(String, Snapshot)>,
}

pub enum AccessSaved {
    Saved(AccessRecord),
    Unchanged,
    /// The archive has another cluster's, which stay.
    OfAnother,
}

impl<'a> AccessBackup<'a> {
    pub fn new(
        nodes: &'a Failover,
        archive: &'a Archive,
        options: &'a BackupOptions,
        is_wanted: bool,
    ) -> Self {
        Self { nodes, archive, options, is_wanted, began: None, looks: 0, saved: None }
    }

    /// Call it before the first seal, now and then, and at the end. `has_all` says that every collection has been backed up since.
    pub async fn save(&mut self, has_all: bool) -> Result<AccessSaved> {
        self.looks += 1;
        let backed_up = self.began.filter(|_| has_all);
        if let Some((content, known)) = &self.saved
            && self.copy(backed_up.unwrap_or(*known)).await?.content == *content
        {
            return Ok(AccessSaved::Unchanged);
        }
        for _ in 1..MOST_TRIES {
            match self.try_to_save(backed_up).await {
                Err(error) if error.is::<Overtaken>() => {}
                saved => return saved,
            }
        }
        self.try_to_save(backed_up).await
    }

    async fn copy(&self, backed_up: Snapshot) -> Result<AccessRecord> {
        Ok(ask_cluster(self.nodes, ["backup", "access"], &AccessRequest { backed_up }).await?)
    }

    async fn try_to_save(&mut self, backed_up: Option<Snapshot>) -> Result<AccessSaved> {
        let newest = self.archive.newest(ROOT, ACCESS).await?;
        if newest.bytes.is_none() && !newest.is_lost && !self.is_wanted {
            return Ok(AccessSaved::Unchanged);
        }
        let standing: AccessStanding = match ask_cluster(self.nodes, ["backup", "standing"], &()).await {
            Err(failure) if failure.code() == Some(ErrorCode::NotFound) => {
                crate::from_version_7::access_standing(self.nodes).await?
            }
            standing => standing?,
        };
        // The operator's word also replaces a record that is damaged.
        let header = split(&newest)
            .map(|it| it.0)
            .or_else(|error| self.options.takes_over.then_some(None).ok_or(error))?;
        if !self.may_replace(newest.bytes.as_ref().map(|_| header.as_ref()), &standing).await? {
            return Ok(AccessSaved::OfAnother);
        }
        self.began = self.began.or((self.looks == 1).then_some(standing.position));
        let known =
            header.filter(|it| it.site == standing.site).map(|it| it.backed_up.min(standing.position));
        let backed_up = known.max(backed_up).unwrap_or_default();
        let record = self.copy(backed_up).await?;
        let (site, copied_from) = (standing.site, standing.copied_through.into_keys().collect());
        let copy = self
            .options
            .recipients_of_all(self.archive)
            .await?
            .encrypt(serde_json::to_vec_pretty(&record)?)?;
        let (through, digest) = (record.through, Digest::of(&copy).to_string());
        let header = Header { version: VERSION, site, through, backed_up, copied_from, digest };
        let bytes = [serde_json::to_vec(&header)?, vec![b'\n'], copy].concat();
        self.archive.append(ROOT, ACCESS, &newest, bytes).await?;
        self.saved = Some((record.content.clone(), backed_up));
        Ok(AccessSaved::Saved(record))
    }

    /// Takes the header of the newest record, if there is a record.
    async fn may_replace(&self, header: Option<Option<&Header>>, standing: &AccessStanding) -> Result<bool> {
        let owner = self.archive.owner().await?;
        let archive_owner = owner.as_ref().map(|it| it.seen_from(&standing.site));
        let known = match header {
            None => None,
            Some(Some(header)) if header.is_signed_by(standing) => Some(AccessKnowledge::Own),
            Some(_)
                if archive_owner != Some(Site::This)
                    && self.followed().await?.iter().any(|it| self.archive.is_at(it)) =>
            {
                Some(AccessKnowledge::Followed)
            }
            Some(header) => Some(match knowledge_of(header, standing, archive_owner == Some(Site::This)) {
                // A record of release 0.9.0 doesn't name its site, but the followed one has another archive.
                AccessKnowledge::Followed
                    if header.is_none()
                        && standing.has_served_before_version_8
                        && !self.followed().await?.is_empty() =>
                {
                    AccessKnowledge::Own
                }
                // No collection follows this archive, so no promotion could end the following.
                AccessKnowledge::Followed if self.options.takes_over => AccessKnowledge::Partial,
                known => known,
            }),
        };
        match (decide_on_access(archive_owner, known, self.is_wanted, self.options.takes_over), owner) {
            (Verdict::Write | Verdict::TakeOver, _) => Ok(true),
            (Verdict::Take | Verdict::Leave | Verdict::Yield, _) => Ok(false),
            (Verdict::Refuse(Refusal::Promoted), Some(owner)) => Err(owner.refusal(self.archive)),
            (Verdict::Refuse(_), _) => Err(anyhow!(
                "{} has those of another cluster or history, and was left as it was. Take them with `tideline restore \
                 --with-access`, or {TAKE_OVER}",
                self.archive.location
            )),
        }
    }

    /// The archive of each collection that is a follower.
    async fn followed(&self) -> Result<Vec<String>> {
        let all = repeat(self.nodes, |node| async move { node.collections().await }).await?;
        Ok(all.into_iter().filter_map(|it| it.follows).collect())
    }
}

impl Header {
    fn is_signed_by(&self, cluster: &AccessStanding) -> bool {
        let is_given_up =
            cluster.given_up.iter().any(|&(first, last)| (first..=last).contains(&self.through));
        self.site == cluster.site && self.through <= cluster.position && !is_given_up
    }
}

/// What a cluster has of a record that it hasn't signed. One of release 0.9.0 has no header, and so counts as any that the
/// cluster has taken, or else as its own if it is old enough.
fn knowledge_of(header: Option<&Header>, cluster: &AccessStanding, owns_archive: bool) -> AccessKnowledge {
    let taken = cluster.copied_through.iter().find(|(site, _)| header.is_none_or(|it| it.site == **site));
    let Some((site, &taken_through)) = taken else {
        return match header {
            None if cluster.has_served_before_version_8 && !cluster.has_drill => AccessKnowledge::Own,
            Some(it) if it.site == cluster.site || it.copied_from.contains(&cluster.site) => {
                AccessKnowledge::Partial
            }
            _ => AccessKnowledge::Unseen,
        };
    };
    let is_followed = cluster.followed.contains(site) && !owns_archive;
    if is_followed && !cluster.has_drill && !cluster.has_promoted {
        AccessKnowledge::Followed
    } else if is_followed && cluster.has_drill || header.is_some_and(|it| taken_through < it.through) {
        AccessKnowledge::Partial
    } else {
        AccessKnowledge::Own
    }
}

/// A record's header and its copy.
fn split(newest: &Newest) -> Result<(Option<Header>, &[u8])> {
    let bytes = newest.bytes.as_deref().unwrap_or_default();
    if newest.number == 0 {
        return Ok((None, bytes));
    }
    let (line, copy) = bytes.split_at(bytes.iter().position(|&it| it == b'\n').map_or(0, |end| end + 1));
    let header = require_version(line).and_then(|()| Ok(serde_json::from_slice(line)?));
    Ok((Some(header.with_context(|| newest.file_name(ACCESS))?), copy))
}

impl Archive {
    /// The copy of the keys and grants, if there is one. Its signature has been checked, but not whose that is.
    pub(crate) async fn access_if_any(&self) -> Result<Option<AccessRecord>> {
        let newest = self.newest(ROOT, ACCESS).await?;
        if newest.bytes.is_none() && !newest.is_lost {
            return Ok(None);
        }
        let decode = |copy: &[u8]| {
            let plain = copy.starts_with(MAGIC).then(|| self.identities.decrypt(copy)).transpose()?;
            let record: AccessRecord = serde_json::from_slice(plain.as_deref().unwrap_or(copy))?;
            record.check()?;
            anyhow::Ok(Some(record))
        };
        decode(split(&newest)?.1).with_context(|| newest.file_name(ACCESS))
    }

    /// Fails if the keys and grants are damaged. Without the secret key, only the checksum of encrypted ones is checked.
    pub async fn check_access(&self) -> Result<()> {
        let newest = self.newest(ROOT, ACCESS).await?;
        let (header, copy) = split(&newest)?;
        let is_sound = header.is_none_or(|it| it.digest == Digest::of(copy).to_string());
        ensure!(is_sound, "{}: its checksum is not the one in its first line", newest.file_name(ACCESS));
        if !copy.starts_with(MAGIC) || !self.identities.is_empty() {
            self.access_if_any().await?;
        }
        Ok(())
    }

    pub(crate) async fn access(&self) -> Result<AccessRecord> {
        let lack = || format!("{} has no keys and grants: back up with --with-access", self.location);
        self.access_if_any().await?.with_context(lack)
    }
}

/// What a cluster has made of a copy.
pub struct AccessTaken {
    pub signed_at: String,
    pub left_out: AccessReply,
}

/// Gives the cluster the archive's keys and grants, and revokes those that the other cluster has revoked.
pub async fn restore_access(
    nodes: &Failover,
    archive: &Archive,
    options: &crate::RestoreOptions,
) -> Result<Option<AccessTaken>> {
    let purpose =
        if options.allows_outdated { AccessPurpose::RestoreOutdated } else { AccessPurpose::Restore };
    take(nodes, TakeAccess { record: archive.access().await?, purpose, is_behind: false }, &options.trust)
        .await
}

pub(crate) async fn take(
    nodes: &Failover,
    request: TakeAccess,
    trust: &Trust,
) -> Result<Option<AccessTaken>> {
    trust.require_of_access(nodes, &request.record).await?;
    let reply: Option<AccessReply> = match ask_cluster(nodes, ["restore", "access-copy"], &request).await {
        Err(failure) if failure.code() == Some(ErrorCode::NotFound) => {
            crate::from_version_7::take_access(nodes, &request).await?
        }
        reply => reply?,
    };
    Ok(reply.map(|left_out| AccessTaken { signed_at: request.record.signed_at, left_out }))
}

//! Two sites and two archives, reduced to what the decisions read and the promises are about.

use crate::ownership::{
    Intent, Knowledge, Local, Record, Site, State, Tenure, Verdict, Writes, decide, goes_on_to_home,
    is_passed_over,
};

type SiteId = usize;
type ArchiveId = usize;
/// Each write, and each placing of the one hold, is a bit.
type Events = u16;
/// Followers follow this archive.
const REGULAR: ArchiveId = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write(SiteId),
    /// Places the hold, or releases it.
    Hold(SiteId),
    Drop(SiteId),
    Open(SiteId),
    Rotate(SiteId),
    /// It has the operator's word if the last field is set.
    BackUp(SiteId, ArchiveId, bool),
    /// It is of the named collection if the last field is set.
    Restore(SiteId, ArchiveId, bool),
    Follow(SiteId),
    Drill(SiteId),
    /// Promotes the followers of other collections, with the whole archive, at a site that doesn't follow this one.
    PromoteOthers(SiteId),
    /// These two are killed after so many of their three and four steps.
    Close(SiteId, ArchiveId, u8),
    Promote(SiteId, u8),
    /// A forced recovery takes the first site's log back to where it was saved.
    Save,
    Force,
}

/// A fact that is kept from the decisions.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Blind {
    Drill,
    Closer,
    Owner,
    Holds,
    Writes,
    Pointer,
    FollowersDrop,
    LostDrop,
    /// That the whole archive has been taken over since a record got its owner.
    Turn,
    /// That a site owns only the archive, and has never taken this record over.
    OwnOwner,
    /// That the command's archive is another site's, when it goes on to the one that the collection is closed into.
    Replaced,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Broken {
    HoldLost,
    LastCopyLost,
    /// The archive no longer says where the last writes are, and doesn't have them.
    PointerLost,
    /// It says that a collection was dropped although nobody dropped it, or that writes are elsewhere which aren't.
    FalseEnding,
    /// A backup has succeeded, and the archive lacks its site's closing, holds or drop.
    Unrecorded,
    DrillWrote,
    FenceCrossed,
    DropUndone,
    /// A site that goes back to following has left a collection out.
    LeftOut,
    /// A promotion has not named an outdated copy that goes on serving.
    PassedOver,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Content {
    writes: Events,
    hold: Events,
    released: Events,
}

/// Who has signed something, with which key, and at which position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Stamp {
    site: SiteId,
    key: u8,
    at: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Backup {
    /// It has the seal's writes, and the newest holds.
    content: Content,
    seal: Stamp,
    ending: Option<Stamp>,
    state: State,
    /// The writes that its signer has, here or elsewhere.
    all_writes: Events,
    owner: Option<SiteId>,
    /// Whether another site has taken the whole archive over since it got that owner.
    is_owner_outranked: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Collection {
    content: Content,
    closed_into: Option<ArchiveId>,
    is_closed_here: bool,
    is_follower: bool,
    is_drill: bool,
    /// The record that it has taken last.
    taken: Option<Backup>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    collection: Option<Collection>,
    dropped: Option<(Collection, u8)>,
    released: Events,
    key: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    logs: [Log; 2],
    positions: [u8; 2],
    archives: [Option<Backup>; 2],
    /// The site that owns all of the regular archive, and its position when it took that.
    archive_owner: Option<(SiteId, u8)>,
    saved: Option<(Log, u8)>,
    given_up: Option<(u8, u8)>,
    events: u8,
    pub commands_left: u8,
    pub broken: Option<Broken>,
}

impl Action {
    pub fn all() -> impl Iterator<Item = Self> {
        let of_site = |site| {
            let plain = [
                Self::Write,
                Self::Hold,
                Self::Drop,
                Self::Open,
                Self::Rotate,
                Self::Follow,
                Self::Drill,
                Self::PromoteOthers,
            ];
            let of_archive = move |archive| {
                let flagged = [false, true]
                    .map(|it| [Self::BackUp(site, archive, it), Self::Restore(site, archive, it)]);
                flagged
                    .into_iter()
                    .flatten()
                    .chain((1..=3).map(move |steps| Self::Close(site, archive, steps)))
            };
            let promotions = (2..=4).map(move |steps| Self::Promote(site, steps));
            plain.map(|it| it(site)).into_iter().chain((0..2).flat_map(of_archive)).chain(promotions)
        };
        (0..2).flat_map(of_site).chain([Self::Force])
    }
}

fn has_all(events: Events, others: Events) -> bool {
    others & !events == 0
}

impl World {
    pub fn new() -> Self {
        let mut world = Self::default();
        world.logs[0].collection = Some(Collection::default());
        world
    }

    /// There is none if the action is impossible. One that is refused changes nothing from that step on.
    pub fn after(&self, action: Action, blind: Option<Blind>) -> Option<Self> {
        let mut step = Step { world: self.clone(), blind };
        _ = step.take(action);
        Some(step.world).filter(|next| next != self)
    }
}

struct Step {
    world: World,
    blind: Option<Blind>,
}

impl Step {
    fn take(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Write(site) => {
                let mut own = self.own(site).filter(|it| it.closed_into.is_none())?;
                own.content.writes |= self.new_event();
                self.log(site, Some(own));
            }
            Action::Hold(site) => {
                let mut own = self.own(site)?;
                own.content.released |= own.content.hold;
                self.world.logs[site].released |= own.content.hold;
                own.content.hold = if own.content.hold == 0 { self.new_event() } else { 0 };
                self.log(site, Some(own));
            }
            Action::Drop(site) => self.drop(site, self.own(site).filter(|it| it.content.hold == 0)?),
            Action::Open(site) => {
                let own = self.own(site)?;
                self.world.archives[own.closed_into?].filter(|it| it.content.writes == own.content.writes)?;
                self.log(site, Some(Collection { closed_into: None, is_closed_here: false, ..own }));
            }
            Action::Rotate(site) => self.world.logs[site].key = 1,
            Action::BackUp(site, archive, has_word) => match self.own(site) {
                Some(own) if own.closed_into.is_none() => self.back_up(site, archive, own, has_word)?,
                _ => self.record_ends(site, archive, has_word)?,
            },
            Action::Restore(site, archive, is_named) => self.restore(site, archive, is_named)?,
            Action::Follow(site) => self.follow(site)?,
            Action::Drill(site) => {
                let follower = self.world.logs[site].collection.filter(|it| it.is_follower)?;
                self.log(site, Some(Collection { is_follower: false, is_drill: true, ..follower }));
            }
            Action::PromoteOthers(site) => self.promote_others(site)?,
            Action::Close(site, archive, steps) => self.close(site, archive, steps)?,
            Action::Promote(site, steps) => self.promote(site, steps)?,
            Action::Save => self.world.saved = Some((self.world.logs[0], self.world.positions[0])),
            Action::Force => {
                let (log, position) = self.world.saved.take()?;
                self.world.given_up = Some((position + 1, self.world.positions[0]));
                self.world.logs[0] = log;
                self.world.positions[0] += 1;
            }
        }
        Some(())
    }

    fn own(&self, site: SiteId) -> Option<Collection> {
        self.world.logs[site].collection.filter(|it| !it.is_follower)
    }

    fn new_event(&mut self) -> Events {
        self.world.events += 1;
        1 << self.world.events
    }

    fn log(&mut self, site: SiteId, collection: Option<Collection>) {
        if self.world.logs[site].collection != collection {
            self.world.logs[site].collection = collection;
            self.world.positions[site] += 1;
        }
    }

    fn drop(&mut self, site: SiteId, collection: Collection) {
        self.log(site, None);
        self.world.logs[site].dropped = Some((collection, self.world.positions[site]));
    }

    fn stamp(&self, site: SiteId) -> Stamp {
        Stamp { site, key: self.world.logs[site].key, at: self.world.positions[site] }
    }

    fn require(&mut self, is_kept: bool, promise: Broken) {
        self.world.broken = self.world.broken.or((!is_kept).then_some(promise));
    }

    fn own_owner_of(&self, archive: ArchiveId) -> Option<SiteId> {
        self.world.archives[archive].and_then(|it| it.owner.filter(|_| !it.is_owner_outranked))
    }

    fn owner_of(&self, archive: ArchiveId) -> Option<(SiteId, u8)> {
        let own = self.own_owner_of(archive).map(|site| (site, 0));
        own.or(self.world.archive_owner.filter(|_| archive == REGULAR))
    }

    fn is_given_up(&self, stamp: Stamp) -> bool {
        stamp.site == 0 && self.world.given_up.is_some_and(|it| (it.0..=it.1).contains(&stamp.at))
    }

    fn knowledge(&self, site: SiteId, collection: &Collection, stamp: Stamp) -> Knowledge {
        let taken = collection.taken.iter().flat_map(|it| [Some(it.seal), it.ending]).flatten();
        match stamp.site == site {
            true if !self.is_given_up(stamp) => Knowledge::Signed,
            _ if taken.into_iter().any(|it| (it.site, it.at) == (stamp.site, stamp.at)) => Knowledge::Taken,
            true => Knowledge::Lost,
            false => Knowledge::Unseen,
        }
    }

    /// What a node would say.
    fn local(&self, site: SiteId, backup: &Backup) -> Local {
        let log = &self.world.logs[site];
        let has_made = |it: &Collection, dropped_at| {
            let is_copy = it.is_drill || it.is_follower && self.blind != Some(Blind::FollowersDrop);
            backup.seal.site == site && backup.seal.at < dropped_at
                || !is_copy && it.taken.is_some_and(|taken| taken.seal.site == backup.seal.site)
        };
        let (tenure, collection) = match (log.collection, log.dropped) {
            (Some(it), _) if it.is_follower => (Tenure::Follower, it),
            (Some(it), _) => (if it.closed_into.is_some() { Tenure::Closed } else { Tenure::Open }, it),
            (None, Some((it, at))) if has_made(&it, at) => (Tenure::Dropped, it),
            (None, _) => (Tenure::None, Collection::default()),
        };
        let (own, archived) = (collection.content, backup.content);
        let is_seal_seen =
            matches!(self.knowledge(site, &collection, backup.seal), Knowledge::Signed | Knowledge::Taken);
        if tenure == Tenure::Dropped && collection.is_follower && self.blind == Some(Blind::FollowersDrop) {
            return Local { tenure, newest: Knowledge::Signed, ..Local::default() };
        }
        let taken_writes = collection.taken.map_or(0, |it| it.all_writes);
        Local {
            tenure,
            is_drill: collection.is_drill && self.blind != Some(Blind::Drill),
            newest: match backup.ending {
                Some(it)
                    if it.site == site && backup.state == State::Dropped && tenure != Tenure::Dropped =>
                {
                    let has_dropped = log.dropped.is_some() || self.blind == Some(Blind::LostDrop);
                    if has_dropped { Knowledge::Signed } else { Knowledge::Lost }
                }
                ending => self.knowledge(site, &collection, ending.unwrap_or(backup.seal)),
            },
            writes: match own.writes == archived.writes {
                true => Writes::Same,
                false if is_seal_seen && has_all(own.writes, archived.writes) => Writes::More,
                false if self.blind == Some(Blind::Writes) => Writes::More,
                false => Writes::Other,
            },
            missing_hold: (archived.hold != 0 && own.hold == 0 && self.blind != Some(Blind::Holds))
                .then(String::new),
            is_described: (own.hold == 0) == (archived.hold == 0),
            has_writes_from_elsewhere: has_all(taken_writes, backup.all_writes)
                || self.blind == Some(Blind::Pointer),
            has_key_in_use: backup.ending.is_some_and(|it| (it.site, it.key) == (site, log.key)),
        }
    }

    /// What a command would read.
    fn record(&self, site: SiteId, archive: ArchiveId) -> Record {
        let (backup, log) = (self.world.archives[archive], &self.world.logs[site]);
        let seen = |other: SiteId| if other == site { Site::This } else { Site::Other };
        let sees = |fact| self.blind != Some(fact);
        let archive_owner = self.world.archive_owner.filter(|_| archive == REGULAR && sees(Blind::Owner));
        let owner = match self.blind {
            Some(Blind::Owner) => None,
            Some(Blind::Turn) => backup.and_then(|it| it.owner),
            Some(Blind::OwnOwner) => self.owner_of(archive).map(|it| it.0),
            _ => self.own_owner_of(archive),
        };
        Record {
            state: backup.map(|it| it.state).unwrap_or_default(),
            owner: owner.map(seen),
            archive_owner: archive_owner.map(|it| seen(it.0)),
            closed_by: backup
                .and_then(|it| it.ending)
                .filter(|_| sees(Blind::Closer))
                .map(|it| seen(it.site)),
            is_home: self.own(site).is_some_and(|it| it.closed_into == Some(archive)) && sees(Blind::Writes),
            outdates_the_drop: self
                .owner_of(archive)
                .zip(log.dropped)
                .is_some_and(|(it, (_, at))| it.0 == site && at <= it.1),
        }
    }

    fn decide(&self, site: SiteId, archive: ArchiveId, intent: Intent, has_word: bool) -> Verdict {
        let local = self.world.archives[archive].map(|it| self.local(site, &it)).unwrap_or_default();
        decide(&self.record(site, archive), &local, intent, has_word)
    }

    /// Stores a record, and checks every promise about the one before.
    fn store(&mut self, site: SiteId, archive: ArchiveId, verdict: &Verdict, mut new: Backup) -> Option<()> {
        matches!(verdict, Verdict::Write | Verdict::TakeOver).then_some(())?;
        let (old, has_word) = (self.world.archives[archive], *verdict == Verdict::TakeOver);
        let owner = if has_word { Some(site) } else { self.owner_of(archive).map(|it| it.0) };
        self.require(owner.is_none_or(|it| it == site), Broken::FenceCrossed);
        new.owner = if has_word { Some(site) } else { self.own_owner_of(archive) };
        new.is_owner_outranked = false;
        let has_taken_it_over = new.owner == Some(site);
        self.world.archives[archive] = Some(new);
        let Some(old) = old else { return Some(()) };
        let is_own = old.ending.unwrap_or(old.seal).site == site;
        let has_dropped = self.world.logs[site].dropped.is_some() || self.world.given_up.is_none();
        self.require(old.state != State::Dropped || !is_own || has_word || has_dropped, Broken::DropUndone);
        let has_right = owner == Some(site);
        let released = new.content.released | self.world.logs[site].released;
        let keeps_hold = new.content.hold != 0 || has_all(released, old.content.hold);
        self.require(keeps_hold || has_word && new.state == State::Dropped, Broken::HoldLost);
        self.require(
            has_taken_it_over || is_own || !self.own(site).is_some_and(|it| it.is_drill),
            Broken::DrillWrote,
        );
        let needs_it = |it: Collection| it.is_closed_here && it.closed_into == Some(archive);
        // A force may bring back a closing that the archive knows to be over.
        let is_needed = self.world.logs[1 - site].collection.is_some_and(needs_it)
            && (old.state == State::Closed || self.world.given_up.is_none());
        self.require(has_right || is_own || !is_needed, Broken::LastCopyLost);
        let taken = self.world.logs[site].collection.or(self.world.logs[site].dropped.map(|it| it.0));
        let knows = taken.and_then(|it| it.taken).is_some_and(|it| has_all(it.all_writes, old.all_writes));
        self.require(
            old.state != State::Elsewhere || has_taken_it_over || is_own || knows,
            Broken::PointerLost,
        );
        // Neither owning nor having signed it helps a site that a force has taken back to before those writes.
        let is_given_up = old.ending.is_some_and(|it| self.is_given_up(it));
        let has_them = knows || has_all(new.all_writes, old.all_writes);
        self.require(
            old.state != State::Elsewhere || !is_given_up || has_word || has_them,
            Broken::PointerLost,
        );
        Some(())
    }

    fn back_up(&mut self, site: SiteId, archive: ArchiveId, own: Collection, has_word: bool) -> Option<()> {
        // The replicas show whether they continue the writes, and a seal names every key that may sign for them.
        let continues = |old: Backup| {
            let knows_key = old.seal.site == site || own.taken.is_some();
            knows_key && has_all(own.content.writes, old.content.writes)
        };
        self.world.archives[archive].is_none_or(continues).then_some(())?;
        let (content, seal) = (own.content, self.stamp(site));
        let new = Backup {
            content,
            seal,
            ending: None,
            state: State::Open,
            all_writes: content.writes,
            owner: None,
            is_owner_outranked: false,
        };
        self.store(site, archive, &self.decide(site, archive, Intent::BackUp, has_word), new)
    }

    /// A backup goes on to the archive that the collection is closed into, even after a refusal.
    fn record_ends(&mut self, site: SiteId, archive: ArchiveId, has_word: bool) -> Option<()> {
        _ = self.record_end(site, archive, has_word);
        let home = self.own(site)?.closed_into.filter(|&it| it != archive)?;
        (goes_on_to_home(&self.record(site, archive), has_word) || self.blind == Some(Blind::Replaced))
            .then_some(())?;
        let (before, is_replaced) =
            (self.world.archives[home], self.owner_of(archive).is_some_and(|it| it.0 != site));
        _ = self.record_end(site, home, has_word);
        self.require(has_word || !is_replaced || self.world.archives[home] == before, Broken::FenceCrossed);
        Some(())
    }

    fn record_end(&mut self, site: SiteId, archive: ArchiveId, has_word: bool) -> Option<()> {
        let (old, log) = (self.world.archives[archive]?, self.world.logs[site]);
        let ended = log.collection.or(log.dropped.map(|it| it.0))?;
        let state = match ended.content.writes == old.content.writes {
            _ if log.collection.is_none() => State::Dropped,
            true => State::Closed,
            false => State::Elsewhere,
        };
        let verdict = self.decide(site, archive, Intent::RecordEnd, has_word);
        if let Verdict::Leave | Verdict::Yield = verdict {
            let is_its_business = !ended.is_follower
                && (log.collection.is_some()
                    || !ended.is_drill && ended.taken == Some(old) && self.owner_of(archive).is_none());
            let is_recorded = old.state == state && (ended.content.hold == 0) == (old.content.hold == 0);
            self.require(is_recorded || !is_its_business, Broken::Unrecorded);
            return Some(());
        }
        let content = Content { writes: old.content.writes, ..ended.content };
        let new = Backup {
            content,
            ending: Some(self.stamp(site)),
            state,
            all_writes: ended.content.writes,
            ..old
        };
        matches!(verdict, Verdict::Write | Verdict::TakeOver).then_some(())?;
        let is_true = match state {
            State::Dropped => !ended.is_follower || old.seal.site == site,
            _ => has_all(ended.content.writes, old.content.writes),
        };
        self.require(is_true, Broken::FalseEnding);
        self.store(site, archive, &verdict, new)
    }

    fn close(&mut self, site: SiteId, archive: ArchiveId, steps: u8) -> Option<()> {
        let own = self.own(site).filter(|it| it.closed_into.is_none())?;
        self.back_up(site, archive, own, false)?;
        (steps > 1).then_some(())?;
        self.log(site, Some(Collection { closed_into: Some(archive), ..own }));
        let is_recorded = self.record_end(site, archive, false).is_some();
        let closed = Collection { closed_into: Some(archive), is_closed_here: true, ..own };
        self.log(site, Some(if is_recorded && steps > 2 { closed } else { own }));
        Some(())
    }

    fn copy_of(backup: Backup, archive: ArchiveId, stays_closed: bool) -> Collection {
        let closed_into = (stays_closed && backup.state == State::Closed).then_some(archive);
        Collection { content: backup.content, closed_into, taken: Some(backup), ..Collection::default() }
    }

    fn restore(&mut self, site: SiteId, archive: ArchiveId, is_named: bool) -> Option<()> {
        let backup = self.world.archives[archive].filter(|_| self.world.logs[site].collection.is_none())?;
        let intent = if is_named { Intent::RestoreNamed } else { Intent::RestoreAll };
        (self.decide(site, archive, intent, false) == Verdict::Take).then_some(())?;
        self.require(backup.state != State::Elsewhere, Broken::PointerLost);
        self.require(backup.state != State::Dropped || is_named, Broken::DropUndone);
        self.log(site, Some(Self::copy_of(backup, archive, !is_named)));
        Some(())
    }

    fn follow(&mut self, site: SiteId) -> Option<()> {
        let (backup, log) =
            (self.world.archives[REGULAR].filter(|_| self.own(site).is_none())?, self.world.logs[site]);
        let (has_ended, owner) =
            (matches!(backup.state, State::Elsewhere | State::Dropped), self.owner_of(REGULAR));
        let is_others = owner.is_some_and(|it| it.0 != site);
        match (self.decide(site, REGULAR, Intent::Follow, false), log.collection) {
            (Verdict::Take, Some(follower)) if has_ended => self.drop(site, follower),
            (Verdict::Take, follower) => {
                let is_own_drop =
                    follower.is_none() && backup.ending.unwrap_or(backup.seal).site == site && !is_others;
                self.require(!has_ended && !is_own_drop, Broken::DropUndone);
                self.log(
                    site,
                    Some(Collection { is_follower: true, ..Self::copy_of(backup, REGULAR, true) }),
                );
            }
            _ => self.require(has_ended || !is_others, Broken::LeftOut),
        }
        Some(())
    }

    fn claim_archive(&mut self, site: SiteId) {
        if self.world.archive_owner.is_none_or(|it| it.0 != site) {
            self.world.archive_owner = Some((site, self.world.positions[site]));
            self.world.archives[REGULAR]
                .iter_mut()
                .for_each(|it| it.is_owner_outranked |= it.owner.is_some_and(|owner| owner != site));
        }
    }

    fn pass_to(&mut self, site: SiteId, archive: ArchiveId) -> Option<()> {
        let backup = self.world.archives[archive].as_mut()?;
        (backup.owner, backup.is_owner_outranked) = (Some(site), false);
        Some(())
    }

    /// The archive that the collection is closed into is out of reach.
    fn promote_others(&mut self, site: SiteId) -> Option<()> {
        let (backup, own) = (self.world.archives[REGULAR]?, self.own(site));
        (own.is_some() || matches!(backup.state, State::Elsewhere | State::Dropped)).then_some(())?;
        self.claim_archive(site);
        let (own, is_others) = (own?, backup.ending.unwrap_or(backup.seal).site != site);
        let is_outdated =
            own.is_drill || backup.state != State::Dropped && !has_all(own.content.writes, backup.all_writes);
        let is_named = is_passed_over(&self.record(site, REGULAR), &self.local(site, &backup));
        let is_its_own = !is_others || self.own_owner_of(REGULAR) == Some(site);
        self.require(is_named || is_its_own || !is_outdated, Broken::PassedOver);
        Some(())
    }

    fn promote(&mut self, site: SiteId, steps: u8) -> Option<()> {
        self.world.logs[site].collection.filter(|it| it.is_follower)?;
        self.claim_archive(site);
        self.follow(site)?;
        let follower = self.world.logs[site].collection?;
        self.pass_to(site, REGULAR)?;
        if steps > 2 && follower.closed_into.is_none() {
            self.back_up(site, REGULAR, follower, false)?;
        }
        (steps > 3).then(|| self.log(site, Some(Collection { is_follower: false, ..follower })))
    }
}

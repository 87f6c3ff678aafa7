//! Says how some documents were at some snapshots, and at the end of each of their versions, for a
//! [`Hearing`](tideline_model::objections::Hearing). Each id's history is walked once.

mod purged;
mod relatives;

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::objections::{
    Bond, Family, Fate, Mark, ScopedFamily, Sighting, Sightings, SightingsQuery, When,
};
use tideline_model::vocabulary::{Judge, Verdict, is_bare_number, may_head_family};
use tideline_model::{DocId, Document, Held, Pacer, Result, Snapshot, Tie, ValidatedAccessFilter, Value};

use crate::View;
use crate::last_versions::JUDGING_EFFORT;
use crate::segment::patched::DocumentPatches;

/// The effort of reading one version's attributes, in the units of [`Pacer::spend`].
pub(crate) const READ_EFFORT: usize = 5000;
/// The most memory that one change of an id takes while its history is walked.
const CHANGE_BYTES: usize = 96;
/// The verdicts on so many short values are remembered, since most documents have the same few.
const KNOWN_VALUES: usize = 1024;
const SHORT_BYTES: usize = 64;
/// A family that a patch replaced before so many others counts as if it had lasted until those.
const MOST_PATCHES_UNDONE: usize = 16;

#[derive(Clone, Copy)]
struct Version {
    place: u32,
    ordinal: u32,
    begin: Snapshot,
    end: Option<Snapshot>,
}

/// A version's attributes between two patches.
struct State {
    document: Document,
    /// A snapshot that has these patches.
    at: Snapshot,
    /// The write that had last changed it.
    since: Snapshot,
    is_shown: bool,
}

/// A sighting whose tests are still to be made.
struct Draft {
    /// The place of its id among those that have been walked.
    owner: usize,
    version: Version,
    at: Snapshot,
    sighting: Sighting,
}

struct Walk<'a> {
    view: &'a View,
    query: &'a SightingsQuery,
    access: Option<ValidatedAccessFilter<'a>>,
    judges: BTreeMap<&'a String, Judge>,
    known: BTreeMap<(&'a String, Value), Verdict>,
    held: Held,
    walked: Vec<Sightings>,
    drafts: Vec<Draft>,
}

impl View {
    /// The sightings of the documents that leave. Ids of which nothing is seen may be left out.
    pub async fn sightings(
        &self,
        ids: &[DocId],
        query: &SightingsQuery,
        pace: &mut Pacer,
    ) -> Result<Vec<Sightings>> {
        let mut walk = Walk::new(self, query, pace)?;
        for id in ids {
            walk.add(id, pace).await?;
        }
        walk.finish(pace).await
    }
}

impl<'a> Walk<'a> {
    fn new(view: &'a View, query: &'a SightingsQuery, pace: &Pacer) -> Result<Self> {
        let schema = &query.schema;
        let judges = schema.attributes.iter().map(|(name, &kind)| (name, Judge::of(name, kind, schema)));
        let judges =
            judges.filter(|(_, judge)| counting(query).iter().any(|&it| judge.can_give(it))).collect();
        let access = query.access.as_ref().map(|it| it.validate(schema)).transpose()?;
        let (known, walked, drafts) = Default::default();
        Ok(Self { view, query, access, judges, known, held: pace.room.held(), walked, drafts })
    }

    /// Goes from the newest version back, since one that a filter hides also hides all before it.
    async fn add(&mut self, id: &DocId, pace: &mut Pacer) -> Result<()> {
        let (versions, _held) = self.versions(id, pace).await?;
        let (query, mut is_hidden_since, mut has_hidden_past) = (self.query, false, false);
        let mut ties = BTreeMap::new();
        let (mut successor, mut is_successor_hidden) = (None::<(Version, Document)>, false);
        let newest = versions.iter().rfind(|it| it.begin <= query.through).copied();
        for &version in versions.iter().rev() {
            let is_earlier = version.end.is_some_and(|end| end <= query.snapshots[0]);
            if is_earlier && query.families.is_empty() {
                break;
            }
            pace.spend(READ_EFFORT).await;
            let mut written =
                self.view.all_segments()[version.place as usize].read_attributes(version.ordinal)?;
            written.id = id.clone();
            let is_hidden = self.is_hidden(version, &written, pace).await?;
            if is_hidden {
                if query.is_filtered {
                    break;
                }
                is_hidden_since |= !is_earlier;
                has_hidden_past |= is_earlier;
            } else if version.begin <= query.through {
                let states = self.states(version, &written, pace).await?;
                let next = successor.as_ref().filter(|(next, _)| version.end == Some(next.begin));
                if let Some(next) = next {
                    self.draft_departure(&states[0].document, next, is_successor_hidden, pace).await?;
                }
                if query.sought.is_none() {
                    self.add_ties(&mut ties, (version, &written), &states, pace).await?;
                }
                for state in states {
                    let fate = match is_earlier {
                        true => self.fate(version, &state.document, next, is_successor_hidden, pace).await?,
                        false => Some(Fate {
                            end: version.end.filter(|&it| it <= query.through),
                            ..Fate::default()
                        }),
                    };
                    if let Some(fate) = fate
                        && self.allows(&state.document, pace).await?
                    {
                        self.draft((version, fate), newest, state, is_earlier, pace).await?;
                    }
                }
            }
            (successor, is_successor_hidden) = (Some((version, written)), is_hidden);
        }
        self.held.add(size_of::<Sightings>() + id.as_str().len())?;
        // A family that it has kept through a move lasts in each of its scopes.
        let mut latest = BTreeMap::new();
        for (tie, bond) in &ties {
            latest.entry(&tie.family).or_insert(*bond).join(*bond);
        }
        let ties = ties.keys().map(|tie| (tie.clone(), latest[&tie.family])).collect();
        self.walked.push(Sightings {
            id: id.clone(),
            all: BTreeSet::new(),
            is_hidden_since,
            has_hidden_past,
            ties,
        });
        Ok(())
    }

    /// Notes a leaving version's families, also those that patches had replaced before its first state.
    async fn add_ties(
        &mut self,
        ties: &mut BTreeMap<ScopedFamily, Bond>,
        (version, written): (Version, &Document),
        states: &[State],
        pace: &mut Pacer,
    ) -> Result<()> {
        let (own, mut before) = (families_of(written, self.query), Vec::new());
        let Some(State { document: oldest, since, .. }) = states.last() else { return Ok(()) };
        let (mut since, mut is_refiled) = (*since, families_of(oldest, self.query) != own);
        while is_refiled {
            pace.spend(READ_EFFORT).await;
            let at = if before.len() < MOST_PATCHES_UNDONE { Snapshot(since.0 - 1) } else { version.begin };
            let (document, earlier) = match at > version.begin {
                true => self.patched(version, written, at)?,
                false => (written.clone(), version.begin),
            };
            is_refiled = families_of(&document, self.query) != own;
            before.push((document, Some(since)));
            since = earlier;
        }
        let all = states.iter().map(|it| (&it.document, version.end));
        for (document, end) in all.chain(before.iter().map(|it| (&it.0, it.1))) {
            let until = end.filter(|&it| it <= self.query.snapshots[0]).unwrap_or(Bond::LASTING);
            if !self.allows(document, pace).await? {
                continue;
            }
            for tie in ties_of(document, self.query) {
                let values = document.attributes.get(&tie.family.0).map_or(&[][..], words);
                let bond = Bond { until, is_presumed: !values.contains(&tie.family.1) };
                if !ties.contains_key(&tie) {
                    self.held.add(2 * tie.bytes())?;
                }
                ties.entry(tie).or_insert(bond).join(bond);
            }
        }
        Ok(())
    }

    /// Those since the id's last purge, oldest first.
    async fn versions(&self, id: &DocId, pace: &mut Pacer) -> Result<(Vec<Version>, Held)> {
        let changes = self.view.unpurged_changes(id.as_str(), pace).await?;
        let held = pace.room.hold(CHANGE_BYTES * changes.len())?;
        let ends = changes.iter().skip(1).map(|change| Some(change.0)).chain([None]);
        let versions = changes.iter().zip(ends).map(|(&(begin, place, ordinal), end)| Version {
            place,
            ordinal,
            begin,
            end,
        });
        let is_upsert = |it: &Version| self.view.all_segments()[it.place as usize].rows.is_upsert(it.ordinal);
        Ok((versions.filter(is_upsert).collect(), held))
    }

    async fn allows(&self, document: &Document, pace: &mut Pacer) -> Result<bool> {
        match &self.access {
            Some(access) => access.allows(document, pace).await,
            None => Ok(true),
        }
    }

    async fn is_hidden(&self, version: Version, written: &Document, pace: &mut Pacer) -> Result<bool> {
        if self.access.is_none() {
            return Ok(false);
        }
        let (last, _) = self.patched(version, written, self.view.snapshot())?;
        Ok(!self.allows(&last, pace).await?)
    }

    /// A version as it was at a snapshot, and the write that had last changed it.
    fn patched(&self, version: Version, written: &Document, at: Snapshot) -> Result<(Document, Snapshot)> {
        let segments = self.view.all_segments();
        let patches = DocumentPatches::new(&segments[version.place as usize], version.ordinal, at, segments)?;
        let mut document = written.clone();
        patches.apply(&mut document.attributes)?;
        Ok((document, patches.last_number().unwrap_or(version.begin)))
    }

    /// Its last state, and each other that one of the snapshots shows.
    async fn states(&self, version: Version, written: &Document, pace: &mut Pacer) -> Result<Vec<State>> {
        let all = &self.query.snapshots;
        let before = |number| all.partition_point(|&it| it < number);
        let mut showing = &all[before(version.begin)..version.end.map_or(all.len(), before)];
        let (mut states, mut next) = (Vec::new(), Some(self.query.through.min(self.view.snapshot())));
        while let Some(at) = next {
            pace.spend(READ_EFFORT).await;
            let (document, since) = self.patched(version, written, at)?;
            let earlier = &showing[..showing.partition_point(|&it| it < since.min(at))];
            states.push(State { document, at, since, is_shown: earlier.len() < showing.len() });
            (showing, next) = (earlier, earlier.last().copied());
        }
        Ok(states)
    }

    /// What became of a relative's version that was gone by the first snapshot. It is `None` if the version doesn't count.
    ///
    /// That is so if the next has the same text, scope and families. It is then the same document with other coding, as
    /// after a patch. One with another text may be a slip sheet. Without a text to go by, it must also drop no attribute.
    async fn fate(
        &self,
        version: Version,
        last: &Document,
        successor: Option<&(Version, Document)>,
        is_successor_hidden: bool,
        pace: &mut Pacer,
    ) -> Result<Option<Fate>> {
        let (query, removed) = (self.query, Fate { end: version.end, ..Fate::default() });
        if !families_in_scope(last, query).iter().any(|family| query.seeks(family)) {
            return Ok(None);
        }
        let Some((next, written)) = successor else { return Ok(Some(removed)) };
        let drops_nothing = last.attributes.keys().all(|name| written.attributes.contains_key(name));
        if !self.shared_text_bytes(version, *next, pace).await?.is_some_and(|it| it > 0 || drops_nothing) {
            return Ok(Some(removed));
        }
        let mut names = query.families.keys().chain(&query.schema.cluster_by);
        let is_recoded = names.all(|name| last.attributes.get(name) == written.attributes.get(name));
        let carried_to = if is_successor_hidden { Vec::new() } else { ties_of(written, query) };
        Ok((!is_recoded).then_some(Fate { carried_to, ..removed }))
    }

    /// It is `None` if their texts differ.
    async fn shared_text_bytes(
        &self,
        version: Version,
        next: Version,
        pace: &mut Pacer,
    ) -> Result<Option<usize>> {
        let segments = self.view.all_segments();
        let bytes = |it: &Version| segments[it.place as usize].record_bytes(it.ordinal);
        let _held = pace.room.hold(TEXT_GROWTH * (bytes(&version)? + bytes(&next)?))?;
        let text = |it: &Version| segments[it.place as usize].read_text(it.ordinal).map(|it| it.text);
        let (own, other) = (text(&version)?, text(&next)?);
        pace.spend(READ_EFFORT + own.len() + other.len()).await;
        Ok((own == other).then_some(own.len()))
    }

    /// A write that marks a relative and takes it out of a family counts as if it had marked it first. One that hides it
    /// from the caller counts whatever it has marked, since an objection would otherwise tell of the mark.
    async fn draft_departure(
        &mut self,
        last: &Document,
        (next, written): &(Version, Document),
        has_left_sight: bool,
        pace: &mut Pacer,
    ) -> Result<()> {
        let query = self.query;
        if query.sought.is_none() || query.snapshots.last().is_some_and(|&it| it < next.begin) {
            return Ok(());
        }
        let (mut families, kept) = (families_in_scope(last, query), families_in_scope(written, query));
        families.retain(|family| query.seeks(family) && !kept.contains(family));
        if families.is_empty() || !self.allows(last, pace).await? {
            return Ok(());
        }
        let is_seen = !has_left_sight && self.allows(written, pace).await?;
        let marks = if is_seen { self.marks(written.clone(), pace).await } else { Vec::new() };
        if marks.is_empty() && !has_left_sight {
            return Ok(());
        }
        let (when, passed) = (When::Earlier, Vec::new());
        let fate = Fate {
            carried_to: if is_seen { ties_of(written, query) } else { Vec::new() },
            end: Some(next.begin),
        };
        self.keep(
            *next,
            next.begin,
            Sighting {
                when,
                has_ended: true,
                is_rewritten: false,
                has_left_sight,
                families,
                marks,
                passed,
                fate,
            },
        )
    }

    async fn draft(
        &mut self,
        (version, fate): (Version, Fate),
        newest: Option<Version>,
        state: State,
        is_earlier: bool,
        pace: &mut Pacer,
    ) -> Result<()> {
        let (query, State { document, at, is_shown, .. }) = (self.query, state);
        let families = families_in_scope(&document, query);
        let when = match is_shown && is_in_scope(&document, query) {
            true => When::Shown,
            false if is_earlier => When::Earlier,
            false => When::Later,
        };
        let has_ended = version.end.is_some_and(|end| end <= query.through);
        let marks = self.marks(document, pace).await;
        let matters = query.sought.is_none() && when == When::Shown && !marks.is_empty();
        let is_rewritten = match newest.filter(|it| matters && it.begin > version.begin) {
            Some(newest) => self.shared_text_bytes(version, newest, pace).await?.is_none(),
            None => false,
        };
        self.keep(
            version,
            at,
            Sighting {
                when,
                has_ended,
                is_rewritten,
                has_left_sight: false,
                families,
                marks,
                passed: Vec::new(),
                fate,
            },
        )
    }

    fn keep(&mut self, version: Version, at: Snapshot, sighting: Sighting) -> Result<()> {
        self.held.add(2 * size_of::<Draft>() + sighting.bytes())?;
        self.drafts.push(Draft { owner: self.walked.len(), version, at, sighting });
        Ok(())
    }

    async fn marks(&mut self, mut document: Document, pace: &mut Pacer) -> Vec<Mark> {
        let mut marks = Vec::new();
        for (&name, judge) in &self.judges {
            for value in document.attributes.remove(name).iter().flat_map(Value::members).collect::<Vec<_>>()
            {
                let key = (name, value);
                let verdict = match self.known.get(&key) {
                    Some(&known) => known,
                    None => {
                        pace.spend(JUDGING_EFFORT * key.1.bytes()).await;
                        judge.verdicts_on(key.1.clone()).next().map_or(Verdict::Clear, |it| it.1)
                    }
                };
                if counting(self.query).contains(&verdict) {
                    marks.push(Mark { attribute: name.clone(), value: key.1.clone(), verdict });
                }
                if self.known.len() < KNOWN_VALUES && key.1.bytes() <= SHORT_BYTES {
                    self.known.insert(key, verdict);
                }
            }
        }
        marks
    }

    /// Makes each test once for all states of a segment that one snapshot has.
    async fn finish(mut self, pace: &mut Pacer) -> Result<Vec<Sightings>> {
        let group = |draft: &Draft| (draft.version.place, draft.at);
        self.drafts.sort_by_key(|draft| (group(draft), draft.version.ordinal));
        for drafts in self.drafts.chunk_by_mut(|one, other| group(one) == group(other)) {
            let (place, at) = group(&drafts[0]);
            for (index, test) in self.query.tests.iter().enumerate() {
                let versions = drafts.iter().map(|draft| draft.version.ordinal).collect();
                let passing = self.view.passing_at(place, versions, at, test, pace).await?;
                let passed = drafts.iter_mut().filter(|draft| passing.contains(draft.version.ordinal));
                passed.for_each(|draft| draft.sighting.passed.push(index));
            }
        }
        // Of the sightings that differ only in their ends, the first to end counts against the most.
        let mut ends = BTreeMap::new();
        for Draft { owner, mut sighting, .. } in self.drafts {
            pace.spend(sighting.bytes()).await;
            let end = sighting.fate.end.take();
            let first = ends.entry((owner, sighting)).or_insert(end);
            *first = end.min(*first);
        }
        for ((owner, mut sighting), end) in ends {
            pace.spend(sighting.bytes()).await;
            sighting.fate.end = end;
            self.walked[owner].all.insert(sighting);
        }
        self.walked.retain(|it| !it.all.is_empty());
        Ok(self.walked)
    }
}

/// About how much larger a text is than its stored form.
pub(crate) const TEXT_GROWTH: usize = 8;

/// A relative's values of unknown meaning don't count, since nearly every family has one.
fn counting(query: &SightingsQuery) -> &'static [Verdict] {
    if query.sought.is_some() { &[Verdict::Privileged] } else { &[Verdict::Privileged, Verdict::Unknown] }
}

fn is_in_scope(document: &Document, query: &SightingsQuery) -> bool {
    query.scope.as_ref().is_none_or(|scope| scope.contains(document))
}

fn families_in_scope(document: &Document, query: &SightingsQuery) -> Vec<Family> {
    if is_in_scope(document, query) { families_of(document, query) } else { Vec::new() }
}

/// A parent often lacks the value that its attachments have, which is its id.
fn families_of(document: &Document, query: &SightingsQuery) -> Vec<Family> {
    let (id, mut families) = (document.id.as_str(), Vec::new());
    for by in query.families.keys() {
        let own = document.attributes.get(by).map_or(&[][..], words);
        // The documents without a parent are no siblings. Padded zeros may be the first id, so they still count.
        let is_none = |it: &str| {
            Tie::names_parent(by)
                && Tie::is_placeholder(by, it)
                && !(it.starts_with("00") && is_bare_number(it))
        };
        families.extend(own.iter().filter(|it| !is_none(it)).map(|family| (by.clone(), family.clone())));
        if may_head_family(id, by, !own.is_empty()) && !own.iter().any(|it| it == id) {
            families.push((by.clone(), id.to_owned()));
        }
    }
    families
}

fn ties_of(document: &Document, query: &SightingsQuery) -> Vec<ScopedFamily> {
    let scope = query.schema.cluster_by.as_ref().and_then(|name| document.attributes.get(name));
    families_of(document, query)
        .into_iter()
        .map(|family| ScopedFamily { scope: scope.cloned(), family })
        .collect()
}

fn words(value: &Value) -> &[String] {
    match value {
        Value::Keyword(word) => std::slice::from_ref(word),
        Value::Keywords(words) => words,
        _ => &[],
    }
}

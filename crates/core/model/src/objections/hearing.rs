//! Turns what the shards have seen into objections, less those that are waived.

use std::collections::{BTreeMap, BTreeSet};

use super::chains::Chains;
use super::ties::{ENTRY_BYTES, Ties};
use super::{
    Bond, Cause, Family, Fate, Ground, Leaving, Mark, MarkWaiver, Objections, Relatives, ScopedFamily,
    Sighting, Sightings, SightingsQuery, When, Withholding,
};
use crate::vocabulary::{Verdict, claims_redaction};
use crate::{DocId, Document, Held, Pacer, Result, Schema, Scope, Snapshot, Tie, Value};

/// The effort of adding one entry to a set, in the units of [`Pacer::spend`].
const ENTRY_EFFORT: usize = 300;
/// Likewise of looking for a word in one byte.
const READING_EFFORT: usize = 100;
/// And of validating one byte of a filter.
const VALIDATING_EFFORT: usize = 5;

type Against = BTreeMap<(Ground, ScopedFamily, Fate), BTreeSet<DocId>>;

/// One question about documents that leave. Hear the documents first, and then their relatives.
pub struct Hearing {
    leaving: Leaving,
    query: SightingsQuery,
    pace: Pacer,
    held: Held,
    members: Ties,
    chains: Chains,
    /// The families of those chains that have been sought although no leaving document is in them.
    followed: BTreeSet<ScopedFamily>,
    /// The relatives that object to each family.
    against: Against,
    /// The scopes that have untraced purges, and those documents.
    untraced: (BTreeSet<Option<Value>>, BTreeSet<DocId>),
    objections: Objections,
}

/// Some families of one scope, about which every shard is asked.
pub struct Inquiry {
    scope: Option<Value>,
    /// Whether only ids suggest these families. They are sought apart, since such a name traces no purge, and an untraced
    /// purge is no reason to doubt every loose file.
    is_presumed: bool,
    sought: BTreeMap<String, BTreeSet<String>>,
}

impl Hearing {
    pub fn new(leaving: Leaving, schema: Schema, newest: Snapshot, pace: Pacer) -> Self {
        let mut snapshots = Vec::from_iter(leaving.snapshots.iter().map(|&it| it.min(newest)));
        snapshots.extend(snapshots.is_empty().then_some(newest));
        let mut families =
            BTreeMap::from_iter(leaving.withheld.iter().flat_map(|it| &it.by).map(|by| (by.clone(), false)));
        let for_marks = leaving.families.iter().filter(|_| !leaving.waivers.privilege);
        let open = leaving.withheld.iter().flat_map(Withholding::open_family);
        families.extend(for_marks.chain(open).map(|by| (by.clone(), true)));
        let query = SightingsQuery {
            schema,
            scope: leaving.scope.clone(),
            through: if leaving.waivers.later_writes { snapshots[snapshots.len() - 1] } else { newest },
            snapshots,
            access: leaving.access.clone(),
            is_filtered: leaving.is_filtered,
            families,
            tests: leaving.withheld.iter().map(|it| it.test.clone()).collect(),
            sought: None,
        };
        let (members, chains, followed, against, untraced, objections) = Default::default();
        Self {
            leaving,
            query,
            held: pace.room.held(),
            pace,
            members,
            chains,
            followed,
            against,
            untraced,
            objections,
        }
    }

    pub fn about_documents(&self) -> (SightingsQuery, &BTreeSet<DocId>) {
        (self.query.clone(), &self.leaving.ids)
    }

    pub fn inquiries(&self) -> Vec<Inquiry> {
        let mut all = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
        for (ScopedFamily { scope, family: (by, family) }, members) in self.members.iter() {
            let sought = all.entry((scope, members.values().all(|it| it.is_presumed))).or_default();
            sought.entry(by.clone()).or_default().insert(family.clone());
        }
        let inquiry = |((scope, is_presumed), sought): ((&Option<_>, _), _)| Inquiry {
            scope: scope.clone(),
            is_presumed,
            sought,
        };
        all.into_iter().map(inquiry).collect()
    }

    /// Those for the families that the relatives so far have led to. Ask until there are none.
    pub fn further_inquiries(&mut self) -> Vec<Inquiry> {
        let mut all = BTreeMap::<_, BTreeMap<_, BTreeSet<_>>>::new();
        for tie @ ScopedFamily { scope, family: (by, family) } in self.chains.families() {
            if self.members.len_of(tie) == 0 && self.followed.insert(tie.clone()) {
                all.entry(scope.clone()).or_default().entry(by.clone()).or_default().insert(family.clone());
            }
        }
        all.into_iter().map(|(scope, sought)| Inquiry { scope, is_presumed: true, sought }).collect()
    }

    pub fn about_relatives(&self, inquiry: &Inquiry) -> SightingsQuery {
        let scope = self.query.schema.cluster_by.clone().zip(inquiry.scope.clone());
        SightingsQuery {
            scope: scope.map(|(attribute, value)| Scope { attribute, value }),
            sought: Some(inquiry.sought.clone()),
            ..self.query.clone()
        }
    }

    /// Without a scope, families reach across all.
    fn placed(&self, tie: ScopedFamily) -> ScopedFamily {
        ScopedFamily { scope: tie.scope.filter(|_| self.leaving.scope.is_some()), ..tie }
    }

    /// `seen` may lack ids of which nothing was seen.
    pub async fn hear_documents(&mut self, seen: Vec<Sightings>) -> Result<()> {
        let (mut unseen, mut moved_in) = (self.leaving.ids.clone(), BTreeSet::new());
        for Sightings { id, all, is_hidden_since, has_hidden_past, ties } in seen {
            if is_hidden_since || !all.iter().any(|it| it.when == When::Shown) {
                continue;
            }
            unseen.remove(&id);
            let mut known = BTreeSet::new();
            for ground in self.redactions(&all).await {
                self.object(ground, [&id], [&id]).await?;
            }
            for sighting in all {
                self.pace
                    .spend(ENTRY_EFFORT * (1 + sighting.marks.len() * self.leaving.waivers.marks.len()))
                    .await;
                for ground in self.own_grounds(&id, &sighting).into_iter().filter(|it| is_new(&mut known, it))
                {
                    self.object(ground, [&id], [&id]).await?;
                }
            }
            for (tie, bond) in ties {
                self.pace.spend(ENTRY_EFFORT).await;
                self.held.add(4 * tie.bytes() + 2 * id.as_str().len())?;
                if has_hidden_past && self.query.families[&tie.family.0] {
                    moved_in.insert(id.clone());
                }
                self.members.add(self.placed(tie), &id, bond);
            }
        }
        if !moved_in.is_empty() && !self.leaving.is_filtered && !self.leaving.waivers.hidden_relatives {
            self.object(Ground::new(Cause::FilteredKey), &moved_in, &moved_in).await?;
        }
        if !unseen.is_empty() {
            self.object(Ground::new(Cause::Unseen), &unseen, &unseen).await?;
        }
        self.hear_filter().await
    }

    /// Whoever waives a mark of redaction means the redacted text, and not the one that it has replaced.
    async fn redactions(&mut self, all: &BTreeSet<Sighting>) -> Vec<Ground> {
        let ended = Vec::from_iter(all.iter().filter(|it| it.when == When::Shown && it.has_ended));
        if ended.is_empty() || self.leaving.waivers.privilege {
            return Vec::new();
        }
        let mut grounds = Vec::new();
        for mark in BTreeSet::from_iter(all.iter().flat_map(|it| &it.marks)) {
            self.pace.spend(READING_EFFORT * (mark.attribute.len() + mark.value.bytes())).await;
            self.pace.spend(ENTRY_EFFORT * ended.len()).await;
            if claims_redaction(&mark.attribute, &mark.text())
                && let Some(replaced) = ended.iter().find(|it| it.is_rewritten || !it.marks.contains(mark))
            {
                grounds.push(Ground { is_later: true, ..replaced.marked(Cause::Marked, mark) });
            }
        }
        grounds
    }

    fn own_grounds(&self, id: &DocId, sighting: &Sighting) -> Vec<Ground> {
        let Leaving { withheld, waivers, must_be_unchanged, .. } = &self.leaving;
        let passed = sighting.passed.iter().filter(|_| !waivers.unwithheld.contains(id));
        let mut grounds =
            Vec::from_iter(passed.map(|&test| sighting.withheld(Cause::Withheld, &withheld[test])));
        for mark in sighting.marks.iter().filter(|mark| !self.is_waived(mark, id)) {
            let cause = if mark.verdict == Verdict::Privileged { Cause::Marked } else { Cause::MaybeMarked };
            grounds.push(sighting.marked(cause, mark));
        }
        let has_changed = *must_be_unchanged && sighting.has_ended && sighting.when == When::Shown;
        grounds.extend(has_changed.then(|| Ground::new(Cause::Changed)));
        grounds
    }

    /// This depends only on the key and on what it sees, or it would tell what is hidden.
    async fn hear_filter(&mut self) -> Result<()> {
        let Leaving { withheld, waivers, is_filtered, .. } = &self.leaving;
        let withheld_by = withheld.iter().find(|it| it.open_family().is_some()).map(|it| it.source);
        let ids = self.members_for_purges(|_, _| true);
        if *is_filtered && (withheld_by.is_some() || !waivers.hidden_relatives && !ids.is_empty()) {
            self.object(Ground { withheld_by, ..Ground::new(Cause::FilteredKey) }, &ids, []).await?;
        }
        Ok(())
    }

    /// The leaving documents whose families a member would keep back of which nothing is known.
    fn members_for_purges(&self, is_wanted: impl Fn(&ScopedFamily, &Bond) -> bool) -> BTreeSet<DocId> {
        let families = self.members.iter().filter(|(tie, _)| self.query.families[&tie.family.0]);
        let members = families.flat_map(|(tie, all)| all.iter().map(move |(id, bond)| (tie, id, bond)));
        members.filter(|(tie, _, bond)| is_wanted(tie, bond)).map(|it| it.1.clone()).collect()
    }

    pub async fn hear_relatives(&mut self, inquiry: &Inquiry, relatives: Relatives) -> Result<()> {
        let Relatives { members, purged, purges, untraced } = relatives;
        for member in members {
            self.hear_member(inquiry, member).await?;
        }
        for (family, id) in purged {
            if !self.leaving.waivers.released.has(&id) {
                let fate =
                    Fate { end: Some(purges.get(&id).copied().unwrap_or(Snapshot(0))), ..Fate::default() };
                self.accuse(self.unknown_relative(&family), (inquiry, &family), &fate, &id).await?;
            } else if Tie::names_parent(&family.0)
                && !Tie::is_placeholder(&family.0, &family.1)
                && family.1 != id.as_str()
            {
                // It objects to nothing, but its children still belong to its parent.
                let own = (family.0.clone(), id.as_str().to_owned());
                self.join(inquiry, [family, own]).await?;
            }
        }
        if inquiry.is_presumed { Ok(()) } else { self.hear_untraced(inquiry, untraced) }
    }

    async fn join(&mut self, inquiry: &Inquiry, families: [Family; 2]) -> Result<()> {
        let [above, own] = families.map(|family| ScopedFamily { scope: inquiry.scope.clone(), family });
        let bytes = 4 * (above.bytes() + own.bytes());
        self.pace.spend(2 * ENTRY_EFFORT).await;
        self.held.add(usize::from(self.chains.join(above, own)) * bytes)
    }

    /// A relative whose marks can't be seen counts as marked.
    fn unknown_relative(&self, (by, family): &Family) -> Ground {
        let withholding = self.leaving.withheld.iter().find(|it| it.open_family() == Some(by));
        let value = Some((by.clone(), Value::Keyword(family.clone())));
        Ground { value, withheld_by: withholding.map(|it| it.source), ..Ground::new(Cause::PurgedRelative) }
    }

    fn hear_untraced(&mut self, inquiry: &Inquiry, mut untraced: BTreeSet<DocId>) -> Result<()> {
        let (released, unrelated) = (&self.leaving.waivers.released, &self.leaving.waivers.unrelated);
        // A list that may be short is waived only as a whole.
        let may_be_short =
            untraced.len() >= Relatives::MANY_UNTRACED && !released.has_all() && !unrelated.has_all();
        untraced.retain(|id| may_be_short || !released.has(id) && !unrelated.has(id));
        if !untraced.is_empty() {
            self.held.add(untraced.iter().map(|id| ENTRY_BYTES + id.as_str().len()).sum())?;
            self.untraced.0.insert(inquiry.scope.clone());
            self.untraced.1.extend(untraced);
        }
        Ok(())
    }

    /// A document that a snapshot shows in a family stays its member, whatever becomes of it.
    async fn hear_member(&mut self, inquiry: &Inquiry, member: Sightings) -> Result<()> {
        let is_sought = |(by, family): &Family| inquiry.sought.get(by).is_some_and(|it| it.contains(family));
        let links = Vec::from_iter(member.links().filter(|it| is_sought(it.0) || is_sought(&it.1)));
        for (above, own) in links {
            self.join(inquiry, [above.clone(), own]).await?;
        }
        let Sightings { id, all, is_hidden_since, .. } = member;
        let shown = all.iter().filter(|it| it.when == When::Shown).flat_map(|it| &it.families);
        let lasting = BTreeSet::from_iter(shown.filter(|it| is_sought(it)).cloned());
        let (is_released, mut known) = (self.leaving.waivers.released.has(&id), BTreeMap::new());
        for sighting in all.iter().filter(|it| !(it.has_ended && is_released)) {
            let marks = self.counting_marks(&id, sighting).await?;
            let own = BTreeSet::from_iter(sighting.families.iter().filter(|it| is_sought(it)));
            for family in own.into_iter().chain(lasting.iter().filter(|_| sighting.when == When::Later)) {
                for ground in self.relatives_grounds(sighting, &marks, family) {
                    if is_new(known.entry((family, &sighting.fate)).or_default(), &ground) {
                        self.accuse(ground, (inquiry, family), &sighting.fate, &id).await?;
                    }
                }
            }
        }
        if is_hidden_since && !is_released && !self.leaving.waivers.later_writes {
            for family in &lasting {
                let ground = Ground { is_later: true, ..Ground::new(Cause::UnseenRelative) };
                self.accuse(ground, (inquiry, family), &Fate::default(), &id).await?;
            }
        }
        Ok(())
    }

    /// A relative's marks, unless they are waived or it is withheld by itself.
    async fn counting_marks<'a>(&mut self, id: &DocId, sighting: &'a Sighting) -> Result<Vec<&'a Mark>> {
        self.pace.spend(ENTRY_EFFORT * (1 + sighting.marks.len() * self.leaving.waivers.marks.len())).await;
        let marks = Vec::from_iter(sighting.marks.iter().filter(|mark| !self.is_waived(mark, id)));
        for filter in self.leaving.waivers.alone.iter().filter(|_| !marks.is_empty()) {
            self.pace.spend(ENTRY_EFFORT + filter.filter().value_bytes() * VALIDATING_EFFORT).await;
            let filter = filter.validate(&self.query.schema)?;
            // A condition that a blank document meets names nothing.
            if filter.allows(&Document::default(), &mut self.pace).await? {
                continue;
            }
            for mark in &marks {
                if filter.allows(&mark.alone_on(id, &self.query.schema), &mut self.pace).await? {
                    return Ok(Vec::new());
                }
            }
        }
        Ok(marks)
    }

    fn relatives_grounds(
        &self,
        sighting: &Sighting,
        marks: &[&Mark],
        own @ (by, family): &Family,
    ) -> Vec<Ground> {
        if sighting.has_left_sight {
            return Vec::from_iter(self.query.families[by].then(|| self.unknown_relative(own)));
        }
        let cause = |if_there| if sighting.has_ended { Cause::RemovedRelative } else { if_there };
        let mut passed = sighting.passed.iter().map(|&test| &self.leaving.withheld[test]);
        if let Some(withholding) = passed.find(|it| it.by.as_ref() == Some(by)) {
            let value = sighting.has_ended.then(|| (by.clone(), Value::Keyword(family.clone())));
            return vec![Ground { value, ..sighting.withheld(cause(Cause::WithheldRelative), withholding) }];
        }
        let marks = marks.iter().filter(|_| self.leaving.families.contains(by));
        marks.map(|mark| sighting.marked(cause(Cause::MarkedRelative), mark)).collect()
    }

    fn is_waived(&self, mark: &Mark, holder: &DocId) -> bool {
        let (waivers, text) = (&self.leaving.waivers, mark.text());
        let fits = |MarkWaiver { attribute, values, holders, is_only_for_unknown }: &MarkWaiver| {
            attribute.as_ref().is_none_or(|it| *it == mark.attribute)
                && values.as_ref().is_none_or(|it| it.contains(&text))
                && holders.as_ref().is_none_or(|it| it.contains(holder))
                && (mark.verdict == Verdict::Unknown || !is_only_for_unknown)
        };
        waivers.privilege || waivers.marks.iter().any(fits)
    }

    async fn accuse(
        &mut self,
        ground: Ground,
        (inquiry, family): (&Inquiry, &Family),
        fate: &Fate,
        holder: &DocId,
    ) -> Result<()> {
        let tie = ScopedFamily { scope: inquiry.scope.clone(), family: family.clone() };
        let carried_to = Vec::from_iter(fate.carried_to.iter().map(|it| self.placed(it.clone())));
        let ties_bytes = carried_to.iter().chain([&tie]).map(ScopedFamily::bytes).sum::<usize>();
        self.pace.spend(ENTRY_EFFORT).await;
        self.held.add(ground.bytes() + ties_bytes + holder.as_str().len())?;
        self.against
            .entry((ground, tie, Fate { carried_to, end: fate.end }))
            .or_default()
            .insert(holder.clone());
        Ok(())
    }

    async fn object<'a>(
        &mut self,
        ground: Ground,
        ids: impl IntoIterator<Item = &'a DocId>,
        holders: impl IntoIterator<Item = &'a DocId>,
    ) -> Result<()> {
        if !self.objections.contains_key(&ground) {
            self.held.add(ground.bytes())?;
        }
        let parties = self.objections.entry(ground).or_default();
        for (set, new) in
            [(&mut parties.ids, Vec::from_iter(ids)), (&mut parties.holders, Vec::from_iter(holders))]
        {
            for id in new {
                self.pace.spend(ENTRY_EFFORT).await;
                if set.insert(id.clone()) {
                    self.held.add(ENTRY_BYTES + id.as_str().len())?;
                }
            }
        }
        Ok(())
    }

    /// Also returns the memory that is reserved for them.
    pub async fn finish(mut self) -> Result<(Objections, Held)> {
        let (scopes, untraced) = std::mem::take(&mut self.untraced);
        if !untraced.is_empty() {
            let ids = self.members_for_purges(|tie, bond| !bond.is_presumed && scopes.contains(&tie.scope));
            self.object(Ground::new(Cause::UntracedPurge), &ids, &untraced).await?;
        }
        let members = std::mem::take(&mut self.members);
        let against = std::mem::take(&mut self.against);
        for ((ground, tie, fate), holders) in &against {
            self.pace.spend(ENTRY_EFFORT * members.len_of(tie)).await;
            let (ids, holders) = members.accused(tie, fate, holders);
            if !ids.is_empty() {
                self.object(ground.clone(), ids, holders).await?;
            }
        }
        self.object_along_chains(&members, against).await?;
        Ok((self.objections, self.held))
    }

    /// A relative also counts against the rest of its chain, as far as nearer ones haven't for the same cause.
    async fn object_along_chains(&mut self, members: &Ties, against: Against) -> Result<()> {
        let chains = std::mem::take(&mut self.chains);
        let (heads, mut joined) = (chains.heads(), Ties::default());
        for (tie, &head) in &heads {
            self.pace.spend(ENTRY_EFFORT * (1 + members.len_of(tie))).await;
            members.of(tie).for_each(|(id, bond)| joined.add(head.clone(), id, *bond));
        }
        let mut far = BTreeMap::<_, (Ground, BTreeSet<DocId>)>::new();
        for ((ground, tie, fate), holders) in against {
            self.pace.spend(ENTRY_EFFORT * holders.len()).await;
            // The next version stands in for this one, unless it has taken its family to another scope.
            let next = &fate.carried_to;
            let has_moved = !next.contains(&tie) && next.iter().any(|it| it.family == tie.family);
            if let Some(&head) = heads.get(&tie).filter(|_| next.is_empty() || has_moved) {
                far.entry((ground.kind(), head)).or_insert((ground, BTreeSet::new())).1.extend(holders);
            }
        }
        let mut near = BTreeMap::<_, BTreeSet<DocId>>::new();
        for (ground, parties) in self.objections.iter().filter(|_| !far.is_empty()) {
            self.pace.spend(ENTRY_EFFORT * parties.ids.len()).await;
            near.entry(ground.kind()).or_default().extend(parties.ids.iter().cloned());
        }
        for ((kind, head), (ground, holders)) in far {
            self.pace.spend(ENTRY_EFFORT * joined.len_of(head)).await;
            let (mut ids, holders) = joined.accused(head, &Fate::default(), &holders);
            ids.retain(|&id| near.get(&kind).is_none_or(|it| !it.contains(id)));
            if !ids.is_empty() {
                self.object(ground, ids, holders).await?;
            }
        }
        Ok(())
    }
}

/// One id's sightings come in the order of time. What a snapshot has shown of it is not objected to again as later.
fn is_new(known: &mut BTreeSet<Ground>, ground: &Ground) -> bool {
    known.insert(Ground { is_later: false, ..ground.clone() })
}

impl Sighting {
    fn marked(&self, cause: Cause, mark: &Mark) -> Ground {
        let value = Some((mark.attribute.clone(), mark.value.clone()));
        Ground { cause, is_later: self.when == When::Later, value, withheld_by: None }
    }

    fn withheld(&self, cause: Cause, withholding: &Withholding) -> Ground {
        Ground {
            cause,
            is_later: self.when == When::Later,
            value: None,
            withheld_by: Some(withholding.source),
        }
    }
}

impl Mark {
    /// A document that has nothing else.
    fn alone_on(&self, id: &DocId, schema: &Schema) -> Document {
        let value = match schema.attributes.get(&self.attribute) {
            Some(crate::AttributeKind::Keywords) => Value::Keywords(vec![self.text()]),
            _ => self.value.clone(),
        };
        Document {
            id: id.clone(),
            attributes: [(self.attribute.clone(), value)].into(),
            ..Document::default()
        }
    }
}

impl Ground {
    /// The same without the name of a family, which differs along a chain. A mark stays, since it is waived by name.
    fn kind(&self) -> Self {
        let value = self.value.clone().filter(|it| !Tie::names_parent(&it.0));
        Self { value, ..self.clone() }
    }

    /// About how much memory an objection takes beside its ids.
    pub fn bytes(&self) -> usize {
        8 * ENTRY_BYTES + self.value.as_ref().map_or(0, |(name, value)| name.len() + value.bytes())
    }
}

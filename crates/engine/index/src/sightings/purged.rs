//! Finds the purged members of some families. A purge erases the marks, so each of them counts as marked.
//!
//! A purged document counts for the families that it was in, and for one that is named after it. Until its file is
//! rewritten it still has its columns, and afterwards its [`Kin`]. One without those hashes is *untraced*.

use std::collections::BTreeMap;

use tideline_model::objections::{Family, Relatives, SightingsQuery};
use tideline_model::vocabulary::{families_named_after, is_bare_number, is_family, is_imported_message};
use tideline_model::{
    AttributeKind, DocId, Document, ErasedScope, Held, Kin, Pacer, Result, Snapshot, ValidatedAccessFilter,
};

use super::{CHANGE_BYTES, READ_EFFORT, families_of};
use crate::hidden::LOOK_UP_EFFORT;
use crate::segment::{Kind, Segment};
use crate::{View, purge};

pub(super) struct Purges<'a> {
    view: &'a View,
    query: &'a SightingsQuery,
    access: Option<ValidatedAccessFilter<'a>>,
    /// The sought attributes for which purges count. There are none for a key with a filter.
    attributes: Vec<&'a String>,
    found: Relatives,
    held: Held,
}

impl<'a> Purges<'a> {
    pub fn new(view: &'a View, query: &'a SightingsQuery, pace: &Pacer) -> Result<Self> {
        let sought = query.sought.iter().flat_map(BTreeMap::keys);
        let attributes =
            sought.filter(|&by| !query.is_filtered && query.families.get(by) == Some(&true)).collect();
        let access = query.access.as_ref().map(|it| it.validate(&query.schema)).transpose()?;
        Ok(Self { view, query, access, attributes, found: Relatives::default(), held: pace.room.held() })
    }

    pub async fn add_unerased(
        &mut self,
        id: &DocId,
        (place, ordinal): (u32, u32),
        pace: &mut Pacer,
    ) -> Result<()> {
        pace.spend(READ_EFFORT).await;
        let mut document = self.view.all_segments()[place as usize].read_attributes(ordinal)?;
        let scope = ErasedScope::of(&document, self.query.schema.cluster_by.as_deref());
        let mut families = families_of(&document, self.query);
        self.view.patches_of(place, ordinal)?.apply(&mut document.attributes)?;
        families.extend(families_of(&document, self.query));
        self.add(id, &scope, families, pace).await
    }

    pub async fn finish(mut self, pace: &mut Pacer) -> Result<Relatives> {
        let (view, query) = (self.view, self.query);
        if self.attributes.is_empty() || !purge::any_after(view.all_segments(), Snapshot(0)) {
            return Ok(self.found);
        }
        let mut by_kin = BTreeMap::new();
        for by in self.attributes.clone() {
            for family in query.sought.iter().flat_map(|sought| &sought[by]) {
                self.held.add(CHANGE_BYTES)?;
                by_kin.insert(Kin::of(by, family), (by, family));
                self.add_namesake((by.clone(), family.clone()), pace).await?;
            }
        }
        for erased in view.erased_with_kin(&Vec::from_iter(by_kin.keys().copied()), pace).await? {
            let (by, family) = by_kin[&erased.kin];
            self.add(&erased.id, &erased.scope, vec![(by.clone(), family.clone())], pace).await?;
        }
        for segment in view.all_segments() {
            self.add_without_kin(segment, pace).await?;
        }
        Ok(self.found)
    }

    /// A family may be named after a document that doesn't have that value itself.
    async fn add_namesake(&mut self, family: Family, pace: &mut Pacer) -> Result<()> {
        let (segments, id) = (self.view.all_segments(), DocId::from(family.1.as_str()));
        pace.spend(LOOK_UP_EFFORT * segments.len()).await;
        let purges = purge::changes_to(segments, id.as_str(), &[Kind::Purge], Snapshot(0))?;
        let Some(last_purge) = purges.iter().map(|it| it.0).max() else { return Ok(()) };
        let versions = purge::changes_to(segments, id.as_str(), &[Kind::Upsert, Kind::Erased], Snapshot(0))?;
        for (_, place, ordinal) in versions.into_iter().filter(|it| it.0 < last_purge) {
            pace.spend(READ_EFFORT).await;
            if !(is_bare_number(&family.1) && self.had_own_family(&family.0, place, ordinal)?) {
                self.add(&id, &self.view.scope_of_version(place, ordinal)?, vec![family.clone()], pace)
                    .await?;
            }
        }
        Ok(())
    }

    /// Whether a purged version surely had a value that names its whole family, as a parent's id doesn't. Hashes don't
    /// say which attributes they are of, so there must be one for each.
    fn had_own_family(&self, by: &str, place: u32, ordinal: u32) -> Result<bool> {
        let (schema, segment) = (&self.query.schema, &self.view.all_segments()[place as usize]);
        if !is_family(by, schema) || !Kin::is_kept(by) {
            return Ok(false);
        }
        if segment.rows.is_upsert(ordinal) {
            return Ok(segment.read_attributes(ordinal)?.attributes.contains_key(by));
        }
        let kept = || schema.attributes.iter().filter(|it| Kin::is_kept(it.0)).map(|it| *it.1);
        // A list leaves any number of them.
        if kept().any(|it| matches!(it, AttributeKind::Keywords | AttributeKind::Text)) {
            return Ok(false);
        }
        let kept = kept().filter(|&it| it == AttributeKind::Keyword);
        let kin = segment.row_reader().tombstone(ordinal)?.and_then(|it| it.kin());
        Ok(kin.is_some_and(|it| it.len() == kept.count()))
    }

    /// Only this takes time by the purges, and only for those of the scope that have left no hash of a sought attribute.
    async fn add_without_kin(&mut self, segment: &Segment, pace: &mut Pacer) -> Result<()> {
        let (erased, are_kept) =
            (segment.rows.ordinals(Kind::Erased), self.attributes.iter().all(|by| Kin::is_kept(by)));
        if erased.is_empty() || are_kept && segment.rows.with_kin == Some(erased.len() as u32) {
            return Ok(());
        }
        let end_of = purge::end_finder(self.view.all_segments());
        if !segment.erased_lives(&end_of)?.has_any_in(self.query.scope.as_ref()) {
            return Ok(());
        }
        let mut reader = segment.row_reader();
        for ordinal in erased {
            pace.spend(READ_EFFORT / 10).await;
            let Some(tombstone) = reader.tombstone(ordinal)?.filter(|it| !are_kept || it.kin().is_none())
            else {
                continue;
            };
            let (id, has_kin, scope) =
                (DocId::from(reader.id(ordinal)?), tombstone.kin().is_some(), tombstone.scope());
            let names = Vec::from_iter(families_named_after(id.as_str()));
            let named =
                self.attributes.iter().flat_map(|&by| names.iter().map(|it| (by.clone(), it.to_string())));
            let named = Vec::from_iter(named.filter(|family| self.query.seeks(family)));
            let is_named = |by: Option<&String>| {
                named.iter().any(|it| by.is_none_or(|by| *by == it.0) && !is_bare_number(&it.1))
            };
            let are_kept_known = has_kin || is_named(None) || names.iter().any(|it| is_imported_message(it));
            let is_known = |&by: &&String| if Kin::is_kept(by) { are_kept_known } else { is_named(Some(by)) };
            let is_untraced = !self.attributes.iter().all(is_known);
            self.add(&id, &scope, named, pace).await?;
            if is_untraced
                && self.found.untraced.len() < Relatives::MANY_UNTRACED
                && self.counts(&id, &scope, pace).await?
            {
                self.held.add(CHANGE_BYTES + id.as_str().len())?;
                self.found.untraced.insert(id);
            }
        }
        Ok(())
    }

    async fn add(
        &mut self,
        id: &DocId,
        scope: &ErasedScope,
        mut families: Vec<Family>,
        pace: &mut Pacer,
    ) -> Result<()> {
        families.retain(|family| self.attributes.contains(&&family.0) && self.query.seeks(family));
        if !families.is_empty() && self.counts(id, scope, pace).await? {
            for family in families {
                self.held.add(2 * CHANGE_BYTES + family.0.len() + family.1.len() + id.as_str().len())?;
                self.found.purged.insert((family, id.clone()));
            }
        }
        Ok(())
    }

    /// A version whose scope was not recorded counts in every one.
    async fn counts(&self, id: &DocId, scope: &ErasedScope, pace: &mut Pacer) -> Result<bool> {
        match (&self.query.scope, &self.access, scope) {
            (Some(own), ..) => Ok(scope.may_be(own)),
            (None, Some(access), ErasedScope::Known(value)) => {
                let attributes =
                    self.query.schema.cluster_by.clone().zip(value.clone()).into_iter().collect();
                access.allows(&Document { id: id.clone(), attributes, ..Document::default() }, pace).await
            }
            _ => Ok(true),
        }
    }
}

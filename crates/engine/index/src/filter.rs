//! Evaluates the simple filters, which test one attribute or the id, on one segment. `selection.rs`
//! combines them.

use std::ops::{Bound, Range, RangeBounds};

use tideline_kernels::prefetch;
use tideline_model::{Counts, Filter, Like, Result, Value};
use tideline_postings::{DocSet, DocSetBuilder, Pacer};

use crate::SegmentView;
use crate::segment::{ByOrdinal, Cluster, Column, HashedId, places_within};
use crate::values::{LOOKUP_HOLDERS, Layer};

/// The least effort of testing one keyword against a pattern, and of looking one value up, in the
/// units of [`Pacer::spend`].
const LIKE_EFFORT: usize = 50;
const LOOKUP_EFFORT: usize = 150;
/// The effort of walking past one holder while keys are compared, and of hashing one document's key.
const WALKING_EFFORT: usize = 3;
const HASHING_EFFORT: usize = 16;
/// What each doubling of the gap between two keys adds to looking the second up.
const GALLOP_EFFORT: usize = 20;
/// So many documents' keys are found before any is read, so that the cache misses overlap.
const KEYS_AT_ONCE: u32 = 512;
/// The effort of comparing one id with two bounds.
const ID_EFFORT: usize = 16;
/// What a value that passes takes until its holders are marked: its place, as a range and as a slice.
const PLACE_BYTES: usize = 48;
/// So few holders are quicker to mark than to cut off.
const SHORT_LIST: usize = 16;
/// When more than one row in this many passes, it is quicker to fill a bitset over all rows than to
/// find the set's tight bounds first.
const DENSE: usize = 16;

impl SegmentView {
    /// Those of `within` that are in the cluster. `None` unless its attribute is `cluster_by` and a table has its place.
    /// That attribute can't be patched, so the result holds at every snapshot.
    pub fn members_of(&self, cluster: &Cluster, within: &DocSet) -> Option<DocSet> {
        self.segment.known_run_of(cluster).map(|run| within.within(run))
    }
}

/// Finds the documents of one segment that pass conditions on attributes.
pub(crate) struct AttributeFilter<'a> {
    pub view: &'a SegmentView,
}

impl AttributeFilter<'_> {
    /// The members of `within` that pass.
    pub async fn passing(&self, filter: &Filter, within: &DocSet, pace: &mut Pacer) -> Result<DocSet> {
        if let Filter::Between { .. } = filter {
            // Its bounds are copied, and may be long.
            pace.spend(filter.value_bytes()).await;
        }
        match filter {
            Filter::In { attribute, values } if attribute == Filter::ID => {
                Ok(self.with_ids(values, within, pace).await)
            }
            _ if let Some(run) =
                Cluster::named_by(filter).and_then(|it| self.view.members_of(&it, within)) =>
            {
                Ok(run)
            }
            Filter::In { attribute, values } => self.holding_values(attribute, values, within, pace).await,
            Filter::Range { attribute, min, max } => {
                let [min, max] = [*min, *max].map(|limit| Bound::Included(Value::Integer(limit)));
                self.holding(attribute, within, |column| column.places_between(&min, &max), pace).await
            }
            Filter::Between { attribute, lower, upper } if attribute == Filter::ID => {
                Ok(self.with_ids_between(lower, upper, within))
            }
            Filter::Between { attribute, lower, upper } => {
                self.holding(attribute, within, |column| column.places_between(lower, upper), pace).await
            }
            Filter::Exists(attribute) => self.holding(attribute, within, Column::places, pace).await,
            Filter::Like { attribute, pattern } => {
                self.like(attribute, &Like::new(pattern), within, pace).await
            }
            Filter::LikeAsWritten { attribute, pattern } => {
                self.like(attribute, &Like::as_written(pattern), within, pace).await
            }
            _ => unreachable!("the selection evaluates all other filters"),
        }
    }

    /// The members of `within` whose value of `attribute` is one of `keys`.
    pub async fn holding_any(
        &self,
        attribute: &str,
        keys: &Counts,
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        let mut all = DocSet::default();
        for layer in self.view.layers(attribute, within)? {
            let most_places = keys.len().min(layer.column.places().len());
            // Each key is sought among those that lie between its neighbours.
            let gap = layer.column.places().len() / most_places.max(1);
            let by_keys = GALLOP_EFFORT * most_places * gap.max(1).ilog2() as usize;
            // That is never much slower than walking the whole column.
            let by_keys = (by_keys + LOOKUP_EFFORT * most_places).min(WALKING_EFFORT * layer.holders());
            if let Some(by_ordinal) = layer.by_ordinal_instead_of(by_keys / HASHING_EFFORT * LOOKUP_HOLDERS) {
                all = all.or(&holding_by_ordinal(&layer, by_ordinal, keys, pace).await);
                continue;
            }
            let _places = pace.room.hold(most_places * PLACE_BYTES)?;
            pace.spend(LOOKUP_EFFORT * most_places).await;
            let (Layer { column, documents }, bounds) = (&layer, layer.documents.bounds());
            // All lists are found before any is read, so that the cache misses overlap.
            let lists =
                Vec::from_iter(column.places_among(keys).into_iter().map(|it| column.holders(it..it + 1)));
            let clipped =
                lists.into_iter().map(|it| if it.len() > SHORT_LIST { part_in(it, &bounds) } else { it });
            all = all.or(&marked(clipped, documents));
        }
        Ok(all)
    }

    /// The members of `within` that hold one of the values that `choose` picks from the attribute's
    /// column.
    async fn holding(
        &self,
        attribute: &str,
        within: &DocSet,
        choose: impl Fn(&Column) -> Range<usize>,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        let mut all = DocSet::default();
        for layer in self.view.layers(attribute, within)? {
            all = all.or(&holders_in_step(&layer, vec![choose(&layer.column)], pace).await);
        }
        Ok(all)
    }

    async fn holding_values(
        &self,
        attribute: &str,
        values: &[Value],
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        let mut all = DocSet::default();
        for layer in self.view.layers(attribute, within)? {
            let mut held = pace.room.held();
            let mut places = Vec::new();
            for value in values {
                if let Some(place) = layer.column.place_of(&value.key()) {
                    held.add(PLACE_BYTES)?;
                    places.push(place);
                }
                pace.spend(LOOKUP_EFFORT + value.bytes()).await;
            }
            places.sort_unstable();
            places.dedup();
            all = all.or(&holders_in_step(&layer, one_by_one(places), pace).await);
        }
        Ok(all)
    }

    async fn like(&self, attribute: &str, like: &Like, within: &DocSet, pace: &mut Pacer) -> Result<DocSet> {
        if attribute == Filter::ID {
            let ids = within.iter().map(|ordinal| (ordinal, self.view.id(ordinal)));
            return Ok(fitting(like, ids, pace).await?.into_iter().collect());
        }
        let mut all = DocSet::default();
        for mut layer in self.view.layers(attribute, within)? {
            // Narrowing spares the pattern only the values of other documents, so most must be such.
            let holders = (LIKE_EFFORT * layer.column.places().len()).min(LIKE_EFFORT / 4 * layer.holders());
            let mut held = pace.room.held();
            layer.narrow_instead_of(holders, &mut held, pace).await?;
            let keywords =
                layer.column.places().filter_map(|place| Some((place, layer.column.keyword(place)?)));
            let places = fitting(like, keywords, pace).await?;
            all = all.or(&holders_in_step(&layer, one_by_one(places), pace).await);
        }
        Ok(all)
    }

    async fn with_ids(&self, ids: &[Value], within: &DocSet, pace: &mut Pacer) -> DocSet {
        let mut ordinals = Vec::new();
        for id in ids.iter().filter_map(keyword) {
            let mut effort = LOOKUP_EFFORT + id.len();
            let versions = self.view.upserts.versions_of(HashedId::new(id)).inspect(|_| effort += 1);
            ordinals.extend(versions.filter(|&ordinal| within.contains(ordinal)));
            pace.spend(effort).await;
        }
        ordinals.into_iter().collect()
    }

    fn with_ids_between(&self, lower: &Bound<Value>, upper: &Bound<Value>, within: &DocSet) -> DocSet {
        let upserts = &self.view.upserts;
        let count_below = |limit: &Value, is_included: bool| {
            let limit = id_of(limit);
            upserts.ids_while(|id| id < limit || is_included && id == limit) as usize
        };
        let places = places_within(lower, upper, upserts.count() as usize, count_below);
        if ID_EFFORT * (within.len() as usize) < places.len() {
            let ids = (lower.as_ref().map(id_of), upper.as_ref().map(id_of));
            return within
                .iter()
                .filter(|&it| RangeBounds::<str>::contains(&ids, self.view.id(it)))
                .collect();
        }
        upserts
            .by_id(places.start as u32..places.end as u32)
            .filter(|&ordinal| within.contains(ordinal))
            .collect()
    }
}

/// The layer's documents that hold one of `keys`. It takes time by the documents.
async fn holding_by_ordinal(
    layer: &Layer,
    by_ordinal: &ByOrdinal,
    keys: &Counts,
    pace: &mut Pacer,
) -> DocSet {
    let (is_among, mut found) = (keys.unordered_finder(), DocSetBuilder::new(layer.documents.bounds()));
    let (mut held, mut passing) = (Vec::new(), Vec::new());
    for some in layer.documents.cut(KEYS_AT_ONCE) {
        some.iter().for_each(|ordinal| {
            held.extend(by_ordinal.places(ordinal).map(|place| (ordinal, layer.column.key(place))));
        });
        held.iter().filter_map(|(_, key)| key.first()).for_each(prefetch);
        let mut effort = 0;
        for (ordinal, key) in held.drain(..) {
            effort += HASHING_EFFORT + key.len() / 8;
            passing.extend(is_among(key).then_some(ordinal));
        }
        found.set_ascending(&passing);
        passing.clear();
        pace.spend(effort).await;
    }
    found.into_set()
}

/// The items whose keywords fit the pattern.
async fn fitting<'a, T>(
    like: &Like,
    items: impl Iterator<Item = (T, &'a str)>,
    pace: &mut Pacer,
) -> Result<Vec<T>> {
    let mut held = pace.room.held();
    let mut fitting = Vec::new();
    for (item, keyword) in items {
        if like.fits_in_steps(keyword, pace).await? {
            held.add(PLACE_BYTES)?;
            fitting.push(item);
        }
        pace.spend(LIKE_EFFORT).await;
    }
    Ok(fitting)
}

/// Like [`holders`], and counts its effort. With lists, a column can have far more holders than rows.
async fn holders_in_step(layer: &Layer, ranges: Vec<Range<usize>>, pace: &mut Pacer) -> DocSet {
    let (found, effort) = holders(layer, ranges);
    pace.spend(effort).await;
    found
}

fn keyword(value: &Value) -> Option<&str> {
    if let Value::Keyword(word) = value { Some(word) } else { None }
}

fn id_of(value: &Value) -> &str {
    keyword(value).unwrap_or_default()
}

fn one_by_one(places: Vec<usize>) -> Vec<Range<usize>> {
    places.into_iter().map(|place| place..place + 1).collect()
}

/// The layer's documents that hold a value in one of the ranges of places, which must be disjoint. It also
/// returns its effort.
fn holders(layer: &Layer, ranges: Vec<Range<usize>>) -> (DocSet, usize) {
    let Layer { column, documents } = layer;
    let bounds = documents.bounds();
    let all_ascend = ranges.iter().all(|places| places.len() <= 1);
    let narrowed = |places: &Range<usize>| {
        let holders = column.holders(places.clone());
        if places.len() == 1 { part_in(holders, &bounds) } else { holders }
    };
    let lists: Vec<&[u32]> = ranges.iter().map(narrowed).filter(|list| !list.is_empty()).collect();
    let listed = lists.iter().map(|list| list.len()).sum::<usize>();
    if let [places] = &ranges[..]
        && !all_ascend
        && let Some(by_ordinal) = layer.by_ordinal_instead_of(listed)
    {
        let mut found = DocSetBuilder::new(bounds);
        let passes = |&ordinal: &u32| by_ordinal.places(ordinal).any(|place| places.contains(&place));
        found.set_ascending(&Vec::from_iter(documents.iter().filter(passes)));
        return (found.into_set(), LOOKUP_HOLDERS * by_ordinal.most_values(documents));
    }
    let found = match lists[..] {
        [list] if is_run(list, all_ascend) => documents.within(list[0]..list[0] + list.len() as u32),
        _ if listed > bounds.len() / DENSE => marked(lists.into_iter(), documents),
        _ => {
            let holders = lists.into_iter().flatten().copied().filter(|holder| bounds.contains(holder));
            holders.collect::<DocSet>().and(documents)
        }
    };
    (found, listed / 2)
}

/// Those holders of a single value that lie within the bounds. They ascend, so the others are cut off by binary search.
fn part_in<'a>(holders: &'a [u32], bounds: &Range<u32>) -> &'a [u32] {
    let place = |ordinal: u32| holders.partition_point(|&holder| holder < ordinal);
    &holders[place(bounds.start)..place(bounds.end)]
}

/// The members of `within` that are in any of the lists. It takes time by the bounds of `within`,
/// however short the lists are.
fn marked<'a>(lists: impl Iterator<Item = &'a [u32]>, within: &DocSet) -> DocSet {
    let mut builder = DocSetBuilder::new(within.bounds());
    lists.for_each(|list| builder.set_all(list));
    builder.into_subset_of(within)
}

/// Whether the ordinals are consecutive, so that their set needs no bitset. That is always so for
/// one value of `cluster_by`.
fn is_run(ordinals: &[u32], ascend: bool) -> bool {
    if ascend {
        return (ordinals[ordinals.len() - 1] - ordinals[0]) as usize == ordinals.len() - 1;
    }
    ordinals.iter().zip(ordinals[0]..).all(|(&ordinal, expected)| ordinal == expected)
}

//! The shards that one job scans, as one list of segments.

use std::ops::Index;
use std::sync::OnceLock;

use tideline_index::{Cluster, SegmentView, View};
use tideline_model::{Filter, Qualifier, Result, TextQuery};
use tideline_postings::{DocSet, Term, look_up};

pub struct Shards {
    pub views: Vec<View>,
    segments: OnceLock<Result<Segments>>,
    in_one_cluster: OnceLock<Option<Vec<DocSet>>>,
}

/// The segments of several views, numbered from 0.
///
/// It refers to them and doesn't copy them. A copy would change the reference counts of each segment, which all
/// threads share, and so take its cache lines from every other core.
pub struct Segments {
    views: Vec<View>,
    /// For each segment, the place of its view and its own place in that.
    places: Vec<(usize, usize)>,
}

impl Shards {
    pub fn new(views: Vec<View>) -> Self {
        Self { views, segments: OnceLock::new(), in_one_cluster: OnceLock::new() }
    }

    /// The first call may read files.
    pub fn segments(&self) -> Result<&Segments> {
        self.segments.get_or_init(|| Segments::of(&self.views)).as_ref().map_err(Clone::clone)
    }

    /// Each segment's documents that pass the filter, if that only names a value of `cluster_by`. Every call must have the
    /// same filter.
    pub fn in_one_cluster(&self, filter: Option<&Filter>) -> Option<&[DocSet]> {
        let find = || {
            let cluster = Cluster::named_by(filter?)?;
            self.segments()
                .ok()?
                .iter()
                .map(|segment| segment.members_of(&cluster, segment.visible()))
                .collect()
        };
        self.in_one_cluster.get_or_init(find).as_deref()
    }

    /// The place of the view that a segment is from.
    pub fn owner(&self, segment: u32) -> usize {
        self.segments().expect("the segment is one of them").places[segment as usize].0
    }
}

impl Segments {
    pub fn of(views: &[View]) -> Result<Self> {
        let mut places = Vec::new();
        for (view_place, view) in views.iter().enumerate() {
            places.extend((0..view.segments()?.len()).map(|place| (view_place, place)));
        }
        Ok(Self { views: views.to_vec(), places })
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &SegmentView> {
        (0..self.len()).map(|segment| &self[segment])
    }

    /// Whether they are of a search of several collections.
    pub fn are_qualified(&self) -> bool {
        self.views.first().is_some_and(|view| !view.qualifier().is_empty())
    }

    #[inline]
    pub fn qualifier(&self, segment: u32) -> Qualifier {
        self.views[self.places[segment as usize].0].qualifier()
    }

    /// What orders documents that tie. Their own ids do so only within one segment.
    #[inline]
    pub fn id(&self, segment: u32, ordinal: u32) -> (Qualifier, &str) {
        (self.qualifier(segment), self[segment as usize].id(ordinal))
    }

    /// The query's terms for each of some segments in turn. They are found together, so that the cache
    /// misses overlap.
    pub fn terms(&self, segments: impl Iterator<Item = u32> + Clone, text: &TextQuery) -> Vec<Term<'_>> {
        let mut terms = Vec::with_capacity(segments.clone().count() * text.terms.len());
        let are_all_known = segments.clone().all(|segment| {
            let (view, place) = self.places[segment as usize];
            self.views[view].known_terms(place, text).map(|known| terms.extend(known)).is_some()
        });
        if are_all_known {
            return terms;
        }
        let postings = segments.map(|segment| self[segment as usize].postings());
        look_up(postings.flat_map(|postings| text.terms.iter().map(move |term| (postings, &*term.term))))
            .collect()
    }
}

impl Index<usize> for Segments {
    type Output = SegmentView;

    #[inline]
    fn index(&self, segment: usize) -> &SegmentView {
        let (view, place) = self.places[segment];
        &self.views[view].segments().expect("a view gives the same segments each time")[place]
    }
}

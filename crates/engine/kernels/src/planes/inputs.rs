//! The rows, queries and thresholds of a scan by planes, and where its survivors go.

use super::{PlaneRequest, PlaneRows, QueryPlane, StripePlane, Survivors};

/// Both the loop over stripes and the one over pairs work with these.
pub struct Inputs<'a> {
    pub rows: PlaneRows<'a>,
    pub planes: usize,
    /// The first plane of every request, then the second of every request, and so on.
    query_planes: Vec<QueryPlane>,
    pub thresholds: Vec<f32>,
    visit: &'a mut dyn FnMut(Survivors) -> f32,
}

impl<'a> Inputs<'a> {
    pub fn new(
        rows: PlaneRows<'a>,
        requests: &[PlaneRequest],
        visit: &'a mut dyn FnMut(Survivors) -> f32,
    ) -> Self {
        let planes = rows.planes.len() / rows.measures.len();
        assert!(requests.iter().all(|it| it.query.planes.len() == planes), "queries are as long as rows");
        let mut query_planes = Vec::with_capacity(planes * requests.len());
        for plane in 0..planes {
            query_planes.extend(requests.iter().map(|request| request.query.planes[plane]));
        }
        let thresholds = requests.iter().map(|request| request.threshold).collect();
        Self { rows, planes, query_planes, thresholds, visit }
    }

    #[inline(always)]
    pub fn plane(&self, plane: usize, stripe: usize) -> &'a StripePlane {
        &self.rows.planes[plane * self.rows.measures.len() + stripe]
    }

    /// That plane of each request.
    #[inline(always)]
    pub fn queries(&self, plane: usize) -> &[QueryPlane] {
        &self.query_planes[plane * self.thresholds.len()..][..self.thresholds.len()]
    }

    #[inline(never)]
    pub fn report(&mut self, survivors: Survivors) {
        self.thresholds[survivors.request] = (self.visit)(survivors);
    }
}

//! Finds *seeds*: a few rows that are likely to be among a query's best, long before a sweep would meet them.
//!
//! A segment's rows are clustered by their first planes into *regions*, and each region's into *cells*. A query reads the
//! rows of the cells whose centroids suit it best. Seeds only suggest a cutoff: no row is skipped for being in a far cell.
//!
//! Cells are made from the codes whenever those are read, and are never stored. So old files have them too, and a purge
//! that rewrites a file leaves none behind. `journal/seeded-cutoff.md` has the measurements.

mod clustering;

use std::cmp::Reverse;
use std::ops::Range;

use tideline_kernels::{Line, PlaneQuery};

use crate::Basis;
use clustering::Clustering;

/// A segment has the first number of regions for every so many rows or part of them, but no more than the last.
const REGIONS: usize = 64;
const ROWS_FOR_REGIONS: usize = 1 << 16;
const MAX_REGIONS: usize = 128;
/// A region is cut into cells of about so many rows, but into no more than the second number.
const CELL_ROWS: usize = 32;
const MAX_CELLS: usize = 64;
/// A query ranks the cells of its best regions, until those have this many times the rows that it will look at.
const CHOICE: usize = 16;

pub(crate) struct Cells {
    /// For each plane, the codes of the regions' centroids and then of the cells'.
    centroids: Vec<Box<[Line]>>,
    /// Each region's cells, as places among the centroids.
    regions: Box<[Range<u32>]>,
    /// Where each cell's members begin, and then the end of the last one's.
    starts: Box<[u32]>,
    /// The members' rows in the planes.
    rows: Box<[u32]>,
    /// The members' documents, unless each is the same number as its row.
    documents: Option<Box<[u32]>>,
}

/// How much a query may do in one segment.
#[derive(Clone, Copy)]
pub struct Effort {
    /// It looks at about so many members of cells, whether it wants them or not.
    pub members: usize,
    /// It keeps at most so many of them.
    pub seeds: usize,
}

impl Cells {
    /// `members` has each vector's row in the `planes`, and its document.
    pub fn new(basis: &Basis, planes: &[&[Line]], mut members: Vec<[u32; 2]>) -> Self {
        let clustering = Clustering::new(basis, planes);
        let wanted = (REGIONS * members.len().div_ceil(ROWS_FOR_REGIONS)).min(MAX_REGIONS);
        let of_regions = clustering.split(&mut members, wanted);
        let mut centroids = Vec::from_iter(of_regions.iter().map(|&(centroid, _)| centroid));
        let (mut regions, mut starts, mut end) = (Vec::new(), vec![0], 0);
        for &(_, count) in &of_regions {
            let first_cell = centroids.len() as u32;
            let cells = count.div_ceil(CELL_ROWS).min(MAX_CELLS);
            for (centroid, count) in clustering.split(&mut members[end..][..count], cells) {
                end += count;
                centroids.push(centroid);
                starts.push(end as u32);
            }
            regions.push(first_cell..centroids.len() as u32);
        }
        let are_alike = members.iter().all(|[row, document]| row == document);
        Self {
            centroids: (0..planes.len())
                .map(|plane| centroids.iter().map(|it| it[plane]).collect())
                .collect(),
            regions: regions.into(),
            starts: starts.into(),
            rows: members.iter().map(|&[row, _]| row).collect(),
            documents: (!are_alike).then(|| members.iter().map(|&[_, document]| document).collect()),
        }
    }

    /// For cells that were made of entries. `owners` has each entry's document. Malformed codes may name other entries.
    pub fn grouped_by(self, owners: Vec<u32>) -> Self {
        let entries = self.documents.as_ref().unwrap_or(&self.rows).iter();
        let documents = entries.map(|&entry| owners.get(entry as usize).copied().unwrap_or(0));
        Self { documents: Some(documents.collect()), ..self }
    }

    pub fn heap_bytes(&self) -> usize {
        self.centroids.iter().map(|plane| size_of_val(&**plane)).sum::<usize>()
            + size_of_val(&*self.regions)
            + size_of_val(&*self.starts)
            + size_of_val(&*self.rows)
            + self.documents.as_deref().map_or(0, size_of_val)
    }

    /// Wanted documents, each with its close product in the `planes`. One with passages may come several times.
    pub fn seeds(
        &self,
        query: &PlaneQuery,
        planes: &[&[Line]],
        effort: Effort,
        is_wanted: impl Fn(u32) -> bool,
    ) -> Vec<(i32, u32)> {
        let all = Vec::from_iter(0..self.regions.len() as u32);
        let of_region = |region: u32| self.members_of(self.regions[region as usize].clone());
        let regions = self.nearest(query, &all, CHOICE * effort.members, of_region);
        let cells = Vec::from_iter(regions.iter().flat_map(|&region| self.regions[region as usize].clone()));
        let of_cell = |cell: u32| self.members_of(cell..cell + 1);
        let cells = self.nearest(query, &cells, effort.members, of_cell);
        cells.iter().for_each(|&cell| tideline_kernels::prefetch(&self.rows[of_cell(cell).start]));
        let documents = self.documents.as_ref().unwrap_or(&self.rows);
        // One cell may hold a million copies of a vector.
        let members = cells.iter().flat_map(|&cell| of_cell(cell)).take(2 * effort.members);
        let members = Vec::from_iter(members.filter(|&member| is_wanted(documents[member])));
        let rows = Vec::from_iter(members.iter().map(|&member| self.rows[member]));
        let best = query.best_products(planes, &rows, effort.seeds).into_iter();
        best.map(|(product, place)| (product, documents[members[place as usize]])).collect()
    }

    /// The best of these `centroids`, the best first, as far as it takes to have so many `members`.
    fn nearest(
        &self,
        query: &PlaneQuery,
        centroids: &[u32],
        members: usize,
        members_of: impl Fn(u32) -> Range<usize>,
    ) -> Vec<u32> {
        let all: usize = centroids.iter().map(|&it| members_of(it).len()).sum();
        let count = 2 * (members * centroids.len()).div_ceil(all.max(1));
        let planes = Vec::from_iter(self.centroids.iter().map(|plane| &**plane));
        let mut best = query.best_products(&planes, centroids, count);
        best.sort_unstable_by_key(|&(product, _)| Reverse(product));
        let mut taken = 0;
        let best = best.into_iter().map(|(_, place)| centroids[place as usize]).take_while(|&it| {
            let is_needed = taken < members;
            taken += members_of(it).len();
            is_needed
        });
        best.collect()
    }

    /// `cells` are places among the centroids.
    fn members_of(&self, cells: Range<u32>) -> Range<usize> {
        let start_of = |cell: u32| self.starts[cell as usize - self.regions.len()] as usize;
        start_of(cells.start)..start_of(cells.end)
    }
}

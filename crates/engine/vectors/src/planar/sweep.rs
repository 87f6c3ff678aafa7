//! Sweeps a block: its outliers, the planes that are in memory, and for an unusual query those in the file.
//!
//! A row that the planes in memory can't rule out usually has its f32 vector read. But if a query's length lies in the weak
//! planes, that can be nearly half of all rows. Such a query's rows are held back, and if they are many, the block's other
//! planes are read for them.

use std::sync::Arc;

use tideline_kernels::{Isa, PlaneRequest, Survivor};

use super::bound::Scale;
use super::{CodedQuery, PlaneBytes, Rows};
use crate::has_bit;
use crate::whole;

/// Reading one f32 vector costs about as much as streaming the late planes of so many rows.
const STREAMED_ROWS_PER_READ: usize = 32;

#[derive(Clone, Copy)]
pub struct Request<'a> {
    pub coded: &'a CodedQuery,
    /// Row `r` is wanted if bit `r % 64` of word `r / 64` is set. Missing words are 0.
    pub wanted: &'a [u64],
    pub threshold: f32,
}

/// What showing one request's survivors takes. Its threshold is kept as an integer too.
struct Outlet {
    place: usize,
    scale: Scale,
    threshold: f32,
    integer: i32,
}

impl Rows<'_> {
    /// Calls `visit` with a request's place, a row and its close bounds. It returns the request's threshold from then on.
    pub fn sweep(
        &self,
        isa: Isa,
        mut requests: Vec<Request>,
        mut visit: impl FnMut(usize, u32, [f32; 2]) -> f32,
    ) {
        // Outliers are often the longest rows, and so raise the thresholds.
        self.sweep_outliers(isa, &mut requests, &mut visit);
        let late: Arc<[PlaneBytes]> = self.late_in_memory().collect();
        let in_memory = self.planes.pinned.len() + late.len();
        let (unusual, usual): (Vec<_>, Vec<_>) =
            requests.into_iter().enumerate().partition(|(_, it)| it.coded.rotated.needs_more_than(in_memory));
        self.show(isa, &late, &usual, &mut visit);
        for (place, request) in unusual {
            let mut held = vec![0u64; self.count.div_ceil(64)];
            let mut count = 0;
            self.scan(isa, &late, &[(place, request)], |_, row, _| {
                held[row as usize / 64] |= 1 << (row % 64);
                count += 1;
                request.threshold
            });
            let late = if count * STREAMED_ROWS_PER_READ > self.count {
                self.with_streamed(&late)
            } else {
                late.clone()
            };
            self.show(isa, &late, &[(place, Request { wanted: &held, ..request })], &mut visit);
        }
    }

    /// The `late` planes, and after them those from the file. The bounds hold without a plane that can't be read, and the
    /// file's reader reports the damage.
    fn with_streamed(&self, late: &[PlaneBytes]) -> Arc<[PlaneBytes]> {
        let missing = self.planes.pinned.len() + late.len()..self.basis.planes();
        let streamed = missing.map_while(|plane| self.planes.late.as_ref()?.read(plane, self.place()).ok());
        late.iter().cloned().chain(streamed).collect()
    }

    /// The last scan of these requests, each of which comes with its place.
    fn show(
        &self,
        isa: Isa,
        late: &Arc<[PlaneBytes]>,
        requests: &[(usize, Request)],
        mut visit: impl FnMut(usize, u32, [f32; 2]) -> f32,
    ) {
        requests.iter().for_each(|(_, request)| _ = request.coded.late.get_or_init(|| late.clone()));
        let mut shown = 0;
        self.scan(isa, late, requests, |place, row, bounds| {
            shown += 1;
            visit(place, row, bounds)
        });
        let has_late = self.planes.pinned.len() < self.basis.planes();
        if let Some(file) = self.planes.late.as_ref().filter(|_| has_late && shown > 0) {
            let lacking = (self.planes.pinned.len() + late.len()).min(self.basis.planes() - 1);
            file.note_missed(lacking, shown);
        }
    }

    fn scan(
        &self,
        isa: Isa,
        late: &[PlaneBytes],
        requests: &[(usize, Request)],
        mut visit: impl FnMut(usize, u32, [f32; 2]) -> f32,
    ) {
        let in_integers = requests.iter().map(|&(_, Request { coded, wanted, threshold })| {
            let threshold = coded.rotated.scale.threshold(threshold);
            PlaneRequest { query: &coded.rotated.integers, wanted, threshold }
        });
        let in_integers = Vec::from_iter(in_integers);
        let outlet = |(&(place, it), integers): (&(usize, Request), &PlaneRequest)| Outlet {
            place,
            scale: it.coded.rotated.scale,
            threshold: it.threshold,
            integer: integers.threshold,
        };
        let mut outlets = Vec::from_iter(requests.iter().zip(&in_integers).map(outlet));
        let mut show = |Survivor { request, row, bounds }| {
            let Outlet { place, scale, threshold, integer } = &mut outlets[request];
            if row < self.count && self.outlier_place(row).is_none() {
                let next = visit(*place, row as u32, scale.scores(bounds));
                if next != *threshold {
                    (*threshold, *integer) = (next, scale.threshold(next));
                }
            }
            *integer
        };
        isa.scan_planes(&Vec::from_iter(self.planes_with(late)), &in_integers, &mut show);
    }

    fn sweep_outliers(
        &self,
        isa: Isa,
        requests: &mut [Request],
        mut visit: impl FnMut(usize, u32, [f32; 2]) -> f32,
    ) {
        let Some(codes) = self.outlier_codes else { return };
        let word = |wanted, rows: &[u16]| {
            rows.iter().rev().fold(0, |word, &row| word << 1 | u64::from(has_bit(wanted, row.into())))
        };
        let words = requests.iter().flat_map(|it| self.outliers.chunks(64).map(|rows| word(it.wanted, rows)));
        let words = Vec::from_iter(words);
        let of_outliers = requests.iter().zip(words.chunks(self.outliers.len().div_ceil(64)));
        let of_outliers =
            of_outliers.map(|(&it, wanted)| whole::Request { coded: it.coded.for_outliers(), wanted });
        codes.sweep(isa, &Vec::from_iter(of_outliers), |place, uppers| {
            uppers.closely_following(requests[place].threshold, |outlier, bounds| {
                requests[place].threshold = visit(place, self.outliers[outlier as usize].into(), bounds);
                requests[place].threshold
            });
        });
    }
}

//! Which rows of a stripe each request wants, and what is left of them after a plane.

use super::PlaneRequest;

pub const MAX_REQUESTS: usize = u64::BITS as usize;

/// Putting a plane in registers costs as much as multiplying this many (row, request) pairs one by one, and
/// each request that is then multiplied costs as much as one more pair.
const PAIRS_PER_PLANE: u32 = 4;

/// The requests, rows and (row, request) pairs of a stripe that are not ruled out yet.
#[derive(Clone, Copy, Default)]
pub struct Left {
    /// A bit for each request that wants some row, and for each row that some request wants.
    pub requests: u64,
    pub rows: u16,
    pairs: u32,
}

/// Which rows the requests want. Most requests want them all, and then no stripe has to look that up.
pub struct Wanted<'a> {
    /// The requests that want every row, as they begin each stripe.
    everywhere: Left,
    rows_everywhere: [u16; MAX_REQUESTS],
    /// The other requests, each with its place.
    filtered: Vec<(usize, &'a [u16])>,
    /// For each stripe, the rows that any request wants.
    pub by_any: Vec<u16>,
}

impl<'a> Wanted<'a> {
    pub fn new(requests: &[PlaneRequest<'a>], stripes: usize) -> Self {
        let mut everywhere = Left::default();
        let mut rows_everywhere = [0; MAX_REQUESTS];
        let mut filtered = Vec::new();
        for (place, request) in requests.iter().enumerate() {
            let in_all = |wanted: &[u16]| wanted.iter().fold(u16::MAX, |all, rows| all & rows);
            if request.wanted.get(..stripes).map(in_all) == Some(u16::MAX) {
                everywhere.add(place, u16::MAX);
                rows_everywhere[place] = u16::MAX;
            } else {
                filtered.push((place, request.wanted));
            }
        }
        let mut by_any = vec![everywhere.rows; stripes];
        for &(_, wanted) in &filtered {
            by_any.iter_mut().zip(wanted).for_each(|(any, rows)| *any |= rows);
        }
        Self { everywhere, rows_everywhere, filtered, by_any }
    }

    pub fn has_unfiltered_request(&self) -> bool {
        self.everywhere.requests != 0
    }

    /// Also fills in the `rows` of each request.
    #[inline(always)]
    pub fn of_stripe(&self, stripe: usize, rows: &mut [u16; MAX_REQUESTS]) -> Left {
        let mut left = self.everywhere;
        *rows = self.rows_everywhere;
        for &(place, wanted) in &self.filtered {
            let wanted = wanted.get(stripe).copied().unwrap_or(0);
            rows[place % MAX_REQUESTS] = wanted;
            left.add(place, wanted);
        }
        left
    }
}

impl Left {
    #[inline(always)]
    pub fn add(&mut self, request: usize, rows: u16) {
        self.requests |= u64::from(rows != 0) << request;
        self.rows |= rows;
        self.pairs += rows.count_ones();
    }

    #[inline(always)]
    pub fn is_sparse(&self) -> bool {
        self.pairs <= PAIRS_PER_PLANE + self.requests.count_ones()
    }
}

/// The places of the bits that are set.
#[inline(always)]
pub fn places(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(
        #[inline(always)]
        move || {
            let place = (bits != 0).then_some(bits.trailing_zeros() as usize % MAX_REQUESTS);
            bits &= bits.wrapping_sub(1);
            place
        },
    )
}

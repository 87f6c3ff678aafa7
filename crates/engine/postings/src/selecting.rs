//! Selects items of an array without a branch for each.
//!
//! Whether a posting stays is often a coin toss. So the tests of 64 items are first packed into one word, in a
//! loop that the compiler can vectorize, and then only the word's set bits are visited.

/// A product with this has, in its top byte, the lowest bit of each byte of the other factor.
const GATHER_LOW_BITS: u64 = 0x0102_0408_1020_4080;

/// Bit `i` says whether the `i`-th of at most 64 values passes the test.
#[inline(always)]
pub fn mask_where<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> u64 {
    let mut flags = [0; 64];
    for (flag, &value) in flags.iter_mut().zip(values) {
        *flag = u8::from(test(value));
    }
    let mut mask = 0;
    for (place, &eight) in flags.as_chunks::<8>().0.iter().enumerate() {
        mask |= u64::from_le_bytes(eight).wrapping_mul(GATHER_LOW_BITS) >> 56 << (8 * place);
    }
    mask
}

/// Fills `places` with the indexes of the values that pass the test.
#[inline(always)]
pub fn places_where<T: Copy>(values: &[T], places: &mut Vec<u32>, test: impl Fn(T) -> bool) {
    places.clear();
    push_places_where(values, 0, places, test);
}

/// Appends the index of each value that passes the test, added to `base`.
#[inline(always)]
pub fn push_places_where<T: Copy>(values: &[T], base: u32, places: &mut Vec<u32>, test: impl Fn(T) -> bool) {
    let (chunks, rest) = values.as_chunks::<64>();
    for (number, chunk) in (0..).zip(chunks) {
        push_ones(places, mask_where(chunk, &test), base + 64 * number);
    }
    push_ones(places, mask_where(rest, &test), base + 64 * chunks.len() as u32);
}

/// Keeps only the values at these ascending places.
#[inline(always)]
pub fn keep_places<T: Copy>(values: &mut Vec<T>, places: &[u32]) {
    if places.len() < values.len() {
        let all = values.as_mut_slice();
        for (kept, &place) in places.iter().enumerate() {
            all[kept] = all[place as usize];
        }
        values.truncate(places.len());
    }
}

/// Moves the ends of some groups of values to where they are once only those at these ascending places are left.
#[inline(always)]
pub fn move_ends<T>(groups: &mut [(usize, T)], places: &[u32]) {
    for (end, _) in groups {
        *end = places.partition_point(|&place| (place as usize) < *end);
    }
}

/// Appends the positions of a word's set bits, each added to `base`. It takes four at a time and
/// then cuts off the excess, to mispredict fewer branches.
#[inline(always)]
pub fn push_ones(out: &mut Vec<u32>, mut word: u64, base: u32) {
    let end = out.len() + word.count_ones() as usize;
    while word != 0 {
        out.extend([(); 4].map(|()| {
            let place = base.wrapping_add(word.trailing_zeros());
            word &= word.wrapping_sub(1);
            place
        }));
    }
    out.truncate(end);
}

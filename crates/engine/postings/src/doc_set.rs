//! Sets of one segment's documents, which filters produce and searches are restricted to.

use std::ops::Range;
use std::sync::Arc;

use tideline_kernels::Isa;

const WORD_BITS: u32 = u64::BITS;

/// A set of ordinals: a range, and optionally a bitset that selects some of the range.
///
/// Clones and narrowed sets share the bitset, and every operation takes time by the range, not by
/// the size of the segment. A search inside one matter therefore pays only for that matter.
#[derive(Clone, Debug, Default)]
pub struct DocSet {
    bounds: Range<u32>,
    /// `None` means that every ordinal in `bounds` is a member.
    bits: Option<Bits>,
}

/// A bitset that covers at least the set's bounds. Bits outside the bounds must be ignored.
#[derive(Clone, Debug)]
struct Bits {
    first_word: u32,
    words: Arc<Vec<u64>>,
}

impl Bits {
    #[inline]
    fn covering(&self, range: &Range<u32>) -> &[u64] {
        let indexes = word_indexes(range);
        &self.words[(indexes.start - self.first_word) as usize..][..indexes.len()]
    }
}

impl DocSet {
    pub fn range(range: Range<u32>) -> Self {
        if range.is_empty() { Self::default() } else { Self { bounds: range, bits: None } }
    }

    pub fn from_fn(range: Range<u32>, mut holds: impl FnMut(u32) -> bool) -> Self {
        Self::from_words(range.clone(), |index| {
            let start = index * WORD_BITS;
            let ordinals = start.max(range.start)..start.saturating_add(WORD_BITS).min(range.end);
            ordinals.fold(0, |word, ordinal| word | u64::from(holds(ordinal)) << (ordinal % WORD_BITS))
        })
    }

    /// The ordinals in `range` whose bits are set. `word` returns the word with a given index, as
    /// [`Self::word`] does.
    pub fn from_words(range: Range<u32>, word: impl FnMut(u32) -> u64) -> Self {
        if range.is_empty() {
            return Self::default();
        }
        let indexes = word_indexes(&range);
        let bits = Bits { first_word: indexes.start, words: Arc::new(indexes.map(word).collect()) };
        Self { bounds: range, bits: Some(bits) }
    }

    /// No member lies outside this range.
    #[inline]
    pub fn bounds(&self) -> Range<u32> {
        self.bounds.clone()
    }

    /// Whether every ordinal within the bounds is known to be a member. A set with a bitset returns
    /// false even if all its bits are set.
    pub fn is_range(&self) -> bool {
        self.bits.is_none()
    }

    /// Whether both are the same part of one set. Unlike `==`, this reads no bits.
    #[inline]
    pub fn is_same_as(&self, other: &Self) -> bool {
        let address = |set: &Self| set.bits.as_ref().map(|bits| Arc::as_ptr(&bits.words));
        self.bounds == other.bounds && address(self) == address(other)
    }

    /// The same set, with bounds that end near its first and last members.
    pub fn trimmed(&self) -> Self {
        let last_word = word_indexes(&self.bounds).rfind(|&index| self.word(index) != 0);
        let ends = self.next_from(0).zip(last_word);
        ends.map_or_else(Self::default, |(first, last)| {
            self.within(first..(last + 1).saturating_mul(WORD_BITS))
        })
    }

    /// A copy that keeps no bits alive beyond its first and last members.
    pub fn unshared(&self) -> Self {
        let Self { bounds, bits } = self.trimmed();
        match bits {
            Some(bits) => DocSetBuilder { words: bits.covering(&bounds).to_vec(), range: bounds }.into_set(),
            None => Self::range(bounds),
        }
    }

    /// The memory of the set's bits, unless another set shares them.
    pub fn own_bytes(&self) -> usize {
        let own = self.bits.as_ref().filter(|bits| Arc::strong_count(&bits.words) == 1);
        own.map_or(0, |bits| size_of_val(&bits.words[..]))
    }

    #[inline]
    pub fn contains(&self, ordinal: u32) -> bool {
        self.bounds.contains(&ordinal)
            && self.unmasked_word(ordinal / WORD_BITS) >> (ordinal % WORD_BITS) & 1 == 1
    }

    /// Like [`Self::contains`], but quicker, for ordinals that lie within the bounds.
    #[inline(always)]
    pub(crate) fn test_within_bounds(&self) -> impl Fn(u32) -> bool {
        let (first, words) = self.bits.as_ref().map_or((0, &[][..]), |it| (it.first_word, &it.words[..]));
        move |ordinal| {
            let word = words.get((ordinal / WORD_BITS - first) as usize);
            word.is_none_or(|word| word >> (ordinal % WORD_BITS) & 1 == 1)
        }
    }

    /// Bit `i` says whether ordinal `64 * index + i` is a member.
    #[inline]
    pub fn word(&self, index: u32) -> u64 {
        if self.bounds.start / WORD_BITS < index && index < self.bounds.end / WORD_BITS {
            return self.unmasked_word(index);
        }
        let below = |ordinal: u32| {
            let count = ordinal.saturating_sub(index.saturating_mul(WORD_BITS));
            !u64::MAX.unbounded_shl(count)
        };
        let mask = below(self.bounds.end) & !below(self.bounds.start);
        if mask == 0 { 0 } else { mask & self.unmasked_word(index) }
    }

    /// Clears the bits of all ordinals that are no members. `words` are numbered from `first`, as in [`Self::word`].
    pub fn keep_members(&self, first: u32, words: &mut [u64]) {
        let end = first + words.len() as u32;
        // The words between the two that hold the bounds need no mask.
        let inner_start = (self.bounds.start / WORD_BITS + 1).clamp(first, end);
        let inner_end = (self.bounds.end / WORD_BITS).clamp(inner_start, end);
        let (outer_start, outer_end) = (inner_start.saturating_sub(1).max(first), end.min(inner_end + 1));
        words[..(outer_start - first) as usize].fill(0);
        words[(outer_end - first) as usize..].fill(0);
        for index in (outer_start..inner_start).chain(inner_end..outer_end) {
            words[(index - first) as usize] &= self.word(index);
        }
        if let Some(bits) = self.bits.as_ref().filter(|_| inner_start < inner_end) {
            let members = bits.covering(&(inner_start * WORD_BITS..inner_end * WORD_BITS));
            let inner = &mut words[(inner_start - first) as usize..];
            inner.iter_mut().zip(members).for_each(|(word, members)| *word &= members);
        }
    }

    #[inline]
    fn unmasked_word(&self, index: u32) -> u64 {
        self.bits.as_ref().map_or(u64::MAX, |bits| bits.words[(index - bits.first_word) as usize])
    }

    pub fn len(&self) -> u32 {
        let (Some(bits), indexes) = (&self.bits, word_indexes(&self.bounds)) else {
            return self.bounds.end - self.bounds.start;
        };
        if indexes.len() <= 2 {
            return indexes.map(|index| self.word(index).count_ones()).sum();
        }
        let inner = &bits.words[(indexes.start + 1 - bits.first_word) as usize..][..indexes.len() - 2];
        let ends = self.word(indexes.start).count_ones() + self.word(indexes.end - 1).count_ones();
        ends + Isa::best().vectorize(
            #[inline(always)]
            || inner.iter().map(|word| word.count_ones()).sum::<u32>(),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.next_from(0).is_none()
    }

    /// Tests up to 128 ascending ordinals at once. Bit `i` of the result says whether the `i`-th is
    /// a member.
    #[inline(always)]
    pub(crate) fn members_among(&self, ordinals: &[u32]) -> u128 {
        let inside = part_within(ordinals, &self.bounds);
        let Some(Bits { first_word, words }) = &self.bits else {
            return (!u128::MAX.unbounded_shl(inside.len() as u32)).unbounded_shl(inside.start as u32);
        };
        let bit =
            |ordinal: u32| words[(ordinal / WORD_BITS - first_word) as usize] >> (ordinal % WORD_BITS) & 1;
        let mut halves = [0; 2];
        for (half, ordinals) in halves.iter_mut().zip(ordinals[inside.clone()].chunks(64)) {
            *half = ordinals.iter().rev().fold(0, |half, &ordinal| 2 * half + bit(ordinal));
        }
        (u128::from(halves[1]) << 64 | u128::from(halves[0])).unbounded_shl(inside.start as u32)
    }

    /// How many members lie in `range`, which must end before the bounds do. For a short range this is quicker
    /// than [`Self::len`].
    #[inline(always)]
    pub(crate) fn count_in(&self, range: Range<u32>) -> usize {
        let Some(bits) = &self.bits else { return range.len() };
        let words = bits.covering(&(range.start..range.end + 1));
        let below = |word: u64, ordinal: u32| (word & !(u64::MAX << (ordinal % WORD_BITS))).count_ones();
        let mut count = below(words[words.len() - 1], range.end);
        for word in &words[..words.len() - 1] {
            count += word.count_ones();
        }
        (count - below(words[0], range.start)) as usize
    }

    /// The smallest member that is at least `ordinal`.
    pub fn next_from(&self, ordinal: u32) -> Option<u32> {
        self.next_among(ordinal..u32::MAX)
    }

    /// The smallest member in the range.
    #[inline]
    pub(crate) fn next_among(&self, range: Range<u32>) -> Option<u32> {
        let end = range.end.min(self.bounds.end);
        let from = Some(range.start.max(self.bounds.start)).filter(|&from| from < end)?;
        let Some(bits) = &self.bits else { return Some(from) };
        let words = bits.covering(&(from..end));
        let next = match words[0] >> (from % WORD_BITS) {
            0 => {
                let is_empty = |group: &&[u64; 8]| group.iter().fold(0, |any, word| any | word) == 0;
                let skipped = 1 + 8 * words[1..].as_chunks().0.iter().take_while(is_empty).count();
                let passed = skipped + words[skipped..].iter().position(|&word| word != 0)?;
                (from / WORD_BITS + passed as u32) * WORD_BITS + words[passed].trailing_zeros()
            }
            rest => from + rest.trailing_zeros(),
        };
        Some(next).filter(|&next| next < end)
    }

    /// The members, in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = u32> + use<> {
        let set = self.clone();
        word_indexes(&self.bounds).flat_map(move |index| ones(set.word(index), index * WORD_BITS))
    }

    pub fn within(&self, range: Range<u32>) -> Self {
        let bounds = self.bounds.start.max(range.start)..self.bounds.end.min(range.end);
        if bounds.is_empty() { Self::default() } else { Self { bounds, bits: self.bits.clone() } }
    }

    /// Cuts the set at each multiple of `span`, and returns the pieces that are not empty. The
    /// bounds of each piece begin at a member.
    pub fn cut(&self, span: u32) -> impl Iterator<Item = Self> {
        let mut next = 0;
        std::iter::from_fn(move || {
            let first = self.next_from(next)?;
            next = (first - first % span).saturating_add(span);
            Some(self.within(first..next))
        })
    }

    pub fn and(&self, other: &Self) -> Self {
        let this = self.within(other.bounds());
        let other = other.within(self.bounds());
        match (&this.bits, &other.bits) {
            (_, None) => this,
            (None, _) => other,
            (Some(own), Some(others)) => {
                let pairs = own.covering(&this.bounds).iter().zip(others.covering(&this.bounds));
                DocSetBuilder { words: pairs.map(|(own, other)| own & other).collect(), range: this.bounds }
                    .into_set()
            }
        }
    }

    pub fn or(&self, other: &Self) -> Self {
        match (self.bounds.is_empty(), other.bounds.is_empty()) {
            (_, true) => self.clone(),
            (true, _) => other.clone(),
            _ => {
                let both = self.bounds.start.min(other.bounds.start)..self.bounds.end.max(other.bounds.end);
                Self::union_within(both, [self, other])
            }
        }
    }

    /// The members of any of the sets that lie in `range`.
    pub fn union_within<'a>(range: Range<u32>, sets: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut builder = DocSetBuilder::new(range);
        sets.into_iter().for_each(|set| builder.add(set));
        builder.into_set()
    }

    pub fn and_not(&self, other: &Self) -> Self {
        if other.within(self.bounds()).bounds.is_empty() {
            return self.clone();
        }
        Self::from_words(self.bounds(), |index| self.word(index) & !other.word(index))
    }

    /// Adds a member. This copies the bitset if it is shared, or if `ordinal` is outside the
    /// bounds.
    pub fn insert(&mut self, ordinal: u32) {
        if !self.bounds.contains(&ordinal) {
            *self = self.or(&Self::range(ordinal..ordinal + 1));
        } else if !self.contains(ordinal) {
            self.flip(ordinal);
        }
    }

    /// Removes a member. This copies the bitset if it is shared.
    pub fn remove(&mut self, ordinal: u32) {
        if self.contains(ordinal) {
            self.flip(ordinal);
        }
    }

    fn flip(&mut self, ordinal: u32) {
        let indexes = word_indexes(&self.bounds);
        let full = || Bits { first_word: indexes.start, words: Arc::new(vec![u64::MAX; indexes.len()]) };
        let bits = self.bits.get_or_insert_with(full);
        let word = &mut Arc::make_mut(&mut bits.words)[(ordinal / WORD_BITS - bits.first_word) as usize];
        *word ^= 1 << (ordinal % WORD_BITS);
    }
}

impl PartialEq for DocSet {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

/// Collects ordinals that come in any order. The bounds of the result are as tight as possible.
impl FromIterator<u32> for DocSet {
    fn from_iter<I: IntoIterator<Item = u32>>(ordinals: I) -> Self {
        let ordinals: Vec<u32> = ordinals.into_iter().collect();
        let (Some(&first), Some(&last)) = (ordinals.iter().min(), ordinals.iter().max()) else {
            return Self::default();
        };
        let mut builder = DocSetBuilder::new(first..last + 1);
        builder.set_all(&ordinals);
        builder.into_set()
    }
}

/// Builds a [`DocSet`] over a fixed range. Its bitset is not shared, so adding members never copies
/// it.
pub struct DocSetBuilder {
    range: Range<u32>,
    words: Vec<u64>,
}

impl DocSetBuilder {
    pub fn new(range: Range<u32>) -> Self {
        Self { words: vec![0; word_indexes(&range).len()], range }
    }

    /// Adds the ordinals. Those outside the range are ignored.
    pub fn set_all(&mut self, ordinals: &[u32]) {
        let first_word = self.range.start / WORD_BITS;
        for ordinal in ordinals.iter().filter(|ordinal| self.range.contains(ordinal)) {
            self.words[(ordinal / WORD_BITS - first_word) as usize] |= 1 << (ordinal % WORD_BITS);
        }
    }

    /// Like [`Self::set_all`], but quicker. The ordinals must be in ascending order.
    #[inline]
    pub fn set_ascending(&mut self, ordinals: &[u32]) {
        let first = self.range.start - self.range.start % WORD_BITS;
        let inside = &ordinals[part_within(ordinals, &self.range)];
        set_bits(&mut self.words, inside, first);
    }

    /// Adds the members of a set. Those outside the range are ignored.
    pub fn add(&mut self, set: &DocSet) {
        let set = set.within(self.range.clone());
        let indexes = word_indexes(&set.bounds);
        if indexes.is_empty() {
            return;
        }
        let words =
            &mut self.words[(indexes.start - self.range.start / WORD_BITS) as usize..][..indexes.len()];
        // Only the first and the last word can have bits outside the set's bounds.
        words[0] |= set.word(indexes.start);
        words[indexes.len() - 1] |= set.word(indexes.end - 1);
        let [_, inner @ .., _] = words else { return };
        match &set.bits {
            Some(bits) => inner.iter_mut().zip(&bits.covering(&set.bounds)[1..]).for_each(|(a, b)| *a |= b),
            None => inner.fill(u64::MAX),
        }
    }

    /// Finishes the set, and keeps only the members that are also in `set`. The bounds of `set`
    /// must equal this builder's range.
    pub fn into_subset_of(mut self, set: &DocSet) -> DocSet {
        assert_eq!(self.range, set.bounds, "both cover the same ordinals");
        if let Some(bits) = &set.bits {
            self.words.iter_mut().zip(bits.covering(&self.range)).for_each(|(word, other)| *word &= other);
        }
        self.into_set()
    }

    pub fn into_set(self) -> DocSet {
        if self.range.is_empty() {
            return DocSet::default();
        }
        let bits = Bits { first_word: self.range.start / WORD_BITS, words: Arc::new(self.words) };
        DocSet { bounds: self.range, bits: Some(bits) }
    }
}

/// The indexes of those `ordinals` that lie in `range`. The ordinals must be in ascending order.
#[inline]
pub(crate) fn part_within(ordinals: &[u32], range: &Range<u32>) -> Range<usize> {
    let rank = |limit: u32| match ordinals {
        [first, ..] if limit <= *first => 0,
        [.., last] if *last < limit => ordinals.len(),
        _ => ordinals.partition_point(|&ordinal| ordinal < limit),
    };
    rank(range.start)..rank(range.end)
}

fn word_indexes(range: &Range<u32>) -> Range<u32> {
    if range.is_empty() { 0..0 } else { range.start / WORD_BITS..range.end.div_ceil(WORD_BITS) }
}

/// The positions of a word's set bits, each added to `base`.
pub(crate) fn ones(mut word: u64, base: u32) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let place = (word != 0).then(|| base + word.trailing_zeros());
        word &= word.wrapping_sub(1);
        place
    })
}

/// Sets the bit of each place. Bit 0 of the first word stands for the place `first`.
///
/// It updates single bytes, because neighbours in a list often share a word, and each update of
/// that word would wait for the previous one. It also loads eight places before it stores any,
/// because on many virtual machines no load can begin until the addresses of all earlier stores are
/// known.
#[inline(always)]
pub(crate) fn set_bits(words: &mut [u64], places: &[u32], first: u32) {
    let bytes: &mut [u8] = bytemuck::cast_slice_mut(words);
    let byte_order = if cfg!(target_endian = "big") { 7 } else { 0 };
    let mut set = |place: u32| bytes[((place - first) / 8) as usize ^ byte_order] |= 1 << (place % 8);
    let (groups, rest) = places.as_chunks::<8>();
    for &group in groups {
        group.into_iter().for_each(&mut set);
    }
    rest.iter().copied().for_each(set);
}

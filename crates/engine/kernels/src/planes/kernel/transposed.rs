//! The frame of the kernels that transpose a group once, so that a register has the same few dimensions of many rows.
//! A query's words are then broadcast, and no sum is spread over lanes.

use bytemuck::Zeroable;

use super::{Ahead, Kernel, Pack, Shape, Slot, lines};
use crate::planes::{GROUP_ROWS, Measures, Plane};
use crate::tiles::Line;

/// With fewer queries, loading the rows takes longer than multiplying them.
const LEAST_PACK: usize = 3;

pub trait Instructions {
    /// So many queries are multiplied together, six at most.
    const PACK: usize;
    const CUT_NS: f32;
    const FETCHES_PER_CUT: usize;
    /// One cut of a group's rows, in the form and the order that suit the instructions.
    type Cut: Zeroable;

    /// # Safety
    /// The processor must have the instructions.
    unsafe fn transpose(rows: Rows, out: &mut Self::Cut, ahead: Ahead);

    /// [`Kernel::test`], for a pack of `N` slots. `words` has those of each slot in turn, for each of the `cuts`.
    ///
    /// # Safety
    /// The processor must have the instructions.
    unsafe fn test<const N: usize>(cuts: &[Self::Cut], words: &[i32], pack: &Pack, passing: &mut [u64]);
}

/// A plane of a group, and which of its two cuts is meant.
#[derive(Clone, Copy)]
pub struct Rows<'a> {
    pub lines: &'a [Line; GROUP_ROWS],
    /// Only if some pack is tested at this cut.
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    pub measures: Option<&'a [Measures; GROUP_ROWS]>,
    pub half: usize,
}

pub struct Transposed<I: Instructions> {
    /// The loaded group.
    cuts: Vec<I::Cut>,
    /// A bit for each cut at which some pack is tested.
    tested: u64,
    /// The words of all packs, in the order in which they are read, and where each pack's begin.
    words: Vec<i32>,
    firsts: Vec<usize>,
}

impl<I: Instructions> Transposed<I> {
    /// # Safety
    /// The processor must have the instructions.
    pub unsafe fn new() -> Self {
        Self { cuts: Vec::new(), tested: 0, words: Vec::new(), firsts: Vec::new() }
    }
}

impl<I: Instructions> Kernel for Transposed<I> {
    fn shape(&self) -> Shape {
        Shape {
            pack: I::PACK,
            least_pack: LEAST_PACK,
            takes_whole_planes: false,
            cut_ns: I::CUT_NS,
            fetches_per_cut: I::FETCHES_PER_CUT,
        }
    }

    fn arrange(&mut self, packs: &[&[Slot]]) {
        self.tested = packs.iter().fold(0, |cuts, pack| cuts | 1 << (pack[0].depth - 1));
        self.words.clear();
        self.firsts.clear();
        for pack in packs {
            self.firsts.push(self.words.len());
            let (depth, count) = (pack[0].depth, pack[0].words.len() / pack[0].depth);
            for cut in 0..depth {
                pack.iter()
                    .for_each(|slot| self.words.extend_from_slice(&slot.words[cut * count..][..count]));
            }
            self.cuts.resize_with(self.cuts.len().max(depth), Zeroable::zeroed);
        }
    }

    fn load(&mut self, planes: &[Plane], group: usize, depth: usize, ahead: Ahead) {
        for (number, cut) in self.cuts[..depth].iter_mut().enumerate() {
            let plane = &planes[number / 2];
            let measures = (self.tested >> number & 1 == 1).then(|| &plane.measures.as_chunks().0[group]);
            let rows = Rows { lines: lines(plane, group), measures, half: number % 2 };
            // SAFETY: `self` proves that the processor has the instructions.
            unsafe { I::transpose(rows, cut, ahead.part(number, depth)) };
        }
    }

    #[inline]
    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        let (cuts, words) = (&self.cuts[..pack.slots[0].depth], &self.words[self.firsts[pack.number]..]);
        // SAFETY: as above.
        unsafe {
            match pack.slots.len() {
                6 if I::PACK >= 6 => I::test::<6>(cuts, words, pack, passing),
                5 if I::PACK >= 5 => I::test::<5>(cuts, words, pack, passing),
                4 => I::test::<4>(cuts, words, pack, passing),
                3 => I::test::<3>(cuts, words, pack, passing),
                2 => I::test::<2>(cuts, words, pack, passing),
                _ => I::test::<1>(cuts, words, pack, passing),
            }
        }
    }
}

//! The frame of the kernels that transpose a group once, so that a register has the same few dimensions of many rows.
//! A query's words are then broadcast, and no sum is spread over lanes.

use bytemuck::Zeroable;

use super::{Ahead, Kernel, Pack, Shape, lines};
use crate::planes::{GROUP_ROWS, Plane};
use crate::tiles::Line;

pub trait Instructions {
    /// So many queries are multiplied together, six at most.
    const PACK: usize;
    const CUT_NS: f32;
    const FETCHES_PER_CUT: usize;
    /// How many `Words` a plane of a group becomes.
    const PLANE_WORDS: usize;
    /// The same few dimensions of each row of a group.
    type Words: Zeroable;

    /// # Safety
    /// The processor must have the instructions.
    unsafe fn transpose(lines: &[Line; GROUP_ROWS], out: &mut [Self::Words], ahead: Ahead);

    /// [`Kernel::test`], for a pack of `N` slots.
    ///
    /// # Safety
    /// The processor must have the instructions.
    unsafe fn test<const N: usize>(words: &[Self::Words], pack: &Pack, passing: &mut [u64]);
}

/// The loaded group, a plane after another.
pub struct Transposed<I: Instructions>(Vec<I::Words>);

impl<I: Instructions> Transposed<I> {
    /// # Safety
    /// The processor must have the instructions.
    pub unsafe fn new() -> Self {
        Self(Vec::new())
    }
}

impl<I: Instructions> Kernel for Transposed<I> {
    fn shape(&self) -> Shape {
        Shape {
            pack: I::PACK,
            takes_whole_planes: false,
            cut_ns: I::CUT_NS,
            fetches_per_cut: I::FETCHES_PER_CUT,
        }
    }

    fn load(&mut self, planes: &[Plane], group: usize, ahead: Ahead) {
        self.0.resize_with(self.0.len().max(planes.len() * I::PLANE_WORDS), Zeroable::zeroed);
        for (number, (plane, words)) in planes.iter().zip(self.0.chunks_exact_mut(I::PLANE_WORDS)).enumerate()
        {
            // SAFETY: `self` proves that the processor has the instructions.
            unsafe { I::transpose(lines(plane, group), words, ahead.part(number, planes.len())) };
        }
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        // SAFETY: as above.
        unsafe {
            match pack.slots.len() {
                6 if I::PACK >= 6 => I::test::<6>(&self.0, pack, passing),
                5 if I::PACK >= 5 => I::test::<5>(&self.0, pack, passing),
                4 => I::test::<4>(&self.0, pack, passing),
                3 => I::test::<3>(&self.0, pack, passing),
                2 => I::test::<2>(&self.0, pack, passing),
                _ => I::test::<1>(&self.0, pack, passing),
            }
        }
    }
}

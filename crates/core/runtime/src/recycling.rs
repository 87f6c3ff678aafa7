//! An allocator that hands a thread's last freed blocks out again first.
//!
//! mimalloc goes through all the free blocks of a page before it reuses one, so each block that it hands out has
//! left the processor's cache. A search allocates over a thousand times, and most of those blocks are soon freed. Here
//! each thread keeps a short stack of blocks for each size, whose top is still in the cache.
//! `journal/around-the-scan.md` has the measurements.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::marker::PhantomData;
use std::ptr::{copy_nonoverlapping, null_mut};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Sizes are rounded up to a multiple of this, and from [`LAST_EVEN_BYTES`] on to one of four sizes for each
/// doubling. Those are mimalloc's own sizes, so the rounding wastes nothing more.
const ALIGNMENT: usize = 16;
const LAST_EVEN_BYTES: usize = 128;
const SIZES_PER_DOUBLING: usize = 4;
const EVEN_SIZES: usize = LAST_EVEN_BYTES / ALIGNMENT;
const LARGEST_BYTES: usize = 8 << 10;
const SIZES: usize = EVEN_SIZES + SIZES_PER_DOUBLING * (LARGEST_BYTES / LAST_EVEN_BYTES).ilog2() as usize;
/// A stack holds at most so many bytes and so many blocks. That is under 400 KiB for a thread.
const STACK_BYTES: usize = 16 << 10;
const STACK_BLOCKS: usize = 48;

static IS_STOPPED: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// It has no destructor, so reaching it costs nothing, and it can be used until the thread's very end.
    static STACKS: [Stack; SIZES] = const { [const { Stack::without_room() }; SIZES] };
    static KEEPER: Keeper = const { Keeper(Cell::new(None)) };
}

/// Wraps the allocator `A`. A process may use it with only one `A`, whose instances must all be the same allocator.
pub struct Recycling<A>(PhantomData<A>);

/// The first word of each block points to the next.
struct Stack {
    top: Cell<*mut u8>,
    room: Cell<usize>,
}

/// Frees a thread's blocks at its end, with this function. The stacks have no room before it is set.
struct Keeper(Cell<Option<Free>>);

type Free = unsafe fn(*mut u8, Layout);

/// One of the sizes that are kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Size(usize);

impl Size {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        let last = layout.size().wrapping_sub(1);
        if layout.align() > ALIGNMENT || last >= LARGEST_BYTES {
            return None;
        }
        let step = (last | (LAST_EVEN_BYTES / 2)).ilog2() - SIZES_PER_DOUBLING.ilog2();
        Some(Self(SIZES_PER_DOUBLING * (step - ALIGNMENT.ilog2()) as usize + (last >> step)))
    }

    #[inline]
    fn layout(self) -> Layout {
        let doublings = (self.0 / SIZES_PER_DOUBLING).saturating_sub(1);
        let bytes = ((self.0 + 1 - SIZES_PER_DOUBLING * doublings) * ALIGNMENT) << doublings;
        // SAFETY: the alignment is a power of two, and the size is at most `LARGEST_BYTES`.
        unsafe { Layout::from_size_align_unchecked(bytes, ALIGNMENT) }
    }
}

impl Stack {
    const fn without_room() -> Self {
        Self { top: Cell::new(null_mut()), room: Cell::new(0) }
    }

    #[inline]
    fn pop(&self) -> Option<*mut u8> {
        let block = Some(self.top.get()).filter(|top| !top.is_null())?;
        // SAFETY: `push` wrote this word, and nobody else has had the block since.
        self.top.set(unsafe { block.cast::<*mut u8>().read() });
        self.room.set(self.room.get() + 1);
        Some(block)
    }

    /// Returns false if there is no room.
    ///
    /// # Safety
    /// The caller must own the block, which must have the layout of the stack's size.
    #[inline]
    unsafe fn push(&self, block: *mut u8) -> bool {
        let Some(room) = self.room.get().checked_sub(1) else { return false };
        self.room.set(room);
        // SAFETY: every size has room for a pointer, and is aligned for one.
        unsafe { block.cast::<*mut u8>().write(self.top.replace(block)) };
        true
    }
}

impl Keeper {
    fn begin(&self, free: Free) {
        if self.0.replace(Some(free)).is_none() {
            let room = |size| (STACK_BYTES / Size(size).layout().size()).min(STACK_BLOCKS);
            STACKS.with(|stacks| stacks.iter().enumerate().for_each(|(size, it)| it.room.set(room(size))));
        }
    }

    fn end(&self) {
        let Some(free) = self.0.take() else { return };
        STACKS.with(|stacks| {
            for (size, stack) in stacks.iter().enumerate() {
                while let Some(block) = stack.pop() {
                    // SAFETY: every block on this stack came from the wrapped allocator with this layout.
                    unsafe { free(block, Size(size).layout()) }
                }
                stack.room.set(0);
            }
        });
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        self.end();
    }
}

/// Frees the blocks that this thread keeps. Each keeps a whole page of the wrapped allocator from being returned.
pub fn free_recycled_blocks() {
    _ = KEEPER.try_with(Keeper::end);
}

/// This thread keeps no blocks from now on, and nor does any that has yet to be started.
pub fn stop_recycling() {
    IS_STOPPED.store(true, Relaxed);
    free_recycled_blocks();
}

impl<A: GlobalAlloc + Default> Recycling<A> {
    pub const NEW: Self = Self(PhantomData);

    /// # Safety
    /// As for [`GlobalAlloc::dealloc`].
    unsafe fn free(block: *mut u8, layout: Layout) {
        // SAFETY: the caller vouches for both.
        unsafe { A::default().dealloc(block, layout) }
    }

    #[inline(never)]
    fn allocate_anew(size: Size) -> *mut u8 {
        if !IS_STOPPED.load(Relaxed) {
            _ = KEEPER.try_with(|keeper| keeper.begin(Self::free));
        }
        // SAFETY: no size is 0.
        unsafe { A::default().alloc(size.layout()) }
    }
}

// SAFETY: a block whose layout has a `Size` always comes from `A` and goes back to it with that size's layout, which
// is at least as large and as aligned. Any other is `A`'s business alone. A block is on one stack or has one owner.
unsafe impl<A: GlobalAlloc + Default> GlobalAlloc for Recycling<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match Size::of(layout) {
            Some(size) => STACKS.with(|it| it[size.0].pop()).unwrap_or_else(|| Self::allocate_anew(size)),
            // SAFETY: the caller vouches for the layout.
            None => unsafe { A::default().alloc(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller gives the block up, and it was allocated with the layout that it gets here.
        unsafe {
            match Size::of(layout) {
                Some(size) if STACKS.with(|stacks| stacks[size.0].push(block)) => {}
                size => Self::free(block, size.map_or(layout, Size::layout)),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller vouches for the layout, and a new block has at least its size.
        unsafe {
            if Size::of(layout).is_none() {
                return A::default().alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    unsafe fn realloc(&self, block: *mut u8, old: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the block and for both layouts. No more is copied than both blocks have.
        unsafe {
            let new = Layout::from_size_align_unchecked(bytes, old.align());
            match (Size::of(old), Size::of(new)) {
                (None, None) => A::default().realloc(block, old, bytes),
                (was, is) if was == is => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        copy_nonoverlapping(block, moved, old.size().min(bytes));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::alloc::System;
    use std::collections::BTreeMap;

    use parking_lot::Mutex;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The layout of each block that [`Strict`] has handed out.
    static LIVE: Mutex<BTreeMap<usize, Layout>> = Mutex::new(BTreeMap::new());
    const ALLOCATOR: Recycling<Strict> = Recycling::NEW;

    #[derive(Default)]
    struct Strict;

    // SAFETY: it passes each call on to the system's allocator.
    unsafe impl GlobalAlloc for Strict {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            // SAFETY: as above.
            let block = unsafe { System.alloc(layout) };
            LIVE.lock().insert(block.addr(), layout);
            block
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            assert_eq!(LIVE.lock().remove(&block.addr()), Some(layout));
            // SAFETY: as above.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn each_length_gets_the_least_size_that_holds_it() {
        let sizes = Vec::from_iter((0..SIZES).map(|size| Size(size).layout().size()));
        assert_eq!(
            (&sizes[6..13], sizes[SIZES - 1]),
            (&[112, 128, 160, 192, 224, 256, 320][..], LARGEST_BYTES)
        );
        for bytes in 1..2 * LARGEST_BYTES {
            let least = sizes.iter().position(|&size| size >= bytes).map(Size);
            assert_eq!(Size::of(Layout::from_size_align(bytes, 1).unwrap()), least, "{bytes} bytes");
        }
        assert_eq!(Size::of(Layout::from_size_align(64, 2 * ALIGNMENT).unwrap()), None);
    }

    /// Each block is filled with its own mark, so two that overlap would be noticed.
    fn churn(seed: u64) {
        let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let mut held = Vec::<(*mut u8, Layout, u8)>::new();
        for step in (0..20_000).rev() {
            let bytes = 1 + (rng.random_range(0..2 * LARGEST_BYTES) >> rng.random_range(0..12));
            // SAFETY: each block is used within its layout, and only until it is given back.
            unsafe {
                let has = |block: *mut u8, bytes, mark| (0..bytes).all(|at| block.add(at).read() == mark);
                let (block, layout) = if held.is_empty() || step / 1000 % 2 == 1 && rng.random_bool(0.7) {
                    let layout = Layout::from_size_align(bytes, 1 << rng.random_range(0..7)).unwrap();
                    let block = ALLOCATOR.alloc_zeroed(layout);
                    assert!(has(block, bytes, 0));
                    (block, layout)
                } else {
                    let (block, old, mark) = held.swap_remove(rng.random_range(0..held.len()));
                    assert!(has(block, old.size(), mark));
                    if rng.random_bool(0.7) {
                        ALLOCATOR.dealloc(block, old);
                        continue;
                    }
                    let moved = ALLOCATOR.realloc(block, old, bytes);
                    assert!(has(moved, old.size().min(bytes), mark));
                    (moved, Layout::from_size_align(bytes, old.align()).unwrap())
                };
                assert!(
                    block.addr().is_multiple_of(layout.align()) && LIVE.lock()[&block.addr()].size() >= bytes
                );
                block.write_bytes(step as u8, bytes);
                held.push((block, layout, step as u8));
            }
        }
        // SAFETY: they are all still held.
        held.into_iter().for_each(|(block, layout, _)| unsafe { ALLOCATOR.dealloc(block, layout) });
    }

    #[test]
    fn blocks_keep_their_bytes_and_all_go_back_when_asked_or_at_the_end_of_their_thread() {
        let kept_bytes = || LIVE.lock().values().map(Layout::size).sum::<usize>();
        let work = move || {
            churn(1);
            assert!((STACK_BYTES..400 << 10).contains(&kept_bytes()));
            free_recycled_blocks();
            assert_eq!(kept_bytes(), 0);
            churn(2);
            assert!(kept_bytes() > 0);
        };
        std::thread::spawn(work).join().unwrap();
        assert_eq!(kept_bytes(), 0);
        stop_recycling();
        churn(3);
        assert_eq!(kept_bytes(), 0);
    }
}

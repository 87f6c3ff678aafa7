//! AMX's tile instructions. Stable Rust has neither their intrinsics nor their detection, but `asm!` assembles them.
//! The compiler never uses a tile register, so one keeps its value from one block of assembly to the next.

use std::arch::asm;
use std::arch::x86_64::__cpuid_count;
use std::sync::LazyLock;

use super::tiled::{TILE_LINES, Tile, TileUnit, agrees_with_twin};
use crate::LINE_BYTES;

/// A tile multiplies 16 queries, however few there are. Fewer than this wait for memory with VNNI too.
pub const MIN_REQUESTS: usize = 5;

/// The first palette, with 16 lines of 64 bytes in each of the eight tiles.
static CONFIGURATION: [u8; 64] = {
    let mut bytes = [0; 64];
    bytes[0] = 1;
    let mut tile = 0;
    while tile < 8 {
        bytes[16 + 2 * tile] = LINE_BYTES as u8;
        bytes[48 + tile] = TILE_LINES as u8;
        tile += 1;
    }
    bytes
};

pub struct Amx(());

/// Whether the processor has AMX, the system lets this process use it, and the kernel's results with it are those
/// of its twin. That is found out once, when the first caller asks for an instruction set.
pub(crate) fn has_sound_amx() -> bool {
    static IS_SOUND: LazyLock<bool> = LazyLock::new(|| {
        const TILES_AND_BYTES: u32 = 0b11 << 24;
        crate::avx512::is_available()
            && __cpuid_count(7, 0).edx & TILES_AND_BYTES == TILES_AND_BYTES
            && ask_for_tiles()
            // SAFETY: the two conditions before this one are what it requires.
            && agrees_with_twin(unsafe { Amx::new() })
    });
    *IS_SOUND
}

/// Linux saves the tiles only for a process that has asked. It refuses if a signal stack is too small for them.
fn ask_for_tiles() -> bool {
    const ARCH_PRCTL: i64 = 158;
    const ARCH_REQ_XCOMP_PERM: u64 = 0x1023;
    const XFEATURE_XTILEDATA: u64 = 18;
    if !cfg!(target_os = "linux") {
        return false;
    }
    let status: i64;
    // SAFETY: this system call touches no memory of the process.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") ARCH_PRCTL => status, in("rdi") ARCH_REQ_XCOMP_PERM, in("rsi") XFEATURE_XTILEDATA,
            out("rcx") _, out("r11") _, options(nostack),
        );
    }
    status == 0
}

impl Amx {
    /// # Safety
    /// The processor must have AMX for bytes, and the system must have granted its tiles.
    pub unsafe fn new() -> Self {
        Self(())
    }
}

impl TileUnit for Amx {
    #[inline(always)]
    fn configure(&mut self) {
        // SAFETY: `self` proves that the process may use tiles, and the configuration has its 64 bytes.
        unsafe {
            asm!("ldtilecfg [{}]", in(reg) &CONFIGURATION, options(readonly, nostack, preserves_flags))
        };
    }

    #[inline(always)]
    fn release(&mut self) {
        // SAFETY: it changes only the tiles.
        unsafe { asm!("tilerelease", options(nomem, nostack, preserves_flags)) };
    }

    #[inline(always)]
    fn zero<const TILE: usize>(&mut self) {
        // SAFETY: as above.
        unsafe { asm!("tilezero tmm{}", const TILE, options(nomem, nostack, preserves_flags)) };
    }

    #[inline(always)]
    fn load<const TILE: usize>(&mut self, from: &Tile) {
        // SAFETY: it reads as many lines as were configured, which `from` has.
        unsafe {
            asm!(
                "tileloadd tmm{}, [{} + {} * 1]",
                const TILE, in(reg) from, in(reg) LINE_BYTES, options(readonly, nostack, preserves_flags),
            );
        }
    }

    #[inline(always)]
    fn store<const TILE: usize>(&mut self, to: &mut Tile) {
        // SAFETY: it writes as many lines as were configured, which `to` has.
        unsafe {
            asm!(
                "tilestored [{} + {} * 1], tmm{}",
                in(reg) to, in(reg) LINE_BYTES, const TILE, options(nostack, preserves_flags),
            );
        }
    }

    #[inline(always)]
    fn multiply<const SUMS: usize, const ROWS: usize, const QUERIES: usize>(&mut self) {
        // SAFETY: it changes only a tile.
        unsafe {
            asm!(
                "tdpbusd tmm{}, tmm{}, tmm{}",
                const SUMS, const ROWS, const QUERIES, options(nomem, nostack, preserves_flags),
            );
        }
    }
}

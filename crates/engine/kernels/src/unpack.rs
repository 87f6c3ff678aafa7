//! Decodes bit-packed integers, sixteen at a time, with AVX-512.
//!
//! Each value is stored less 1, in `width` bits, with the low bits first. Fewer than 128 values lie end to end. Exactly
//! 128 are dealt in turn to four streams, whose 32-bit words alternate, as the crate `bitpacking` has it for SSE.

use crate::Isa;

impl Isa {
    /// Decodes as many values as `values` has room for, at most 128. If there is a `total`, it writes the running
    /// totals from that instead, which wrap around. Returns false, and does nothing, if this instruction set has no kernel for the width.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub fn unpack_positive(self, packed: &[u8], width: u8, total: Option<u32>, values: &mut [u32]) -> bool {
        #[cfg(target_arch = "x86_64")]
        if !matches!(self.0, crate::Kind::Avx2 | crate::Kind::Portable) && width <= avx512::MAX_WIDTH {
            // SAFETY: `available` saw the features of AVX-512 before it made any other `self`.
            unsafe {
                match total {
                    Some(total) => avx512::unpack::<true>(packed, width.into(), total, values),
                    None => avx512::unpack::<false>(packed, width.into(), 0, values),
                }
            }
            return true;
        }
        false
    }
}

#[cfg(target_arch = "x86_64")]
mod avx512 {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    /// Sixteen values of this width always lie within one register's bytes, with the words that follow theirs.
    pub const MAX_WIDTH: u8 = 20;
    const FULL: usize = 128;
    const LANES: usize = 16;

    #[target_feature(enable = "avx512f,avx512bw,bmi2")]
    pub fn unpack<const SUMS: bool>(packed: &[u8], width: u32, total: u32, values: &mut [u32]) {
        let mut total = _mm512_set1_epi32(total as i32);
        let mut finish = |values| if SUMS { running_totals(values, &mut total) } else { values };
        if let Ok(values) = <&mut [u32; FULL]>::try_from(&mut *values) {
            for (step, values) in (0..).zip(values.as_chunks_mut::<LANES>().0) {
                *values = cast(finish(sixteen::<4>(packed, width, step)));
            }
            return;
        }
        for (step, values) in (0..).zip(values.chunks_mut(LANES)) {
            let (room, result) =
                (_bzhi_u32(u32::MAX, values.len() as u32) as u16, finish(sixteen::<1>(packed, width, step)));
            // SAFETY: the mask covers only the lanes that `values` has.
            unsafe { _mm512_mask_storeu_epi32(values.as_mut_ptr().cast(), room, result) };
        }
    }

    /// The values from the `16 * step`-th on.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,bmi2")]
    fn sixteen<const STREAMS: u32>(packed: &[u8], width: u32, step: u32) -> __m512i {
        let splat = |value: u32| _mm512_set1_epi32(value as i32);
        let lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
        let (log_streams, stream) = (splat(STREAMS.ilog2()), _mm512_and_si512(lanes, splat(STREAMS - 1)));
        let passed_bits = step * (LANES as u32 / STREAMS) * width;
        let words = load(packed, (passed_bits / 32 * STREAMS * 4) as usize);
        let bit = _mm512_mullo_epi16(_mm512_srlv_epi32(lanes, log_streams), splat(width));
        let bit = _mm512_add_epi32(bit, splat(passed_bits % 32));
        let word = _mm512_or_si512(_mm512_sllv_epi32(_mm512_srli_epi32::<5>(bit), log_streams), stream);
        let shift = _mm512_and_si512(bit, splat(31));
        let low = _mm512_srlv_epi32(_mm512_permutexvar_epi32(word, words), shift);
        let next = _mm512_permutexvar_epi32(_mm512_add_epi32(word, splat(STREAMS)), words);
        let high = _mm512_sllv_epi32(next, _mm512_sub_epi32(splat(32), shift));
        _mm512_add_epi32(_mm512_and_si512(_mm512_or_si512(low, high), splat((1 << width) - 1)), splat(1))
    }

    /// The 64 bytes from `start` on, with zeros past the end.
    #[inline]
    #[target_feature(enable = "avx512f,avx512bw,bmi2")]
    fn load(bytes: &[u8], start: usize) -> __m512i {
        if let Some(line) = bytes.get(start..start + 64) {
            return bytemuck::pod_read_unaligned(line);
        }
        let rest = &bytes[start..];
        // SAFETY: the mask covers only the bytes that `rest` has.
        unsafe { _mm512_maskz_loadu_epi8(_bzhi_u64(u64::MAX, rest.len() as u32), rest.as_ptr().cast()) }
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn running_totals(values: __m512i, total: &mut __m512i) -> __m512i {
        let zero = _mm512_setzero_si512();
        let sums = _mm512_add_epi32(values, _mm512_alignr_epi32::<15>(values, zero));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
        let sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
        let next = _mm512_add_epi32(*total, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
        _mm512_add_epi32(std::mem::replace(total, next), sums)
    }
}

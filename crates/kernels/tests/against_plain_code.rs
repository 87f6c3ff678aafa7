//! Every instruction set of this processor against the obvious loop.

use std::panic::{AssertUnwindSafe, catch_unwind};

use proptest::collection::vec;
use proptest::prelude::*;
use tideline_kernels::{Isa, LINE_BYTES, MAX_CODE_BYTES, READ_ROWS};
use tideline_model::{Score, score};

const ROWS: usize = 9;

fn check_code_dots(codes: &[u8], rows: &[u32], queries: &[&[i8]]) {
    let dot = |query: &[i8], row: u32| -> i64 {
        let row = &codes[row as usize * query.len()..];
        query.iter().zip(row).map(|(&q, &x)| i64::from(q) * i64::from(x)).sum()
    };
    let expected: Vec<i64> =
        queries.iter().flat_map(|query| rows.iter().map(|&row| dot(query, row))).collect();
    let is_small = |pair: &[i8]| (i32::from(pair[0]) + i32::from(pair[1])).abs() <= 128;
    let has_small_pairs = queries.iter().all(|query| query.chunks(2).all(is_small));
    for isa in Isa::available() {
        let mut sums = vec![7; expected.len()];
        if isa.limits_pairs() && !has_small_pairs {
            let refused = AssertUnwindSafe(|| isa.code_dots(codes, rows, rows, queries, &mut sums));
            assert!(catch_unwind(refused).is_err());
            continue;
        }
        isa.code_dots(codes, rows, rows, queries, &mut sums);
        assert_eq!(sums.into_iter().map(i64::from).collect::<Vec<_>>(), expected, "{isa:?}");
    }
}

/// Sizes far apart, so that any other order of additions rounds differently.
fn component() -> impl Strategy<Value = f32> {
    prop_oneof![
        4 => (-1.0f32..1.0, -20..20).prop_map(|(x, exponent)| x * 2f32.powi(exponent)),
        1 => prop::sample::select(vec![0.0, -0.0, 1e12, -1e12, 1e-45, f32::MIN_POSITIVE]),
    ]
}

/// One for each row that is read. The last has any bits, as a forged file may.
fn components() -> impl Strategy<Value = [f32; READ_ROWS]> {
    (component(), component(), component(), any::<u32>().prop_map(f32::from_bits)).prop_map(Into::into)
}

proptest! {
    #[test]
    fn code_dots_are_exact_for_any_rows_and_alignment(
        bytes in vec(any::<u8>(), (ROWS * 3 + 1) * LINE_BYTES),
        queries in vec(vec(any::<i8>(), 3 * LINE_BYTES), 0..15),
        rows in vec(0..ROWS as u32, 0..20),
        lines in 1..=3usize,
        offset in 0..LINE_BYTES,
    ) {
        let halved = queries.iter().map(|query| query.iter().map(|code| code / 2).collect()).collect();
        for queries in [queries, halved] {
            let queries: Vec<&[i8]> = queries.iter().map(|query| &query[..lines * LINE_BYTES]).collect();
            check_code_dots(&bytes[offset..][..ROWS * lines * LINE_BYTES], &rows, &queries);
        }
    }

    #[test]
    fn reaching_visits_the_values_from_the_least_up(values in vec(component(), 60..200), place in 0..60usize) {
        let expected: Vec<usize> = (0..values.len()).filter(|&i| values[i] >= values[place]).collect();
        for isa in Isa::available() {
            let mut visited = Vec::new();
            isa.reaching(&values, values[place], |i| visited.push(i));
            prop_assert_eq!(&visited, &expected, "{:?}", isa);
        }
    }

    #[test]
    fn a_reading_has_the_dot_checksum_and_largest_size_of_its_row(
        columns in vec((component(), components()), 0..100),
        offset in 0..LINE_BYTES,
    ) {
        let query: Vec<f32> = columns.iter().map(|column| column.0).collect();
        let rows: [Vec<f32>; READ_ROWS] = std::array::from_fn(|i| columns.iter().map(|it| it.1[i]).collect());
        let padded = rows.each_ref().map(|row| [&vec![0; offset], bytemuck::cast_slice(row)].concat());
        let bytes = padded.each_ref().map(|row| &row[offset..]);
        for isa in Isa::available() {
            for (row, reading) in rows.iter().zip(isa.read_rows(&query, bytes, bytes)) {
                let dot = isa.exact_dot(&query, row);
                prop_assert!(reading.dot.to_bits() == dot.to_bits() || dot.is_nan(), "{:?}", isa);
                prop_assert_eq!(reading.checksum, crc32fast::hash(bytemuck::cast_slice(row)), "{:?}", isa);
                let largest = row.iter().map(|x| x.abs()).max_by(f32::total_cmp).unwrap_or(0.0);
                prop_assert_eq!(reading.largest.to_bits(), largest.to_bits(), "{:?}", isa);
            }
        }
    }

    #[test]
    fn the_exact_dot_has_the_score_s_bits(pairs in vec((component(), component()), 0..100)) {
        let (mut a, mut b): (Vec<f32>, Vec<f32>) = pairs.into_iter().unzip();
        // With the sum's own `f32` taken off, the score shows the low bits of the `f64`.
        for _ in 0..2 {
            let expected = score::vector(&a, &b);
            for isa in Isa::available() {
                prop_assert_eq!(Score::new(isa.exact_dot(&a, &b) as f32), expected, "{:?}", isa);
            }
            a.push(expected.value());
            b.push(-1.0);
        }
    }
}

#[test]
fn the_largest_products_neither_saturate_nor_overflow() {
    let codes = [[255, 255], [0, 0], [255, 0]].map(|pair| pair.repeat(MAX_CODE_BYTES / 2)).concat();
    for pair in [[-128, -128], [127, 127], [127, 1], [127, 2], [-128, 0], [-128, -1], [-128, 127]] {
        check_code_dots(&codes, &[0, 1, 2], &[&pair.repeat(MAX_CODE_BYTES / 2)]);
    }
}

#[test]
#[should_panic = "out of range"]
fn a_row_outside_the_codes_is_never_read() {
    Isa::best().code_dots(&[0; LINE_BYTES], &[1], &[], &[&[0; LINE_BYTES]], &mut [0]);
}

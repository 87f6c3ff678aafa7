//! Every instruction set of this processor against the obvious loop.

use proptest::collection::vec;
use proptest::prelude::*;
use tideline_kernels::{CODE_BIAS, Isa, LINE_BYTES, MAX_CODE_BYTES, Matrix, Multiplier, Query, READ_ROWS};
use tideline_model::{Score, score};

const ROWS: usize = 9;

fn check_sums(codes: &[u8], rows: &[u32], queries: &[&[f32]]) {
    for isa in Isa::available() {
        let mut integers: Vec<Vec<f32>> = queries.iter().map(|query| query.to_vec()).collect();
        let (coded, units): (Vec<_>, Vec<_>) = integers.iter_mut().map(|it| Query::near(isa, it)).unzip();
        let mut multiplier = Multiplier::new(isa);
        // What an earlier call leaves behind must not matter.
        for (coded, rows) in
            [(coded.iter().rev().take(5).collect::<Vec<_>>(), &[0][..]), (coded.iter().collect(), rows)]
        {
            multiplier.load(&coded);
            multiplier.multiply(codes, rows, rows);
        }
        for (place, integers) in integers.iter().enumerate() {
            let dot = |&row: &u32| -> i64 {
                let row = codes[row as usize * integers.len()..]
                    .iter()
                    .map(|&x| i64::from(x) - i64::from(CODE_BIAS));
                integers.iter().zip(row).map(|(&q, x)| q as i64 * x).sum()
            };
            let sums: Vec<i64> = multiplier.sums(place).iter().map(|&sum| sum.into()).collect();
            assert_eq!(sums, rows.iter().map(dot).collect::<Vec<_>>(), "{isa:?}");
            let is_near = |(&integer, value): (&f32, &f32)| {
                integer.fract() == 0.0 && (integer * units[place] - value).abs() < 0.07
            };
            assert!(integers.iter().zip(queries[place]).all(is_near), "{isa:?}");
        }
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
    fn sums_are_exact_for_any_rows_and_alignment(
        bytes in vec(any::<u8>(), (ROWS * 5 + 1) * LINE_BYTES),
        queries in vec(vec(-1.0f32..=1.0, 5 * LINE_BYTES), 0..70),
        rows in vec(0..ROWS as u32, 0..140),
        lines in 1..=5usize,
        offset in 0..LINE_BYTES,
    ) {
        let queries: Vec<&[f32]> = queries.iter().map(|query| &query[..lines * LINE_BYTES]).collect();
        check_sums(&bytes[offset..][..ROWS * lines * LINE_BYTES], &rows, &queries);
    }

    #[test]
    fn no_lane_overflows_on_the_rows_that_follow_a_query_s_signs(
        query in vec(prop_oneof![-1.0f32..=1.0, 0.0f32..=1.0, component().prop_map(|x| x.clamp(-1.0, 1.0))], 3 * LINE_BYTES),
    ) {
        check_worst_rows(&query);
    }

    #[test]
    fn one_row_s_dot_is_exact(pairs in vec((any::<u8>(), any::<i16>()), 3 * LINE_BYTES)) {
        let expected: i32 = pairs.iter().map(|&(x, q)| (i32::from(x) - i32::from(CODE_BIAS)) * i32::from(q)).sum();
        let (codes, query): (Vec<u8>, Vec<i16>) = pairs.into_iter().unzip();
        for isa in Isa::available() {
            prop_assert_eq!(isa.code_dot(&codes, &query), expected, "{:?}", isa);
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
            let mut copies = vec![1.0; rows.len() * query.len()];
            let checks = isa.copy_rows(bytes, bytes, &mut copies);
            prop_assert_eq!(bytemuck::cast_slice::<_, u8>(&copies), bytes.concat(), "{:?}", isa);
            for ((row, reading), of_copy) in rows.iter().zip(isa.read_rows(&query, bytes, bytes)).zip(checks) {
                let dot = isa.exact_dot(&query, row);
                prop_assert!(reading.dot.to_bits() == dot.to_bits() || dot.is_nan(), "{:?}", isa);
                let largest = row.iter().map(|x| x.abs()).max_by(f32::total_cmp).unwrap_or(0.0);
                for check in [reading.check, of_copy] {
                    prop_assert_eq!(check.checksum, crc32fast::hash(bytemuck::cast_slice(row)), "{:?}", isa);
                    prop_assert_eq!(check.largest.to_bits(), largest.to_bits(), "{:?}", isa);
                }
            }
        }
    }

    #[test]
    fn a_row_is_scored_for_many_queries_as_for_each(values in vec(component(), 1..800), length in 1..80usize) {
        let vectors = Vec::from_iter(values.chunks_exact(length.min(values.len())));
        for isa in Isa::available() {
            let mut dots = Vec::new();
            isa.exact_dots(vectors[0], &vectors, &[], |dot| dots.push(dot.to_bits()));
            prop_assert_eq!(dots, Vec::from_iter(vectors.iter().map(|it| isa.exact_dot(it, vectors[0]).to_bits())));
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

fn check_worst_rows(query: &[f32]) {
    let row =
        |positive, negative| query.iter().map(move |&value| if value > 0.0 { positive } else { negative });
    let codes: Vec<u8> = [row(255, 0), row(0, 255), row(255, 255), row(0, 0)].into_iter().flatten().collect();
    check_sums(&codes, &[0, 1, 2, 3], &[query]);
}

#[test]
fn the_largest_products_of_the_longest_rows_are_exact_for_many_queries() {
    let codes = [[u8::MAX; MAX_CODE_BYTES], [0; MAX_CODE_BYTES]].concat();
    let queries: [&[f32]; 2] = [&[1.0; MAX_CODE_BYTES], &[-1.0; MAX_CODE_BYTES]];
    check_sums(&codes, &[0, 1], &queries.repeat(17));
}

#[test]
fn the_largest_products_neither_saturate_nor_overflow() {
    for lines in 1..=MAX_CODE_BYTES / LINE_BYTES {
        for pair in [[1.0, 1.0], [-1.0, -1.0], [1.0, -1.0], [1.0, 0.0], [0.0, 0.0], [1e-40, 0.0]] {
            check_worst_rows(&pair.repeat(lines * LINE_BYTES / 2));
        }
    }
}

/// With a step a little too small, fifteen codes of 7.5 and one of 8.5 would be rounded to 129 in all.
/// The first run sets the scale, so that the second tries every step.
#[test]
fn no_lane_overflows_when_all_its_codes_are_rounded_up() {
    for size in (-3000..=3000).map(|size| size as f32 / 3000.0) {
        let mut run = [size * 7.5 / 8.5; 2 * LINE_BYTES];
        run[0] = size;
        check_worst_rows(&[[1.0; 2 * LINE_BYTES], run].concat());
    }
}

#[test]
#[should_panic = "out of range"]
fn a_row_outside_the_codes_is_never_read() {
    check_sums(&[0; LINE_BYTES], &[1], &[&[0.0; LINE_BYTES]]);
}

proptest! {
    #[test]
    fn a_matrix_product_of_small_integers_is_exact(entries in vec(-100..=100i8, 128 * 192), vectors in vec(-100..=100i8, 128 * 15), count in 0..15usize) {
        const SHAPE: [usize; 2] = [128, 192];
        let [entries, vectors] = [&entries[..], &vectors[..count * SHAPE[0]]].map(|it| Vec::from_iter(it.iter().copied().map(f32::from)));
        let total = |vector: &[f32], column| -> f32 {
            vector.iter().enumerate().map(|(row, x)| x * entries[Matrix::place(SHAPE[0], row, column)]).sum()
        };
        let columns = |vector| (0..SHAPE[1]).map(move |column| 1.0 + total(vector, column));
        let expected: Vec<f32> = vectors.chunks(SHAPE[0]).flat_map(columns).collect();
        for isa in Isa::available() {
            let mut totals = vec![1.0; count * SHAPE[1]];
            Matrix::new(SHAPE[0], &entries).add_products(isa, &vectors, &mut totals);
            prop_assert_eq!(&totals, &expected, "{:?}", isa);
        }
    }
}

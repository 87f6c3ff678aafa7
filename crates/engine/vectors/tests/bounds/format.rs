//! Files hold these bytes, so a change here needs a new version of the format.

use bytes::Bytes;
use tideline_kernels::Isa;
use tideline_model::{Digest, ErrorCode};
use tideline_vectors::{BLOCK_ROWS, Codes};

use crate::harness::{Row, check, code_query, encode, identity, rough_uppers};

fn rows(count: usize) -> Vec<Row> {
    let vector = |n: usize| (0..70).map(|i| ((n * 31 + i * i) % 97) as f32 - 30.5).collect();
    (0..count).map(|n| (!n.is_multiple_of(5)).then(|| vector(n))).collect()
}

/// The identity is the same on every processor, as a fitted basis is not.
#[test]
fn the_format_is_frozen() {
    let digests = [None, Some(&identity(70))].map(|basis| Digest::of(&encode(70, &rows(300), basis)));
    assert_eq!(format!("{digests:?}"), "[5b0cd8dfe67b, 97b1645e62cf]");
}

#[test]
fn codes_of_version_1_still_bound_their_scores() {
    let bytes = Bytes::copy_from_slice(include_bytes!("codes-of-version-1.bin"));
    let codes = Codes::read(&bytes, 70, 20).unwrap();
    let queries: Vec<_> = rows(30).into_iter().flatten().collect();
    assert!(codes.is_well_formed());
    check(&codes, &rows(20), &queries, "version 1");
}

#[test]
fn a_document_without_a_vector_takes_no_row() {
    let mut rows = vec![None; 2 * BLOCK_ROWS as usize];
    rows[7] = Some(vec![1.0; 8192]);
    assert!(encode(8192, &rows, None).len() < 3 * rows.len() + 5 * 8192);
}

#[test]
fn codes_of_the_wrong_length_are_corrupt() {
    for basis in [None, Some(&identity(3))] {
        let bytes = Bytes::from(encode(3, &[Some(vec![1.0, 2.0, 3.0])], basis));
        let cut = (0..bytes.len()).map(|length| (bytes.slice(..length), 1));
        for (bytes, documents) in cut.chain([(bytes.clone(), 2), (bytes.clone(), 0)]) {
            let error = Codes::read(&bytes, 3, documents).err();
            assert_eq!(error.map(|error| error.code), Some(ErrorCode::CorruptData));
        }
    }
}

/// The file's checksum is no defence against a forger.
#[test]
fn forged_codes_are_refused_or_do_no_harm() {
    let rows = rows(20);
    let bytes = encode(70, &rows, Some(&identity(70)));
    let in_matrix = 1280..128 * 128;
    for place in (0..bytes.len()).step_by(4).filter(|place| !in_matrix.contains(place)) {
        for word in [f32::NAN, f32::MAX, -1.0, 1e16, f32::from_bits(19)] {
            let mut forged = bytes.clone();
            forged[place..place + 4].copy_from_slice(&word.to_le_bytes());
            let Ok(codes) = Codes::read(&forged.into(), 70, 20) else { continue };
            if codes.is_well_formed() {
                assert_no_nan(&codes, rows.len());
            }
        }
    }
}

fn assert_no_nan(codes: &Codes, rows: usize) {
    let isa = Isa::best();
    let block = codes.block(0);
    let coded_queries = [code_query(isa, block, &[1e12; 70])];
    let close = (0..rows as u32).flat_map(|row| block.close_bounds(&coded_queries[0], row));
    assert!(close.chain(rough_uppers(isa, block, rows, &coded_queries).concat()).all(f32::is_finite));
}

//! Files hold these bytes, so a change here needs a new version of the format.

use bytes::Bytes;
use tideline_kernels::Isa;
use tideline_model::{Digest, ErrorCode};
use tideline_vectors::{BLOCK_ROWS, Codes, Head, PlaneBytes, Planes};

use crate::harness::{Row, check, code_query, encode, identity, rough_uppers};

fn rows(count: usize) -> Vec<Row> {
    let vector = |n: usize| (0..70).map(|i| ((n * 31 + i * i) % 97) as f32 - 30.5).collect();
    (0..count).map(|n| (!n.is_multiple_of(5)).then(|| vector(n))).collect()
}

/// The identity is the same on every processor, as a fitted basis is not.
#[test]
fn the_format_is_frozen() {
    let digests = [None, Some(&identity(70, &rows(300)))].map(|basis| {
        let (mut bytes, planes) = encode(70, &rows(300), basis);
        planes.iter().for_each(|plane| bytes.extend(plane.codes.iter().chain(&plane.measures)));
        Digest::of(&bytes)
    });
    assert_eq!(format!("{digests:?}"), "[5b0cd8dfe67b, de694e6bd901]");
}

#[test]
fn codes_of_version_1_still_bound_their_scores() {
    let bytes = Bytes::copy_from_slice(include_bytes!("codes-of-version-1.bin"));
    let codes = Codes::read(&bytes, Planes::default(), 70, 20).unwrap();
    let queries: Vec<_> = rows(30).into_iter().flatten().collect();
    assert!(codes.is_well_formed());
    check(&codes, &rows(20), &queries, "version 1");
}

/// The rows that release 0.6.0 made `prefix-codes.bin` of. One is far longer than the others.
fn prefix_rows() -> Vec<Row> {
    let value = |n: usize, i: usize| (((n * 31 + i * i * (n % 7 + 1)) % 97) as f32 - 30.5) / (1 + i) as f32;
    let vector = |n| (0..128).map(|i| value(n, i) * if n == 77 { 1e9 } else { 1.0 }).collect();
    (0..300usize).map(|n| (!n.is_multiple_of(5)).then(|| vector(n))).collect()
}

#[test]
fn prefix_codes_still_bound_their_scores() {
    let (bytes, rows) = (include_bytes!("prefix-codes.bin").to_vec(), prefix_rows());
    assert!(
        Head::has_prefix_codes(&bytes) && !Head::has_prefix_codes(&encode(3, &[], Some(&identity(3, &[]))).0)
    );
    let mut asked = Vec::new();
    let codes = Codes::from_prefix_codes(&bytes, 128, 300, |document| {
        asked.push(document);
        Ok(rows[document as usize].clone().unwrap())
    });
    let codes = codes.unwrap();
    assert!(codes.is_well_formed() && codes.basis().unwrap().is_converted() && asked == [77]);
    check(&codes, &rows, &Vec::from_iter(rows.iter().flatten().take(70).cloned()), "prefix codes");
}

#[test]
fn forged_prefix_codes_are_refused_or_do_no_harm() {
    let bytes = include_bytes!("prefix-codes.bin");
    let blocks = Head::length(bytes)..bytes.len();
    for place in blocks.clone().step_by(1088 + 64).chain((blocks.end - 1200..blocks.end).step_by(64)) {
        for word in [f32::NAN, 1e16] {
            let mut forged = bytes.to_vec();
            forged[place..place + 4].copy_from_slice(&word.to_le_bytes());
            let codes = Codes::from_prefix_codes(&forged, 128, 300, |_| Ok(vec![1.0; 128]));
            codes
                .iter()
                .filter(|codes| codes.is_well_formed())
                .for_each(|codes| assert_no_nan(codes, 128, 300));
        }
    }
}

#[test]
fn missing_or_short_planes_are_corrupt() {
    let (bytes, planes) = encode(70, &rows(100), Some(&identity(70, &rows(100))));
    let short: Vec<PlaneBytes> = planes.iter().map(|plane| plane.slice(0..64).unwrap()).collect();
    for planes in [Vec::new(), planes[..1].to_vec(), short, [&planes[..]; 2].concat()] {
        let error = Codes::read(&bytes.clone().into(), Planes::all(planes), 70, 100).err();
        assert_eq!(error.map(|error| error.code), Some(ErrorCode::CorruptData));
    }
}

#[test]
fn a_document_without_a_vector_takes_no_row() {
    let mut rows = vec![None; 2 * BLOCK_ROWS as usize];
    rows[7] = Some(vec![1.0; 8192]);
    assert!(encode(8192, &rows, None).0.len() < 3 * rows.len() + 5 * 8192);
}

#[test]
fn codes_of_the_wrong_length_are_corrupt() {
    for basis in [None, Some(&identity(3, &[]))] {
        let (bytes, planes) = encode(3, &[Some(vec![1.0, 2.0, 3.0])], basis);
        let bytes = Bytes::from(bytes);
        let cut = (0..bytes.len()).map(|length| (bytes.slice(..length), 1));
        for (bytes, documents) in cut.chain([(bytes.clone(), 2), (bytes.clone(), 0)]) {
            let error = Codes::read(&bytes, Planes::all(planes.clone()), 3, documents).err();
            assert_eq!(error.map(|error| error.code), Some(ErrorCode::CorruptData));
        }
    }
}

/// The file's checksum is no defence against a forger.
#[test]
fn forged_codes_are_refused_or_do_no_harm() {
    let mut rows = rows(20);
    let basis = identity(70, &rows);
    rows[3] = Some(vec![1e6; 70]);
    let (bytes, planes) = encode(70, &rows, Some(&basis));
    let in_matrix = 1280..128 * 128;
    for place in (0..bytes.len()).step_by(4).filter(|place| !in_matrix.contains(place)) {
        for word in [f32::NAN, f32::MAX, -1.0, 1e16, f32::from_bits(19)] {
            let mut forged = bytes.clone();
            forged[place..place + 4].copy_from_slice(&word.to_le_bytes());
            let Ok(codes) = Codes::read(&forged.into(), Planes::all(planes.clone()), 70, 20) else {
                continue;
            };
            if codes.is_well_formed() {
                assert_no_nan(&codes, 70, rows.len());
            }
        }
    }
}

fn assert_no_nan(codes: &Codes, dimensions: usize, rows: usize) {
    let isa = Isa::best();
    let block = codes.block(0);
    let coded_queries = [code_query(isa, block, &vec![1e12; dimensions])];
    let close = (0..rows as u32).flat_map(|row| block.close_bounds(&coded_queries[0], row));
    assert!(
        close.chain(rough_uppers(isa, block, rows, &coded_queries).concat()).all(|bound| !bound.is_nan())
    );
}

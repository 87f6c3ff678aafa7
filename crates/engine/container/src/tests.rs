use tideline_model::{Digest, ErrorCode, Result};
use tideline_runtime::OpenFile;

use crate::{Cursor, FORMAT_1_SECTIONS, Format, Layout, Lookup, Section, Sections};

const PAGE_BYTES: usize = 32;
const LENGTHS: [usize; 5] = [200, 0, 1, PAGE_BYTES, 3 * PAGE_BYTES];

fn content(length: usize) -> Vec<u8> {
    (0..length).map(|place| (place * 7 + length) as u8).collect()
}

fn written(format: Format) -> (Vec<u8>, Option<Digest>) {
    let (mut layout, mut file) = (Layout::new(format), Vec::new());
    for (name, length) in FORMAT_1_SECTIONS.into_iter().zip(LENGTHS) {
        layout.set_page_bytes(PAGE_BYTES);
        content(length).chunks(23).for_each(|piece| layout.push(piece));
        file.extend(content(length));
        file.extend(layout.end_section(name));
    }
    let (end, directory) = layout.finish();
    ([file, end].concat(), directory)
}

fn open(file: &[u8], directory: Option<Digest>) -> Result<Sections> {
    Sections::open(&OpenFile::in_memory(file.to_vec().into()), "the file", directory)
}

/// Reads every section in every way. It panics on wrong bytes, and returns the first error.
fn read_everything(sections: &Sections, step: usize) -> Result<()> {
    for (name, length) in FORMAT_1_SECTIONS.into_iter().zip(LENGTHS) {
        let (expected, section) = (content(length), sections.get(name).cloned().unwrap_or_default());
        let mut cursor = Cursor::new(sections.get(name));
        let starts = (0..=length).step_by(step);
        for range in starts.flat_map(|start| (start..=length).step_by(step).map(move |end| start..end)) {
            assert_eq!(cursor.read(range.clone())?, &expected[range.clone()]);
            assert_eq!(section.read(range.clone())?, expected[range.clone()]);
            let got = match section.get(range.clone())? {
                Lookup::Ready(bytes) => bytes,
                Lookup::Wanted(wanted) => {
                    let read = wanted.file().read(wanted.range());
                    wanted.check(read)?
                }
            };
            assert_eq!(got, expected[range]);
        }
        assert_eq!(sections.read(name)?, expected);
        assert!(section.read(0..length + 1).is_err() && cursor.read(length..length + 1).is_err());
    }
    Ok(())
}

#[test]
fn every_range_reads_back_whether_or_not_its_section_is_pinned() {
    for (file, directory) in [Format::One, Format::Two].map(written) {
        let sections = open(&file, directory).unwrap();
        read_everything(&sections, 1).unwrap();
        assert!(
            sections
                .iter()
                .all(|(_, it)| it.pinned().is_none() && it.pin().unwrap().as_ptr().addr() % 64 == 0)
        );
        read_everything(&sections, 1).unwrap();
        sections.iter().for_each(|(_, section)| section.release());
        assert!(sections.iter().all(|(_, section)| section.heap_bytes() == 0));
    }
}

#[test]
fn a_flipped_bit_is_refused_unless_it_is_padding() {
    for (file, directory) in [Format::One, Format::Two].map(written) {
        for bit in 0..8 * file.len() {
            let mut damaged = file.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            match open(&damaged, directory).and_then(|sections| read_everything(&sections, 41)) {
                Ok(()) => assert_eq!(file[bit / 8], 0),
                Err(error) => assert_eq!(error.code, ErrorCode::CorruptData),
            }
        }
    }
}

#[test]
fn damage_spoils_only_its_own_page_and_the_error_names_it() {
    let (mut file, directory) = written(Format::Two);
    file[70] ^= 1;
    let sections = open(&file, directory).unwrap();
    let section = sections.require("vectors").unwrap();
    assert!(section.read(0..64).is_ok() && section.read(96..200).is_ok());
    let message = section.read(60..65).unwrap_err().message;
    assert_eq!(message, "the file: section \"vectors\": checksum mismatch in bytes 64..96 of the file");
}

#[test]
fn a_file_that_is_cut_short_or_is_another_does_not_open() {
    for (file, directory) in [Format::One, Format::Two].map(written) {
        assert!((0..file.len()).all(|length| open(&file[..length], directory).is_err()));
        assert!(open(&file, Some(Digest::default())).is_err());
    }
    assert!(open(&written(Format::Two).0, None).is_err());
}

#[test]
fn a_section_of_format_1_gets_pages_only_if_it_is_intact() {
    let (mut file, _) = written(Format::One);
    let vectors = |file: &[u8]| open(file, None).unwrap().require("vectors").unwrap().clone();
    let table = vectors(&file).stored().unwrap().unwrap().table_for(PAGE_BYTES).unwrap();
    file[70] ^= 1;
    assert!(vectors(&file).stored().unwrap().unwrap().table_for(PAGE_BYTES).is_err());
    let paged = vectors(&file).paged_by(PAGE_BYTES, Section::in_memory(table.into()));
    assert!(paged.read(0..64).is_ok() && paged.read(64..65).is_err());
}

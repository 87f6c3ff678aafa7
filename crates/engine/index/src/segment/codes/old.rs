//! Lets tests write a file with prefix codes, whose builder is gone.

use tideline_container::Format;
use tideline_model::Result;

use super::CODES;
use crate::segment::Merge;
use crate::segment::rows::RowList;
use crate::segment::sink::{FileSink, Sink};

/// Writes prefix codes in place of a file's own. They have 192 dimensions, and claim that none of its 1,500 documents has a vector.
struct WithPrefixCodes<'a, 'b>(&'a mut FileSink<'b>, Vec<u8>);

impl Sink for WithPrefixCodes<'_, '_> {
    fn format(&self) -> Format {
        Format::One
    }

    fn set_page_bytes(&mut self, _: usize) {}

    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.1.extend_from_slice(bytes);
        Ok(())
    }

    fn end_section(&mut self, name: &str) -> Result<()> {
        let mut bytes = std::mem::take(&mut self.1);
        if name == CODES {
            let rotation =
                [&[0; 64 + 4 * 192][..], &(1f32 / 64.0).to_le_bytes().repeat(192), &[0; 192 * 192]].concat();
            let line = [&[2, 255, 255, 255][..], &(rotation.len() as u32).to_le_bytes(), &[0; 56]].concat();
            bytes = [line, rotation, vec![0; 64 + 192 + 3008]].concat();
        }
        self.0.section(name, &bytes)
    }
}

impl Merge<'_> {
    pub fn write_with_prefix_codes(&self, sink: &mut FileSink) -> Result<RowList> {
        self.write(&mut WithPrefixCodes(sink, Vec::new()))
    }
}

//! Some programs on the Mac end each line with a carriage return alone. Such a file would be read as one line.

use std::io::{BufRead, BufReader, Cursor, Read, Result};

/// The first line is looked for within this many bytes.
const SAMPLE_BYTES: u64 = 64 << 10;

/// If the first line ends in a carriage return alone, each such return becomes a line feed.
pub fn with_line_feeds(mut file: impl Read + Send + 'static) -> Result<Box<dyn Read + Send>> {
    let mut sample = Vec::new();
    file.by_ref().take(SAMPLE_BYTES).read_to_end(&mut sample)?;
    let from_first_end = sample.iter().skip_while(|byte| !b"\r\n".contains(byte));
    let has_returns = from_first_end.copied().find(|&byte| byte != b'\r') != Some(b'\n');
    let has_returns = has_returns && sample.contains(&b'\r');
    let whole = Cursor::new(sample).chain(file);
    Ok(if has_returns { Box::new(LoneReturns(BufReader::new(whole))) } else { Box::new(whole) })
}

struct LoneReturns<R>(BufReader<R>);

impl<R: Read> Read for LoneReturns<R> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let length = self.0.read(buffer)?;
        let mut next = self.0.fill_buf()?.first().copied();
        for byte in buffer[..length].iter_mut().rev() {
            let is_lone = *byte == b'\r' && next != Some(b'\n');
            next = Some(*byte);
            if is_lone {
                *byte = b'\n';
            }
        }
        Ok(length)
    }
}

//! Turns the bytes of a user's file into text. `chardetng` names the encoding and `encoding_rs` decodes it.
//!
//! Of the older encodings only Windows-1252 is read unasked, because a wrong guess would garble words and no
//! search would show it. See journal/encodings.md.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Cursor, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, UTF_8, WINDOWS_1252};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::line_ends::with_line_feeds;

/// The detector is slow, so it sees no more than this.
const SAMPLE_BYTES: usize = 256 << 10;
/// Windows-1252 has no characters for these bytes. MS-DOS and the Macintosh have common letters there.
const UNASSIGNED: [u8; 5] = [0x81, 0x8d, 0x8f, 0x90, 0x9d];

/// Reads a whole file. `label` names its encoding, in case that is neither Unicode nor Windows-1252.
pub fn read_text(path: &Path, label: Option<&str>) -> Result<String> {
    let read = || decode(&std::fs::read(path)?, label);
    read().with_context(|| path.display().to_string())
}

pub(super) fn decode(bytes: &[u8], label: Option<&str>) -> Result<String> {
    let (text, encoding, is_malformed) = encoding_of(bytes, label)?.decode(bytes);
    ensure!(!is_malformed, "it is not {} throughout; name its --encoding", encoding.name());
    if label.is_none() && Encoding::for_bom(bytes).is_none() {
        check_is_decoded(&text)?;
    }
    Ok(text.into_owned())
}

/// Opens a file of any size as UTF-8 with line feeds. A file that is in UTF-8 already is passed on unchecked,
/// so that a bad byte spoils only its own record, and is not replaced unseen.
pub(super) fn stream(file: File, label: Option<&str>) -> Result<Box<dyn Read + Send>> {
    let mut stream =
        Stream { ready: Box::new(io::empty()), undecided: Some(file), label: label.map(str::to_owned) };
    stream.advance()?;
    Ok(with_line_feeds(stream)?)
}

/// ASCII says nothing about the encoding, so that is decided at the first stretch with anything else.
struct Stream {
    ready: Box<dyn Read + Send>,
    /// The rest of the file, while all before it has been ASCII.
    undecided: Option<File>,
    label: Option<String>,
}

impl Stream {
    fn advance(&mut self) -> Result<()> {
        let Some(mut file) = self.undecided.take() else { return Ok(()) };
        let mut stretch = Vec::with_capacity(SAMPLE_BYTES);
        let mut read_more =
            |stretch: &mut Vec<u8>| file.by_ref().take(SAMPLE_BYTES as u64).read_to_end(stretch);
        read_more(&mut stretch)?;
        if stretch.is_ascii() && encoding_of(&[], self.label.as_deref())? == UTF_8 {
            self.undecided = (!stretch.is_empty()).then_some(file);
            self.ready = Box::new(Cursor::new(stretch));
            return Ok(());
        }
        let is_cut = read_more(&mut stretch)? == SAMPLE_BYTES;
        // The sample must not end within a character.
        let end = stretch.iter().rposition(u8::is_ascii).filter(|_| is_cut).unwrap_or(stretch.len());
        let encoding = Some(encoding_of(&stretch[..end], self.label.as_deref())?).filter(|&it| it != UTF_8);
        let mut decoder = DecodeReaderBytesBuilder::new();
        decoder.encoding(encoding).utf8_passthru(true).strip_bom(true);
        self.ready = Box::new(decoder.build(Cursor::new(stretch).chain(file)));
        Ok(())
    }
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.ready.read(buffer)? {
                0 if self.undecided.is_some() && !buffer.is_empty() => {
                    self.advance().map_err(io::Error::other)?
                }
                length => return Ok(length),
            }
        }
    }
}

/// UTF-16 without a byte order mark, and ISO-2022-JP, are made of bytes that pass for UTF-8.
pub(super) fn check_is_decoded(text: &str) -> Result<()> {
    let has_zero = text.trim_end_matches(['\0', '\r', '\n']).contains('\0');
    ensure!(!has_zero, "it has zero bytes; if it is text, name its --encoding, such as utf-16le");
    ensure!(!text.contains("\x1b$B"), "it seems to be ISO-2022-JP; if so, give --encoding iso-2022-jp");
    Ok(())
}

/// A production may mix Unicode with one older encoding, so `label` doesn't overrule Unicode.
fn encoding_of(bytes: &[u8], label: Option<&str>) -> Result<&'static Encoding> {
    let named = label.map(|label| Encoding::for_label(label.as_bytes()).context("unknown --encoding"));
    let (before, rest) = bytes.split_at(Encoding::utf8_valid_up_to(bytes));
    match (Encoding::for_bom(bytes), named.transpose()?) {
        (Some((marked, _)), _) => Ok(marked),
        (None, Some(named)) if !rest.is_empty() || !named.is_ascii_compatible() => Ok(named),
        _ if rest.is_empty() || !before.is_ascii() => Ok(UTF_8),
        // The detector judges a letter by its neighbours, so it gets the end of the ASCII too.
        _ => older_encoding(&bytes[before.len().saturating_sub(2)..]),
    }
}

fn older_encoding(bytes: &[u8]) -> Result<&'static Encoding> {
    let sample = without_signs(&bytes[..bytes.len().min(SAMPLE_BYTES)]);
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(&sample, sample.len() == bytes.len());
    let guess = detector.guess(None, Utf8Detection::Deny);
    ensure!(
        guess.decode(&sample).0 == WINDOWS_1252.decode(&sample).0,
        "it is not Unicode, and its encoding is in doubt; give --encoding windows-1252 or --encoding {}",
        guess.name()
    );
    // One bad byte rules the true encoding out, and the detector then answers with its default.
    let is_foreign = |run: &[u8]| !run.iter().any(u8::is_ascii) && BTreeSet::from_iter(run).len() > 3;
    ensure!(
        !sample.windows(6).any(is_foreign) && !sample.iter().any(|byte| UNASSIGNED.contains(byte)),
        "it is not Unicode and not Western text; name its --encoding"
    );
    Ok(WINDOWS_1252)
}

/// The detector would take the `þ¶®` of a load file, or a lone `£`, `©` or `®`, for letters of another alphabet.
fn without_signs(sample: &[u8]) -> Vec<u8> {
    let has_marks = sample.contains(&0xfe);
    let is_ascii = |place: usize| sample.get(place).is_none_or(u8::is_ascii);
    let is_sign = |place: usize| match sample[place] {
        0xfe | 0xb6 | 0xae if has_marks => true,
        0xa3 | 0xa9 | 0xae => is_ascii(place.wrapping_sub(1)) && is_ascii(place + 1),
        _ => false,
    };
    (0..sample.len()).map(|place| if is_sign(place) { b' ' } else { sample[place] }).collect()
}

#[cfg(test)]
mod tests {
    use encoding_rs::{GBK, ISO_2022_JP, SHIFT_JIS, WINDOWS_1250, WINDOWS_1251};

    use super::*;

    #[test]
    fn unicode_and_the_western_encoding_of_windows_are_read_unasked() {
        for text in [
            "“price fixing”\r\nMüller",
            "café",
            "£5 très cher, Acme®",
            "þidþ\x14þtextþ\r\nþA1þ\x14þHold the priceþ",
        ] {
            let marked: Vec<u8> =
                format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
            for bytes in [text.as_bytes(), &WINDOWS_1252.encode(text).0, &marked] {
                assert_eq!(decode(bytes, None).unwrap(), text);
            }
        }
    }

    #[test]
    fn any_other_encoding_must_be_named() {
        for (text, encoding) in [
            ("来週の会議で価格を決めます。", SHIFT_JIS),
            ("価格を決めます", ISO_2022_JP),
            ("下周开会决定价格", GBK),
            ("взятка", WINDOWS_1251),
            ("Lech Wałęsa", WINDOWS_1250),
        ] {
            let bytes = encoding.encode(text).0;
            assert!(decode(&bytes, None).unwrap_err().to_string().contains("--encoding"), "{text}");
            assert_eq!(decode(&bytes, Some(encoding.name())).unwrap(), text);
        }
        assert!(decode(b"h\0i\0", None).is_err());
        assert_eq!(decode(b"h\0i\0", Some("utf-16le")).unwrap(), "hi");
    }

    #[test]
    fn a_damaged_text_is_not_taken_for_western() {
        let mut bytes = GBK.encode("汽车、交通行业工商管理硕士研修班").0.into_owned();
        bytes.extend(b"\xc6\n\xfb");
        assert!(decode(&bytes, None).unwrap_err().to_string().contains("--encoding"));
    }

    #[test]
    fn a_byte_that_windows_has_no_character_for_rules_its_encoding_out() {
        assert!(decode(b"Gr\x81\xe1e aus M\x81nchen f\x81r Jos\x82", None).is_err());
        let macintosh = b"Fran\x8dois est tr\x8fs l\x88";
        assert!(decode(macintosh, None).is_err());
        assert_eq!(decode(macintosh, Some("macintosh")).unwrap(), "François est très là");
    }

    #[test]
    fn utf8_is_never_read_as_an_older_encoding() {
        assert_eq!(decode("価格".as_bytes(), Some("shift_jis")).unwrap(), "価格");
        assert!(decode(b"caf\xc3\xa9 \xff", None).is_err());
    }
}

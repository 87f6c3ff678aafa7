//! Turns the bytes of a user's file into text, by its byte order mark, as UTF-8, or in the encoding that the user names.
//!
//! Nothing is guessed, because a wrong guess would garble words and no search would show it. See journal/encodings.md.

use std::fs::File;
use std::io::{BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{DecoderResult, Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::charset::{is_plainly_western, utf8_against_faults};
use super::line_ends::with_line_feeds;

/// The detector is slow, so it sees no more than this.
const SAMPLE_BYTES: usize = 256 << 10;

/// Reads a list of terms or searches. `label` names its encoding, in case that is not Unicode.
pub fn read_text(path: &Path, label: Option<&str>) -> Result<String> {
    let read = || {
        let bytes = std::fs::read(path)?;
        let is_western = !bytes.is_ascii() && is_plainly_western(&bytes);
        decode(&bytes, label.or(is_western.then_some("windows-1252")))
    };
    read().with_context(|| path.display().to_string())
}

/// A production may mix Unicode with one older encoding, so `label` doesn't overrule UTF-8.
pub(super) fn decode(bytes: &[u8], label: Option<&str>) -> Result<String> {
    let encoding = match label.map(named).transpose()? {
        Some(named) if !is_text_in(UTF_8, named, bytes)? => named,
        _ => UTF_8,
    };
    let (text, encoding, is_malformed) = encoding.decode(bytes);
    ensure!(!is_malformed || encoding != UTF_8, not_utf8(bytes));
    ensure!(!is_malformed, not_throughout(encoding));
    if label.is_none() && Encoding::for_bom(bytes).is_none() {
        check_is_decoded(&text, "--encoding")?;
    }
    Ok(text.into_owned())
}

/// Reads a text file that a load file names. `label` may have been meant for the load file alone, and an encoding of
/// one byte fits any bytes. So a text that shows signs of another encoding is refused.
pub(super) fn decode_as_its_load_file(bytes: &[u8], label: &str) -> Result<String> {
    let (text, named) = (decode(bytes, Some(label))?, named(label)?);
    if named != UTF_8 && named.is_ascii_compatible() && Encoding::for_bom(bytes).is_none() {
        check_is_decoded(&text, "--text-encoding")?;
        let is_damaged_utf8 = str::from_utf8(bytes).is_err_and(|fault| match fault.error_len() {
            None => !bytes[..fault.valid_up_to()].is_ascii(),
            // A letter and a closing quote may pass for UTF-8, but the opening quote makes that a tie.
            Some(_) => named.is_single_byte() && utf8_against_faults(bytes).is_gt(),
        });
        ensure!(
            !is_damaged_utf8,
            "it may be UTF-8 that is cut off or damaged. Mend it, or give --text-encoding {label} if it isn't"
        );
    }
    Ok(text)
}

/// Opens a file of any size as UTF-8 with line feeds. A file that is taken for UTF-8 is passed on unchecked,
/// so that a bad byte spoils only its own record, and is not replaced unseen.
pub(super) fn stream(mut file: File, label: Option<&str>) -> Result<Box<dyn Read + Send>> {
    let is_marked = Encoding::for_bom(BufReader::new(&file).fill_buf()?).is_some();
    let mut fits =
        |tried, named| file.rewind().and_then(|()| is_text_in(tried, named, BufReader::new(&file)));
    let mut decoder = DecodeReaderBytesBuilder::new();
    if let Some(named) = label.map(named).transpose()?
        && !is_marked
        && named != UTF_8
        && !fits(UTF_8, named)?
    {
        ensure!(fits(named, named)?, not_throughout(named));
        decoder.encoding(Some(named));
    }
    file.rewind()?;
    Ok(with_line_feeds(decoder.utf8_passthru(true).strip_bom(true).build(file))?)
}

fn named(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).context("unknown --encoding; save the file as UTF-8")
}

/// The library's guess is only a hint.
pub(super) fn not_utf8(bytes: &[u8]) -> String {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Deny);
    detector.feed(&bytes[..bytes.len().min(SAMPLE_BYTES)], false);
    let guess = Some(detector.guess(None, Utf8Detection::Deny).name()).filter(|&it| it != "windows-1252");
    let hint = guess.map(|guess| format!(", or perhaps --encoding {guess}")).unwrap_or_default();
    format!(
        "it is not UTF-8; if the whole file isn't, give --encoding windows-1252 for Western text from Windows{hint}"
    )
}

fn not_throughout(encoding: &'static Encoding) -> String {
    format!("it is not {} throughout; name its --encoding", encoding.name())
}

/// Whether all bytes are well formed in `tried`, and leave none of the zeros or escapes that `named` is written with.
fn is_text_in(
    tried: &'static Encoding,
    named: &'static Encoding,
    mut bytes: impl BufRead,
) -> std::io::Result<bool> {
    let (mut decoder, mut text) = (tried.new_decoder(), [0; 1 << 14]);
    let may_be_undecoded = tried != named && !named.is_ascii_compatible();
    loop {
        let chunk = bytes.fill_buf()?;
        let is_last = chunk.is_empty();
        let (result, read, written) = decoder.decode_to_utf8_without_replacement(chunk, &mut text, is_last);
        let is_faulty = matches!(result, DecoderResult::Malformed(..))
            || (may_be_undecoded && memchr::memchr2(0, 0x1b, &text[..written]).is_some());
        if is_faulty || is_last {
            return Ok(!is_faulty);
        }
        bytes.consume(read);
    }
}

/// UTF-16 without a byte order mark, and ISO-2022-JP, are made of bytes that pass for UTF-8.
pub(super) fn check_is_decoded(text: &str, flag: &str) -> Result<()> {
    let has_zero = text.trim_end_matches(['\0', '\r', '\n']).contains('\0');
    ensure!(!has_zero, "it has zero bytes; if it is text, name its {flag}, such as utf-16le");
    ensure!(!text.contains("\x1b$B"), "it seems to be ISO-2022-JP; if so, give {flag} iso-2022-jp");
    Ok(())
}

#[cfg(test)]
mod tests {
    use encoding_rs::{GBK, ISO_2022_JP, SHIFT_JIS, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};

    use super::*;

    #[test]
    fn only_unicode_is_read_unasked() {
        for text in [
            "“price fixing”\r\nMüller",
            "café",
            "£5 très cher, Acme®",
            "þidþ\x14þtextþ\r\nþA1þ\x14þHold the priceþ",
        ] {
            let marked: Vec<u8> =
                format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect();
            for bytes in [text.as_bytes(), &marked] {
                assert_eq!(decode(bytes, None).unwrap(), text);
            }
            let western = WINDOWS_1252.encode(text).0;
            assert!(decode(&western, None).is_err());
            assert_eq!(decode(&western, Some("windows-1252")).unwrap(), text);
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

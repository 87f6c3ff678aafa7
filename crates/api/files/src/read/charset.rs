//! Turns the bytes of a part of a message into characters.

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use encoding_rs::{Encoding, UTF_8, UTF_16BE, UTF_16LE, WINDOWS_1250, WINDOWS_1252};
use mail_parser::decoders::charsets::map::charset_decoder;

/// The detector sees no more than this.
const SAMPLE_BYTES: usize = 1 << 20;
/// How many bytes that are letters in most encodings a guess must rest on.
const MIN_EVIDENCE: usize = 4;

pub struct Text {
    pub text: String,
    /// Whether some of the words may be missing or garbled.
    pub is_damaged: bool,
}

/// A byte order mark counts most, then the charset that the part names, and then what the bytes look like.
pub fn decode(bytes: &[u8], label: Option<&str>) -> Text {
    let label = label.unwrap_or_default().trim().as_bytes();
    let apparent = detect_encoding(bytes);
    let label = if label.eq_ignore_ascii_case(b"unicode-1-1-utf-7") { b"utf-7" } else { label };
    let is_ascii_name = |name: &[u8]| label.to_ascii_lowercase().ends_with(name);
    let is_unlabelled = Encoding::for_bom(bytes).is_some() || is_ascii_name(b"ascii");
    match (Encoding::for_label_no_replacement(label), charset_decoder(label)) {
        _ if is_unlabelled => guess(bytes, apparent),
        // This name doesn't say in which order the bytes are.
        _ if apparent == UTF_16BE && label.eq_ignore_ascii_case(b"utf-16") => decode_as(bytes, apparent),
        // Many programs name one of these two whatever they send.
        (Some(named), _) if named == UTF_8 && apparent != UTF_8 => guess(bytes, apparent),
        (Some(named), _) if named == WINDOWS_1252 && apparent != UTF_8 => decode_as(bytes, apparent),
        (Some(named), _) if named == WINDOWS_1252 && str::from_utf8(bytes).is_ok() => guess(bytes, UTF_8),
        (Some(named), _) if named != UTF_8 && apparent == UTF_8 && !bytes.is_ascii() => {
            against_utf8(bytes, named)
        }
        (Some(named), _) => decode_as(bytes, named),
        (None, Some(decoder)) if Encoding::for_label(label).is_none() => {
            let text = decoder(bytes);
            Text { is_damaged: text.contains(char::REPLACEMENT_CHARACTER), text }
        }
        // The charset is known but can't be decoded. What it has in ASCII can still be found.
        (None, Some(_)) => Text { is_damaged: true, ..guess(bytes, apparent) },
        (None, None) => guess(bytes, apparent),
    }
}

/// A gateway may turn a text into UTF-8 and leave its label. Text in an older encoding looks like that only by a rare
/// chance, unless it is short and has two bytes to a letter.
fn against_utf8(bytes: &[u8], named: &'static Encoding) -> Text {
    let as_named = decode_as(bytes, named);
    let is_plain = |text: &str| text.chars().filter(|it| !it.is_ascii()).count() >= MIN_EVIDENCE;
    match str::from_utf8(bytes) {
        _ if !named.is_ascii_compatible() && !as_named.is_damaged => as_named,
        Ok(text) if is_plain(text) || as_named.is_damaged => decode_as(bytes, UTF_8),
        Ok(_) if named.is_single_byte() => Text { is_damaged: true, ..decode_as(bytes, UTF_8) },
        Err(_) if named.is_single_byte() && utf8_against_faults(bytes).is_gt() => mend_utf8(bytes),
        Err(_) if !named.is_single_byte() && utf8_against_faults(bytes).is_eq() => as_named,
        _ => Text { is_damaged: true, ..as_named },
    }
}

/// Unicode shows in the bytes. Which older encoding they have is only a guess, so the text is marked unless it is
/// plainly in the most common of them.
fn guess(bytes: &[u8], apparent: &'static Encoding) -> Text {
    let shifts_to_japanese = bytes.windows(3).any(|escape| escape == b"\x1b$B");
    if apparent != WINDOWS_1252 && !(apparent == UTF_8 && shifts_to_japanese && bytes.is_ascii()) {
        let text = decode_as(bytes, apparent);
        return if text.is_damaged && apparent == UTF_8 { mend_utf8(bytes) } else { text };
    }
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Allow);
    let sample = &bytes[..bytes.len().min(SAMPLE_BYTES)];
    detector.feed(sample, sample.len() == bytes.len());
    let (usual, guessed) =
        (decode_as(bytes, WINDOWS_1252), decode_as(bytes, detector.guess(None, Utf8Detection::Deny)));
    // A few accents or signs say too little to overrule the usual.
    let is_sparse = !shifts_to_japanese && sample.iter().filter(|byte| **byte >= 0xc0).count() < MIN_EVIDENCE;
    let is_damaged = usual.is_damaged || usual.text != guessed.text || !is_plainly_western(bytes);
    Text { is_damaged, ..if is_sparse { usual } else { guessed } }
}

/// Whether the bytes beyond ASCII are only quotes, bullets and dashes where those belong, and single letters that
/// Windows spells alike in Western and Central Europe. The Macintosh and MS-DOS have letters in the place of the former.
pub fn is_plainly_western(bytes: &[u8]) -> bool {
    let at = |place: usize| bytes.get(place).copied().unwrap_or(b' ');
    (0..bytes.len()).all(|place| {
        let (before, byte, after) = (at(place.wrapping_sub(1)), &bytes[place..=place], at(place + 1));
        match byte[0] {
            1..=0x7f => true,
            0x92 if b"dlmrstv".contains(&after) => true,
            0x85 | 0x92 | 0x94 => !after.is_ascii_alphabetic(),
            0x91 | 0x93 | 0x95..=0x97 => !before.is_ascii_alphabetic(),
            0 | 0x80..=0x9f => false,
            0xa0..=0xbf if before.is_ascii_alphabetic() && after.is_ascii_alphabetic() => false,
            _ => {
                (after < 0xa0 || after == byte[0])
                    && WINDOWS_1250.decode(byte).0 == WINDOWS_1252.decode(byte).0
            }
        }
    })
}

/// Text that is mostly UTF-8 may quote some that is in Windows-1252.
fn mend_utf8(bytes: &[u8]) -> Text {
    let mend = |chunk: std::str::Utf8Chunk| {
        chunk.valid().to_owned() + &decode_as(chunk.invalid(), WINDOWS_1252).text
    };
    Text { text: bytes.utf8_chunks().map(mend).collect(), is_damaged: true }
}

/// A zero within a text shows that it is binary, or in an encoding that was not recognized.
fn decode_as(bytes: &[u8], encoding: &'static Encoding) -> Text {
    let (text, _, is_malformed) = encoding.decode(bytes);
    let has_zero = text.trim_end_matches(['\0', '\r', '\n']).contains('\0');
    Text { is_damaged: is_malformed || has_zero, text: text.into_owned() }
}

/// Compares how many sequences beyond ASCII are well-formed UTF-8 with how many are not.
pub fn utf8_against_faults(sample: &[u8]) -> std::cmp::Ordering {
    let well_formed: usize =
        sample.utf8_chunks().map(|it| it.valid().chars().filter(|it| !it.is_ascii()).count()).sum();
    let malformed = sample.utf8_chunks().filter(|chunk| !chunk.invalid().is_empty()).count();
    well_formed.cmp(&malformed)
}

/// Decides by a byte order mark, or else by the zero bytes of UTF-16, or else by whether most of what is beyond
/// ASCII is well-formed UTF-8.
pub fn detect_encoding(sample: &[u8]) -> &'static Encoding {
    if let Some((encoding, _)) = Encoding::for_bom(sample) {
        return encoding;
    }
    let zeros_from = |first| sample.iter().skip(first).step_by(2).filter(|&&byte| byte == 0).count();
    if zeros_from(1) * 4 > sample.len() {
        UTF_16LE
    } else if zeros_from(0) * 4 > sample.len() {
        UTF_16BE
    } else if utf8_against_faults(sample).is_lt() {
        WINDOWS_1252
    } else {
        UTF_8
    }
}

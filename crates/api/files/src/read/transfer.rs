//! Undoes the encodings in which mail carries bytes: base64, quoted-printable and uuencoding.
//!
//! Real mail breaks their rules, so each decoder reads what it can and loses nothing unseen.

use base64::Engine;
use base64::engine::{DecodePaddingMode, GeneralPurpose, GeneralPurposeConfig};

const LENIENT: GeneralPurposeConfig = GeneralPurposeConfig::new()
    .with_decode_allow_trailing_bits(true)
    .with_decode_padding_mode(DecodePaddingMode::Indifferent);
const BASE64: GeneralPurpose = GeneralPurpose::new(&base64::alphabet::STANDARD, LENIENT);
/// A line of base64 of this length is not a word that happens to fit the alphabet.
const LONG_LINE: usize = 40;

pub fn lines(bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    bytes.split_inclusive(|&byte| byte == b'\n')
}

fn is_base64(byte: &u8) -> bool {
    byte.is_ascii_alphanumeric() || b"+/=".contains(byte)
}

fn is_encoded_line(line: &[u8]) -> bool {
    let line = line.trim_ascii();
    line.len() >= LONG_LINE && line.iter().all(is_base64) && line[0] != b'='
}

/// Whether a text has a part of a message within it that is still encoded.
pub fn has_encoded_part(bytes: &[u8]) -> bool {
    let header = b"content-transfer-encoding: base64";
    lines(bytes).any(|line| line.trim_ascii().eq_ignore_ascii_case(header))
}

/// Whether what was taken for a footer may be the rest of the base64, after a flaw.
pub fn continues_base64(encoded: &[u8], footer: &[u8]) -> bool {
    let is_open = lines(encoded).last().is_some_and(|line| is_encoded_line(line) && !line.contains(&b'='));
    (is_open && footer.first().is_some_and(is_base64)) || lines(footer).any(is_encoded_line)
}

/// Splits a body into its base64 and the plain text that follows, such as a footer from a gateway.
pub fn split_base64(body: &[u8]) -> (&[u8], &[u8]) {
    let (mut length, mut width) = (0, 0);
    let (mut has_ended, mut follows_blank) = (false, false);
    for whole_line in lines(body) {
        let line = whole_line.trim_ascii();
        let strays = line.iter().filter(|byte| !is_base64(byte)).count();
        let is_long = line.len() >= LONG_LINE && strays <= 2 && line.iter().any(u8::is_ascii_alphanumeric);
        let is_padded = line.ends_with(b"=") && (line.len() <= 2 || line[0] != b'=');
        let continues = !has_ended && (!follows_blank || line.len() % 4 == 0);
        if !line.is_empty() {
            if !(is_long || (strays == 0 && (is_padded || continues))) {
                break;
            }
            has_ended = is_padded || line.len() < width;
            width = line.len();
        }
        follows_blank = line.is_empty() && width > 0;
        length += whole_line.len();
    }
    body.split_at(length)
}

/// Returns the bytes, and whether any characters had to be left out. Padding may also come in the middle.
pub fn decode_base64(encoded: &[u8]) -> (Vec<u8>, bool) {
    let mut is_damaged = encoded.iter().any(|byte| !is_base64(byte) && !byte.is_ascii_whitespace());
    let symbols: Vec<u8> = encoded.iter().copied().filter(is_base64).collect();
    let mut bytes = Vec::new();
    for run in symbols.split(|&byte| byte == b'=') {
        let usable = run.len() - usize::from(run.len() % 4 == 1);
        is_damaged |= usable < run.len();
        is_damaged |= BASE64.decode_vec(&run[..usable], &mut bytes).is_err();
    }
    (bytes, is_damaged)
}

/// An `=` that begins no escape stands for itself.
pub fn decode_quoted_printable(encoded: &[u8]) -> Vec<u8> {
    let digit = |byte: &u8| char::from(*byte).to_digit(16);
    let mut bytes = Vec::with_capacity(encoded.len());
    for line in lines(encoded) {
        let mut rest = line.trim_ascii_end().strip_suffix(b"=").unwrap_or(line);
        while let Some((&byte, after)) = rest.split_first() {
            rest = after;
            match after.first().and_then(digit).zip(after.get(1).and_then(digit)) {
                Some((high, low)) if byte == b'=' => {
                    bytes.push((high * 16 + low) as u8);
                    rest = &after[2..];
                }
                _ => bytes.push(byte),
            }
        }
    }
    bytes
}

/// Takes up to `most` uuencoded files out of a text, and returns the name and the bytes of each. The line
/// that names a file stays.
pub fn take_uuencoded(text: &mut String, most: usize) -> Vec<(String, Vec<u8>)> {
    let mut files = Vec::new();
    let mut kept = String::new();
    let mut lines = text.split_inclusive('\n').peekable();
    while let Some(line) = lines.next() {
        kept.push_str(line);
        let Some(name) = uuencoded_name(line).filter(|_| files.len() < most) else { continue };
        let (mut bytes, mut doubtful) = (Vec::new(), String::new());
        while let Some(decoded) = lines.peek().and_then(|line| decode_uuencoded_line(line)) {
            bytes.extend(decoded);
            doubtful.extend(lines.next().filter(|line| !is_full_uuencoded_line(line)));
        }
        let has_end = lines.next_if(|line| line.trim_end() == "end").is_some();
        // A sentence may start with "begin 2001" too, and lines of capitals or digits pass for encoded ones.
        if !has_end {
            kept.push_str(&doubtful);
        }
        if has_end || !bytes.is_empty() {
            files.push((name.to_owned(), bytes));
        }
    }
    *text = kept;
    files
}

/// All lines of a file but the last have 45 bytes. A sentence of that length would have blanks.
fn is_full_uuencoded_line(line: &str) -> bool {
    line.starts_with('M') && line.trim_end().len() == 61 && !line.contains(' ')
}

/// The name in a line such as `begin 644 memo.txt`.
fn uuencoded_name(line: &str) -> Option<&str> {
    let (mode, name) = line.strip_prefix("begin ")?.split_once(' ')?;
    ((3..=4).contains(&mode.len()) && u16::from_str_radix(mode, 8).is_ok()).then(|| name.trim())
}

/// The first character gives the number of bytes. Blanks at the end may have been cut off.
fn decode_uuencoded_line(line: &str) -> Option<Vec<u8>> {
    let line = line.trim_end_matches(['\r', '\n']).bytes();
    let mut values: Vec<u8> =
        line.map(|it| (b' '..=b'`').contains(&it).then(|| (it - b' ') % 64)).collect::<Option<_>>()?;
    let length = usize::from(values.first().copied().unwrap_or(0));
    let expected = 1 + length.div_ceil(3) * 4;
    if values.len() > expected + 2 {
        return None;
    }
    values.resize(expected, 0);
    let groups =
        values[1..].chunks(4).map(|group| group.iter().fold(0u32, |bits, &it| bits << 6 | u32::from(it)));
    Some(groups.flat_map(|bits| bits.to_be_bytes().into_iter().skip(1)).take(length).collect())
}

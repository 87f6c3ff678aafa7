//! Mends the flaws in headers at which the library would lose words and say nothing.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use encoding_rs::{Encoding, ISO_2022_JP};
use mail_parser::HeaderName;

use super::charset::{self, Text};
use super::{parameters, transfer};

/// The headers that name people. Mail programs always show the first four.
pub const ADDRESS_HEADERS: [HeaderName; 11] = [
    HeaderName::From,
    HeaderName::To,
    HeaderName::Cc,
    HeaderName::Bcc,
    HeaderName::Sender,
    HeaderName::ReplyTo,
    HeaderName::ResentFrom,
    HeaderName::ResentSender,
    HeaderName::ResentTo,
    HeaderName::ResentCc,
    HeaderName::ResentBcc,
];

/// No more encoded words than this are joined, since each join reads all that was joined before.
const MAX_JOINED_WORDS: usize = 64;

/// Also brings all encoded words and parameters into UTF-8, and says whether that may have garbled any.
pub fn mend(headers: &str) -> Text {
    let mut mended = Text { text: String::with_capacity(headers.len()), is_damaged: false };
    for header in each_header(headers) {
        let name = name_of(header);
        let is_of_content = ["content-type", "content-disposition"].contains(&name.as_str());
        let mut header =
            Text { text: header.split_inclusive('\n').map(decode_japanese).collect(), is_damaged: false };
        if is_of_content {
            header = parameters::joined(&header.text);
        }
        let words = in_utf8(&header.text);
        mended.is_damaged |= is_shown(&name) && (header.is_damaged || words.is_damaged);
        match is_of_addresses(&name) {
            true => mended.text.push_str(&with_commas(&drop_open_brackets(&words.text))),
            false => mended.text.push_str(&words.text),
        }
    }
    mended
}

/// Each header with all its lines.
pub fn each_header(headers: &str) -> impl Iterator<Item = &str> {
    let is_start = |&place: &usize| !headers[place..].starts_with([' ', '\t']);
    let ends = headers.match_indices('\n').map(|(place, _)| place + 1).filter(is_start);
    ends.chain([headers.len()]).scan(0, |start, end| Some(&headers[std::mem::replace(start, end)..end]))
}

/// In lower case.
pub fn name_of(header: &str) -> String {
    header.split_once(':').unwrap_or_default().0.trim_ascii_end().to_lowercase()
}

/// Whether words of the header with this name go into a document.
pub fn is_shown(name: &str) -> bool {
    is_of_addresses(name) || ["subject", "content-type", "content-disposition"].contains(&name)
}

fn with_commas(header: &str) -> String {
    let (mut mended, mut follows_address) = (String::with_capacity(header.len()), false);
    for character in header.chars() {
        // Without a comma, `<a@x> <b@y>` would be read as one address.
        if follows_address && character == '<' {
            mended.push(',');
        }
        follows_address = character == '>' || (follows_address && character.is_whitespace());
        mended.push(character);
    }
    mended
}

fn is_of_addresses(name: &str) -> bool {
    ADDRESS_HEADERS.iter().any(|header| header.as_str().eq_ignore_ascii_case(name))
}

/// In a name that was cut short, as in `Cy (Legal <cy@acme.com>`, the bracket would begin a comment that
/// swallows every address after it.
fn drop_open_brackets(header: &str) -> String {
    let (mut open, mut is_quoted) = (Vec::new(), false);
    for (place, byte) in header.bytes().enumerate() {
        match byte {
            b'"' if open.is_empty() => is_quoted = !is_quoted,
            b'(' if !is_quoted => open.push(place),
            b')' => _ = open.pop(),
            _ => {}
        }
    }
    let mut bytes = header.as_bytes().to_vec();
    open.into_iter().for_each(|place| bytes[place] = b' ');
    String::from_utf8(bytes).expect("only a byte of ASCII has become another")
}

/// This charset has only bytes of ASCII, so it passes for UTF-8.
fn decode_japanese(line: &str) -> String {
    if !(line.is_ascii() && line.contains("\x1b$")) {
        return line.to_owned();
    }
    let content = line.trim_end_matches(['\r', '\n']);
    ISO_2022_JP.decode(content.as_bytes()).0.into_owned() + &line[content.len()..]
}

/// Writes each encoded word anew in UTF-8, so that it is decoded as a body is.
fn in_utf8(mut rest: &str) -> Text {
    let mut header = Text { text: String::with_capacity(rest.len()), is_damaged: false };
    while let Some(start) = rest.find("=?") {
        let Some((label, bytes, after)) =
            joined_word(&rest[start..]).or_else(|| encoded_word(&rest[start..]))
        else {
            header.text.push_str(&rest[..start + 2]);
            rest = &rest[start + 2..];
            continue;
        };
        let word = charset::decode(&bytes, label.split('*').next());
        header.text.extend([&rest[..start], "=?utf-8?B?", &STANDARD.encode(word.text), "?="]);
        header.is_damaged |= word.is_damaged;
        rest = after;
    }
    header.text.push_str(rest);
    header
}

/// Some mailers end an encoded word within a letter. This joins the words at the start of `text`, if that mends one.
fn joined_word(text: &str) -> Option<(&str, Vec<u8>, &str)> {
    let (charset, mut bytes, mut rest) = encoded_word(text)?;
    let encoding = Encoding::for_label(charset.split('*').next()?.as_bytes())?;
    // A line feed is malformed where a word of ISO-2022-JP has not shifted back to ASCII.
    let end: &[u8] = if encoding == ISO_2022_JP { b"\n" } else { b"" };
    let is_whole = |bytes: &[u8]| !encoding.decode(&[bytes, end].concat()).2;
    if is_whole(&bytes) {
        return None;
    }
    for _ in 1..MAX_JOINED_WORDS {
        let (_, more, after) =
            encoded_word(rest.trim_ascii_start()).filter(|it| it.0.eq_ignore_ascii_case(charset))?;
        bytes.extend(more);
        rest = after;
        if is_whole(&bytes) {
            return Some((charset, bytes, rest));
        }
    }
    None
}

/// The charset and the bytes of the word at the start of `text`, such as `=?utf-8?Q?a?=`, and what follows it.
fn encoded_word(text: &str) -> Option<(&str, Vec<u8>, &str)> {
    let mut pieces = text.strip_prefix("=?")?.splitn(4, '?');
    let (charset, form, content) = (pieces.next()?, pieces.next()?, pieces.next()?);
    let rest = pieces.next()?.strip_prefix('=').filter(|_| !content.contains('\n'))?;
    let bytes = match form {
        "b" | "B" => transfer::decode_base64(content.as_bytes()).0,
        "q" | "Q" => transfer::decode_quoted_printable(content.replace(['_', ' '], "=20").as_bytes()),
        _ => return None,
    };
    Some((charset, bytes, rest))
}

//! Mends the flaws in headers at which the library would lose words and say nothing.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use encoding_rs::{Encoding, ISO_2022_JP};

use super::transfer;

/// No more encoded words than this are joined, since each join reads all that was joined before.
const MAX_JOINED_WORDS: usize = 64;

pub fn mend(headers: &str) -> String {
    let mut mended = String::with_capacity(headers.len());
    let (mut has_addresses, mut follows_address) = (false, false);
    for line in drop_open_brackets(&join_split_letters(headers)).split_inclusive('\n') {
        if !line.starts_with([' ', '\t']) {
            has_addresses = is_of_addresses(line);
        }
        for character in pad_encoded_words(&decode_japanese(line)).chars() {
            // Without a comma, `<a@x> <b@y>` would be read as one address.
            if has_addresses && follows_address && character == '<' {
                mended.push(',');
            }
            follows_address = character == '>' || (follows_address && character.is_whitespace());
            mended.push(character);
        }
    }
    mended
}

fn is_of_addresses(header: &str) -> bool {
    let name = header.split_once(':').unwrap_or_default().0.trim_ascii_end().to_lowercase();
    ["from", "to", "cc", "bcc"].contains(&name.as_str())
}

/// In a name that was cut short, as in `Cy (Legal <cy@acme.com>`, the bracket would begin a comment that
/// swallows every address after it.
fn drop_open_brackets(headers: &str) -> String {
    let mut bytes = headers.as_bytes().to_vec();
    let is_start = |&place: &usize| !headers[place..].starts_with([' ', '\t']);
    let ends = headers.match_indices('\n').map(|(place, _)| place + 1).filter(is_start);
    let mut start = 0;
    for end in ends.chain([headers.len()]) {
        let header = &headers[start..end];
        let (mut open, mut is_quoted) = (Vec::new(), false);
        for (place, byte) in header.bytes().enumerate() {
            match byte {
                b'"' if open.is_empty() => is_quoted = !is_quoted,
                b'(' if !is_quoted => open.push(place),
                b')' => _ = open.pop(),
                _ => {}
            }
        }
        if !open.is_empty() && is_of_addresses(header) {
            open.into_iter().for_each(|place| bytes[start + place] = b' ');
        }
        start = end;
    }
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

/// Gives a word such as `=?utf-8?B?YQ?=` the padding without which its end is dropped.
fn pad_encoded_words(line: &str) -> String {
    let mut padded = String::with_capacity(line.len());
    // The three pieces before this one.
    let mut before = [""; 3];
    for piece in line.split_inclusive('?') {
        let is_in_word = before[0].ends_with("=?") && before[2].eq_ignore_ascii_case("b?");
        let is_bare =
            |it: &&str| it.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/".contains(&byte));
        match piece.strip_suffix('?').filter(|it| is_in_word && is_bare(it)) {
            Some(base64) => padded.extend([base64, ["", "", "==", "="][base64.len() % 4], "?"]),
            None => padded.push_str(piece),
        }
        before = [before[1], before[2], piece];
    }
    padded
}

/// Some mailers end an encoded word within a letter. The library decodes each word alone, and would lose the letter.
fn join_split_letters(headers: &str) -> String {
    let mut joined = String::with_capacity(headers.len());
    let mut rest = headers;
    while let Some(start) = rest.find("=?") {
        joined.push_str(&rest[..start]);
        let (word, after) = joined_word(&rest[start..]).unwrap_or(("=?".to_owned(), &rest[start + 2..]));
        joined.push_str(&word);
        rest = after;
    }
    joined + rest
}

/// One word for those at the start of `text`, and what follows them. `None` unless that mends a letter.
fn joined_word(text: &str) -> Option<(String, &str)> {
    let (charset, mut bytes, mut rest) = encoded_word(text)?;
    let encoding = Encoding::for_label(charset.split('*').next()?.as_bytes())?;
    let is_whole = |bytes: &[u8]| !encoding.decode(bytes).2;
    if is_whole(&bytes) {
        return None;
    }
    for _ in 1..MAX_JOINED_WORDS {
        let (_, more, after) =
            encoded_word(rest.trim_ascii_start()).filter(|it| it.0.eq_ignore_ascii_case(charset))?;
        bytes.extend(more);
        rest = after;
        if is_whole(&bytes) {
            return Some((format!("=?{charset}?B?{}?=", STANDARD.encode(bytes)), rest));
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

//! Mends the flaws in headers at which the library would lose words and say nothing.

use encoding_rs::ISO_2022_JP;

pub fn mend(headers: &str) -> String {
    let mut mended = String::with_capacity(headers.len());
    let (mut has_addresses, mut follows_address) = (false, false);
    for line in headers.split_inclusive('\n') {
        if !line.starts_with([' ', '\t']) {
            let name = line.split_once(':').unwrap_or_default().0.trim_ascii_end().to_lowercase();
            has_addresses = ["from", "to", "cc", "bcc"].contains(&name.as_str());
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

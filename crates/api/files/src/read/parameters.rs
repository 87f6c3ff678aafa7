//! Joins and decodes the parameters of a header that come in pieces or name a charset, as RFC 2231 has them:
//! `filename*0*=koi8-r''%D7; filename*1=".txt"`. The library decodes each piece alone, and not from every charset.

use std::collections::BTreeMap;

use percent_encoding::percent_decode_str;

use super::charset::{self, Text};

struct Piece {
    value: String,
    has_percents: bool,
}

/// The same header with each such parameter as one plain value.
pub fn joined(header: &str) -> Text {
    let is_folded = |value: &str| value.starts_with(['\r', '\n']) && value.trim_start().starts_with('"');
    if !header.contains('*') && !header.split('=').any(is_folded) {
        return Text { text: header.to_owned(), is_damaged: false };
    }
    let (mut plain, mut all_pieces) = (Vec::new(), BTreeMap::<_, BTreeMap<usize, _>>::new());
    for parameter in split(header.trim_end()) {
        let (name, value) = parameter.split_once('=').unwrap_or_default();
        let name = name.trim().to_lowercase();
        // The library misreads a quoted value that begins its own line.
        let whole = is_folded(value).then_some((&*name, "0"));
        let Some((name, rest)) = name.split_once('*').or(whole).filter(|it| !it.0.contains(':')) else {
            plain.push((name, parameter.trim_end()));
            continue;
        };
        let piece =
            Piece { value: unquoted(value.trim()), has_percents: rest.is_empty() || rest.ends_with('*') };
        let number = rest.trim_end_matches('*').parse().unwrap_or(0);
        all_pieces.entry(name.to_owned()).or_default().insert(number, piece);
    }
    plain.retain(|(name, parameter)| !all_pieces.contains_key(name) && !parameter.is_empty());
    let mut header = Text { text: Vec::from_iter(plain.iter().map(|it| it.1)).join(";"), is_damaged: false };
    for (name, pieces) in all_pieces {
        let Text { text, is_damaged } = decoded(pieces.into_values());
        let value = text.replace(char::is_control, " ").replace('\\', r"\\").replace('"', "\\\"");
        header.text.extend(["; ", &name, "=\"", &value, "\""]);
        header.is_damaged |= is_damaged;
    }
    header.text.push('\n');
    header
}

fn decoded(pieces: impl Iterator<Item = Piece>) -> Text {
    let (mut bytes, mut label) = (Vec::new(), None);
    for Piece { value, has_percents } in pieces {
        match value.splitn(3, '\'').collect::<Vec<_>>()[..] {
            _ if !has_percents => bytes.extend(value.bytes()),
            // Some programs name the charset in every piece.
            [charset, _language, rest] if bytes.is_empty() || label.as_deref() == Some(charset) => {
                label = Some(charset.to_owned());
                bytes.extend(percent_decode_str(rest));
            }
            _ => bytes.extend(percent_decode_str(&value)),
        }
    }
    charset::decode(&bytes, label.as_deref())
}

/// Splits at each `;` that is not within quotes.
fn split(header: &str) -> impl Iterator<Item = &str> {
    let (mut is_quoted, mut is_escaped) = (false, false);
    header.split(move |character| {
        is_quoted ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        character == ';' && !is_quoted
    })
}

fn unquoted(value: &str) -> String {
    let inside = value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')).unwrap_or(value);
    let pieces = inside.split(r"\\").map(|piece| piece.replace("\\\"", "\"").replace(['\r', '\n'], ""));
    Vec::from_iter(pieces).join(r"\")
}

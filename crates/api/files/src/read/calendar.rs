//! Reads invitations and address cards, which break their lines within words and write a line feed as `\n`.

use super::charset::{self, Text};
use super::transfer::lines;

pub const MEDIA_TYPES: [&str; 5] =
    ["text/calendar", "text/x-vcalendar", "text/vcard", "text/x-vcard", "text/directory"];

/// A writer breaks a line at about 75 bytes, so a line that is shorter than this had room for more.
const SHORT_LINE_BYTES: usize = 60;

pub fn text_of(bytes: &[u8], label: Option<&str>) -> Text {
    let has_line =
        |wanted: &[u8]| lines(bytes).any(|line| line.trim_ascii_end().eq_ignore_ascii_case(wanted));
    // The first versions break a line only at a blank, and a backslash stands for itself in them.
    let is_early = has_line(b"version:1.0") || has_line(b"version:2.1");
    let is_wide = bytes.contains(&0);
    let mut text = if is_early || is_wide {
        charset::decode(bytes, label)
    } else {
        let text = charset::decode(&unfold(bytes), label);
        let is_damaged = text.is_damaged || has_indented_property(bytes) || has_bare_backslash(&text.text);
        Text { text: unescape(&text.text), is_damaged }
    };
    text.is_damaged |= is_wide || text.text.lines().any(is_encoded);
    text
}

/// Whether a text of another media type is an invitation or a card with broken lines or escapes.
pub fn is_unread(text: &str) -> bool {
    ["BEGIN:VCALENDAR", "BEGIN:VCARD"].iter().any(|start| text.trim_start().starts_with(start))
        && ["\n ", "\n\t", "\\n", "\\N"].iter().any(|sign| text.contains(sign))
}

/// Such a line passes for the rest of the one before it, and two words are joined.
fn has_indented_property(bytes: &[u8]) -> bool {
    lines(bytes).zip(lines(bytes).skip(1)).any(|(before, line)| {
        let rest = line.trim_ascii_start();
        let name = rest.iter().take_while(|&&byte| byte.is_ascii_uppercase() || byte == b'-').count();
        let is_property = name > 1 && matches!(rest.get(name), Some(b':' | b';'));
        before.len() < SHORT_LINE_BYTES && rest.len() < line.len() && is_property
    })
}

/// If the writer didn't escape backslashes, `\n` may be the start of a word, as in `C:\notes`.
fn has_bare_backslash(text: &str) -> bool {
    let is_unknown = |rest: &str| rest.starts_with(|it: char| it.is_alphanumeric() && !"nN".contains(it));
    let is_drive =
        |before: &str| before.rsplit(|it: char| !it.is_alphanumeric()).next().is_some_and(|it| it.len() == 1);
    let has_path =
        |piece: &str| [":\\n", ":\\N"].iter().any(|start| piece.rsplit(start).skip(1).any(is_drive));
    text.split("\\\\").any(|piece| piece.split('\\').skip(1).any(is_unknown) || has_path(piece))
}

/// A line may be broken even within a character, so this works on bytes.
fn unfold(bytes: &[u8]) -> Vec<u8> {
    let mut unfolded = Vec::with_capacity(bytes.len());
    for line in lines(bytes) {
        let continues = b" \t".contains(&line[0]) && unfolded.pop_if(|end| *end == b'\n').is_some();
        unfolded.pop_if(|end| continues && *end == b'\r');
        unfolded.extend(&line[usize::from(continues)..]);
    }
    unfolded
}

fn unescape(text: &str) -> String {
    let unescape =
        |it: &str| it.replace("\\n", "\n").replace("\\N", "\n").replace("\\,", ",").replace("\\;", ";");
    text.split("\\\\").map(unescape).collect::<Vec<_>>().join("\\")
}

/// Whether the line has a file, or words that are still encoded.
fn is_encoded(line: &str) -> bool {
    let Some((property, value)) = line.split_once(':') else { return false };
    let property = property.to_lowercase();
    (property.starts_with("attach;") && property.contains("base64"))
        || (property.contains("quoted-printable") && value.contains('='))
}

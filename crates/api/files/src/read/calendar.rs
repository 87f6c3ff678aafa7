//! Reads invitations and address cards, which break their lines within words and write a line feed as `\n`.

use super::charset::{self, Text};
use super::transfer::lines;

pub const MEDIA_TYPES: [&str; 5] =
    ["text/calendar", "text/x-vcalendar", "text/vcard", "text/x-vcard", "text/directory"];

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
        Text { text: unescape(&text.text), ..text }
    };
    text.is_damaged |= is_wide || text.text.lines().any(is_encoded);
    text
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

//! Cuts a message into its headers, its parts and their content. The library reads only the headers' values:
//! at a small flaw in the structure it would drop parts or leave them encoded, and say nothing.

use std::borrow::Cow;
use std::sync::LazyLock;

use encoding_rs::{Encoding, WINDOWS_1252};
use mail_parser::{HeaderName, Message, MessageParser, MimeHeaders};

use super::charset::{self, Text};
use super::headers;
use super::transfer::{self, lines};

/// The headers that matter here. All other usual ones have a hyphen in their names, or are `Received`.
const MAIN_HEADERS: [&str; 8] =
    ["from", "to", "cc", "bcc", "date", "subject", "content-type", "content-transfer-encoding"];
/// What comes before the first part is left out if it only says, in at most so many bytes, that this is MIME.
const MAX_NOTICE_BYTES: usize = 400;
/// The library compares each parameter of a header with all before it. So this limits their `=` signs.
const MAX_PARAMETER_SIGNS: usize = 5000;

/// Dates are left as they are written. The library's reader of dates takes three bytes for a zone, so
/// after `UT` or `Z` it would eat the end of the line, and lose the next header.
static PARSER: LazyLock<MessageParser> = LazyLock::new(|| {
    MessageParser::new()
        .with_mime_headers()
        .with_address_headers()
        .with_message_ids()
        .header_text(HeaderName::Subject)
});

/// A message, or one part of a multipart.
pub struct Part<'a> {
    headers: String,
    /// Lines among the headers that belong to none, and all headers after them.
    pub stray_lines: &'a [u8],
    pub body: &'a [u8],
    /// If so, the headers of its content are left out.
    pub has_too_many_parameters: bool,
    /// Whether a subject, a person's name or a file's name may be garbled.
    pub has_damaged_headers: bool,
}

#[derive(Default)]
pub struct Multipart<'a> {
    pub parts: Vec<&'a [u8]>,
    /// What comes before the first part and after the last.
    pub outside: Vec<&'a [u8]>,
}

/// A part's body, with its transfer encoding undone.
pub struct Content<'a> {
    pub bytes: Cow<'a, [u8]>,
    /// Plain text that followed the encoded bytes.
    pub footer: &'a [u8],
    pub is_damaged: bool,
}

impl Content<'_> {
    pub fn is_encoded(&self) -> bool {
        matches!(self.bytes, Cow::Owned(_))
    }
}

impl<'a> Part<'a> {
    pub fn parse(raw: &'a [u8]) -> Self {
        let raw = raw.strip_prefix("\u{feff}".as_bytes()).unwrap_or(raw);
        let (headers, stray_lines, body) = split_headers(raw);
        let content_lines = header_lines(headers).filter(|&(_, is_content)| is_content);
        let signs = content_lines.flat_map(|(line, _)| line).filter(|&&byte| byte == b'=').count();
        let has_too_many_parameters = signs > MAX_PARAMETER_SIGNS;
        let kept = header_lines(headers).filter(|&(_, is_content)| !(is_content && has_too_many_parameters));
        let headers: Vec<u8> = kept.flat_map(|(line, _)| line).copied().collect();
        let decoded = decode_headers(&headers, body);
        let Text { text: headers, is_damaged } = headers::mend(&decoded.text);
        let has_damaged_headers = decoded.is_damaged || is_damaged;
        // The library needs at least one header, and a blank line after the last.
        Self {
            headers: format!("X:\n{headers}\n\n"),
            stray_lines,
            body,
            has_too_many_parameters,
            has_damaged_headers,
        }
    }

    pub fn headers(&self) -> Message<'_> {
        PARSER.parse_headers(self.headers.as_bytes()).expect("there is a header")
    }

    /// `None` if no line begins a part. If the named boundary never comes, another that looks like one is tried.
    pub fn split(&self, headers: &Message) -> Option<Multipart<'a>> {
        let named = headers.content_type().and_then(|it| it.attribute("boundary"));
        named.and_then(|it| split_at(self.body, it.trim().as_bytes())).or_else(|| {
            let mut pairs = lines(self.body).zip(lines(self.body).skip(1));
            let is_first = |next: &[u8]| header_name(next).is_some_and(|name| name.starts_with("content-"));
            let boundary = pairs
                .find_map(|(line, next)| line.trim_ascii().strip_prefix(b"--").filter(|_| is_first(next)))?;
            split_at(self.body, boundary)
        })
    }

    /// The line that should close this multipart, if the body lacks it.
    pub fn missing_end(&self) -> Option<String> {
        let end = format!("--{}--", self.headers().content_type()?.attribute("boundary")?);
        lines(self.body).all(|line| line.trim_ascii() != end.as_bytes()).then_some(end)
    }

    pub fn content(&self, headers: &Message) -> Content<'a> {
        let as_it_is = Content { bytes: self.body.into(), footer: &[], is_damaged: false };
        let encoding = headers.content_transfer_encoding().unwrap_or_default().to_lowercase();
        if headers.header_raw("X-Apple-Content-Length").is_some() && self.body.trim_ascii().is_empty() {
            // Apple Mail keeps the content in another file.
            Content { is_damaged: true, ..as_it_is }
        } else if encoding.contains("base64") {
            let (encoded, footer) = transfer::split_base64(self.body);
            if encoded.trim_ascii().is_empty() {
                return Content { is_damaged: !footer.is_empty(), ..as_it_is };
            }
            let (bytes, is_damaged) = transfer::decode_base64(encoded);
            let is_damaged = is_damaged || transfer::continues_base64(encoded, footer);
            Content { bytes: bytes.into(), footer, is_damaged }
        } else if encoding.contains("quoted") {
            Content { bytes: transfer::decode_quoted_printable(self.body).into(), ..as_it_is }
        } else {
            // Uuencoded files are found in any text. No other private encoding is known.
            Content { is_damaged: encoding.starts_with("x-") && !encoding.contains("uu"), ..as_it_is }
        }
    }
}

/// The library takes every byte for UTF-8, but old programs write headers in the charset of the body, or of its first part.
fn decode_headers(headers: &[u8], body: &[u8]) -> Text {
    let lossy = match String::from_utf8_lossy(headers) {
        Cow::Borrowed(text) => return Text { text: text.to_owned(), is_damaged: false },
        Cow::Owned(text) => text,
    };
    let is_spoilt =
        |it: &str| it.contains(char::REPLACEMENT_CHARACTER) && headers::is_shown(&headers::name_of(it));
    if !headers::each_header(&lossy).any(is_spoilt) {
        return Text { text: lossy, is_damaged: false };
    }
    let label_in = |line: &[u8]| {
        let line = String::from_utf8_lossy(line).to_lowercase();
        let rest = line.split_once("charset=")?.1.trim_start_matches('"');
        Some(rest.split(['"', ';']).next()?.trim().to_owned())
    };
    let own = lines(headers).find_map(label_in).filter(|it| !it.starts_with("utf"));
    let named = own.as_ref().and_then(|it| Encoding::for_label(it.as_bytes()));
    let is_guessed = named.is_none_or(|it| it == WINDOWS_1252) && !charset::is_plainly_western(headers);
    let label = own.or_else(|| lines(body).find_map(label_in).filter(|it| !it.starts_with("utf")));
    let Text { text, is_damaged } = charset::decode(headers, label.as_deref());
    Text { text, is_damaged: is_damaged || is_guessed }
}

/// In lower case, such as `text/plain`.
pub fn media_type(headers: &Message) -> Option<String> {
    let kind = headers.content_type()?;
    Some([kind.ctype()].into_iter().chain(kind.subtype()).collect::<Vec<_>>().join("/").to_lowercase())
}

/// The name in lower case, if the line begins a header.
pub fn header_name(line: &[u8]) -> Option<String> {
    let name = line[..line.iter().position(|&byte| byte == b':')?].trim_ascii_end();
    // The standard allows any sign in a name, but only private headers use that, and lines of a body would fit too.
    let is_private = name.starts_with(b"$") || name.get(..2).is_some_and(|it| it.eq_ignore_ascii_case(b"x-"));
    let fits = |byte: &u8| {
        byte.is_ascii_alphanumeric() || b"-_.".contains(byte) || (is_private && byte.is_ascii_graphic())
    };
    let is_name = !name.is_empty() && name.iter().all(fits);
    is_name.then(|| String::from_utf8_lossy(name).to_lowercase())
}

/// Each line, and whether it belongs to a header such as Content-Type. A blank line would end the headers early,
/// so it is left out.
fn header_lines(headers: &[u8]) -> impl Iterator<Item = (&[u8], bool)> {
    lines(headers).filter(|line| !line.trim_ascii().is_empty()).scan(false, |is_content, line| {
        if !b" \t".contains(&line[0]) {
            *is_content = line.trim_ascii().get(..8).is_some_and(|it| it.eq_ignore_ascii_case(b"content-"));
        }
        Some((line, *is_content))
    })
}

/// Returns the headers, the stray lines and the body. A blank line ends the headers. If another kind of line
/// comes first, the body begins there, unless a main header is yet to come.
fn split_headers(raw: &[u8]) -> (&[u8], &[u8], &[u8]) {
    let envelope = lines(raw).next().filter(|it| it.starts_with(b"From ") || it.starts_with(b">From "));
    let raw = &raw[envelope.filter(|line| header_name(line).is_none()).map_or(0, <[u8]>::len)..];
    let mut missing = MAIN_HEADERS.to_vec();
    let (mut end, mut usual_end, mut is_usual) = (0, 0, false);
    let (mut first_stray, mut resumes) = (None, false);
    let mut blank_length = 0;
    for line in lines(raw) {
        if line.iter().all(|byte| b"\r\n".contains(byte)) {
            blank_length = line.len();
            break;
        }
        if let Some(name) = header_name(line) {
            is_usual = name.contains('-') || name == "received" || MAIN_HEADERS.contains(&name.as_str());
            let was_missing = missing.extract_if(.., |it| *it == name).count() > 0;
            resumes |= was_missing && first_stray.is_some();
        } else if end == 0 || !b" \t".contains(&line[0]) || line.trim_ascii().is_empty() {
            first_stray.get_or_insert(end);
            if line.starts_with(b"--") {
                break;
            }
        }
        end += line.len();
        if is_usual && first_stray.is_none() {
            usual_end = end;
        }
    }
    match first_stray {
        Some(first) if resumes => (&raw[..end], &raw[first..end], &raw[end + blank_length..]),
        None if blank_length > 0 => (&raw[..end], &[], &raw[end + blank_length..]),
        // A first line of the body such as "Note: call me" only looks like a header.
        _ => (&raw[..usual_end], &[], &raw[usual_end..]),
    }
}

/// Only a line of its own is a boundary. The last part ends with the body, whether it is closed or not.
fn split_at<'a>(body: &'a [u8], boundary: &[u8]) -> Option<Multipart<'a>> {
    let mut multipart = Multipart::default();
    let (mut start, mut end, mut is_in_part) = (0, 0, false);
    for line in lines(body) {
        let rest = line.trim_ascii().strip_prefix(b"--").and_then(|it| it.strip_prefix(boundary));
        if let Some(rest @ (b"" | b"--")) = rest {
            let piece = &body[start..end];
            let piece = piece.strip_suffix(b"\n").map_or(piece, |it| it.strip_suffix(b"\r").unwrap_or(it));
            multipart.add(piece, is_in_part);
            (start, is_in_part) = (end + line.len(), rest.is_empty());
        }
        end += line.len();
    }
    multipart.add(&body[start..], is_in_part);
    (!multipart.parts.is_empty()).then_some(multipart)
}

impl<'a> Multipart<'a> {
    fn add(&mut self, piece: &'a [u8], is_part: bool) {
        let is_notice = || {
            let text = String::from_utf8_lossy(piece).to_lowercase();
            text.contains("mime") && ["format", "multi", "encod"].iter().any(|word| text.contains(word))
        };
        match is_part {
            _ if piece.trim_ascii().is_empty() => {}
            true => self.parts.push(piece),
            false if self.parts.is_empty() && piece.len() <= MAX_NOTICE_BYTES && is_notice() => {}
            false => self.outside.push(piece),
        }
    }
}

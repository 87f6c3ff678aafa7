//! Splits an mbox into messages. Each begins with an *envelope*, a line such as
//! `From lay@enron.com Fri Dec  7 13:14:00 2001`.
//!
//! Not every program escapes a line of a body that begins with "From ". So such a line begins a message only if
//! it has the form of an envelope, or if the headers after it are those of mail that was delivered. Where it may be
//! either, the message is not read, since one document must never get the text of another.
//!
//! If mailboxes are put together and one lacks its last line feed, an envelope lies at the end of another line.
//! That line may be a mere `>`, so even an escaped envelope is in doubt, unless the message plainly goes on after it.

use std::collections::{BTreeSet, VecDeque};
use std::io::{BufRead, Read, Result};
use std::ops::Range;

use serde::Deserialize;

use super::{charset, mail_date, mime};

const ENVELOPE_START: &[u8] = b"From ";
const COLON: &[u8] = b": ";
/// How many lines after a possible envelope are searched for headers.
const MAX_HEADER_LINES: usize = 200;
/// How far past a possible envelope the end that its message has announced is looked for.
const MAX_LOOKAHEAD_BYTES: usize = 64 << 20;
/// Mail that somebody has pasted into a body hardly ever has these.
const DELIVERY_HEADERS: [&str; 5] = ["message-id", "received", "return-path", "delivered-to", "mime-version"];
const VISIBLE_HEADERS: [&str; 5] = ["from", "to", "cc", "date", "subject"];
/// A message has each of these only once.
const SINGLE_HEADERS: [&str; 5] = ["from", "to", "date", "subject", "message-id"];

/// What a line that begins with "From " is.
enum FromLine {
    Envelope,
    Text,
    Doubtful,
    /// It is text if something shows that the message goes on after it, and otherwise doubtful.
    Quoted,
}

/// What the user says of a `Content-Length` that reaches past an envelope, and ends right before a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ContentLengths {
    Right,
    Stale,
}

/// What a message's headers show about a line that may begin another.
struct Extent {
    /// The message goes on for so many lines after it.
    lines: usize,
    /// False if that rests on a length which may be stale.
    is_certain: bool,
}

pub struct Mailbox {
    lines: Box<dyn BufRead + Send>,
    /// The next line, which is empty at the end of the file.
    next_line: Vec<u8>,
    /// The lines that have been read beyond that one.
    later_lines: VecDeque<Vec<u8>>,
    /// How many lines have begun with "From ".
    from_lines: u64,
    /// Whether the first envelope has a date. If it lacks one, the others may too.
    has_dates: bool,
    /// Whether every message so far has announced its true length.
    has_lengths: bool,
    content_lengths: Option<ContentLengths>,
}

/// Its number counts every line that begins with "From ", and a numbered id is of its bytes up to the first such line.
pub struct Message {
    pub number: u64,
    pub bytes: Vec<u8>,
    /// How many of the bytes go into a numbered id.
    pub id_length: usize,
    /// Whether the file ends with it.
    pub is_last: bool,
    /// The first of its lines that may be the envelope of another message.
    pub doubtful_line: Option<String>,
    /// The first envelope that is its own only if its length is right.
    pub spanned_line: Option<String>,
    /// The envelopes that don't begin a line. Each begins another message, which older versions didn't count.
    pub joints: Vec<Range<usize>>,
    /// The number of each envelope that is a line of its own, and where that ends. Stored collections have it split there.
    pub own_envelopes: Vec<(u64, usize)>,
}

impl Message {
    /// Its own bytes, and then those of each message that is joined to it.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].into_iter().chain(self.joints.iter().map(|joint| joint.end));
        let ends = self.joints.iter().map(|joint| joint.start).chain([self.bytes.len()]);
        starts.zip(ends).map(|(start, end)| &self.bytes[start..end])
    }

    /// For each message that is joined to it, the envelope and the headers. They may have been pasted into a text
    /// instead, so their words must not be lost.
    pub fn joined_headers(&self) -> impl Iterator<Item = String> {
        self.joints.iter().zip(self.pieces().skip(1)).map(|(joint, piece)| {
            let lines = piece.split_inclusive(|&byte| byte == b'\n');
            let length: usize = lines.take_while(|line| !line.trim_ascii().is_empty()).map(<[u8]>::len).sum();
            charset::decode(&self.bytes[joint.start..joint.end + length], None).text
        })
    }
}

impl Mailbox {
    /// The first line is taken for an envelope.
    pub fn new(lines: Box<dyn BufRead + Send>, content_lengths: Option<ContentLengths>) -> Result<Self> {
        let mut mailbox = Self {
            lines,
            next_line: Vec::new(),
            later_lines: VecDeque::new(),
            from_lines: 1,
            has_dates: true,
            has_lengths: true,
            content_lengths,
        };
        mailbox.read_line()?;
        mailbox.has_dates = is_dated(&mailbox.read_line()?);
        Ok(mailbox)
    }

    pub fn next_message(&mut self) -> Result<Option<Message>> {
        if self.next_line.is_empty() {
            return Ok(None);
        }
        let mut message = self.read_message()?;
        let Message { bytes, doubtful_line, joints, .. } = &mut message;
        // A colon may announce mail that is pasted after it, but a mailbox can end in one too.
        if let Some(joint) = joints.iter().find(|joint| bytes[..joint.start].ends_with(COLON)) {
            doubtful_line.get_or_insert_with(|| excerpt(&bytes[joint.clone()]));
        }
        Ok(Some(message))
    }

    fn read_message(&mut self) -> Result<Message> {
        let (number, mut own_envelopes) = (self.from_lines, Vec::new());
        let (mut bytes, mut id_length, mut doubtful_line) = (Vec::new(), None, None);
        let (mut joints, mut is_in_body) = (Vec::new(), false);
        let (mut quoted, mut own_headers, mut body_length) = (Vec::new(), BTreeSet::new(), 0);
        // Where the headers say that the message goes on, this many lines from the last one on are known to be its own.
        let (mut own_lines, mut spanned_line) = (0_usize, None);
        while !self.next_line.is_empty() {
            let line = self.read_line()?;
            own_lines = own_lines.saturating_sub(1);
            let length_in_body = if is_in_body { line.len() } else { 0 };
            is_in_body |= line.trim_ascii().is_empty();
            if !is_in_body {
                own_headers
                    .extend(mime::header_name(&line).filter(|it| SINGLE_HEADERS.contains(&it.as_str())));
            }
            let mut verdict = FromLine::Text;
            if line.starts_with(ENVELOPE_START) {
                self.from_lines += 1;
                id_length.get_or_insert(bytes.len());
                verdict = self.judge(&line)?;
            }
            let quotes = line.iter().take_while(|&&byte| byte == b'>').count();
            let is_escaped = quotes > 0 && line[quotes..].starts_with(ENVELOPE_START);
            let text = &line[usize::from(is_escaped)..];
            let verdicts = (verdict, self.judge_end(text, is_in_body, &own_headers)?);
            let is_text = matches!(verdicts, (FromLine::Text, (FromLine::Text, _)));
            if own_lines == 0 && !is_text && length_in_body > 0 && joints.is_empty() {
                let extent = self.announced_extent(&bytes, body_length + length_in_body)?;
                let would_split = matches!(verdicts, (FromLine::Envelope, _) | (_, (FromLine::Envelope, _)));
                if let Some(Extent { lines, is_certain }) = extent.filter(|it| it.is_certain || would_split) {
                    own_lines = lines + 1;
                    spanned_line = spanned_line.or((!is_certain).then(|| excerpt(text)));
                }
            }
            let end = bytes.len() + text.len();
            match verdicts {
                (FromLine::Envelope, _) if own_lines > 0 => own_envelopes.push((self.from_lines, end)),
                _ if own_lines > 0 => {}
                // The last line of a mailbox may itself begin with "From ", and its words must not be lost.
                (FromLine::Envelope, (_, start)) if start > ENVELOPE_START.len() => {
                    // After a space, they may as well be the start of the next sender's name.
                    if text[..start].ends_with(b" ") {
                        doubtful_line.get_or_insert_with(|| excerpt(&text[start..]));
                    }
                    bytes.extend(&text[..start]);
                    break;
                }
                (FromLine::Envelope, _) => break,
                (_, (FromLine::Envelope, start)) => {
                    joints.push(bytes.len() + start..end);
                    is_in_body = false;
                    own_headers.clear();
                }
                (FromLine::Text, (FromLine::Quoted, start)) => quoted.push(bytes.len() + start..end),
                (FromLine::Text, (FromLine::Text, _)) => {}
                _ if doubtful_line.is_some() => {}
                (_, (_, start)) => doubtful_line = Some(excerpt(&text[start..])),
            }
            bytes.extend(text);
            body_length += length_in_body;
        }
        drop_joints_within_parts(&bytes, &mut joints);
        drop_joints_within_parts(&bytes, &mut quoted);
        let unexplained = quoted.first().filter(|it| !ends_as_announced(&bytes, it.start, body_length));
        let doubtful_line = doubtful_line.or_else(|| unexplained.map(|it| excerpt(&bytes[it.clone()])));
        self.has_lengths = self.has_lengths && has_true_length(&mime::Part::parse(&bytes), body_length);
        let (id_length, is_last) = (id_length.unwrap_or(bytes.len()), self.next_line.is_empty());
        Ok(Message { number, id_length, is_last, bytes, doubtful_line, spanned_line, joints, own_envelopes })
    }

    /// How many of the next lines belong to the message that begins with `bytes`, if its headers show that it goes
    /// on. They do so by a length that ends right before an envelope, or by parts that are yet to be closed.
    ///
    /// A stale length may end before some envelope by chance. So one is certain only in a mailbox whose writer gives each
    /// message a true one, and only over an envelope that has none.
    fn announced_extent(&mut self, bytes: &[u8], body_length: usize) -> Result<Option<Extent>> {
        let part = mime::Part::parse(bytes);
        let rest = announced_length(&part).and_then(|length| length.checked_sub(body_length));
        let mut by_length = None;
        if let Some(rest) = rest.filter(|&rest| rest > 0 && rest < MAX_LOOKAHEAD_BYTES)
            && self.content_lengths != Some(ContentLengths::Stale)
            && let Some((count, is_before_a_length)) = self.lines_of_last(rest)?
        {
            let is_certain = self.has_lengths && is_before_a_length && !self.announces_length(0)?;
            if is_certain || self.content_lengths == Some(ContentLengths::Right) {
                return Ok(Some(Extent { lines: count, is_certain: true }));
            }
            by_length = Some(Extent { lines: count, is_certain });
        }
        Ok(self.lines_to_closing(&part)?.map(|lines| Extent { lines, is_certain: true }).or(by_length))
    }

    fn lines_to_closing(&mut self, part: &mime::Part) -> Result<Option<usize>> {
        let Some(end) = part.missing_end() else { return Ok(None) };
        let (mut count, mut passed) = (0, Vec::new());
        while passed.len() < MAX_LOOKAHEAD_BYTES && !self.peek(count)?.is_empty() {
            let line = self.peek(count)?;
            count += 1;
            if line.trim_ascii() == end.as_bytes() {
                // Some programs give every message the same boundary.
                return Ok(Some(count).filter(|_| !opens_parts(&passed, &end)));
            }
            passed.extend(line);
        }
        Ok(None)
    }

    /// Whether the headers that begin so many lines ahead have a length.
    fn announces_length(&mut self, start: usize) -> Result<bool> {
        Ok(self.headers_at(start)?.iter().any(|name| name == "content-length"))
    }

    /// How many lines the next `length` bytes are, if only an envelope or the end of the file follows them. Also says
    /// whether the next message has a length too, if there is one.
    fn lines_of_last(&mut self, length: usize) -> Result<Option<(usize, bool)>> {
        let (mut count, mut passed) = (0, 0);
        while passed < length && !self.peek(count)?.is_empty() {
            passed += self.peek(count)?.len();
            count += 1;
        }
        let blank_lines = usize::from(self.peek(count)?.trim_ascii().is_empty());
        let next = self.peek(count + blank_lines)?;
        let (is_last, is_envelope) =
            (next.is_empty(), has_usual_form(next) && next.starts_with(ENVELOPE_START));
        let is_before_a_length = is_last || self.announces_length(count + blank_lines + 1)?;
        Ok((passed == length && (is_last || is_envelope)).then_some((count, is_before_a_length)))
    }

    fn read_line(&mut self) -> Result<Vec<u8>> {
        self.peek(1)?;
        Ok(std::mem::replace(&mut self.next_line, self.later_lines.pop_front().unwrap_or_default()))
    }

    /// The line that comes so many after the next.
    fn peek(&mut self, distance: usize) -> Result<&[u8]> {
        while self.later_lines.len() < distance {
            let mut line = Vec::new();
            self.lines.read_until(b'\n', &mut line)?;
            self.later_lines.push_back(line);
        }
        Ok(distance.checked_sub(1).map_or(&self.next_line, |place| &self.later_lines[place]))
    }

    fn judge(&mut self, line: &[u8]) -> Result<FromLine> {
        if self.is_envelope(line) || has_usual_form(line) {
            return Ok(FromLine::Envelope);
        }
        // "From : Ken" is itself a header.
        if mime::header_name(line).is_some() {
            return Ok(FromLine::Text);
        }
        let names = self.headers_at(0)?;
        let count = |wanted: &[&str]| wanted.iter().filter(|name| names.iter().any(|it| it == *name)).count();
        let may_be_mail = count(&["from"]) > 0 || count(&VISIBLE_HEADERS) > 1;
        Ok(match may_be_mail {
            _ if count(&DELIVERY_HEADERS) > 0 => FromLine::Envelope,
            true if is_one_word(line) => FromLine::Envelope,
            true => FromLine::Doubtful,
            false => FromLine::Text,
        })
    }

    /// Judges the last "From " within a line, and says where that is.
    fn judge_end(
        &mut self,
        line: &[u8],
        is_in_body: bool,
        own_headers: &BTreeSet<String>,
    ) -> Result<(FromLine, usize)> {
        const TEXT: (FromLine, usize) = (FromLine::Text, 0);
        let may_be_followed = mime::header_name(&self.next_line).is_some();
        let mut windows = line.windows(ENVELOPE_START.len());
        let start = may_be_followed.then(|| windows.rposition(|it| it == ENVELOPE_START)).flatten();
        let Some(start) = start else { return Ok(TEXT) };
        let (before, end) = line.split_at(start);
        // An envelope may be quoted, or be the value of a header such as X-Mailbox-Line.
        let is_quoted = before.iter().all(|byte| b">| \t".contains(byte));
        let is_header = |name: String| !is_in_body || name.contains('-') || !has_usual_form(end);
        let is_value =
            before.trim_ascii_end().ends_with(b":") && mime::header_name(before).is_some_and(is_header);
        let is_like_envelope = has_usual_form(end) || is_dated(end) || is_sender_alone(end);
        if !is_like_envelope && !is_one_word(end) && before.is_empty() {
            return Ok(TEXT);
        }
        let names = self.headers_at(0)?;
        // A subject may end in any words, also a forwarded one. But then no second subject follows it.
        let own_name = mime::header_name(before);
        let is_repeated =
            own_name.as_ref().is_some_and(|it| SINGLE_HEADERS.contains(&&**it) && names.contains(it));
        let is_of_header =
            (own_name.is_some() && !is_repeated) || before.first().is_some_and(u8::is_ascii_whitespace);
        if !is_like_envelope && !is_one_word(end) && is_of_header && is_in_body {
            return Ok(TEXT);
        }
        // Among the headers, only one that comes twice gives another message away.
        let is_past_headers = is_in_body || names.iter().any(|name| own_headers.contains(name));
        if !is_past_headers && (is_quoted || is_value || !has_usual_form(end)) {
            return Ok(TEXT);
        }
        let count = |wanted: &[&str]| wanted.iter().filter(|name| names.iter().any(|it| it == *name)).count();
        let is_delivered = count(&DELIVERY_HEADERS) > 0;
        let is_glued = !before.ends_with(b" ");
        let has_author = count(&["from", "message-id"]) > 0 || count(&VISIBLE_HEADERS) > 1;
        let may_be_mail = has_author || (is_delivered && is_glued);
        // Whether it lies within a part, and so is text, shows only at the end of the message.
        let is_announced = is_in_body && before.ends_with(COLON);
        let quote = if is_in_body { FromLine::Quoted } else { FromLine::Doubtful };
        Ok(match has_usual_form(end) {
            _ if has_author && (is_quoted || is_value) => (quote, start),
            _ if has_author
                && !is_like_envelope
                && (is_glued || is_delivered || is_announced || is_repeated) =>
            {
                (quote, start)
            }
            _ if is_quoted || is_value || !is_like_envelope || !may_be_mail => TEXT,
            is_usual if is_announced && (is_usual || is_delivered) => (FromLine::Envelope, start),
            true if is_glued || is_delivered => (FromLine::Envelope, start),
            false if is_glued && is_delivered => (FromLine::Envelope, start),
            true => (FromLine::Doubtful, start),
            false if is_glued || is_delivered => (FromLine::Doubtful, start),
            false if is_announced || has_address(end) => (quote, start),
            _ => TEXT,
        })
    }

    /// The names of the headers that begin so many lines ahead.
    fn headers_at(&mut self, start: usize) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for distance in 0..MAX_HEADER_LINES {
            let line = self.peek(start + distance)?;
            match mime::header_name(line) {
                Some(name) => names.push(name),
                None if distance > 0 && (line.starts_with(b" ") || line.starts_with(b"\t")) => {}
                None => break,
            }
        }
        Ok(names)
    }

    fn is_envelope(&self, line: &[u8]) -> bool {
        let is_followed =
            mime::header_name(&self.next_line).is_some() || self.next_line.starts_with(b">From ");
        is_followed && (!self.has_dates || is_sender_alone(line) || is_dated(line))
    }
}

/// Whether a file that begins with an envelope has more than one message, or may have.
pub fn has_several_messages(lines: Box<dyn BufRead + Send>) -> Result<bool> {
    let first = Mailbox::new(lines, None)?.next_message()?;
    Ok(first.is_some_and(|first| {
        !first.is_last || !first.joints.is_empty() || first.doubtful_line.or(first.spanned_line).is_some()
    }))
}

/// Whether another message plainly begins within a file that has no envelope at its start.
pub fn has_later_envelope(lines: Box<dyn BufRead + Send>) -> Result<bool> {
    let first =
        Mailbox::new(Box::new(b"From - Thu Jan  1 00:00:00 1970\n".chain(lines)), None)?.next_message()?;
    Ok(first.is_some_and(|first| !first.is_last || first.spanned_line.is_some()))
}

/// An envelope before the line that closes the message's parts has been pasted into one of those. A split there
/// would cut the later attachments off.
fn drop_joints_within_parts(bytes: &[u8], joints: &mut Vec<Range<usize>>) {
    let Some(first) = joints.first() else { return };
    let Some(end) = mime::Part::parse(&bytes[..first.start]).missing_end() else { return };
    let line = format!("\n{end}");
    let place = bytes.windows(line.len()).position(|it| it == line.as_bytes());
    // Some programs give every message the same boundary, so the line may close the parts of a later one.
    let place = place.filter(|&place| !bytes.get(first.end..place).is_some_and(|it| opens_parts(it, &end)));
    joints.retain(|joint| place.is_none_or(|place| joint.start > place));
}

/// Whether the bytes name the boundary of which `end` is the closing line.
fn opens_parts(bytes: &[u8], end: &str) -> bool {
    let (text, end) = (String::from_utf8_lossy(bytes).to_ascii_lowercase(), end.to_ascii_lowercase());
    let values = text.split("boundary").skip(1);
    let values = values
        .filter_map(|it| it.trim_start_matches(['*', '0']).trim_start().strip_prefix('='))
        .map(str::trim_start);
    let mut boundaries = values.filter_map(|it| it.trim_start_matches('"').split(['"', ';', '\n']).next());
    boundaries.any(|boundary| format!("--{}--", boundary.trim()) == end)
}

/// Whether the bytes end where the headers at their start say, which shows that the envelope at `place` is text.
/// Those may give the length of the body, or name a mailing list whose footer is the last line.
fn ends_as_announced(bytes: &[u8], place: usize, body_length: usize) -> bool {
    let part = mime::Part::parse(&bytes[..place]);
    let headers = part.headers();
    let has_length = has_true_length(&part, body_length);
    let rest = String::from_utf8_lossy(&bytes[place..]);
    let footer = rest.trim_end().lines().next_back().filter(|line| line.starts_with("http"));
    let list = footer.and_then(|line| line.rfind("/listinfo/").map(|start| format!("{}>", &line[start..])));
    let own_list = headers.header_raw("List-Subscribe").unwrap_or_default();
    // A later message from the same list would name it too.
    has_length || list.is_some_and(|list| own_list.contains(&list) && !rest.contains(&list))
}

/// The blank line before the next envelope isn't counted.
fn has_true_length(part: &mime::Part, body_length: usize) -> bool {
    announced_length(part).is_some_and(|length| matches!(body_length.checked_sub(length), Some(0 | 1)))
}

fn announced_length(part: &mime::Part) -> Option<usize> {
    part.headers().header_raw("Content-Length")?.trim().parse().ok()
}

fn is_one_word(line: &[u8]) -> bool {
    !line[ENVELOPE_START.len()..].trim_ascii().contains(&b' ') && !line.contains(&b':')
}

fn has_address(line: &[u8]) -> bool {
    line.split(|&byte| byte == b' ').nth(1).is_some_and(|it| it.contains(&b'@'))
}

fn excerpt(line: &[u8]) -> String {
    String::from_utf8_lossy(line.trim_ascii()).chars().take(80).collect()
}

fn is_sender_alone(line: &[u8]) -> bool {
    let rest = line[ENVELOPE_START.len()..].trim_ascii();
    !rest.contains(&b' ') && (rest.iter().any(|it| b"@-".contains(it)) || rest.len() <= 1)
}

/// Whether a line is a sender and then a date as C's `asctime` writes it, and so an envelope whatever follows.
fn has_usual_form(line: &[u8]) -> bool {
    let text = String::from_utf8_lossy(line);
    let words: Vec<&str> = text.split_whitespace().collect();
    let [_, _, weekday, month, day, time, _, ..] = words[..] else { return false };
    ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"].contains(&weekday)
        && mail_date::month(month).is_some()
        && day.parse::<u8>().is_ok()
        && time.contains(':')
        && words.len() <= 8
}

/// Whether a line ends in a date with a time, as an envelope does and a sentence hardly ever.
fn is_dated(line: &[u8]) -> bool {
    let line = String::from_utf8_lossy(line);
    let words: Vec<&str> = line.split_whitespace().collect();
    let is_time = |word: &&str| word.contains(':') && word.starts_with(|it: char| it.is_ascii_digit());
    let is_year = |word: &&str| word.split(['-', '/']).any(|it| it.len() == 4 && it.parse::<u16>().is_ok());
    let last = &words[words.len().saturating_sub(8).max(2).min(words.len())..];
    last.iter().any(is_time)
        && (last.iter().any(is_year) || last.iter().any(|it| mail_date::month(it).is_some()))
}

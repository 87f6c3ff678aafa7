//! Finds the messages in an .eml file, an mbox, or a folder such as a maildir.
//!
//! Every file under a folder is read, in the order of the names. One that is not mail is a bad record.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tideline_model::{DocId, MailMessage};
use walkdir::WalkDir;

use super::identity::{Identity, MailFile, Place, is_in_new_or_cur};
use super::line_ends::with_line_feeds;
use super::mail_date::Zones;
use super::mailbox::{self, ContentLengths, FromLines, Mailbox, Message};
use super::mime::{self, Part};
use super::{MailOrigin, Options, Record, Records, family, is_message_id};

/// Attachments make a message far larger than the text that is taken from it.
const MAX_MESSAGE_BYTES: u64 = 1 << 30;
/// How the forms of mailboxes begin that are not read: MMDF and Babyl.
const OTHER_MAILBOXES: [&[u8]; 2] = [b"\x01\x01\x01\x01", b"BABYL OPTIONS:"];
/// The headers that show a file to be mail are looked for within this many bytes.
const SAMPLE_BYTES: u64 = 256 << 10;

type Identified = (Identity, Vec<u8>);

pub struct Messages {
    /// The `source` attribute is a path relative to this folder.
    base: PathBuf,
    files: Vec<PathBuf>,
    files_begun: usize,
    /// The last of those.
    file: Arc<MailFile>,
    mailbox: Option<Mailbox>,
    /// That of the open mailbox as one message, if its name doesn't show it to be a mailbox.
    whole_file: Option<Arc<Identity>>,
    /// How many further copies each message has had so far.
    copies: HashMap<DocId, u32>,
    /// The messages that are joined to the last one with an envelope on a line of its own, and have yet to be read.
    joined: VecDeque<Identified>,
    /// Their envelopes and headers as text, until they have been read.
    joined_headers: VecDeque<String>,
    /// Whether the last message was one of them.
    is_joined: bool,
    /// The file and number of the last message.
    source: String,
    /// The members of its family that have yet to be returned.
    family: VecDeque<Record>,
    /// Where they came from.
    origin: Option<MailOrigin>,
    constants: String,
    zones: Zones,
    content_lengths: Option<ContentLengths>,
    from_lines: Option<FromLines>,
}

impl Messages {
    pub fn open(path: &Path, options: &Options) -> Result<Self> {
        let path = path.canonicalize()?;
        let (mut files, sent) = (Vec::new(), options.fields.attribute_of("sent"));
        for entry in WalkDir::new(&path).sort_by_file_name() {
            files.extend(Some(entry?).filter(|it| !it.file_type().is_dir()).map(|it| it.into_path()));
        }
        Ok(Self {
            base: path.parent().unwrap_or(&path).to_owned(),
            files,
            files_begun: 0,
            file: Arc::default(),
            mailbox: None,
            whole_file: None,
            copies: HashMap::new(),
            joined: VecDeque::new(),
            joined_headers: VecDeque::new(),
            is_joined: false,
            source: String::new(),
            family: VecDeque::new(),
            origin: None,
            constants: serde_json::to_string(&options.fields.constants)?,
            zones: Zones::new(sent, options.fields.read_as.get(sent), options.spelling.time_zone.clone())?,
            content_lengths: options.content_lengths,
            from_lines: options.from_lines,
        })
    }

    fn next_message(&mut self) -> Result<Option<Result<Identified>>> {
        self.is_joined = !self.joined.is_empty();
        if let Some((identity, bytes)) = self.joined.pop_front() {
            self.source = identity.place.expect("it is in a mailbox").source(self.file_name());
            return Ok(Some(Ok((identity, bytes))));
        }
        loop {
            if let Some(mailbox) = &mut self.mailbox
                && let Some(message) = mailbox.next_message()?
            {
                return Ok(Some(self.identify(message)));
            }
            self.mailbox = None;
            self.whole_file = None;
            let Some(path) = self.files.get(self.files_begun).cloned() else { return Ok(None) };
            self.files_begun += 1;
            self.file = Arc::new(MailFile::new(&path, &self.base, &self.constants));
            self.source = self.file_name().to_owned();
            if let Some(message) = self.begin_file(&path).transpose() {
                return Ok(Some(message));
            }
        }
    }

    /// Also keeps the messages that are joined to this one, for later.
    fn identify(&mut self, mut message: Message) -> Result<Identified> {
        let place = Place { number: message.number, piece: 1 };
        self.source = place.source(self.file_name());
        if let Some(line) = message.spanned_line {
            bail!(
                "its line {line:?} may begin another message, but lies within its Content-Length. Give \
                 --content-lengths right if the line is its own, or --content-lengths stale if not"
            );
        }
        if let Some(line) = message.doubtful_line {
            bail!(
                "its line {line:?} may begin another message. Give --from-lines text if all such lines are their \
                 messages' own, or --from-lines envelopes if each begins another"
            );
        }
        let identify = |piece, bytes, exact| {
            Identity::in_mailbox(self.file.clone(), Place { piece, ..place }, bytes, exact, message.is_last)
        };
        let length = message.joints.first().map_or(message.bytes.len(), |joint| joint.start);
        let mut identity = identify(1, &message.bytes[..length], &message.bytes[..message.id_length]);
        identity.split_off.extend(message.own_envelopes.iter().map(|&(number, start)| {
            let rest = &message.bytes[start..];
            let exact = &rest[..memchr::memmem::find(rest, b"\nFrom ").map_or(rest.len(), |end| end + 1)];
            Identity::in_mailbox(self.file.clone(), Place { number, piece: 1 }, exact, exact, message.is_last)
        }));
        let later = message.pieces().zip(1..).skip(1);
        self.joined = later.map(|(bytes, piece)| (identify(piece, bytes, bytes), bytes.to_vec())).collect();
        self.joined_headers = message.joined_headers().collect();
        message.bytes.truncate(length);
        Ok((identity, message.bytes))
    }

    /// The file's one message, or `None` if it is a mailbox, which is then open.
    fn begin_file(&mut self, path: &Path) -> Result<Option<Identified>> {
        ensure!(path.symlink_metadata()?.is_file(), "it is a link or a device, and is not followed");
        let mut file = open_lines(path)?;
        let begins_as_mailbox = file.fill_buf()?.starts_with(b"From ");
        let is_in_new_or_cur = is_in_new_or_cur(path);
        let is_unnamed_mailbox = begins_as_mailbox && path.extension().is_none() && !is_in_new_or_cur;
        if path.extension().is_some_and(|it| it.eq_ignore_ascii_case("mbox")) || is_unnamed_mailbox {
            ensure!(begins_as_mailbox || file.fill_buf()?.is_empty(), "a mailbox must begin with \"From \"");
            self.mailbox = Some(Mailbox::new(file, self.content_lengths, self.from_lines)?);
            return Ok(None);
        }
        let start = file.fill_buf()?;
        ensure!(
            !OTHER_MAILBOXES.iter().any(|mark| start.starts_with(mark)),
            "it is a mailbox in the form MMDF or Babyl; convert it to mbox or maildir"
        );
        let begins_with_header = mime::header_name(start).is_some();
        let identity = self.identity_of_file(path)?;
        // A single message may also begin with "From ", so only a second message shows a mailbox.
        let is_in_maildir = is_in_new_or_cur && is_maildir(path.parent().and_then(Path::parent));
        if begins_as_mailbox
            && !is_in_maildir
            && mailbox::has_several_messages(open_lines(path)?, self.from_lines)?
        {
            self.mailbox = Some(Mailbox::new(file, self.content_lengths, self.from_lines)?);
            self.whole_file = identity.map(Arc::new);
            return Ok(None);
        }
        let is_named_a_message = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("eml"));
        let is_one = begins_as_mailbox || (begins_with_header && (is_named_a_message || is_in_maildir));
        ensure!(
            is_one || !mailbox::has_later_envelope(open_lines(path)?)?,
            "it has several messages, but doesn't begin with \"From \". If it is a mailbox, mend its beginning. \
             If it is one message, let it begin with its headers and name it NAME.eml"
        );
        let identity = identity.with_context(|| format!("it has {} GiB or more", MAX_MESSAGE_BYTES >> 30))?;
        if begins_as_mailbox {
            file.skip_until(b'\n')?;
        }
        let mut message = Vec::new();
        file.take(MAX_MESSAGE_BYTES).read_to_end(&mut message)?;
        Ok(Some((identity, message)))
    }

    /// That of a file as one message. `None` if it is too large for one.
    fn identity_of_file(&self, path: &Path) -> Result<Option<Identity>> {
        if path.metadata()?.len() >= MAX_MESSAGE_BYTES {
            return Ok(None);
        }
        let (saved, mut read) = (std::fs::read(path)?, Vec::new());
        open_lines(path)?.read_to_end(&mut read)?;
        let message = without_envelope(&saved);
        let has_envelope = message.len() < saved.len();
        Ok(Some(Identity::of_file(self.file.clone(), message, without_envelope(&read), has_envelope)))
    }

    fn file_name(&self) -> &str {
        &self.file.names[0]
    }

    fn read_family(&mut self, (identity, bytes): Identified) -> Result<Vec<Record>> {
        let identity = Arc::new(identity.counted(&mut self.copies));
        let (records, unread_dates, enclosures) =
            family::records(&bytes, &identity, &self.source, &self.zones)?;
        self.origin = Some(MailOrigin {
            identity,
            unread_dates: unread_dates.into(),
            enclosures: enclosures.into(),
            whole_file: self.whole_file.clone(),
            message_id: records[0]
                .get(MailMessage::MESSAGE_ID)
                .and_then(Value::as_str)
                .filter(|it| is_message_id(it))
                .map(Arc::from),
            is_wrapped: mime::header_name(&bytes).is_none(),
            // A maildir's file is one message whatever it holds, and this folder may have been a maildir.
            has_uncertain_ends: self.mailbox.as_ref().is_some_and(|it| it.has_chosen_ends)
                || (self.whole_file.is_some() && self.file.is_in_maildir),
        });
        Ok(records)
    }
}

fn without_envelope(bytes: &[u8]) -> &[u8] {
    let end = bytes.iter().position(|&byte| byte == b'\n').filter(|_| bytes.starts_with(b"From "));
    &bytes[end.map_or(0, |end| end + 1)..]
}

/// Opens a file of mail, without its byte order mark and with a line feed at the end of each line.
fn open_lines(path: &Path) -> Result<Box<dyn BufRead + Send>> {
    const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
    let mut file = BufReader::new(File::open(path)?);
    if file.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        file.consume(BYTE_ORDER_MARK.len());
    }
    Ok(Box::new(BufReader::new(with_line_feeds(file)?)))
}

/// Whether a file begins as a message or a mailbox does, whatever its name.
pub fn begins_as_mail(path: &Path) -> bool {
    let mut start = Vec::new();
    path.is_file()
        && open_lines(path).is_ok_and(|file| file.take(SAMPLE_BYTES).read_to_end(&mut start).is_ok())
        && (start.starts_with(b"From ")
            || OTHER_MAILBOXES.iter().any(|mark| start.starts_with(mark))
            || family::is_mail(&Part::parse(&start).headers()))
}

fn is_maildir(folder: Option<&Path>) -> bool {
    folder.is_some_and(|folder| ["cur", "new", "tmp"].iter().all(|name| folder.join(name).is_dir()))
}

impl Records for Messages {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        if self.family.is_empty() {
            let Some(message) = self.next_message()? else { return Ok(None) };
            let headers = self.is_joined.then(|| self.joined_headers.pop_front()).flatten();
            match message.and_then(|message| self.read_family(message)) {
                Ok(family) => self.family = family.into(),
                Err(reason) => return Ok(Some(Err(reason))),
            }
            if let (Some(headers), Some(Value::String(text))) = (headers, self.family[0].get_mut("text")) {
                text.extend(["\n", &headers]);
            }
        }
        Ok(self.family.pop_front().map(Ok))
    }

    fn is_exact(&self) -> bool {
        true
    }

    fn columns(&self) -> Vec<String> {
        family::ATTRIBUTES.iter().map(|it| it.0).chain(["text"]).map(str::to_owned).collect()
    }

    fn mail_origin(&self) -> Option<MailOrigin> {
        self.origin.clone()
    }

    fn place(&self) -> String {
        format!("message {}", self.source)
    }

    fn fraction_read(&self) -> f64 {
        self.files_begun.saturating_sub(1) as f64 / self.files.len().max(1) as f64
    }
}

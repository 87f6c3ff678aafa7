//! Finds the messages in an .eml file, an mbox, or a folder such as a maildir.
//!
//! Every file under a folder is read, in the order of the names. One that is not mail is a bad record.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value;
use tideline_model::{Digest, DocId};
use walkdir::WalkDir;

use super::line_ends::with_line_feeds;
use super::mailbox::{self, Mailbox, Message};
use super::mime::Part;
use super::threads::Replies;
use super::{Record, Records, family};

/// Attachments make a message far larger than the text that is taken from it.
const MAX_MESSAGE_BYTES: u64 = 1 << 30;
/// How many hex digits of the hash an id has. With these 96 bits, the chance that any two of a billion
/// messages get the same id is below 10^-11.
const ID_DIGITS: usize = 24;

/// How the id of every message and attachment begins.
const MAIL_ID_PREFIX: &str = "M-";

/// A message's id and its bytes.
type Identified = (String, Vec<u8>);

pub struct Messages {
    /// The `source` attribute is a path relative to this folder.
    base: PathBuf,
    files: Vec<PathBuf>,
    files_begun: usize,
    mailbox: Option<Mailbox>,
    /// The id of the whole mailbox, if older versions took that for one message.
    former_id: Option<String>,
    /// The number of the last message in its mailbox.
    number: u64,
    /// The id of the last message that had its envelope on a line of its own, if others are joined to it.
    joined_id: Option<String>,
    /// Those others that have yet to be read, each with its `source`.
    joined: VecDeque<(String, Vec<u8>)>,
    /// Their envelopes and headers as text, until they have been read.
    joined_headers: VecDeque<String>,
    /// Whether the last message was one of them.
    is_joined: bool,
    /// The file and number of the last message.
    source: String,
    /// The members of its family that have yet to be returned.
    family: VecDeque<Record>,
    constants: String,
    replies: Arc<Replies>,
}

impl Messages {
    pub fn open(path: &Path, constants: &BTreeMap<String, String>, replies: Arc<Replies>) -> Result<Self> {
        let path = path.canonicalize()?;
        let mut files = Vec::new();
        for entry in WalkDir::new(&path).sort_by_file_name() {
            files.extend(Some(entry?).filter(|it| !it.file_type().is_dir()).map(|it| it.into_path()));
        }
        Ok(Self {
            base: path.parent().unwrap_or(&path).to_owned(),
            files,
            files_begun: 0,
            mailbox: None,
            former_id: None,
            number: 0,
            joined_id: None,
            joined: VecDeque::new(),
            joined_headers: VecDeque::new(),
            is_joined: false,
            source: String::new(),
            family: VecDeque::new(),
            constants: serde_json::to_string(constants)?,
            replies,
        })
    }

    /// Reads only the headers of all messages. What is wrong with any is reported once its records are read.
    pub fn note_replies(mut self, replies: &mut Replies) {
        while let Ok(Some(message)) = self.next_message() {
            message.iter().for_each(|(_, bytes)| replies.observe(&Part::parse(bytes).headers()));
        }
    }

    fn next_message(&mut self) -> Result<Option<Result<Identified>>> {
        self.is_joined = !self.joined.is_empty();
        if let Some((source, bytes)) = self.joined.pop_front() {
            self.source = source;
            return Ok(Some(Ok((self.id_of(&bytes), bytes))));
        }
        self.joined_id = None;
        loop {
            if let Some(mailbox) = &mut self.mailbox
                && let Some(message) = mailbox.next_message()?
            {
                return Ok(Some(self.identify(message)));
            }
            self.mailbox = None;
            self.former_id = None;
            let Some(path) = self.files.get(self.files_begun).cloned() else { return Ok(None) };
            self.files_begun += 1;
            self.source = self.file_name();
            if let Some(message) = self.begin_file(&path).transpose() {
                return Ok(Some(message));
            }
        }
    }

    /// Also keeps the messages that are joined to this one, for later.
    fn identify(&mut self, mut message: Message) -> Result<Identified> {
        self.number = message.number;
        self.source = format!("{}#{}", self.file_name(), message.number);
        if let Some(line) = message.doubtful_line {
            bail!(
                "its line {line:?} may begin another message. If it does, end it with a date such as \
                 \"Fri Dec  7 13:14:00 2001\" and, if it follows anything in its line, put a full stop right \
                 before it. If not, put an empty line after it"
            );
        }
        let id = self.id_of(&message.bytes[..message.id_length]);
        if let Some(joint) = message.joints.first() {
            let later = message.pieces().zip(1..).skip(1);
            self.joined =
                later.map(|(bytes, place)| (format!("{}.{place}", self.source), bytes.to_vec())).collect();
            self.joined_headers = message.joined_headers().collect();
            self.joined_id = Some(id.clone());
            message.bytes.truncate(joint.start);
        }
        Ok((id, message.bytes))
    }

    /// The id of the whole mailbox, while its first message is read.
    fn former_id_of_first(&self) -> Option<&str> {
        self.former_id.as_deref().filter(|_| self.number == 1 && !self.is_joined)
    }

    /// The file's one message, or `None` if it is a mailbox, which is then open.
    fn begin_file(&mut self, path: &Path) -> Result<Option<Identified>> {
        ensure!(path.symlink_metadata()?.is_file(), "it is a link or a device, and is not followed");
        let mut file = open_lines(path)?;
        let begins_as_mailbox = file.fill_buf()?.starts_with(b"From ");
        let is_in_new_or_cur = path.parent().is_some_and(|it| it.ends_with("cur") || it.ends_with("new"));
        let is_unnamed_mailbox = begins_as_mailbox && path.extension().is_none() && !is_in_new_or_cur;
        if path.extension().is_some_and(|it| it.eq_ignore_ascii_case("mbox")) || is_unnamed_mailbox {
            ensure!(begins_as_mailbox || file.fill_buf()?.is_empty(), "a mailbox must begin with \"From \"");
            self.mailbox = Some(Mailbox::new(file)?);
            return Ok(None);
        }
        let id = self.id_of_file(path)?;
        // A single message may also begin with "From ", so only a second message shows a mailbox.
        let is_in_maildir = is_in_new_or_cur && is_maildir(path.parent().and_then(Path::parent));
        if begins_as_mailbox && !is_in_maildir && mailbox::has_several_messages(open_lines(path)?)? {
            self.mailbox = Some(Mailbox::new(file)?);
            self.former_id = id;
            return Ok(None);
        }
        let id = id.with_context(|| format!("it has {} GiB or more", MAX_MESSAGE_BYTES >> 30))?;
        if begins_as_mailbox {
            file.skip_until(b'\n')?;
        }
        let mut message = Vec::new();
        file.take(MAX_MESSAGE_BYTES).read_to_end(&mut message)?;
        Ok(Some((id, message)))
    }

    /// The id of a file as one message, from its bytes as they are. `None` if it is too large for one.
    fn id_of_file(&self, path: &Path) -> Result<Option<String>> {
        if path.metadata()?.len() >= MAX_MESSAGE_BYTES {
            return Ok(None);
        }
        let bytes = std::fs::read(path)?;
        let envelope_end =
            bytes.iter().position(|&byte| byte == b'\n').filter(|_| bytes.starts_with(b"From "));
        Ok(Some(self.id_of(&bytes[envelope_end.map_or(0, |end| end + 1)..])))
    }

    fn file_name(&self) -> String {
        let path = &self.files[self.files_begun - 1];
        path.strip_prefix(&self.base).unwrap_or(path).display().to_string()
    }

    /// The same message gets the same id when it is imported again. A copy of it with another `source`, or
    /// with other constants, gets another: who had a copy is evidence too.
    fn id_of(&self, message: &[u8]) -> String {
        let digest = Digest::of_fields([message, self.source.as_bytes(), self.constants.as_bytes()]);
        format!("{MAIL_ID_PREFIX}{}", &digest.to_string()[..ID_DIGITS])
    }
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

fn is_maildir(folder: Option<&Path>) -> bool {
    folder.is_some_and(|folder| ["cur", "new", "tmp"].iter().all(|name| folder.join(name).is_dir()))
}

impl Records for Messages {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        if self.family.is_empty() {
            let Some(message) = self.next_message()? else { return Ok(None) };
            let headers = self.is_joined.then(|| self.joined_headers.pop_front()).flatten();
            match message
                .and_then(|(id, message)| family::records(&message, &id, &self.source, &self.replies))
            {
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

    /// An attachment that an older version lost is to be compared with its message.
    fn former_ids(&self, id: &DocId) -> Vec<DocId> {
        let Some(former) = self.former_id_of_first() else { return Vec::new() };
        let number = id.as_str().get(former.len()..).unwrap_or_default();
        vec![format!("{former}{number}").as_str().into(), former.into()]
    }

    fn former_source(&self) -> Option<String> {
        self.former_id.as_ref().map(|_| self.file_name())
    }

    fn former_hosts(&self) -> Vec<DocId> {
        self.former_id.iter().chain(&self.joined_id).map(|id| id.as_str().into()).collect()
    }

    fn place(&self) -> String {
        format!("message {}", self.source)
    }

    fn fraction_read(&self) -> f64 {
        self.files_begun.saturating_sub(1) as f64 / self.files.len().max(1) as f64
    }
}

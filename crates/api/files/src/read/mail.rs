//! Finds the messages in an .eml file, an mbox, or a folder such as a maildir.
//!
//! Every file under a folder is read, in the order of the names. One that is not mail is a bad record.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use mail_parser::mailbox::mbox::MessageIterator;
use tideline_model::Digest;
use walkdir::WalkDir;

use super::{Record, Records, family};

/// Attachments make a message far larger than the text that is taken from it.
const MAX_MESSAGE_BYTES: u64 = 1 << 30;
/// How many hex digits of the hash an id has. With these 96 bits, the chance that any two of a billion
/// messages get the same id is below 10^-11.
const ID_DIGITS: usize = 24;

pub struct Messages {
    /// The `source` attribute is a path relative to this folder.
    base: PathBuf,
    files: Vec<PathBuf>,
    files_begun: usize,
    /// The open mbox, and how many of its messages have been read.
    mailbox: Option<(MessageIterator<BufReader<File>>, u64)>,
    /// The file and number of the last message.
    source: String,
    /// The members of its family that have yet to be returned.
    family: VecDeque<Record>,
    constants: String,
}

impl Messages {
    pub fn open(path: &Path, constants: &BTreeMap<String, String>) -> Result<Self> {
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
            source: String::new(),
            family: VecDeque::new(),
            constants: serde_json::to_string(constants)?,
        })
    }

    fn next_message(&mut self) -> Result<Option<Result<Vec<u8>>>> {
        loop {
            if let Some((mailbox, number)) = &mut self.mailbox
                && let Some(message) = mailbox.next()
            {
                *number += 1;
                let number = *number;
                self.source = format!("{}#{number}", self.file_name());
                return Ok(Some(Ok(message?.unwrap_contents())));
            }
            self.mailbox = None;
            let Some(path) = self.files.get(self.files_begun).cloned() else { return Ok(None) };
            self.files_begun += 1;
            self.source = self.file_name();
            if let Some(message) = self.begin_file(&path).transpose() {
                return Ok(Some(message));
            }
        }
    }

    /// The file's one message, or `None` if it is a mailbox, which is then open.
    fn begin_file(&mut self, path: &Path) -> Result<Option<Vec<u8>>> {
        ensure!(path.symlink_metadata()?.is_file(), "it is a link or a device, and is not followed");
        let mut file = BufReader::new(File::open(path)?);
        let begins_as_mailbox = file.fill_buf()?.starts_with(b"From ");
        let has_extension = |wanted| path.extension().is_some_and(|it| it.eq_ignore_ascii_case(wanted));
        // A single message may also begin with "From ". It must not be read as a mailbox, because any
        // line of its body that begins with "From " would then split it in two.
        let is_in_maildir =
            path.parent().is_some_and(|folder| folder.ends_with("cur") || folder.ends_with("new"));
        let is_unnamed_mailbox = begins_as_mailbox && path.extension().is_none() && !is_in_maildir;
        if has_extension("mbox") || is_unnamed_mailbox {
            // The library would drop all that comes before the first "From " line.
            ensure!(begins_as_mailbox || file.buffer().is_empty(), "a mailbox must begin with \"From \"");
            self.mailbox = Some((MessageIterator::new(file), 0));
            return Ok(None);
        }
        if begins_as_mailbox {
            file.skip_until(b'\n')?;
        }
        let mut message = Vec::new();
        file.take(MAX_MESSAGE_BYTES).read_to_end(&mut message)?;
        ensure!((message.len() as u64) < MAX_MESSAGE_BYTES, "it has {} GiB or more", MAX_MESSAGE_BYTES >> 30);
        Ok(Some(message))
    }

    fn file_name(&self) -> String {
        let path = &self.files[self.files_begun - 1];
        path.strip_prefix(&self.base).unwrap_or(path).display().to_string()
    }

    /// The same message gets the same id when it is imported again. A copy of it in another place, or of
    /// another custodian, gets another: who had a copy is evidence too.
    fn id_of(&self, message: &[u8]) -> String {
        let digest = Digest::of_fields([message, self.source.as_bytes(), self.constants.as_bytes()]);
        format!("M-{}", &digest.to_string()[..ID_DIGITS])
    }
}

impl Records for Messages {
    fn next_record(&mut self) -> Result<Option<Result<Record>>> {
        if self.family.is_empty() {
            let Some(message) = self.next_message()? else { return Ok(None) };
            match message.and_then(|message| family::records(&message, &self.id_of(&message), &self.source)) {
                Ok(family) => self.family = family.into(),
                Err(reason) => return Ok(Some(Err(reason))),
            }
        }
        Ok(self.family.pop_front().map(Ok))
    }

    fn place(&self) -> String {
        format!("message {}", self.source)
    }

    fn fraction_read(&self) -> f64 {
        self.files_begun.saturating_sub(1) as f64 / self.files.len().max(1) as f64
    }
}

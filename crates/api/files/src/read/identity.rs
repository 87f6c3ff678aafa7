//! Gives each message its id, and lists the older ids under which a collection may have the same copy of it.
//!
//! An id begins with its *stem*, a hash of the message alone. A purge leaves the id, so the stem shows any other copy
//! to be of purged mail. The rest is a hash of the file's name and the values of `--set` too, since who had a copy is
//! evidence. Whatever a mail program changes in a mailbox or a maildir is left out: a message's place, the line ends
//! after it, its flags, and the `>` that escapes a line.
//!
//! Stored collections also have ids without a stem, which are only looked for. *Whole* ids are one hash of those three
//! fields. *Numbered* ids are of a message's exact bytes and of its `source`, with its number in the mailbox.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tideline_model::{DocId, MailId};

use super::mime;
use super::transfer::lines;

/// How the names of the headers begin in which mail programs note what has been done with a message.
const BOOKKEEPING: [&str; 14] = [
    "status",
    "lines",
    "content-length",
    "x-status",
    "x-keywords",
    "x-label",
    "x-uid",
    "x-tuid",
    "x-imap",
    "x-mozilla-",
    "x-evolution",
    "x-gmail-labels",
    "x-kmail-",
    "x-vm-",
];
/// What those headers say of a message that is new, or has only been seen or read.
const EARLY_FLAGS: [(&str, &str); 4] =
    [("Status: ", "O"), ("Status: ", "RO"), ("X-Mozilla-Status: ", "0000"), ("X-Mozilla-Status: ", "0001")];
/// What begins the flags in the name of a maildir's file. Windows allows no colon there.
const FLAG_MARKS: [&str; 3] = [":2,", "!2,", ";2,"];
/// The standard flags of a maildir, in the order in which a name has them.
const FLAGS: &str = "DFPRST";

/// The first field of an id, ready to be hashed with any name.
#[derive(Clone, Debug)]
struct Hashed(Box<blake3::Hasher>);

impl Hashed {
    fn of(message: &[u8]) -> Self {
        Self(Box::default()).and(message)
    }

    /// Each field follows its length, as in [`tideline_model::Digest::of_fields`].
    fn and(mut self, field: &[u8]) -> Self {
        self.0.update(&(field.len() as u64).to_le_bytes()).update(field);
        self
    }
}

/// A file of mail, as the ids of its messages know it.
#[derive(Debug, Default)]
pub struct MailFile {
    /// Its path from the folder that was given, and then from each other folder that could have been.
    pub names: Vec<String>,
    /// Whether it lies in a folder named `new` or `cur`.
    pub is_in_maildir: bool,
    constants: String,
}

impl MailFile {
    pub(super) fn new(path: &Path, base: &Path, constants: &str) -> Self {
        let name_from = |folder| path.strip_prefix(folder).unwrap_or(path).display().to_string();
        let others = path.ancestors().skip(1).filter(|&folder| folder != base);
        Self {
            names: [base].into_iter().chain(others).map(name_from).collect(),
            is_in_maildir: is_in_new_or_cur(path),
            constants: constants.to_owned(),
        }
    }

    fn digits(&self, message: &Hashed, name: &str, count: usize) -> String {
        let digest = message.clone().and(name.as_bytes()).and(self.constants.as_bytes()).0.finalize();
        digest.to_hex()[..count].to_owned()
    }

    fn older_id(&self, message: &Hashed, name: &str, count: usize) -> DocId {
        format!("{}{}", MailId::PREFIX, self.digits(message, name, count)).into()
    }
}

/// All that the ids of one message follow from.
#[derive(Debug)]
pub struct Identity {
    pub file: Arc<MailFile>,
    /// `None` for a message that has its file to itself.
    pub place: Option<Place>,
    message: Hashed,
    /// The message as a whole id in a mailbox has it.
    older_message: Hashed,
    /// The message as the whole id of a file of its own has it.
    alone: Option<Hashed>,
    has_envelope: bool,
    /// Its exact bytes, and then those that it may have had with other neighbours or flags.
    exact: Vec<Hashed>,
    /// The messages within it that stored collections have as documents of their own.
    pub split_off: Vec<Identity>,
    /// How many messages before it would have had the same id.
    copy: u32,
    /// Likewise for its whole ids.
    older_copy: u32,
}

/// Where a message is in its mailbox.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    pub number: u64,
    /// It is 1 unless the message's envelope lies at the end of another's last line.
    pub piece: u64,
}

impl Place {
    pub fn source(self, file: &str) -> String {
        match self.piece {
            1 => format!("{file}#{}", self.number),
            piece => format!("{file}#{}.{piece}", self.number),
        }
    }
}

impl Identity {
    /// Older ids are of `message`, the bytes as they are saved. `read` has no byte order mark, and has line feeds.
    pub(super) fn of_file(file: Arc<MailFile>, message: &[u8], read: &[u8], has_envelope: bool) -> Self {
        let kept = if file.is_in_maildir { &without_bookkeeping(message) } else { message };
        Self {
            file,
            place: None,
            alone: Some(Hashed::of(kept)),
            message: Hashed::of(&without_layout(&without_escapes(read))),
            older_message: Hashed::of(&without_layout(message)),
            older_copy: 0,
            has_envelope,
            exact: with_earlier_flags(message).map(|form| Hashed::of(&form)).collect(),
            split_off: Vec::new(),
            copy: 0,
        }
    }

    /// `exact` is the part of the message that goes into a numbered id. Many programs end only those messages with an
    /// empty line that another one follows.
    pub(super) fn in_mailbox(
        file: Arc<MailFile>,
        place: Place,
        message: &[u8],
        exact: &[u8],
        is_last: bool,
    ) -> Self {
        let line_end: &[u8] =
            if lines(exact).next().is_some_and(|it| it.ends_with(b"\r\n")) { b"\r\n" } else { b"\n" };
        let with_other_end = |exact: &[u8], count| match is_last {
            true => Some(Hashed::of(&[exact, &line_end.repeat(count)].concat())),
            false => exact.strip_suffix(&line_end.repeat(count)[..]).map(Hashed::of),
        };
        let with_each_end = |form: Vec<u8>| (0..=2).filter_map(move |count| with_other_end(&form, count));
        Self {
            file,
            place: Some(place),
            alone: None,
            message: Hashed::of(&without_layout(&without_escapes(message))),
            older_message: Hashed::of(&without_layout(message)),
            older_copy: 0,
            has_envelope: true,
            exact: with_earlier_flags(exact).flat_map(with_each_end).collect(),
            split_off: Vec::new(),
            copy: 0,
        }
    }

    /// Equal messages of one mailbox are counted, so that each stays a document.
    pub(super) fn counted(self, copies: &mut HashMap<DocId, u32>) -> Self {
        let name = self.lasting_name(&self.file.names[0]);
        let ids = [self.id(), self.file.older_id(&self.older_message, &name, MailId::OLDER_MAILBOX_DIGITS)];
        let [copy, older_copy] = ids.map(|id| *copies.entry(id).and_modify(|copy| *copy += 1).or_default());
        Self { copy, older_copy, ..self }
    }

    pub fn id(&self) -> DocId {
        self.id_by(&self.file.names[0])
    }

    /// The id that it has if its file has this name.
    pub fn id_by(&self, name: &str) -> DocId {
        let name = format!("{}#{}", self.lasting_name(name), self.copy);
        let stem = &self.message.0.finalize().to_hex()[..MailId::STEM_DIGITS];
        let [set, file] = [("", MailId::SET_DIGITS), (&name, MailId::FILE_DIGITS)]
            .map(|it| self.file.digits(&self.message, it.0, it.1));
        format!("{}{stem}{set}{file}", MailId::PREFIX).into()
    }

    /// The name of its mailbox, its maildir or its own file.
    pub fn mailbox(&self) -> String {
        let name = &self.file.names[0];
        let maildir =
            Path::new(name).ancestors().nth(2).filter(|_| self.file.is_in_maildir && self.place.is_none());
        maildir.map_or(name.clone(), |folder| folder.display().to_string())
    }

    /// That of its mailbox, its maildir, or the folder of its own file.
    pub fn batch(&self) -> String {
        let folder = Path::new(&self.file.names[0])
            .parent()
            .filter(|_| self.place.is_none() && !self.file.is_in_maildir);
        folder.map_or_else(|| self.mailbox(), |folder| folder.display().to_string())
    }

    /// The pattern for `like` that numbered ids fit.
    pub fn numbered_pattern() -> String {
        MailId::PREFIX.to_owned() + &"?".repeat(MailId::OLDER_DIGITS)
    }

    /// A message of a maildir moves from `new` to `cur`, and has its flags in its name.
    fn lasting_name(&self, name: &str) -> String {
        if self.file.is_in_maildir && self.place.is_none() {
            in_maildir(name, "new", "")
        } else {
            name.to_owned()
        }
    }

    /// The whole ids that it may have got if its file had this name.
    pub fn whole_ids(&self, name: &str) -> impl Iterator<Item = DocId> {
        let copy = self.older_copy;
        let alone = self.alone.as_ref().map(|message| {
            let name = self.lasting_name(name);
            let name = if copy > 0 { format!("{name}#copy{copy}") } else { name };
            self.file.older_id(message, &name, MailId::OLDER_DIGITS)
        });
        let in_mailbox = || {
            self.file.older_id(
                &self.older_message,
                &format!("{name}#copy{copy}"),
                MailId::OLDER_MAILBOX_DIGITS,
            )
        };
        alone.into_iter().chain(self.has_envelope.then(in_mailbox))
    }

    /// The numbered ids that it may have got with this `source`.
    pub fn numbered_ids(&self, source: &str) -> Vec<DocId> {
        self.exact.iter().map(|message| self.file.older_id(message, source, MailId::OLDER_DIGITS)).collect()
    }

    /// The `source` that it has if its file has this name, and those that it had with other flags.
    pub fn sources_by(&self, name: &str) -> Vec<String> {
        let mut sources = vec![self.place.map_or(name.to_owned(), |place| place.source(name))];
        if self.place.is_none() && self.file.is_in_maildir && name == self.file.names[0] {
            let mark = FLAG_MARKS.into_iter().find(|mark| name.contains(mark)).unwrap_or(FLAG_MARKS[0]);
            let flags = |set: u32| FLAGS.char_indices().filter(move |it| set >> it.0 & 1 == 1).map(|it| it.1);
            let with_flags =
                |set| in_maildir(name, "cur", &String::from_iter(mark.chars().chain(flags(set))));
            sources.extend((0..1 << FLAGS.len()).map(with_flags).chain([in_maildir(name, "new", "")]));
        }
        sources
    }
}

pub(super) fn is_in_new_or_cur(path: &Path) -> bool {
    path.parent().is_some_and(|it| it.ends_with("cur") || it.ends_with("new"))
}

/// The name that a maildir's file has in `folder`, with these flags in the place of its own.
fn in_maildir(name: &str, folder: &str, flags: &str) -> String {
    let mut path = PathBuf::from(name);
    let file = path.file_name().unwrap_or_default().display().to_string();
    let unique = FLAG_MARKS.iter().find_map(|mark| file.split_once(mark)).map_or(&*file, |it| it.0);
    path.pop();
    if path.pop() {
        path.push(folder);
    }
    path.join(format!("{unique}{flags}")).display().to_string()
}

/// The message as it is, and then as it was before a mail program noted anything in it, or when it had just been read.
fn with_earlier_flags(message: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let with_value = |(name, value): (&str, &str)| {
        let start =
            memchr::memmem::find_iter(message, name).find(|&at| at == 0 || message[at - 1] == b'\n')?;
        let end = start + memchr::memchr2(b'\r', b'\n', &message[start..])?;
        Some([&message[..start + name.len()], value.as_bytes(), &message[end..]].concat())
    };
    let others = EARLY_FLAGS.into_iter().filter_map(with_value).chain([without_bookkeeping(message)]);
    [message.to_vec()].into_iter().chain(others.filter(move |other| other != message))
}

fn without_bookkeeping(message: &[u8]) -> Vec<u8> {
    let mut kept = Vec::with_capacity(message.len());
    let (mut length, mut is_left_out) = (0, false);
    for line in lines(message).take_while(|line| !line.trim_ascii().is_empty()) {
        if !b" \t".contains(&line[0]) {
            let Some(name) = mime::header_name(line) else { break };
            is_left_out = BOOKKEEPING.iter().any(|start| name.starts_with(start));
        }
        kept.extend(if is_left_out { &[] } else { line });
        length += line.len();
    }
    kept.extend(&message[length..]);
    kept
}

/// A mailbox adds a `>` to a line that begins with "From ", and a message that is saved from it may keep that.
fn without_escapes(message: &[u8]) -> Vec<u8> {
    let mut kept = Vec::with_capacity(message.len());
    for line in message.split_inclusive(|&byte| byte == b'\n') {
        let bare = &line[line.iter().take_while(|&&byte| byte == b'>').count()..];
        kept.extend_from_slice(if bare.starts_with(b"From ") { bare } else { line });
    }
    kept
}

/// A program that writes a mailbox anew may also end its lines in another way.
fn without_layout(message: &[u8]) -> Vec<u8> {
    let mut kept = without_bookkeeping(message.trim_ascii_end());
    kept.retain(|&byte| byte != b'\r');
    kept
}

//! Finds the families of a table or an export whose members don't follow each other in order.
//!
//! The node knows an attachment for purged mail by the messages before it in its family. So after a purge those families are
//! sent last, each in one piece.

use std::collections::{HashMap, HashSet};

use tideline_model::{Digest, DocId, MailId, Tie};

use super::records::{FamilyKey, Record};

/// The input is read once more for every so many bytes of such families.
const BYTES_A_READING: usize = 256 << 20;
/// Parents may form a ring.
const MAX_DEPTH: usize = 100;

#[derive(Default)]
pub struct Families {
    /// By the records' numbers, less one. Mail that is read from its own files has none, since each record describes its message.
    members: Vec<Option<Member>>,
    /// By the hashes of their children's ids.
    parents: HashMap<FamilyKey, FamilyKey>,
    last_id: DocId,
    scattered: HashSet<FamilyKey>,
}

#[derive(Clone, Copy)]
struct Member {
    family: FamilyKey,
    bytes: u32,
    follows_a_lower_id: bool,
}

impl Families {
    pub fn add(&mut self, record: &Record) {
        let document = &record.document;
        self.members.resize(record.number as usize - 1, None);
        if record.mail_origin.is_some() {
            return;
        }
        let named = Tie::families_of(document).filter(|it| !Tie::is_placeholder(it.0, it.1));
        let named = named.min_by_key(|it| Tie::names_parent(it.0));
        let exported = MailId::parse(document.id.as_str()).map(|it| it.message);
        let family = key_of(exported.or(named.map(|it| it.1)).unwrap_or(document.id.as_str()));
        if named.is_some_and(|it| Tie::names_parent(it.0)) {
            self.parents.insert(key_of(document.id.as_str()), family);
        }
        let follows_a_lower_id = Tie::rank(&self.last_id) <= Tie::rank(&document.id);
        self.members.push(Some(Member { family, bytes: document.total_bytes() as u32, follows_a_lower_id }));
        self.last_id = document.id.clone();
    }

    pub fn finish(&mut self, has_had_purge: bool) {
        let (parents, mut met, mut previous) = (std::mem::take(&mut self.parents), HashSet::new(), None);
        for member in self.members.iter_mut().flatten() {
            let above = std::iter::successors(Some(member.family), |it| {
                parents.get(it).filter(|&up| up != it).copied()
            });
            member.family = above.take(MAX_DEPTH).last().unwrap_or(member.family);
            let continues = previous.replace(member.family) == Some(member.family);
            if has_had_purge && !(continues && member.follows_a_lower_id) && !met.insert(member.family) {
                self.scattered.insert(member.family);
            }
        }
    }

    pub fn of(&self, record: &Record) -> Option<FamilyKey> {
        self.members.get(record.number as usize - 1)?.map(|it| it.family)
    }

    pub fn is_scattered(&self, record: &Record) -> bool {
        self.of(record).is_some_and(|it| self.scattered.contains(&it))
    }

    /// The scattered families, in as many groups as fit into memory.
    pub fn readings(&self) -> Vec<HashSet<FamilyKey>> {
        let mut sizes = HashMap::<FamilyKey, usize>::new();
        for member in self.members.iter().flatten().filter(|it| self.scattered.contains(&it.family)) {
            *sizes.entry(member.family).or_default() += member.bytes as usize + size_of::<Record>();
        }
        let (mut readings, mut room) = (Vec::<HashSet<_>>::new(), 0);
        for (family, bytes) in sizes {
            if bytes > room {
                readings.push(HashSet::new());
                room = BYTES_A_READING;
            }
            readings.last_mut().expect("one has been begun").insert(family);
            room = room.saturating_sub(bytes);
        }
        readings
    }
}

fn key_of(name: &str) -> FamilyKey {
    u64::from_le_bytes(*Digest::of(name.as_bytes()).0.first_chunk().expect("a digest has 32 bytes"))
}

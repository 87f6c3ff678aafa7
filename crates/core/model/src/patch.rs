//! Patches, which change some of a document's attributes and leave the rest of it alone.
//!
//! The history records what a patch asked for, never its result. A patch can therefore be committed
//! without reading the document, and two patches that race both take effect: each applies to the
//! version that is current at its own number.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{Digest, DocId, Value};

/// An edit of the version of `id` that is current at the write's number. If there is no such
/// version, it does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub id: DocId,
    pub salt: Salt,
    /// What to change. All the patches that come from one patch by filter share it.
    pub edit: Arc<Edit>,
}

/// Random bytes that go into the digest of a patch or an upsert. A purge erases them along with the content, so that
/// nobody can use the remaining digest to confirm a guess at it. The node that receives a write generates them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(#[serde(with = "serde_bytes")] pub [u8; 16]);

/// The operations that a patch performs, at most one for each attribute.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edit {
    /// Sorted by the attribute's name. No name appears twice.
    operations: Vec<(String, Arc<Operation>)>,
    /// The size and the digest are cached, because a million patches may share one large edit.
    #[serde(skip)]
    bytes: OnceLock<usize>,
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

/// What a patch does to one attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Set(Value),
    Unset,
    /// For a list of keywords: removes every keyword that is in `remove`, and then appends each
    /// keyword of `add` that the list lacks, until the list is full.
    Amend {
        remove: Vec<String>,
        add: Vec<String>,
    },
}

impl Patch {
    /// A patch as a client sends it. It gets its salt later, from
    /// [`Write::salt`](crate::Write::salt).
    pub fn new(id: DocId, edit: impl Into<Arc<Edit>>) -> Self {
        Self { id, salt: Salt::default(), edit: edit.into() }
    }

    /// The digest of the salt and the edit, which must never change. It leaves the id out, so that
    /// an erased patch can keep this digest and its id and still prove which document it changed.
    pub fn content_digest(&self) -> Digest {
        content_digest(self.salt, self.edit.digest())
    }

    /// The digest of a patch as a change, from the digest of its edit.
    pub fn digest_of(id: &str, salt: Salt, edit: Digest) -> Digest {
        patch_digest(id, content_digest(salt, edit))
    }
}

fn content_digest(salt: Salt, edit: Digest) -> Digest {
    Digest::of_fields([&salt.0[..], &edit.0])
}

pub(crate) fn patch_digest(id: &str, content: Digest) -> Digest {
    Digest::of_fields([b"patch", id.as_bytes(), &content.0])
}

impl Salt {
    /// Derives the salt of one change in a write. `seed` is stored nowhere, and without it one salt
    /// reveals nothing about another.
    pub fn derive(seed: u128, id: &DocId) -> Self {
        let digest = Digest::of_fields([&seed.to_le_bytes(), id.as_str().as_bytes()]);
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }
}

impl Edit {
    pub fn new(operations: BTreeMap<String, Operation>) -> Self {
        let operations = operations.into_iter().map(|(name, operation)| (name, Arc::new(operation)));
        Self { operations: operations.collect(), ..Self::default() }
    }

    pub fn operations(&self) -> impl Iterator<Item = (&str, &Arc<Operation>)> {
        self.operations.iter().map(|(name, operation)| (name.as_str(), operation))
    }

    pub fn apply(&self, attributes: &mut BTreeMap<String, Value>) {
        for (name, operation) in self.operations() {
            let value = Operation::apply_all(attributes.remove(name), [&**operation]);
            attributes.extend(value.map(|value| (name.to_owned(), value)));
        }
    }

    /// About how much memory the edit takes.
    pub fn bytes(&self) -> usize {
        *self.bytes.get_or_init(|| self.operations().map(|(name, it)| name.len() + it.bytes()).sum())
    }

    /// The edit's digest. Hash chains are built from it, so it must never change.
    pub fn digest(&self) -> Digest {
        *self.digest.get_or_init(|| {
            let fields: Vec<_> = self.operations().map(|(name, operation)| operation.fields(name)).collect();
            Digest::of_fields(fields.iter().flatten().map(Vec::as_slice))
        })
    }
}

impl PartialEq for Edit {
    fn eq(&self, other: &Self) -> bool {
        self.operations == other.operations
    }
}

impl Operation {
    /// Applies the operations, oldest first, to an attribute's value, and returns the new value.
    pub fn apply_all<'a>(
        value: Option<Value>,
        operations: impl IntoIterator<Item = &'a Operation>,
    ) -> Option<Value> {
        let mut value = value;
        let mut amendments = Vec::new();
        for operation in operations {
            if let Operation::Amend { remove, add } = operation {
                amendments.push((remove, add));
            } else {
                value = if let Operation::Set(new) = operation { Some(new.clone()) } else { None };
                amendments.clear();
            }
        }
        if amendments.is_empty() {
            return value;
        }
        let mut list = AmendedList::new(if let Some(Value::Keywords(words)) = &value { words } else { &[] });
        amendments.into_iter().for_each(|(remove, add)| list.amend(remove, add));
        list.into_value()
    }

    /// Whether the operation's result is independent of the previous value.
    pub fn is_absolute(&self) -> bool {
        !matches!(self, Operation::Amend { .. })
    }

    /// How many values the operation names. The work and memory that it costs a shard grow with
    /// this.
    pub fn values(&self) -> usize {
        match self {
            Operation::Set(Value::Keywords(words)) => words.len(),
            Operation::Amend { remove, add } => remove.len() + add.len(),
            Operation::Set(_) => 1,
            Operation::Unset => 0,
        }
    }

    /// About how much memory the operation takes.
    pub fn bytes(&self) -> usize {
        let word_bytes = |word: &String| size_of::<String>() + word.len();
        size_of::<Self>()
            + match self {
                Operation::Set(value) => value.bytes(),
                Operation::Unset => 0,
                Operation::Amend { remove, add } => remove.iter().chain(add).map(word_bytes).sum(),
            }
    }

    fn fields(&self, name: &str) -> [Vec<u8>; 4] {
        let list = |words: &[String]| Value::Keywords(words.to_vec()).tagged();
        match self {
            Operation::Set(value) => [name.into(), "set".into(), value.tagged(), Vec::new()],
            Operation::Unset => [name.into(), "unset".into(), Vec::new(), Vec::new()],
            Operation::Amend { remove, add } => [name.into(), "amend".into(), list(remove), list(add)],
        }
    }
}

/// A list of keywords that is being amended. Removed keywords keep their places until the end, so
/// that an amendment costs as much as the keywords that it names, however long the list is.
#[derive(Default)]
struct AmendedList<'a> {
    words: Vec<&'a str>,
    /// For each keyword that the list holds, the first of its places that counts, and how many count.
    held: HashMap<&'a str, (usize, usize)>,
    length: usize,
}

impl<'a> AmendedList<'a> {
    fn new(words: &'a [String]) -> Self {
        let mut list = Self::default();
        words.iter().for_each(|word| list.push(word));
        list
    }

    fn push(&mut self, word: &'a str) {
        self.held.entry(word).or_insert((self.words.len(), 0)).1 += 1;
        self.words.push(word);
        self.length += 1;
    }

    fn amend(&mut self, remove: &[String], add: &'a [String]) {
        for word in remove {
            self.length -= self.held.remove(word.as_str()).map_or(0, |(_, count)| count);
        }
        for word in add {
            if self.length < Value::MAX_KEYWORDS && !self.held.contains_key(word.as_str()) {
                self.push(word);
            }
        }
    }

    fn into_value(self) -> Option<Value> {
        let counts = |&(place, word): &(usize, &str)| self.held.get(word).is_some_and(|held| held.0 <= place);
        let kept = self.words.iter().copied().enumerate().filter(counts);
        (self.length > 0).then(|| Value::Keywords(kept.map(|(_, word)| word.to_owned()).collect()))
    }
}

//! Patches, which change some of a document's attributes and leave the rest of it alone.
//!
//! The history records what a patch asked for, never its result. A patch can therefore be committed
//! without reading the document, and two patches that race both take effect: each applies to the
//! version that is current at its own number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::validate::within_limits;
use crate::validate_filter::unfit;
use crate::{AttributeKind, Change, Digest, DocId, Error, Result, Schema, Search, Value};

/// An edit of the version of `id` that is current at the write's number. If there is no such
/// version, it does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub id: DocId,
    pub salt: Salt,
    /// What to change. All the patches that come from one patch by filter share it.
    pub edit: Arc<Edit>,
}

/// One edit of every document that passes a filter. It is turned into a write of ordinary patches
/// before it is committed, so that the history replays in the same way even after a purge has
/// changed what the filter would find.
#[derive(Clone, Debug, PartialEq)]
pub struct PatchByFilter {
    /// The search that lists the documents to patch. Its `k` is ignored.
    pub listing: Search,
    pub edit: Arc<Edit>,
    /// The digest of the request as it was sent. It distinguishes a retry from a different patch
    /// that reuses the idempotency key.
    pub request: Digest,
}

/// Patches that share an edit. In this form the edit is stored and sent only once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchGroup {
    pub edit: Arc<Edit>,
    pub patches: Vec<(DocId, Salt)>,
}

/// Random bytes that go into a patch's digest. A purge erases them along with the edit, so that
/// nobody can use the remaining digest to confirm a guess at what the patch set. The node that
/// receives a write generates them.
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
        Digest::of_fields([&self.salt.0[..], &self.edit.digest().0])
    }
}

impl PatchGroup {
    /// Takes the patches out of `changes`, and returns a group for each distinct edit.
    pub fn extract(changes: &mut Vec<Change>) -> Vec<Self> {
        let mut groups = BTreeMap::<Digest, Self>::new();
        for change in changes.extract_if(.., |change| change.patch().is_some()) {
            if let Change::Patch(Patch { id, salt, edit }) = change {
                let group = groups.entry(edit.digest()).or_insert_with(|| Self { edit, patches: Vec::new() });
                group.patches.push((id, salt));
            }
        }
        groups.into_values().collect()
    }

    pub fn into_changes(self) -> impl Iterator<Item = Change> {
        let patch = move |(id, salt)| Change::Patch(Patch { id, salt, edit: self.edit.clone() });
        self.patches.into_iter().map(patch)
    }
}

impl Salt {
    /// Derives the salt of one patch in a write. `seed` is stored nowhere, and without it one salt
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
        // The keywords of `value` as a set. It is kept from one amendment to the next, so that a
        // long list is read only once.
        let mut held: Option<BTreeSet<String>> = None;
        for operation in operations {
            let Operation::Amend { remove, add } = operation else {
                value = if let Operation::Set(new) = operation { Some(new.clone()) } else { None };
                held = None;
                continue;
            };
            let mut list = if let Some(Value::Keywords(list)) = value { list } else { Vec::new() };
            let held = held.get_or_insert_with(|| list.iter().cloned().collect());
            amend(&mut list, held, remove, add);
            value = (!list.is_empty()).then_some(Value::Keywords(list));
        }
        value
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

    fn bytes(&self) -> usize {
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

/// Applies one amendment to a list. `held` is the set of the list's keywords, and is kept in step
/// with it.
fn amend(list: &mut Vec<String>, held: &mut BTreeSet<String>, remove: &[String], add: &[String]) {
    let removed = remove.iter().filter(|word| held.remove(*word)).count();
    if removed > 0 {
        list.retain(|word| held.contains(word));
    }
    for word in add {
        if list.len() < Value::MAX_KEYWORDS && held.insert(word.clone()) {
            list.push(word.clone());
        }
    }
}

impl Schema {
    /// Checks an edit and gives its values their types. An error's message begins with the field at
    /// fault, such as `set`.
    pub fn validate_edit(&self, edit: &Edit) -> Result<Edit> {
        let validate = |(name, operation): (&str, &Arc<Operation>)| {
            let field = match &**operation {
                Operation::Set(_) => "set",
                Operation::Unset => "unset",
                Operation::Amend { add, .. } if add.is_empty() => "remove",
                Operation::Amend { .. } => "add",
            };
            let validated = self.validate_operation(name, operation).map_err(|error| error.within(field))?;
            Ok((name.to_owned(), validated))
        };
        edit.operations().map(validate).collect::<Result<_>>().map(Edit::new)
    }

    fn validate_operation(&self, name: &str, operation: &Operation) -> Result<Operation> {
        let kind = self.kind_of(name)?;
        if kind == AttributeKind::Text {
            return Err(unfit(name, kind, "can't be patched; upsert the document"));
        }
        if self.cluster_by.as_deref() == Some(name) {
            let why = format!(
                "{name:?} is the collection's cluster_by, which can't be patched; upsert the document"
            );
            return Err(Error::invalid(why));
        }
        match operation {
            Operation::Set(value) => {
                Ok(self.validate_value(name, value.clone())?.map_or(Operation::Unset, Operation::Set))
            }
            Operation::Unset => Ok(Operation::Unset),
            Operation::Amend { .. } if kind != AttributeKind::Keywords => {
                Err(unfit(name, kind, "can only be set or unset"))
            }
            Operation::Amend { remove, add } => {
                let longest = remove.len().max(add.len());
                within_limits(&format!("the length of {name:?}"), longest, 0, Value::MAX_KEYWORDS)?;
                Ok(operation.clone())
            }
        }
    }
}

/// Validates the edits of a write's patches. Consecutive patches that share an edit have it
/// validated once, and still share it afterwards.
pub(crate) struct EditValidator<'a> {
    schema: &'a Schema,
    /// The most recent edit, before and after validation.
    last: Option<(Arc<Edit>, Arc<Edit>)>,
}

impl<'a> EditValidator<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        Self { schema, last: None }
    }

    pub fn validate(&mut self, edit: &mut Arc<Edit>) -> Result<()> {
        let last = match self.last.take().filter(|(given, _)| Arc::ptr_eq(given, edit) || given == edit) {
            Some(last) => last,
            None => (edit.clone(), Arc::new(self.schema.validate_edit(edit)?)),
        };
        *edit = self.last.insert(last).1.clone();
        Ok(())
    }
}

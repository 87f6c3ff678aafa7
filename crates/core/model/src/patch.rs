//! Patches: changes to some of a document's attributes that leave the rest of it alone.
//!
//! History records what a patch asked for, never what came of it. So a patch needs no read to be
//! committed, and two that race both last: each applies to whatever is current at its own number.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::validate::within_limits;
use crate::validate_filter::unfit;
use crate::{AttributeKind, Change, Digest, DocId, Error, Result, Schema, Search, Value};

/// An edit of the version of `id` that is current at the write's number. Without one it does nothing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Patch {
    pub id: DocId,
    pub salt: Salt,
    /// Shared by all the patches of a patch by filter.
    pub edit: Arc<Edit>,
}

/// One edit of every document that passes a filter. It becomes a write of ordinary patches before it
/// is committed, so that history replays alike after a purge has changed what the filter would find.
#[derive(Clone, Debug, PartialEq)]
pub struct PatchByFilter {
    /// A listing of the documents to patch. Its `k` plays no part.
    pub listing: Search,
    pub edit: Arc<Edit>,
    /// Of the request as it was sent. It tells a repeat from another patch under the same idempotency key.
    pub request: Digest,
}

/// Patches that share an edit, in the form that stores and sends the edit only once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchGroup {
    pub edit: Arc<Edit>,
    pub patches: Vec<(DocId, Salt)>,
}

/// Random bytes in a patch's digest. A purge erases them with the edit, so that the digest which
/// remains can't confirm a guess at a tag. The node that takes a write draws them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(#[serde(with = "serde_bytes")] pub [u8; 16]);

/// What to do to each of some attributes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edit {
    /// In the order of the attributes' names, each of which is here once.
    operations: Vec<(String, Arc<Operation>)>,
    /// These two are remembered, because a million patches may share one large edit.
    #[serde(skip)]
    bytes: OnceLock<usize>,
    #[serde(skip)]
    digest: OnceLock<Digest>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation {
    Set(Value),
    Unset,
    /// For a list: drops every keyword that is in `remove`, and then appends those of `add` that it
    /// lacks, until it is full.
    Amend {
        remove: Vec<String>,
        add: Vec<String>,
    },
}

impl Patch {
    /// As a client asks for it, with no salt yet.
    pub fn new(id: DocId, edit: impl Into<Arc<Edit>>) -> Self {
        Self { id, salt: Salt::default(), edit: edit.into() }
    }

    /// Frozen. Apart from the id, so that an erased patch still proves whose it was.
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
    /// One of the salts of a write. Without `seed`, which is stored nowhere, they say nothing of each other.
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

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        *self.bytes.get_or_init(|| self.operations().map(|(name, it)| name.len() + it.bytes()).sum())
    }

    /// Frozen.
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
    /// What the operations, oldest first, make of an attribute's value.
    pub fn apply_all<'a>(
        value: Option<Value>,
        operations: impl IntoIterator<Item = &'a Operation>,
    ) -> Option<Value> {
        let mut value = value;
        // The keywords of `value`, kept from one amendment to the next so that a long list is read once.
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

    /// Whether its result is the same whatever the value was before.
    pub fn is_absolute(&self) -> bool {
        !matches!(self, Operation::Amend { .. })
    }

    /// The most values that it can give a document or take from it by name. A shard works on each of them.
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

/// `held` has the keywords of `list`, before and after.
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
    /// The edit with its values typed. An error's message begins with the field at fault, such as `set`.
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

/// Admits the edits of a write's patches. A run of patches that share an edit still shares it afterwards.
pub(crate) struct EditValidator<'a> {
    schema: &'a Schema,
    /// The last edit, as it came and as it was admitted.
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

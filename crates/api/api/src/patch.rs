//! The JSON of patches: by id within a write, by filter, and as archives store them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tideline_model::{
    AccessFilter, Digest, DocId, Edit, Error, Operation, Patch, PatchByFilter, PatchGroup, Result, Salt,
    Schema, Snapshot, Value,
};
use utoipa::ToSchema;

use crate::json::{UniqueMap, check_label, object};
use crate::{Attribute, FilterBody, SearchRequest};

/// Declares a JSON object that has its own fields followed by the four fields of an edit. Serde's
/// `flatten` would do the same, but can't be combined with refusing unknown fields.
macro_rules! with_edit {
    ($(#[$meta:meta])* pub struct $name:ident { $($fields:tt)* }) => {
        $(#[$meta])*
        #[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
        #[serde(remote = "Self", deny_unknown_fields)]
        pub struct $name {
            $($fields)*
            /// New values for attributes. Neither a `text` attribute nor the collection's
            /// `cluster_by` can be patched.
            #[serde(default, skip_serializing_if = "UniqueMap::is_empty")]
            #[schema(value_type = BTreeMap<String, Attribute>)]
            pub set: UniqueMap<Attribute>,
            /// Attributes whose value is removed.
            #[serde(default, skip_serializing_if = "Vec::is_empty")]
            pub unset: Vec<String>,
            /// Keywords to remove from lists, wherever they occur in them.
            #[serde(default, skip_serializing_if = "UniqueMap::is_empty")]
            #[schema(value_type = BTreeMap<String, Vec<String>>)]
            pub remove: UniqueMap<Attribute>,
            /// Keywords to append to lists that don't have them yet. This happens after `remove`.
            #[serde(default, skip_serializing_if = "UniqueMap::is_empty")]
            #[schema(value_type = BTreeMap<String, Vec<String>>)]
            pub add: UniqueMap<Attribute>,
        }
        object!($name);

        impl $name {
            fn take_edit(&mut self) -> Result<Edit> {
                use std::mem::take;
                let set = take(&mut self.set);
let unset = take(&mut self.unset);
                EditBody { set, unset, remove: take(&mut self.remove), add: take(&mut self.add) }.into_edit()
            }
        }
    };
}

with_edit! {
    /// Changes some attributes of one document, and leaves the rest of it as it is.
    pub struct PatchBody {
        #[schema(value_type = String, min_length = 1, max_length = 256)]
        pub id: DocId,
    }
}

with_edit! {
    /// One atomic patch of every document that passes a filter.
    pub struct PatchRequest {
        pub filter: FilterBody,
        /// A value of the collection's `cluster_by` that confines the filter, as it does in a
        /// search.
        pub scope: Option<Attribute>,
        /// The snapshot at which the filter is evaluated. Defaults to the newest.
        #[schema(value_type = Option<u64>)]
        pub snapshot: Option<Snapshot>,
        /// As in a search: leave out the documents of `snapshot` that have been hidden from the caller since.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        pub skip_hidden: bool,
        /// Makes the patch safe to retry. If it is sent again with the same key, it takes effect
        /// once and returns its first answer.
        pub idempotency_key: Option<String>,
    }
}

with_edit! {
    /// The patches of one write that share an edit, as archives store them.
    pub struct ArchivedPatches {
        #[schema(value_type = Vec<String>)]
        pub ids: Vec<DocId>,
        /// The 16-byte salt of each id, concatenated and encoded in base64.
        pub salts: String,
    }
}

/// The acknowledgement of a patch by filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PatchResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// How many documents passed the filter. This includes any that were deleted before the patch
    /// took effect.
    pub count: u64,
}

#[derive(Default)]
struct EditBody {
    set: UniqueMap<Attribute>,
    unset: Vec<String>,
    remove: UniqueMap<Attribute>,
    add: UniqueMap<Attribute>,
}

impl EditBody {
    fn new(edit: &Edit) -> Self {
        let mut body = Self::default();
        for (name, operation) in edit.operations() {
            let name = name.to_owned();
            match Operation::clone(operation) {
                Operation::Set(value) => _ = body.set.0.insert(name, value.into()),
                Operation::Unset => body.unset.push(name),
                Operation::Amend { remove, add } => {
                    if !remove.is_empty() {
                        body.remove.0.insert(name.clone(), Attribute::Keywords(remove));
                    }
                    if !add.is_empty() || !body.remove.0.contains_key(&name) {
                        body.add.0.insert(name, Attribute::Keywords(add));
                    }
                }
            }
        }
        body
    }

    fn into_edit(self) -> Result<Edit> {
        let mut amendments = BTreeMap::<String, (Vec<String>, Vec<String>)>::new();
        for (name, words) in self.remove.0 {
            amendments.entry(name).or_default().0 = list("remove", words)?;
        }
        for (name, words) in self.add.0 {
            amendments.entry(name).or_default().1 = list("add", words)?;
        }
        let amend =
            amendments.into_iter().map(|(name, (remove, add))| (name, Operation::Amend { remove, add }));
        let mut operations: BTreeMap<String, Operation> = amend.collect();
        let set =
            self.set.0.into_iter().map(|(name, value)| ("set", name, Operation::Set(Value::from(value))));
        let unset = self.unset.into_iter().map(|name| ("unset", name, Operation::Unset));
        for (field, name, operation) in set.chain(unset) {
            match operations.entry(name) {
                Entry::Vacant(entry) => entry.insert(operation),
                Entry::Occupied(entry) => {
                    let name: String = entry.key().chars().take(Schema::MAX_NAME_BYTES).collect();
                    let why =
                        format!("{name:?} is named twice; only `remove` and `add` can share an attribute");
                    return Err(Error::invalid(why).within(field));
                }
            };
        }
        Ok(Edit::new(operations))
    }
}

fn list(field: &str, value: Attribute) -> Result<Vec<String>> {
    match value {
        Attribute::Keywords(words) => Ok(words),
        _ => Err(Error::invalid("each attribute takes a list of strings").within(field)),
    }
}

impl PatchBody {
    /// The patch's salt is not sent, because the node generates it.
    pub fn new(patch: Patch) -> Self {
        let EditBody { set, unset, remove, add } = EditBody::new(&patch.edit);
        Self { id: patch.id, set, unset, remove, add }
    }

    pub fn into_patch(mut self) -> Result<Patch> {
        let edit = self.take_edit()?;
        Ok(Patch::new(self.id, edit))
    }
}

impl PatchRequest {
    /// A patch by filter at the newest snapshot, without an idempotency key.
    pub fn new(filter: FilterBody, edit: &Edit) -> Self {
        let EditBody { set, unset, remove, add } = EditBody::new(edit);
        Self {
            filter,
            scope: None,
            snapshot: None,
            skip_hidden: false,
            idempotency_key: None,
            set,
            unset,
            remove,
            add,
        }
    }

    /// What tells a retry from another patch with the same idempotency key.
    pub fn digest(&self) -> Digest {
        Digest::of(&serde_json::to_vec(self).expect("a request has only strings for keys"))
    }

    /// Converts the request into a patch, which is not validated yet, and its idempotency key. The
    /// patch can choose only documents that pass `access_filter`.
    pub fn into_parts(
        mut self,
        access_filter: Option<&AccessFilter>,
    ) -> Result<(PatchByFilter, Option<String>)> {
        check_label("idempotency_key", self.idempotency_key.as_deref())?;
        let request = self.digest();
        let edit = self.take_edit()?.into();
        let listing = SearchRequest {
            filter: Some(self.filter),
            scope: self.scope,
            snapshot: self.snapshot,
            ..Default::default()
        };
        let (listing, _) =
            access_filter.into_iter().try_fold(listing, SearchRequest::within)?.into_parts()?;
        Ok((PatchByFilter { listing, edit, request }, self.idempotency_key))
    }
}

impl ArchivedPatches {
    pub fn new(group: PatchGroup) -> Self {
        let EditBody { set, unset, remove, add } = EditBody::new(&group.edit);
        let salts = STANDARD.encode(group.patches.iter().flat_map(|(_, salt)| salt.0).collect::<Vec<u8>>());
        Self { ids: group.patches.into_iter().map(|(id, _)| id).collect(), salts, set, unset, remove, add }
    }

    pub fn into_group(mut self) -> Result<PatchGroup> {
        let edit = self.take_edit()?.into();
        let bytes = STANDARD.decode(&self.salts).unwrap_or_default();
        let (salts, rest) = bytes.as_chunks();
        if salts.len() != self.ids.len() || !rest.is_empty() {
            return Err(Error::invalid("salts: must be 16 bytes for each id, in base64"));
        }
        Ok(PatchGroup { edit, patches: self.ids.into_iter().zip(salts.iter().copied().map(Salt)).collect() })
    }
}

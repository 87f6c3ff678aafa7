//! The adversary's patches.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Change, Edit, Operation, Patch, Value, Write};

use super::Adversary;

/// The attributes to patch. The list comes up most often, because only its operations depend on the
/// previous value.
const PATCHED: [&str; 9] =
    ["tags", "tags", "tags", "matter", "custodian", "date", "privileged", "family", "sent"];

impl Adversary {
    /// A validated edit of up to three attributes.
    pub fn edit(&mut self) -> Edit {
        let mut operations = BTreeMap::new();
        for _ in 0..1 + self.rng.below(3) {
            let name = *self.rng.pick(&PATCHED);
            if self.schema.cluster_by.as_deref() != Some(name) {
                operations.insert(name.to_owned(), self.operation(name));
            }
        }
        Edit::new(operations)
    }

    /// A write in which about half of the changes are salted patches, some of them of documents
    /// that don't exist.
    pub fn write_with_patches(&mut self) -> Write {
        let mut write = self.write();
        let shared = Arc::new(self.edit());
        for change in &mut write.changes {
            if self.rng.percent(50) {
                let edit = if self.rng.percent(50) { shared.clone() } else { Arc::new(self.edit()) };
                *change = Change::Patch(Patch::new(change.id().clone(), edit));
            }
        }
        let seed = self.rng.next_u64().into();
        write.salt(seed);
        write.salt_upserts(seed);
        write
    }

    fn operation(&mut self, name: &str) -> Operation {
        if name == "tags" && self.rng.percent(75) {
            return Operation::Amend { remove: self.keywords(name), add: self.keywords(name) };
        }
        self.value(name).filter(|_| self.rng.percent(80)).map_or(Operation::Unset, Operation::Set)
    }

    fn keywords(&mut self, name: &str) -> Vec<String> {
        if let Some(Value::Keywords(words)) = self.value(name) { words } else { Vec::new() }
    }
}

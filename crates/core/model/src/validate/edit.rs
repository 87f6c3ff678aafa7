//! Validates the edits of patches: which attributes may be patched, and with which operations.

use std::sync::Arc;

use super::{unfit, within_limits};
use crate::{AttributeKind, Edit, Error, Operation, Result, Schema, Value};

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
pub(super) struct EditValidator<'a> {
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

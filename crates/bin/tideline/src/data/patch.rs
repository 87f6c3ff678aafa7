//! `tideline patch`, which changes the attributes of documents that are chosen by id or by filter.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use tideline_client::{PatchRequest, Secret};
use tideline_model::{AttributeKind, Change, Edit, Operation, Patch, Schema, Value, Write};

use super::Remote;
use super::condition::attribute;
use super::families::{Families, Withholder};
use super::query::FilterArguments;
use super::values::Absent;
use crate::connection::ConnectionArguments;
use crate::table::counted;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    /// The ids of the documents to patch. Leave them out to patch the documents that --where,
    /// --match, --term-list and --filter choose
    ids: Vec<String>,
    #[command(flatten)]
    edit: EditArguments,
    #[command(flatten)]
    scope: FilterArguments,
    #[command(flatten)]
    families: Families,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
#[group(required = true)]
struct EditArguments {
    /// Set an attribute, such as responsive=true. Repeat it to give a list several keywords
    #[arg(long, value_name = "NAME=VALUE")]
    set: Vec<String>,
    /// Remove an attribute's value
    #[arg(long, value_name = "NAME")]
    unset: Vec<String>,
    /// Append a keyword to a list that lacks it, such as tags=hot
    #[arg(long, value_name = "NAME=KEYWORD")]
    add: Vec<String>,
    /// Remove a keyword from a list
    #[arg(long, value_name = "NAME=KEYWORD")]
    remove: Vec<String>,
}

pub async fn run(Arguments { collection, ids, edit, scope, families, connection }: Arguments) -> Result<()> {
    let remote = Remote::open(&connection, &collection).await?;
    let edit = edit.into_edit(&remote.schema)?;
    let values = scope.values(&remote, Absent::Refuse)?;
    let listing = scope.request(&values).await?;
    families.check(&values).await?;
    // With an idempotency key, the patch takes effect only once however often it is retried.
    let key = &Secret::generate().hash().to_string();
    let name = &remote.name;
    let (count, snapshot) = match listing.filter {
        Some(filter) if ids.is_empty() => {
            let (filter, _) = families.apply(Some(filter), &values, Withholder::Filter).await?;
            let mut request = PatchRequest::new(filter.context("the filter is empty")?, &edit);
            request.scope = listing.scope;
            request.snapshot = listing.snapshot;
            request.idempotency_key = Some(key.clone());
            let request = &request;
            let reply = remote.nodes.change(|node| async move { node.patch(name, request).await }).await?;
            (reply.count, reply.snapshot)
        }
        None if !ids.is_empty() && listing.snapshot.is_none() && listing.scope.is_none() => {
            ensure!(
                !families.is_used(),
                "--families and --withhold go with a filter, such as --where _id=ID"
            );
            let patches = ids.iter().map(|id| Change::Patch(Patch::new(id.as_str().into(), edit.clone())));
            let write = &Write::new(patches.collect());
            let number = remote.nodes.change(|node| async move { node.write(name, write, Some(key)).await });
            (ids.len() as u64, number.await?)
        }
        _ => bail!(
            "choose the documents either by their ids, or with --where, --match, --term-list or --filter"
        ),
    };
    println!("patched {} by write {snapshot}", counted(count, "document"));
    Ok(())
}

impl EditArguments {
    fn into_edit(self, schema: &Schema) -> Result<Edit> {
        let mut removed = values_by_name("--remove", &self.remove)?;
        let mut added = values_by_name("--add", &self.add)?;
        let mut operations = BTreeMap::new();
        for name in removed.keys().chain(added.keys()).cloned().collect::<Vec<_>>() {
            let [remove, add] =
                [&mut removed, &mut added].map(|lists| lists.remove(&name).unwrap_or_default());
            operations.entry(name).or_insert(Operation::Amend { remove, add });
        }
        let mut others: Vec<_> = self.unset.into_iter().map(|name| (name, Operation::Unset)).collect();
        for (name, values) in values_by_name("--set", &self.set)? {
            let value = value_of(&name, values, schema).with_context(|| format!("--set {name}"))?;
            others.push((name, Operation::Set(value)));
        }
        for (name, operation) in others {
            let is_new = operations.insert(name.clone(), operation).is_none();
            ensure!(is_new, "`{name}` is named twice; only --remove and --add can share an attribute");
        }
        Ok(Edit::new(operations))
    }
}

fn values_by_name(flag: &str, assignments: &[String]) -> Result<BTreeMap<String, Vec<String>>> {
    let mut values = BTreeMap::<String, Vec<String>>::new();
    for assignment in assignments {
        let parts = assignment.split_once('=');
        let (name, value) = parts.with_context(|| format!("{flag} {assignment}: expected NAME=VALUE"))?;
        values.entry(name.to_owned()).or_default().push(value.to_owned());
    }
    Ok(values)
}

fn value_of(name: &str, values: Vec<String>, schema: &Schema) -> Result<Value> {
    match &values[..] {
        _ if schema.attributes.get(name) == Some(&AttributeKind::Keywords) => Ok(Value::Keywords(values)),
        [value] => Ok(attribute(name, value, schema)?.into()),
        _ => bail!("it holds one value, not a list"),
    }
}

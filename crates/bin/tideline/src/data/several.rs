//! Lets `tideline search` treat several collections as one.

use anyhow::{Context, Result};
use tideline_api::{SearchRequest, Wanted};

use super::{Remote, schema_of};
use crate::connection::ConnectionArguments;

/// The names and patterns that every search of a [`Remote`] is sent with.
pub(super) struct Several {
    entries: Vec<String>,
    is_open_only: bool,
}

impl Several {
    /// `None` for the name of one collection, which has neither a comma nor a `*`.
    pub fn parse(names: &str, is_open_only: bool) -> Option<Self> {
        let entries = names.split(',').map(|entry| entry.trim().to_owned()).collect();
        (is_open_only || names.contains([',', '*'])).then_some(Self { entries, is_open_only })
    }

    pub fn request(&self, request: &SearchRequest) -> SearchRequest {
        SearchRequest {
            collections: Some(self.entries.clone()),
            open_only: self.is_open_only,
            ..request.clone()
        }
    }

    /// It has the name and the settings of the first open collection, and the attributes of all.
    pub async fn open(self, connection: &ConnectionArguments) -> Result<Remote> {
        let (nodes, request) = (connection.failover()?, self.request(&SearchRequest::default()));
        let wanted = request.wanted()?;
        let mut found = nodes.with_retries(|node| async move { node.collections().await }).await?;
        found.retain(|it| {
            wanted.iter().any(|wanted| match *wanted {
                Wanted::Named(name) => it.name == name,
                Wanted::Beginning(beginning) => it.name.starts_with(beginning),
            })
        });
        found.sort_by_key(|it| it.state == tideline_api::CollectionState::Closed);
        let mut found = found.into_iter().map(schema_of);
        let absent = || {
            format!("no collection fits {}; `tideline collection list` names them", self.entries.join(","))
        };
        let (name, mut schema) = found.next().with_context(absent)?;
        for (attribute, kind) in found.flat_map(|(_, schema)| schema.attributes) {
            schema.attributes.entry(attribute).or_insert(kind);
        }
        Ok(Remote { nodes, name, schema, several: Some(self) })
    }
}

impl Remote {
    /// Refuses a flag that is about one collection.
    pub(super) fn require_one(&self, flag: &str) -> Result<()> {
        anyhow::ensure!(self.several.is_none(), "{flag} works in only one collection at a time");
        Ok(())
    }
}

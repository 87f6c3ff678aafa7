//! The flags that choose what an export says about each document.

use anyhow::{Context, Result, ensure};
use tideline_api::Included;
use tideline_files::{AS_WRITTEN, Columns};
use tideline_model::{AttributeKind, Schema};

use crate::data::condition::unknown_attribute;
use crate::data::vocabulary::is_metadata;

#[derive(clap::Args)]
pub struct Content {
    /// Export only these attributes, in this order [default: those that describe the document itself]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    attributes: Option<Vec<String>>,
    // Gains: a file with everything that the collection knows; there is nothing to measure. Off because it
    // hands over the reviewers' work. Turn it on for a file that stays with you. See journal/safe-exports.md.
    /// Export every attribute, the reviewers' tags too
    #[arg(long, conflicts_with = "attributes")]
    pub all_attributes: bool,
    /// Leave out these attributes
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "attributes")]
    omit: Vec<String>,
    /// Leave out the documents' text
    #[arg(long)]
    pub no_text: bool,
    /// Add each document's vector or passages to a .jsonl or .parquet file
    #[arg(long)]
    pub with_vectors: bool,
    // Gains: a load file of any documents; there is nothing to measure. Off because its reader gets other values. Turn it
    // on if both sides accept that. See journal/bugs/import-and-export/bug-load-file-changes-values.md.
    /// Write a .dat file even if a value has ®, which is read as a line break, or the byte 0x14, which becomes a blank
    #[arg(long)]
    accept_changes: bool,
}

/// The attributes of an export.
pub struct Chosen {
    pub attributes: Vec<(String, AttributeKind)>,
    /// Those that are left out only because nobody named them.
    pub unnamed: Vec<String>,
}

impl Content {
    pub fn columns(&self, attributes: Vec<(String, AttributeKind)>, is_ranked: bool) -> Columns {
        let (text, vectors, may_change) = (!self.no_text, self.with_vectors, self.accept_changes);
        Columns { attributes, text, vectors, is_ranked, may_change }
    }

    /// The parts of each document to fetch.
    pub fn included(&self) -> Vec<Included> {
        let parts = [
            (true, Included::Attributes),
            (!self.no_text, Included::Text),
            (self.with_vectors, Included::Vector),
        ];
        parts.into_iter().filter_map(|(is_wanted, part)| is_wanted.then_some(part)).collect()
    }

    /// An import keeps a cell of addresses a second time, with its names.
    fn omits(&self, name: &str) -> bool {
        self.omit.iter().any(|it| it == name || name.strip_suffix(AS_WRITTEN) == Some(it))
    }

    /// A misspelt name is an error, because ignoring one in `--omit` would export the attribute that was meant.
    pub fn choose(&self, schema: &Schema) -> Result<Chosen> {
        let with_kind = |name: &String| match schema.attributes.get(name) {
            Some(&kind) => Ok((name.clone(), kind)),
            None => Err(unknown_attribute(name, schema)),
        };
        self.omit.iter().try_for_each(|name| with_kind(name).map(drop)).context("--omit")?;
        let (names, unnamed) = match &self.attributes {
            Some(names) => (names.clone(), Vec::new()),
            None => {
                let names = schema.attributes.keys().filter(|name| !self.omits(name)).cloned();
                names.partition(|name| self.all_attributes || is_metadata(name, schema))
            }
        };
        let is_repeated = names.iter().enumerate().any(|(at, name)| names[..at].contains(name));
        ensure!(!is_repeated, "--attributes names an attribute twice");
        let attributes = names.iter().map(with_kind).collect::<Result<_>>().context("--attributes")?;
        Ok(Chosen { attributes, unnamed })
    }
}

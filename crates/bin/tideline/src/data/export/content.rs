//! The flags that choose what an export says about each document.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tideline_model::{AttributeKind, Schema};

use crate::data::condition::unknown_attribute;
use crate::data::vocabulary::is_metadata;

#[derive(clap::Args)]
pub struct Content {
    /// Export only these attributes, in this order [default: in a .dat or .csv file those that describe the
    /// document itself, and otherwise all]
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    attributes: Option<Vec<String>>,
    // Gains: a load file with everything that the collection knows; there is nothing to measure. Off because it
    // hands over the reviewers' work. Turn it on for a file that stays with you. See journal/safe-exports.md.
    /// Put every attribute in a .dat or .csv file, the reviewers' tags too
    #[arg(long, conflicts_with = "attributes")]
    all_attributes: bool,
    /// Leave out these attributes
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "attributes")]
    omit: Vec<String>,
    /// Leave out the documents' text
    #[arg(long)]
    pub no_text: bool,
}

/// The attributes of an export.
pub struct Chosen {
    pub attributes: Vec<(String, AttributeKind)>,
    /// Those that a load file lacks only because nobody named them.
    pub unnamed: Vec<String>,
}

impl Content {
    /// A misspelt name is an error, because ignoring one in `--omit` would export the attribute that was meant.
    pub fn choose(&self, schema: &Schema, output: &Path) -> Result<Chosen> {
        let with_kind = |name: &String| match schema.attributes.get(name) {
            Some(&kind) => Ok((name.clone(), kind)),
            None => Err(unknown_attribute(name, schema)),
        };
        self.omit.iter().try_for_each(|name| with_kind(name).map(drop)).context("--omit")?;
        let (names, unnamed) = match &self.attributes {
            Some(names) => (names.clone(), Vec::new()),
            None => {
                let takes_all = self.all_attributes || !is_load_file(output);
                let names = schema.attributes.keys().filter(|name| !self.omit.contains(name)).cloned();
                names.partition(|name| takes_all || is_metadata(name, schema))
            }
        };
        let is_repeated = names.iter().enumerate().any(|(at, name)| names[..at].contains(name));
        ensure!(!is_repeated, "--attributes names an attribute twice");
        let attributes = names.iter().map(with_kind).collect::<Result<_>>().context("--attributes")?;
        Ok(Chosen { attributes, unnamed })
    }
}

fn is_load_file(path: &Path) -> bool {
    path.extension().is_some_and(|it| it.eq_ignore_ascii_case("dat") || it.eq_ignore_ascii_case("csv"))
}

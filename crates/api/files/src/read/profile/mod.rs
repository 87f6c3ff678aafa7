//! Reads the attributes of every record before an import, to learn what no single cell can show: the kind of a
//! new attribute, and how a file spells each column. A sample would miss the one cell that decides.

mod kind;
mod spelling;

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use tideline_model::{AttributeKind, Schema};

use self::kind::KindEvidence;
use self::spelling::SpellingEvidence;
use super::cells::addresses::AS_WRITTEN;
use super::cells::names;
use super::fields::{Raw, Untyped};
use super::text_files::looks_like_path;
use super::{Options, Provenance, Reader, Source, family};
use crate::Format;
use crate::load_file::TEXT_PATH;

/// What the sources need that a collection lacks.
pub struct ProposedSchema {
    pub dimensions: Option<u32>,
    pub attributes: BTreeMap<String, AttributeKind>,
}

/// What one source shows.
#[derive(Default)]
struct FileEvidence {
    columns: BTreeMap<String, (KindEvidence, SpellingEvidence)>,
    texts: u64,
    paths: u64,
    /// Those that may also be the texts of an export.
    doubtful_paths: u64,
}

/// Notes in each source how it is spelt, and proposes what `known` lacks. Bad records are passed over here,
/// and so are cells that don't fit their kind. Reading the documents reports both.
pub fn profile(
    sources: &mut [Source],
    options: &Options,
    known: &Schema,
    needs_dimensions: bool,
) -> Result<ProposedSchema> {
    let mut proposal = ProposedSchema { dimensions: None, attributes: options.kinds.clone() };
    let mut kinds = BTreeMap::<String, KindEvidence>::new();
    let mut has_names = Vec::new();
    for source in sources.iter_mut() {
        let (evidence, is_comma_separated) = read(source, options, known, needs_dimensions, &mut proposal)?;
        source.has_mostly_paths = evidence.paths > 0 && evidence.paths * 2 >= evidence.texts;
        for (name, (kind, shown)) in evidence.columns {
            let mut spelling = shown.spelling(&options.spelling, is_comma_separated);
            spelling.is_kind_proposed =
                ![&known.attributes, &options.kinds].iter().any(|it| it.contains_key(&name));
            let is_settled = spelling.is_kind_proposed
                || options.kinds.contains_key(&name)
                || options.fields.constants.contains_key(&name);
            spelling.may_have_lists = !is_settled
                && names::may_have_addresses(&name)
                && (options.chooses_kinds || names::may_be_plural(&name));
            let kind = kind.with_lists(shown.has_lists(&spelling));
            let kind =
                if source.provenance == Provenance::UneditedExport { kind.of_an_export() } else { kind };
            has_names.extend((spelling.has_addresses && shown.has_names()).then(|| name.clone()));
            kinds.entry(name.clone()).or_default().add(kind);
            let is_column = |column: &String| *options.fields.renamed.get(column).unwrap_or(column) == name;
            if let Some((_, &named)) = source.kinds.iter().find(|it| is_column(it.0)) {
                proposal.attributes.entry(name.clone()).or_insert(named);
            }
            source.spellings.insert(name, spelling);
        }
    }
    for (name, &kind) in &options.kinds {
        ensure!(
            known.attributes.get(name).is_none_or(|&it| it == kind),
            "--kind: {name} has another kind already"
        );
    }
    for (name, evidence) in kinds {
        let kind = evidence.best(&name, &options.spelling);
        proposal.attributes.entry(name).or_insert(kind);
    }
    for name in has_names {
        let kind = known.attributes.get(&name).or(proposal.attributes.get(&name));
        let beside = format!("{name}{AS_WRITTEN}");
        if kind != Some(&AttributeKind::Text) && !options.fields.ignored.contains(&beside) {
            proposal.attributes.insert(beside, AttributeKind::Text);
        }
    }
    proposal.attributes.retain(|name, _| !known.attributes.contains_key(name));
    Ok(proposal)
}

/// Also says whether commas part the source's fields.
fn read(
    source: &Source,
    options: &Options,
    known: &Schema,
    needs_dimensions: bool,
    proposal: &mut ProposedSchema,
) -> Result<(FileEvidence, bool)> {
    let mut evidence = FileEvidence::default();
    // Vectors take most of the time to read, so they are left out once their length is known.
    let needs_vector = needs_dimensions && proposal.dimensions.is_none();
    let mut reader = match needs_vector {
        true => Reader::open(source, options, known.clone())?,
        false => Reader::open_without_vectors(source, options, known.clone())?,
    };
    let is_mail = reader.format == Format::Mail;
    if is_mail {
        proposal.add_mail(options);
        for (name, cell) in &options.fields.constants {
            evidence.observe_cell(name.clone(), &Raw::Cell(cell.clone()), false);
        }
    }
    while (!is_mail || (needs_vector && source.vectors.is_some()))
        && let Some(record) = reader.next_untyped()?
    {
        let Ok(record) = record else { continue };
        let vector = record.vector.as_ref().or(record.passages.first().map(|passage| &passage.vector));
        if let Some(vector) = vector.filter(|_| needs_vector) {
            proposal.dimensions = Some(vector.len() as u32);
            return read(source, options, known, false, proposal);
        }
        // Somebody may have added a column of paths to an export.
        let may_be_edited = match source.provenance {
            Provenance::UneditedExport => false,
            Provenance::Unknown => {
                reader.format == Format::Dat || reader.text_field == TEXT_PATH || options.texts.is_some()
            }
            Provenance::BesideReceipts | Provenance::Edited | Provenance::Own => true,
        };
        if looks_like_path(&record.text) {
            if !record.is_exact || may_be_edited {
                evidence.paths += 1;
            } else if reader.format == Format::Csv {
                evidence.doubtful_paths += 1;
            }
        }
        evidence.observe(record, !reader.format.is_table());
    }
    ensure!(
        evidence.doubtful_paths == 0 || evidence.doubtful_paths * 2 < evidence.texts,
        "{}: {}: its cells may be exported texts, or paths that were added since; give --texts paths to read those \
         files, or --texts inline to take the cells as they stand",
        source.path.display(),
        reader.text_field
    );
    Ok((evidence, reader.records.separator() == Some(',')))
}

impl FileEvidence {
    fn observe(&mut self, record: Untyped, has_types: bool) {
        self.texts += u64::from(!record.text.trim().is_empty());
        for given in record.attributes {
            self.observe_cell(given.name, &given.raw, has_types);
        }
    }

    fn observe_cell(&mut self, name: String, raw: &Raw, has_types: bool) {
        let (kind, spelling) = self
            .columns
            .entry(name)
            .or_insert_with_key(|name| (KindEvidence::default(), SpellingEvidence::new(name)));
        if let Some(shape) = kind.observe(raw, has_types) {
            spelling.observe(raw, &shape);
        }
    }
}

impl ProposedSchema {
    fn add_mail(&mut self, options: &Options) {
        let fields = &options.fields;
        for (name, kind) in
            family::ATTRIBUTES.into_iter().filter(|it| !fields.ignored.iter().any(|name| name == it.0))
        {
            self.attributes
                .insert(fields.renamed.get(name).cloned().unwrap_or_else(|| name.to_owned()), kind);
        }
    }
}

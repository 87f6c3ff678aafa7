//! Finds the marks that keep a document from being handed over, less those that the user has waived. What a mark is,
//! only [`Judge`] says.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, ensure};
use tideline_api::{Attribute, FilterBody, HitBody};
use tideline_model::{AttributeKind, DocId, Schema};

use crate::data::condition::{Condition, Operator, shown, unknown_attribute, written};
use crate::data::vocabulary::{Judge, Verdict, mentions_privilege};

const LISTED_MARKS: usize = 10;

#[derive(clap::Args)]
pub struct PrivilegeArguments {
    // Gains: every match, whatever its marks; there is nothing to measure. Off because it hands over privileged
    // documents. Turn it on for a file that stays with you. See journal/safe-exports.md.
    /// Also export the documents that are marked as privileged
    #[arg(long)]
    pub include_privileged: bool,
    /// Don't take this attribute, or this value of it, for a mark of privilege. Such as responsive, or
    /// privilege_status=waived. A tag that mentions privilege stays a mark unless you name it, or give 'NAME~*'
    #[arg(long, value_name = "NAME[=VALUE]")]
    not_privileged: Vec<String>,
}

/// A value that says, or may say, that a document is privileged. It is shown as the condition that finds it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    pub verdict: Verdict,
    name: String,
    /// `None` for a `text` or a `date`, where what counts is that the attribute is there.
    value: Option<String>,
}

/// The marks of one collection that stop an export.
pub struct Marks(BTreeMap<String, Field>);

/// An attribute that can hold a mark.
struct Field {
    kind: AttributeKind,
    judge: Judge,
    /// Whether the user has said that its values of unknown meaning are no marks.
    is_explained: bool,
    /// The value of a boolean that a `!=` keeps back. That says what the other means.
    excluded: Option<String>,
    /// The values that the user has waived.
    harmless: BTreeSet<String>,
}

impl PrivilegeArguments {
    pub fn marks(&self, schema: &Schema) -> Result<Marks> {
        let field = |(name, &kind): (&String, _)| {
            let judge = Judge::of(name, kind, schema);
            (
                name.clone(),
                Field { kind, judge, is_explained: false, excluded: None, harmless: BTreeSet::new() },
            )
        };
        let mut marks = Marks(schema.attributes.iter().map(field).collect());
        for text in &self.not_privileged {
            marks.waive_named(text, schema).with_context(|| format!("--not-privileged {text}"))?;
        }
        marks.0.retain(|_, field| !self.include_privileged && field.can_hold_mark());
        Ok(marks)
    }
}

impl Field {
    fn can_hold_mark(&self) -> bool {
        self.judge.can_give(Verdict::Privileged)
            || self.judge.can_give(Verdict::Unknown) && !self.is_explained
    }
}

impl Marks {
    fn waive_named(&mut self, text: &str, schema: &Schema) -> Result<()> {
        if schema.attributes.contains_key(text) {
            // Most exports need `--not-privileged tags`, so that must not waive the tag `privileged`.
            match self
                .0
                .get_mut(text)
                .filter(|it| it.judge.can_give(Verdict::Unknown) && !mentions_privilege(text))
            {
                Some(field) => field.is_explained = true,
                None => drop(self.0.remove(text)),
            }
            return Ok(());
        }
        ensure!(text.contains(['=', '~']), unknown_attribute(text, schema));
        if let Some(name) = text.strip_suffix("~*").filter(|name| schema.attributes.contains_key(*name)) {
            self.0.remove(name);
            return Ok(());
        }
        let condition = Condition::parse(text, schema)?;
        ensure!(condition.operator == Operator::Equal, "expected NAME, NAME=VALUE or NAME~*");
        self.waive_asked_for(&[condition])
    }

    /// Waives what an export's `--where` and `--withhold` conditions have already decided.
    pub fn waive_decided(&mut self, conditions: &[Condition], withheld: &[Condition]) -> Result<()> {
        self.explain_withheld(withheld);
        // Unlike a withheld value, this one stays a mark, since nothing else looks for it after the snapshot.
        for condition in conditions.iter().filter(|it| it.operator == Operator::Unequal) {
            if let Some(field) =
                self.0.get_mut(&condition.name).filter(|it| it.kind == AttributeKind::Boolean)
            {
                field.excluded = Some(shown(&condition.attribute()?));
            }
        }
        self.waive_asked_for(conditions)
    }

    /// Waives the very values that the conditions ask for. Whoever lists the documents with a mark wants them, as for a
    /// privilege log, but has said nothing about their other marks.
    fn waive_asked_for(&mut self, conditions: &[Condition]) -> Result<()> {
        for condition in conditions.iter().filter(|condition| condition.operator == Operator::Equal) {
            if let Some(field) = self.0.get_mut(&condition.name) {
                field.harmless.insert(shown(&condition.attribute()?));
            }
        }
        Ok(())
    }

    /// Notes that the user knows what this attribute holds. Its values that mention privilege are still marks.
    pub fn explain(&mut self, name: &str) {
        self.0.get_mut(name).into_iter().for_each(|field| field.is_explained = true);
        self.0.retain(|_, field| field.can_hold_mark());
    }

    /// Whoever keeps back one value of a boolean has said what the other means.
    pub fn explain_withheld<'a>(&mut self, withheld: impl IntoIterator<Item = &'a Condition>) {
        let booleans = withheld.into_iter().filter(|condition| condition.kind == AttributeKind::Boolean);
        booleans.for_each(|condition| self.explain(&condition.name));
    }

    /// The marks of a hit that has its attributes.
    pub fn on(&self, hit: &HitBody) -> Vec<Mark> {
        hit.attributes.iter().flatten().flat_map(|(name, held)| self.in_value(name, held)).collect()
    }

    pub fn can_be_in(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// The marks in one attribute's value.
    pub fn in_value(&self, name: &str, held: &Attribute) -> Vec<Mark> {
        let Some(field) = self.0.get(name) else { return Vec::new() };
        let values = if let Attribute::Keywords(words) = held { words } else { &vec![shown(held)] };
        let has_values = !matches!(field.kind, AttributeKind::Text | AttributeKind::Date);
        let mark = |value: &String| match field.judge.verdict_on(value) {
            Verdict::Clear => None,
            Verdict::Unknown if field.is_explained => None,
            Verdict::Unknown if field.excluded.as_ref().is_some_and(|it| it != value) => None,
            verdict => {
                Some(Mark { verdict, name: name.to_owned(), value: has_values.then(|| value.clone()) })
            }
        };
        values.iter().filter(|value| !field.harmless.contains(*value)).filter_map(mark).collect()
    }

    /// A filter that passes every document with a mark of these verdicts, or `None` if no attribute can hold one.
    pub fn candidates_for(&self, verdicts: &[Verdict]) -> Option<FilterBody> {
        let fields = self.0.iter().filter(|(_, field)| verdicts.iter().any(|&it| field.judge.can_give(it)));
        let filters = Vec::from_iter(fields.map(|(name, _)| FilterBody::Exists(name.clone())));
        (!filters.is_empty()).then_some(FilterBody::Or(filters))
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.value {
            Some(value) => write!(f, "{}={}", self.name, written(value)),
            None => write!(f, "{}~*", self.name),
        }
    }
}

/// Fails if there is a marked document, and says how to go on. `outcome` says what was not done.
pub fn refuse(marked: &BTreeMap<DocId, Vec<Mark>>, outcome: &str, has_families: bool) -> Result<()> {
    let mut reasons = Vec::new();
    for verdict in [Verdict::Privileged, Verdict::Unknown] {
        let is_such = |mark: &&Mark| mark.verdict == verdict;
        let ids =
            Vec::from_iter(marked.iter().filter(|it| it.1.iter().any(|it| is_such(&it))).map(|it| it.0));
        let Some(example) = ids.first() else { continue };
        let marks = BTreeSet::from_iter(marked.values().flatten().filter(is_such));
        let (cause, choices) = match verdict {
            Verdict::Privileged => {
                ("documents are marked as privileged", for_privileged(&marks, has_families))
            }
            _ => ("documents have values that may mark them as privileged", for_unknown(&marks)),
        };
        reasons.push(format!("{cause} ({} in all, such as {example}).\n{}", ids.len(), choices.join("\n  ")));
    }
    ensure!(reasons.is_empty(), "{outcome}, because {}", reasons.join("\nBesides, "));
    Ok(())
}

fn for_privileged(marks: &BTreeSet<&Mark>, has_families: bool) -> Vec<String> {
    let flags = |flag| flags_for(flag, marks);
    let mut choices =
        vec!["Choose one:".to_owned(), format!("{} leaves out such documents", flags("--withhold"))];
    choices.extend(
        has_families.then(|| format!("{} leaves out their whole families", flags("--withhold-families"))),
    );
    choices.push("--include-privileged exports them".to_owned());
    choices.push("--not-privileged NAME=VALUE says that something is no mark of privilege".to_owned());
    choices
}

pub fn flags_for(flag: &str, marks: &BTreeSet<&Mark>) -> String {
    listed(marks.iter().map(|mark| flag_with(flag, mark)), " ")
}

fn for_unknown(marks: &BTreeSet<&Mark>) -> Vec<String> {
    let names = BTreeSet::from_iter(marks.iter().map(|mark| &mark.name));
    let of_attribute = |name: &&String| {
        listed(marks.iter().filter(|mark| mark.name == **name).map(ToString::to_string), ", ")
    };
    // The bare name of an attribute about privilege would waive its real marks too.
    let waiver = |name: &&String| match mentions_privilege(name) {
        true => listed(
            marks.iter().filter(|it| it.name == **name).map(|it| flag_with("--not-privileged", it)),
            " ",
        ),
        false => flag_with("--not-privileged", name),
    };
    let flags = Vec::from_iter(names.iter().map(waiver)).join(" ");
    let mut lines = vec!["Only you can tell what these mean:".to_owned()];
    lines.extend(names.iter().map(of_attribute));
    lines.push("--withhold NAME=VALUE leaves out the documents with a value that is such a mark".to_owned());
    lines.push(format!("{flags} says that no other value is one"));
    lines
}

fn flag_with(flag: &str, argument: &impl fmt::Display) -> String {
    format!("{flag} '{}'", argument.to_string().replace('\'', r"'\''"))
}

fn listed(mut items: impl Iterator<Item = String>, separator: &str) -> String {
    let mut first = Vec::from_iter(items.by_ref().take(LISTED_MARKS));
    first.extend(items.next().map(|_| "...".to_owned()));
    first.join(separator)
}

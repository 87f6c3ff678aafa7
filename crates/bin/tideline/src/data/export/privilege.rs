//! Recognizes the documents that are marked as privileged. The console has the same rule, in `privilege.js`.
//!
//! A mark is any value but no in an attribute whose name mentions privilege or redaction, whatever its type. So `Yes`,
//! `1`, `Partial` and a date all count. A tag that mentions either is a mark too.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use tideline_api::{Attribute, FilterBody, HitBody};
use tideline_model::{AttributeKind, DocId, Schema};

use crate::data::condition::{Condition, Operator, entry, shown, unknown_attribute, written};
use crate::data::vocabulary::{
    self, claims_privilege, may_hold_tags, mentions_privilege, mentions_redaction,
};

const LISTED_MARKS: usize = 10;

#[derive(clap::Args)]
pub struct PrivilegeArguments {
    // Gains: every match, whatever its marks; there is nothing to measure. Off because it hands over privileged
    // documents. Turn it on for a file that stays with you. See journal/safe-exports.md.
    /// Also export the documents that are marked as privileged
    #[arg(long)]
    include_privileged: bool,
    /// Don't take this attribute, or this value of it, for a mark of privilege. Such as privilege_status=waived
    #[arg(long, value_name = "NAME[=VALUE]")]
    not_privileged: Vec<String>,
}

/// How an attribute can say that a document is privileged.
#[derive(Clone, Copy)]
enum Role {
    /// Any value but this answer is a mark. It is no, unless the name is like `not_privileged`.
    Question {
        clearing: bool,
        /// A denial clears only what it denies, so "not privileged" is no answer to whether to redact.
        is_about_redaction: bool,
    },
    Tags,
}

/// A value that says that a document is privileged. It is shown as the condition that finds it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    name: String,
    /// `None` for a `text` or a `date`, where what counts is that the attribute is there.
    value: Option<String>,
}

/// The marks of one collection that stop an export.
pub struct Marks {
    attributes: BTreeMap<String, (AttributeKind, Role)>,
    /// What `--not-privileged` names.
    harmless: BTreeSet<Mark>,
    /// What a `--where` asks for. Whoever lists the documents with a mark wants them, as for a privilege log.
    wanted: BTreeSet<Mark>,
}

impl PrivilegeArguments {
    pub fn marks(&self, schema: &Schema, conditions: &[Condition]) -> Result<Marks> {
        let with_role = |(name, &kind): (&String, _)| Some((name.clone(), (kind, role(name, kind, schema)?)));
        let mut attributes: BTreeMap<_, _> = schema.attributes.iter().filter_map(with_role).collect();
        attributes.retain(|name, _| !self.include_privileged && !self.not_privileged.contains(name));
        let mut harmless = BTreeSet::new();
        for text in self.not_privileged.iter().filter(|text| !schema.attributes.contains_key(*text)) {
            harmless.insert(named_mark(text, schema).with_context(|| format!("--not-privileged {text}"))?);
        }
        let asked = conditions.iter().filter(|condition| condition.operator == Operator::Equal);
        Ok(Marks { attributes, harmless, wanted: asked.map(Mark::of).collect::<Result<_>>()? })
    }
}

fn named_mark(text: &str, schema: &Schema) -> Result<Mark> {
    ensure!(text.contains('='), unknown_attribute(text, schema));
    let condition = Condition::parse(text, schema)?;
    ensure!(condition.operator == Operator::Equal, "expected NAME or NAME=VALUE");
    Mark::of(&condition)
}

fn role(name: &str, kind: AttributeKind, schema: &Schema) -> Option<Role> {
    match kind {
        _ if mentions_privilege(name) => Some(Role::Question {
            clearing: !claims_privilege(name),
            is_about_redaction: mentions_redaction(name),
        }),
        AttributeKind::Keyword | AttributeKind::Keywords => may_hold_tags(name, schema).then_some(Role::Tags),
        _ => None,
    }
}

impl Role {
    fn is_marked_by(self, value: &str) -> bool {
        let Self::Question { clearing, is_about_redaction } = self else { return claims_privilege(value) };
        match vocabulary::flag(value) {
            Some(answer) => answer != clearing,
            None if mentions_privilege(value) && mentions_redaction(value) == is_about_redaction => {
                claims_privilege(value)
            }
            None => !vocabulary::is_blank(value),
        }
    }
}

impl Marks {
    /// The marks of a hit that has its attributes.
    pub fn on(&self, hit: &HitBody) -> Vec<Mark> {
        let marks = Vec::from_iter(
            hit.attributes.iter().flatten().flat_map(|(name, held)| self.in_value(name, held)),
        );
        if marks.iter().any(|mark| self.wanted.contains(mark)) { Vec::new() } else { marks }
    }

    pub fn can_be_in(&self, name: &str) -> bool {
        self.attributes.contains_key(name)
    }

    /// The marks in one attribute's value.
    pub fn in_value(&self, name: &str, held: &Attribute) -> Vec<Mark> {
        let Some(&(kind, role)) = self.attributes.get(name) else { return Vec::new() };
        let values = if let Attribute::Keywords(words) = held { words } else { &vec![shown(held)] };
        let marks = values.iter().filter(|value| role.is_marked_by(value)).map(|value| Mark {
            name: name.to_owned(),
            value: (!matches!(kind, AttributeKind::Text | AttributeKind::Date)).then(|| value.clone()),
        });
        marks.filter(|mark| !self.harmless.contains(mark)).collect()
    }

    /// A filter that passes every marked document and few others, or `None` if no attribute can hold a mark.
    pub fn candidates(&self) -> Option<FilterBody> {
        let of_attribute = |(name, &(kind, role)): (&String, &(AttributeKind, Role))| {
            let like_any = |patterns: &[String]| {
                FilterBody::Or(patterns.iter().map(|it| FilterBody::Like(entry(name, it.clone()))).collect())
            };
            let Role::Question { clearing, .. } = role else {
                return like_any(vocabulary::privilege_likes());
            };
            let cleared = match kind {
                AttributeKind::Boolean => FilterBody::Eq(entry(name, Attribute::Boolean(clearing))),
                AttributeKind::Integer => FilterBody::Eq(entry(name, Attribute::Integer(clearing.into()))),
                AttributeKind::Keyword => like_any(vocabulary::spellings_of(clearing)),
                _ => FilterBody::Or(Vec::new()),
            };
            FilterBody::And(vec![FilterBody::Exists(name.clone()), FilterBody::Not(Box::new(cleared))])
        };
        (!self.attributes.is_empty())
            .then(|| FilterBody::Or(self.attributes.iter().map(of_attribute).collect()))
    }
}

impl Mark {
    fn of(condition: &Condition) -> Result<Self> {
        Ok(Self { name: condition.name.clone(), value: Some(shown(&condition.attribute()?)) })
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

/// Fails if there is a marked document, and says how to go on.
pub fn refuse(marked: &BTreeMap<DocId, Vec<Mark>>, has_families: bool) -> Result<()> {
    let Some(example) = marked.keys().next() else { return Ok(()) };
    let marks: BTreeSet<&Mark> = marked.values().flatten().collect();
    let flags = |flag: &str| {
        let each = marks.iter().take(LISTED_MARKS).map(|it| it.to_string().replace('\'', r"'\''"));
        let more = (marks.len() > LISTED_MARKS).then(|| "...".to_owned());
        each.map(|mark| format!("{flag} '{mark}'")).chain(more).collect::<Vec<_>>().join(" ")
    };
    let mut choices = vec![format!("{} leaves out such documents", flags("--withhold"))];
    choices.extend(
        has_families.then(|| format!("{} leaves out their whole families", flags("--withhold-families"))),
    );
    choices.push("--include-privileged exports them".to_owned());
    choices.push("--not-privileged NAME[=VALUE] says that something is no mark of privilege".to_owned());
    bail!(
        "nothing was exported, because documents are marked as privileged ({} in all, such as {example}).\n\
         Choose one:\n  {}",
        marked.len(),
        choices.join("\n  ")
    )
}

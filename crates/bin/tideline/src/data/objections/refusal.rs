//! Words a node's objections, each with the flags that deal with it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use tideline_api::{ObjectionBody, ValueBody};
use tideline_model::objections::Cause;
use tideline_model::{AttributeKind, DocId};

use crate::data::condition::{shown, written};
use crate::data::vocabulary::mentions_privilege;

const LISTED: usize = 10;
const NEWEST: &str = "Export the newest snapshot, or add --ignore-later-marks to export this one as it was";

/// The command that refuses, since each has other flags.
pub enum Command<'a> {
    Export {
        has_families: bool,
        /// The flag, as it was written, for each filter that withholds.
        withheld: &'a [String],
    },
    Disclose,
}

/// The objections that get one paragraph.
#[derive(Default)]
struct Reason {
    ids: BTreeSet<DocId>,
    holders: BTreeSet<DocId>,
    /// Each mark's attribute, and the condition that finds it.
    marks: BTreeSet<(String, String)>,
    /// The condition that finds a family.
    family: Option<String>,
    withheld_by: Option<usize>,
}

/// Fails if there is an objection.
pub fn refuse(objections: Vec<ObjectionBody>, command: &Command) -> Result<()> {
    let mut reasons = BTreeMap::<(Cause, bool), Reason>::new();
    for objection in objections {
        let (cause, is_later) = match objection.cause {
            Cause::PurgedRelative | Cause::RemovedRelative => (Cause::RemovedRelative, false),
            Cause::MarkedRelative => (objection.cause, false),
            Cause::Withheld | Cause::WithheldRelative => (Cause::Withheld, true),
            cause => (cause, objection.is_later && matches!(command, Command::Export { .. })),
        };
        reasons.entry((cause, is_later)).or_default().add(objection);
    }
    // One remedy is enough for each document that is a reason.
    let holders_of = |cause| {
        let own = reasons.iter().filter(|it| it.0.0 == cause);
        BTreeSet::from_iter(own.flat_map(|it| it.1.holders.clone()))
    };
    let (marked, withheld) = (holders_of(Cause::Marked), holders_of(Cause::Withheld));
    reasons.retain(|(cause, _), reason| match cause {
        Cause::Marked | Cause::MaybeMarked => !reason.holders.is_subset(&withheld),
        Cause::MarkedRelative => !reason.holders.is_subset(&marked),
        _ => true,
    });
    let paragraphs =
        reasons.iter().map(|(&(cause, is_later), reason)| reason.paragraph(cause, is_later, command));
    let outcome = if let Command::Disclose = command { "written" } else { "exported" };
    ensure!(reasons.is_empty(), "nothing was {outcome}, because {}", joined(paragraphs, "\nBesides, "));
    Ok(())
}

impl Reason {
    fn add(&mut self, ObjectionBody { cause, value, withheld_by, ids, holders, .. }: ObjectionBody) {
        self.ids.extend(ids);
        self.holders.extend(holders);
        self.withheld_by = self.withheld_by.or(withheld_by);
        let Some(ValueBody { attribute, kind, value }) = value else { return };
        // Of a text or a date, what counts is that it is there.
        let condition = match kind {
            AttributeKind::Text | AttributeKind::Date => format!("{attribute}~*"),
            _ => format!("{attribute}={}", written(&shown(&value))),
        };
        match cause == Cause::PurgedRelative || withheld_by.is_some() {
            true => _ = self.family.get_or_insert(condition),
            false => _ = self.marks.insert((attribute, condition)),
        }
    }

    fn paragraph(&self, cause: Cause, is_later: bool, command: &Command) -> String {
        let (holders, example) = (tally(&self.holders), self.ids.first().map_or("", DocId::as_str));
        let since = |what: &str| {
            format!(
                "{example} has come under {what} since the snapshot ({} in all).\n{NEWEST}",
                self.ids.len()
            )
        };
        match cause {
            Cause::Withheld | Cause::WithheldRelative => match (command, self.withheld_by) {
                (Command::Export { withheld, .. }, Some(place)) => since(&withheld[place]),
                _ => since("a withholding"),
            },
            Cause::Marked if is_later => since("a mark of privilege"),
            Cause::MaybeMarked if is_later => since(&format!("{}, which may be a mark of privilege,", self.conditions(None))),
            Cause::Marked => format!("documents are marked as privileged ({holders}).\n{}", self.for_marked(command)),
            Cause::MaybeMarked => {
                format!("documents have values that may mark them as privileged ({holders}).\n{}", self.for_unknown())
            }
            Cause::MarkedRelative => format!(
                "some of the documents have relatives that are marked as privileged ({holders}).\n{}",
                self.for_relatives(command)
            ),
            Cause::RemovedRelative | Cause::PurgedRelative => format!(
                "some of the documents had relatives that were purged, or deleted with a mark, or replaced with one, or moved out of this key's scopes ({holders}).\n{}",
                self.for_removed(command)
            ),
            Cause::UntracedPurge => format!(
                "it may have the relatives of purged documents ({holders}), whose families were not recorded.\n\
                 If one was privileged, --withhold its relatives. Then give {}",
                naming("--unrelated", &self.holders)
            ),
            Cause::Unseen | Cause::Changed => format!(
                "it can't be told whether documents were marked that have been purged or hidden from this key meanwhile ({holders}). \
                 Begin again at the newest snapshot"
            ),
            Cause::UnseenRelative => format!(
                "it can't be told whether relatives are marked that have since left this key's scopes ({holders}).\n{NEWEST}"
            ),
            Cause::FilteredKey if !self.holders.is_empty() => format!(
                "documents have come from outside this key's scopes, where they may have left a privileged relative ({holders}).\n\
                 Choose one:\n  use a key that also has their earlier scopes\n  --ignore-hidden-relatives exports them unchecked"
            ),
            Cause::FilteredKey => format!(
                "this key's filter may hide a privileged relative of any document with a family ({}).\nChoose one:\n  \
                 use a key without a filter\n  --ignore-hidden-relatives exports them unchecked",
                tally(&self.ids)
            ),
            Cause::NoFamilies => "--withhold-families doesn't find these documents' families: the scope, or a document that is \
                withheld, has no value of an attribute that is named like a family. Name theirs with --families, or use --withhold \
                if they have none"
                .to_owned(),
            Cause::TellingReceipts => "the receipts would tell of documents that are kept back: they hold the search's words or \
                vector, and statistics of all documents. Give --receipts FILE in a place that you won't hand over. \
                `tideline disclose` makes a proof for the other side"
                .to_owned(),
        }
    }

    fn for_marked(&self, command: &Command) -> String {
        let has_families = matches!(command, Command::Export { has_families: true, .. });
        let families = format!("{} leaves out their whole families", self.flags("--withhold-families", None));
        let choices = [
            Some(format!("{} leaves out such documents", self.flags("--withhold", None))),
            has_families.then_some(families),
            Some("--include-privileged exports them".to_owned()),
            Some("--not-privileged NAME=VALUE says that something is no mark of privilege".to_owned()),
        ];
        choice(choices.into_iter().flatten())
    }

    fn for_unknown(&self) -> String {
        let names = BTreeSet::from_iter(self.marks.iter().map(|mark| &mark.0));
        // The bare name of an attribute about privilege would waive its real marks too.
        let waiver = |&name: &&String| match mentions_privilege(name) {
            true => self.flags("--not-privileged", Some(name)),
            false => flag_with("--not-privileged", name),
        };
        format!(
            "Only you can tell what these mean:\n  {}\n  \
             --withhold NAME=VALUE leaves out the documents with a value that is such a mark\n  {} says that no other value is one",
            joined(names.iter().map(|&name| self.conditions(Some(name))), "\n  "),
            joined(names.iter().map(waiver), " ")
        )
    }

    fn for_relatives(&self, command: &Command) -> String {
        let safe = match command {
            Command::Export { .. } => {
                format!("{} leaves their whole families out", self.flags("--withhold-families", None))
            }
            Command::Disclose => self.other_receipts(),
        };
        choice([safe, format!("{} hands over the rest of their families", self.flags("--withhold", None))])
    }

    fn for_removed(&self, command: &Command) -> String {
        let safe = match (command, &self.family) {
            (Command::Disclose, _) => self.other_receipts(),
            (_, Some(family)) if self.marks.is_empty() => {
                format!(
                    "{} leaves one such family out, and --withhold-families all",
                    flag_with("--withhold", family)
                )
            }
            _ => format!(
                "{} --allow-absent-values leaves their whole families out",
                self.flags("--withhold-families", None)
            ),
        };
        choice([
            safe,
            format!("{} hands over the rest of their families", naming("--released", &self.holders)),
        ])
    }

    fn other_receipts(&self) -> String {
        format!("leave out the receipts of the searches that returned those documents ({})", tally(&self.ids))
    }

    fn of_attribute(&self, name: Option<&String>) -> impl Iterator<Item = &String> {
        self.marks.iter().filter(move |mark| name.is_none_or(|it| *it == mark.0)).map(|mark| &mark.1)
    }

    fn conditions(&self, name: Option<&String>) -> String {
        listed(self.of_attribute(name).cloned(), ", ")
    }

    fn flags(&self, flag: &str, name: Option<&String>) -> String {
        listed(self.of_attribute(name).map(|condition| flag_with(flag, condition)), " ")
    }
}

fn tally(ids: &BTreeSet<DocId>) -> String {
    format!("{} in all, such as {}", ids.len(), ids.first().map_or("", DocId::as_str))
}

fn choice(choices: impl IntoIterator<Item = String>) -> String {
    format!("Choose one:\n  {}", joined(choices, "\n  "))
}

/// The flag with all these ids, or with `*` if they are many.
fn naming(flag: &str, ids: &BTreeSet<DocId>) -> String {
    match ids.len() <= LISTED {
        true => flag_with(flag, &joined(ids.iter().map(DocId::to_string), ",")),
        false => format!("{flag} IDS, or {flag} '*' for all,"),
    }
}

fn flag_with(flag: &str, argument: &str) -> String {
    format!("{flag} '{}'", argument.replace('\'', r"'\''"))
}

fn listed(mut items: impl Iterator<Item = String>, separator: &str) -> String {
    let first = Vec::from_iter(items.by_ref().take(LISTED));
    joined(first.into_iter().chain(items.next().map(|_| "...".to_owned())), separator)
}

fn joined(items: impl IntoIterator<Item = String>, separator: &str) -> String {
    Vec::from_iter(items).join(separator)
}

use proptest::prelude::*;

use super::*;
use crate::{AccessFilter, AccessRole, AttributeKind, Date, Edit, Filter, Operation, Value, run_steps};

const NAMES: [&str; 3] = ["a", "b", "c"];

/// Bit `n` says whether the document has the attribute `NAMES[n]`.
type Flags = u8;

/// A patch that gives the attributes in `named` the state that they have in `flags`.
#[derive(Clone, Copy, Debug)]
struct Step {
    is_own: bool,
    named: Flags,
    flags: Flags,
}

/// Bit `flags` of `shown` says whether the filter passes such a document, so every possible filter is drawn.
#[derive(Clone, Copy, Debug)]
struct Rights {
    shown: u8,
    may_patch: Flags,
}

fn names(flags: Flags) -> impl Iterator<Item = String> {
    (0..NAMES.len()).filter(move |bit| flags >> bit & 1 == 1).map(|bit| NAMES[bit].to_owned())
}

fn upsert(flags: Flags) -> (bool, Change) {
    let attributes = names(flags).map(|name| (name, Value::Boolean(true))).collect();
    (false, Change::Upsert(Document { attributes, ..Document::default() }))
}

impl Step {
    fn after(self, flags: Flags) -> Flags {
        flags & !self.named | self.flags & self.named
    }

    fn change(self) -> (bool, Change) {
        let set = names(self.named & self.flags).map(|name| (name, Operation::Set(Value::Boolean(true))));
        let unset = names(self.named & !self.flags).map(|name| (name, Operation::Unset));
        (self.is_own, Change::Patch(Patch::new("".into(), Edit::new(set.chain(unset).collect()))))
    }
}

impl Rights {
    fn shows(self, flags: Flags) -> bool {
        self.shown >> flags & 1 == 1
    }

    /// The steps that would have succeeded if the person had had only this grant.
    fn alone(self, mut flags: Flags, steps: &[Step]) -> (Vec<Step>, Flags) {
        let mut allowed = Vec::new();
        for &step in steps {
            if !step.is_own || self.shows(flags) && step.named & !self.may_patch == 0 {
                flags = step.after(flags);
                allowed.push(step);
            }
        }
        (allowed, flags)
    }

    fn query(self) -> SelfAdmissionQuery {
        let lacks = |name| Filter::Not(Box::new(Filter::Exists(name)));
        let exactly = |flags: Flags| {
            Filter::And(names(flags).map(Filter::Exists).chain(names(!flags).map(lacks)).collect())
        };
        let filter = Filter::Or((0..8).filter(|&flags| self.shows(flags)).map(exactly).collect());
        let grant = Grant {
            role: AccessRole::Review,
            access_filter: Some(AccessFilter::new(filter).unwrap()),
            may_patch: names(self.may_patch).collect(),
            ..Grant::EVERYTHING
        };
        let attributes = NAMES.map(|name| (name.to_owned(), AttributeKind::Boolean)).into();
        let schema = Schema { attributes, ..Schema::default() }.into();
        SelfAdmissionQuery { schema, grant: grant.into(), person: "ada".into() }
    }

    fn is_self_admitted(self, changes: impl Iterator<Item = (bool, Change)>) -> bool {
        let query = self.query();
        let replay = async {
            let (mut rule, pace) = (SelfAdmission::new(&query)?, &mut Pacer::without_limit());
            for (is_own, change) in changes {
                let by = Some(if is_own { "ada" } else { "bob" }.into());
                rule.add(Some(&Author { at: Date::try_from(0).unwrap(), by, user: None }), change, pace)
                    .await?;
            }
            rule.finish(pace).await
        };
        run_steps(replay, &|| false).unwrap()
    }
}

fn history(first: Flags, steps: &[Step]) -> impl Iterator<Item = (bool, Change)> {
    [upsert(first)].into_iter().chain(steps.iter().map(|step| step.change()))
}

fn after(first: Flags, steps: &[Step]) -> Flags {
    steps.iter().fold(first, |flags, step| step.after(flags))
}

fn cases() -> impl Strategy<Value = (Rights, Flags, Vec<Step>)> {
    let rights = (any::<u8>(), 0..8u8).prop_map(|(shown, may_patch)| Rights { shown, may_patch });
    let step =
        (any::<bool>(), 1..8u8, 0..8u8).prop_map(|(is_own, named, flags)| Step { is_own, named, flags });
    (rights, 0..8u8, prop::collection::vec(step, 0..7))
}

proptest! {
    #[test]
    fn a_person_may_change_only_what_one_grant_alone_could_have_reached((rights, first, steps) in cases()) {
        let may_change = rights.shows(after(first, &steps)) && !rights.is_self_admitted(history(first, &steps));
        let is_reached = |sent: u32| {
            let kept = (0..).zip(&steps).filter(|(place, step)| !step.is_own || sent >> place & 1 == 1);
            rights.shows(rights.alone(first, &Vec::from_iter(kept.map(|(_, &step): (u32, _)| step))).1)
        };
        prop_assert!(!may_change || (0..1 << steps.len()).any(is_reached));
    }

    #[test]
    fn a_person_with_one_grant_is_never_refused((rights, first, steps) in cases()) {
        prop_assert!(!rights.is_self_admitted(history(first, &rights.alone(first, &steps).0)));
    }

    #[test]
    fn a_hidden_or_deleted_document_is_never_named((rights, first, steps) in cases()) {
        prop_assert!(rights.shows(after(first, &steps)) || !rights.is_self_admitted(history(first, &steps)));
        prop_assert!(!rights.is_self_admitted(history(first, &steps).chain([(false, Change::Delete("".into()))])));
    }

    #[test]
    fn a_colleagues_patch_confirms_the_values_but_a_load_that_keeps_them_does_not((rights, first, steps) in cases()) {
        let flags = after(first, &steps);
        let then = |last| rights.is_self_admitted(history(first, &steps).chain(last));
        prop_assert_eq!(then(Some(upsert(flags))), then(None));
        let confirmation = Step { is_own: false, named: 7, flags };
        prop_assert!(!then(Some(confirmation.change())));
    }
}

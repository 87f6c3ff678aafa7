use super::Memory::{Doubtful, Lost, Sound};
use super::*;

const FENCE: Ask = Ask::Fence(Era(1));

fn tip(index: u64) -> Option<Tip> {
    Some(Tip { index, ..Tip::FIRST })
}

fn ids(count: u32) -> BTreeSet<NodeId> {
    (1..=count).map(NodeId).collect()
}

fn report(voters: u32, memory: Memory, index: u64) -> Report {
    let (reserved, fenced, configs, learners) = (Era(1), Era(1), vec![ids(voters)], BTreeSet::new());
    Report { mark: tip(0), memory, reserved, fenced, tip: tip(index), configs, learners }
}

/// What node 1 of three seeds does, when nodes 1, 2 and so on give these reports.
fn step(ask: Ask, forced: bool, reports: impl IntoIterator<Item = Report>) -> Option<Step> {
    Recovery { me: NodeId(1), seeds: ids(3), forced }.next(ask, &(1..).map(NodeId).zip(reports).collect())
}

#[test]
fn a_learner_needs_only_a_majority_of_sound_voters_and_sets_no_floor() {
    let learner = NodeId(4);
    let report = |memory, index| Report { learners: [learner].into(), ..report(3, memory, index) };
    let recovery = Recovery { me: learner, seeds: ids(3), forced: false };
    let mut reports = Reports::from([(NodeId(1), report(Sound, 5)), (learner, report(Doubtful, 9))]);
    reports.insert(NodeId(2), report(Doubtful, 7));
    assert_eq!(recovery.next(FENCE, &reports), None);
    reports.insert(NodeId(2), report(Sound, 7));
    assert_eq!(recovery.next(FENCE, &reports), Some(Step::Start(Floor(tip(7)))));
}

#[test]
fn a_floor_admits_no_shorter_log() {
    assert_eq!(
        [None, tip(6), tip(7), tip(8)].map(|log| Floor(tip(7)).admits(log)),
        [false, false, true, true]
    );
}

#[test]
fn each_voter_that_may_have_forgotten_takes_one_more_answer() {
    let cases: [(u32, &[Memory], usize); 7] = [
        (1, &[Doubtful], 1),
        (2, &[Doubtful], 2),
        (3, &[Sound], 2),
        (3, &[Doubtful], 3),
        (5, &[Sound], 3),
        (5, &[Doubtful, Doubtful], 4),
        (5, &[Lost, Lost], 5),
    ];
    for (voters, memories, needed) in cases {
        let reports = memories.iter().chain([&Sound; 5]).map(|&memory| report(voters, memory, 5));
        let goes_on = |answers| step(FENCE, false, reports.clone().take(answers)).is_some();
        assert!(goes_on(needed) && !goes_on(needed - 1), "{memories:?} of {voters}");
    }
}

#[test]
fn a_voter_that_has_not_done_what_was_asked_does_not_count() {
    let done = report(3, Sound, 5);
    for (ask, undone) in [
        (Ask::Reserve(Era(1)), Report { reserved: Era(0), ..done.clone() }),
        (FENCE, Report { fenced: Era(0), ..done.clone() }),
    ] {
        assert!(step(ask, false, [done.clone(), done.clone()]).is_some());
        assert_eq!(step(ask, false, [done.clone(), undone]), None);
    }
}

#[test]
fn only_an_empty_seed_founds_and_only_when_all_seeds_are_known_to_be_new() {
    let empty = Report { mark: None, tip: None, configs: Vec::new(), ..report(3, Lost, 0) };
    let first = Report { mark: None, ..report(3, Doubtful, 0) };
    let survey = |reports: &[&Report]| step(Ask::Survey, false, reports.iter().copied().cloned());
    assert_eq!(survey(&[&empty, &empty, &first]), Some(Step::Found));
    assert_eq!(survey(&[&empty, &empty]), None);
    assert_eq!(survey(&[&first, &empty, &first]), None);
    assert_eq!(survey(&[&empty, &empty, &Report { mark: tip(0), ..empty.clone() }]), None);
    assert_eq!(survey(&[&empty, &empty, &Report { tip: tip(1), ..first.clone() }]), None);
    assert_eq!(survey(&[&first, &first, &first]), Some(Step::Ask(Ask::Reserve(Era(2)))));
    let outsider = Recovery { me: NodeId(4), seeds: ids(3), forced: false };
    assert_eq!(outsider.next(Ask::Survey, &ids(4).into_iter().map(|id| (id, empty.clone())).collect()), None);
}

#[test]
fn a_mark_beyond_the_best_log_stops_all_but_a_forced_recovery() {
    let reports = |marked| [report(3, Sound, 5), Report { mark: tip(marked), ..report(3, Sound, 5) }];
    assert!(step(FENCE, false, reports(5)).is_some() && step(FENCE, true, reports(6)).is_some());
    assert_eq!(step(FENCE, false, reports(6)), None);
}

#[test]
fn a_new_lineage_begins_only_if_force_was_needed() {
    let era = Era(2 * ERAS_IN_LINEAGE + 7);
    let late = Some(Tip { term: era.first_term() + 3, ..Tip::FIRST });
    let reports =
        |memory| [memory, Sound].map(|memory| Report { fenced: era, tip: late, ..report(3, memory, 0) });
    let reserves = |era| Some(Step::Ask(Ask::Reserve(Era(era))));
    assert_eq!((era.lineage(), Era(1 << 24).lineage()), (Lineage(2), Lineage(1)));
    assert_eq!(step(Ask::Survey, true, reports(Sound)), reserves(era.0 + 1));
    assert_eq!(step(Ask::Survey, true, reports(Lost)), reserves(3 * ERAS_IN_LINEAGE));
}

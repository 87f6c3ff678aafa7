//! The decisions of a recovery, for reports that are made by hand.

use super::Integrity::{Lost, Unverified, Verified};
use super::*;

const FENCE: RecoveryRequest = RecoveryRequest::Fence(Era(1));

fn tip(index: u64) -> Option<Tip> {
    Some(Tip { index, ..Tip::FIRST })
}

fn ids(count: u32) -> BTreeSet<NodeId> {
    (1..=count).map(NodeId).collect()
}

fn report(voters: u32, integrity: Integrity, index: u64) -> VoterReport {
    let reserved = Era(1);
    let fenced = Era(1);
    let configs = vec![ids(voters)];
    let learners = BTreeSet::new();
    VoterReport {
        committed_membership: tip(0),
        integrity,
        reserved,
        fenced,
        tip: tip(index),
        configs,
        learners,
        witnessed: None,
        forgotten: None,
        founding: None,
        supports: Version::V5,
        cannot_vote: false,
    }
}

/// What node 1 of three seeds does, when nodes 1, 2 and so on give these reports.
fn step(
    ask: RecoveryRequest,
    forced: bool,
    reports: impl IntoIterator<Item = VoterReport>,
) -> Option<RecoveryStep> {
    Recovery { me: NodeId(1), seeds: ids(3), forced, is_asked: true, ..Recovery::default() }
        .next(ask, &(1..).map(NodeId).zip(reports).collect())
}

#[test]
fn a_learner_needs_only_a_majority_of_sound_voters_and_sets_no_target() {
    let learner = NodeId(4);
    let report = |integrity, index| VoterReport { learners: [learner].into(), ..report(3, integrity, index) };
    let recovery = Recovery { me: learner, seeds: ids(3), ..Recovery::default() };
    let mut reports =
        VoterReports::from([(NodeId(1), report(Verified, 5)), (learner, report(Unverified, 9))]);
    reports.insert(NodeId(2), report(Unverified, 7));
    assert_eq!(recovery.next(FENCE, &reports), None);
    reports.insert(NodeId(2), report(Verified, 7));
    assert_eq!(recovery.next(FENCE, &reports), Some(RecoveryStep::Start(RecoveryTarget(tip(7)))));
}

#[test]
fn a_force_asks_again_a_voter_that_has_answered_without_granting_the_fence() {
    let fenced = report(3, Unverified, 7);
    let unfenced = VoterReport { fenced: Era(0), ..fenced.clone() };
    assert_eq!(step(FENCE, true, [fenced.clone(), fenced, unfenced]), None);
}

#[test]
fn a_force_waits_for_a_voter_with_a_log_although_a_former_voter_has_one() {
    let blank = VoterReport { tip: None, configs: Vec::new(), ..report(3, Lost, 0) };
    let former = report(3, Unverified, 7);
    let mut reports = [blank.clone(), blank.clone(), blank, former.clone()];
    let outsider = |reports: &[VoterReport]| {
        Recovery::outsider_with_only_log(&(1..).map(NodeId).zip(reports.iter().cloned()).collect())
    };
    assert_eq!((step(FENCE, true, reports.clone()), outsider(&reports)), (None, Some(NodeId(4))));
    reports[1] = former;
    assert!(step(FENCE, true, reports.clone()).is_some() && outsider(&reports).is_none());
}

#[test]
fn a_shorter_log_does_not_reach_the_target() {
    assert_eq!(
        [None, tip(6), tip(7), tip(8)].map(|log| RecoveryTarget(tip(7)).is_reached_by(log)),
        [false, false, true, true]
    );
}

#[test]
fn each_voter_that_may_have_forgotten_takes_one_more_answer() {
    let cases: [(u32, &[Integrity], usize); 9] = [
        (1, &[Unverified], 1),
        (2, &[Unverified], 2),
        (3, &[Verified], 2),
        (3, &[Unverified], 3),
        (5, &[Verified], 3),
        (5, &[Unverified], 4),
        (5, &[Unverified, Unverified], 5),
        (5, &[Unverified, Lost], 5),
        (5, &[Lost, Lost], 5),
    ];
    for (voters, integrities, needed) in cases {
        let reports = integrities.iter().chain([&Verified; 5]).map(|&integrity| report(voters, integrity, 5));
        let goes_on = |answers| step(FENCE, false, reports.clone().take(answers)).is_some();
        assert!(goes_on(needed) && !goes_on(needed - 1), "{integrities:?} of {voters}");
    }
}

#[test]
fn a_voter_that_has_not_done_what_was_asked_does_not_count() {
    let done = report(3, Verified, 5);
    for (ask, undone) in [
        (RecoveryRequest::Reserve(Era(1)), VoterReport { reserved: Era(0), ..done.clone() }),
        (FENCE, VoterReport { fenced: Era(0), ..done.clone() }),
    ] {
        assert!(step(ask, false, [done.clone(), done.clone()]).is_some());
        assert_eq!(step(ask, false, [done.clone(), undone]), None);
    }
}

/// A seed that has written the first entries with this id, and done nothing else.
fn founder(cluster: u64) -> VoterReport {
    let founding = Some(Founding { cluster: tideline_state::ClusterId(cluster), version: Version::V5 });
    VoterReport { committed_membership: None, founding, ..report(3, Unverified, Tip::FOUNDED.index) }
}

#[test]
fn the_other_seeds_take_the_id_of_the_first_and_of_no_other() {
    let empty = VoterReport { tip: None, founding: None, integrity: Lost, ..founder(0) };
    let second = |reports: [&VoterReport; 3]| {
        let reports = (1..).map(NodeId).zip(reports.map(Clone::clone)).collect();
        Recovery { me: NodeId(2), seeds: ids(3), ..Recovery::default() }
            .next(RecoveryRequest::Survey, &reports)
    };
    assert_eq!(second([&empty, &empty, &empty]), None);
    assert_eq!(second([&empty, &empty, &founder(7)]), None);
    for own in [&empty, &founder(7)] {
        assert_eq!(second([&founder(8), own, &founder(7)]), founder(8).founding.map(RecoveryStep::Found));
    }
}

#[test]
fn only_an_empty_seed_founds_and_only_when_all_seeds_are_known_to_be_new() {
    let empty =
        VoterReport { committed_membership: None, tip: None, configs: Vec::new(), ..report(3, Lost, 0) };
    let first = founder(7);
    let survey =
        |reports: &[&VoterReport]| step(RecoveryRequest::Survey, false, reports.iter().copied().cloned());
    assert_eq!(survey(&[&empty, &empty, &empty]), Some(RecoveryStep::Draw(Version::V5)));
    assert_eq!(survey(&[&empty, &empty, &first]), first.founding.map(RecoveryStep::Found));
    assert_eq!(survey(&[&empty, &empty]), None);
    assert_eq!(survey(&[&first, &empty, &first]), None);
    assert_eq!(survey(&[&first, &founder(8), &first]), None);
    assert_eq!(
        survey(&[&empty, &empty, &VoterReport { committed_membership: tip(0), ..empty.clone() }]),
        None
    );
    assert_eq!(survey(&[&empty, &empty, &VoterReport { tip: tip(3), ..first.clone() }]), None);
    assert_eq!(survey(&[&empty, &empty, &VoterReport { witnessed: tip(2), ..first.clone() }]), None);
    assert_eq!(survey(&[&first, &first, &first]), Some(RecoveryStep::Ask(RecoveryRequest::Reserve(Era(2)))));
    let outsider = Recovery { me: NodeId(4), seeds: ids(3), ..Recovery::default() };
    assert_eq!(
        outsider.next(RecoveryRequest::Survey, &ids(4).into_iter().map(|id| (id, empty.clone())).collect()),
        None
    );
}

#[test]
fn a_recorded_membership_beyond_the_best_log_stops_all_but_a_forced_recovery() {
    let reports = |recorded| {
        [
            report(3, Verified, 5),
            VoterReport { committed_membership: tip(recorded), ..report(3, Verified, 5) },
        ]
    };
    assert!(step(FENCE, false, reports(5)).is_some() && step(FENCE, true, reports(6)).is_some());
    assert_eq!(step(FENCE, false, reports(6)), None);
}

#[test]
fn a_new_lineage_begins_only_if_force_was_needed() {
    let era = Era(2 * ERAS_IN_LINEAGE + 7);
    let late = Some(Tip { term: era.first_term() + 3, ..Tip::FIRST });
    let reports = |integrity| {
        [integrity, Verified].map(|integrity| VoterReport {
            fenced: era,
            tip: late,
            ..report(3, integrity, 0)
        })
    };
    let reserves = |era| Some(RecoveryStep::Ask(RecoveryRequest::Reserve(Era(era))));
    assert_eq!((era.lineage(), Era(1 << 24).lineage()), (Lineage(2), Lineage(1)));
    assert_eq!(step(RecoveryRequest::Survey, true, reports(Verified)), reserves(era.0 + 1));
    assert_eq!(step(RecoveryRequest::Survey, true, reports(Lost)), reserves(3 * ERAS_IN_LINEAGE));
}

#[test]
fn a_fence_that_needs_force_begins_a_new_lineage_although_the_survey_did_not() {
    let reports = [Unverified, Unverified].map(|integrity| report(3, integrity, 5));
    let reserves = RecoveryStep::Ask(RecoveryRequest::Reserve(Era(ERAS_IN_LINEAGE)));
    assert_eq!(step(FENCE, true, reports.clone()), Some(reserves));
    let era = Era(ERAS_IN_LINEAGE);
    let fenced = reports.map(|report| VoterReport { fenced: era, ..report });
    assert_eq!(
        step(RecoveryRequest::Fence(era), true, fenced),
        Some(RecoveryStep::Start(RecoveryTarget(tip(5))))
    );
}

#[test]
fn an_entry_that_only_a_minority_can_have_held_stops_no_recovery() {
    let whole = report(3, Unverified, 5);
    let old = VoterReport { forgotten: tip(6), ..whole.clone() };
    let replaced = VoterReport { committed_membership: None, tip: None, ..report(3, Lost, 0) };
    let goes_on = |reports: [&VoterReport; 3]| step(FENCE, false, reports.map(Clone::clone)).is_some();
    assert!(goes_on([&whole, &whole, &old]) && goes_on([&whole, &whole, &replaced]));
    assert!(!goes_on([&whole, &old, &old]) && !goes_on([&whole, &old, &replaced]));
}

#[test]
fn the_last_voter_to_be_forced_joins_the_lineage_that_the_others_have_begun() {
    let reports = |third: VoterReport| {
        let lost = VoterReport { tip: None, ..report(3, Lost, 0) };
        (1..).map(NodeId).zip([lost.clone(), lost, third]).collect::<VoterReports>()
    };
    let era = Era(ERAS_IN_LINEAGE);
    let elected = Some(Tip { term: era.first_term() + 1, ..Tip::FIRST });
    let now = reports(VoterReport { fenced: era, tip: elected, ..report(3, Verified, 0) });
    let reserves = |era| Some(RecoveryStep::Ask(RecoveryRequest::Reserve(Era(era))));
    let mut recovery = Recovery { me: NodeId(1), seeds: ids(3), forced: true, ..Recovery::default() };
    assert_eq!(recovery.next(RecoveryRequest::Survey, &now), reserves(2 * ERAS_IN_LINEAGE));
    recovery.remember(RecoveryRequest::Survey, &reports(report(3, Unverified, 5)));
    recovery.remember(RecoveryRequest::Survey, &now);
    assert_eq!(recovery.next(RecoveryRequest::Survey, &now), reserves(era.0 + 1));
}

#[test]
fn a_survey_whose_reports_were_dropped_spares_no_force_its_lineage() {
    let era = Era(ERAS_IN_LINEAGE);
    let elected = Some(Tip { term: era.first_term() + 1, ..Tip::FIRST });
    let own = VoterReport { fenced: era, tip: elected, ..report(3, Unverified, 0) };
    let reports = (1..=2).map(|node| (NodeId(node), own.clone())).collect();
    let mut recovery = Recovery { me: NodeId(1), seeds: ids(3), forced: true, ..Recovery::default() };
    recovery.remember(RecoveryRequest::Survey, &VoterReports::new());
    let reserve = RecoveryRequest::Reserve(Era(2 * ERAS_IN_LINEAGE));
    assert_eq!(recovery.next(RecoveryRequest::Survey, &reports), Some(RecoveryStep::Ask(reserve)));
}

#[test]
fn a_learner_that_has_the_last_entries_does_not_hide_that_the_voters_have_lost_them() {
    let whole = VoterReport { learners: [NodeId(4)].into(), ..report(3, Unverified, 5) };
    let old = VoterReport { forgotten: tip(6), ..whole.clone() };
    let learner = VoterReport { tip: tip(6), ..whole.clone() };
    assert_eq!(step(FENCE, false, [&whole, &old, &old, &learner].map(Clone::clone)), None);
    let reports = (1..).map(NodeId).zip([&whole, &whole, &whole, &learner].map(Clone::clone)).collect();
    assert!(Recovery { witnessed: tip(6), ..Recovery::default() }.has_gone_back(&reports));
    assert!(!Recovery { witnessed: tip(5), ..Recovery::default() }.has_gone_back(&reports));
}

#[test]
fn a_voter_that_held_entries_shows_that_all_logs_are_lost_before_any_mark_names_a_commit() {
    let blank = VoterReport { tip: None, configs: Vec::new(), ..report(2, Lost, 0) };
    let has_gone_back = |forgotten| {
        let reports = [blank.clone(), VoterReport { forgotten, ..blank.clone() }];
        Recovery::default().has_gone_back(&(1..).map(NodeId).zip(reports).collect())
    };
    assert!(has_gone_back(tip(6)));
    assert!(!has_gone_back(None) && !has_gone_back(tip(0)));
}

#[test]
fn a_change_of_members_between_two_answers_of_a_forced_round_begins_no_lineage() {
    let reports = |index| {
        let late = VoterReport { committed_membership: tip(6), tip: None, ..report(3, Lost, 0) };
        let voter = report(3, Unverified, index);
        VoterReports::from_iter((1..).map(NodeId).zip([voter.clone(), voter.clone(), voter, late]))
    };
    let reserves = |era| Some(RecoveryStep::Ask(RecoveryRequest::Reserve(Era(era))));
    let mut recovery = Recovery { me: NodeId(1), seeds: ids(3), forced: true, ..Recovery::default() };
    let again = Some(RecoveryStep::Ask(RecoveryRequest::Survey));
    assert_eq!(recovery.next(RecoveryRequest::Survey, &reports(5)), again);
    recovery.remember(RecoveryRequest::Survey, &reports(5));
    assert_eq!(recovery.next(RecoveryRequest::Survey, &reports(6)), reserves(2));
    // If the voters still lack the change, they have lost it, whether or not its witness answers again.
    let mut lost = reports(5);
    assert_eq!(recovery.next(RecoveryRequest::Survey, &lost), reserves(ERAS_IN_LINEAGE));
    lost.remove(&NodeId(4));
    assert_eq!(recovery.next(RecoveryRequest::Survey, &lost), reserves(ERAS_IN_LINEAGE));
}

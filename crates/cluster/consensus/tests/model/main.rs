//! An exhaustive check of voter recovery in small clusters. It also shows that each rule of recovery is needed.

mod founding;
mod late_copies;
mod node;
mod power_cut;
mod scope;
mod world;

use stateright::{Checker, Model};

use scope::Disk::{Empty, Foreign, Found, Old, OldWithMarks, Replaced, Same};
use scope::{Rule, Scope};
use world::{RECOVERS, SAFE};

const ONE_OLD: Scope = Scope {
    groups: &[0b111],
    changes_voters: false,
    restarts: &[(0, Old)],
    overlapping: false,
    candidates: &[0, 1, 2],
    campaigns: 3,
    rounds: &[],
    witness: None,
    forced: false,
    is_vouched_for: false,
    without: None,
};
const TWO_OLD_IN_TURN: Scope = Scope { restarts: &[(0, Old), (0, Same), (1, Old)], campaigns: 2, ..ONE_OLD };
const ALL_WIPED: Scope = Scope {
    restarts: &[(0, Empty), (1, Empty), (2, Empty)],
    campaigns: 2,
    rounds: &[0b001, 0b010, 0b100, 0b011, 0b101, 0b110, 0b111],
    ..ONE_OLD
};
/// One node is recovering when another's disk is replaced by an old copy. A round reaches either the first
/// four nodes together, or node 4 alone.
const FIVE: Scope = Scope {
    groups: &[0b11111],
    changes_voters: false,
    restarts: &[(0, Same), (1, Old)],
    overlapping: false,
    candidates: &[3, 4],
    campaigns: 2,
    rounds: &[0b01111, 0b10000],
    witness: None,
    forced: false,
    is_vouched_for: false,
    without: None,
};
/// Like `FIVE`, but it is a learner, node 5, that recovers first. A voter in its place would be doubtful, and
/// the second recovery would then have to hear from everyone.
const FIVE_AND_A_LEARNER: Scope = Scope {
    groups: &[0b011111, 0b111111],
    restarts: &[(5, Same), (1, Old)],
    rounds: &[0b001111, 0b010000, 0b101101],
    ..FIVE
};
const TWO_OLD_AT_ONCE: Scope = Scope { restarts: &[(0, Old), (1, Old)], overlapping: true, ..ALL_WIPED };
const OLD_AND_REPLACED: Scope = Scope { restarts: &[(0, Old), (1, Replaced)], ..TWO_OLD_AT_ONCE };
/// Two of five voters forget at once, and no mark shows it.
const TWO_OF_FIVE: Scope = Scope {
    restarts: &[(0, OldWithMarks), (1, OldWithMarks)],
    overlapping: true,
    rounds: &[0b01111, 0b11111],
    ..FIVE
};
const OLD_AND_REPLACED_OF_FIVE: Scope =
    Scope { restarts: &[(0, OldWithMarks), (1, Replaced)], ..TWO_OF_FIVE };
/// Node 3 replaces node 2, and at any moment of that, one disk may be replaced by an old copy.
const REPLACED: Scope = Scope {
    groups: &[0b0111, 0b1011],
    changes_voters: true,
    restarts: &[(0, Old)],
    overlapping: false,
    candidates: &[0, 1, 2, 3],
    campaigns: 2,
    rounds: &[0b0111, 0b1011, 0b1111],
    witness: None,
    forced: false,
    is_vouched_for: false,
    without: None,
};
/// The voter that is on its way out and one that stays take the lead from each other.
const CONTESTED: Scope = Scope { candidates: &[1, 2], campaigns: 3, rounds: &[0b0111, 0b1011], ..REPLACED };
const NEWCOMER_WIPED: Scope =
    Scope { restarts: &[(3, Empty)], rounds: &[0b1011, 0b1101, 0b1110, 0b1111], ..REPLACED };
const FORMER_VOTER_WIPED: Scope =
    Scope { restarts: &[(2, Empty), (0, Old)], candidates: &[0, 1], ..REPLACED };
/// The voter that is on its way out restarts, perhaps when it alone has the entry that removes it.
const LEAVER_RESTARTS: Scope = Scope {
    restarts: &[(2, Same), (0, Old)],
    candidates: &[1, 2],
    campaigns: 2,
    rounds: &[0b0111, 0b1111],
    ..REPLACED
};
const GROWN: Scope = Scope {
    groups: &[0b00111, 0b11111],
    candidates: &[1, 3],
    rounds: &[0b00111, 0b01111, 0b11011, 0b11101],
    ..REPLACED
};
/// Node 2 is removed and answers no recovery, and then one of the two that are left loses its disk.
const SHRUNK: Scope = Scope {
    groups: &[0b111, 0b011],
    restarts: &[(0, Replaced), (1, Old)],
    candidates: &[0, 1, 2],
    campaigns: 3,
    rounds: &[0b011],
    ..REPLACED
};
const FOREIGN: Scope = Scope { restarts: &[(0, Foreign), (0, Empty)], ..ALL_WIPED };
/// All the voters go back whole, and only a learner remembers.
const ALL_BACK: Scope = Scope {
    groups: &[0b0111, 0b1111],
    restarts: &[(0, OldWithMarks), (1, OldWithMarks), (2, OldWithMarks)],
    witness: Some(3),
    candidates: &[0, 1],
    rounds: &[0b0111, 0b1111],
    ..TWO_OLD_AT_ONCE
};
const FOUND: Scope = Scope {
    restarts: &[(0, Same), (1, Empty), (2, Empty), (2, Found)],
    forced: true,
    candidates: &[0, 1],
    campaigns: 3,
    rounds: &[0b111],
    ..TWO_OLD_AT_ONCE
};

/// Three of five voters restart, one of them gone back whole, and no round reaches more than four.
const FOUR_OF_FIVE: Scope = Scope {
    restarts: &[(0, Same), (1, OldWithMarks), (2, Same)],
    rounds: &[0b01111, 0b10111],
    is_vouched_for: true,
    ..FIVE
};

fn check(scope: Scope) -> impl Checker<Scope> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let checker = scope.checker().threads(threads).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker
}

fn holds(scope: Scope) {
    let checker = check(scope);
    checker.assert_no_discovery(SAFE);
    checker.assert_any_discovery(RECOVERS);
}

fn breaks(scope: Scope, rule: Rule) {
    let path = check(Scope { without: Some(rule), ..scope }).assert_any_discovery(SAFE);
    println!("without {rule:?}: {:?}", path.into_actions());
}

#[test]
fn three_voters_survive_an_old_disk() {
    holds(ONE_OLD);
}

#[test]
fn three_voters_survive_old_disks_in_turn() {
    holds(TWO_OLD_IN_TURN);
}

#[test]
fn three_voters_never_fork_however_many_are_wiped() {
    holds(ALL_WIPED);
}

#[test]
fn five_voters_survive_an_old_disk_during_another_recovery() {
    holds(FIVE);
}

#[test]
fn a_replacement_survives_an_old_disk() {
    holds(REPLACED);
}

#[test]
fn a_replacement_that_is_contested_survives_an_old_disk() {
    holds(CONTESTED);
}

#[test]
fn a_replacement_survives_the_loss_of_the_new_voter_s_disk() {
    holds(NEWCOMER_WIPED);
}

#[test]
fn a_former_voter_that_forgot_revives_no_old_group() {
    holds(FORMER_VOTER_WIPED);
}

#[test]
fn growing_to_five_voters_survives_an_old_disk() {
    holds(GROWN);
}

#[test]
fn a_bare_majority_is_not_enough_with_an_old_disk() {
    breaks(ONE_OLD, Rule::AllowForOldDisks);
}

#[test]
fn every_empty_disk_must_be_counted() {
    breaks(ALL_WIPED, Rule::CountEmptyDisks);
}

#[test]
fn the_bootstrap_state_is_needed() {
    breaks(ALL_WIPED, Rule::FoundOnce);
}

#[test]
fn an_era_must_be_reserved_before_it_is_used() {
    holds(FIVE_AND_A_LEARNER);
    breaks(FIVE_AND_A_LEARNER, Rule::Reserve);
}

#[test]
fn the_fence_is_needed() {
    breaks(ONE_OLD, Rule::Fence);
}

#[test]
fn logs_must_be_read_after_the_fence() {
    breaks(FIVE, Rule::ReadLogsAfterFence);
}

#[test]
fn no_vote_may_go_to_a_log_below_the_target() {
    breaks(ONE_OLD, Rule::VoteAboveTarget);
}

#[test]
fn no_log_below_the_target_may_campaign() {
    breaks(ONE_OLD, Rule::CampaignAboveTarget);
}

#[test]
fn halfway_through_a_change_the_outgoing_voters_must_answer() {
    breaks(CONTESTED, Rule::AskOutgoingVoters);
}

#[test]
fn halfway_through_a_change_the_incoming_voters_must_answer() {
    breaks(REPLACED, Rule::AskIncomingVoters);
}

#[test]
fn a_change_must_be_recorded_before_the_next_is_acknowledged() {
    breaks(FORMER_VOTER_WIPED, Rule::RecordChanges);
}

#[test]
fn three_voters_lose_nothing_silently_if_two_forget_at_once() {
    [TWO_OLD_AT_ONCE, OLD_AND_REPLACED].into_iter().for_each(holds);
}

#[test]
fn five_voters_survive_two_that_forget_at_once() {
    [TWO_OF_FIVE, OLD_AND_REPLACED_OF_FIVE].into_iter().for_each(holds);
}

#[test]
fn a_voter_must_note_where_its_log_ends() {
    breaks(TWO_OLD_AT_ONCE, Rule::NoteWhereTheLogEnds);
    breaks(OLD_AND_REPLACED, Rule::NoteWhereTheLogEnds);
}

#[test]
fn every_doubtful_voter_must_be_counted() {
    breaks(TWO_OF_FIVE, Rule::CountEveryDoubtfulVoter);
    breaks(OLD_AND_REPLACED_OF_FIVE, Rule::CountEveryDoubtfulVoter);
}

#[test]
fn two_voters_that_are_left_survive_the_loss_of_either_disk() {
    holds(SHRUNK);
}

#[test]
fn a_voter_may_restart_and_campaign_during_its_own_removal() {
    holds(LEAVER_RESTARTS);
}

#[test]
fn a_removed_node_must_lose_its_vote() {
    check(Scope { changes_voters: false, ..SHRUNK }).assert_no_discovery(RECOVERS);
}

#[test]
fn a_disk_must_name_its_cluster() {
    holds(FOREIGN);
    breaks(FOREIGN, Rule::NameTheCluster);
}

#[test]
fn voters_that_restart_together_must_call_the_roll() {
    holds(ALL_BACK);
    breaks(ALL_BACK, Rule::CallTheRoll);
}

#[test]
fn a_disk_that_is_found_after_a_force_must_give_up_its_snapshot() {
    holds(FOUND);
    breaks(FOUND, Rule::AbandonOldSnapshots);
}

#[test]
fn after_a_roll_call_four_of_five_voters_survive_one_that_forgot() {
    holds(FOUR_OF_FIVE);
    holds(Scope { restarts: &[(0, Same), (1, Replaced)], ..FOUR_OF_FIVE });
    holds(Scope { is_vouched_for: true, ..FIVE });
}

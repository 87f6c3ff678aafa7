//! One voter whose peers never answer, and what it says to requests made by hand.

use std::collections::BTreeMap;

use bytes::Bytes;
use openraft::network::{RPCOption, RaftNetworkFactory, v2::RaftNetworkV2};
use openraft::raft::{AppendEntriesRequest, SnapshotResponse, VoteRequest, VoteResponse};
use openraft::{BasicNode, EntryPayload};
use tideline_model::NodeId;
use tideline_runtime::{DiskFault, Env, MemoryDisk};
use tideline_state::{Command, LeaderEpoch, NodeSpec};
use tideline_transport::{Handler, LocalHub, Service, decode, encode};

use super::*;
use crate::disks::{Identity, Mark};
use crate::liveness::Announcement;
use crate::marking::keep_marking;
use crate::message::{Chunk, LeaderRequest};
use crate::recovery::{Era, Recovery, RecoveryRequest, RecoveryStep};
use crate::store::{JournalRecord, raft_snapshot};
use crate::types::{Entry, Membership, NOBODY, SnapshotMeta, Vote};
use crate::{Config, Settings};

fn log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, NodeId(2)).leader_id, index)
}

/// Node 1, on an empty disk, with itself as the only seed.
async fn new_voter() -> (Arc<Voter>, MemoryDisk) {
    new_voter_on(&LocalHub::default()).await
}

async fn new_voter_on(hub: &LocalHub) -> (Arc<Voter>, MemoryDisk) {
    let me = NodeId(1);
    let disk = MemoryDisk::default();
    let config = Config {
        me: NodeSpec { id: me, ..NodeSpec::default() },
        seeds: [(me, String::new())].into(),
        voters: 1,
        peers: Default::default(),
        is_asked_to_found: true,
        cluster_record: None,
        bootstrap_disk: Arc::new(MemoryDisk::default()),
        settings: Settings::small(),
    };
    let context = Context::new(Env::simulated(Arc::new(disk.clone()), 0), hub.join(me), config);
    (Voter::open(Arc::new(context)).await.unwrap(), disk)
}

/// A voter that runs Raft on a log of one entry, and was the leader according to its saved vote. Its recovery
/// has found that another voter's log goes up to entry 7.
async fn forgetful_voter() -> (Arc<Voter>, MemoryDisk) {
    let me = NodeId(1);
    let (voter, disk) = new_voter().await;
    let nodes = BTreeMap::from([1, 2, 3].map(|id| (NodeId(id), BasicNode::default())));
    voter.store.write([JournalRecord::Vote(Vote::new_committed(1, me))]);
    let first = LogId::new(Vote::new(0, NOBODY).leader_id, 0);
    let payload = EntryPayload::Membership(nodes.clone().into());
    voter.store.write([JournalRecord::Entry(Entry { log_id: first, payload }), JournalRecord::Whole]);

    let mut report = voter.answer(RecoveryRequest::Survey).await.unwrap().report;
    report.tip = Some(log_id(7).into());
    let reports = nodes.keys().map(|&node| (node, report.clone())).collect();
    let step = Recovery { me, seeds: nodes.into_keys().collect(), ..Recovery::default() }
        .next(RecoveryRequest::Fence(Era(0)), &reports);
    let Some(RecoveryStep::Start(target)) = step else { panic!("{step:?}") };
    voter.marks().raise_founded(Tip::FIRST).await.unwrap();
    voter.progress.lock().standing.end_recovery(target, false, Default::default());
    voter.start_raft().await.unwrap();
    (voter, disk)
}

fn candidacy(last: u64) -> VoteRequest<Types> {
    VoteRequest {
        vote: Vote::new(2, NodeId(3)),
        last_log_id: Some(log_id(last)),
        leadership_transfer_from: None,
    }
}

#[tokio::test(start_paused = true)]
async fn the_bootstrap_state_is_written_before_raft_starts_and_follows_the_members() {
    let (voter, _) = new_voter().await;
    voter.recover().await.unwrap();
    assert_eq!(voter.marks().founded(), Some(Tip::FIRST));
    let membership = Arc::new(Membership::new(Some(log_id(5)), Default::default()));
    let edition = (Leader { term: 1, node: NodeId(2) }, 0);
    voter.context.liveness.accept_announcement(Arc::new(Announcement {
        process: None,
        alarm: None,
        out_with_zone: Default::default(),
        absences: Default::default(),
        edition,
        membership,
        missing: BTreeMap::new(),
        full: [].into(),
        failing: [].into(),
    }));
    voter.context.tail.disks.confirm();
    _ = timeout(ANNOUNCE_INTERVAL, keep_marking(voter.context.clone(), voter.marks().clone())).await;
    assert_eq!(voter.marks().founded(), Some(log_id(5).into()));
}

#[tokio::test(start_paused = true)]
async fn a_leader_neither_leads_nor_campaigns_just_by_starting_again() {
    let (voter, _) = forgetful_voter().await;
    sleep(ANNOUNCE_INTERVAL / 10).await;
    assert_eq!(metrics(&voter.raft().unwrap()).current_term, 1);
    assert_eq!(voter.handle(RaftRequest::Leads).await, Some(encode(&false)));
}

#[tokio::test(start_paused = true)]
async fn a_candidate_that_is_ahead_of_its_log_but_below_its_target_gets_no_vote() {
    let (voter, _) = forgetful_voter().await;
    for request in [RaftRequest::PreVote, RaftRequest::Vote] {
        assert_eq!(voter.handle(request(candidacy(6))).await, None);
        let reply: VoteResponse<Types> = decode(&voter.handle(request(candidacy(7))).await.unwrap()).unwrap();
        assert!(reply.vote_granted);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_for_another_process_changes_nothing() {
    let (voter, _) = forgetful_voter().await;
    let vote = || voter.store.read(|image| image.vote);
    let (before, leader) = (vote(), Vote::new_committed(2, NodeId(3)));
    let heartbeat =
        AppendEntriesRequest { vote: leader, prev_log_id: None, entries: Vec::new(), leader_commit: None };
    let request = RaftRequest::Append(heartbeat);
    for process in [None, Some(ProcessId(!voter.process.0))] {
        assert_eq!(voter.handle_for(process, request.clone()).await, Some((voter.process, None)));
        assert_eq!(vote(), before);
    }
    assert!(voter.handle_for(Some(voter.process), request).await.unwrap().1.is_some());
    assert_eq!(vote(), Some(leader));
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_disk_fails_takes_no_part_but_says_how_it_stands() {
    let (voter, disk) = forgetful_voter().await;
    disk.set_fault(DiskFault::Full);
    voter.store.write([JournalRecord::Whole]);
    _ = timeout(ANNOUNCE_INTERVAL, voter.store.flush()).await;
    let is_answered = async |ask| timeout(ANNOUNCE_INTERVAL, voter.answer(ask)).await.unwrap().is_some();
    assert!(
        is_answered(RecoveryRequest::Survey).await && !is_answered(RecoveryRequest::Reserve(Era(1))).await
    );
    assert_eq!(voter.handle(RaftRequest::Campaign).await, None);
    assert_eq!(voter.handle(RaftRequest::Leads).await, Some(encode(&false)));
}

#[tokio::test(start_paused = true)]
async fn a_fence_that_is_granted_on_a_full_disk_voids_an_acknowledgement_and_outlasts_a_crash() {
    let (voter, disk) = forgetful_voter().await;
    let append = |entries| {
        let (vote, prev_log_id) = (Vote::new_committed(1, NodeId(2)), voter.last_entry());
        RaftRequest::Append(AppendEntriesRequest { vote, prev_log_id, entries, leader_commit: None })
    };
    voter.handle(append(Vec::new())).await.unwrap();
    disk.set_fault(DiskFault::Full);
    let request = append(vec![Entry { log_id: log_id(1), payload: EntryPayload::Blank }]);
    let fence = async {
        sleep(ANNOUNCE_INTERVAL).await;
        let report = voter.answer_peer(RecoveryRequest::Fence(Era(3))).await.unwrap().report;
        assert_eq!((report.fenced, report.tip), (Era(3), Some(log_id(1).into())));
        let crashed = Env::simulated(Arc::new(disk.after_power_loss(0)), 0);
        let store = Store::open(&crashed, Arc::new(MemoryDisk::default())).await.unwrap();
        let promised = (Era(3), Some(Vote::new(Era(3).first_term(), NOBODY)));
        assert_eq!(store.read(|image| (image.reserved, image.vote)), promised);
        disk.set_fault(DiskFault::None);
        sleep(4 * ANNOUNCE_INTERVAL).await;
        assert_eq!(voter.store.read(|image| (image.reserved, image.vote)), promised);
    };
    assert_eq!(tokio::join!(voter.handle(request), fence).0, None);
    let reply = voter.handle(append(Vec::new())).await.expect("the old leader is told nothing");
    assert!(matches!(decode(&reply), Some(crate::message::Appended::HigherVote(_))));
}

#[tokio::test(start_paused = true)]
async fn a_snapshot_is_taken_only_without_gaps_and_from_the_latest_leader() {
    let (voter, _) = forgetful_voter().await;
    let meta = SnapshotMeta { last_log_id: Some(log_id(9)), ..SnapshotMeta::default() };
    let file = Bytes::from(raft_snapshot::seal(&meta, &raft_snapshot::Contents::default()));
    let send = async |term, offset, end| {
        let vote = Vote::new_committed(term, NodeId(3));
        let bytes = file.slice(offset..end);
        let chunk = Chunk { vote, offset, bytes, is_last: end == file.len() };
        let reply: SnapshotResponse<Types> = decode(&voter.handle(RaftRequest::Snapshot(chunk)).await?)?;
        Some(reply.vote.leader_id.term)
    };
    voter.handle(RaftRequest::Vote(candidacy(7))).await;
    sleep(ANNOUNCE_INTERVAL / 10).await;
    assert_eq!((send(1, 0, 10).await, send(2, 10, 20).await), (Some(2), None));
    for (offset, end) in [(0, 10), (10, 20), (0, 10), (20, file.len())] {
        assert_eq!(send(2, offset, end).await, Some(2));
    }
    assert_eq!(voter.store.read(|image| image.snapshot.as_ref()?.meta.last_log_id), Some(log_id(9)));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_names_no_cluster_is_refused_and_left_as_it_is_unless_its_folder_names_one() {
    let (earlier, disk) = new_voter().await;
    let entry = |index| JournalRecord::Entry(Entry { log_id: log_id(index), payload: EntryPayload::Blank });
    earlier.store.write((0..8).map(entry));
    earlier.store.flush().await;
    let config = &earlier.context.config;
    let open = async |disk: &MemoryDisk| {
        let env = Env::simulated(Arc::new(disk.clone()), 0);
        let context = Context::new(env, LocalHub::default().join(NodeId(1)), config.clone());
        Voter::open(Arc::new(context)).await.unwrap()
    };
    let identity = Identity { node: NodeId(1), cluster: Some(ClusterId(1)) };
    for is_marked in [false, true] {
        if is_marked {
            Mark { identity, ..Mark::default() }.write(&*config.bootstrap_disk).unwrap();
        }
        let copy = disk.copy();
        let voter = open(&copy).await;
        assert!(voter.context.refusal().unwrap().to_string().contains("tideline migrate"));
        assert!(voter.answer(RecoveryRequest::Survey).await.is_none(), "the log would become a target");
        assert_eq!(copy.files(), disk.files());
    }
    // A node that lost its vote before the cluster got its id still has the log of that time.
    identity.write(&disk).unwrap();
    assert!(!open(&disk).await.is_refused());
}

/// Reading a long log takes seconds, and a peer's search can make the node pull commands meanwhile.
#[tokio::test(start_paused = true)]
async fn a_node_joins_no_cluster_before_it_has_read_whose_its_folders_are() {
    let (peer, disk) = new_voter().await;
    let naming = Arc::new(tideline_state::Command::BeginLeaderEpoch(LeaderEpoch(2)));
    let (mut cluster_state, at) = (tideline_state::ClusterState::default(), tideline_model::Snapshot(1));
    cluster_state.apply(at, &naming).unwrap();
    peer.context.tail.publish(Default::default(), &cluster_state, Default::default(), vec![(at, naming)]);
    let update = peer.context.tail.update_from(Default::default());

    Identity { node: NodeId(1), cluster: Some(ClusterId(1)) }.write(&disk).unwrap();
    let (env, config) = (Env::simulated(Arc::new(disk.copy()), 0), peer.context.config.clone());
    let context = Arc::new(Context::new(env, LocalHub::default().join(NodeId(1)), config));
    crate::catch_up::accept(&context, NodeId(2), update, Duration::ZERO).await;
    Voter::open(context.clone()).await.unwrap();
    assert_eq!(context.tail.cluster_id(), Some(ClusterId(1)));
}

/// openraft builds a snapshot in a task that outlives it, and here waits for the disk.
#[tokio::test(start_paused = true)]
async fn raft_goes_on_applying_if_it_starts_again_while_its_last_snapshot_is_being_saved() {
    let (voter, disk) = forgetful_voter().await;
    let commit = async |index| {
        let entries = vec![Entry { log_id: log_id(index), payload: EntryPayload::Blank }];
        let (vote, leader_commit) = (Vote::new_committed(2, NodeId(3)), Some(log_id(index)));
        let append = AppendEntriesRequest { vote, prev_log_id: voter.last_entry(), entries, leader_commit };
        voter.handle(RaftRequest::Append(append)).await.unwrap();
        sleep(ANNOUNCE_INTERVAL / 10).await;
        assert_eq!(metrics(&voter.raft().unwrap()).last_applied, leader_commit);
    };
    for (index, fault) in [(1, DiskFault::None), (2, DiskFault::Full)] {
        commit(index).await;
        disk.set_fault(fault);
        voter.raft().unwrap().trigger().snapshot().await.unwrap();
        sleep(ANNOUNCE_INTERVAL / 10).await;
    }
    voter.stop_raft(voter.raft().unwrap()).await;
    let make_room = async {
        sleep(ANNOUNCE_INTERVAL).await;
        disk.set_fault(DiskFault::None);
    };
    tokio::join!(voter.start_raft(), make_room);
    commit(3).await;
    assert_eq!(metrics(&voter.raft().unwrap()).snapshot, Some(log_id(2)));
}

/// Makes the leader apply the entries that are committed from now on a second later than those before.
async fn delay_applying(raft: &crate::state_machine::Raft) {
    let (raft, second) = (raft.clone(), std::time::Duration::from_secs(1));
    tokio::spawn(async move { raft.with_state_machine(move |_| Box::pin(tokio::time::sleep(second))).await });
    tokio::time::sleep(second / 20).await;
}

/// A follower may apply an entry as soon as it is committed, and then send a copy of an earlier, slow commit.
#[tokio::test(start_paused = true)]
async fn a_leader_that_applies_late_gives_the_sender_of_a_copy_no_cause_for_an_alarm() {
    let Context { env, config, me, .. } = &*new_voter().await.0.context.clone();
    let log = crate::Log::start(env.clone(), LocalHub::default().join(*me), config.clone());
    log.changes().wait_for(|state| state.node(*me).is_some()).await.unwrap();
    let voter = log.voter.get().unwrap();
    let (raft, tail) = (voter.raft().unwrap(), &log.context.tail);
    let commit = |number| {
        let ticket =
            tideline_state::Ticket { sender: NodeId(2), session: 0, number, oldest: 0, digest: None };
        let command = Command::Once { ticket, command: Box::new(Command::Tick(number)), by: Vec::new() };
        let voter = voter.clone();
        tokio::spawn(async move { voter.serve(LeaderRequest::Commit(vec![command.into()]), None).await })
    };
    for number in [1, 2] {
        delay_applying(&raft).await;
        commit(number);
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
    let seen_by_follower = tail.cluster_state().position_of(metrics(&raft).local_committed.unwrap().index);
    assert_eq!(seen_by_follower.0, tail.position().0 + 2);
    assert!(commit(1).await.unwrap().is_ok());
    assert!(tail.check_confirmed(tail.position(), seen_by_follower), "{:?}", tail.alarm());
}

#[tokio::test(start_paused = true)]
async fn a_forced_leader_that_is_asked_at_once_still_begins_its_lineage() {
    let (voter, _) = new_voter().await;
    voter.recover().await.unwrap();
    let confirmed = Command::Confirm(tideline_state::Safeguard::Access, Default::default());
    let entry = Entry { log_id: log_id(3), payload: EntryPayload::Normal(Arc::new(confirmed).into()) };
    let forced = Vote::new(Tip::end_of(Default::default()).term + 1, NOBODY);
    voter.store.write([JournalRecord::Entry(entry), JournalRecord::Vote(forced)]);
    let raft = voter.start_raft().await.unwrap();
    voter.tell(NodeId(1), RaftRequest::Campaign);
    raft.wait(None).metrics(|now| now.state.is_leader(), "elected").await.unwrap();
    let tick = LeaderRequest::Commit(vec![Arc::new(Command::Tick(1))]);
    assert!(voter.serve(tick, None).await.is_ok());
    assert!(voter.context.tail.cluster_state().position().0 > 1 << 32);
}

/// Notes the commit that each request to append names, and answers none.
#[derive(Default)]
struct ToldCommits(Mutex<Vec<Option<LogId>>>);

#[async_trait::async_trait]
impl Handler for ToldCommits {
    async fn call(self: Arc<Self>, _: NodeId, _: Service, request: Bytes) -> Option<Bytes> {
        if let Some(LogRequest::RaftFor(_, RaftRequest::Append(request))) = decode(&request) {
            self.0.lock().push(request.leader_commit);
        }
        None
    }

    fn frame(&self, _: NodeId, _: Bytes) {}

    fn link_lost(&self, _: NodeId) {}
}

#[tokio::test(start_paused = true)]
async fn a_leader_passes_on_only_a_commit_that_its_log_has() {
    let (hub, told) = (LocalHub::default(), Arc::new(ToldCommits::default()));
    hub.join(NodeId(2)).serve(told.clone());
    let (voter, _) = new_voter_on(&hub).await;
    voter.store.write([JournalRecord::Entry(Entry { log_id: log_id(0), payload: EntryPayload::Blank })]);
    let mut peer = outbound::Peers(voter).new_client(NodeId(2), &BasicNode::default()).await;
    for commit in [0, 136] {
        let (vote, leader_commit) = (Vote::new_committed(2, NodeId(1)), Some(log_id(commit)));
        let heartbeat = AppendEntriesRequest { vote, prev_log_id: None, entries: Vec::new(), leader_commit };
        _ = peer.append_entries(heartbeat, RPCOption::new(ANNOUNCE_INTERVAL)).await;
    }
    assert_eq!(*told.0.lock(), [Some(log_id(0)), None]);
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_runs_no_raft_takes_up_the_alarm_of_its_own_cluster_alone() {
    let (voter, _) = new_voter().await;
    let alarm = Alarm { lineage: Default::default(), node: NodeId(2) };
    let is_raised_by = |cluster: Option<u64>| {
        voter.hear_alarm(cluster.map(ClusterId), alarm);
        voter.context.tail.alarm().is_some()
    };
    assert_eq!([None, Some(7)].map(is_raised_by), [false; 2], "it has joined no cluster");
    assert!(voter.context.tail.join(ClusterId(7)));
    assert_eq!([None, Some(8), Some(7)].map(is_raised_by), [false, false, true]);
}

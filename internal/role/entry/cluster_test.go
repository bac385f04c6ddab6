package entry_test

import (
	"bytes"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	"hushmarket.example/hush/franking"
	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/digest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/protocol/hushrpc"
	"hushmarket.example/hush/internal/protocol/invite"
	"hushmarket.example/hush/internal/protocol/memberlink"
	"hushmarket.example/hush/internal/protocol/roundindex"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

var (
	firstShard  = []string{"hop1-1", "hop1-2", "hop1-3"}
	secondShard = []string{"hop1-4", "hop1-5", "hop1-6"}
)

func startCluster(t testing.TB, shardCount int, roundInterval time.Duration) *nodetest.Cluster {
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs = uint32(roundInterval.Milliseconds())
	parameters.RoundTimeoutMs = max(parameters.RoundTimeoutMs, 5*parameters.RoundIntervalMs)
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), ShardCount: shardCount, Parameters: parameters})
	cluster.WaitReady()
	return cluster
}

// runOnNodes calls action for all nodes at once.
func runOnNodes(nodeNames []string, action func(nodeName string)) {
	var running sync.WaitGroup
	for _, name := range nodeNames {
		running.Go(func() { action(name) })
	}
	running.Wait()
}

func changeTopology(cluster *nodetest.Cluster, change func(*hushpb.Topology)) {
	cluster.ChangeTopology(directory.Entry, change)
}

func TestHealthyCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 250*time.Millisecond)
	var running sync.WaitGroup
	for name, check := range map[string]func(*testing.T, *testMember){
		"resubmission": checkResubmission, "slot limit": checkSlotLimit, "refusals": checkRefusals, "join": checkJoin, "indexes": checkIndexes,
	} {
		running.Go(func() { t.Run(name, func(t *testing.T) { check(t, newMember(t, cluster, 1)) }) })
	}
	running.Wait()

	changeTopology(cluster, func(topology *hushpb.Topology) { topology.RoundCapacity = 3 })
	link := newMember(t, cluster, 1).connectNode("hop1-1")
	nodetest.WaitUntil(t, "round_capacity refuses a submission", func() bool {
		submission := link.buildSubmission(link.getCurrentRound()+1, 4)
		link.sendSubmission(submission)
		return link.takeAnswer(submission.Round).Refusal.GetReason() == hushpb.Refusal_REASON_OVERLOADED
	})
	link.expectAcknowledgement(link.saveWrites(3))
}

func checkResubmission(t *testing.T, member *testMember) {
	first, second := member.connectNode("hop1-1"), member.connectNode("hop1-2")
	var saved *testSubmission
	// A resubmission that a loaded machine delays past the reply pass gets no replies.
	nodetest.WaitUntil(t, "a resubmission gets its replies", func() bool {
		if saved = first.saveWrites(3); !second.trySave(saved) {
			t.Fatal("the resubmission got no receipt")
		}
		first.expectAcknowledgement(saved)
		_, isAcknowledged := second.takeOutcome(saved)
		return isAcknowledged
	})
	nodetest.WaitUntil(t, "the shard releases the round", func() bool { return !second.trySave(saved) })
	if !second.resubmitForDecision(saved) {
		t.Error("the decision of a released round is not committed")
	}
}

func checkSlotLimit(t *testing.T, member *testMember) {
	first, second := member.connectNode("hop1-1"), member.connectNode("hop1-3")
	slotLimit := member.cluster.Network.Schedule.SlotLimit
	nodetest.WaitUntil(t, "two replicas together admit SlotLimit slots to one round", func() bool {
		round := first.getCurrentRound() + 3
		initial, excess, remainder := first.buildSubmission(round, slotLimit-1), second.buildSubmission(round, 2), second.buildSubmission(round, 1)
		if !first.trySave(initial) {
			return false
		}
		if second.trySave(excess) {
			t.Fatalf("%d slots were admitted", slotLimit+1)
		}
		if !second.trySave(remainder) {
			return false
		}
		first.expectAcknowledgement(initial)
		second.expectAcknowledgement(remainder)
		return true
	})
}

func checkRefusals(t *testing.T, member *testMember) {
	for _, refusal := range []struct {
		name     string
		alter    func(*testSubmission)
		expected hushpb.Refusal_Reason
	}{
		{"late", func(s *testSubmission) { s.Round = 1 }, hushpb.Refusal_REASON_ROUND_CLOSED},
		{"too early", func(s *testSubmission) { s.Round = 1<<64 - 1 }, hushpb.Refusal_REASON_ROUND_CLOSED},
		{"unknown resubmission", func(s *testSubmission) { s.Round, s.FirstAttempt = 1, false }, hushpb.Refusal_REASON_UNAVAILABLE},
		{"stale directory", func(s *testSubmission) { s.DirectorySerial-- }, hushpb.Refusal_REASON_STALE_DIRECTORY},
		{"partial slot", func(s *testSubmission) { s.Slots = s.Slots[1:] }, hushpb.Refusal_REASON_INVALID},
		{"too many slots", func(s *testSubmission) {
			s.Slots = bytes.Repeat(s.Slots, member.cluster.Network.Schedule.SlotLimit/2+1)
		}, hushpb.Refusal_REASON_INVALID},
		{"invalid signature", func(s *testSubmission) { s.Slots[len(s.Slots)/2+franking.TagSize] ^= 1 }, hushpb.Refusal_REASON_INVALID},
	} {
		link := member.connectNode("hop1-2")
		nodetest.WaitUntil(t, refusal.name+" is refused for its own reason", func() bool {
			submission := link.buildSubmission(link.getCurrentRound()+1, 2)
			refusal.alter(submission)
			link.sendSubmission(submission)
			answer := link.takeAnswer(submission.Round)
			if answer.Refusal == nil {
				t.Fatalf("%s got a receipt", refusal.name)
			}
			return answer.Refusal.Reason == refusal.expected
		})
	}
	for _, frame := range []*hushpb.ClientFrame{{}, {Frame: &hushpb.ClientFrame_Hello{Hello: &hushpb.Hello{ProtocolVersion: memberlink.ProtocolVersion}}}} {
		link := member.dialNode("hop1-2")
		link.sendFrame(frame)
		link.expectRefusal(0, hushpb.Refusal_REASON_INVALID)
	}
}

func checkJoin(t *testing.T, member *testMember) {
	sendJoin := func(sealedRequests ...[]byte) *testLink {
		link := member.dialNode("hop1-3")
		link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_Join{Join: &hushpb.JoinRequest{SealedRequests: sealedRequests}}})
		return link
	}
	link := sendJoin()
	welcome := link.takeFrame(func(*hushpb.ServerFrame) bool { return true }).Welcome
	if !bytes.Equal(welcome.GetGenesis(), member.cluster.Network.Genesis) || link.store.Topology(directory.Entry).Version == 0 {
		t.Error("the first frame lacks the genesis or the topology")
	}
	sendJoin([]byte("invalid")).expectRefusal(0, hushpb.Refusal_REASON_INVALID)
	invalid := make([]byte, invite.SealedRequestSize)
	sendJoin(invalid, invalid, invalid, invalid).expectRefusal(0, hushpb.Refusal_REASON_INVALID)
	sendJoin(invalid, invalid, invalid, invalid, invalid).expectRefusal(0, hushpb.Refusal_REASON_OVERLOADED)
	nodetest.WaitUntil(t, "refused joins are rate-limited", func() bool {
		return sendJoin(invalid).takeAnswer(0).Refusal.Reason == hushpb.Refusal_REASON_OVERLOADED
	})
}

// checkIndexes subscribes between two writes. The first is in a digest if the network is older than a short span by then.
func checkIndexes(t *testing.T, member *testMember) {
	writer, link, network := member.connectNode("hop1-1"), member.connectNode("hop1-2"), member.cluster.Network
	writes := []*testSubmission{writer.deliverWrite()}
	link.sendFrame(&hushpb.ClientFrame{Frame: &hushpb.ClientFrame_IndexRequest{IndexRequest: &hushpb.IndexRequest{FirstRound: 1, Foreground: true}}})
	writes = append(writes, writer.deliverWrite())
	for nextRound := uint64(1); nextRound <= writes[1].Round; {
		advance := func(bucket uint32, firstRound, lastRound uint64, isListed func(*testSubmission) bool) {
			if bucket == onion.BucketBroadcast {
				return
			}
			if bucket != 0 || firstRound > nextRound || lastRound < nextRound {
				t.Fatalf("index of bucket %d covers rounds %d to %d, expected round %d next", bucket, firstRound, lastRound, nextRound)
			}
			for _, write := range writes {
				if nextRound <= write.Round && write.Round <= lastRound && !isListed(write) {
					t.Errorf("the index lacks the write of round %d", write.Round)
				}
			}
			nextRound = lastRound + 1
		}
		frame := link.takeFrame(func(frame *hushpb.ServerFrame) bool {
			return frame.RoundIndex != nil || frame.Digest != nil || frame.Indexes != nil
		})
		if document := new(hushpb.Digest); frame.Digest != nil {
			testutil.RequireNoError(t, network.Verify(directory.Mailbox, frame.Digest, document))
			hints := testutil.RequireValue(digest.NewSpans(network).Parse(document))
			advance(document.Bucket, document.FirstRound, digest.GetSpan(document).LastRound, func(write *testSubmission) bool {
				return hints.Contains(write.address)
			})
		}
		indexes := make([]*hushpb.Index, len(frame.Indexes))
		for position, signed := range frame.Indexes {
			indexes[position] = new(hushpb.Index)
			testutil.RequireNoError(t, network.Verify(directory.Mailbox, signed, indexes[position]))
		}
		if statement := new(hushpb.RoundIndexStatement); frame.RoundIndex != nil {
			signed := testutil.RequireValue(roundindex.ListStatements(link.store, frame.RoundIndex))[0]
			testutil.RequireNoError(t, network.Verify(directory.Mailbox, signed, statement))
			indexes = append(indexes, testutil.RequireValue(hushpb.Unmarshal[hushpb.Index](statement.Index)))
		}
		for _, index := range indexes {
			advance(index.Bucket, index.FirstRound, index.LastRound, func(write *testSubmission) bool {
				return slices.ContainsFunc(testutil.RequireValue(directory.SplitIndex(index)), func(hints directory.RoundHints) bool {
					return hints.Round == write.Round && bytes.Contains(hints.Hints, write.hint[:])
				})
			})
		}
	}
}

func TestStoppingTheAdmittingReplicaAbortsNoRound(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 500*time.Millisecond)
	for index, nodeName := range firstShard {
		member := newMember(t, cluster, 1)
		survivor := member.connectNode(firstShard[(index+1)%len(firstShard)])
		saved := member.connectNode(nodeName).saveWrites(2)
		cluster.StopNode(nodeName)
		if !survivor.resubmitForDecision(saved) {
			t.Fatalf("stopping %s aborted round %d", nodeName, saved.Round)
		}
		survivor.deliverWrite()
		cluster.StartNode(nodeName)
		cluster.WaitReady()
	}
}

func TestSealedRoundSurvivesRestartOfItsShard(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundTimeoutMs = 60_000
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), ShardCount: 2, Parameters: parameters})
	cluster.WaitReady()
	member := newMember(t, cluster, 2)
	link := member.connectNode("hop1-4")
	link.deliverWrite()

	// Without the mailbox tier, the round stays undecided.
	saved := link.saveWrites(2)
	runOnNodes(cluster.ListNodes(directory.Mailbox), cluster.StopNode)
	nodetest.WaitUntil(t, "the round is sealed", func() bool {
		probe := link.buildSubmission(saved.Round, 1)
		probe.DirectorySerial--
		link.sendSubmission(probe)
		return link.takeAnswer(saved.Round).Refusal.GetReason() == hushpb.Refusal_REASON_ROUND_CLOSED
	})
	runOnNodes(secondShard, cluster.StopNode)
	runOnNodes(secondShard, cluster.StartNode)
	link = member.connectNode("hop1-5")
	if !link.trySave(saved) {
		t.Fatal("the resubmission got no receipt")
	}
	runOnNodes(cluster.ListNodes(directory.Mailbox), cluster.StartNode)
	link.expectAcknowledgement(saved)
}

func TestRestartOfAWholeHopAbortsRoundsBeforeTheirTimeout(t *testing.T) {
	t.Parallel()
	parameters := directory.NewDefaultParameters()
	parameters.RoundIntervalMs, parameters.RoundTimeoutMs = 500, 600_000
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, ReplicatedOperators: nodetest.ReplicateUnderRace(directory.Entry), Parameters: parameters})
	cluster.WaitReady()
	link, hop3 := newMember(t, cluster, 1).connectNode("hop1-1"), cluster.ListNodes(directory.Entry+2)
	link.deliverWrite()
	runOnNodes(hop3, cluster.StopNode)
	stopRound := link.getCurrentRound()
	nodetest.WaitUntil(t, "the undecided rounds have closed", func() bool { return link.getCurrentRound() > stopRound+directory.MaxUndecidedRounds })
	runOnNodes(hop3, cluster.StartNode)
	link.deliverWrite()
}

func TestRollbackOfTheEntryAbortsTheLostRound(t *testing.T) {
	testutil.SkipInQuickTier(t, "it starts networks")
	t.Parallel()
	// The entry must stop before the round closes. A machine that is too slow for one interval gets a longer one.
	for roundInterval := 2 * time.Second; roundInterval < time.Minute; roundInterval *= 2 {
		var isChecked bool
		if !t.Run(roundInterval.String(), func(t *testing.T) { isChecked = checkEntryRollback(t, roundInterval) }) || isChecked {
			return
		}
	}
	t.Fatal("the entry stopped after the round closed, at every round interval")
}

// checkEntryRollback returns false if the entry did not stop before the round of the lost submission closed.
func checkEntryRollback(t *testing.T, roundInterval time.Duration) bool {
	cluster := startCluster(t, 1, roundInterval)
	member, backup := newMember(t, cluster, 1), t.TempDir()
	member.connectNode("hop1-1").deliverWrite()
	runOnNodes(firstShard, cluster.StopNode)
	for _, name := range firstShard {
		testutil.RequireNoError(t, os.CopyFS(backup+"/"+name, os.DirFS(cluster.GetDataDirectory(name))))
	}
	runOnNodes(firstShard, cluster.StartNode)

	link := member.connectNode("hop1-1")
	lost := link.saveWrites(1)
	runOnNodes(firstShard, cluster.StopNode)
	if link.getCurrentRound() > lost.Round {
		return false
	}
	for _, name := range firstShard {
		testutil.RequireNoError(t, os.RemoveAll(cluster.GetDataDirectory(name)))
		testutil.RequireNoError(t, os.Rename(backup+"/"+name, cluster.GetDataDirectory(name)))
	}
	runOnNodes(firstShard, cluster.StartNode)
	if link = member.connectNode("hop1-2"); link.resubmitForDecision(lost) {
		t.Fatalf("round %d committed without its saved submission", lost.Round)
	}
	link.deliverWrite()
	return true
}

func TestRoundsContinueWithoutAFailedShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, 500*time.Millisecond)
	unaffected, affected := newMember(t, cluster, 1).connectNode("hop1-1"), newMember(t, cluster, 2)
	affected.connectNode("hop1-4").deliverWrite()
	runOnNodes(secondShard, cluster.StopNode)
	nodetest.WaitUntil(t, "a round commits without the shard", func() bool {
		isCommitted, _ := unaffected.takeOutcome(unaffected.saveWrites(1))
		return isCommitted
	})
	runOnNodes(secondShard, cluster.StartNode)
	affected.connectNode("hop1-5").deliverWrite()
}

func TestMembersLeaveADrainingShard(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, 500*time.Millisecond)
	member := newMember(t, cluster, 2)
	if link, answer := member.sendHello("hop1-1"); answer.Refusal.GetReason() != hushpb.Refusal_REASON_WRONG_SHARD || link.store.Topology(directory.Entry).Version != 1 {
		t.Fatalf("answer is %v, expected the topology and WRONG_SHARD", answer)
	}
	link := member.connectNode("hop1-4")
	saved := link.saveWrites(1)
	changeTopology(cluster, func(topology *hushpb.Topology) { topology.Shards[1].Draining = true })
	link.expectAcknowledgement(saved)
	link.expectRefusal(0, hushpb.Refusal_REASON_WRONG_SHARD)
	if shards := link.store.Topology(directory.Entry).ListActiveShards(); !slices.Equal(shards, []uint32{1}) {
		t.Errorf("the member holds a topology with active shards %v, expected [1]", shards)
	}
	member.connectNode("hop1-1").deliverWrite()
}

// fakeModeration sends its list and ends the stream, so the entry polls it.
type fakeModeration struct {
	hushrpc.UnimplementedModerationMembersServer
	list atomic.Pointer[hushpb.Signed]
}

func (m *fakeModeration) WatchSuspensions(_ *hushpb.WatchSuspensionsRequest, stream grpc.ServerStreamingServer[hushpb.WatchSuspensionsResponse]) error {
	return stream.Send(&hushpb.WatchSuspensionsResponse{List: m.list.Load()})
}

func TestSuspensionEndsConnectionsAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	moderation := new(fakeModeration)
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: func(env *role.Environment) ([]role.Role, error) {
		if env.Operator == directory.Entry {
			return server.BuildRoles(env)
		}
		hushrpc.RegisterModerationMembersServer(env.Server.AllowCallers(directory.Entry), moderation)
		return nil, nil
	}})
	member := newMember(t, cluster, 1)
	publishStanding := func(version uint64, isSuspended bool) {
		key := member.getPublicKey()
		list := &hushpb.SuspensionList{Version: version, Standings: []*hushpb.MemberStanding{{MemberKey: key[:], Suspended: isSuspended, WarnedUnixMs: 77}}}
		moderation.list.Store(cluster.Network.Sign(cluster.IdentityKeys[directory.Moderation], list))
	}
	isWarning := func(frame *hushpb.ServerFrame) bool { return frame.WarnedUnixMs == 77 }
	moderation.list.Store(cluster.Network.Sign(cluster.IdentityKeys[directory.Moderation], &hushpb.SuspensionList{Version: 1}))
	link := member.connectNode("hop1-1")
	publishStanding(2, false)
	link.takeFrame(isWarning)
	member.connectNode("hop1-1").takeFrame(isWarning)
	publishStanding(3, true)
	link.expectRefusal(0, hushpb.Refusal_REASON_SUSPENDED)

	moderation.list.Store(nil)
	runOnNodes(firstShard, cluster.StopNode)
	runOnNodes(firstShard, cluster.StartNode)
	if _, answer := member.sendHello("hop1-2"); answer.Refusal.GetReason() != hushpb.Refusal_REASON_SUSPENDED {
		t.Fatalf("answer after a restart is %v, expected SUSPENDED", answer)
	}
	publishStanding(4, false)
	nodetest.WaitUntil(t, "the member is reinstated", func() bool {
		_, answer := member.sendHello("hop1-3")
		return answer.Welcome != nil
	})
}

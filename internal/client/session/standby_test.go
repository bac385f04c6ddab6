package session

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/testutil"
)

func TestMemberReturnsToItsHomeReplica(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	shared.maxStandbyDelay = time.Second
	session, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
	replicas := session.member.store.Topology(directory.Entry).AssignShard(session.member.publicKey[:]).Replicas
	homeName, deadline := replicas[session.member.homeIndex%len(replicas)], time.Now().Add(time.Minute)
	waitForSubmission := func(isAtHome bool) *fakeLink {
		for time.Now().Before(deadline) {
			if link := testutil.ReceiveValue(t, entry.submissions).link; (link.replicaName == homeName) == isAtHome {
				return link
			}
		}
		t.Fatalf("no submission arrived with isAtHome = %t", isAtHome)
		return nil
	}
	homeLink := waitForSubmission(true)
	entry.unavailableName.Store(homeName)
	homeLink.Close()
	for failoverLink := waitForSubmission(false); entry.refusalCount.Load() < 4; {
		if waitForSubmission(false) != failoverLink {
			t.Fatal("the member closed a working connection while its home replica refused members")
		}
	}
	entry.unavailableName.Store("")
	waitForSubmission(true)
}

func hasStandby(session *Session) bool {
	session.mutex.Lock()
	defer session.mutex.Unlock()
	return session.standby.connection != nil
}

func TestFailoverToTheStandbyNeedsNoHandshake(t *testing.T) {
	t.Parallel()
	for name, failLink := range map[string]func(*fakeLink){
		"kill":  func(link *fakeLink) { link.Close() },
		"pause": func(link *fakeLink) { link.isPaused.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			entry, shared := startFakeEntry(t), NewShared()
			shared.maxStandbyDelay = 100 * time.Millisecond
			session, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
			nodetest.WaitUntil(t, "the session has a standby", func() bool { return hasStandby(session) })
			entry.isIgnoringHello.Store(true)
			unanswered := testutil.ReceiveValue(t, entry.submissions)
			for len(entry.submissions) > 0 {
				unanswered = <-entry.submissions
			}
			failLink(unanswered.link)
			for {
				next := testutil.ReceiveValue(t, entry.submissions)
				if next.link.replicaName != unanswered.link.replicaName && next.message.Round >= unanswered.message.Round {
					if next.message.FirstAttempt || !bytes.Equal(next.message.Slots, unanswered.message.Slots) {
						t.Errorf("the standby carried round %d, expected a resubmission of round %d", next.message.Round, unanswered.message.Round)
					}
					for testutil.ReceiveValue(t, entry.subscriptions).link != next.link {
					}
					return
				}
			}
		})
	}
}

func TestBackgroundMemberReturnsToItsHomeReplica(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	shared.maxStandbyDelay = 100 * time.Millisecond
	session, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
	waitForConnection := func(isAtHome bool) {
		nodetest.WaitUntil(t, fmt.Sprintf("the only connection has isAtHome = %t", isAtHome), func() bool {
			session.mutex.Lock()
			defer session.mutex.Unlock()
			if session.schedule.isBackground = true; session.standby.needsStandby() {
				session.standby.modeChangedAt -= standbyRetention
			}
			return session.uplink.connection != nil && session.standby.connection == nil && session.member.isHomeConnection(session.uplink.connection) == isAtHome
		})
	}
	waitForConnection(true)
	replicas := session.member.store.Topology(directory.Entry).AssignShard(session.member.publicKey[:]).Replicas
	entry.unavailableName.Store(replicas[session.member.homeIndex%len(replicas)])
	session.mutex.Lock()
	session.uplink.connection.close(errUnresponsive)
	session.mutex.Unlock()
	waitForConnection(false)
	entry.unavailableName.Store("")
	waitForConnection(true)
}

func TestBackgroundMemberHoldsNoStandby(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	shared.maxStandbyDelay = time.Second
	session, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
	nodetest.WaitUntil(t, "the session has a standby", func() bool { return hasStandby(session) })
	session.SetBackground(true)
	session.mutex.Lock()
	session.standby.modeChangedAt -= standbyRetention
	session.standby.timer.Reset(0)
	session.mutex.Unlock()
	nodetest.WaitUntil(t, "the standby is closed", func() bool { return !hasStandby(session) })
	if time.Sleep(2 * shared.maxStandbyDelay); hasStandby(session) {
		t.Fatal("the background session opened another standby")
	}
	session.SetBackground(false)
	nodetest.WaitUntil(t, "the foreground session has a standby", func() bool { return hasStandby(session) })
}

// moveHomeReplica runs a member until it uses its home replica and has a standby. It then gives the
// member a topology whose only shard has shardNumber and the replicas in another order.
func moveHomeReplica(t *testing.T, entry *fakeEntry, shardNumber uint32) (session *Session, oldHomeName, newHomeName string) {
	shared := NewShared()
	shared.maxStandbyDelay = 100 * time.Millisecond
	session, _ = runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
	topology := testutil.RequireValue(hushpb.Unmarshal[hushpb.Topology](entry.documents.Topologies[0].Payload))
	shard, index := topology.Shards[0], session.member.homeIndex%len(topology.Nodes)
	nodetest.WaitUntil(t, "the session uses its home replica and has a standby", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		return session.standby.connection != nil && session.uplink.connection.address == topology.Nodes[index].PublicAddress
	})
	oldHomeName = shard.Replicas[index]
	for testutil.ReceiveValue(t, entry.submissions).link.replicaName != oldHomeName {
	}
	topology.Version, shard.Number, shard.Replicas = 2, shardNumber, slices.Concat(shard.Replicas[1:], shard.Replicas[:1])
	testutil.RequireNoError(t, shared.mergeDocuments(&hushpb.PublicState{Topologies: []*hushpb.Signed{entry.signDocument(directory.Entry, topology)}}))
	return session, oldHomeName, shard.Replicas[index]
}

func TestHomeReplicaFollowsTheTopology(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, _, newHomeName := moveHomeReplica(t, entry, 1)
	session.mutex.Lock()
	session.standby.timer.Reset(0)
	session.mutex.Unlock()
	nodetest.WaitUntil(t, "the new home replica receives a submission", func() bool {
		return testutil.ReceiveValue(t, entry.submissions).link.replicaName == newHomeName
	})
}

// The old shard ends the connection itself, after the member's pending replies.
func TestStandbyInANewShardLeavesTheConnectionOpen(t *testing.T) {
	t.Parallel()
	entry := startFakeEntry(t)
	session, oldHomeName, _ := moveHomeReplica(t, entry, 2)
	session.mutex.Lock()
	if session.standby.connection != nil {
		session.standby.retireStandby()
	}
	session.mutex.Unlock()
	for range 10 {
		if name := testutil.ReceiveValue(t, entry.submissions).link.replicaName; name != oldHomeName {
			t.Fatalf("%s received a submission, expected %s", name, oldHomeName)
		}
	}
}

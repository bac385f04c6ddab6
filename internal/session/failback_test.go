package session

import (
	"testing"
	"time"

	"hushmarket.example/hush/internal/directory"
	"hushmarket.example/hush/internal/testutil"
)

func TestMemberReturnsToItsHomeReplica(t *testing.T) {
	t.Parallel()
	entry, shared := startFakeEntry(t), NewShared()
	shared.maxFailbackDelay = time.Second
	session, _ := runRecordedSession(t, entry.configureMember(shared, 0), fillRead)
	replicas := session.store.Topology(directory.Entry).AssignShard(session.memberKey[:]).Replicas
	homeName, deadline := replicas[session.homeIndex%len(replicas)], time.Now().Add(time.Minute)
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

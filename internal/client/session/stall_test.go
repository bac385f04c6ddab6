package session

import (
	"crypto/ed25519"
	"testing"

	"hushmarket.example/hush/internal/node/nodetest"
	"hushmarket.example/hush/internal/node/server"
	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
)

// A member without a directory, or under a low slot allowance, likewise has no submission whose round could be late.
func TestMemberWithoutSubmissionsLearnsOfAStall(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{BuildRoles: server.BuildRoles, IsUnreplicated: true})
	cluster.WaitReady()
	publicKey, memberKey, _ := ed25519.GenerateKey(nil)
	shared := NewShared()
	shared.SkipCatchUp(true)
	session, _ := runRecordedSession(t, Config{Shared: shared, MemberKey: memberKey, Membership: Membership{
		Genesis:     cluster.Network.Genesis,
		Certificate: hushpb.Marshal(cluster.Network.Sign(cluster.IdentityKeys[directory.Moderation], &hushpb.MemberCertificate{MemberKey: publicKey})),
		PublicState: hushpb.Marshal(cluster.Store.Export(nil)),
	}}, fillNothing)
	nodetest.WaitUntil(t, "the member is online, and has no undecided submission", func() bool {
		session.mutex.Lock()
		defer session.mutex.Unlock()
		session.schedule.ForegroundSlots = 0
		return session.drafter.draft != nil && len(session.drafter.draft.slots) == 0 && session.status.firstUncommittedRound == 0
	})
	cluster.StopNode("hop3-1")
	nodetest.WaitUntil(t, "the status is stalled", func() bool { return session.Status().IsStalled })
	cluster.StartNode("hop3-1")
	nodetest.WaitUntil(t, "the stall has ended", func() bool { return !session.Status().IsStalled })
	if state := session.Status().State; state != StateOnline {
		t.Errorf("the state is %v, expected online", state)
	}
}

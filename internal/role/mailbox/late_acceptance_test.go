package mailbox_test

import (
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"hushmarket.example/hush/internal/protocol/directory"
	"hushmarket.example/hush/internal/protocol/hushpb"
	"hushmarket.example/hush/internal/role"
	"hushmarket.example/hush/internal/testutil"
	"hushmarket.example/hush/onion"
)

// Control resumes as soon as it has the topology. The shard, on other nodes, gets that only by gossip.
func TestShardThatLearnsOfTheAcceptanceLateReusesNoIndex(t *testing.T) {
	t.Parallel()
	h, address, shard := startHarness(t, 2), [onion.AddressSize]byte{31: 1}, role.ShardGroup(2)
	h.setOnlyActiveShard(2)
	h.commitWrite(address)
	h.editControlNodes(saveBackup)
	h.editDisks(shard, saveBackup)
	_, lostIndex := h.commitWrite(address)
	h.abortRound(h.publishPlan(blockUntilCanceled))
	h.restartGroup(role.ControlGroup, func() {
		for _, name := range h.listMembers(shard) {
			h.StopNode(name)
			testutil.RequireNoError(t, restoreBackup(name, filepath.Join(h.GetDataDirectory(name), shard.Name)))
		}
		for _, name := range h.listMembers(shard) {
			h.StartNode(name)
		}
		for _, name := range h.listMembers(role.ControlGroup) {
			testutil.RequireNoError(t, restoreBackup(name, h.GetDataDirectory(name)))
		}
	})
	h.waitForMetric(role.ControlGroup, "hush_mailbox_control_lost_round")

	accepted := proto.CloneOf(h.Store.Topology(directory.Mailbox).Topology)
	accepted.Version, accepted.AcceptedLossRound = accepted.Version+1, h.round
	documents := &hushpb.PublicState{Topologies: []*hushpb.Signed{h.Network.Sign(h.IdentityKeys[directory.Mailbox], accepted)}}
	for _, name := range h.listMembers(role.ControlGroup) {
		testutil.RequireNoError(t, h.GetNodeStore(name).Merge(documents))
	}
	if _, index := h.commitWrite(address); index <= lostIndex {
		t.Errorf("a new record has index %d, expected more than %d", index, lostIndex)
	}
}
